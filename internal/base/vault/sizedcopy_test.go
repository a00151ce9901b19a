package vault

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/splitkey/splitkey/internal/base/disk"
	"github.com/splitkey/splitkey/internal/lab/known"
)

func TestACopyWhoseSizeWasTakenBeforeASaveIsWhole(t *testing.T) {
	known.Bug(t, "L964", `the copy does not open`)
	dir := t.TempDir()
	fs, _ := disk.OS(dir)
	p, before := tell(t, fs, 2)
	err := p.Append(changeOf(3))
	if errors.Is(err, ErrNeedsRewrite) {
		t.Skip("skipped: this needs a file system with leases")
	}
	after, unread := os.ReadFile(filepath.Join(dir, pagedName))
	if err := errors.Join(err, unread); err != nil {
		t.Fatal(err)
	}
	if _, _, err := stepIn(diskWithPaged(after[:min(len(before), len(after))])); err != nil {
		t.Errorf("the copy does not open: %v", err)
	}
}
