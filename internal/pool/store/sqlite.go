package store

import (
	"context"
	"database/sql"
	"errors"
	"net/url"
	"os"
	"path/filepath"

	_ "modernc.org/sqlite" // the driver
)

// sqliteWait is how many milliseconds a reader waits for a writer's commit, and a writer for a reader's copy.
const sqliteWait = "60000"

// sqlite is a database in a file, or in memory. Whoever writes to the file holds the lock of its folder.
type sqlite struct{ db *sql.DB }

func createSQLite(path string) (database, error) {
	file, err := os.OpenFile(path, os.O_CREATE|os.O_RDWR, 0o600) // SQLite would let everybody read it
	if err != nil {
		return nil, err
	}
	if err := file.Close(); err != nil {
		return nil, err
	}
	return openSQLite(path, "rw")
}

// openSQLite takes SQLite's own modes: "rw", "ro" or "memory".
func openSQLite(path, mode string) (database, error) {
	absolute, err := filepath.Abs(path)
	if err != nil {
		return nil, err
	}
	// A commit is the removal of its journal. With less than EXTRA that is not synced, and a power cut can undo it.
	options := url.Values{"mode": {mode}, "_pragma": {"busy_timeout(" + sqliteWait + ")", "synchronous(EXTRA)"}}
	address := url.URL{Scheme: "file", Path: absolute, RawQuery: options.Encode()}
	db, err := sql.Open("sqlite", address.String())
	if err != nil {
		return nil, err
	}
	db.SetMaxOpenConns(1)
	return sqlite{db}, nil
}

func (s sqlite) commit(statements []statement) error {
	tx, err := s.db.BeginTx(context.Background(), nil)
	if err != nil {
		return err
	}
	defer func() { _ = tx.Rollback() }() // does nothing after a commit
	prepared := map[string]*sql.Stmt{}   // the transaction closes them
	for _, one := range statements {
		if prepared[one.text] == nil {
			if prepared[one.text], err = tx.Prepare(one.text); err != nil {
				return err
			}
		}
		if _, err := prepared[one.text].Exec(one.arguments...); err != nil {
			return err
		}
	}
	return tx.Commit()
}

func (s sqlite) eachRow(query statement, columns []any, take func() error) error {
	rows, err := s.db.Query(query.text, query.arguments...)
	if err != nil {
		return err
	}
	return errors.Join(scanAll(rows, columns, take), rows.Close())
}

func (s sqlite) freeze() error {
	_, err := s.db.Exec(`BEGIN`)
	return err
}

func (s sqlite) hasTable(name string) (found bool, _ error) {
	err := s.db.QueryRow(`SELECT count(*) > 0 FROM sqlite_schema WHERE name = $1`, name).Scan(&found)
	return found, err
}

func (s sqlite) close() error { return s.db.Close() }
