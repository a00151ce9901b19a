package operator

import (
	"bytes"
	"errors"

	"github.com/splitkey/splitkey/internal/base/vault"
)

// ChangePassword locks an operator's vault with another password. The caller holds the folder's lock, since a running
// operator would save the vault under the old password again.
//
// A change that was interrupted may be repeated: a vault that has the next password already is no error.
func ChangePassword(dir string, old, next vault.Password, cost vault.Cost) error {
	if bytes.Equal(old.Plaintext(), next.Plaintext()) {
		return errors.New("the new password is the old one, so nothing was changed")
	}
	db, err := OpenShareDB(dir, old)
	if errors.Is(err, vault.ErrPassword) {
		db, err = OpenShareDB(dir, next)
	}
	if err != nil {
		return err
	}
	// No backup has the next password. Without the note, the status asks for one.
	if err := forgetBackup(dir); err != nil {
		return err
	}
	if err := db.ChangePassword(next, cost); err != nil {
		return err
	}
	return forgetBackup(dir) // a backup takes no lock, so one may have ended meanwhile
}
