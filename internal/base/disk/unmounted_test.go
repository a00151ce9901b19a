package disk

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func TestALinkToAMissingDiskIsNoEmptyFolder(t *testing.T) {
	dir := filepath.Join(t.TempDir(), "data")
	if err := os.Symlink("ssd/data", dir); err != nil {
		t.Fatal(err)
	}
	for name, open := range map[string]func(string) (FS, error){"OS": OS, "ReadOnly": ReadOnly} {
		if _, err := open(dir); err == nil || !strings.Contains(err.Error(), "mounted") {
			t.Errorf("%s says %v", name, err)
		}
	}
}
