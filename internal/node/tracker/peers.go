package tracker

import (
	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/core/engine"
	"github.com/splitkey/splitkey/internal/eth/duty"
)

// periodEpochs is how long one set of records is added to. Two are kept: on Ethereum, the last 3 to 7 hours.
const periodEpochs = 32

// peerRecords holds how the peers have done. Only attestations count for absence, since in their first round every sound member
// speaks unasked: in a round with a leader, a lying one can make an honest member look silent.
type peerRecords struct {
	period    duty.Epoch
	now, past map[poolPeer]peerRecord
}

// poolPeer keeps pools apart, so that none can spoil an operator's name with another, or learn of the other's seats.
type poolPeer struct {
	pool [32]byte
	peer cluster.OperatorID
}

type peerRecord struct {
	ConductCounts
	latest Conduct
	slot   duty.Slot // of the latest conduct
}

// PeerConduct is a peer's record, and how it does now: as in its last attestation, unless its record holds a lie.
type PeerConduct struct {
	Conduct Conduct `json:"conduct"`
	ConductCounts
}

// turnTo begins a new period, if the epoch is in one.
func (r *peerRecords) turnTo(epoch duty.Epoch) {
	if period := epoch / periodEpochs; r.now == nil || period != r.period {
		r.period, r.past, r.now = period, r.now, map[poolPeer]peerRecord{}
	}
}

// Caught puts a lie on a peer's record.
func (b *Tracker) Caught(lie engine.Caught) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.peers.turnTo(b.chain.EpochOf(lie.Slot))
	key := poolPeer{lie.Pool, lie.Peer}
	rec := b.peers.now[key]
	rec.Lies++
	b.peers.now[key] = rec
	b.totals.Conducts[Lying]++
}

func (r *peerRecords) add(e *entry, epoch duty.Epoch) {
	r.turnTo(epoch)
	if !e.attests() || !e.tookPart() || e.alone() { // to hear nobody says more of us than of them
		return
	}
	for _, member := range e.Trace.Members {
		conduct, key := e.conduct(member), poolPeer{e.Pool, member.ID}
		if member.ID == e.self {
			continue
		}
		rec := r.now[key]
		rec.Duties++
		switch conduct {
		case Absent:
			rec.Absent++
		case Late:
			rec.Late++
		}
		// A slow disk shows only to a collector, so only there does a late member clear its name.
		if rec.latest != Late || conduct != Present || e.awaitedPartials() {
			rec.latest, rec.slot = conduct, e.Duty.Slot
		}
		r.now[key] = rec
	}
}

func (r ConductCounts) plus(o ConductCounts) ConductCounts {
	return ConductCounts{r.Duties + o.Duties, r.Absent + o.Absent, r.Late + o.Late, r.Lies + o.Lies}
}

// Peers returns how each peer has done in the duties of one pool, or with nil, of all.
func (b *Tracker) Peers(pool *[32]byte) map[cluster.OperatorID]PeerConduct {
	b.mu.Lock()
	defer b.mu.Unlock()
	standings, newest := map[cluster.OperatorID]PeerConduct{}, map[cluster.OperatorID]duty.Slot{}
	for _, records := range []map[poolPeer]peerRecord{b.peers.past, b.peers.now} {
		for key, rec := range records {
			if pool != nil && key.pool != *pool {
				continue
			}
			s := standings[key.peer]
			s.ConductCounts = s.plus(rec.ConductCounts)
			if s.Lies > 0 {
				s.Conduct = Lying
			} else if rec.slot >= newest[key.peer] {
				s.Conduct, newest[key.peer] = rec.latest, rec.slot
			}
			standings[key.peer] = s
		}
	}
	return standings
}
