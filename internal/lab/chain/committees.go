package chain

import (
	"cmp"
	"slices"

	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/lab/ethspec"
	"github.com/splitkey/splitkey/internal/lab/record"
)

// Committees returns a slot's sync subnets and payload committee, if they hold our validators.
// If the scenario has aggregation, it returns the slot's beacon committees too.
func (w *World) Committees(s duty.Slot) []record.Committee {
	if !w.owes(s) || w.underIzar(s) { // Izar keeps only the payload votes, for which our keys have no leaves
		return nil
	}
	var committees []record.Committee
	if w.plan.Aggregation {
		draw := w.draw(w.shuffleOf(s, w.Start(s)))
		committees = make([]record.Committee, draw.committees)
		for _, d := range w.Owed(s) {
			if c := &committees[d.CommitteeIndex]; d.Kind == duty.KindAttestation {
				*c = record.Committee{Kind: ethspec.Aggregate, Slot: s, Index: d.CommitteeIndex, Length: int(d.CommitteeLength), Members: c.Members}
				c.Members = append(c.Members, ethspec.Member{Position: draw.position(d.Validator), Validator: d.Validator})
			}
		}
	}
	committees = append(committees, w.payloadCommittee(s))
	subnets := make([]record.Committee, ethspec.SyncSubnets)
	for _, m := range w.syncCommittee(w.epochOf(s + 1)) { // a slot's messages go into the next one's block
		c := &subnets[m.Position/ethspec.SyncSubnetSize]
		*c = record.Committee{Kind: ethspec.Contribution, Slot: s, Index: uint64(m.Position / ethspec.SyncSubnetSize), Length: ethspec.SyncSubnetSize, Members: c.Members}
		c.Members = append(c.Members, ethspec.Member{Position: m.Position % ethspec.SyncSubnetSize, Validator: m.Validator})
	}
	return slices.DeleteFunc(append(committees, subnets...), func(c record.Committee) bool { return len(c.Members) == 0 })
}

func (w *World) syncPeriod() duty.Epoch { return duty.Epoch(cmp.Or(w.plan.SyncPeriodEpochs, 256)) }

// syncCommittee returns our validators' positions in an epoch's sync committee.
// As on Ethereum, the positions are drawn a period ahead, and with replacement.
func (w *World) syncCommittee(e duty.Epoch) (members []ethspec.Member) {
	period := e / w.syncPeriod()
	n := w.active.activated((max(period, 1) - 1) * w.syncPeriod())
	if n == 0 || w.plan.SyncCommittee == 0 || e >= w.IzarEpoch() {
		return nil
	}
	random := w.random("sync committee", uint64(period))
	for _, position := range random.Perm(ethspec.SyncCommitteeSize)[:w.plan.SyncCommittee] {
		if v := duty.ValidatorIndex(random.IntN(n)); !w.active.hasLeft(v, e) {
			members = append(members, ethspec.Member{Position: position, Validator: v})
		}
	}
	return members
}

// SyncPositions returns the positions that our validators have in the sync committee of an epoch.
func (w *World) SyncPositions(e duty.Epoch) map[duty.ValidatorIndex][]int {
	positions := map[duty.ValidatorIndex][]int{}
	for _, m := range w.syncCommittee(e) {
		positions[m.Validator] = append(positions[m.Validator], m.Position)
	}
	return positions
}
