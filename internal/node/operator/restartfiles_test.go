package operator

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/splitkey/splitkey/internal/keys/sharedb"
)

func TestARestartIsRefusedWhileTheDataFolderLeadsNowhere(t *testing.T) {
	o := &operator{dir: t.TempDir()}
	err := errors.Join(os.WriteFile(filepath.Join(o.dir, sharedb.File), nil, 0o600), o.checkFiles(),
		os.Symlink(filepath.Join(o.dir, "unmounted"), filepath.Join(o.dir, DataDir)))
	if err != nil {
		t.Fatal(err)
	}
	if err := o.checkFiles(); err == nil || !strings.Contains(err.Error(), "unmounted") {
		t.Errorf("got %v, want the missing folder named", err)
	}
}
