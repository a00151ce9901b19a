package parcel

import (
	"archive/tar"
	"bytes"
	"compress/gzip"
	"errors"
	"os"
	"path/filepath"
	"testing"
	"testing/fstest"
)

func TestOnlyAWholeParcelUnpacks(t *testing.T) {
	from, to := t.TempDir(), t.TempDir()
	var whole bytes.Buffer
	files := fstest.MapFS{"a/b/one": {Data: []byte("1")}, "two": {Data: []byte("2")}, "left": {}}
	if err := errors.Join(os.CopyFS(from, files), Pack(&whole, from, "a", "two")); err != nil {
		t.Fatal(err)
	}
	for n := range whole.Len() {
		if Unpack(bytes.NewReader(whole.Bytes()[:n]), to) == nil {
			t.Errorf("%d of %d bytes passed for a parcel", n, whole.Len())
		}
	}
	if err := Unpack(&whole, to); err != nil {
		t.Fatal(err)
	}
	one, _ := os.ReadFile(filepath.Join(to, "a/b/one"))
	if entries, _ := os.ReadDir(to); string(one) != "1" || len(entries) != 2 {
		t.Errorf("unpacked %v, with %q", entries, one)
	}
}

func FuzzNoNameLeadsOut(f *testing.F) {
	for _, name := range []string{"a/b", "../out", "a/../../out", "/out", ""} {
		f.Add(name)
	}
	f.Fuzz(func(t *testing.T, name string) {
		var packed bytes.Buffer
		zipped := gzip.NewWriter(&packed)
		archive := tar.NewWriter(zipped)
		if errors.Join(archive.WriteHeader(&tar.Header{Name: name}), archive.Close(), zipped.Close()) != nil {
			return
		}
		around := t.TempDir()
		_ = Unpack(&packed, filepath.Join(around, "in"))
		if entries, _ := os.ReadDir(around); len(entries) != 1 {
			t.Errorf("%q left %v", name, entries)
		}
	})
}
