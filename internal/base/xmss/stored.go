package xmss

import (
	"fmt"
	"io"
)

// AppendNodes adds the tree's levels under the root to b, from the lowest up, for ReadPath.
func (t *Tree) AppendNodes(b []byte) []byte {
	for _, level := range t.levels[:Height] {
		for i := range level {
			b = append(b, level[i][:]...)
		}
	}
	return b
}

// width returns how many nodes a level has, with its filler.
func width(leaves uint32, level int) int64 { return int64(max(leaves>>level, 2)) }

// NodesSize returns how many bytes AppendNodes adds.
func NodesSize(leaves uint32) (size int64) {
	for level := range Height {
		size += width(leaves, level) * ValueSize
	}
	return size
}

// ReadPath is Tree.Path for a tree that stays on the disk.
func ReadPath(nodes io.ReaderAt, leaves, leaf uint32) (path Path, _ error) {
	if leaf >= leaves {
		return path, fmt.Errorf("the key has %d leaves, so it has no leaf %d", leaves, leaf)
	}
	var below int64
	for level := range path {
		if _, err := nodes.ReadAt(path[level][:], (below+int64(leaf>>level^1))*ValueSize); err != nil {
			return path, err
		}
		below += width(leaves, level)
	}
	return path, nil
}
