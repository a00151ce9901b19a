package vault

import (
	"cmp"
	"errors"
	"io"

	"github.com/splitkey/splitkey/internal/base/disk"
)

// pageReader reads a file with one change in memory at a time.
type pageReader struct {
	*sealer
	file    disk.Readable
	buffer  []byte
	sums    []uint32 // if it is not nil, it gets the checksum of each page that is read
	failure error    // the first of the disk
}

func (r *pageReader) pages() uint32 { return uint32(r.file.Size() / pageSize) }

func (r *pageReader) close() {
	clear(r.buffer)
	_ = r.file.Close() // it was only read
}

// read returns as much of some pages as the file has. They last until the next read.
func (r *pageReader) read(first, count uint32) []byte {
	if size := offsetOf(count); size > len(r.buffer) {
		clear(r.buffer)
		r.buffer = make([]byte, size)
	}
	n, err := r.file.ReadAt(r.buffer[:offsetOf(count)], int64(offsetOf(first)))
	if !errors.Is(err, io.EOF) {
		r.failure = cmp.Or(r.failure, err)
	}
	if int(first) < len(r.sums) {
		copy(r.sums[first:], sumsOf(r.buffer[:n]))
	}
	return r.buffer[:n]
}

func (r *pageReader) secrets(page uint32) (_ []Secret, of changeID) {
	return r.openSecrets(r.read(page, 1), page)
}

// dataPages returns how many pages the data of a change takes, by its own word. The page must be whole.
func (r *pageReader) dataPages(page uint32) uint32 {
	if first := r.read(page, 1); len(first) == pageSize {
		return order.Uint32(first)
	}
	return 0
}

// data reads the change that begins at a page. If the file ends within its secrets, only its end is set.
func (r *pageReader) data(page uint32) (_ storedChange, intact bool) {
	count := r.dataPages(page)
	if count == 0 || count > r.pages()-page {
		return storedChange{}, false
	}
	return r.openData(r.read(page, count), page, r.pages()-page)
}

// chain yields the changes, and stops at the first that does not open, or does not follow the one before.
func (r *pageReader) chain(yield func(storedChange) bool) {
	for last := (storedChange{end: firstChangePage}); ; {
		c, intact := r.data(last.end)
		if !intact || c.follows != last.id || !yield(c) {
			return
		}
		last = c
	}
}

// changes returns the chain with no data. If that ends the file, it leaves out a last change whose secrets are torn.
func (r *pageReader) changes() (changes []storedChange) {
	var last storedChange
	for last = range r.chain {
		last.data = nil
		changes = append(changes, last)
	}
	if int64(offsetOf(last.end)) != r.file.Size() {
		return changes
	}
	for page := last.firstSecrets; page < last.end; page++ {
		secrets, of := r.secrets(page)
		if clear(secrets); of != last.id {
			return changes[:len(changes)-1]
		}
	}
	return changes
}
