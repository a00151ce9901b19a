package vault

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/splitkey/splitkey/internal/lab/memdisk"
)

func TestAPasswordFileAsWindowsSavesIt(t *testing.T) {
	const utf16 = "\xff\xfep\x00w\x00\r\x00\n\x00"
	for _, c := range []struct{ lockedWith, file string }{
		{"pw", "\ufeffpw\r\n"}, {"pw", utf16}, {"pw", "pw\n\n"},
		{"pw", "pw \r\n"}, {"pw ", "pw \n"},
		// An earlier release locked vaults with all of these bytes.
		{"\ufeffpw", "\ufeffpw\r\n"}, {"\ufeffpw", "pw"}, {utf16, utf16}, {"pw\n", "pw\n\n"},
	} {
		fs, path := memdisk.New(), filepath.Join(t.TempDir(), "password")
		if _, err := Create(fs, "v", "test", PasswordOf(c.lockedWith), Light, []byte("contents")); err != nil {
			t.Fatal(err)
		}
		if err := os.WriteFile(path, []byte(c.file), 0o600); err != nil {
			t.Fatal(err)
		}
		password, err := ReadPassword(path, "password")
		if err != nil || strings.TrimSpace(string(password.Plaintext())) != "pw" {
			t.Errorf("%q was read as %q, %v", c.file, password.Plaintext(), err)
		}
		if _, contents, err := Open(fs, "v", "test", password); string(contents) != "contents" {
			t.Errorf("%q: %v", c, err)
		}
	}
}
