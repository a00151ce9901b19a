package monitor

import (
	"fmt"
	"iter"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/splitkey/splitkey/internal/base/p2p"
	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/node/tracker"
)

// This file judges whether the other members can carry each validator without us. That takes evidence for the very
// validator, and for the shares that it signs with during the absence.

// signer is a committee of ours that may sign for a validator.
type signer struct {
	key     tbls.PublicKey
	members []cluster.OperatorID
	// attesting has the shares, if their attestations show who holds one. For any other, the members' word must do.
	attesting *cluster.Validator
}

// signers yields each committee of ours that may sign from now until an epoch: outgoing, present, or still to come.
// One is left out only if another surely has its validator in all that time, or if that has exited and has no sync seat.
func (s Snapshot) signers(until duty.Epoch) iter.Seq[signer] {
	return func(yield func(signer) bool) {
		for _, v := range s.Cluster.Validators() {
			first, status := max(s.epoch(), v.LowWatermark.Target), s.statuses[v.Index]
			if first > until || s.Cluster.During(v.Index, first) != v || status.Exited() && !s.SyncSeats[v.Index] {
				continue
			}
			c := signer{key: v.PublicKey, members: v.Operators}
			if status == "" || status.Active() {
				c.attesting = v
			}
			if !yield(c) {
				return
			}
		}
		if s.Coming == nil {
			return
		}
		for key, committees := range s.Coming() {
			for _, members := range committees {
				if !yield(signer{key: key, members: members}) {
					return
				}
			}
		}
	}
}

// missingLink is two members of which one says that it has no link to the other. The lower id is first.
type missingLink [2]cluster.OperatorID

// reliance gathers the validators that may need us.
type reliance struct {
	needUs, reserved, unproven map[tbls.PublicKey]bool
	failing                    map[p2p.ID]bool             // the peers that make the first sort need us
	leaving                    map[cluster.OperatorID]bool // those that may leave, and so make the second sort need us
	missing                    map[missingLink]bool        // in the committees of the third
}

func (r *review) weighPeers(a *StopAdvice, absence time.Duration) {
	found := r.findReliance(absence)
	failing := r.peersWhere(Peer.Failing)
	switch {
	case len(found.needUs) > 0:
		a.against("%s stop without us. Wait for these peers: %s.",
			counted(len(found.needUs), "validator would", "validators would"),
			r.nameAll(slices.Sorted(maps.Keys(found.failing))))
	case len(failing) > 0 && r.Cluster == nil:
		a.against("It is not known which validators need us. Wait for these peers: %s.", r.nameAll(failing))
	case len(failing) > 0 && len(found.unproven)+len(found.reserved) == 0:
		a.note("These peers are failing, but no validator needs us for that: %s.", r.nameAll(failing))
	}
	r.weighReservations(a, found)
	if len(found.unproven) > 0 {
		a.against("It is not known whether %s would go on without us: we have not seen enough other members attest "+
			"with those shares of late. Ask again after the next attestation with them, as a rule within two epochs.",
			counted(len(found.unproven), "validator", "validators"))
		r.explainDoubts(a, found)
	}
}

func (r *review) explainDoubts(a *StopAdvice, found reliance) {
	if lacking := r.peersWhere(Peer.lacksShares); len(lacking) > 0 {
		a.note("These peers say that they lack some shares, and count for no validator until the pool has "+
			"refreshed those: %s.", r.nameAll(lacking))
	}
	if unsound := r.peersWhere(Peer.isOtherwiseUnsound); len(unsound) > 0 {
		a.note("These peers cannot be counted on by their own word, or run a release too old to give it: %s. "+
			"Their own `splitkey status` says more.", r.nameAll(unsound))
	}
	if trailing := r.peersWhere(r.trails); len(trailing) > 0 {
		a.note("The beacon nodes of these peers lack blocks that ours has: %s.", r.nameAll(trailing))
	}
	var links []string
	for link := range found.missing {
		links = append(links, fmt.Sprintf("%s and %s", r.nameOf(link[0]), r.nameOf(link[1])))
	}
	if slices.Sort(links); len(links) > 0 {
		a.note("These members have no link to each other, as one of each two says: %s.", firstFew(links))
	}
}

func (p Peer) lacksShares() bool        { return p.Profile != nil && p.Profile.LacksShares }
func (p Peer) isSound() bool            { return p.Profile != nil && p.Profile.Sound }
func (p Peer) isOtherwiseUnsound() bool { return p.Linked && !p.isSound() && !p.lacksShares() }

