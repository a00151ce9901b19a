package store_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/pool/store"
)

func TestNoErrorQuotesAPasswordThatCutsItsURL(t *testing.T) {
	socket := "?host=" + t.TempDir() // where nothing listens
	for url, isMalformed := range map[string]bool{
		"postgres://role:/secret@localhost/pool" + socket:    true,
		"postgres://role:12/secret@localhost/pool" + socket:  true,
		"postgres://role:/secret=@localhost/pool" + socket:   true,
		"postgres://role:%2Fsecret@localhost/a%40b" + socket: false,
		"postgres:///pool" + socket + "&user=role@server":    false,
	} {
		_, err := store.OpenIfFree(t.Context(), url, manifest.Digest{})
		if text := fmt.Sprint(err); strings.Contains(text, "secret") || strings.Contains(text, "malformed") != isMalformed {
			t.Errorf("%s: %v", url, err)
		}
	}
}
