// Package vrf is the tree from which a validator reveals its RANDAO values from the Izar fork on.
//
// The tree has one secret for each of 2^32 slots, and the validator registers its root. A whole tree takes hours, so
// ours is real only for a stretch of slots. Each subtree outside that stretch is a filler, which reveals nothing.
package vrf

import (
	"crypto/sha3"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
)

const (
	// Depth is the tree's.
	Depth    = 32
	nodeSize = 40

	// The specification draws the secrets of batchSlots slots at once.
	batchDepth = 10
	batchSlots = 1 << batchDepth
)

type (
	// Node is a secret, a hash in the tree, or its root.
	Node [nodeSize]byte
	// Proof is a slot's secret, and then its siblings from the lowest up.
	Proof [1 + Depth]Node
	// Seed gives all secrets of one tree. Whoever has it knows every reveal ahead of time.
	Seed [32]byte
)

func labelled(label string, secret []byte, numbers ...uint64) []byte {
	in := append([]byte(label), secret...)
	for _, n := range numbers {
		in = binary.LittleEndian.AppendUint64(in, n)
	}
	return in
}

func hash(in []byte) Node { return Node(sha3.SumSHAKE256(in, nodeSize)) }

func leaf(secret Node, slot uint64) Node { return hash(labelled("VRF_LEAF", secret[:], slot)) }

func parent(left, right Node) Node { return hash(append(left[:], right[:]...)) }

// Append adds the proof's bytes to b.
func (p *Proof) Append(b []byte) []byte {
	for i := range p {
		b = append(b, p[i][:]...)
	}
	return b
}

// Verify is the specification's is_valid_vrf_proof.
func (p *Proof) Verify(root Node, slot uint64) bool {
	node := leaf(p[0], slot)
	for level, sibling := range p[1:] {
		if slot>>level%2 == 1 {
			node, sibling = sibling, node
		}
		node = parent(node, sibling)
	}
	return node == root
}

// stretch is the real nodes of one level.
type stretch struct {
	level, first uint64
	nodes        []Node
}

func (s stretch) has(index uint64) bool {
	return index >= s.first && index-s.first < uint64(len(s.nodes))
}

func (seed *Seed) node(s stretch, index uint64) Node {
	if s.has(index) {
		return s.nodes[index-s.first]
	}
	return hash(labelled("VRF_FILLER", seed[:], s.level, index))
}

// grow returns a stretch, and those above it up to the level top.
func (seed *Seed) grow(s stretch, top uint64) []stretch {
	levels := []stretch{s}
	for s.level < top {
		above := stretch{level: s.level + 1, first: s.first / 2}
		for i := above.first; s.has(2*i) || s.has(2*i+1); i++ {
			above.nodes = append(above.nodes, parent(seed.node(s, 2*i), seed.node(s, 2*i+1)))
		}
		levels, s = append(levels, above), above
	}
	return levels
}

// batch returns one batch's secrets, and the levels of its subtree.
func (seed *Seed) batch(index uint64) (secrets []Node, levels []stretch) {
	drawn := sha3.SumSHAKE256(labelled("VRF_SECRET", seed[:], index), batchSlots*nodeSize)
	leaves := stretch{first: index * batchSlots}
	for i := range uint64(batchSlots) {
		secrets = append(secrets, Node(drawn[i*nodeSize:]))
		leaves.nodes = append(leaves.nodes, leaf(secrets[i], leaves.first+i))
	}
	return secrets, seed.grow(leaves, batchDepth)
}

// Tree keeps the levels from the batches' roots up, and computes one batch again for each proof.
type Tree struct {
	seed  Seed
	upper []stretch
}

func checkSlots(first, slots uint64) error {
	if slots == 0 || first >= 1<<Depth || slots > 1<<Depth-first {
		return fmt.Errorf("a VRF tree cannot cover %d slots from slot %d: it needs one, and ends at 2^%d", slots, first, Depth)
	}
	return nil
}

// New computes a tree that covers so many slots from the first, and the rest of their batches.
func New(seed Seed, first, slots uint64) (*Tree, error) {
	if err := checkSlots(first, slots); err != nil {
		return nil, err
	}
	var roots []Node
	for index := first / batchSlots; index*batchSlots < first+slots; index++ {
		_, levels := seed.batch(index)
		roots = append(roots, levels[batchDepth].nodes[0])
	}
	return Restore(seed, first, roots)
}

// BatchRoots returns what Restore needs. They are no secret.
func (t *Tree) BatchRoots() []Node { return slices.Clone(t.upper[0].nodes) }

// Restore returns New's tree, for a thousandth of the work. The caller compares its root with the registered one.
func Restore(seed Seed, first uint64, batchRoots []Node) (*Tree, error) {
	lowest := stretch{level: batchDepth, first: first / batchSlots, nodes: slices.Clone(batchRoots)}
	if err := checkSlots(lowest.first*batchSlots, uint64(len(batchRoots))*batchSlots); err != nil {
		return nil, err
	}
	return &Tree{seed, seed.grow(lowest, Depth)}, nil
}

// Root returns what the validator registers.
func (t *Tree) Root() Node { return t.upper[Depth-batchDepth].nodes[0] }

// Prove returns a slot's reveal.
func (t *Tree) Prove(slot uint64) (*Proof, error) {
	if !t.upper[0].has(slot / batchSlots) {
		return nil, fmt.Errorf("the VRF tree does not cover slot %d", slot)
	}
	secrets, lower := t.seed.batch(slot / batchSlots)
	proof := &Proof{secrets[slot%batchSlots]}
	for level, s := range slices.Concat(lower[:batchDepth], t.upper)[:Depth] {
		proof[1+level] = t.seed.node(s, slot>>level^1)
	}
	if !proof.Verify(t.Root(), slot) {
		return nil, errors.New("the stored VRF tree does not belong to its seed")
	}
	return proof, nil
}
