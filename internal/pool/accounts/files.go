package accounts

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"syscall"

	"github.com/splitkey/splitkey/internal/base/codec"
)

// Each file of the accounts is one record, and then that record's SHA-256.

var errDamaged = errors.New("it is damaged")

func withChecksum(record []byte) []byte {
	checksum := sha256.Sum256(record)
	return append(record, checksum[:]...)
}

func readFile[T any](path string, format codec.Format[T]) (*T, error) {
	data, err := os.ReadFile(path)
	if err != nil && !errors.Is(err, syscall.EIO) {
		return nil, err
	}
	end := len(data) - sha256.Size
	if end < 0 || sha256.Sum256(data[:end]) != [sha256.Size]byte(data[end:]) {
		return nil, fmt.Errorf("%s: %w", path, errDamaged)
	}
	value, _, err := format.DecodeFirst(data[:end])
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return value, nil
}

// isLost reports whether a file is absent, damaged or partial. Only such a file may be written again: one of a later
// release, of another pool or of another user stays as it is.
func isLost(err error) bool {
	return errors.Is(err, fs.ErrNotExist) || errors.Is(err, errDamaged) || errors.Is(err, errPartial)
}

func errOtherPool(path string) error {
	return fmt.Errorf("%s belongs to another pool's accounts: name this pool's with --accounts", path)
}
