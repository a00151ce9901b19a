package operator

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/splitkey/splitkey/internal/bls"
	"github.com/splitkey/splitkey/internal/cluster"
	"github.com/splitkey/splitkey/internal/deed"
	"github.com/splitkey/splitkey/internal/duty"
	"github.com/splitkey/splitkey/internal/engine"
	"github.com/splitkey/splitkey/internal/ledger"
	"github.com/splitkey/splitkey/internal/mesh"
	"github.com/splitkey/splitkey/internal/parley"
	"github.com/splitkey/splitkey/internal/slashing"
)

// Send implements desk.Host.
func (o *operator) Send(to cluster.OperatorID, frame []byte) {
	o.peerList.mu.Lock() // the links may be opening
	links := o.links
	o.peerList.mu.Unlock()
	links.Send(mesh.ID(to), frame)
}

// Meet implements desk.Host.
func (o *operator) Meet(cards []deed.Card) (leave func()) {
	l := &o.peerList
	l.mu.Lock()
	defer l.mu.Unlock()
	l.ceremonies = append(l.ceremonies, &cards)
	o.relink()
	return func() {
		l.mu.Lock()
		defer l.mu.Unlock()
		l.load(o.ledger.Contents()) // a peer that the ceremony has just seated must not lose its link meanwhile
		l.ceremonies = slices.DeleteFunc(l.ceremonies, func(m *[]deed.Card) bool { return m == &cards })
		o.relink()
	}
}

// Chain implements desk.Host.
func (o *operator) Chain() *duty.Chain {
	if d := o.driver.Load(); d != nil {
		return d.chain
	}
	return nil
}

// Now implements desk.Host.
func (o *operator) Now() time.Time { return o.seams.Now() }

// Cap implements desk.Host. It never cuts the current epoch short.
func (o *operator) Cap(key bls.PublicKey, generation uint32, asked slashing.Floor) (slashing.Floor, error) {
	d := o.driver.Load()
	if d == nil {
		return slashing.Floor{}, errors.New("this operator has not reached its beacon node yet, so it cannot say what it may have signed")
	}
	v := o.ledger.Contents().Validators[key]
	i := slices.IndexFunc(v.Seats, func(s ledger.Seat) bool { return s.Generation == generation && s.Share != nil })
	if i < 0 {
		return slashing.Floor{}, fmt.Errorf("we hold no share of generation %d of %v", generation, key)
	}
	// Once the engine has taken a second event it is done with the first, and has fenced off any pause or jump of the clock.
	o.post(engine.Tick{})
	o.post(engine.Tick{})
	slot, _ := d.chain.SlotAt(o.Now())
	asked.Target = max(asked.Target, d.chain.EpochOf(slot)+1)
	term := v.Seats[i].Term(v.Index)
	return d.guard.Cap(&term, asked), nil
}

// Testify implements desk.Host.
func (o *operator) Testify(pool deed.Key) map[cluster.OperatorID]parley.Testimony {
	seen := map[cluster.OperatorID]parley.Testimony{}
	for id, s := range o.outcomes().Peers((*[32]byte)(&pool)) {
		seen[id] = parley.Testimony{Duties: uint32(s.Duties), Absent: uint32(s.Absent), Late: uint32(s.Late), Lies: uint32(s.Lies)}
	}
	return seen
}
