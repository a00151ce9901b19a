package devnet

import (
	"crypto/rand"
	"errors"
	"path/filepath"

	"github.com/splitkey/splitkey/internal/deed"
	"github.com/splitkey/splitkey/internal/disk"
	"github.com/splitkey/splitkey/internal/keystore"
	"github.com/splitkey/splitkey/internal/ledger"
	"github.com/splitkey/splitkey/internal/operator"
)

// passwordFile lies in each operator's folder, beside the vault that it opens: these keys are worth nothing.
const passwordFile = "password"

// writeVault gives an operator's folder its vault, card and password.
func writeVault(dir string, contents *ledger.Contents) error {
	folder, err := disk.OS(dir)
	if err != nil {
		return err
	}
	password := rand.Text()
	_, err = ledger.Create(folder, keystore.PasswordOf(password), keystore.Light, contents)
	return errors.Join(err, writePassword(dir, password), deed.Save(filepath.Join(dir, operator.RecordFile), contents.Record))
}

func writePassword(dir, password string) error {
	return disk.Save(filepath.Join(dir, passwordFile), []byte(password))
}

func readPassword(path string) (keystore.Password, error) {
	return keystore.ReadPassword(path, "operator's password")
}

// readVault returns what an operator's vault holds now, whether or not it runs.
func readVault(dir string) (*ledger.Contents, error) {
	password, err := readPassword(filepath.Join(dir, passwordFile))
	if err != nil {
		return nil, err
	}
	l, err := operator.OpenShareDB(dir, password)
	if err != nil {
		return nil, err
	}
	return l.Contents(), nil
}
