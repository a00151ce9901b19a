package vault

import (
	"bufio"
	"bytes"
	"crypto/rand"
	"fmt"
	"io"
	"iter"
	"slices"

	"github.com/splitkey/splitkey/internal/base/disk"
)

// Whole is all of a paged vault: one or more changes, which erase nothing. The vault wipes their secrets as it writes them.
type Whole = iter.Seq[*Change]

// EmptySize is where a file's first change begins.
const EmptySize = firstChangePage * pageSize

// SizeOf returns how much of a Whole's file a change takes, with this many bytes of data and this many secrets.
func SizeOf(data, secrets int) int {
	return pageSize * ((countSize+dataHeadSize+data+sealSize+pageSize-1)/pageSize + (secrets+secretsInPage-1)/secretsInPage)
}

// CreatePaged is Create for a paged vault.
func CreatePaged(fs disk.FS, name, kind string, password Password, cost Cost, whole Whole) (*Paged, error) {
	v, err := deriveIfAbsent(fs, name, kind, password, cost)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", name, err)
	}
	p := &Paged{sealer: sealer{vault: v}}
	return p, p.replaceIf(whole, func() error { return checkAbsent(fs, name) })
}

// Rewrite replaces the file, atomically and durably.
func (p *Paged) Rewrite(whole Whole) error { return p.replaceIf(whole, func() error { return nil }) }

func (p *Paged) replaceIf(whole Whole, check func() error) error {
	p.mark = nil
	next := &Paged{sealer: sealer{vault: p.vault}}
	err := disk.ReplaceFrom(p.vault.fs, p.vault.name, func(w *bufio.Writer) error {
		if err := check(); err != nil {
			return err
		}
		return next.writeWhole(w, whole)
	})
	if err != nil {
		return fmt.Errorf("saving %s: %w", p.vault.name, err)
	}
	*p = *next
	return nil
}

// Copy returns another file under the same password.
func (p *Paged) Copy(whole Whole) ([]byte, error) {
	var file bytes.Buffer
	err := (&Paged{sealer: sealer{vault: p.vault}}).writeWhole(&file, whole)
	return file.Bytes(), err
}

// writeWhole writes a new file, with one change in memory at a time. The mark comes first and names the last change,
// so each change waits until we know whether another follows.
func (p *Paged) writeWhole(w io.Writer, whole Whole) error {
	p.pages, p.secrets, p.spares = firstChangePage, map[uint32][]SecretName{}, map[uint32][]SecretName{}
	_, _ = rand.Read(p.fileID[:]) // never fails
	last := newChangeID()
	p.mark = p.sealMark(last)
	pages := slices.Concat(p.sealHeader(), p.mark)
	write := func(change *Change, id changeID) (err error) {
		defer clear(change.Added)
		if pages, err = p.encode(pages, change, id, nil, nil); err != nil {
			return err
		}
		p.sums, p.base = append(p.sums, sumsOf(pages)...), p.pages
		_, err = w.Write(pages)
		pages = pages[:0]
		return err
	}
	var waiting *Change
	for change := range whole {
		if waiting != nil {
			if err := write(waiting, newChangeID()); err != nil {
				clear(change.Added)
				return err
			}
		}
		waiting = change
	}
	return write(waiting, last)
}

// Past yields the data of each change in the present file, and the offset at which the change ends. It stops at the
// first that it cannot read. The data lasts until the next change is read.
func (p *Paged) Past(yield func(data []byte, end int) bool) {
	f, err := p.vault.fs.Open(p.vault.name)
	if err != nil {
		return
	}
	r := &pageReader{sealer: new(p.sealer), file: f}
	defer r.close()
	// A failed rewrite may have replaced the file all the same.
	if _, _, rest, err := parseVersion(r.read(headerPage, 1), p.vault.kind(), PagedVersion); err == nil {
		copy(r.fileID[:], rest)
	}
	for c := range r.chain {
		if !yield(c.data, offsetOf(c.end)) {
			return
		}
	}
}
