package outcome

import (
	"github.com/splitkey/splitkey/internal/cluster"
	"github.com/splitkey/splitkey/internal/duty"
	"github.com/splitkey/splitkey/internal/engine"
)

// termEpochs is how long one generation of records is added to. Two are kept: on Ethereum, the last 3 to 7 hours.
const termEpochs = 32

// register holds the peers' records. Only attestations count for absence, since in their first round every sound member
// speaks unasked: in a round with a leader, a lying one can make an honest member look silent.
type register struct {
	term      duty.Epoch
	now, past map[sitting]mark
}

// sitting keeps pools apart, so that none can spoil an operator's name with another, or learn of the other's seats.
type sitting struct {
	pool [32]byte
	peer cluster.OperatorID
}

type mark struct {
	Record
	latest Conduct
	slot   duty.Slot // of that
}

// Standing is a peer's record, and how it does now: as in its last attestation, unless its record holds a lie.
type Standing struct {
	Conduct Conduct `json:"conduct"`
	Record
}

func (r *register) turnTo(epoch duty.Epoch) {
	if term := epoch / termEpochs; r.now == nil || term != r.term {
		r.term, r.past, r.now = term, r.now, map[sitting]mark{}
	}
}

// Caught puts a lie on a peer's record.
func (b *Book) Caught(lie engine.Caught) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.peers.turnTo(b.chain.EpochOf(lie.Slot))
	key := sitting{lie.Pool, lie.Liar}
	m := b.peers.now[key]
	m.Lies++
	b.peers.now[key] = m
	b.totals.Conducts[Lying]++
}

func (r *register) add(e *entry, epoch duty.Epoch) {
	r.turnTo(epoch)
	if !e.attests() || !e.tookPart() || e.alone() { // to hear nobody says more of us than of them
		return
	}
	for _, member := range e.Trace.Members {
		conduct, key := e.conduct(member), sitting{e.Pool, member.ID}
		if member.ID == e.self {
			continue
		}
		m := r.now[key]
		m.Record = m.plus(Record{Duties: 1, Absent: one(conduct == Absent), Late: one(conduct == Late)})
		// A slow disk shows only to a collector, so only there does a late member clear its name.
		if m.latest != Late || conduct != Present || e.awaitedPartials() {
			m.latest, m.slot = conduct, e.Duty.Slot
		}
		r.now[key] = m
	}
}

func one(b bool) int {
	if b {
		return 1
	}
	return 0
}

func (r Record) plus(o Record) Record {
	return Record{r.Duties + o.Duties, r.Absent + o.Absent, r.Late + o.Late, r.Lies + o.Lies}
}

// Peers returns how each peer has done in the duties of one pool, or with nil, of all.
func (b *Book) Peers(pool *[32]byte) map[cluster.OperatorID]Standing {
	b.mu.Lock()
	defer b.mu.Unlock()
	standings, newest := map[cluster.OperatorID]Standing{}, map[cluster.OperatorID]duty.Slot{}
	for _, marks := range []map[sitting]mark{b.peers.past, b.peers.now} {
		for key, m := range marks {
			if pool != nil && key.pool != *pool {
				continue
			}
			s := standings[key.peer]
			if s.Record = s.plus(m.Record); s.Lies > 0 {
				s.Conduct = Lying
			} else if m.slot >= newest[key.peer] {
				s.Conduct, newest[key.peer] = m.latest, m.slot
			}
			standings[key.peer] = s
		}
	}
	return standings
}
