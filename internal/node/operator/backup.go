package operator

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/splitkey/splitkey/internal/base/disk"
	"github.com/splitkey/splitkey/internal/base/vault"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/keys/sharedb"
)

// BackupNoteFile holds the fingerprint of the share database's last backup.
const BackupNoteFile = "last-backup"

// BackUp copies an operator's vault to a file, opens that copy, and notes what it holds. The operator may be running.
// BackUp replaces only an earlier backup of the same operator. It returns the contents of the copy.
func BackUp(dir, path string, password vault.Password) (*sharedb.Contents, error) {
	db, err := OpenShareDB(dir, password)
	if err != nil {
		return nil, err
	}
	original := filepath.Join(dir, sharedb.File)
	if err := checkReplaceable(path, original, password, db.Contents().Record); err != nil {
		return nil, fmt.Errorf("%s was left as it is: %w; name another file", path, err)
	}
	sealed, err := os.ReadFile(original)
	if err != nil {
		return nil, err
	}
	if err := disk.Save(path, sealed); err != nil {
		return nil, err
	}
	copied, err := readBackup(path, password)
	if err != nil {
		return nil, fmt.Errorf("the copy cannot be read back: %w", err)
	}
	return copied, NoteBackup(dir, copied)
}

func checkReplaceable(path, original string, password vault.Password, self manifest.OperatorRecord) error {
	target, err := os.Stat(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	if err != nil {
		return err
	}
	inUse, err := os.Stat(original)
	if err != nil || os.SameFile(target, inUse) {
		return errors.Join(err, errors.New("it is the vault itself"))
	}
	earlier, err := readBackup(path, password)
	if errors.Is(err, vault.ErrPassword) {
		return errors.New("it has another password")
	}
	if err != nil || earlier.Record.Identity != self.Identity {
		return errors.New("it is no backup of this operator")
	}
	return nil
}

func readBackup(path string, password vault.Password) (*sharedb.Contents, error) {
	folder, err := disk.OS(filepath.Dir(path))
	if err != nil {
		return nil, err
	}
	return sharedb.Read(folder, filepath.Base(path), password)
}

// NoteBackup notes that a backup holds these contents.
func NoteBackup(dir string, contents *sharedb.Contents) error {
	return disk.Save(filepath.Join(dir, BackupNoteFile), noteOf(contents.Fingerprint()))
}

// needsBackup reports whether the shares or the limits have changed since the last backup.
func needsBackup(dir string, contents *sharedb.Contents) bool {
	fingerprint := contents.Fingerprint()
	noted, _ := os.ReadFile(filepath.Join(dir, BackupNoteFile)) // with no note, there is no backup that we know of
	return fingerprint != manifest.Digest{} && !bytes.Equal(noted, noteOf(fingerprint))
}

func noteOf(fingerprint manifest.Digest) []byte { return fmt.Appendf(nil, "%x\n", fingerprint[:]) }
