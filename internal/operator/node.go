package operator

import (
	"context"
	"sync"
	"time"

	"github.com/splitkey/splitkey/internal/beacon"
	"github.com/splitkey/splitkey/internal/duty"
	"github.com/splitkey/splitkey/internal/engine"
)

func (o *operator) follow(ctx context.Context, chain *duty.Chain) {
	var validators []beacon.Validator
	for _, v := range o.cluster.Validators() {
		validators = append(validators, beacon.Validator{Index: v.Index, PublicKey: v.PublicKey, FeeRecipient: v.FeeRecipient})
	}
	o.node.SetValidators(validators)
	o.node.Follow(ctx, chain, o.seams.Now, o)
}

// Head implements beacon.Listener.
func (o *operator) Head(s duty.Slot) { o.post(engine.Head{Slot: s}) }

// Duties implements beacon.Listener.
func (o *operator) Duties(k duty.Kind, e duty.Epoch, duties []duty.Duty) {
	o.post(engine.Duties{Kind: k, Epoch: e, Duties: duties})
}

// Trouble implements beacon.Listener.
func (o *operator) Trouble(err error) {
	if o.complaints.allow() {
		o.log.Warn("trouble with the beacon node; we keep trying", "error", err)
	}
}

func (o *operator) fetch(ctx context.Context, chain *duty.Chain, q duty.Query) {
	ctx, cancel := context.WithTimeout(ctx, chain.Due(q.Slot).Sub(o.seams.Now()))
	defer cancel()
	value, err := o.node.Fetch(ctx, q)
	o.post(engine.Fetched{Query: q, Value: value, Err: err})
}

func (o *operator) askSlot(ctx context.Context, ask engine.AskSlot) {
	ctx, cancel := context.WithTimeout(ctx, o.config.Deadline)
	defer cancel()
	if s, err := o.node.CurrentSlot(ctx); err == nil { // else the engine asks again
		o.post(engine.BeaconSlot{Slot: s, Ask: ask})
	}
}

// submit tries at least once, and again until the deadline: we may be the committee's only sound collector.
func (o *operator) submit(ctx context.Context, chain *duty.Chain, done []duty.Signed) {
	due, pause := chain.Due(done[len(done)-1].Duty.Slot), chain.Deadline/10
	for {
		limited, cancel := context.WithTimeout(ctx, chain.Deadline)
		err := o.node.Submit(limited, done)
		if cancel(); err == nil || ctx.Err() != nil {
			return
		}
		if o.Trouble(err); !o.seams.Now().Add(pause).Before(due) || !sleep(ctx, pause) {
			return
		}
	}
}

// throttle keeps a lasting failure from filling the log.
type throttle struct {
	mu   sync.Mutex
	next time.Time
}

func (t *throttle) allow() bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	now := time.Now()
	if now.Before(t.next) {
		return false
	}
	t.next = now.Add(10 * time.Second)
	return true
}
