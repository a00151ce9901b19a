package duty

import (
	"crypto/sha256"
	"encoding/binary"
	"slices"
)

// merkle is the root of an SSZ container of two 32-byte fields.
func merkle(left, right Root) Root {
	var both [2 * len(Root{})]byte
	copy(both[copy(both[:], left[:]):], right[:])
	return sha256.Sum256(both[:])
}

// leaf is the root of a number.
func leaf[T ~uint64](n T) (root Root) {
	binary.LittleEndian.PutUint64(root[:], uint64(n))
	return root
}

// chunksOf cuts bytes into leaves, and fills the last one with zeros.
func chunksOf(list []byte) []Root {
	chunks := make([]Root, (len(list)+len(Root{})-1)/len(Root{}))
	for i := range chunks {
		copy(chunks[i][:], list[i*len(Root{}):])
	}
	return chunks
}

// treeRoot is the root of a tree with room for so many leaves. width is a power of two, and holds all the leaves.
func treeRoot(leaves []Root, width int) Root {
	level := slices.Clone(leaves)
	var empty Root // the root of a subtree of this level with nothing in it
	for ; width > 1; width /= 2 {
		if len(level)%2 == 1 {
			level = append(level, empty)
		}
		for i := range len(level) / 2 {
			level[i] = merkle(level[2*i], level[2*i+1])
		}
		level = level[:len(level)/2]
		empty = merkle(empty, empty)
	}
	if len(level) == 0 {
		return empty
	}
	return level[0]
}

// byteListRoot is the root of an SSZ list of bytes. limit is a power of two, and no less than the list's length.
func byteListRoot(list []byte, limit int) Root {
	return merkle(treeRoot(chunksOf(list), limit/len(Root{})), leaf(uint64(len(list))))
}

// progressiveRoot is EIP-7916's merkleize_progressive: a tree of width leaves, beside the rest in ever wider trees.
func progressiveRoot(leaves []Root, width int) Root {
	if len(leaves) == 0 {
		return Root{}
	}
	first := min(width, len(leaves))
	return merkle(treeRoot(leaves[:first], width), progressiveRoot(leaves[first:], 4*width))
}

// progressiveListRoot is the root of a progressive list of so many items.
func progressiveListRoot(leaves []Root, items int) Root {
	return merkle(progressiveRoot(leaves, 1), leaf(uint64(items)))
}

// must unwraps the encoding or hashing of a fixed-size container, which no input can make fail.
func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}
