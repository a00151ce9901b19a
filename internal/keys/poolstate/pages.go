package poolstate

import (
	"encoding/binary"
	"math/bits"
	"slices"
	"sync/atomic"

	"github.com/splitkey/splitkey/internal/keys/manifest"
)

// pageSize is how many positions a page has. Commands work in the order of positions, so a record touches few pages.
const pageSize = 64

// validators is a state's validators, by position and by validator id. Like a table, it never changes.
type validators struct {
	pages table[*page] // by pageKey, with no gap
	count int
	index *index // shared with all earlier and later states
}

// page holds the validators of pageSize positions. What it says never changes, but where it keeps that can: see Shelve.
type page struct{ atomic.Pointer[content] }

type content struct {
	packed *packed // may be nil
	// overridden has a bit for each place at which loose counts, and packed does not.
	overridden uint64
	loose      []*Validator // one for each such bit; nil for a place that is empty
}

// places is the validators of one page. Nil is an empty place.
type places [pageSize]*Validator

func pageOf(c content) *page {
	p := new(page)
	p.Store(&c)
	return p
}

func pageKey(number int) (key manifest.Digest) {
	binary.BigEndian.PutUint64(key[len(key)-8:], uint64(number))
	return key
}

func (c *content) rank(place int) (_ int, isLoose bool) {
	return bits.OnesCount64(c.overridden & (1<<place - 1)), c.overridden&(1<<place) != 0
}

// over returns some packed validators with the loose ones in their places.
func (c *content) over(all places) places {
	for i, left := 0, c.overridden; left != 0; i, left = i+1, left&(left-1) {
		all[bits.TrailingZeros64(left)] = c.loose[i]
	}
	return all
}

// loosened returns a content in which those of some validators are loose for which keep is true.
func loosened(under *packed, all *places, keep func(*Validator) bool) content {
	c := content{packed: under}
	for place, v := range all {
		if v != nil && keep(v) {
			c.overridden, c.loose = c.overridden|1<<place, append(c.loose, v)
		}
	}
	return c
}

func (t validators) page(number int) *page {
	p, _ := t.pages.get(pageKey(number))
	return p
}

// whole returns all of a page's validators. It keeps none in memory.
func (t validators) whole(number int) places {
	c := t.page(number).Load()
	if c.packed == nil || len(c.loose) == pageSize {
		return c.over(places{})
	}
	return c.over(*t.unpacked(c.packed, number, false))
}

// unpacked takes a page that cannot be read for an empty one, and marks the state as Damaged.
func (t validators) unpacked(p *packed, number int, remember bool) *places {
	all, err := p.open(number, remember)
	if err != nil {
		t.index.damaged.Store(true)
		return new(places)
	}
	return all
}

func (t validators) at(position int) *Validator {
	p := t.page(position / pageSize)
	if p == nil {
		return nil
	}
	c := p.Load()
	if rank, isLoose := c.rank(position % pageSize); isLoose {
		return c.loose[rank]
	}
	if c.packed == nil {
		return nil
	}
	return t.unpacked(c.packed, position/pageSize, true)[position%pageSize]
}

func (t validators) get(validatorID manifest.Digest) *Validator {
	if t.count == 0 {
		return nil
	}
	for _, position := range t.index.candidates(make([]int, 0, 2), validatorID) {
		if v := t.at(position); v != nil && v.ValidatorID == validatorID {
			return v
		}
	}
	return nil
}

// adding takes a validator whose validator id and position are free.
func (t validators) adding(v *Validator) validators {
	t.index.add(t.index.entryOf(v))
	t.count++
	return t.with(v.Position, v)
}

func (t validators) without(v *Validator) validators {
	t.count--
	return t.with(v.Position, nil)
}

// with returns the validators with another at one position.
func (t validators) with(position int, v *Validator) validators {
	number, place := position/pageSize, position%pageSize
	for t.pages.size <= number {
		t.pages = t.pages.with(pageKey(t.pages.size), pageOf(content{}))
	}
	c := *t.page(number).Load()
	rank, isLoose := c.rank(place)
	after := c.loose[rank:]
	if isLoose {
		after = after[1:]
	}
	c.overridden, c.loose = c.overridden|1<<place, slices.Concat(c.loose[:rank], []*Validator{v}, after)
	t.pages = t.pages.with(pageKey(number), pageOf(c))
	return t
}
