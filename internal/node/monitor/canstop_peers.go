package monitor

import (
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/splitkey/splitkey/internal/base/p2p"
	"github.com/splitkey/splitkey/internal/base/txmss"
	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/core/engine"
	"github.com/splitkey/splitkey/internal/eth/beacon"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/node/keymanager"
	"github.com/splitkey/splitkey/internal/node/profiles"
)

// This file judges whether the other members can carry each validator without us. That takes evidence for the very
// validator, and for the shares that it signs with during the absence.

// reliance gathers the validators that may need us.
type reliance struct {
	needUs, reserved, unproven map[duty.ValidatorIndex]bool
	failing                    map[p2p.ID]bool             // the peers that make the first sort need us
	leaving                    map[cluster.OperatorID]bool // those that may leave, and so make the second sort need us
}

func (r *review) weighPeers(a *StopAdvice, upcoming engine.Upcoming, absence time.Duration) {
	found := r.findReliance(upcoming, absence)
	failing := r.peersWhere(Peer.Failing)
	switch {
	case len(found.needUs) > 0:
		a.against("%s stop without us. Wait for these peers: %s.",
			counted(len(found.needUs), "validator would", "validators would"),
			r.nameAll(slices.Sorted(maps.Keys(found.failing))))
	case len(failing) > 0 && r.Cluster == nil:
		a.against("It is not known which validators need us. Wait for these peers: %s.", r.nameAll(failing))
	case len(failing) > 0 && len(found.unproven)+len(found.reserved) == 0:
		a.note("These peers are failing, but no validator that signs now needs us for that: %s.", r.nameAll(failing))
	}
	r.weighReservations(a, found)
	if len(found.unproven) > 0 {
		a.against("It is not known whether %s would go on without us: we have not seen enough other members attest "+
			"with those shares of late. Ask again after the next attestation with them, as a rule within two epochs.",
			counted(len(found.unproven), "validator", "validators"))
		if lacking := r.peersWhere(Peer.lacksShares); len(lacking) > 0 {
			a.note("These peers say that they lack some shares, and count for no validator until the pool has "+
				"refreshed those: %s.", r.nameAll(lacking))
		}
		if unsound := r.peersWhere(Peer.isOtherwiseUnsound); len(unsound) > 0 {
			a.note("These peers cannot be counted on by their own word, or run a release too old to give it: %s. "+
				"Their own `splitkey status` says more.", r.nameAll(unsound))
		}
	}
}

func (p Peer) lacksShares() bool        { return p.Profile != nil && p.Profile.LacksShares }
func (p Peer) isSound() bool            { return p.Profile != nil && p.Profile.Sound }
func (p Peer) isOtherwiseUnsound() bool { return p.Linked && !p.isSound() && !p.lacksShares() }

// Fitness returns what the peers need to know of us for their own advice. Our last vote shows them none of it.
// It is called in every slot, on a snapshot that has only the facts of the halts and of the lines below.
func (s Snapshot) Fitness() profiles.Fitness {
	r := &review{Snapshot: s}
	r.runChecks(halt)
	f := profiles.Fitness{LacksShares: s.lacksShares(), Unlinked: map[cluster.OperatorID][]cluster.OperatorID{}}
	f.Sound = !r.halted() && !f.LacksShares && !r.mayFailUnseen() &&
		!s.nodesHang() && s.Fenced+s.Uncleared == 0 && s.Stopping == "" && !s.awaitsLeaves()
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

// weighForwarding objects even if we have no seat. We cannot see which validators need those links.
func (r *review) weighForwarding(a *StopAdvice) {
	if len(r.Reach.Dependents) > 0 {
		a.against("These operators link to others through us, and do not say that they have another forwarder that stays: %s. "+
			"Their validators could stop. Wait for another operator that can be called, or for the end of its own absence.",
			strings.Join(r.Reach.Dependents, ", "))
	}
}

func (r *review) findReliance(upcoming engine.Upcoming, absence time.Duration) reliance {
	found := reliance{
		needUs: map[duty.ValidatorIndex]bool{}, reserved: map[duty.ValidatorIndex]bool{}, unproven: map[duty.ValidatorIndex]bool{},
		failing: map[p2p.ID]bool{}, leaving: map[cluster.OperatorID]bool{},
	}
	if r.Cluster == nil {
		return found
	}
	peers := map[cluster.OperatorID]Peer{}
	for _, p := range r.peers {
		peers[p.ID] = p
	}
	last, _ := r.Chain.SlotAt(r.Now.Add(absence))
	for _, v := range r.Cluster.Validators() {
		first := max(r.epoch(), v.LowWatermark.Target)
		if first > r.Chain.EpochOf(last+1) || r.Cluster.During(v.Index, first) != v || r.statuses[v.Index].Exited() {
			continue // these shares sign nothing while we are away
		}
		gone, failing, leaving, unproven := r.weighMembers(v, peers)
		switch f := v.Committee().F(); {
		case gone > f && !r.halted(): // it stops anyway; but under a halt the peers may only seem to fail
		case len(failing) >= f:
			found.needUs[v.Index] = true
			for _, id := range failing {
				found.failing[p2p.ID(id)] = true
			}
		case upcoming.Inactive[v.Index] && r.Omitted == 0: // it has no duty to lose
		case len(failing)+len(leaving)+unproven < f:
		case len(leaving) > 0:
			found.reserved[v.Index] = true
			for _, id := range leaving {
				found.leaving[id] = true
			}
		default:
			found.unproven[v.Index] = true
		}
	}
	return found
}

// weighMembers sorts out the other members that cannot be counted on for a validator.
// Those that are gone are among the failing, and surely do nothing for this validator.
func (r *review) weighMembers(
	v *cluster.Validator, peers map[cluster.OperatorID]Peer,
) (gone int, failing, leaving []cluster.OperatorID, unproven int) {
	seen, sighted := r.sighting(v)
	isLinkedMember := func(id cluster.OperatorID) bool { return peers[id].Linked && slices.Contains(v.Operators, id) }
	for _, id := range v.Operators {
		switch peer := peers[id]; {
		case id == r.Operator:
		case !peer.Linked, peer.Failing() && seen.Missed(id):
			gone++
			failing = append(failing, id)
		case peer.Failing(), seen.Shuns(id):
			failing = append(failing, id)
		case r.Absences[id].MayLeave():
			leaving = append(leaving, id)
		case !sighted, seen.Missed(id), !peer.isSound(), r.Tracker.LinkedSince(seen, id):
			unproven++
		case slices.ContainsFunc(peer.Profile.Unlinked, isLinkedMember):
			unproven++
		}
	}
	return gone, failing, leaving, unproven
}
