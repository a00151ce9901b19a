package main

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"github.com/splitkey/splitkey/internal/base/vault"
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
