package beacon

import (
	"context"
	"fmt"
	"log/slog"
	"sync"
	"time"

	"github.com/splitkey/splitkey/internal/bls"
	"github.com/splitkey/splitkey/internal/duty"
	"github.com/splitkey/splitkey/internal/wait"
)

// Listener hears what Follow learns. Its methods are called one at a time, and should return promptly.
type Listener interface {
	// Head gives the slot of the node's head block. A slot may repeat, or be lower than the last.
	Head(duty.Slot)
	// Duties replaces one kind's duties for an epoch. The list includes slots that are past.
	Duties(duty.Kind, duty.Epoch, []duty.Duty)
	// Misnamed gives validators whose index, by the node, is another key's. They get no duties.
	Misnamed([]bls.PublicKey)
	// Trouble reports a failure. Follow tries again by itself.
	Trouble(error)
	// Notice is for a person: a fork that we do not know lies ahead, or a validator's status has changed.
	Notice(slog.Level, string)
}

// Follow reports heads, and the duties of SetValidators' validators in this epoch and the next, until ctx ends.
// It also keeps the nodes told of fee recipients and subnets. chain is what Chain returned.
func (c *Client) Follow(ctx context.Context, chain *duty.Chain, now func() time.Time, l Listener) {
	f := &follower{
		dutySource: dutySource{c, chain, c.validators.Load()},
		now:        now,
		listener:   l,
		// Together under a slot, so that a node that hung is asked again within a slot of its return.
		patience:   chain.SlotLength * 3 / 4,
		pause:      chain.SlotLength / 16,
		inbox:      make(chan func()),
		unprepared: make(chan struct{}, 1),
		watches:    map[topic]*watch{},
		began:      time.Now(),
	}
	defer f.workers.Wait()
	for _, n := range c.nodes {
		f.workers.Go(func() { f.stream(ctx, n) })
	}
	f.workers.Go(func() { f.repeat(ctx, duty.Slot(chain.SlotsPerEpoch), f.unprepared, f.prepare) })
	f.workers.Go(func() { f.repeat(ctx, reviewSlots, nil, (&reviewer{follower: f}).review) })
	alarm := time.NewTimer(f.patience)
	defer alarm.Stop()
	for {
		select {
		case <-ctx.Done():
			return
		case handle := <-f.inbox:
			handle()
		case <-c.changed:
			set := c.validators.Load()
			if set == f.validatorSet {
				continue
			}
			f.validatorSet = set
			clear(f.watches) // the listener keeps its lists until the new ones come
			wait.Signal(f.unprepared)
		case <-alarm.C:
		}
		alarm.Reset(f.refresh(ctx))
	}
}

// follower's state belongs to Follow's loop. Workers do all that can be slow, and post their results to it.
type follower struct {
	dutySource
	now      func() time.Time
	listener Listener
	patience time.Duration // with a request that gets no answer
	pause    time.Duration // before trying again

	workers    sync.WaitGroup
	inbox      chan func()
	unprepared chan struct{}
	watches    map[topic]*watch
	newest     duty.Slot // of the heads so far
	leader     *node     // the first to have it
	began      time.Time
	offset     time.Duration // of now from the monotonic clock
}

// watch is what we know about one list of duties.
type watch struct {
	current       bool      // the listener has the list, and nothing has cast doubt on it
	dependentRoot duty.Root // of that list
	fetching      bool
	overtaken     *head // the latest head that came while fetching
	retryAt       time.Time
}

func (f *follower) post(ctx context.Context, handle func()) {
	select {
	case f.inbox <- handle:
	case <-ctx.Done():
	}
}

func (f *follower) trouble(ctx context.Context, err error) {
	if ctx.Err() == nil {
		f.post(ctx, func() { f.listener.Trouble(err) })
	}
}

// stream keeps a node's event stream open, which is also its health check.
func (f *follower) stream(ctx context.Context, n *node) {
	silence := f.chain.SlotLength * 7 / 4 // heads come a slot apart, give or take how late their blocks are
	var lastOpened time.Time
	for {
		pause := f.pause
		opened := func() {
			if time.Since(lastOpened) < f.chain.SlotLength {
				pause = f.patience // each opening restarts all fetches, so a flapping stream must leave them time
			}
			lastOpened = time.Now()
			f.post(ctx, func() { f.onConnect(ctx, n) })
		}
		bounded, cancel := context.WithTimeout(ctx, f.patience)
		err := f.client.admit(bounded, n)
		if cancel(); err == nil {
			err = n.streamHeads(ctx, f.patience, silence, opened, func(h head) { f.hear(ctx, n, h) })
		}
		if ctx.Err() != nil {
			return
		}
		n.lose(err)
		f.post(ctx, func() {
			if f.leader == n {
				f.leader = nil
			}
			f.listener.Trouble(err)
		})
		wait.Sleep(ctx, pause)
	}
}

// hear passes a head on, unless the node has not checked it or has lost our trust since the stream opened.
func (f *follower) hear(ctx context.Context, n *node, h head) {
	bounded, cancel := context.WithTimeout(ctx, f.patience)
	defer cancel()
	err := f.client.admit(bounded, n)
	if err == nil && h.Optimistic {
		err = fmt.Errorf("beacon node %s: %w", n.name, errOptimistic)
	}
	n.update(func(seen *health) { seen.see(h.Slot, h.Slot, err) })
	if err != nil {
		f.trouble(ctx, err)
		return
	}
	f.post(ctx, func() { f.onHead(n, h) })
}

