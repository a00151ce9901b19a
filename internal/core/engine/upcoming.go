package engine

import (
	"cmp"
	"slices"

	"github.com/splitkey/splitkey/internal/eth/duty"
)

// Upcoming is the dearest of the duties that a beacon node has announced, from the present slot on.
type Upcoming struct {
	Proposals    []duty.Duty // by slot
	SyncMessages map[duty.Slot]int
	// ProposalsKnownUntil is the first slot whose proposer no beacon node has named yet.
	ProposalsKnownUntil duty.Slot
}

// Upcoming looks at every known duty, so it is for a person's question and not for each step.
func (e *Engine) Upcoming() Upcoming {
	u := Upcoming{SyncMessages: map[duty.Slot]int{}}
	if e.slot == nil {
		return u
	}
	for slot, duties := range e.roster.others {
		for _, d := range duties {
			switch {
			case slot < e.slot.number || e.roster.validatorOf(d) == nil:
			case d.Kind == duty.KindProposal:
				u.Proposals = append(u.Proposals, d)
			case d.Kind == duty.KindSyncMessage:
				u.SyncMessages[slot]++
			}
		}
	}
	slices.SortFunc(u.Proposals, func(a, b duty.Duty) int { return cmp.Compare(a.Slot, b.Slot) })
	epoch := e.Chain.EpochOf(e.slot.number)
	for e.roster.listed[dutyList{duty.KindProposal, epoch}] {
		epoch++
	}
	u.ProposalsKnownUntil = max(e.slot.number, e.Chain.FirstSlot(epoch))
	return u
}
