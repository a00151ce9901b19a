package monitor

import (
	"maps"
	"slices"
	"time"

	"github.com/splitkey/splitkey/internal/base/p2p"
	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/core/engine"
	"github.com/splitkey/splitkey/internal/eth/duty"
)

// This file judges whether the other members can carry each validator without us. That takes evidence for the very
// validator, and for the shares that it signs with during the absence.

// reliance gathers the validators that may need us.
type reliance struct {
	needUs, unproven map[duty.ValidatorIndex]bool
	failing          map[p2p.ID]bool // the peers that make the first sort need us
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
	case len(failing) > 0 && len(found.unproven) == 0:
		a.note("These peers are failing, but no validator that signs now needs us for that: %s.", r.nameAll(failing))
	}
	if len(found.unproven) > 0 {
		a.against("It is not known whether %s would go on without us: we have not seen enough other members attest "+
			"with those shares of late. Ask again after the next attestation with them, as a rule within two epochs.",
			counted(len(found.unproven), "validator", "validators"))
		if lacking := r.peersWhere(Peer.lacksShares); len(lacking) > 0 {
			a.note("These peers say that they lack some shares, and count for no validator until the pool has "+
				"refreshed those: %s.", r.nameAll(lacking))
		}
		if mute := r.peersWhere(Peer.hidesShares); len(mute) > 0 {
			a.note("These peers do not say whether they have all their shares, and count for no validator until "+
				"they are upgraded: %s.", r.nameAll(mute))
		}
	}
}

func (p Peer) lacksShares() bool { return p.Profile != nil && p.Profile.LacksShares }
func (p Peer) hasShares() bool   { return p.Profile != nil && p.Profile.HasShares }
func (p Peer) hidesShares() bool { return p.Profile != nil && !p.lacksShares() && !p.hasShares() }

func (r *review) findReliance(upcoming engine.Upcoming, absence time.Duration) reliance {
	found := reliance{map[duty.ValidatorIndex]bool{}, map[duty.ValidatorIndex]bool{}, map[p2p.ID]bool{}}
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
		if first > r.Chain.EpochOf(last+1) || r.Cluster.During(v.Index, first) != v {
			continue // these shares sign nothing while we are away
		}
		gone, failing, unproven := r.weighMembers(v, peers)
		switch f := v.Committee().F(); {
		case gone > f && !r.halted(): // it stops anyway; but under a halt the peers may only seem to fail
		case len(failing) >= f:
			found.needUs[v.Index] = true
			for _, id := range failing {
				found.failing[p2p.ID(id)] = true
			}
		case len(failing)+unproven >= f && (!upcoming.Inactive[v.Index] || r.Omitted > 0):
			found.unproven[v.Index] = true
		}
	}
	return found
}

// weighMembers sorts out the other members that cannot be counted on for a validator.
// Those that are gone are among the failing, and surely do nothing for this validator.
func (r *review) weighMembers(
	v *cluster.Validator, peers map[cluster.OperatorID]Peer,
) (gone int, failing []cluster.OperatorID, unproven int) {
	seen, sighted := r.sighting(v)
	for _, id := range v.Operators {
		switch peer := peers[id]; {
		case id == r.Operator:
		case !peer.Linked, peer.Failing() && seen.Missed(id):
			gone++
			failing = append(failing, id)
		case peer.Failing(), seen.Shuns(id):
			failing = append(failing, id)
		case !sighted, seen.Missed(id), !peer.hasShares(), r.Tracker.LinkedSince(seen, id):
			unproven++
		}
	}
	return gone, failing, unproven
}
