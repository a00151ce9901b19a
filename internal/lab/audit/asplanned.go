package audit

import (
	"fmt"
	"maps"
	"slices"

	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/lab/record"
	"github.com/splitkey/splitkey/internal/lab/scenario"
)

// checkAgainstScenario is the part of the KeysAndRecord rule that holds the record against its own scenario.
// Longer deadlines, more faults, later imports and more orphans would each excuse misses.
func (r *run) checkAgainstScenario() {
	r.checkTimes()
	r.checkFaults()
	r.checkSlots()
	r.checkImports()
}

func (r *run) checkTimes() {
	c, s := r.cluster, r.scenario
	differs := func(key string, recorded, planned any) {
		if recorded != planned {
			r.find(KeysAndRecord, "%s has %v for %s, but the scenario gives %v.",
				record.ClusterFile, recorded, key, planned)
		}
	}
	differs("slots", c.Slots, s.Slots)
	differs("slot_ms", c.SlotMS, s.SlotMS)
	differs("slots_per_epoch", c.SlotsPerEpoch, s.SlotsPerEpoch)
	differs("deadline_ms", c.DeadlineMS, s.DeadlineMS)
	differs("ethereum_times", c.EthereumTimes, s.EthereumTimes)
	differs("max_rtt_ms", c.MaxRTTMS, s.Network.MaxRTTMS())
	differs("block_kb", c.BlockKB, s.BlockWithBlobsKB())
	differs("the place of first_slot in its epoch", int(c.FirstSlot)%c.SlotsPerEpoch, 0)
	for _, f := range c.Forks {
		differs("deadline_ms under "+f.Name, f.DeadlineMS, r.timesOf(r.chain.FirstSlot(f.Epoch)).Deadline)
	}
	for slot := c.FirstSlot; slot < r.endSlot(); slot += duty.Slot(c.SlotsPerEpoch) {
		key := fmt.Sprintf("whether Gloas holds in slot %d", slot)
		differs(key, r.network.UnderGloas(slot), s.UnderGloas(r.number(slot)))
		key = fmt.Sprintf("whether Heze holds in slot %d", slot)
		differs(key, r.network.UnderHeze(slot), s.UnderHeze(r.number(slot)))
	}
}

// number counts a slot from measured slot 0, as a scenario does.
func (r *run) number(s duty.Slot) int { return int(s) - int(r.cluster.FirstSlot) }

// timesOf returns the times that the scenario gives a slot.
func (r *run) timesOf(s duty.Slot) scenario.Times { return r.scenario.TimesOf(r.number(s)) }

// faultKind is all of a fault but its times.
type faultKind struct {
	operator uint32
	do       scenario.Action
	details  scenario.Details
}

func kindOfFault(f scenario.Fault) faultKind { return faultKind{f.Operator, f.Do, f.Details} }

// checkFaults pairs each recorded fault with one that the scenario's events give, and finds those that are left over.
func (r *run) checkFaults() {
	zero := r.cluster.StartMS(r.cluster.FirstSlot)
	var kinds []faultKind
	pairings := map[faultKind]*pairing{}
	pairingOf := func(f scenario.Fault) *pairing {
		kind := kindOfFault(f)
		if pairings[kind] == nil {
			pairings[kind] = &pairing{partner: map[int]int{}}
			kinds = append(kinds, kind)
		}
		return pairings[kind]
	}
	for _, f := range r.plan.Faults {
		p := pairingOf(f)
		p.planned = append(p.planned, f)
	}
	for _, f := range r.result.Faults {
		if f.Unplanned {
			r.result.Report.UnplannedFaults++
			continue
		}
		f.FromMS -= zero
		f.ToMS -= zero
		p := pairingOf(f)
		p.recorded = append(p.recorded, f)
	}
	for _, kind := range kinds {
		unexplained, undone := pairings[kind].leftOver()
		for _, f := range unexplained {
			r.find(KeysAndRecord, "No event explains operator %d's %s from %d to %d ms after slot 0 began.",
				f.Operator, f.Do, f.FromMS, f.ToMS)
		}
		for _, f := range undone {
			r.find(KeysAndRecord, "The record lacks operator %d's %s from %d to %d ms after slot 0 began.",
				f.Operator, f.Do, f.FromMS, f.ToMS)
		}
	}
}

// pairing matches the recorded faults of one kind with the planned ones.
type pairing struct {
	recorded, planned scenario.Faults
	partner           map[int]int // a recorded fault's index, by a planned one's
}

