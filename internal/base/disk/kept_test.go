package disk

import (
	"os"
	"path/filepath"
	"testing"
)

func TestAKeptFolderNoticesWhatIsDoneBehindItsBack(t *testing.T) {
	parent := filepath.Join(t.TempDir(), "operator")
	dir := filepath.Join(parent, "data")
	fs, err := Kept(dir)
	if err != nil || Replace(fs, "log", []byte("header")) != nil {
		t.Fatal("the first file cannot be made", err)
	}
	f, err := fs.Append("log")
	if err != nil {
		t.Fatal(err)
	}
	defer func() { _ = f.Close() }()
	if err := WriteSynced(f, []byte("entry")); err != nil || os.Truncate(filepath.Join(dir, "log"), 0) != nil {
		t.Fatal(err)
	}
	if WriteSynced(f, []byte("entry")) == nil {
		t.Error("a file that was emptied took an entry")
	}
	if err := os.Rename(parent, parent+".moved"); err != nil {
		t.Fatal(err)
	}
	if Replace(fs, "log", nil) == nil {
		t.Error("a folder was made anew in the place of one that has moved")
	}
}
