package store

import (
	"path/filepath"
	"testing"
)

// Only at this level does SQLite sync the folder after it has removed a journal.
func TestSQLiteSyncsTheRemovalOfItsJournal(t *testing.T) {
	const extra = 3
	db, err := createSQLite(filepath.Join(t.TempDir(), "pool.db"))
	if err != nil {
		t.Fatal(err)
	}
	defer func() { _ = db.close() }()
	var level int
	err = db.eachRow(do(`PRAGMA synchronous`), []any{&level}, func() error { return nil })
	if err != nil || level != extra {
		t.Errorf("synchronous is %d; error: %v", level, err)
	}
}
