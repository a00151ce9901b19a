package logkeeper

import (
	"errors"
	"slices"
	"sync"

	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/keys/keyapi"
	"github.com/splitkey/splitkey/internal/keys/mandate"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/keys/poollog"
)

// An opening can halt a key, or leave its move out, while its members have no execution node. So until a member has read
// the opening, it plans only under a lease. Its own reading renews that, and so does the word of 2f+1 witnesses that they
// know of no such opening. The pool announces each opening to 2f+1 witnesses before it sends it, so they need no node for
// that word. The model is model/chainlog/leases.go.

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

// hasYoungOpening reports whether those who have not read the head's opening may still have a lease.
func (r *readings) hasYoungOpening() bool {
	if r.final.state.Opened || !r.head.state.Opened {
		return false // finality takes as long as a lease
	}
	aged := r.before(r.head.list, max(r.clock.Epoch(r.headBlock.Time)+1, leaseEpochs)-leaseEpochs) - r.final.list.Len()
	return aged <= 0 || !r.tail[aged-1].Opened
}

// hasUnfoldedOpening reports whether our guardian has sent an opening that we cannot follow. It may end any key.
func (r *readings) hasUnfoldedOpening() bool {
	return r.hasScoutedOpening && (r.head.state.Unexplained() || r.lacksOldLog())
}

// words counts what the witnesses have said of openings, in one hearing.
type words struct{ assents, objections int }

// add takes a witness's account. Any opening ends a share of an entry that our copy has lost or dropped.
func (w *words) add(e poollog.Ending, ours manifest.Digest, hasUnloggedShares func() bool) {
	isOther := func(end manifest.Digest) bool { return end != ours }
	if e.Halts || slices.ContainsFunc(e.Openings, isOther) || len(e.Openings) > 0 && hasUnloggedShares() {
		w.objections++
	} else {
		w.assents++
	}
}

func (l *lease) hear(w words, witnesses manifest.Committee, epoch duty.Epoch) {
	l.isRefused = l.isRefused || w.objections > witnesses.F()
	if w.assents >= witnesses.Threshold() && !l.isRefused {
		l.renew(epoch)
	}
}

// mayHaveUnloggedShares reports whether we have acted on entries that our copy of the old log lacks.
func (p *pool) mayHaveUnloggedShares(r *readings) bool {
	deals := func(e poollog.Decided) bool { return len(e.Sharings)+len(e.Watermarks) > 0 }
	return p.keeper.HasHadMore(p.id, r.old.head) || slices.ContainsFunc(p.archive.readDropped(), deals)
}

// announcements has the openings that the pool has told us of. Any of them may land.
type announcements struct {
	file frameFile

	mu       sync.Mutex
	mandates []*mandate.Mandate
}

// load keeps those before any damage. That counts as a witness's loss of entries.
func (a *announcements) load() {
	a.mu.Lock()
	defer a.mu.Unlock()
	_ = a.file.scan(0, func(item []byte, _ int64) bool {
		if m, err := mandate.Format.Decode(item); err == nil && m.OpenLane != nil {
			a.mandates = append(a.mandates, m)
		}
		return true
	})
}

func (a *announcements) all() []*mandate.Mandate {
	a.mu.Lock()
	defer a.mu.Unlock()
	return a.mandates
}

func (a *announcements) add(m *mandate.Mandate) error {
	a.mu.Lock()
	defer a.mu.Unlock()
	digest, items := m.Digest(), [][]byte{mandate.Format.Encode(m)}
	for _, known := range a.mandates {
		if known.Digest() == digest {
			return nil
		}
		items = append(items, mandate.Format.Encode(known))
	}
	if err := a.file.save(items...); err != nil {
		return err
	}
	a.mandates = append(a.mandates, m)
	return nil
}

// takeAnnouncement answers keyapi.AnnounceOpening.
func (c call) takeAnnouncement(m mandate.Mandate) (none keyapi.None, _ error) {
	if m.OpenLane == nil || !c.definition.HasOldLog() {
		return none, errors.New("that mandate is no opening of this pool")
	}
	if err := m.Verify(c.id, c.brief().first.Guardian); err != nil {
		return none, err
	}
	return none, c.announced.add(&m)
}

// openingsFor returns the ends of the openings that we know of, and whether one halts a key of an operator.
func (p *pool) openingsFor(r *readings, operator manifest.Key) (ends []manifest.Digest, halts bool) {
	if r.hasUnfoldedOpening() {
		return nil, true
	}
	state := r.head.state
	if state.Opened {
		ends = append(ends, state.OldEnd)
	}
	halted := map[uint32]bool{}
	for _, m := range p.announced.all() {
		if r.final.state.Opened {
			break // no other can land
		}
		ends = append(ends, m.OpenLane.End)
		for _, position := range m.OpenLane.Halted {
			halted[position] = true
		}
	}
	if len(ends) == 0 {
		return nil, false
	}
	for v := range state.Concerning(operator) {
		if v.Halted || halted[uint32(v.Position)] {
			return ends, true
		}
	}
	return ends, false
}
