package poolstate

import (
	"iter"

	"github.com/splitkey/splitkey/internal/keys/manifest"
)

// table is a map that never changes: each edit returns another, which shares all but one path with this one. So a
// record costs the same in a pool of any size, and a void one leaves nothing to undo. The zero value is empty.
//
// It is a trie on the key's nibbles, from the last, since all validator ids of imports begin alike.
type table[V any] struct {
	root *tableNode[V]
	size int
}

// tableNode is a leaf if it has no children.
type tableNode[V any] struct {
	children *[16]*tableNode[V]
	key      manifest.Digest
	value    V
}

func nibble(key manifest.Digest, depth int) byte {
	return key[len(key)-1-depth/2] >> (4 * (depth % 2)) & 15
}

func (t table[V]) get(key manifest.Digest) (value V, found bool) {
	node := t.root
	for depth := 0; node != nil && node.children != nil; depth++ {
		node = node.children[nibble(key, depth)]
	}
	if node == nil || node.key != key {
		return value, false
	}
	return node.value, true
}

func (t table[V]) has(key manifest.Digest) bool {
	_, found := t.get(key)
	return found
}

func (t table[V]) with(key manifest.Digest, value V) table[V] {
	if !t.has(key) {
		t.size++
	}
	t.root = t.root.put(key, 0, &tableNode[V]{key: key, value: value})
	return t
}

func (t table[V]) without(key manifest.Digest) table[V] {
	if t.has(key) {
		t.size--
		t.root = t.root.put(key, 0, nil)
	}
	return t
}

// put returns a copy of the node in which a key has this leaf, or none.
func (n *tableNode[V]) put(key manifest.Digest, depth int, leaf *tableNode[V]) *tableNode[V] {
	var children [16]*tableNode[V]
	switch {
	case n == nil, n.children == nil && n.key == key:
		return leaf
	case n.children == nil:
		children[nibble(n.key, depth)] = n
	default:
		children = *n.children
	}
	at := nibble(key, depth)
	children[at] = children[at].put(key, depth+1, leaf)
	return &tableNode[V]{children: &children}
}

// all yields the contents in an order that depends only on the keys.
func (t table[V]) all() iter.Seq2[manifest.Digest, V] {
	return func(yield func(manifest.Digest, V) bool) { t.root.walk(yield) }
}

func (n *tableNode[V]) walk(yield func(manifest.Digest, V) bool) (goesOn bool) {
	if n == nil {
		return true
	}
	if n.children == nil {
		return yield(n.key, n.value)
	}
	for _, child := range n.children {
		if !child.walk(yield) {
			return false
		}
	}
	return true
}

// set is a table of keys alone.
type set = table[struct{}]
