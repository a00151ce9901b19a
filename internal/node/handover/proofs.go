package handover

import (
	"bytes"
	"cmp"
	"slices"
	"time"

	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/eth/duty"
)

// offer keeps a successor's proof until it is checked. Only its first one of an epoch counts.
func (r *round) offer(from cluster.OperatorID, proof tbls.Signature) {
	if r.unchecked == nil {
		r.unchecked, r.firstCame = map[cluster.OperatorID]tbls.Signature{}, time.Now()
	}
	if !r.hasProofOf(from) {
		r.unchecked[from] = proof
	}
}

func (r *round) hasProofOf(id cluster.OperatorID) bool {
	_, isChecked := r.proved[id]
	_, waits := r.unchecked[id]
	return isChecked || waits
}

// lackingProofs returns how many more successors must prove their shares.
func (s *openSwitch) lackingProofs() int {
	lacking := s.members.Threshold()
	for _, holds := range s.round.proved {
		if holds {
			lacking--
		}
	}
	return lacking
}

// needsProofs reports whether our handover in a switch's round waits for proofs. The caller holds the lock.
func (a *Agent) needsProofs(s *openSwitch) bool {
	isOpen := s.handovers == nil && !s.round.has(a.self.ID)
	return isOpen && slices.Contains(s.former, a.self) && !s.followed && !s.isLed() && s.lackingProofs() > 0
}

// checkProofs checks the proofs that have come, one switch at a time. It leaves off for duties, and after a tick, so that
// what is proved gets handed over. It reports whether it could go on at once.
func (a *Agent) checkProofs(now duty.Epoch) (hasMore bool) {
	end := time.Now().Add(Tick(a.Host.Chain()))
	for _, s := range a.checkable(now) {
		a.mu.Lock()
		urgent := a.isUrgent(s)
		a.mu.Unlock()
		if !urgent && a.wayToGive(now) > 0 {
			return false
		}
		if time.Now().After(end) {
			return true
		}
		for a.checkFewest(s, now) {
		}
	}
	return false
}

// checkable returns the switches whose proofs may be enough, or have waited long for more.
//
// An epoch may be too short for them all, and a key stops if only some of its members hand it over. So the switches that
// others have handed over come first, and all members take the rest in one order.
func (a *Agent) checkable(now duty.Epoch) (checkable []*openSwitch) {
	patience, c := 2*Tick(a.Host.Chain()), a.ShareDB.Contents()
	a.mu.Lock()
	defer a.mu.Unlock()
	for _, s := range a.switches {
		r := &s.round
		if r.epoch != now || s.sharing == nil || len(r.unchecked) == 0 || !a.needsProofs(s) || a.putsOff(c, s) {
			continue
		}
		if len(r.unchecked) >= s.lackingProofs() || time.Since(r.firstCame) >= patience {
			checkable = append(checkable, s)
		}
	}
	slices.SortFunc(checkable, func(x, y *openSwitch) int {
		return cmp.Or(len(y.round.handovers)-len(x.round.handovers), bytes.Compare(x.ValidatorID[:], y.ValidatorID[:]))
	})
	return checkable
}

// checkFewest checks as many of a switch's proofs as it lacks, all at once, and reports whether there were any.
func (a *Agent) checkFewest(s *openSwitch, now duty.Epoch) bool {
	proofs := make([]tbls.Signature, len(s.members))
	var taken []int
	a.mu.Lock()
	sharing, lacking := s.sharing, s.lackingProofs()
	for place, member := range s.members {
		if proof, came := s.round.unchecked[member.ID]; came && len(taken) < lacking {
			proofs[place], taken = proof, append(taken, place)
		}
	}
	a.mu.Unlock()
	if len(taken) == 0 {
		return false
	}
	proved := sharing.ProvedPlaces(proofs, s.logged.Entry(s.logged.Sharing), now)
	a.mu.Lock()
	defer a.mu.Unlock()
	for _, place := range taken { // the round is still this epoch's, since only Run begins another
		from, holds := s.members[place].ID, slices.Contains(proved, place)
		s.round.proved[from] = holds
		delete(s.round.unchecked, from)
	}
	return true
}
