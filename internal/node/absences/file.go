package absences

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"sync"
	"time"

	"github.com/splitkey/splitkey/internal/base/codec"
	"github.com/splitkey/splitkey/internal/base/disk"
)

// A person who has heard yes may stop at any time until the reservation ends, and need not know that the worker has
// crashed meanwhile. So the reservation lies in a file, until the stop begins.

// ErrUnsaved says that the file is not up to date. All else has been done.
var ErrUnsaved = errors.New("the file of the reservation cannot be changed")

// FileFormat is that of the file.
var FileFormat = codec.Define[reservation]("reservation", 1) // `run/reservation`, in an operator's folder

// reservation is an absence that an operator has reserved, and not yet begun.
type reservation struct {
	UntilMS uint64 `codec:"1,until_ms"` // its end, in Unix milliseconds
	Unknown codec.Unknown
}

type file struct {
	mu   sync.Mutex
	path string // empty while there is none
	now  func() time.Time
}

// KeepIn has the Book keep our reservation in a file, and takes over the one that it finds there. Call it before any frame.
func (b *Book) KeepIn(path string, now func() time.Time) error {
	b.file.path, b.file.now = path, now
	data, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	found, err := FileFormat.Decode(data)
	if err == nil {
		b.hold(min(time.UnixMilli(int64(found.UntilMS)).Sub(now()), LongestHold))
	}
	return errors.Join(err, b.save())
}

// Redeem says that the stop has begun. The reservation lasts as long as this process, and the next finds none.
func (b *Book) Redeem() error {
	b.file.mu.Lock()
	defer b.file.mu.Unlock()
	err := b.file.write(0)
	b.file.path = ""
	return err
}

func (b *Book) save() error {
	b.file.mu.Lock()
	defer b.file.mu.Unlock()
	left, _ := b.Reserved()
	return b.file.write(left)
}

func (f *file) write(left time.Duration) (err error) {
	switch {
	case f.path == "":
	case left > 0:
		err = disk.Save(f.path, FileFormat.Append(nil, &reservation{UntilMS: uint64(f.now().Add(left).UnixMilli())}))
	default:
		if err = os.Remove(f.path); errors.Is(err, fs.ErrNotExist) {
			return nil
		}
	}
	if err != nil {
		return fmt.Errorf("%w: %w", ErrUnsaved, err)
	}
	return nil
}