// leftOver makes as many pairs as there can be, and returns the faults that have no partner.
func (p *pairing) leftOver() (recorded, planned scenario.Faults) {
	for i, f := range p.recorded {
		if !p.pair(i, map[int]bool{}) {
			recorded = append(recorded, f)
		}
	}
	for k, f := range p.planned {
		if _, paired := p.partner[k]; !paired {
			planned = append(planned, f)
		}
	}
	return recorded, planned
}

// pair finds a partner for a recorded fault. It takes a free one if it can, and else moves an earlier fault aside.
func (p *pairing) pair(i int, tried map[int]bool) bool {
	var taken []int
	for k, planned := range p.planned {
		if tried[k] || !explains(planned, p.recorded[i]) {
			continue
		}
		if _, paired := p.partner[k]; !paired {
			p.partner[k] = i
			return true
		}
		tried[k] = true
		taken = append(taken, k)
	}
	for _, k := range taken {
		if p.pair(p.partner[k], tried) {
			p.partner[k] = i
			return true
		}
	}
	return false
}

// explains reports whether a fault happened as planned, to within a second.
// A kill ends when the process starts again, and a graceful one begins when the process exits. Both may be later.
func explains(planned, recorded scenario.Fault) bool {
	beganLate := recorded.FromMS - planned.FromMS
	endedLate := recorded.ToMS - planned.ToMS
	return slices.Equal(planned.Side, recorded.Side) && slices.Equal(planned.Peers, recorded.Peers) &&
		beganLate >= -graceMS && (beganLate <= graceMS || planned.Graceful) &&
		endedLate >= -graceMS && (endedLate <= graceMS || planned.Do == scenario.Kill)
}

// checkSlots follows the chain from slot to slot, and finds each line that the rules on blocks do not give.
func (r *run) checkSlots() {
	proposals := map[duty.Slot]record.Duty{}
	for _, d := range r.duties {
		if d.Kind == record.Proposal {
			proposals[d.Slot] = d
		}
	}
	ours := func(s duty.Slot) bool {
		_, owed := proposals[s]
		return r.scenario.OwnBlocks && (owed || r.slots[s].Latecomer)
	}
	canonical := r.slots[r.cluster.FirstSlot].Parent
	var target duty.Root
	for _, s := range slices.Sorted(maps.Keys(r.slots)) {
		line := r.slots[s]
		if (line.Block == nil) != (line.CameMS == nil) {
			r.find(KeysAndRecord, "Slot %d has only one of block and came_ms.", s)
			continue
		}
		if !ours(s) {
			r.checkOthersBlock(line)
		} else if !line.Latecomer {
			r.checkOwnBlock(line, proposals[s])
		}
		want := record.Slot{Parent: canonical, BlockAtMS: r.cluster.WaitEndMS(s)}
		switch {
		case line.Block == nil:
			r.result.Report.EmptySlots++
		case r.isLate(line) && !ours(s) && !ours(s+1) && r.comesInTime(s+1):
			r.result.Report.OrphanedSlots++
		default:
			canonical = *line.Block
		}
		cameInWait := line.CameMS != nil && *line.CameMS <= want.BlockAtMS
		if cameInWait {
			want.BlockAtMS = *line.CameMS
		}
		if cameInWait || !ours(s) {
			want.Head = &canonical
		}
		if s == r.firstOfEpoch(s) {
			target = canonical
		}
		want.Target = target
		r.compareSlot(line, want)
	}
}

func (r *run) compareSlot(line, want record.Slot) {
	var key string
	switch {
	case (line.Head == nil) != (want.Head == nil) || line.Head != nil && *line.Head != *want.Head:
		key = "head"
	case line.Parent != want.Parent:
		key = "parent"
	case line.Target != want.Target:
		key = "target"
	case line.BlockAtMS != want.BlockAtMS:
		key = "block_at_ms"
	default:
		return
	}
	r.find(KeysAndRecord, "Slot %d's %s is not what the blocks that came, and their times, give.", line.Slot, key)
}

// isLate reports whether a slot's block came after the wait's end less a fifth of the imports' spread.
func (r *run) isLate(line record.Slot) bool {
	return r.scenario.EthereumTimes && 5*(r.cluster.WaitEndMS(line.Slot)-*line.CameMS) < r.scenario.ImportSpreadMS
}

// comesInTime reports whether a slot's block came and was not late. After the measured slots, every block does.
func (r *run) comesInTime(s duty.Slot) bool {
	line, measured := r.slots[s]
	return !measured || line.CameMS != nil && !r.isLate(line)
}

