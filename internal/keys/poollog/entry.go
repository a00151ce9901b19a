package poollog

import (
	"crypto/ed25519"
	"crypto/sha256"
	"fmt"

	"github.com/splitkey/splitkey/internal/base/codec"
	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/keys/manifest"
)

// MaxEntry is the most bytes in an entry. An entry of this size still fits a small frame between operators.
const MaxEntry = 52 << 10

var (
	// Of the old log: its digest names the entry. A takeover's entry has its mandate's digest instead. Version 1 has no
	// replacement, and version 2 no owner's proofs. An entry without such a proof has version 2, and is refused in version 3.
	entryFormat = codec.Define[Entry]("log entry", 3,
		codec.Earlier(1, entryFromV1), codec.StillWritten(2, entryFromV2, entryToV2))
	// DecidedFormat is how an entry is stored.
	DecidedFormat = codec.Define[Decided]("decided entry", 1) // of the old log: in an operator's `pools/ID.log`, and in `pool.db`
	// A vote is built again from its quorum to check it, so its version can never rise.
	voteFormat = codec.Define[voteStatement]("witness vote", 1) // of the old log: signed by a witness
)

// Entry is one step of a pool's log. Entry 0 is the pool's definition, so heights here begin at 1.
type Entry struct {
	Height   uint64          `codec:"1,height"`         // from 1
	Previous manifest.Digest `codec:"2,previous_entry"` // its digest, or the pool's id
	// HotKey is the writer's notice of its hot key, if the log lacks that. So the hot key outlasts a change of
	// guardian.
	HotKey   *Mandate           `codec:"3,hot_key_notice"`
	Change   `codec:"4,change"` // what the entry does
	Original codec.Original
}

// Change is what an entry does. Exactly one field is set.
type Change struct {
	Mandate     *Mandate         `codec:"1,mandate"`    // exactly one of these fields is not null or empty
	Sharings    []Outcome        `codec:"2,sharings"`   // each carries out an open move
	Watermarks  []Outcome        `codec:"3,watermarks"` // each gives a sharing of the log a later watermark
	Confirm     *manifest.Digest `codec:"4,confirm"`    // the second entry of a mandate that has waited for the delay
	Replacement *Replacement     `codec:"5,mending"`    // opens moves under the auto-replace policy
}

// Outcome names a sharing, and a watermark over which that sharing is to sign.
type Outcome struct {
	ValidatorID manifest.Digest `codec:"1,ticket"`         // the validator
	PublicKey   tbls.PublicKey  `codec:"2,pubkey"`         // its key
	Generation  uint32          `codec:"3,generation"`     // of the sharing
	Sharing     manifest.Digest `codec:"4,sharing_digest"` // the sharing
	Watermark   duty.Watermark  `codec:"5,watermark"`      // over which the sharing is to sign. Zeros for a new key
	// Zeros, or for an import by the whole key, with the digest of a `logged import` as its context.
	Owner tbls.Proof `codec:"6,owner_proof"`
}

// OutcomeOf returns a sharing as an entry names it.
func OutcomeOf(s *manifest.Sharing, watermark duty.Watermark) Outcome {
	return Outcome{s.ValidatorID, s.PublicKey, s.Generation, s.Digest(), watermark, tbls.Proof{}}
}

// Takeover returns the takeover that the entry carries out, or nil.
func (e *Entry) Takeover() *Takeover {
	if e.Mandate == nil {
		return nil
	}
	return e.Mandate.Takeover
}

// Digest names the entry. A takeover's entry has its mandate's digest, so that two copies of the mandate with
// different signatures cannot make two entries.
func (e *Entry) Digest() manifest.Digest {
	return e.measure().digest
}

// measured is an entry with all that takes an encoding to know.
type measured struct {
	*Entry
	digest manifest.Digest
	size   int
}

func (e *Entry) measure() measured {
	record := entryFormat.Encode(e)
	if e.Takeover() != nil {
		return measured{e, e.Mandate.Digest(), len(record)}
	}
	return measured{e, sha256.Sum256(record), len(record)}
}

func (e measured) checkShape() error {
	set := countTrue(e.Mandate != nil, len(e.Sharings) > 0, len(e.Watermarks) > 0, e.Confirm != nil, e.Replacement != nil)
	if set != 1 {
		return fmt.Errorf("an entry has one change, and this has %d", set)
	}
	if len(e.Sharings)+len(e.Watermarks) > MaxItems || e.size > MaxEntry {
		return fmt.Errorf("an entry has at most %d validators and %d bytes", MaxItems, MaxEntry)
	}
	takeover := e.Takeover()
	if takeover != nil && (e.HotKey != nil || e.Height != takeover.KeptHeight+1 || e.Previous != takeover.Kept) {
		return fmt.Errorf("entry %d is not the one that its takeover names", e.Height)
	}
	return nil
}

// Phase tells a witness's kinds of vote apart. The numbers are signed.
type Phase uint8

// The phases. A takeover is endorsed, in round 0, and every other entry is prepared and then committed.
// An upgraded witness signs the end of its copy, in round 0.
const (
	Prepare Phase = 1
	Commit  Phase = 2
	Endorse Phase = 3
	End     Phase = 4
)

type voteStatement struct {
	Phase Phase           `codec:"1,phase"`        // 1 prepare, 2 commit, 3 endorse, 4 the end of an upgraded witness's copy
	Round Moment          `codec:"2,round"`        // as in the quorum
	Entry manifest.Digest `codec:"3,entry_digest"` // the entry
}

// Vote is one witness's signature on a phase, a round and an entry.
type Vote struct {
	Witness   cluster.OperatorID `codec:"1,witness"`   // its id
	Signature manifest.Signature `codec:"2,signature"` // on the vote statement
}

// SignVote returns a witness's vote.
func SignVote(id cluster.OperatorID, key ed25519.PrivateKey, phase Phase, round Moment, entry manifest.Digest) Vote {
	return Vote{id, manifest.Sign(key, manifest.Hash(voteFormat, voteStatement{phase, round, entry}))}
}

// Holds reports whether the vote is by one of these witnesses, and for this phase, round and entry.
func (v Vote) Holds(witnesses manifest.Committee, phase Phase, round Moment, entry manifest.Digest) bool {
	place := witnesses.Place(v.Witness)
	statement := manifest.Hash(voteFormat, voteStatement{phase, round, entry})
	return place >= 0 && witnesses[place].Identity.Signed(statement, v.Signature)
}

// Quorum is the votes of 2f+1 witnesses in one round.
type Quorum struct {
	Round Moment `codec:"1,round"` // Unix milliseconds, or 0 for endorsements
	Votes []Vote `codec:"2,votes"` // of 2f + 1 witnesses
}

// Check fails unless 2f+1 of these witnesses have voted in this phase for this entry.
func (q *Quorum) Check(witnesses manifest.Committee, phase Phase, entry manifest.Digest) error {
	voted := map[cluster.OperatorID]bool{}
	for _, vote := range q.Votes {
		if voted[vote.Witness] || !vote.Holds(witnesses, phase, q.Round, entry) {
			return fmt.Errorf("the vote of operator %d is doubled, forged or no witness's", vote.Witness)
		}
		voted[vote.Witness] = true
	}
	if len(voted) < witnesses.Threshold() {
		return fmt.Errorf("only %d of the %d witnesses have voted for it", len(voted), len(witnesses))
	}
	return nil
}

// Decided is an entry with the commits, or the endorsements, that decided it.
type Decided struct {
	Entry  `codec:"1,entry"` // the entry
	Quorum Quorum            `codec:"2,quorum"` // its commits, or a takeover's endorsements
}
