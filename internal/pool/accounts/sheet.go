package accounts

import (
	"bytes"
	"cmp"
	"compress/flate"
	"encoding/binary"
	"fmt"
	"iter"
	"maps"
	"math/bits"
	"slices"

	"github.com/splitkey/splitkey/internal/base/codec"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/keys/manifest"
)

var sheetFormat = codec.Define[sheet]("accounts sheet", 1) // in `accounts/epochs` and `accounts/sums`, followed by its SHA-256

// sheet is one epoch's lines, or the sums of a span's.
type sheet struct {
	Pool manifest.Digest `codec:"1,pool_id"` // the pool
	Span Span            `codec:"2,span"`    // one epoch, or those between two multiples of 256 or 4,096
	// A row, as varints: a bit for each column of a report that is not zero, from `attestations_due` to `remainder_wei`; those
	// columns, zigzagged; a count of causes; and each cause's length, name and zigzagged count.
	Total []byte `codec:"3,total"`
	// Lines is deflated. A line is varints: its position less that of the line before, its generation, and its row.
	// Most validators earn alike, so a line stands only where it is first used, after a 0. Later its number stands for it.
	Lines []byte `codec:"4,lines"`
	// Unlisted are the validators that the pool held, and that the chain was not known to have activated.
	Unlisted []unlistedRun `codec:"5,unlisted"`
	// Unpaid are the blocks that show no payment to their fee recipient.
	Unpaid []UnpaidBlock `codec:"100,unpaid_blocks"`
	// Strays are the blocks that have paid their validator's fee recipient of another epoch.
	Strays  []strayBlock `codec:"101,stray_blocks"`
	Unknown codec.Unknown
}

// line is what one generation of one validator's members did and earned.
type line struct {
	position   int // in the pool's log
	generation uint32
	term       int32 // of its customers; it is not stored
	Row
}

// appendRow writes a bit for each column that is not zero, those columns, and then the causes with their counts.
func appendRow(b []byte, r *Row) []byte {
	var present uint64
	for i, value := range &r.Figures {
		if value != 0 {
			present |= 1 << i
		}
	}
	b = binary.AppendUvarint(b, present)
	for ; present != 0; present &= present - 1 {
		b = binary.AppendVarint(b, r.Figures[bits.TrailingZeros64(present)])
	}
	b = binary.AppendUvarint(b, uint64(len(r.Causes)))
	if len(r.Causes) == 0 {
		return b
	}
	for _, cause := range slices.Sorted(maps.Keys(r.Causes)) {
		b = append(binary.AppendUvarint(b, uint64(len(cause))), cause...)
		b = binary.AppendVarint(b, r.Causes[cause])
	}
	return b
}

// newSheet takes lines in the order of their positions. It leaves out those that are all zero.
func newSheet(pool manifest.Digest, span Span, lines iter.Seq[*line]) *sheet {
	var total Row
	var plain, entry []byte
	numbers := map[string]uint64{}
	position := 0
	for l := range lines {
		if l.Figures == (Figures{}) {
			continue
		}
		total.add(&l.Row, 1)
		entry = binary.AppendUvarint(entry[:0], uint64(l.position-position))
		entry = appendRow(binary.AppendUvarint(entry, uint64(l.generation)), &l.Row)
		number := numbers[string(entry)]
		if plain = binary.AppendUvarint(plain, number); number == 0 {
			numbers[string(entry)] = uint64(len(numbers) + 1)
			plain = append(plain, entry...)
		}
		position = l.position
	}
	return &sheet{Pool: pool, Span: span, Total: appendRow(nil, &total), Lines: deflated(plain)}
}

func deflated(plain []byte) []byte {
	var packed bytes.Buffer
	w, _ := flate.NewWriter(&packed, flate.DefaultCompression) // neither the level nor a buffer can fail
	_, _ = w.Write(plain)
	_ = w.Close()
	return packed.Bytes()
}

func (s *sheet) errUnreadable() error {
	return fmt.Errorf("the accounts of %v have the right checksum, but cannot be read", s.Span)
}

// mostPositions bounds the memory that a false sheet can take. It is more validators than Ethereum has room for.
const mostPositions = 1 << 22

// scanner reads varints. After one that is cut off or too large it is bad, and gives zeros.
type scanner struct {
	rest []byte
	bad  bool
}

func (s *scanner) under(limit uint64) uint64 {
	value, size := binary.Uvarint(s.rest)
	if size <= 0 || value >= limit {
		*s = scanner{bad: true}
		return 0
	}
	s.rest = s.rest[size:]
	return value
}

func (s *scanner) signed() int64 {
	value, size := binary.Varint(s.rest)
	if size <= 0 {
		*s = scanner{bad: true}
		return 0
	}
	s.rest = s.rest[size:]
	return value
}

