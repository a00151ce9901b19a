package ethspec

import (
	"slices"

	"github.com/OffchainLabs/go-bitfield"

	"github.com/splitkey/splitkey/internal/eth/duty"
)

// This file has the parts of SSZ's Merkleization that the containers need from Gloas on.

// chunks packs bytes into 32-byte chunks. The last one is filled with zeros.
func chunks(bytes []byte) []duty.Root {
	var packed []duty.Root
	for piece := range slices.Chunk(bytes, len(duty.Root{})) {
		var chunk duty.Root
		copy(chunk[:], piece)
		packed = append(packed, chunk)
	}
	return packed
}

// merkleize returns the root of a tree that has room for so many leaves.
func merkleize(leaves []duty.Root, room int) duty.Root {
	width := 1
	for width < room {
		width *= 2
	}
	level := make([]duty.Root, width)
	copy(level, leaves)
	for ; width > 1; width /= 2 {
		for i := range width / 2 {
			level[i] = Pair(level[2*i], level[2*i+1])
		}
	}
	return level[0]
}

// container returns the root of an ordinary container, given the roots of its fields.
func container(fields ...duty.Root) duty.Root { return merkleize(fields, len(fields)) }

// byteVector returns the root of bytes of a fixed length.
func byteVector(bytes []byte) duty.Root { return container(chunks(bytes)...) }

// byteList returns the root of bytes that are no longer than a limit.
func byteList(bytes []byte, limit int) duty.Root {
	return Pair(merkleize(chunks(bytes), limit/len(duty.Root{})), Number(uint64(len(bytes))))
}

func boolean(b bool) duty.Root {
	if b {
		return duty.Root{1}
	}
	return duty.Root{}
}

// merkleizeProgressive is EIP-7916's tree: a chain of subtrees, each with four times the room of the one before.
func merkleizeProgressive(leaves []duty.Root, room int) duty.Root {
	if len(leaves) == 0 {
		return duty.Root{}
	}
	here := min(len(leaves), room)
	return Pair(merkleize(leaves[:here], room), merkleizeProgressive(leaves[here:], 4*room))
}

// progressiveList returns the root of a list with no limit. length counts its items, or its bits.
func progressiveList(leaves []duty.Root, length int) duty.Root {
	return Pair(merkleizeProgressive(leaves, 1), Number(uint64(length)))
}

// progressiveContainer returns the root of an EIP-7495 container in which every field is active.
func progressiveContainer(fields ...duty.Root) duty.Root { return gappedContainer(nil, fields...) }

// gappedContainer is progressiveContainer for one with no field at some places, which are in order.
func gappedContainer(gaps []int, fields ...duty.Root) duty.Root {
	for _, gap := range gaps {
		fields = slices.Insert(fields, gap, duty.Root{})
	}
	var active duty.Root
	for i := range fields {
		if !slices.Contains(gaps, i) {
			active[i/8] |= 1 << (i % 8)
		}
	}
	return Pair(merkleizeProgressive(fields, 1), active)
}

// listRoot returns the root of a progressive list of containers.
func listRoot[T any](items []T, rootOf func(T) duty.Root) duty.Root {
	roots := make([]duty.Root, len(items))
	for i, item := range items {
		roots[i] = rootOf(item)
	}
	return progressiveList(roots, len(items))
}

// bitsRoot returns the root of a progressive list of bits.
func bitsRoot(list bitfield.Bitlist) duty.Root {
	length := int(list.Len())
	bits := make([]byte, (length+7)/8)
	for _, i := range list.BitIndices() {
		bits[i/8] |= 1 << (i % 8)
	}
	return progressiveList(chunks(bits), length)
}
