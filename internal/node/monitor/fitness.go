package monitor

import (
	"slices"

	"github.com/splitkey/splitkey/internal/base/p2p"
	"github.com/splitkey/splitkey/internal/base/txmss"
	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/eth/beacon"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/node/absences"
	"github.com/splitkey/splitkey/internal/node/keymanager"
	"github.com/splitkey/splitkey/internal/node/profiles"
)

// This file works out what we tell our peers of ourselves.

// Fitness returns what the peers need to know of us for their own advice. Our last vote shows them none of it.
// It is called in every slot, on a snapshot that has only the facts of the halts and of the lines below.
func (s Snapshot) Fitness() profiles.Fitness {
	r := &review{Snapshot: s}
	r.runChecks(halt)
	f := profiles.Fitness{LacksShares: s.lacksShares(), Unlinked: map[cluster.OperatorID][]cluster.OperatorID{}}
	f.Sound = !r.halted() && !f.LacksShares && !r.mayFailUnseen() &&
		!s.nodesHang() && s.Fenced+s.Uncleared == 0 && s.Stopping == "" && !s.awaitsLeaves()
	if head := s.head(); f.Sound && head+trailingSlots <= s.Slot {
		f.BlocklessFrom = head + 1
	}
	f.Carriers = NeededCarriers(s.Carriers, s.Absences)
	if s.Cluster == nil || len(s.Links.Unlinked) == 0 {
		return f
	}
	for _, v := range s.Cluster.Validators() {
		for _, cut := range v.Operators {
			if !slices.Contains(s.Links.Unlinked, p2p.ID(cut)) {
				continue
			}
			for _, told := range v.Operators {
				if at, found := slices.BinarySearch(f.Unlinked[told], cut); !found && told != cut {
					f.Unlinked[told] = slices.Insert(f.Unlinked[told], at, cut)
				}
			}
		}
	}
	return f
}

// trailingSlots is how far a peer's head is behind ours when we no longer count on it. One block may be on its way.
// The peer cannot tell such a head from empty slots, and so names it.
const trailingSlots = 2

// head returns the latest of our usable nodes.
func (s Snapshot) head() (head duty.Slot) {
	for _, node := range s.Beacons {
		if node.Usable() {
			head = max(head, node.Head)
		}
	}
	return head
}

// NeededCarriers takes the carriers of each detour, and returns those without which one has none that stays.
func NeededCarriers(detours [][]p2p.ID, claims absences.Words) (needed map[cluster.OperatorID]bool) {
	for _, ways := range detours {
		staying := slices.DeleteFunc(slices.Clone(ways), func(id p2p.ID) bool { return claims[cluster.OperatorID(id)].MayLeave() })
		if len(staying) == 1 {
			ways = staying
		}
		if len(staying) > 1 {
			continue
		}
		if needed == nil {
			needed = map[cluster.OperatorID]bool{}
		}
		for _, id := range ways {
			needed[cluster.OperatorID(id)] = true
		}
	}
	return needed
}

// mostEmptySlots is how old our head may be for peers to count on us. A longer run of empty slots is rare, and passes.
const mostEmptySlots = 4

// mayFailUnseen finds what our votes do not show. Without its pool's log, an operator cannot know which shares it lacks.
func (r *review) mayFailUnseen() bool {
	follows := func(node beacon.Health) bool { return node.Usable() && node.Head+mostEmptySlots >= r.Slot }
	concerns := slices.Concat(oldHead(r), poolLogUnread(r), executionBehind(r),
		runsTwice(r), tpmUnreachable(r), someDutiesUnknown(r), listMissing(r), unknownForkNext(r))
	return r.EndingShares > 0 || r.DiskFull || !slices.ContainsFunc(r.Beacons, follows) ||
		r.Tracker.IsRebuffed(r.epoch()) || len(concerns) > 0
}

// IzarEpoch returns the first epoch from now on that is under Izar, if that comes within a period of leaves.
func (s Snapshot) IzarEpoch() (_ duty.Epoch, isNear bool) {
	for epoch := s.epoch(); epoch <= s.epoch()+txmss.PeriodEpochs; epoch++ {
		if s.Chain.RulesIn(epoch).HashBased {
			return epoch, true
		}
	}
	return 0, false
}

// awaitsLeaves reports whether we lack a part of a leanXMSS key, or it has no leaf for a block that was born after our start.
func (s Snapshot) awaitsLeaves() bool {
	if s.Cluster == nil || s.Chain == nil {
		return false
	}
	_, isNear := s.IzarEpoch()
	return isNear && slices.ContainsFunc(s.IzarKeys, keymanager.IzarTrouble.IsOurLack) || s.nextLeaves() > 0
}

// nextLeaves returns the epoch from which each leanXMSS key has a leaf for a block that is younger than our start and our seat.
// It is 0 if none waits for one, as when we have regained the older leaves.
func (s Snapshot) nextLeaves() (from duty.Epoch) {
	epoch, isNear := s.IzarEpoch()
	if !isNear || s.Cluster == nil || s.StartSlot == 0 || s.HasEachLane {
		return 0
	}
	for _, v := range s.Cluster.Validators() {
		if v.Izar == nil {
			continue
		}
		_, born, err := v.Izar.Layout.LaneLeaf(txmss.BlockLane, uint64(epoch))
		if err == nil && (s.Chain.FirstSlot(duty.Epoch(born)) <= s.StartSlot || duty.Epoch(born) < v.LowWatermark.Target) {
			from = max(from, duty.Epoch(born)+txmss.PeriodEpochs)
		}
	}
	return from
}

func izarLeavesAwaited(r *review) []Concern {
	const fix = "Wait: with all other members running, that takes an epoch. If another restarts meanwhile, blocks or bids can be lost."
	from := r.nextLeaves()
	return when(from > 0, fix,
		"under Izar it lacks leaves for blocks or their bids, until all other members have confirmed those or epoch %d begins", from)
}
