package slashing

import (
	"slices"

	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/eth/duty"
)

// This file takes the fsync off an attestation's path.
//
// The store's record of a vote has only its source and target, and the plan names both before the slot's block has come.
// So that record goes to the disk ahead of the vote, and not yet into the table by which this process judges. The vote is
// recorded as ever, and Commit then finds those very bytes durable. Any other record is written as before.
//
// A later process takes the record for a vote that was signed. That costs no duty, since it signs nothing in the slot of
// its start. But a source that is too high would bind it for as long as the chain does not finalise, and one node's word
// must not do that. So a higher source goes ahead only once we have recorded a vote with it, which a committee has decided.
// That may have been another committee, or a wrong source. So Tidy takes back each such record that no vote has followed.

// expected is the attestations of the present slot whose records are not yet staged.
type expected struct {
	slot       duty.Slot
	validators []*cluster.Validator
}

// Expect names the validators that attest in a slot that has begun, in place of any others. Each Commit then writes ahead
// what it can of their records. Expect keeps the slice, and reports whether a Commit would write one now.
func (g *Guard) Expect(s duty.Slot, validators []*cluster.Validator) (worthACommit bool) {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.expected = expected{s, validators}
	return slices.ContainsFunc(validators, func(v *cluster.Validator) bool {
		_, known := g.recordAhead(v)
		return known
	})
}

// stageExpected stages the expected records that are known by now.
func (g *Guard) stageExpected() {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.expected.validators = slices.DeleteFunc(g.expected.validators, func(v *cluster.Validator) bool {
		record, known := g.recordAhead(v)
		if known {
			g.store.stageAhead(record, g.expected.slot)
		}
		return known
	})
}

// recordAhead returns the record of whatever vote a validator may sign in the expected slot.
func (g *Guard) recordAhead(v *cluster.Validator) (_ entry, known bool) {
	s := g.expected.slot
	epoch := g.chain.EpochOf(s)
	plan, _ := g.plan(v, epoch)
	vote := duty.Attestation{Slot: s, Source: duty.Checkpoint{Epoch: plan.Source}, Target: duty.Checkpoint{Epoch: epoch}}
	if g.allows(v, s, vote) != nil {
		return entry{}, false
	}
	decided := WatermarkAfter(vote) == g.lastVote || plan.Source == g.store.Watermark(v.PublicKey).Source
	return recordOf(v, vote), decided
}

// stageAhead stages an entry for the log alone. It forgets those of other slots, which can only cost an fsync.
func (s *Store) stageAhead(e entry, slot duty.Slot) {
	s.memory.Lock()
	defer s.memory.Unlock()
	if s.ahead == nil || s.aheadFor != slot {
		s.bindsInVain = s.bindsUnsigned()
		s.ahead, s.aheadFor = map[tbls.PublicKey]entry{}, slot
	}
	if merged := s.table.find(e.validator).with(e); s.ahead[e.validator] != merged {
		s.ahead[e.validator], s.staged = merged, append(s.staged, merged)
	}
}

// bindsUnsigned reports whether the log has a source for some key that no vote of that key has had.
func (s *Store) bindsUnsigned() bool {
	for key, e := range s.ahead {
		if e.watermark.Source > s.table.find(key).watermark.Source {
			return true
		}
	}
	return s.bindsInVain
}

// BindsInVain reports whether Tidy would take a record back. It never waits for the disk.
func (s *Store) BindsInVain() bool {
	s.memory.Lock()
	defer s.memory.Unlock()
	return s.shouldTakeBack()
}

// shouldTakeBack reports whether to rewrite the log for that. A large one must first have grown by an eighth.
func (s *Store) shouldTakeBack() bool {
	keys := len(s.table.entries)
	return (keys <= spareEntries || s.logged >= keys+keys/8) && s.bindsUnsigned()
}
