package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"github.com/splitkey/splitkey/internal/base/vault"
	"github.com/splitkey/splitkey/internal/eth/beacon"
	"github.com/splitkey/splitkey/internal/eth/duty"
)

const (
	dirVariable      = "SPLITKEY_DIR"
	passwordVariable = "SPLITKEY_PASSWORD_FILE"
)

// options are the flags that every command has.
type options struct {
	dir          string
	passwordFile string
}

func (o *options) path(name string) string { return filepath.Join(o.dir, name) }

func (o *options) has(name string) bool {
	_, err := os.Stat(o.path(name))
	return err == nil
}

// password returns the folder's password, from the first file that is named or else from the terminal.
func (o *options) password(configured string) (vault.Password, error) {
	return askPassword(vault.ReadPassword, cmp.Or(o.namedPasswordFile(), configured), "password", "password-file")
}

func (o *options) newPassword() (vault.Password, error) {
	return askPassword(vault.ChoosePassword, o.namedPasswordFile(), "password", "password-file")
}

func (o *options) namedPasswordFile() string {
	return cmp.Or(o.passwordFile, os.Getenv(passwordVariable))
}

// passwordReader is vault.ReadPassword or vault.ChoosePassword.
type passwordReader func(path, what string) (vault.Password, error)

func askPassword(read passwordReader, path, what, flag string) (vault.Password, error) {
	password, err := read(path, what)
	if errors.Is(err, vault.ErrNoTerminal) {
		err = fmt.Errorf("%w: name a file that holds it with --%s", err, flag)
	}
	return password, err
}

// findChain asks beacon nodes for their chain. If a network is given, the nodes must be on that network.
func findChain(ctx context.Context, urls []string, network *duty.Network) (*beacon.Client, *duty.Chain, error) {
	node, err := beacon.New(urls...)
	if err != nil {
		return nil, nil, err
	}
	if network != nil {
		node.Require(*network)
	}
	ctx, cancel := context.WithTimeout(ctx, 10*time.Second)
	defer cancel()
	chain, err := node.Chain(ctx)
	if err != nil {
		return nil, nil, fmt.Errorf("cannot learn the network, so nothing was changed: %w", err)
	}
	return node, chain, nil
}
