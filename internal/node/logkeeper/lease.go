package logkeeper

import (
	"context"
	"slices"
	"time"

	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/keys/poollog"
	"github.com/splitkey/splitkey/internal/keys/poolstate"
)

// An opening can halt a key, or leave its move out, while its members have no execution node. So until a member has the
// opening as final, it plans only under a lease, which runs from a reading that shows no such opening. That is its own, or one
// by each of f+1 witnesses. A witness that has not read the lane knows nothing: other witnesses may have ended another
// branch of the log. The model is model/chainlog/leases.go.

// leaseEpochs counts the epoch of a renewal, and the next.
const leaseEpochs = 2

// lease outlasts a loading of the files, but not the process.
type lease struct {
	until duty.Epoch
	// isRefused says that an honest witness has objected. Its word holds, even if it is restored and forgets.
	isRefused bool
}

func (l *lease) renew(epoch duty.Epoch) { l.until = max(l.until, epoch+leaseEpochs) }

// LeaseEnd returns the first epoch for which an opening that we have not read may have ended our keys. It is never zero.
func (k *Keeper) LeaseEnd(id manifest.Digest) duty.Epoch {
	if r := k.linkedReadingsOf(id); r != nil {
		return max(r.leaseEnd, 1)
	}
	return 1
}

// HasFinalOpening reports whether a pool's final records open its lane.
func (k *Keeper) HasFinalOpening(id manifest.Digest) bool {
	r := k.linkedReadingsOf(id)
	return r != nil && r.final.state.Opened
}

// renewUntilFinal asks the witnesses if our node has failed or stalled between the opening's block and its finality.
func (p *pool) renewUntilFinal(ctx context.Context, r *readings) {
	epoch := r.first.EpochAt(p.keeper.Now())
	read, _ := r.laneEpoch()
	if r.final.state.Opened || read >= epoch || p.lease.until >= epoch+leaseEpochs || time.Now().Before(p.oldLogDueAt) {
		return
	}
	heard, _, _ := p.hear(ctx, r, nil, false)
	p.lease.hear(heard.words, r.old.witnesses, epoch)
	p.oldLogDueAt = time.Now().Add(p.slot() / 2)
}

// hasYoungOpening reports whether those who have not read the head's opening may still have a lease.
func (r *readings) hasYoungOpening() bool {
	if r.final.state.Opened || !r.head.state.Opened {
		return false // finality takes as long as a lease
	}
	aged := r.before(r.head.list, max(r.clock.Epoch(r.headBlock.Time)+1, leaseEpochs)-leaseEpochs) - r.final.list.Len()
	return aged <= 0 || !r.tail[aged-1].Opened
}

// hasUnfoldedOpening reports whether the lane has an opening that we cannot follow, and others may. It may end any key.
func (r *readings) hasUnfoldedOpening() bool {
	return r.hasScoutedOpening && (r.head.state.Unexplained() || r.lacksOldLog())
}

// vettedEpoch returns the latest epoch up to which we know each opening, or zero.
func (r *readings) vettedEpoch(present duty.Epoch) duty.Epoch {
	if r.final.state.Opened {
		return present // no other can land
	}
	if r.head.state.Unexplained() && !r.scouted.Has(r.head.list.Tip()) {
		return 0
	}
	epoch, _ := r.laneEpoch()
	return epoch
}

// words is what the witnesses have said of openings, in one hearing.
type words struct {
	assents    []duty.Epoch // up to which each holds
	objections int
}

// add takes a witness's account. Any opening ends a share of an entry that our copy has lost or dropped.
func (w *words) add(e poollog.Ending, ours manifest.Digest, hasUnloggedShares func() bool) {
	isOther := func(end manifest.Digest) bool { return end != ours }
	if e.Halts || slices.ContainsFunc(e.Openings, isOther) || len(e.Openings) > 0 && hasUnloggedShares() {
		w.objections++
	} else if e.Vetted > 0 {
		w.assents = append(w.assents, e.Vetted)
	}
}

func (l *lease) hear(w words, witnesses manifest.Committee, epoch duty.Epoch) {
	l.isRefused = l.isRefused || w.objections > witnesses.F()
	if honest := len(w.assents) - 1 - witnesses.F(); honest >= 0 && !l.isRefused {
		l.renew(min(slices.Sorted(slices.Values(w.assents))[honest], epoch))
	}
}

// mayHaveUnloggedShares reports whether we have acted on entries that our copy of the old log lacks.
// The vault is asked too, since the file of dropped entries can be lost.
func (p *pool) mayHaveUnloggedShares(r *readings) bool {
	deals := func(e poollog.Decided) bool { return len(e.Sharings)+len(e.Watermarks) > 0 }
	k := p.keeper
	return k.HasHadMore(p.id, r.old.head) || slices.ContainsFunc(p.archive.readDropped(), deals) ||
		k.HasUnloggedShare != nil && k.HasUnloggedShare(r.first)
}

// openingsFor returns the ends of the openings that we know of, and whether one halts a key in which the log has ever
// given an operator a seat. A holder that the log does not name finds that out by itself: see words.add.
func (p *pool) openingsFor(r *readings, operator manifest.Key) (ends []manifest.Digest, halts bool) {
	if r.hasUnfoldedOpening() {
		return nil, true
	}
	state := r.head.state
	if !state.Opened {
		return nil, false
	}
	isCaller := func(id cluster.OperatorID) bool { return state.Operators[id].Identity == operator }
	seats := func(g poolstate.Generation) bool { return slices.ContainsFunc(g.Members, isCaller) }
	for v := range state.Concerning(operator) {
		halts = halts || v.Halted && slices.ContainsFunc(v.Generations, seats)
	}
	return []manifest.Digest{state.OldEnd}, halts
}
