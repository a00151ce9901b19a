package migrate

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
)

// `charon combine` writes keystore-N.json, and its password in keystore-N.txt beside it.
func TestCharonsFolderServesForKeystoresAndPasswords(t *testing.T) {
	const count = 11 // so that one name begins with another
	const keystore = `{"version": 4, "pubkey": "%096x", "crypto": {
		"kdf": {"function": "pbkdf2", "params": {"dklen": 32, "c": 1, "prf": "hmac-sha256"}},
		"checksum": {"function": "sha256", "message": "%064[1]x"},
		"cipher": {"function": "aes-128-ctr", "params": {"iv": "%032[1]x"}, "message": "%064[1]x"}}}`
	dir := t.TempDir()
	for i := range count {
		for extension, text := range map[string]string{"json": fmt.Sprintf(keystore, i), "txt": "password"} {
			if err := os.WriteFile(filepath.Join(dir, fmt.Sprintf("keystore-%d.%s", i, extension)), []byte(text), 0o400); err != nil {
				t.Fatal(err)
			}
		}
	}
	found, err := FindKeystores([]string{dir}, []string{dir})
	if err != nil || len(found) != count {
		t.Fatalf("%d keystores: %v", len(found), err)
	}
	for _, k := range found {
		if k.PasswordFile != strings.TrimSuffix(k.Path, "json")+"txt" {
			t.Errorf("%s gets the password in %s", k.Path, k.PasswordFile)
		}
	}
}
