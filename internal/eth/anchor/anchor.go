// Package anchor describes the two contracts in contracts/: their addresses, their calls and their events. It does no I/O.
//
// Anchor orders the records of every pool. Anybody may append a record to a lane, and the contract keeps for each lane
// a word: a hash chain over the records' headers. So one read of the contract's state authenticates any copy of a lane.
// Claims holds one claim for each imported key.
package anchor

import (
	"crypto/sha256"
	"encoding/binary"
	"errors"

	"github.com/splitkey/splitkey/internal/base/hextext"
	"github.com/splitkey/splitkey/internal/eth/duty"
)

const (
	// MaxSeal is the longest seal that the contract takes.
	MaxSeal = 16 << 10

	baseFee     = 100_000_000_000_000 // 0.0001 ETH
	bytesPerFee = 128
)

type (
	// Lane names one list of records.
	Lane [32]byte
	// Word is the hash chain over a lane's headers. That of an empty lane is zero.
	Word [32]byte
)

// Header is all that the word says of a record, and where to find the rest.
type Header struct {
	Time     uint64    `codec:"1,time"`      // of the record's block, in seconds; 0 before a test network's genesis
	Size     uint32    `codec:"2,size"`      // of the body
	BodyHash duty.Root `codec:"3,body_hash"` // SHA-256
	Seal     []byte    `codec:"4,seal"`      // at most 16 KiB

	// Block is the number of the record's block. The word does not cover it, so it is only a hint for fetching.
	Block uint64 `codec:"5,block"`
}

// NewHeader returns the header that a record gets in a block.
func NewHeader(block, time uint64, seal, body []byte) Header {
	return Header{Time: time, Size: uint32(len(body)), BodyHash: sha256.Sum256(body), Seal: seal, Block: block}
}

// Covers reports whether body is the record's body.
func (h Header) Covers(body []byte) bool {
	return len(body) == int(h.Size) && sha256.Sum256(body) == h.BodyHash
}

// Next returns the word after one more record.
func (w Word) Next(h Header) Word {
	packed := binary.BigEndian.AppendUint64(w[:], h.Time)
	packed = binary.BigEndian.AppendUint32(packed, h.Size)
	packed = append(packed, h.BodyHash[:]...)
	return sha256.Sum256(append(packed, h.Seal...))
}

// Tip is what the contract stores of a lane.
type Tip struct {
	Word      Word   `codec:"1,word"`       // the hash chain over all headers; zeros for an empty lane
	Count     uint64 `codec:"2,count"`      // of the records
	LastBlock uint64 `codec:"3,last_block"` // a hint, like Header.Block
}

// Next returns the tip after one more record.
func (t Tip) Next(h Header) Tip { return Tip{t.Word.Next(h), t.Count + 1, h.Block} }

// Run is some consecutive headers of a lane, and the lane's tip before them.
type Run struct {
	Before  Tip      `codec:"1,before"`  // the tip before the first of these
	Headers []Header `codec:"2,headers"` // one or more, in order
}

// Check returns an error unless the run has a header, and ends at a tip. A run that passes is as authentic as that tip.
func (r Run) Check(end Tip) error {
	tip := r.Before
	for _, h := range r.Headers {
		tip = tip.Next(h)
	}
	if len(r.Headers) == 0 || r.Before.Count >= end.Count || tip.Count != end.Count || tip.Word != end.Word {
		return errors.New("the records do not hash to the lane's word")
	}
	return nil
}

// Fee returns the wei that an append with this seal burns.
func Fee(seal []byte) uint64 { return baseFee * uint64(1+len(seal)/bytesPerFee) }

// MarshalText writes 0x hex.
func (l Lane) MarshalText() ([]byte, error) { return hextext.Encode(l[:]), nil }

// UnmarshalText reads 0x hex.
func (l *Lane) UnmarshalText(text []byte) error { return hextext.Decode(l[:], text) }

func (l Lane) String() string { return string(hextext.Encode(l[:])) }

// MarshalText writes 0x hex.
func (w Word) MarshalText() ([]byte, error) { return hextext.Encode(w[:]), nil }

// UnmarshalText reads 0x hex.
func (w *Word) UnmarshalText(text []byte) error { return hextext.Decode(w[:], text) }

func (w Word) String() string { return string(hextext.Encode(w[:])) }
