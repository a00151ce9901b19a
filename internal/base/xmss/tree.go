package xmss

import (
	"fmt"
	"slices"
)

// Row has every value of one leaf's chains.
type Row [Chains][Top + 1]Value

// NewRow computes a leaf's chains from their secret starts.
func NewRow(parameter Value, leaf uint32, starts *[Chains * ValueSize]byte) *Row {
	h, row := newHasher(parameter), new(Row)
	for chain := range row {
		row[chain][0] = Value(starts[chain*ValueSize:])
		for position := range Top {
			row[chain][position+1] = h.step(leaf, chain, position, row[chain][position])
		}
	}
	return row
}

// At returns the values that a codeword names.
func (r *Row) At(codeword Codeword) (values [Chains]Value) {
	for chain, position := range codeword {
		values[chain] = r[chain][position]
	}
	return values
}

// Hash returns the leaf's node in the tree. It reads only the chains' tops, so all other values may be masked.
func (r *Row) Hash(parameter Value, leaf uint32) Value {
	var tops [Chains]Value
	for chain := range r {
		tops[chain] = r[chain][Top]
	}
	return newHasher(parameter).leaf(leaf, &tops)
}

// MaxLeaves bounds a Tree, which takes 40 bytes of memory for each leaf.
const MaxLeaves = 1 << 24

// CheckLeaves refuses a number of leaves that no pruned key can have.
func CheckLeaves(leaves int) error {
	if leaves < 1 || leaves > MaxLeaves || leaves&(leaves-1) != 0 {
		return fmt.Errorf("a key cannot have %d leaves: that must be a power of two, up to %d", leaves, MaxLeaves)
	}
	return nil
}

// Tree is the public Merkle tree of a key that is pruned to its first leaves.
type Tree struct {
	parameter Value
	leaves    int
	levels    [Height + 1][]Value
}

// NewTree builds the tree over these leaves' hashes, for a key whose makers do not trust each other.
// Its fillers are hashes of the parameter, since one that somebody had chosen could be the root of leaves of their own.
func NewTree(parameter Value, leaves []Value) (*Tree, error) {
	if err := CheckLeaves(len(leaves)); err != nil {
		return nil, err
	}
	h := newHasher(parameter)
	return grow(parameter, leaves, func(level int) Value { return h.tweaked(forFiller, fillerAt(level)) }), nil
}

func fillerAt(level int) [3]uint32 { return [3]uint32{0, uint32(level), 1} }

// grow takes a filler for the right sibling at each level where that has no leaves.
func grow(parameter Value, leaves []Value, filler func(level int) Value) *Tree {
	t, h := &Tree{parameter: parameter, leaves: len(leaves)}, newHasher(parameter)
	t.levels[0] = slices.Clone(leaves)
	for level := range Height {
		if len(t.levels[level]) == 1 {
			t.levels[level] = append(t.levels[level], filler(level))
		}
		children := t.levels[level]
		parents := make([]Value, len(children)/2)
		for i := range parents {
			parents[i] = h.parent(level+1, uint32(i), children[2*i], children[2*i+1])
		}
		t.levels[level+1] = parents
	}
	return t
}

// PublicKey returns the key whose tree this is.
func (t *Tree) PublicKey() PublicKey {
	return PublicKey(slices.Concat(t.parameter[:], t.levels[Height][0][:]))
}

// Path returns a leaf's siblings. It refuses a leaf that was pruned.
func (t *Tree) Path(leaf uint32) (path Path, _ error) {
	if leaf >= uint32(t.leaves) {
		return path, fmt.Errorf("the key has %d leaves, so it has no leaf %d", t.leaves, leaf)
	}
	for level := range path {
		path[level] = t.levels[level][leaf>>level^1]
	}
	return path, nil
}
