package store

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"strings"

	"github.com/splitkey/splitkey/internal/base/codec"
	"github.com/splitkey/splitkey/internal/keys/manifest"
)

// Snapshot returns a copy in memory of a pool's store, as that store was at one moment.
// It takes no lock and writes nothing, so it works beside any command. What is saved in the copy is lost at Close.
// Certificates are most of a store, and most readers need only those of stops. So the copy begins with imported keys'.
// The others are copied when they are asked for, and so are bodies and deposits, which only grow.
//
// If the store is unavailable, the copy lacks what it could not get, and Unread says so. The log comes from the chain anyway.
func Snapshot(ctx context.Context, location string, pool manifest.Digest) (*Store, error) {
	memory, err := openSQLite("snapshot", "memory")
	if err != nil {
		return nil, err
	}
	s := &Store{name: location, db: memory}
	s.uncopied = map[string]func() error{}
	s.copyAgain = func(t table, where statement) error {
		return s.copyFrom(context.WithoutCancel(ctx), location, pool, where, t)
	}
	var atOnce []table
	for _, t := range tables {
		if t.name == "bodies" || t.name == "deposits" {
			s.uncopied[t.name] = func() error { return s.copyAgain(t, allRows) }
		} else {
			atOnce = append(atOnce, t)
		}
	}
	if err := s.copyFrom(ctx, location, pool, allRows, atOnce...); err != nil && !errors.Is(err, ErrUnavailable) {
		return nil, errors.Join(err, s.Close())
	}
	return s.claimFor(pool)
}

// allRows is the empty WHERE clause.
var allRows statement

// need comes before each use of a table that a snapshot may not have copied yet.
func (s *Store) need(table string) error {
	if copyTable := s.uncopied[table]; copyTable != nil {
		if err := copyTable(); errors.Is(err, ErrUnavailable) {
			return nil
		} else if err != nil {
			return err
		}
		delete(s.uncopied, table)
	}
	return nil
}

func (s *Store) copyFrom(ctx context.Context, location string, pool manifest.Digest, where statement, tables ...table) (err error) {
	var source database
	if IsURL(location) {
		var name string
		source, name, err = connect(ctx, location, pool)
		s.name, s.remote = cmp.Or(name, "the store"), true // and never the URL, which may hold a password
	} else if _, missing := os.Stat(location); errors.Is(missing, fs.ErrNotExist) {
		return nil
	} else {
		source, err = openToRead(location)
	}
	if s.unread = err; err != nil {
		return err
	}
	defer func() { err = errors.Join(err, source.close()) }()
	if err := source.freeze(); err != nil {
		return s.fail("read", err)
	}
	for _, t := range tables {
		if err := s.copyTable(source, t, where); err != nil {
			return s.fail("read", err)
		}
	}
	return nil
}

func (s *Store) copyTable(source database, t table, where statement) error {
	if found, err := source.hasTable(t.name); err != nil || !found {
		return err
	}
	row := make([]any, len(t.columns))
	var columns []any
	var places []string
	for i := range row {
		columns = append(columns, &row[i])
		places = append(places, fmt.Sprint("$", i+1))
	}
	insert := fmt.Sprintf(`INSERT INTO %s VALUES (%s) ON CONFLICT DO NOTHING`, t.name, strings.Join(places, ", "))
	statements := []statement{t.create()}
	if t.name == documents.name {
		statements = append(statements, do(`DELETE FROM documents`))
	}
	query := where
	if t.name == certificateTable.name && where.text == "" { // an import's validator id begins with that word
		query = do(` WHERE ticket >= $1 AND ticket < $2`, []byte("imported"), []byte("importee"))
	}
	query.text = `SELECT * FROM ` + t.name + query.text
	err := source.eachRow(query, columns, func() error {
		statements = append(statements, do(insert, append([]any(nil), row...)...))
		return nil
	})
	if err != nil {
		return err
	}
	return s.db.commit(statements)
}

// LatestDocument is Document, but a snapshot first copies the documents again. A server keeps its snapshot for months.
func LatestDocument[T any](s *Store, format codec.Format[T]) (*T, error) {
	if s.copyAgain != nil {
		if err := s.copyAgain(documents, allRows); err != nil {
			return nil, err
		}
	}
	return Document(s, format)
}
