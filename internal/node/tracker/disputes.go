package tracker

import (
	"fmt"
	"maps"
	"slices"

	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/eth/duty"
)

// A setback is a committee's run of missed attestations. There are two kinds:
//
//   - In a dispute the members took part, and we agreed on nothing. If it lasts, our node follows another branch than
//     some of theirs. Nobody can tell from here which branch is right.
//   - In a drought we have signed nothing, for any mix of reasons.
type setback struct {
	streak
	pool  [32]byte
	peers []cluster.OperatorID
}

// setbacks has those of one kind, by pool and members.
type setbacks map[string]setback

// shownApart are the reasons that end a drought: each has a problem of its own for just as long as it lasts.
var shownApart = []Reason{UnknownFork, ClockWrong, Starting, Fenced, BeaconNode, DiskFailed}

// noteSetbacks begins, extends or ends those of an attestation's committee.
func (t *Tracker) noteSetbacks(e *entry) {
	if !e.attests() || !e.missed() && len(t.disputes)+len(t.droughts) == 0 {
		return
	}
	var peers []cluster.OperatorID
	for _, member := range e.Trace.Members {
		if member.ID != t.self {
			peers = append(peers, member.ID)
		}
	}
	key, epoch := fmt.Sprint(e.Pool, peers), t.chain.EpochOf(e.Duty.Slot)
	miss := setback{streak{first: epoch, last: epoch}, e.Pool, peers}
	switch {
	case e.reason == NoAgreement:
		t.disputes.extend(key, miss)
	case e.Trace.Decided != 0 && e.Duty.Slot != t.chain.FirstSlot(epoch): // there we may follow the others' target
		delete(t.disputes, key)
	}
	if e.Done || slices.Contains(shownApart, e.reason) {
		delete(t.droughts, key)
	} else {
		t.droughts.extend(key, miss)
	}
}

func (all setbacks) extend(key string, miss setback) {
	if all[key].last != miss.last {
		maps.DeleteFunc(all, func(_ string, s setback) bool { return !s.lastsInto(miss.last) })
	}
	if earlier, begun := all[key]; begun {
		miss.first = earlier.first
	}
	all[key] = miss
}

// lastsInto goes by the rule that each committee attests in each epoch. One that has not is no more, or fails otherwise.
func (s setback) lastsInto(epoch duty.Epoch) bool { return s.last+1 >= epoch && s.last <= epoch }

// Setbacks returns our peers in each committee in which, for a whole epoch, we have agreed on no attestation, and in each
// in which we have signed none. It looks at the committees of one pool, or with nil, of all.
func (t *Tracker) Setbacks(pool *[32]byte, present duty.Epoch) (disputes, droughts [][]cluster.OperatorID) {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.disputes.lasting(pool, present), t.droughts.lasting(pool, present)
}

func (all setbacks) lasting(pool *[32]byte, present duty.Epoch) (committees [][]cluster.OperatorID) {
	for _, s := range all {
		if (pool == nil || s.pool == *pool) && s.long(present) && s.lastsInto(present) {
			committees = append(committees, s.peers)
		}
	}
	return committees
}
