package store

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"

	driver "modernc.org/sqlite"
	codes "modernc.org/sqlite/lib"
)

// openToRead opens a file of SQLite, and changes nothing in its folder.
//
// A crash inside a write leaves a journal, which SQLite must roll back before anybody reads. That takes a write, so we
// have it done in a copy.
func openToRead(path string) (database, error) {
	const tries = 3
	for try := 1; ; try++ {
		source, err := openSQLite(path, "ro")
		if err != nil {
			return nil, err
		}
		_, err = source.hasTable("owner")
		if failure, ok := errors.AsType[*driver.Error](err); !ok || failure.Code() != codes.SQLITE_READONLY_ROLLBACK {
			return source, nil // the caller meets any other failure too
		}
		if err := source.close(); err != nil {
			return nil, err
		}
		mended, err := openMendedCopy(path)
		if err == nil {
			return mended, nil
		}
		if try == tries { // a command may have been fixing the store itself
			return nil, fmt.Errorf("a crash has cut a write to %s short, and any pool command without --read-only "+
				"fixes that; we could not fix a copy: %w", path, err)
		}
	}
}

// primary masks the kind of failure in a code of SQLite's. The rest of the code says where.
const primary = 0xff

// isDiskFault reports whether SQLite could not get at its file, which may well be whole.
func isDiskFault(err error) bool {
	failure, ok := errors.AsType[*driver.Error](err)
	return ok && slices.Contains([]int{
		codes.SQLITE_BUSY, codes.SQLITE_IOERR, codes.SQLITE_FULL, codes.SQLITE_CANTOPEN, codes.SQLITE_PERM, codes.SQLITE_NOMEM,
	}, failure.Code()&primary)
}

// isMalformed reports whether SQLite has found its file damaged. Our statements are fixed, so one that no longer fits
// the tables shows that too. So does a file that we could open for writing, and whose header forbids that.
func isMalformed(err error) bool {
	failure, ok := errors.AsType[*driver.Error](err)
	return ok && (failure.Code() == codes.SQLITE_READONLY ||
		slices.Contains([]int{codes.SQLITE_CORRUPT, codes.SQLITE_ERROR}, failure.Code()&primary))
}

// mendedCopy is a database in a temporary folder.
type mendedCopy struct {
	database
	dir string
}

func (c mendedCopy) close() error { return errors.Join(c.database.close(), os.RemoveAll(c.dir)) }

func openMendedCopy(path string) (database, error) {
	const journal = "-journal"
	path, err := filepath.EvalSymlinks(path) // as SQLite does to find the journal
	if err != nil {
		return nil, err
	}
	before, errBefore := os.ReadFile(path + journal)
	pages, errPages := os.ReadFile(path)
	after, errAfter := os.ReadFile(path + journal)
	if err := errors.Join(errBefore, errPages, errAfter); err != nil {
		return nil, err
	}
	if !bytes.Equal(before, after) {
		return nil, errors.New("it changed meanwhile")
	}
	dir, err := os.MkdirTemp("", "splitkey-store-")
	if err != nil {
		return nil, err
	}
	path = filepath.Join(dir, "copy.db")
	var copied database
	if err = errors.Join(os.WriteFile(path, pages, 0o600), os.WriteFile(path+journal, after, 0o600)); err == nil {
		copied, err = openSQLite(path, "rw")
	}
	if err != nil {
		return nil, errors.Join(err, os.RemoveAll(dir))
	}
	return mendedCopy{copied, dir}, nil
}
