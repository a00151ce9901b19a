package disk

import (
	"errors"
	"fmt"
	"io"
	"os"
	"syscall"
)

// Editable is a file that is open to be changed in place. Until a Sync, a power cut may leave anything in each sector
// that was written.
type Editable interface {
	io.ReaderAt
	io.WriterAt
	Sync() error
	Close() error
	// Alone reports whether it is certain that nobody else has the file open.
	Alone() bool
}

type editable struct{ *os.File }

// Edit refuses a file with a second name, which may be a backup, and one that others can get at.
func (d folder) Edit(name string) (Editable, error) {
	f, err := os.OpenFile(d.path(name), os.O_RDWR|syscall.O_NOFOLLOW|syscall.O_NONBLOCK, 0)
	if err != nil {
		return nil, err
	}
	var stat syscall.Stat_t
	err = syscall.Fstat(int(f.Fd()), &stat)
	if err == nil && (stat.Mode&syscall.S_IFMT != syscall.S_IFREG || stat.Mode&0o066 != 0 || stat.Nlink != 1) {
		err = fmt.Errorf("%s is no private file with one name, and is not changed in place", f.Name())
	}
	if err != nil {
		return nil, errors.Join(err, f.Close())
	}
	return editable{f}, nil
}
