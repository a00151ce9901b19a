package duty

import (
	"maps"
	"math/bits"
	"slices"
)

// ByIndex is a map by validator index, for what an operator keeps of each of its seats. Where indices lie close together,
// it takes little more than the values: a sixth of a map's memory for values of 4 bytes. Its zero value is empty.
type ByIndex[V any] struct {
	pages map[ValidatorIndex]*page[V] // by index / pageSize
}

const pageSize = 256

type page[V any] struct {
	has    [pageSize / 64]uint64
	values []V // in the order of their indices
}

// find returns the place that an index has in values, or would take.
func (p *page[V]) find(index ValidatorIndex) (at int, found bool) {
	word, bit := index%pageSize/64, uint64(1)<<(index%64)
	for _, before := range p.has[:word] {
		at += bits.OnesCount64(before)
	}
	return at + bits.OnesCount64(p.has[word]&(bit-1)), p.has[word]&bit != 0
}

// Get returns the zero value for an index that has none.
func (m *ByIndex[V]) Get(index ValidatorIndex) (value V, found bool) {
	if p := m.pages[index/pageSize]; p != nil {
		if at, found := p.find(index); found {
			return p.values[at], true
		}
	}
	return value, false
}

// Set adds or replaces a value.
func (m *ByIndex[V]) Set(index ValidatorIndex, value V) {
	p := m.pages[index/pageSize]
	if p == nil {
		if m.pages == nil {
			m.pages = map[ValidatorIndex]*page[V]{}
		}
		p = new(page[V])
		m.pages[index/pageSize] = p
	}
	at, found := p.find(index)
	if found {
		p.values[at] = value
		return
	}
	p.has[index%pageSize/64] |= 1 << (index % 64)
	p.values = slices.Insert(p.values, at, value)
}

// Delete does nothing for an index that has no value.
func (m *ByIndex[V]) Delete(index ValidatorIndex) {
	p := m.pages[index/pageSize]
	if p == nil {
		return
	}
	if at, found := p.find(index); found {
		p.has[index%pageSize/64] &^= 1 << (index % 64)
		p.values = slices.Delete(p.values, at, at+1)
	}
	if len(p.values) == 0 {
		delete(m.pages, index/pageSize)
	}
}

// DeleteFunc deletes the values that are stale.
func (m *ByIndex[V]) DeleteFunc(stale func(ValidatorIndex, V) bool) {
	var indices []ValidatorIndex
	for index, value := range m.All {
		if stale(index, value) {
			indices = append(indices, index)
		}
	}
	for _, index := range slices.Backward(indices) {
		m.Delete(index)
	}
}

// All yields the values in the order of their indices. The loop must not add or delete any.
func (m *ByIndex[V]) All(yield func(ValidatorIndex, V) bool) {
	for _, number := range slices.Sorted(maps.Keys(m.pages)) {
		p, at := m.pages[number], 0
		for word, left := range p.has {
			for ; left != 0; left, at = left&(left-1), at+1 {
				if !yield(number*pageSize+ValidatorIndex(64*word+bits.TrailingZeros64(left)), p.values[at]) {
					return
				}
			}
		}
	}
}
