package poolstate

import (
	"crypto/sha256"
	"io"
	"iter"
	"slices"
	"sync/atomic"

	"github.com/splitkey/splitkey/internal/base/codec"
	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/keys/manifest"
)

// Whether a record counts depends on every validator that it names, so an operator must know all of its pool's.
// But it needs the others' only while it folds a record. So it puts those on a shelf, and keeps its own in memory.

// Shelf is where one operator keeps pages. A state knows the hash of each, and so trusts nothing that it reads there.
type Shelf struct {
	Owner manifest.Key // the identity of that operator
	Storage

	last atomic.Pointer[openPage]
}

// Storage holds a shelf's bytes. Any goroutine may read it.
type Storage interface {
	io.ReaderAt
	// Append adds some bytes, and returns where they begin.
	Append(data []byte) (at int64, _ error)
}

type openPage struct {
	of  *packed
	all *places
}

// packed is a page's validators, as pack gives them: in memory, or else on a shelf.
type packed struct {
	page       packedPage
	remembered atomic.Pointer[places]

	shelf *Shelf
	extent
}

// extent says where a shelf has a page.
type extent struct {
	At   int64           `codec:"1,offset"` // in the file
	Size uint32          `codec:"2,bytes"`  // its length
	Hash manifest.Digest `codec:"3,hash"`   // its SHA-256
}

// open unpacks the page with a number. Of a shelf, only the last page is remembered.
func (p *packed) open(number int, remember bool) (_ *places, err error) {
	if p.shelf == nil {
		all := p.remembered.Load()
		if all == nil {
			if all, err = p.page.unpack(number); remember {
				p.remembered.Store(all)
			}
		}
		return all, err
	}
	if last := p.shelf.last.Load(); last != nil && last.of == p {
		return last.all, nil
	}
	data := make([]byte, p.Size)
	if read, _ := p.shelf.ReadAt(data, p.At); read < len(data) || sha256.Sum256(data) != p.Hash {
		return nil, ErrDamaged
	}
	page, err := codec.Unmarshal[packedPage](data)
	if err != nil {
		return nil, err
	}
	all, err := page.unpack(number)
	if err == nil {
		p.shelf.last.Store(&openPage{p, all})
	}
	return all, err
}

// Damaged reports whether a shelf has failed to give a page back, to this state or to one of the same descent.
// Such a state judges no record, and may seem to lack validators, though none that Concerning yields for the shelf's owner.
func (s *State) Damaged() bool { return s.validators.index.damaged.Load() }

// concerns returns the test of Concerning.
func (s *State) concerns(identity manifest.Key) func(*Validator) bool {
	var self cluster.OperatorID // no member has zero
	for id := range s.Operators {
		if s.Operators[id].Identity == identity {
			self = id
		}
	}
	return func(v *Validator) bool {
		for i := range v.Generations {
			if slices.Contains(v.Generations[i].Members, self) {
				return true
			}
		}
		return v.Halted || v.Open != nil && slices.Contains(v.Open.Members, self)
	}
}

// Concerning yields the validators in which an operator has a seat, has had one or is to get one, and the halted ones,
// of which anybody may hold a share. It reads nothing from that operator's shelf.
func (s *State) Concerning(identity manifest.Key) iter.Seq[*Validator] {
	return func(yield func(*Validator) bool) {
		concerns := s.concerns(identity)
		for number := range s.validators.pages.size {
			c := s.validators.page(number).Load()
			among := c.loose
			if c.packed != nil && (c.packed.shelf == nil || c.packed.shelf.Owner != identity) {
				among = new(s.validators.whole(number))[:]
			}
			for _, v := range among {
				if v != nil && concerns(v) && !yield(v) {
					return
				}
			}
		}
	}
}

// Shelve moves validators that do not concern a shelf's owner out of memory, if there are more than so many.
// It also moves all pages that lie on another shelf. Each state that shares a page gains, and none says anything else.
// After an error, the rest stays where it is.
func (s *State) Shelve(shelf *Shelf, most int) error {
	t, concerns := s.validators, s.concerns(shelf.Owner)
	others, left := make([]int, t.pages.size), 0
	for number := range others {
		for _, v := range t.page(number).Load().loose {
			if v != nil && !concerns(v) {
				others[number]++
				left++
			}
		}
	}
	// A page with few changes costs a whole write for little memory, so those wait until they are many together.
	for _, least := range []int{pageSize / 4, 1} {
		isOver := left > most
		for number, count := range others {
			p := t.page(number)
			if under := p.Load().packed; (!isOver || count < least) && (under == nil || under.shelf == shelf) {
				continue
			}
			all := t.whole(number)
			if s.Damaged() {
				return ErrDamaged
			}
			data := codec.Marshal(pack(&all))
			at, err := shelf.Append(data)
			if err != nil {
				return err
			}
			p.Store(new(loosened(&packed{shelf: shelf, extent: extent{at, uint32(len(data)), sha256.Sum256(data)}}, &all, concerns)))
			others[number], left = 0, left-count
		}
	}
	return nil
}

// Footprint returns how many validators are unpacked in memory for good, and how many bytes of a shelf are in use.
func (s *State) Footprint() (loose int, shelved int64) {
	for _, p := range s.validators.pages.all() {
		c := p.Load()
		if loose += len(c.loose); c.packed != nil {
			shelved += int64(c.packed.Size)
		}
	}
	return loose, shelved
}