// row reads a row, and returns its bits.
func (s *scanner) row(r *Row) (present uint64) {
	present = s.under(1 << columns)
	for rest := present; rest != 0; rest &= rest - 1 {
		r.Figures[bits.TrailingZeros64(rest)] = s.signed()
	}
	const mostCauses, longestName = 1024, 128
	for range s.under(mostCauses) {
		length := min(int(s.under(longestName)), len(s.rest)) // if it is cut off, so is its count
		cause := string(s.rest[:length])
		s.rest = s.rest[length:]
		r.blame(cause, s.signed())
	}
	return present
}

func (s *sheet) total() (total Row, _ error) {
	in := scanner{rest: s.Total}
	if in.row(&total); in.bad {
		return total, s.errUnreadable()
	}
	return total, nil
}

// sums adds up sheets. It has a line for each generation and term of each validator.
type sums struct {
	byPosition [][]line
	unlisted   []unlistedRun // of all its sheets
	unpaid     []UnpaidBlock // likewise
	strays     []strayBlock  // likewise

	// These are kept from one sheet to the next, for their memory.
	plain   bytes.Buffer
	entries []entry
}

// entry is a line as a sheet has it.
type entry struct {
	step       int // from the position of the line before
	generation uint32
	present    uint64 // a bit for each column that is not zero
	Row
}

// addTo is most of a report's time, so it passes over the zeros: an epoch has two figures for most validators.
func (e *entry) addTo(r *Row) {
	if e.Causes != nil {
		r.add(&e.Row, 1)
		return
	}
	for rest := e.present; rest != 0; rest &= rest - 1 {
		column := bits.TrailingZeros64(rest)
		r.Figures[column] += e.Figures[column]
	}
}

func (t *sums) at(position int, generation uint32, term int32) *Row {
	if short := position + 1 - len(t.byPosition); short > 0 {
		t.byPosition = append(t.byPosition, make([][]line, short)...)
	}
	lines := t.byPosition[position]
	for i := range lines {
		if lines[i].generation == generation && lines[i].term == term {
			return &lines[i].Row
		}
	}
	t.byPosition[position] = append(lines, line{position: position, generation: generation, term: term})
	return &t.byPosition[position][len(lines)].Row
}

// addSheet adds a sheet's lines. After an error the sums are of no use.
func (t *sums) addSheet(s *sheet, chosen choice) error {
	t.plain.Reset()
	if _, err := t.plain.ReadFrom(flate.NewReader(bytes.NewReader(s.Lines))); err != nil {
		return s.errUnreadable()
	}
	t.entries, t.unlisted = t.entries[:0], append(t.unlisted, s.Unlisted...)
	t.unpaid, t.strays = append(t.unpaid, s.Unpaid...), append(t.strays, s.Strays...)
	in := scanner{rest: t.plain.Bytes()}
	for position := 0; len(in.rest) > 0; {
		number := int(in.under(uint64(len(t.entries) + 1)))
		if number == 0 {
			fresh := entry{step: int(in.under(mostPositions)), generation: uint32(in.under(1 << 32))}
			fresh.present = in.row(&fresh.Row)
			t.entries = append(t.entries, fresh)
			number = len(t.entries)
		}
		e := &t.entries[number-1]
		if position += e.step; position >= mostPositions {
			return s.errUnreadable()
		}
		if term := chosen.of(position); term != leftOut {
			e.addTo(t.at(position, e.generation, term))
		}
	}
	if in.bad {
		return s.errUnreadable()
	}
	return nil
}

// add adds other sums, or with a sign of -1 takes them off.
func (t *sums) add(other *sums, sign int64) {
	t.unlisted, t.unpaid = append(t.unlisted, other.unlisted...), append(t.unpaid, other.unpaid...)
	t.strays = append(t.strays, other.strays...)
	for l := range other.lines() {
		t.at(l.position, l.generation, l.term).add(&l.Row, sign)
	}
}

func (t *sums) unpaidIn(span Span) []UnpaidBlock {
	return blocksIn(span, t.unpaid, func(b UnpaidBlock) (duty.Epoch, duty.Slot) { return b.Epoch, b.Slot })
}

func (t *sums) straysIn(span Span) []strayBlock {
	return blocksIn(span, t.strays, func(b strayBlock) (duty.Epoch, duty.Slot) { return b.Epoch, b.Slot })
}

// blocksIn returns those of a span, in order and each once.
func blocksIn[Block any](span Span, all []Block, when func(Block) (duty.Epoch, duty.Slot)) (some []Block) {
	bySlot := map[duty.Slot]Block{}
	for _, block := range all {
		if epoch, slot := when(block); span.overlaps(Span{epoch, epoch}) {
			bySlot[slot] = block
		}
	}
	for _, slot := range slices.Sorted(maps.Keys(bySlot)) {
		some = append(some, bySlot[slot])
	}
	return some
}

// lines yields all lines, by position and then by generation.
func (t *sums) lines() iter.Seq[*line] {
	return func(yield func(*line) bool) {
		for _, lines := range t.byPosition {
			slices.SortFunc(lines, func(a, b line) int { return cmp.Compare(a.generation, b.generation) })
			for i := range lines {
				if !yield(&lines[i]) {
					return
				}
			}
		}
	}
}