// needsCarrier goes by the peer's answer to our claim, and by its profile, which may be a slot old.
func (r *review) needsCarrier(p Peer) bool {
	return r.Absences[p.ID].Needed || p.Linked && p.Profile != nil && p.Profile.NeedsCarrier
}

// trails reports whether a peer has said that its head is one which ours has left behind.
func (r *review) trails(p Peer) bool {
	return p.Profile != nil && p.Profile.BlocklessFrom > 0 && p.Profile.BlocklessFrom-1+trailingSlots <= r.head()
}

// weighForwarding objects even if we have no seat. We cannot see which validators need those links.
func (r *review) weighForwarding(a *StopAdvice) {
	if len(r.Reach.Dependents) > 0 {
		a.against("These operators link to others through us, and do not say that they have another forwarder that stays: %s. "+
			"Their validators could stop. Wait for another operator that can be called, or for the end of its own absence.",
			strings.Join(r.Reach.Dependents, ", "))
	}
	if detoured := r.peersWhere(r.needsCarrier); len(detoured) > 0 {
		a.against("These peers have lost their route to a fellow, and say that no other operator that stays carries that link: %s. "+
			"Their validators could stop. Have them mend their routes.", r.nameAll(detoured))
	}
}

// findReliance makes no exception for a validator that has stopped already. Its members may only be cut off from us,
// and be asking too.
func (r *review) findReliance(absence time.Duration) reliance {
	found := reliance{
		needUs: map[tbls.PublicKey]bool{}, reserved: map[tbls.PublicKey]bool{}, unproven: map[tbls.PublicKey]bool{},
		failing: map[p2p.ID]bool{}, leaving: map[cluster.OperatorID]bool{}, missing: map[missingLink]bool{},
	}
	if r.Cluster == nil {
		return found
	}
	peers := map[cluster.OperatorID]Peer{}
	for _, p := range r.peers {
		peers[p.ID] = p
	}
	last, _ := r.Chain.SlotAt(r.Now.Add(absence))
	for c := range r.signers(r.Chain.EpochOf(last + 1)) {
		failing, leaving, sound := r.weighMembers(c, peers)
		missing, f := missingLinks(sound, peers), cluster.Tolerated(len(c.members))
		spare := len(sound) - (len(c.members) - f)
		switch {
		case canCover(missing, spare):
		case len(failing) >= f:
			found.needUs[c.key] = true
			for _, id := range failing {
				found.failing[p2p.ID(id)] = true
			}
		case len(leaving) == 0:
			found.unproven[c.key] = true
			for _, link := range missing {
				found.missing[link] = true
			}
		default:
			found.reserved[c.key] = true
			for _, id := range leaving {
				found.leaving[id] = true
			}
		}
	}
	return found
}

// weighMembers sorts out the other members. Those that it does not return have yet to show that they can be counted on.
func (r *review) weighMembers(c signer, peers map[cluster.OperatorID]Peer) (failing, leaving, sound []cluster.OperatorID) {
	var seen tracker.Sighting
	var sighted bool
	if c.attesting != nil {
		seen, sighted = r.sighting(c.attesting)
	}
	for _, id := range c.members {
		switch peer := peers[id]; {
		case id == r.Operator:
		case peer.Failing(), seen.Shuns(id):
			failing = append(failing, id)
		case r.Absences[id].MayLeave():
			leaving = append(leaving, id)
		case !peer.isSound(), r.trails(peer):
		case c.attesting == nil, sighted && !seen.Missed(id) && !r.Tracker.LinkedSince(seen, id):
			sound = append(sound, id)
		}
	}
	return failing, leaving, sound
}

// missingLinks takes members that have a profile.
func missingLinks(members []cluster.OperatorID, peers map[cluster.OperatorID]Peer) (missing []missingLink) {
	for i, a := range members {
		for _, b := range members[:i] {
			if slices.Contains(peers[a].Profile.Unlinked, b) || slices.Contains(peers[b].Profile.Unlinked, a) {
				missing = append(missing, missingLink{min(a, b), max(a, b)})
			}
		}
	}
	return missing
}

// canCover reports whether no link is missing once so many members are left out. So one member that refuses several links
// counts once.
func canCover(missing []missingLink, spare int) bool {
	if spare < 0 || len(missing) == 0 {
		return spare >= 0
	}
	return slices.ContainsFunc(missing[0][:], func(id cluster.OperatorID) bool {
		return canCover(slices.DeleteFunc(slices.Clone(missing), func(l missingLink) bool { return l[0] == id || l[1] == id }), spare-1)
	})
}
