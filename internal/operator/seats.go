package operator

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/splitkey/splitkey/internal/beacon"
	"github.com/splitkey/splitkey/internal/bls"
	"github.com/splitkey/splitkey/internal/cluster"
	"github.com/splitkey/splitkey/internal/duty"
	"github.com/splitkey/splitkey/internal/engine"
	"github.com/splitkey/splitkey/internal/ledger"
	"github.com/splitkey/splitkey/internal/mesh"
	"github.com/splitkey/splitkey/internal/signer"
	"github.com/splitkey/splitkey/internal/slashing"
	"github.com/splitkey/splitkey/internal/upkeep"
	"github.com/splitkey/splitkey/internal/wait"
)

// followLedger keeps the links in step with the ledger, whether or not the engine runs, and passes each change on to the driver.
func (o *operator) followLedger(ctx context.Context) {
	for wait.ForSignal(ctx, o.ledger.Changed()) {
		o.company.mu.Lock()
		o.company.keep(o.ledger.Contents())
		o.relink()
		o.company.mu.Unlock()
		wait.Signal(o.reseat)
	}
}

// takeSeats returns what the ledger lets us sign now, and has the beacon node follow all whose duties may become ours.
func (o *operator) takeSeats() (*cluster.Cluster, signer.Shares) {
	contents := o.ledger.Contents()
	var followed []beacon.Validator
	for key, v := range contents.Validators {
		if v.Indexed && v.Held() {
			followed = append(followed, beacon.Validator{Index: v.Index, PublicKey: key, FeeRecipient: v.Newest().FeeRecipient})
		}
	}
	o.node.SetValidators(followed)
	seats, shares, err := contents.InService()
	if err != nil {
		o.log.Error("some validators are left out; tell their pool", "error", err)
	}
	o.inService.Store(seats)
	return seats, shares
}

// keepSeats hands each change of the ledger to the signer, the engine and the upkeep.
func (d *driver) keepSeats(ctx context.Context, s *signer.Signer) {
	keeper := &upkeep.Keeper{Ledger: d.ledger, Node: d.node, Chain: d.chain, Now: d.seams.Now, Log: d.log, Trouble: d.Trouble}
	changed := make(chan struct{}, 1)
	d.workers.Go(func() { keeper.Run(ctx, changed) })
	for wait.ForSignal(ctx, d.reseat) {
		seats, shares := d.takeSeats()
		s.Reseat(seats, shares)
		d.post(engine.Reseat{Cluster: seats})
		wait.Signal(changed)
	}
}

// Send implements desk.Host.
func (o *operator) Send(to cluster.OperatorID, frame []byte) {
	o.company.mu.Lock() // the links may be opening
	links := o.links
	o.company.mu.Unlock()
	links.Send(mesh.ID(to), frame)
}

// Now implements desk.Host.
func (o *operator) Now() time.Time { return o.seams.Now() }

// Chain implements desk.Host.
func (o *operator) Chain() *duty.Chain {
	if d := o.driver.Load(); d != nil {
		return d.chain
	}
	return nil
}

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

// Misnamed implements beacon.Listener. One wrong answer must not stop a validator for good, so its index is looked up again.
func (o *operator) Misnamed(keys []bls.PublicKey) {
	o.Trouble(fmt.Errorf("the index that we have for %v is another key's; we will look it up again", keys[0]))
	o.driver.Load().workers.Go(func() {
		if err := o.ledger.Update(func(c *ledger.Contents) bool { return c.ForgetIndices(keys) }); err != nil {
			o.log.Error("a wrong index stays", "error", err)
		}
	})
}
