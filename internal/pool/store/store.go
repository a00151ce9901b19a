// Package store is a pool's database: one SQLite file, which needs no set-up, or a schema of a PostgreSQL server.
//
// The store is a cache. The chain and the operators hold the log and the certificates, and a pool with an empty store
// fetches both again. What is lost with a store is a plan that was never mandated, and notes that only spare the pool some
// warnings.
//
// Records are stored in the encoding of package codec. The statements are plain SQL, and the same for both databases.
package store

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/splitkey/splitkey/internal/base/codec"
	"github.com/splitkey/splitkey/internal/keys/manifest"
)

// Layout: A pool's store
//
// A pool's store (`pool.db`) is a SQLite database of records. In PostgreSQL the same tables lie in a schema, named
// `splitkey_` and the first 8 bytes of the pool's id in hex. Its version is 1 until the pool's log is on the chain, and then 2.

// The versions of a store, whose tables are the same. A build refuses a store of any that it does not know.
const (
	firstVersion    = 1
	upgradedVersion = 2 // keeps v0.3.1 and earlier releases out: see MarkUpgraded
)

type table struct {
	name    string
	columns []string
	key     string
}

var documents = table{"documents", []string{"name TEXT", "record BYTEA"}, "name"}

var certificateTable = table{"certificates", []string{"ticket BYTEA", "sharing BYTEA", "generation BIGINT", "record BYTEA"}, "ticket, sharing"}

var tables = []table{
	{"owner", []string{"version BIGINT", "pool BYTEA"}, "pool"},
	{"entries", []string{"height BIGINT", "digest BYTEA", "record BYTEA"}, "height"}, // of a log from before the chain's
	{"dropped", []string{"digest BYTEA", "height BIGINT", "record BYTEA"}, "digest"}, // likewise
	{"headers", []string{"number BIGINT", "record BYTEA"}, "number"},
	{"bodies", []string{"hash BYTEA", "body BYTEA"}, "hash"},
	documents,
	{"operators", []string{"id BIGINT", "record BYTEA"}, "id"},
	certificateTable,
	{"erasures", []string{"ticket BYTEA", "operator BIGINT", "generation BIGINT"}, "ticket, operator"},
	{"deposits", []string{"pubkey BYTEA", "batch BIGINT"}, "pubkey"},
}

func (t table) create() statement {
	columns := slices.Concat(t.columns, []string{"PRIMARY KEY (" + t.key + ")"})
	return do(fmt.Sprintf(`CREATE TABLE IF NOT EXISTS %s (%s)`, t.name, strings.Join(columns, ", ")))
}

// database is what SQLite and PostgreSQL have in common.
type database interface {
	// commit runs statements in one transaction.
	commit([]statement) error
	// eachRow runs a query. For each row it fills the columns, and calls take.
	eachRow(query statement, columns []any, take func() error) error
	// freeze makes all later queries see one state of the database.
	freeze() error
	// hasTable reports whether the store has a table yet.
	hasTable(name string) (bool, error)
	close() error
}

// Store is an open database. Each method that changes it is one transaction, which is durable when the method returns.
type Store struct {
	name      string // for messages
	version   int
	remote    bool
	db        database
	failed    bool
	unread    error
	uncopied  map[string]func() error              // see Snapshot
	copyAgain func(t table, where statement) error // nil but for a snapshot
	unsound   int                                  // how many of its records were found to be false
}

// Open opens a pool's store, and creates an empty one if there is none. The location is a file's path, or a URL.
//
// Only one command at a time may have a store open. For a file, the caller sees to that.
// For a server, Open waits for its turn, and calls waiting first.
func Open(ctx context.Context, location string, pool manifest.Digest, waiting func()) (*Store, error) {
	return openInTurn(ctx, location, pool, func() error { waiting(); return nil })
}

// ErrBusy says that another command has the server's store.
var ErrBusy = errors.New("another command has it")

// OpenIfFree is Open, but fails with ErrBusy in place of waiting.
func OpenIfFree(ctx context.Context, location string, pool manifest.Digest) (*Store, error) {
	return openInTurn(ctx, location, pool, func() error { return ErrBusy })
}

