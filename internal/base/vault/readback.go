package vault

import (
	"bytes"
	"hash/crc32"
	"io"
	"slices"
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

// Damaged reports whether the file that we have saved no longer reads back. Another vault in its place is not damaged.
func (p *Paged) Damaged() bool {
	if p.mark == nil {
		return false // the next save is a whole one
	}
	f, err := p.vault.fs.Edit(p.vault.name)
	if err != nil { // as for a file with a second name
		whole, err := p.vault.fs.ReadFile(p.vault.name)
		return err == nil && p.isDamaged(bytes.NewReader(whole))
	}
	defer f.Close() //nolint:errcheck // nothing was written
	return p.isDamaged(f)
}

func (p *Paged) isDamaged(f io.ReaderAt) bool {
	beginning := make([]byte, pageSize)
	if n, _ := f.ReadAt(beginning, 0); !firstLine.Match(beginning[:n]) {
		return true
	}
	isAsSaved := func(page uint32) bool { return slices.Equal(sumsOf(readPage(f, page)), p.sums[page:page+1]) }
	_, marksAChange := p.open(readPage(f, markPage), markPart, markPage)
	isOurs := isAsSaved(markPage) || isAsSaved(headerPage) && !marksAChange
	return isOurs && !p.readsBack(f)
}
