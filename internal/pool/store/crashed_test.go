package store_test

import (
	"bytes"
	"database/sql"
	"os"
	"path/filepath"
	"testing"

	"github.com/splitkey/splitkey/internal/base/codec"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/pool/store"
)

func TestASnapshotAfterACrashInsideAWriteIsWholeAndChangesNothing(t *testing.T) {
	type note struct {
		Text string `codec:"1,text"`
	}
	check := func(_ any, err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	format := codec.Define[note]("note before a crash", 1)
	live, crashed := filepath.Join(t.TempDir(), "pool.db"), filepath.Join(t.TempDir(), "pool.db")
	check(nil, store.SaveDocument(open(t, live), format, &note{"kept"}))

	// A write that outgrows SQLite's cache reaches the file before its commit.
	db, err := sql.Open("sqlite", live)
	check(nil, err)
	defer func() { _ = db.Close() }()
	db.SetMaxOpenConns(1)
	check(db.Exec(`PRAGMA cache_size = 1; BEGIN; CREATE TABLE half AS SELECT zeroblob(1000000)`))
	left := map[string][]byte{}
	for _, suffix := range []string{"", "-journal"} {
		left[suffix], err = os.ReadFile(live + suffix)
		check(nil, err)
		check(nil, os.WriteFile(crashed+suffix, left[suffix], 0o600))
	}

	s, err := store.Snapshot(t.Context(), crashed, manifest.Digest{1})
	check(nil, err)
	defer func() { _ = s.Close() }()
	if read, err := store.Document(s, format); err != nil || read.Text != "kept" {
		t.Errorf("the snapshot has %v: %v", read, err)
	}
	for suffix, before := range left {
		if after, _ := os.ReadFile(crashed + suffix); !bytes.Equal(before, after) {
			t.Errorf("pool.db%s has changed", suffix)
		}
	}
}