func openInTurn(ctx context.Context, location string, pool manifest.Digest, waiting func() error) (*Store, error) {
	if !IsURL(location) {
		db, err := createSQLite(location)
		if err != nil {
			return nil, err
		}
		return (&Store{name: location, db: db}).claimFor(pool)
	}
	db, name, err := connect(ctx, location, pool)
	if err != nil {
		return nil, err
	}
	if err := db.lock(ctx, waiting); err != nil {
		return nil, errors.Join(fmt.Errorf("cannot open %s, so nothing was changed: %w", name, unavailableError{err}), db.close())
	}
	return (&Store{name: name, remote: true, db: db}).claimFor(pool)
}

// claimFor returns the store if it can serve the pool, and otherwise closes it.
func (s *Store) claimFor(pool manifest.Digest) (*Store, error) {
	if err := s.claim(pool); err != nil {
		return nil, errors.Join(s.fail("open", err), s.Close())
	}
	return s, nil
}

// claim makes the tables of an empty store, and refuses the store of another pool or version.
func (s *Store) claim(pool manifest.Digest) error {
	var creations []statement
	for _, t := range tables {
		creations = append(creations, t.create())
	}
	if err := s.db.commit(creations); err != nil {
		return err
	}
	s.version = firstVersion
	var owner []byte
	err := s.db.eachRow(do(`SELECT version, pool FROM owner`), []any{&s.version, &owner}, func() error { return nil })
	switch {
	case err != nil:
		return err
	case owner == nil:
		return s.db.commit([]statement{do(`INSERT INTO owner VALUES ($1, $2)`, s.version, pool[:])})
	case s.version != firstVersion && s.version != upgradedVersion:
		return fmt.Errorf("it has version %d, and this build reads versions up to %d", s.version, upgradedVersion)
	case string(owner) != string(pool[:]):
		return errors.New("it belongs to another pool")
	}
	return nil
}

// MarkUpgraded raises the store's version, so that the releases up to v0.3.1 refuse it.
func (s *Store) MarkUpgraded() error {
	if s.version == upgradedVersion {
		return nil
	}
	err := s.change(do(`UPDATE owner SET version = $1`, upgradedVersion))
	if err == nil {
		s.version = upgradedVersion
	}
	return err
}

// Close closes the database.
func (s *Store) Close() error { return s.db.close() }

// NoteFalse counts records that the caller has passed over, since they fail their checks.
func (s *Store) NoteFalse(records int) { s.unsound += records }

// Warning says that false records were found. It is empty if none were.
func (s *Store) Warning() string {
	if s.unsound == 0 {
		return ""
	}
	return fmt.Sprintf("%s is damaged, or somebody has edited it. Its records that cannot be verified (%d) were "+
		"passed over, and the true ones are fetched. Check its disk, and who can write to it",
		s.name, s.unsound)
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
	err := s.db.commit(statements)
	if err == nil {
		return nil
	}
	s.failed = true
	if !isMalformed(err) {
		err = unavailableError{err}
	}
	return s.fail("write to", err)
}

// eachRow runs a query. For each row it fills the columns, and calls take.
func (s *Store) eachRow(query statement, columns []any, take func() error) error {
	if err := s.db.eachRow(query, columns, take); err != nil {
		return s.fail("read", err)
	}
	return nil
}

// rows is the result of a query, from either database.
type rows interface {
	Next() bool
	Scan(columns ...any) error
	Err() error
}

func scanAll(result rows, columns []any, take func() error) error {
	for result.Next() {
		if err := result.Scan(columns...); err != nil {
			return err
		}
		if err := take(); err != nil {
			return err
		}
	}
	return result.Err()
}

// records decodes the one column of a query.
func records[T any](s *Store, format codec.Format[T], query statement) ([]T, error) {
	var all []T
	var encoded []byte
	err := s.eachRow(query, []any{&encoded}, func() error {
		record, rest, err := format.DecodeFirst(encoded) // Decode would refuse a plan of over 65,536 validators
		if err != nil {
			return err
		}
		if len(rest) > 0 {
			return fmt.Errorf("more bytes follow the end of a %s", format.Kind)
		}
		all = append(all, *record)
		return nil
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
