package slashing

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/splitkey/splitkey/internal/base/disk"
	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/eth/duty"
)

func TestAStoreWhoseFolderIsRemovedConfirmsNothingUntilItIsWrittenAgain(t *testing.T) {
	dir := filepath.Join(t.TempDir(), "data")
	fs, err := disk.Kept(dir)
	if err != nil {
		t.Fatal(err)
	}
	s, err := Open(fs, Owner{})
	if err != nil {
		t.Fatal(err)
	}
	defer func() { _ = s.Close() }()
	s.Raise(tbls.PublicKey{1}, duty.Watermark{Target: 1})
	if err := s.Commit(); err != nil || os.RemoveAll(dir) != nil {
		t.Fatal(err)
	}
	s.Raise(tbls.PublicKey{2}, duty.Watermark{Target: 2})
	if s.Commit() == nil {
		t.Error("a commit to a file that has no name succeeded")
	}
	if err := s.Commit(); err != nil {
		t.Fatal(err)
	}
	if stored, err := Read(fs); err != nil || len(stored) != 2 {
		t.Errorf("the disk has %v: %v", stored, err)
	}
}
