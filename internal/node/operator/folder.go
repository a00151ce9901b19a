package operator

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/splitkey/splitkey/internal/base/disk"
	"github.com/splitkey/splitkey/internal/base/vault"
	"github.com/splitkey/splitkey/internal/base/wait"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/keys/sharedb"
)

// Unlock returns the password of an operator's vault, given the file that its configuration names, if any.
type Unlock func(configured string) (vault.Password, error)

// PasswordPath returns the path of the configured password file, or "".
func (c Config) PasswordPath(dir string) string {
	if c.PasswordFile == "" || filepath.IsAbs(c.PasswordFile) {
		return c.PasswordFile
	}
	return filepath.Join(dir, c.PasswordFile)
}

// CheckRecordName refuses a folder that has the operator record only under the name that earlier builds gave it.
func CheckRecordName(dir string) error {
	former := filepath.Join(dir, "card.json")
	_, formerErr := os.Stat(former)
	if _, err := os.Stat(filepath.Join(dir, RecordFile)); formerErr == nil && errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("%s has the name that earlier builds gave to the operator record: rename it to %s",
			former, RecordFile)
	}
	return nil
}

// LoadRecord reads and verifies the operator record in an operator's folder.
func LoadRecord(dir string) (manifest.OperatorRecord, error) {
	if err := CheckRecordName(dir); err != nil {
		return manifest.OperatorRecord{}, err
	}
	return manifest.LoadOperatorRecord(filepath.Join(dir, RecordFile))
}

// OpenShareDB unlocks the share database in an operator's folder. Only the holder of the folder's lock may update it.
func OpenShareDB(dir string, password vault.Password) (*sharedb.DB, error) {
	folder, err := disk.OS(dir)
	if err != nil {
		return nil, err
	}
	db, err := sharedb.Open(folder, password)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("%s has no %s: restore it from a backup, or make a new operator with `splitkey init`",
			dir, sharedb.File)
	}
	return db, err
}

// Lock claims an operator's folder, so that no operator runs from it until the result is closed.
// A keeper holds the lock in RunDir. Anybody may remove that, so its worker locks the folder itself.
func Lock(dir string) (io.Closer, error) {
	keepers, err := disk.Lock(filepath.Join(dir, RunDir))
	if err != nil {
		return nil, err
	}
	workers, err := disk.LockItself(dir)
	if err != nil {
		return nil, errors.Join(err, keepers.Close())
	}
	return locks{keepers, workers}, nil
}

type locks struct{ keepers, workers io.Closer }

func (l locks) Close() error { return errors.Join(l.workers.Close(), l.keepers.Close()) }

// CheckLock returns the error that Lock would, and makes nothing.
func CheckLock(dir string) error {
	return cmp.Or(disk.CheckLockItself(dir), disk.CheckLock(filepath.Join(dir, RunDir)))
}

// openShareDB unlocks the share database, and checks that the operator record belongs to it.
// The record was read first, so that the beacon node could be asked while the vault opens.
func (o *operator) openShareDB(password vault.Password) (err error) {
	// Otherwise we would learn that the vault cannot be saved only when a share depends on it.
	if err := disk.CheckReplaceable(filepath.Join(o.dir, sharedb.File)); err != nil {
		return err
	}
	if o.shareDB, err = OpenShareDB(o.dir, password); err != nil {
		return err
	}
	return o.checkOwnRecord()
}

func (o *operator) checkOwnRecord() error {
	if own := o.shareDB.Contents().Record; own.Member() != o.record.Member() || own.Network != o.record.Network {
		return fmt.Errorf("%s is not the record of the operator in %s, whose name is %s: put its own record back",
			RecordFile, sharedb.File, own.Name)
	}
	return CheckSlotsOf(o.dir, o.shareDB.Contents(), o.record)
}

// finishLastSave only logs a failure. Duties can go on, and the next save writes the vault whole.
func (o *operator) finishLastSave() {
	if interrupted, err := o.shareDB.FinishLastSave(); err != nil {
		o.log.Error("cannot finish the last save of the keys; check the disk", "error", err)
	} else if interrupted {
		o.log.Info("finished the last save of the keys, which a crash had interrupted")
	}
}

// keepVaultSound mends the vault while we still have its contents in memory: about once a minute, and as we stop.
func (o *operator) keepVaultSound(ctx context.Context) {
	for running := true; running; {
		running = wait.Sleep(ctx, 16*o.config.pace())
		if damaged, err := o.shareDB.Mend(); err != nil {
			o.log.Error("the vault is not whole, and cannot be saved; check the disk before you stop the operator", "error", err)
		} else if damaged {
			o.log.Error("the vault was damaged, and has been saved again from memory; check the disk")
		}
	}
}
