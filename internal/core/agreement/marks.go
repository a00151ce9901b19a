package agreement

import (
	"crypto/ed25519"
	"time"

	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/core/qbft"
	"github.com/splitkey/splitkey/internal/core/wire"
	"github.com/splitkey/splitkey/internal/eth/duty"
)

// This file says which votes for a head we sight and mark. Package qbft has the rules, and keeps agreement whatever we say.
// Only the slot's block is sighted, because a slot has two only if its proposer lets itself be slashed.

// Sightings holds the good signatures of a slot's sightings. They serve all of an operator's committees.
type Sightings map[sightingKey][ed25519.SignatureSize]byte

type sightingKey struct {
	signer cluster.OperatorID
	kind   duty.Kind
	value  qbft.Digest
}

// Sight implements qbft.Marker.
func (v *HeadVote) Sight(d qbft.Digest, encoded []byte) (_ qbft.Sighting, made bool) {
	head, _ := duty.HeadOf(v.ValueOf(encoded))
	if v.Heads.Age(head, v.ID.Slot) > 0 {
		return qbft.Sighting{}, false
	}
	key := sightingKey{v.Self, v.ID.Kind, d}
	if _, signed := v.Sightings[key]; !signed {
		v.Sightings[key] = [ed25519.SignatureSize]byte(ed25519.Sign(v.identity, wire.Sighted(v.cluster.Network, v.ID.Kind, d)))
	}
	return qbft.Sighting{Signer: v.memberOf(v.Self), Signature: v.Sightings[key]}, true
}

// Genuine implements qbft.Marker.
func (v *HeadVote) Genuine(d qbft.Digest, s qbft.Sighting) bool {
	key := sightingKey{v.Committee.Members[s.Signer], v.ID.Kind, d}
	if signature, checked := v.Sightings[key]; checked && signature == s.Signature {
		return true
	}
	if !ed25519.Verify(v.cluster.Operator(key.signer).Identity, wire.Sighted(v.cluster.Network, v.ID.Kind, d), s.Signature[:]) {
		return false
	}
	v.Sightings[key] = s.Signature
	return true
}

// Timely implements qbft.Marker. No member votes for an older head before the wait for the block ends.
func (v *HeadVote) Timely() bool { return !v.Reached(v.timelyUntil()) }

func (v *HeadVote) timelyUntil() time.Time {
	margin := max(v.Pace.Ready.Sub(v.Pace.Opens)/8, v.QuorumTrip())
	return v.Pace.Ready.Add(-margin)
}

// AwaitsReports implements qbft.Marker.
func (v *HeadVote) AwaitsReports() bool { return v.putChoiceOff(nil) }

// LastChance implements qbft.Marker. The first f leaders' shares of the budget end before then.
func (v *HeadVote) LastChance() bool { return v.Reached(v.Pace.Due.Add(-v.timer.budget().finish())) }
