package disk

import (
	"bufio"
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"syscall"
)

// Readable is a file that is open to be read.
type Readable interface {
	io.ReaderAt
	io.Closer
	Size() int64 // when it was opened
}

type readable struct {
	*io.SectionReader
	io.Closer
}

// ReadableOf stands for a file whose contents are at hand.
func ReadableOf(contents []byte) Readable {
	return readable{io.NewSectionReader(bytes.NewReader(contents), 0, int64(len(contents))), io.NopCloser(nil)}
}

func (d folder) Open(name string) (Readable, error) {
	f, err := os.OpenFile(d.path(name), os.O_RDONLY|syscall.O_NONBLOCK, 0) // or a pipe would hold us up
	if errors.Is(err, syscall.EWOULDBLOCK) {
		f, err = os.Open(d.path(name)) // its writer is in Alone, for an instant
	}
	if err != nil {
		return nil, err
	}
	info, err := f.Stat()
	if err == nil && !info.Mode().IsRegular() {
		err = fmt.Errorf("%s is no regular file", f.Name())
	}
	if err != nil {
		return nil, errors.Join(err, f.Close())
	}
	return readable{io.NewSectionReader(f, 0, info.Size()), f}, nil
}

// SaveFrom is Save for contents that are too large for memory. After an error of write, the file is as it was.
func SaveFrom(path string, write func(*bufio.Writer) error) error {
	fs, err := OS(filepath.Dir(path))
	if err != nil {
		return err
	}
	return ReplaceFrom(fs, filepath.Base(path), write)
}

// ReplaceFrom is Replace for such contents. No other Replace of that file comes between the call of write and the change.
func ReplaceFrom(fs FS, name string, write func(*bufio.Writer) error) error {
	return replaceBy(fs, name, func(f File) error {
		buffered := bufio.NewWriterSize(f, 256<<10)
		if err := cmp.Or(write(buffered), buffered.Flush()); err != nil {
			return err
		}
		return f.Sync()
	})
}
