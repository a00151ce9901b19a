package vault

import (
	"bytes"
	"hash/crc32"
	"io"
	"slices"

	"github.com/splitkey/splitkey/internal/base/disk"
)

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// sumsOf returns a checksum of each page. They show a disk's faults. The seals show a thief's changes.
func sumsOf(pages []byte) (sums []uint32) {
	for page := range slices.Chunk(pages, pageSize) {
		sums = append(sums, crc32.Checksum(page, castagnoli))
	}
	return sums
}

// readsBack reports whether a file has every page as we have written it. A reader needs them all.
func (p *Paged) readsBack(f io.ReaderAt) bool {
	const pagesAtOnce = 16
	p.buffer = slices.Grow(p.buffer, pagesAtOnce*pageSize)
	buffer, at := p.buffer, 0
	for sums := range slices.Chunk(p.sums, pagesAtOnce) {
		n, _ := f.ReadAt(buffer[:len(sums)*pageSize], int64(at)) // a short read has other sums
		if at += n; !slices.Equal(sumsOf(buffer[:n]), sums) {
			return false
		}
	}
	return true
}

// Condition is what has become of the file that we have saved.
type Condition int

// A file is Broken unless it is shown to be one of the others.
const (
	Broken   Condition = iota
	Sound              // as we have saved it, or whole if we do not know how we have left it
	Replaced           // by another whole vault. A person has done that, and we do not undo it
)

// Damaged reports whether the file is Broken.
func (p *Paged) Damaged() bool { return p.Condition() == Broken }

// Condition reads the file back.
func (p *Paged) Condition() Condition {
	if f, err := p.vault.fs.Edit(p.vault.name); err == nil { // this spares a large vault's memory
		isSound := p.mark != nil && p.readsBack(f)
		if _ = f.Close(); isSound { // nothing was written
			return Sound
		}
	}
	file, err := p.vault.fs.ReadFile(p.vault.name)
	defer clear(file)
	switch {
	case err == nil && p.mark != nil && p.readsBack(bytes.NewReader(file)):
		return Sound
	case err != nil || !p.isWhole(file):
		return Broken
	case p.mark == nil:
		return Sound
	}
	return Replaced
}

// isWhole opens a file as a start would. Of one with another password or salt it can check only the header.
func (p *Paged) isWhole(file []byte) bool {
	kind := p.vault.kind()
	if IsUnpaged(file) {
		_, _, _, err := parse(file, kind)
		return err == nil
	}
	if len(file) <= offsetOf(firstChangePage) {
		return false
	}
	header, _, rest, err := parseVersion(file[:pageSize], kind, PagedVersion)
	if err != nil || !bytes.Equal(unpagedHeader(header), p.vault.header) {
		return err == nil
	}
	other := &Paged{sealer: sealer{vault: p.vault}}
	opened := &Opened{reader: &pageReader{sealer: &other.sealer, file: disk.ReadableOf(file)}}
	defer opened.Wipe()
	copy(other.fileID[:], rest)
	return other.read(opened) == nil && !opened.Interrupted
}
