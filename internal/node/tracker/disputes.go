package tracker

import (
	"fmt"
	"maps"
	"slices"

	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/eth/duty"
)

// A dispute is a committee's run of attestations in which the members took part, and we agreed on nothing.
// If it lasts, our node follows another branch than some of theirs. Nobody can tell from here which branch is right.
type dispute struct {
	streak
	pool  [32]byte
	peers []cluster.OperatorID
}

// noteAgreement begins, extends or ends the dispute of an attestation's committee.
func (t *Tracker) noteAgreement(e *entry) {
	if !e.attests() || e.reason != NoAgreement && len(t.disputes) == 0 {
		return
	}
	var peers []cluster.OperatorID
	for _, member := range e.Trace.Members {
		if member.ID != t.self {
			peers = append(peers, member.ID)
		}
	}
	key, epoch := fmt.Sprint(e.Pool, peers), t.chain.EpochOf(e.Duty.Slot)
	switch {
	case e.reason == NoAgreement:
		maps.DeleteFunc(t.disputes, func(_ string, d dispute) bool { return !d.lastsInto(epoch) })
		d, begun := t.disputes[key]
		if !begun {
			d = dispute{streak{first: epoch}, e.Pool, peers}
		}
		d.last = epoch
		t.disputes[key] = d
	case e.Trace.Decided != 0 && e.Duty.Slot != t.chain.FirstSlot(epoch): // there we may follow the others' target
		delete(t.disputes, key)
	}
}

// lastsInto goes by the rule that each committee attests in each epoch. One that has not is no more, or fails otherwise.
func (d dispute) lastsInto(epoch duty.Epoch) bool { return d.last+1 >= epoch && d.last <= epoch }

// Disputed returns the peers in those committees in which we have agreed on no attestation for a whole epoch.
// It looks at the committees of one pool, or with nil, of all.
func (t *Tracker) Disputed(pool *[32]byte, present duty.Epoch) (peers []cluster.OperatorID) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for _, d := range t.disputes {
		if (pool == nil || d.pool == *pool) && d.long(present) && d.lastsInto(present) {
			peers = append(peers, d.peers...)
		}
	}
	slices.Sort(peers)
	return slices.Compact(peers)
}
