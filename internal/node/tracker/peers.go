package tracker

import (
	"maps"
	"time"

	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/core/engine"
	"github.com/splitkey/splitkey/internal/eth/duty"
)

// periodEpochs is how long one set of counts is added to. Two sets are kept: on Ethereum, the last 3 to 7 hours.
const periodEpochs = 32

// lateEpochs is how long we hold one late partial against a peer that votes promptly, if we collect none of its partials
// meanwhile. By then a disk that is still slow has shown in the peer's own profile. A pool hears of it until we have collected one.
const lateEpochs = 2

// peerHistory holds how the peers have done. Only attestations count for absence, because every healthy member speaks unasked
// in an attestation's first round. In a round with a leader, a Byzantine leader can make an honest member look silent.
type peerHistory struct {
	chain     *duty.Chain
	period    duty.Epoch
	now, past map[poolPeer]peerCounts
	epoch     duty.Epoch // of the last duty
	streaks   map[poolPeer]streak
	served    map[cluster.OperatorID]*duty.ByIndex[shortEpoch] // of the last attestation that a peer did for a validator
	sightings duty.ByIndex[duty.Slot]                          // of each validator's last one
	lapses    map[duty.ValidatorIndex][]lapse                  // in those, if there were any
	anyAbsent bool                                             // false only if no peer's present conduct is Absent
	anyLies   bool                                             // since the start
	done      map[cluster.OperatorID]int                       // attestations with us, since the start
	linkedAt  map[cluster.OperatorID]time.Time                 // when a peer's last link came up
}

func newPeerHistory(chain *duty.Chain) peerHistory {
	return peerHistory{
		chain: chain, served: map[cluster.OperatorID]*duty.ByIndex[shortEpoch]{},
		lapses: map[duty.ValidatorIndex][]lapse{}, done: map[cluster.OperatorID]int{},
	}
}

// shortEpoch is enough for an epoch that is forgotten within two periods. There is one for each peer of each seat.
type shortEpoch uint16

// streak has the epochs of the first and the last attestation that a peer has failed since it last did one.
type streak struct {
	first, last duty.Epoch
	hadShare    bool // it had done the attestation before one of those, for the same validator
}

// long reports whether the streak spans a whole epoch, in which each of the shared validators has attested.
func (s streak) long(present duty.Epoch) bool { return s.last > s.first && present > s.first+1 }

func (h *peerHistory) extendStreak(key poolPeer, validator duty.ValidatorIndex, conduct Conduct) {
	seats := h.served[key.peer]
	if seats == nil {
		seats = new(duty.ByIndex[shortEpoch])
		h.served[key.peer] = seats
	}
	if conduct != Absent && conduct != Late {
		seats.Set(validator, shortEpoch(h.epoch))
		delete(h.streaks, key)
		return
	}
	s, begun := h.streaks[key]
	if !begun {
		s.first = h.epoch
	}
	s.last = h.epoch
	last, served := seats.Get(validator)
	s.hadShare = s.hadShare || served && last+1 == shortEpoch(h.epoch)
	if h.streaks == nil {
		h.streaks = map[poolPeer]streak{}
	}
	h.streaks[key] = s
}

// poolPeer keeps each pool's counts apart. So no pool can spoil an operator's name with another pool, or learn of that pool's seats.
type poolPeer struct {
	pool [32]byte
	peer cluster.OperatorID
}

type peerCounts struct {
	ConductCounts
	latest Conduct
	slot   duty.Slot // of the latest conduct
	// recovered says that it is Late only by a duty of lateEpochs ago or more, and has voted promptly since.
	recovered bool
}

// PeerConduct is a peer's counts and its present conduct.
// The conduct is Lying if the counts hold a lie, and otherwise that of the peer's last attestation.
type PeerConduct struct {
	Conduct Conduct `json:"conduct"`
	ConductCounts
}

// turnTo begins a new period, if the epoch is in one.
func (h *peerHistory) turnTo(epoch duty.Epoch) {
	if period := epoch / periodEpochs; h.now == nil || period != h.period {
		h.period, h.past, h.now = period, h.now, map[poolPeer]peerCounts{}
		h.anyAbsent = true // a lie that is now forgotten may have hidden an absence
		maps.DeleteFunc(h.streaks, func(key poolPeer, _ streak) bool { return h.past[key].Duties == 0 })
		for _, seats := range h.served {
			seats.DeleteFunc(func(_ duty.ValidatorIndex, last shortEpoch) bool { return shortEpoch(epoch)-last > 1 })
		}
		h.sightings.DeleteFunc(func(index duty.ValidatorIndex, s duty.Slot) bool {
			isStale := h.chain.EpochOf(s)+1 < epoch
			if isStale {
				delete(h.lapses, index)
			}
			return isStale
		})
	}
}

