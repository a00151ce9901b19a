package main

import (
	"cmp"
	"os"
	"path/filepath"

	"github.com/splitkey/splitkey/cmd/internal/cli"
	"github.com/splitkey/splitkey/internal/base/tpm"
	"github.com/splitkey/splitkey/internal/base/typed"
	"github.com/splitkey/splitkey/internal/base/vault"
)

// options are the flags that every command has.
type options struct {
	dir          string
	passwordFile string
	passwords    cli.Passwords

	ownsProcess bool        // false in a test, whose process cannot become a keeper
	machine     tpm.Machine // whose TPM a new operator may be made with
}

func (o *options) path(name string) string { return filepath.Join(o.dir, name) }

func (o *options) has(name string) bool {
	_, err := os.Stat(o.path(name))
	return err == nil
}

// password returns the folder's password, from the first file that is named or else from the terminal.
func (o *options) password(configured string) (vault.Password, error) {
	return o.passwords.Ask(vault.ReadPassword, cmp.Or(o.namedPasswordFile(), configured), "password", "password-file")
}

func (o *options) newPassword() (vault.Password, error) {
	return o.passwords.Ask(vault.ChoosePassword, o.namedPasswordFile(), "password", "password-file")
}

func (o *options) namedPasswordFile() string {
	return cmp.Or(o.passwordFile, typed.Getenv(cli.PasswordVariable))
}
