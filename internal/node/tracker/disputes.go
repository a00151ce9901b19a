package tracker

import (
	"fmt"
	"maps"
	"slices"

	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/eth/duty"
)

// A setback is a committee's run of missed attestations. There are three kinds:
//
//   - In a dispute the members took part, and we agreed on nothing. If it lasts, our node follows another branch than
//     some of theirs. Nobody can tell from here which branch is right.
//   - In a drought we have signed nothing, for any mix of reasons.
//   - In a rebuff our beacon node has accepted none of those that we collected. To others it counts as a drought.
type setback struct {
	streak
	seen  duty.Epoch // of the committee's last attestation, which in a rebuff need not be one that we collected
	pool  [32]byte
	peers []cluster.OperatorID
	away  []cluster.OperatorID // those of them that were absent or late in the last miss
}

// setbacks has those of one kind, by pool and members.
type setbacks map[string]setback

// shownApart are the reasons that end a drought: each has a problem of its own for just as long as it lasts.
var shownApart = []Reason{UnknownFork, ClockWrong, Starting, Fenced, DiskFailed}

// isShownApart adds a beacon node that is down or syncing. One that is in sync, and gives us no vote, has no problem of its own.
func (e *entry) isShownApart() bool {
	return slices.Contains(shownApart, e.reason) || e.reason == BeaconNode && e.Failure.NotBegun
}

// noteSetbacks begins, extends or ends those of an attestation's committee.
func (t *Tracker) noteSetbacks(e *entry) {
	if !e.attests() || !e.missed() && len(t.disputes)+len(t.droughts)+len(t.rebuffs) == 0 {
		return
	}
	var peers, away []cluster.OperatorID
	for _, member := range e.Trace.Members {
		if member.ID != t.self {
			peers = append(peers, member.ID)
		}
		if conduct := e.conduct(member); conduct == Absent || conduct == Late {
			away = append(away, member.ID)
		}
	}
	key, epoch := fmt.Sprint(e.Pool, peers), t.chain.EpochOf(e.Duty.Slot)
	miss := setback{streak{first: epoch, last: epoch}, epoch, e.Pool, peers, away}
	switch {
	case e.reason == NoAgreement:
		t.disputes.extend(key, miss)
	case e.Trace.Decided != 0 && e.Duty.Slot != t.chain.FirstSlot(epoch): // there we may follow the others' target
		delete(t.disputes, key)
	}
	if e.Done || e.isShownApart() {
		delete(t.droughts, key)
	} else {
		t.droughts.extend(key, miss)
	}
	switch rebuff, begun := t.rebuffs[key]; {
	case e.reason == NotAccepted:
		t.rebuffs.extend(key, miss)
	case e.accepted != 0:
		clear(t.rebuffs) // all committees have the same nodes
	case begun && rebuff.lastsInto(epoch):
		rebuff.seen = epoch
		t.rebuffs[key] = rebuff
	}
}

// Returned notes that a peer is back: it answers again, or says again that it is sound. That ends each drought whose last
// miss it was away for. Such a drought says nothing of the committee as it is now, whose next duty may be an epoch off.
func (t *Tracker) Returned(peer cluster.OperatorID) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.droughts.forgetWithout(peer)
}

// Unlinked takes the peers that have no link that answers, sorted. One that has left the list has Returned.
func (t *Tracker) Unlinked(peers []cluster.OperatorID) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for _, peer := range t.unlinked {
		if _, still := slices.BinarySearch(peers, peer); !still {
			t.droughts.forgetWithout(peer)
		}
	}
	t.unlinked = peers
}

func (all setbacks) forgetWithout(peer cluster.OperatorID) {
	maps.DeleteFunc(all, func(_ string, s setback) bool { return slices.Contains(s.away, peer) })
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
func (s setback) lastsInto(epoch duty.Epoch) bool { return s.seen+1 >= epoch && s.seen <= epoch }

// Setbacks returns our peers in each committee in which, for a whole epoch, we have agreed on no attestation, and in each
// in which we have signed none, or had none accepted. It looks at the committees of one pool, or with nil, of all.
func (t *Tracker) Setbacks(pool *[32]byte, present duty.Epoch) (disputes, droughts [][]cluster.OperatorID) {
	t.mu.Lock()
	defer t.mu.Unlock()
	droughts = append(t.droughts.lasting(pool, present), t.rebuffs.lasting(pool, present)...)
	return t.disputes.lasting(pool, present), droughts
}

func (all setbacks) lasting(pool *[32]byte, present duty.Epoch) (committees [][]cluster.OperatorID) {
	for _, s := range all {
		if (pool == nil || s.pool == *pool) && s.long(present) && s.lastsInto(present) {
			committees = append(committees, s.peers)
		}
	}
	return committees
}

// IsRebuffed reports whether our beacon nodes did not accept the last attestation that we were to submit.
func (t *Tracker) IsRebuffed(present duty.Epoch) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	for _, rebuff := range t.rebuffs {
		if rebuff.lastsInto(present) {
			return true
		}
	}
	return false
}
