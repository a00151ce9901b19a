package lane

import (
	"slices"
	"sort"

	"github.com/splitkey/splitkey/internal/eth/anchor"
)

// List is a lane's first headers, with the tip after each. It never changes, and its zero value is the empty lane.
// It holds no bodies, so that it stays small however large the pool is.
type List struct {
	headers []anchor.Header
	words   []anchor.Word // after each header
}

// Len returns the number of records.
func (l List) Len() int { return len(l.headers) }

// Header returns the header of record i, counted from 0.
func (l List) Header(i int) anchor.Header { return l.headers[i] }

// Tip returns the tip after all records.
func (l List) Tip() anchor.Tip { return l.TipAt(l.Len()) }

// TipAt returns the tip after the first n records.
func (l List) TipAt(n int) anchor.Tip {
	if n == 0 {
		return anchor.Tip{}
	}
	return anchor.Tip{Word: l.words[n-1], Count: uint64(n), LastBlock: l.headers[n-1].Block}
}

// Has reports whether the list, or a prefix of it, hashes to a tip.
func (l List) Has(tip anchor.Tip) bool {
	return tip.Count <= uint64(l.Len()) && l.TipAt(int(tip.Count)).Word == tip.Word
}

// Prefix returns the first n records.
func (l List) Prefix(n int) List { return List{l.headers[:n], l.words[:n]} }

// Through returns the records of the blocks up to and including a block time.
func (l List) Through(blockTime uint64) List {
	return l.Prefix(sort.Search(l.Len(), func(i int) bool { return l.headers[i].Time > blockTime }))
}

// Common returns how many first records two lists share.
func (l List) Common(other List) int {
	return sort.Search(min(l.Len(), other.Len()), func(i int) bool { return l.words[i] != other.words[i] })
}

// Append returns a longer list. It copies the list, so give it many headers at once.
func (l List) Append(headers ...anchor.Header) List {
	longer := List{append(slices.Clip(l.headers), headers...), slices.Clip(l.words)}
	word := l.Tip().Word
	for _, h := range headers {
		word = word.Next(h)
		longer.words = append(longer.words, word)
	}
	return longer
}

// Run returns the last headers up to a tip, for a reader that has the first few already. It returns one header at least,
// and more while they fit in maxBytes. ok is false if the list lacks the tip, or the tip is the empty lane's.
func (l List) Run(end anchor.Tip, have uint64, maxBytes int) (_ anchor.Run, ok bool) {
	if end.Count == 0 || !l.Has(end) {
		return anchor.Run{}, false
	}
	const fixedBytes = 80 // a header's encoding, less its seal
	from := int(end.Count) - 1
	size := fixedBytes + len(l.headers[from].Seal)
	for ; uint64(from) > have; from-- {
		if size += fixedBytes + len(l.headers[from-1].Seal); size > maxBytes {
			break
		}
	}
	return anchor.Run{Before: l.TipAt(from), Headers: l.headers[from:end.Count:end.Count]}, true
}
