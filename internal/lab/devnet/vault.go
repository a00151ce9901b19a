package devnet

import (
	"crypto/rand"
	"errors"
	"path/filepath"

	"github.com/splitkey/splitkey/internal/base/disk"
	"github.com/splitkey/splitkey/internal/base/vault"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/keys/sharedb"
	"github.com/splitkey/splitkey/internal/node/operator"
)

// passwordFile lies in each operator's folder, beside the vault that it opens: these keys are worth nothing.
const passwordFile = "password"

// writeVault gives an operator's folder its vault, operator record and password.
func writeVault(dir string, contents *sharedb.Contents) error {
	folder, err := disk.OS(dir)
	if err != nil {
		return err
	}
	password := rand.Text()
	_, err = sharedb.Create(folder, vault.PasswordOf(password), vault.Light, contents)
	err = errors.Join(err, operator.NoteBackup(dir, contents)) // nobody will miss these keys
	return errors.Join(err, writePassword(dir, password), manifest.Save(filepath.Join(dir, operator.RecordFile), contents.Record))
}

func writePassword(dir, password string) error {
	return disk.Save(filepath.Join(dir, passwordFile), []byte(password))
}

func readPassword(path string) (vault.Password, error) {
	return vault.ReadPassword(path, "operator's password")
}

// readVault returns what an operator's vault holds now, whether or not it runs.
func readVault(dir string) (*sharedb.Contents, error) {
	db, err := openVault(dir)
	if err != nil {
		return nil, err
	}
	return db.Contents(), nil
}

func openVault(dir string) (*sharedb.DB, error) {
	password, err := readPassword(filepath.Join(dir, passwordFile))
	if err != nil {
		return nil, err
	}
	return operator.OpenShareDB(dir, password)
}