// Caught counts a lie against a peer.
func (t *Tracker) Caught(lie engine.Caught) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.peers.turnTo(t.chain.EpochOf(lie.Slot))
	key := poolPeer{lie.Pool, lie.Peer}
	counts := t.peers.now[key]
	counts.Lies++
	t.peers.anyLies = true
	t.peers.now[key] = counts
	t.totals.Conducts[Lying]++
}

func (h *peerHistory) add(e *entry, epoch duty.Epoch) {
	h.turnTo(epoch)
	h.epoch = epoch
	if !e.attests() || !e.tookPart() {
		return
	}
	if e.alone() { // the fault is more likely ours than theirs, so we know nothing of them
		h.sightings.Delete(e.Duty.Validator)
		delete(h.lapses, e.Duty.Validator)
		return
	}
	h.sight(e)
	for _, member := range e.Trace.Members {
		conduct, key := e.conduct(member), poolPeer{e.Pool, member.ID}
		if member.ID == e.self {
			continue
		}
		counts := h.now[key]
		counts.Duties++
		switch conduct {
		case Absent:
			counts.Absent++
			h.anyAbsent = true
		case Late:
			counts.Late++
		}
		// A slow disk shows only to a collector. So a late member counts as prompt again only in a duty that we collected.
		if counts.latest != Late || conduct != Present || e.awaitedPartials() {
			counts.latest, counts.slot = conduct, e.Duty.Slot
		}
		counts.recovered = counts.latest == Late && epoch >= h.chain.EpochOf(counts.slot)+lateEpochs
		h.now[key] = counts
		h.extendStreak(key, e.Duty.Validator, counts.latest)
	}
}

func (r ConductCounts) plus(o ConductCounts) ConductCounts {
	return ConductCounts{r.Duties + o.Duties, r.Absent + o.Absent, r.Late + o.Late, r.Lies + o.Lies}
}

// Peers returns how each peer has done in the duties of one pool, or with nil, of all.
func (t *Tracker) Peers(pool *[32]byte) map[cluster.OperatorID]PeerConduct {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.peers.conducts(pool)
}

// Absentees returns the peers whose conduct in Peers(nil) is Absent, with their counts of absences.
// It is cheap while there are none.
func (t *Tracker) Absentees() map[cluster.OperatorID]int {
	t.mu.Lock()
	defer t.mu.Unlock()
	if !t.peers.anyAbsent {
		return nil
	}
	peers := map[cluster.OperatorID]int{}
	for peer, seen := range t.peers.conducts(nil) {
		if seen.Conduct == Absent {
			peers[peer] = seen.Absent
		}
	}
	t.peers.anyAbsent = len(peers) > 0
	return peers
}

// MayHaveAbsentees is false only if Absentees would return none. It is always cheap.
func (t *Tracker) MayHaveAbsentees() bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.peers.anyAbsent
}

// Lies returns the lies that Peers counts in one pool, for each peer that has any.
func (t *Tracker) Lies(pool [32]byte) map[cluster.OperatorID]uint32 {
	t.mu.Lock()
	defer t.mu.Unlock()
	if !t.peers.anyLies {
		return nil
	}
	lies := map[cluster.OperatorID]uint32{}
	for _, period := range []map[poolPeer]peerCounts{t.peers.past, t.peers.now} {
		for key, counts := range period {
			if counts.Lies > 0 && key.pool == pool {
				lies[key.peer] += uint32(counts.Lies)
			}
		}
	}
	return lies
}

func (h *peerHistory) conducts(pool *[32]byte) map[cluster.OperatorID]PeerConduct {
	conducts, newest := make(map[cluster.OperatorID]PeerConduct, len(h.now)), make(map[cluster.OperatorID]duty.Slot, len(h.now))
	for _, period := range []map[poolPeer]peerCounts{h.past, h.now} {
		for key, counts := range period {
			if pool != nil && key.pool != *pool {
				continue
			}
			s := conducts[key.peer]
			s.ConductCounts = s.plus(counts.ConductCounts)
			if s.Lies > 0 {
				s.Conduct = Lying
			} else if counts.slot >= newest[key.peer] {
				s.Conduct, newest[key.peer] = counts.latest, counts.slot
				if counts.recovered && pool == nil {
					s.Conduct = Present
				}
			}
			conducts[key.peer] = s
		}
	}
	return conducts
}

// LongAbsent reports whether a missing share cannot explain a peer's present absence. It has been absent or late in all of
// a pool's attestations with us for a whole epoch, or since one of a validator for which it attested an epoch before.
func (t *Tracker) LongAbsent(pool [32]byte, peer cluster.OperatorID) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	s := t.peers.streaks[poolPeer{pool, peer}]
	return s.hadShare || s.long(t.peers.epoch)
}