// onConnect makes up for the events that were missed while there was no stream, and for what a restarted node has forgotten.
func (f *follower) onConnect(ctx context.Context, n *node) {
	clear(f.watches)
	wait.Signal(f.unprepared)
	f.workers.Go(func() {
		bounded, cancel := context.WithTimeout(ctx, f.patience)
		defer cancel()
		if err := n.check(bounded); err != nil {
			f.trouble(ctx, err) // the next event will do
		} else {
			f.post(ctx, func() { f.listener.Head(n.snapshot().head) })
		}
	})
}

func (f *follower) onHead(n *node, h head) {
	if f.leader != nil && n != f.leader && h.Slot <= f.newest {
		return // a node that trails, or is on another branch, must not undo the lists of the one that we will ask
	}
	f.leader, f.newest = n, h.Slot
	defer f.listener.Head(h.Slot) // which opens the slot's attestations, so stale duties must be gone first
	for t, w := range f.watches {
		if w.fetching {
			w.overtaken = &h
		} else if w.current && f.outdates(h, t, w.dependentRoot) {
			w.current = false
			f.withdraw(t)
		}
	}
	// No event names the root of next epoch's proposers, but since Fulu they are drawn with its attesters.
	next := f.chain.EpochOf(h.Slot) + 1
	if w := f.watches[topic{duty.KindAttestation, next}]; w != nil && w.dependentRoot != h.CurrentRoot {
		delete(f.watches, topic{duty.KindProposal, next})
	}
}

// withdraw takes back a list that a reorg has replaced. An attestation for a duty that no longer
// stands would use up the validator's one vote of the epoch. A block costs nothing to try.
func (f *follower) withdraw(t topic) {
	if t.kind == duty.KindAttestation {
		f.listener.Duties(t.kind, t.epoch, nil)
	}
}

// outdates reports whether a head shows that a list with this dependent root is of another branch.
func (f *follower) outdates(h head, t topic, root duty.Root) bool {
	switch epoch := f.chain.EpochOf(h.Slot); t {
	case topic{duty.KindAttestation, epoch}:
		return root != h.PreviousRoot
	case topic{duty.KindProposal, epoch}, topic{duty.KindAttestation, epoch + 1}:
		return root != h.CurrentRoot
	}
	return false
}

// refresh starts the fetches that are due, and returns how long until more may be.
func (f *follower) refresh(ctx context.Context) time.Duration {
	now := f.now().Round(0)
	offset := now.Sub(f.began) - time.Since(f.began)
	if (offset - f.offset).Abs() > f.chain.SlotLength {
		clear(f.watches) // the clock jumped, and the listener may have dropped what it took for past
		wait.Signal(f.unprepared)
	}
	f.offset = offset

	slot, _ := f.chain.SlotAt(now)
	epoch := f.chain.EpochOf(slot)
	for t := range f.watches {
		if t.epoch != epoch && t.epoch != epoch+1 {
			delete(f.watches, t)
		}
	}
	wait := min(f.chain.Start(slot+1).Sub(now), f.chain.SlotLength)
	for _, t := range f.topics(epoch) {
		if f.watches[t] == nil {
			f.watches[t] = &watch{}
		}
		w := f.watches[t]
		if w.current || w.fetching || len(f.validators) == 0 {
			continue
		}
		delay := time.Until(w.retryAt)
		if urgent := f.chain.FirstSlot(t.epoch) <= slot+1; !urgent {
			delay = max(delay, f.chain.Due(slot).Sub(now)) // leave the processor to this slot's duties
		}
		if delay > 0 {
			wait = min(wait, delay)
		} else {
			f.begin(ctx, t, w)
		}
	}
	return wait
}

// topics returns the lists to have in an epoch.
func (f *follower) topics(epoch duty.Epoch) []topic {
	topics := []topic{{duty.KindProposal, epoch}, {duty.KindAttestation, epoch}, {duty.KindAttestation, epoch + 1}}
	if f.chain.ForkAt(epoch).Name != duty.Electra { // before Fulu, proposers are drawn as their epoch begins
		topics = append(topics, topic{duty.KindProposal, epoch + 1})
	}
	if f.chain.SyncCommitteeSize > 0 {
		topics = append(topics, topic{duty.KindSyncMessage, epoch}, topic{duty.KindSyncMessage, epoch + 1})
	}
	return topics
}

func (f *follower) begin(ctx context.Context, t topic, w *watch) {
	w.fetching, w.overtaken = true, nil
	source := f.dutySource
	f.workers.Go(func() {
		list, err := source.fetch(ctx, t, f.patience)
		if ctx.Err() != nil {
			return
		}
		f.post(ctx, func() { f.onFetched(t, w, list, err) })
		bounded, cancel := context.WithTimeout(ctx, f.patience)
		defer cancel()
		slot, _ := f.chain.SlotAt(f.now())
		if err := source.announce(bounded, list, slot); err != nil {
			f.trouble(ctx, err)
		}
	})
}

func (f *follower) onFetched(t topic, w *watch, list roster, err error) {
	if f.watches[t] != w {
		return // a later fetch has taken this one's place
	}
	w.fetching = false
	if err != nil {
		w.retryAt = time.Now().Add(f.pause)
		f.listener.Trouble(err)
		return
	}
	if len(list.misnamed) > 0 {
		f.listener.Misnamed(list.misnamed)
	}
	w.dependentRoot = list.dependentRoot
	w.current = w.overtaken == nil || !f.outdates(*w.overtaken, t, list.dependentRoot)
	f.listener.Duties(t.kind, t.epoch, list.duties)
}
