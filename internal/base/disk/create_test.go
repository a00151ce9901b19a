package disk_test

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/splitkey/splitkey/internal/base/disk"
)

func TestASaveNamesAFolderThatIsInItsWay(t *testing.T) {
	path := filepath.Join(t.TempDir(), "file")
	inside := filepath.Join(path+".tmp", "inside")
	if err := os.MkdirAll(inside, 0o700); err != nil {
		t.Fatal(err)
	}
	if err := disk.Save(path, []byte("data")); err == nil || !strings.Contains(err.Error(), "file.tmp is a folder") {
		t.Errorf("the save says: %v", err)
	}
	if _, err := os.Stat(inside); err != nil {
		t.Error(err)
	}
}
