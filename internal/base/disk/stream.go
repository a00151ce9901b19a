package disk

import (
	"bufio"
	"cmp"
	"path/filepath"
)

// SaveFrom is Save for contents that are too large for memory. After an error of write, the file is as it was.
func SaveFrom(path string, write func(*bufio.Writer) error) error {
	fs, err := OS(filepath.Dir(path))
	if err != nil {
		return err
	}
	return replaceBy(fs, filepath.Base(path), func(f File) error {
		buffered := bufio.NewWriterSize(f, 256<<10)
		if err := cmp.Or(write(buffered), buffered.Flush()); err != nil {
			return err
		}
		return f.Sync()
	})
}
