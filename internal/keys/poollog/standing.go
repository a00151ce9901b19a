package poollog

import (
	"time"

	"github.com/splitkey/splitkey/internal/base/codec"
	"github.com/splitkey/splitkey/internal/keys/manifest"
)

// This file has what an operator of the earlier release says of its copy.

// Head says how far a copy of the log has come.
type Head struct {
	Takeover Moment          `codec:"1,takeover"`      // the number of the last takeover, or 0
	Height   uint64          `codec:"2,height"`        // of the last entry
	Entry    manifest.Digest `codec:"3,entry_digest"`  // the last entry
	Wanted   uint64          `codec:"4,wanted_height"` // the entry that it lacks to follow a takeover, or zero
}

// AheadOf reports whether a copy with this head claims entries that a copy with the other head should take.
func (h Head) AheadOf(other Head) bool {
	return h.Takeover > other.Takeover || h.Takeover == other.Takeover && h.Height > other.Height
}

// Standing is an operator's account of its copy.
type Standing struct {
	Head    Head              `codec:"1,head"`           // of the operator's copy
	Round   Moment            `codec:"2,round"`          // with Lock, its vote on the next entry
	Lock    *Lock             `codec:"3,lock"`           // on the next entry
	Notices []manifest.Digest `codec:"4,notice_digests"` // the notices that it holds
	Waits   []Wait            `codec:"5,waits"`          // the mandates that wait there
	// Lost says that it knows that it has lost votes or entries.
	Lost bool `codec:"103,lost"`
	// LostUntil is the last takeover that it has followed in that state. It cannot say what that one has dropped.
	LostUntil Moment `codec:"110,lost_until_takeover"`
	Unknown   codec.Unknown
}

// Lock is an entry that 2f+1 witnesses have prepared in one round, and so may have decided.
type Lock struct {
	Entry    Entry  `codec:"1,entry"`    // the entry
	Prepares Quorum `codec:"2,prepares"` // of one round
}

// Wait is one copy's account of a mandate that waits for the delay. A takeover is one too.
type Wait struct {
	Mandate   manifest.Digest `codec:"1,mandate_digest"` // the mandate
	Left      time.Duration   `codec:"2,left_ns"`        // of the delay; zero once that has passed
	Cancelled bool            `codec:"3,cancelled"`      // the operator holds a cancellation
	Voted     bool            `codec:"4,voted"`          // its witness has voted for it, so a cancellation may be too late
}
