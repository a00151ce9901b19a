package agreement

import (
	"bytes"
	"crypto/ed25519"
	"time"

	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/core/heads"
	"github.com/splitkey/splitkey/internal/core/qbft"
	"github.com/splitkey/splitkey/internal/eth/duty"
)

// This file has the rule for split heads: the committee votes for the newest head that f+1 members had when the wait
// for the block ended. One of those members is honest, so an honest member's node has validated that head.
//
// Mostly the first round settles it: a member that lacks the block follows f+1 members that have it.
// If their votes come too late for that, the first round is split, and the next leader applies the rule.
//
// Every member casts a first vote, at the latest as it leaves that round. So of two heads, one always has the votes
// of f+1 honest members. Only with three heads or more can none have, and the leader then falls back on a common vote.
// In an epoch's first slot there is none, and the fallback is the middle one of the heads: see Behind.

// Slotwide is what all of a slot's HeadVotes share.
type Slotwide struct {
	Heads     *heads.Log
	Sightings Sightings
	Mailer    *Mailer
	Tardy     Tardy
}

// HeadVote is the consensus on an attestation or a sync message. Its Consensus is nil while the ballot will do.
type HeadVote struct {
	leaderless
	Slotwide
	cluster  *cluster.Cluster
	identity ed25519.PrivateKey

	ballot   qbft.Ballot
	own      duty.Value   // what was offered, or nil
	provable time.Time    // when the ballot first had f+1 sightings, or zero
	waits    bool         // from then on, for a quorum's
	unsent   qbft.Message // the ballot's vote, while the mailer has it
}

// NewHeadVote joins that consensus. It decides on marks where it can.
func NewHeadVote(terms Terms, shared Slotwide) *HeadVote {
	v := &HeadVote{Slotwide: shared, cluster: terms.Cluster, identity: terms.Identity}
	v.accept(terms)
	v.ballot = qbft.NewBallot(len(v.Committee.Members), v.memberOf(v.Self), v)
	return v
}

// Verdict implements qbft.Judge.
func (v *HeadVote) Verdict(encoded []byte) qbft.Verdict {
	value, err := v.Check(encoded)
	switch {
	case err != nil:
		return v.Withhold(qbft.Invalid, err)
	case v.View.FirstHand(value), v.namesEarlierHead(value):
		return qbft.FirstHand
	case v.View.EarlierTarget(value):
		return qbft.Fallback
	}
	return qbft.Hearsay
}

// namesEarlierHead reports whether a value is a sync message for a head that our node has had.
// A sync message has no target to fall back on, so this is how nodes with no head in common agree.
func (v *HeadVote) namesEarlierHead(value duty.Value) bool {
	message, ok := value.(duty.SyncMessage)
	return ok && v.Heads.HasHad(message.Head)
}

// Choose implements qbft.Judge. It picks the newest head that the reports prove.
//
// The leader does not go by the first round's votes alone. A Byzantine member could vote towards the leader only,
// and the other members would then refuse the proposal.
func (v *HeadVote) Choose(own []byte, candidates []qbft.Candidate) []byte {
	v.choice.pending = false
	best := v.newest(candidates, func(c qbft.Candidate) bool { return !c.Hopeless })
	if best != nil && !best.Proven && v.putChoiceOff(candidates) {
		return nil
	}
	if best := v.newest(candidates, func(c qbft.Candidate) bool { return c.Proven }); best != nil {
		return best.Value
	}
	if best := v.newest(candidates, func(c qbft.Candidate) bool { return c.Needed }); best != nil {
		return best.Value
	}
	if best := v.newest(candidates, func(c qbft.Candidate) bool { return c.Advised }); best != nil {
		return best.Value
	}
	if own == nil {
		return nil
	}
	return v.commonVote(candidates)
}

// commonVote returns a vote that the other members should have at first hand, for when no head is proven.
// The slot's own block will not do. In its place comes another member's vote for a head that our node has had too.
func (v *HeadVote) commonVote(candidates []qbft.Candidate) []byte {
	common := v.View.CommonVote()
	head, _ := duty.HeadOf(common)
	if v.Heads.Age(head, v.ID.Slot) > 0 {
		return common.Bytes()
	}
	earlier := v.newest(candidates, func(c qbft.Candidate) bool {
		verdict := v.Verdict(c.Value) // a sync message for an earlier head is first hand
		return !bytes.Equal(c.Value, common.Bytes()) && (verdict == qbft.Fallback || verdict == qbft.FirstHand)
	})
	if earlier == nil {
		return common.Bytes()
	}
	return earlier.Value
}

// Behind implements qbft.Judge. It returns an epoch's first votes for the fallback's block, and for our node's heads
// before that one. A block that our node has not had may be newer, so a vote for it shows nothing.
// Nor does a vote for the block with its payload, if the fallback denies a payload that we have too.
func (v *HeadVote) Behind(fallback []byte) (votes []qbft.Digest) {
	vote, attests := v.ValueOf(fallback).(duty.Attestation)
	if !attests {
		return nil
	}
	add := func(block duty.Root, index uint64) {
		other := vote
		other.Head, other.Target.Root, other.Index = block, block, index
		votes = append(votes, qbft.DigestOf(other.Bytes()))
	}
	add(vote.Head, 0)
	if vote.Index == 1 || !v.View.MayHaveEarlierPayload(vote.Head) {
		add(vote.Head, 1)
	}
	for _, older := range v.Heads.OlderThan(vote.Head) {
		add(older, 0)
		add(older, 1)
	}
	return votes
}

// newest returns the wanted candidate with the newest head, or nil. Of two that are as new, it prefers a proven one.
func (v *HeadVote) newest(candidates []qbft.Candidate, wanted func(qbft.Candidate) bool) (best *qbft.Candidate) {
	var bestAge duty.Slot
	for _, c := range candidates {
		value := v.ValueOf(c.Value)
		if value == nil || !wanted(c) {
			continue
		}
		head, _ := duty.HeadOf(value)
		age := 2*v.Heads.Age(head, v.ID.Slot) + lacksPayload(value)
		if best == nil || age < bestAge || age == bestAge && c.Proven {
			best = &c
			bestAge = age
		}
	}
	return best
}

// lacksPayload returns 0 for a vote whose head has its payload, and otherwise 1.
// Of two votes for one head, the leader prefers the first: an honest node has verified that payload.
func lacksPayload(value duty.Value) duty.Slot {
	if vote, attests := value.(duty.Attestation); attests && vote.Index == 1 {
		return 0
	}
	return 1
}