func (r *run) checkOthersBlock(line record.Slot) {
	if line.CameMS == nil {
		if r.scenario.EmptyShare == 0 {
			r.find(KeysAndRecord, "Slot %d has no block, but the scenario has no empty_share.", line.Slot)
		}
		return
	}
	after := *line.CameMS - r.cluster.StartMS(line.Slot)
	if t := r.timesOf(line.Slot); after < t.EarliestBlock || after > t.LatestBlock {
		r.find(KeysAndRecord, "Slot %d's block came after %d ms, but the scenario gives %d to %d.",
			line.Slot, after, t.EarliestBlock, t.LatestBlock)
	}
}

// checkOwnBlock checks that a slot of ours has a block if and only if our proposal landed, and from that moment.
func (r *run) checkOwnBlock(line record.Slot, proposal record.Duty) {
	v := r.byIndex[proposal.Validator]
	if line.Block == nil {
		if landed, _ := r.landing(v, proposal); landed != nil {
			r.find(KeysAndRecord, "Slot %d has no block, but validator %d's landed.", line.Slot, v.Index)
		}
		return
	}
	came := *line.CameMS
	start := r.cluster.StartMS(line.Slot)
	landedThen := slices.ContainsFunc(v.submissions, func(s *signed) bool {
		return fulfils(s.message, proposal) && s.message.Root() == *line.Block &&
			slices.ContainsFunc(s.receipts, func(got sighting) bool { return max(got.atMS, start) == came })
	})
	if !landedThen || came > r.cluster.DutyDueMS(record.Proposal, line.Slot) {
		r.find(KeysAndRecord, "Slot %d's block is none of validator %d's that landed at its came_ms.",
			line.Slot, v.Index)
	}
}

// checkImports holds each node's imports against the earliest and the latest moment that the rules allow.
func (r *run) checkImports() {
	for _, i := range r.imports {
		known := i.Operator >= 1 && int(i.Operator) <= r.scenario.Operators && r.slots[i.Slot].Block != nil
		if !known || r.importedAt(i.Operator, i.Slot) != i.AtMS {
			r.find(KeysAndRecord, "Operator %d's import of slot %d is of no node or no block, or is listed twice.",
				i.Operator, i.Slot)
		}
	}
	latestFirst := slices.Sorted(maps.Keys(r.slots))
	slices.Reverse(latestFirst)
	for _, id := range r.scenario.OperatorIDs() {
		overtaken := int64(never) // when the node first imported a later block
		for _, s := range latestFirst {
			if line := r.slots[s]; line.CameMS != nil {
				r.checkImport(id, line, overtaken)
				overtaken = min(overtaken, r.importedAt(id, s))
			}
		}
	}
}

// checkImport checks one node's import of a block. overtaken is when the node first imported a later one, or never.
func (r *run) checkImport(operator uint32, line record.Slot, overtaken int64) {
	earliest, latest := r.importWindow(operator, *line.CameMS, r.unhanded.importedAt(operator, line.Slot) != r.importedAt(operator, line.Slot))
	if !line.Orphaned() { // a later block brings this one along
		earliest = min(earliest, overtaken)
		latest = min(latest, overtaken)
	}
	end := r.cluster.StartMS(r.endSlot())
	switch at := r.importedAt(operator, line.Slot); {
	case at >= end && (latest >= end || line.Orphaned() && latest >= overtaken):
		// The run ended first, or the node passed over the orphan.
	case at == never:
		r.find(KeysAndRecord, "The record lacks operator %d's import of slot %d.", operator, line.Slot)
	case at > overtaken:
		r.find(KeysAndRecord, "Operator %d's node imported slot %d after a later block.", operator, line.Slot)
	case at < earliest || at > latest:
		r.find(KeysAndRecord, "Operator %d's node imported slot %d %d ms after it came, not %d to %d.",
			operator, line.Slot, at-*line.CameMS, earliest-*line.CameMS, latest-*line.CameMS)
	}
}

// importWindow returns the earliest and the latest moment at which a node imports a block by itself.
func (r *run) importWindow(operator uint32, cameMS int64, wasHanded bool) (earliest, latest int64) {
	lagged, synced, gossipLag := cameMS, cameMS, int64(0)
	for _, f := range r.faults[operator].At(cameMS) {
		switch f.Do {
		case scenario.LateBlock:
			lagged += f.LagMS
		case scenario.LateGossip:
			gossipLag += f.LagMS
		case scenario.Syncing:
			synced = max(synced, f.ToMS)
		}
	}
	earliest = lagged + gossipLag
	if wasHanded {
		earliest = min(earliest, max(lagged, cameMS+scenario.HandedImportMS))
	}
	return max(earliest, synced), max(lagged+gossipLag+r.scenario.ImportSpreadMS, synced)
}
