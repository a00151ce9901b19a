package released

import (
	"archive/zip"
	"bytes"
	"encoding/binary"
	"encoding/json"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/splitkey/splitkey/internal/base/vault"
	"github.com/splitkey/splitkey/internal/lab/tier"
)

// With SPLITKEY_NEW_SAMPLES=1, it adds the keys of new folders.
func TestTheStoredKeysAreThoseThatTheProgramDerives(t *testing.T) {
	tier.Slow(t)
	derived := map[string][]byte{}
	names, _ := filepath.Glob("testdata/*.zip")
	for _, name := range names {
		if err := deriveKeysOf(name, derived); err != nil {
			t.Fatal(name, err)
		}
	}
	if os.Getenv("SPLITKEY_NEW_SAMPLES") != "" {
		text, err := json.MarshalIndent(derived, "", " ")
		if err := errors.Join(err, os.WriteFile("testdata/keys.json", text, 0o600)); err != nil {
			t.Fatal(err)
		}
	}
	for name, key := range storedKeys {
		if !bytes.Equal(key, derived[name]) {
			t.Errorf("%s has the key %x, and the program derives %x", name, key, derived[name])
		}
	}
}

func deriveKeysOf(archive string, derived map[string][]byte) error {
	files, err := zip.OpenReader(archive)
	if err != nil {
		return err
	}
	defer func() { _ = files.Close() }()
	vaults, _ := fs.Glob(files, "*/*.vault")
	for _, name := range vaults {
		data, err := fs.ReadFile(files, name)
		if err != nil {
			return err
		}
		line, rest, _ := bytes.Cut(data, []byte("\n"))
		var header struct {
			Cost vault.Cost
			Salt [16]byte
		}
		if _, err := binary.Decode(rest, binary.BigEndian, &header); err != nil {
			return err
		}
		password := Password.Plaintext()
		if strings.HasSuffix(string(line), " guardian") {
			password = GuardianPassword.Plaintext()
		}
		derived[keyName(password, header.Salt, header.Cost)] = realStretch(password, header.Salt, header.Cost)
	}
	return nil
}
