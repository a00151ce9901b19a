package wire

import (
	"slices"

	"github.com/splitkey/splitkey/internal/core/qbft"
)

// MarksVersion is the first version of the links whose operators know of marks.
const MarksVersion = 11

// Lagging says that the sender's beacon node has lacked a block at the end of the wait, which others had early.
type Lagging struct{}

func (*Lagging) tag() byte   { return tagLagging }
func (*Lagging) code(*coder) {}

// The tag alone says that a vote is marked, so that the mark can be taken off for an older peer.
func (f *Consensus) tag() byte {
	switch {
	case f.Marked:
		return tagMarked
	case f.Type == qbft.Second:
		return tagSecond
	}
	return tagConsensus
}

// Unmarked returns an encoded marked vote without its mark, and nil for any other frame.
func Unmarked(frame []byte) []byte {
	if len(frame) == 0 || frame[0] != tagMarked {
		return nil
	}
	return slices.Concat([]byte{tagConsensus}, frame[1:])
}
