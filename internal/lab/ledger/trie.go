package ledger

import (
	"bytes"
	"maps"
	"slices"

	"github.com/splitkey/splitkey/internal/eth/anchor"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/eth/rlp"
	"github.com/splitkey/splitkey/internal/eth/trie"
)

// Trie is a Merkle Patricia trie that never changes. The module in contracts/twin holds it to go-ethereum's.
type Trie struct {
	Root duty.Root
	top  *trieNode // nil if it is empty
}

type trieNode struct {
	encoded  []byte
	depth    int // how many nibbles of a path lie before its choice of a child
	children map[byte]*trieNode
	through  *trieNode // an extension's only child
	prefix   []byte    // the nibbles of every path below an extension
}

type leaf struct{ nibbles, value []byte }

// NewTrie returns the trie of some values, by their paths.
func NewTrie(values map[duty.Root][]byte) Trie {
	var leaves []leaf
	for _, path := range slices.SortedFunc(maps.Keys(values), func(a, b duty.Root) int { return bytes.Compare(a[:], b[:]) }) {
		leaves = append(leaves, leaf{trie.Nibbles(path[:]), values[path]})
	}
	if len(leaves) == 0 {
		return Trie{Root: trie.Empty}
	}
	top := grow(leaves, 0)
	return Trie{anchor.Keccak(top.encoded), top}
}

// grow returns the node of some leaves, which are in order and share their first nibbles.
func grow(leaves []leaf, depth int) *trieNode {
	first, last := leaves[0].nibbles, leaves[len(leaves)-1].nibbles
	if len(leaves) == 1 {
		return &trieNode{encoded: rlp.List(packPath(first[depth:], 2), rlp.String(leaves[0].value))}
	}
	fork := depth
	for first[fork] == last[fork] {
		fork++
	}
	if fork > depth {
		branch := grow(leaves, fork)
		return &trieNode{encoded: rlp.List(packPath(first[depth:fork], 0), branch.reference()), through: branch, prefix: first[:fork]}
	}
	n := &trieNode{depth: depth, children: map[byte]*trieNode{}}
	items := slices.Repeat([][]byte{rlp.String(nil)}, 17)
	for len(leaves) > 0 {
		nibble, count := leaves[0].nibbles[depth], 1
		for count < len(leaves) && leaves[count].nibbles[depth] == nibble {
			count++
		}
		n.children[nibble], leaves = grow(leaves[:count], depth+1), leaves[count:]
		items[nibble] = n.children[nibble].reference()
	}
	n.encoded = rlp.List(items...)
	return n
}

func (n *trieNode) reference() []byte {
	hash := anchor.Keccak(n.encoded)
	if len(n.encoded) < len(hash) {
		return n.encoded
	}
	return rlp.String(hash[:])
}

func packPath(nibbles []byte, flags byte) []byte {
	head := []byte{flags, 0}
	if len(nibbles)%2 == 1 {
		head = []byte{flags | 1}
	}
	var packed []byte
	for pair := range slices.Chunk(append(head, nibbles...), 2) {
		packed = append(packed, pair[0]<<4|pair[1])
	}
	return rlp.String(packed)
}

// Prove returns the nodes on a path, less those that stand in their parents.
func (t Trie) Prove(path duty.Root) (proof trie.Proof) {
	nibbles := trie.Nibbles(path[:])
	for n := t.top; n != nil && (n == t.top || len(n.encoded) >= len(path)); {
		if proof = append(proof, n.encoded); n.through != nil && bytes.HasPrefix(nibbles, n.prefix) {
			n = n.through
		} else {
			n = n.children[nibbles[n.depth]]
		}
	}
	return proof
}
