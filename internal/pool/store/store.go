// Package store is a pool's database: one SQLite file, which needs no set-up.
//
// The store is a cache. The operators hold the log and the certificates, and a pool with an empty store fetches both
// again. What is lost with a store is a plan that was never mandated, and notes that only spare the pool some
// warnings.
//
// Records are stored in the encoding of package codec. The statements are plain SQL.
package store

import (
	"database/sql"
	"errors"
	"fmt"
	"net/url"
	"os"
	"path/filepath"

	_ "modernc.org/sqlite" // the driver

	"github.com/splitkey/splitkey/internal/base/codec"
	"github.com/splitkey/splitkey/internal/keys/manifest"
)

// version is that of the tables. A build refuses a store of any other.
const version = 1

const schema = `
CREATE TABLE IF NOT EXISTS owner        (version BIGINT, pool BYTEA);
CREATE TABLE IF NOT EXISTS entries      (height BIGINT PRIMARY KEY, digest BYTEA, record BYTEA);
CREATE TABLE IF NOT EXISTS dropped      (digest BYTEA PRIMARY KEY, height BIGINT, record BYTEA);
CREATE TABLE IF NOT EXISTS documents    (name TEXT PRIMARY KEY, record BYTEA);
CREATE TABLE IF NOT EXISTS operators    (id BIGINT PRIMARY KEY, record BYTEA);
CREATE TABLE IF NOT EXISTS certificates (ticket BYTEA, sharing BYTEA, generation BIGINT, record BYTEA,
                                         PRIMARY KEY (ticket, sharing));
CREATE TABLE IF NOT EXISTS erasures     (ticket BYTEA, operator BIGINT, generation BIGINT,
                                         PRIMARY KEY (ticket, operator));
CREATE TABLE IF NOT EXISTS planned_here (ticket BYTEA PRIMARY KEY);
CREATE TABLE IF NOT EXISTS deposits     (pubkey BYTEA PRIMARY KEY, batch BIGINT);
`

// Store is an open database. Each method that changes it is one transaction, which is durable when the method returns.
type Store struct {
	path string
	db   *sql.DB
}

// Open opens a pool's store, and creates an empty one if there is none.
func Open(path string, pool manifest.Digest) (*Store, error) {
	absolute, err := filepath.Abs(path)
	if err != nil {
		return nil, err
	}
	file, err := os.OpenFile(absolute, os.O_CREATE|os.O_RDWR, 0o600) // SQLite would let everybody read it
	if err != nil {
		return nil, err
	}
	if err := file.Close(); err != nil {
		return nil, err
	}
	address := url.URL{Scheme: "file", Path: absolute}
	db, err := sql.Open("sqlite", address.String())
	if err != nil {
		return nil, err
	}
	db.SetMaxOpenConns(1)
	s := &Store{path: path, db: db}
	if err := s.claim(pool); err != nil {
		return nil, errors.Join(s.Damaged(err), db.Close())
	}
	return s, nil
}

// claim makes the tables of an empty store, and refuses the store of another pool or version.
func (s *Store) claim(pool manifest.Digest) error {
	tx, err := s.db.Begin()
	if err != nil {
		return err
	}
	defer func() { _ = tx.Rollback() }() // does nothing after a commit
	if _, err := tx.Exec(schema); err != nil {
		return err
	}
	var storedVersion int
	var owner []byte
	err = tx.QueryRow(`SELECT version, pool FROM owner`).Scan(&storedVersion, &owner)
	switch {
	case errors.Is(err, sql.ErrNoRows):
		if _, err := tx.Exec(`INSERT INTO owner VALUES ($1, $2)`, version, pool[:]); err != nil {
			return err
		}
	case err != nil:
		return err
	case storedVersion != version:
		return fmt.Errorf("it has version %d, and this build reads version %d", storedVersion, version)
	case string(owner) != string(pool[:]):
		return errors.New("it belongs to another pool")
	}
	return tx.Commit()
}

// Close closes the database.
func (s *Store) Close() error { return s.db.Close() }

// Damaged returns the error for a store whose contents cannot be used.
func (s *Store) Damaged(why error) error {
	return fmt.Errorf("%s cannot be used: %w. It is only a cache: move it away, "+
		"and the next command fetches the pool's log from the operators", s.path, why)
}

// statement is one SQL statement with its arguments.
type statement struct {
	text      string
	arguments []any
}

func do(text string, arguments ...any) statement { return statement{text, arguments} }

// change runs statements in one transaction.
func (s *Store) change(statements ...statement) error {
	if len(statements) == 0 {
		return nil
	}
	if err := s.commit(statements); err != nil {
		return fmt.Errorf("cannot write to %s; check the disk: %w", s.path, err)
	}
	return nil
}

func (s *Store) commit(statements []statement) error {
	tx, err := s.db.Begin()
	if err != nil {
		return err
	}
	defer func() { _ = tx.Rollback() }() // does nothing after a commit
	for _, one := range statements {
		if _, err := tx.Exec(one.text, one.arguments...); err != nil {
			return err
		}
	}
	return tx.Commit()
}

// eachRow runs a query. For each row it fills the columns, and calls take.
func (s *Store) eachRow(query statement, columns []any, take func() error) error {
	rows, err := s.db.Query(query.text, query.arguments...)
	if err != nil {
		return s.Damaged(err)
	}
	defer func() { _ = rows.Close() }() // rows.Err has any failure
	for rows.Next() {
		if err := rows.Scan(columns...); err != nil {
			return s.Damaged(err)
		}
		if err := take(); err != nil {
			return s.Damaged(err)
		}
	}
	if err := rows.Err(); err != nil {
		return s.Damaged(err)
	}
	return nil
}

// records decodes the one column of a query.
func records[T any](s *Store, format codec.Format[T], query statement) ([]T, error) {
	var all []T
	var encoded []byte
	err := s.eachRow(query, []any{&encoded}, func() error {
		record, err := format.Decode(encoded)
		if err == nil {
			all = append(all, *record)
		}
		return err
	})
	return all, err
}

// Document returns the store's one record of a format, or nil if there is none.
func Document[T any](s *Store, format codec.Format[T]) (*T, error) {
	found, err := records(s, format, do(`SELECT record FROM documents WHERE name = $1`, format.Kind))
	if len(found) == 0 {
		return nil, err
	}
	return &found[0], err
}

// SaveDocument replaces the store's one record of a format. Nil removes the record.
func SaveDocument[T any](s *Store, format codec.Format[T], record *T) error {
	statements := []statement{do(`DELETE FROM documents WHERE name = $1`, format.Kind)}
	if record != nil {
		statements = append(statements,
			do(`INSERT INTO documents VALUES ($1, $2)`, format.Kind, format.Encode(record)))
	}
	return s.change(statements...)
}

// fill copies a column into an array of exactly its size.
func fill(array, column []byte) error {
	if len(column) != len(array) {
		return fmt.Errorf("a column has %d bytes in place of %d", len(column), len(array))
	}
	copy(array, column)
	return nil
}
