package beacon

import (
	"context"
	"log/slog"
	"sync"
	"time"

	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/base/wait"
	"github.com/splitkey/splitkey/internal/eth/duty"
)

// Listener hears what Follow learns. Its methods are called one at a time, and should return promptly.
type Listener interface {
	// Head gives the slot of the node's head block, and its root if the node has named that. A slot may repeat, or be lower than the last.
	Head(duty.Slot, duty.Root)
	// Duties replaces one kind's duties for an epoch. The list includes slots that are past.
	Duties(duty.Kind, duty.Epoch, []duty.Duty)
	// Misnamed gives validators whose index, by the node, is another key's. They get no duties.
	Misnamed([]tbls.PublicKey)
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
		timeout:      chain.SlotLength * 3 / 4,
		pause:        chain.SlotLength / 16,
		inbox:        make(chan func()),
		prepareAgain: make(chan struct{}, 1),
		lists:        map[listID]*listState{},
		began:        time.Now(),
	}
	defer f.workers.Wait()
	for _, n := range c.nodes {
		f.workers.Go(func() { f.stream(ctx, n) })
	}
	f.workers.Go(func() { f.repeat(ctx, duty.Slot(chain.SlotsPerEpoch), f.prepareAgain, f.prepare) })
	f.workers.Go(func() { f.repeat(ctx, reviewSlots, nil, (&reviewer{follower: f}).review) })
	alarm := time.NewTimer(f.timeout)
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
			clear(f.lists) // the listener keeps its lists until the new ones come
			wait.Signal(f.prepareAgain)
		case <-alarm.C:
		}
		alarm.Reset(f.refresh(ctx))
	}
}

// follower's state belongs to Follow's loop. Workers do all that can be slow, and hand their results to it.
type follower struct {
	dutySource
	now      func() time.Time
	listener Listener
	timeout  time.Duration // for a request that gets no answer
	pause    time.Duration // before trying again

	workers      sync.WaitGroup
	inbox        chan func()
	prepareAgain chan struct{} // has the fee recipients sent again
	lists        map[listID]*listState
	newest       duty.Slot // the slot of the newest head so far
	newestFrom   *node     // the first node that announced that head
	began        time.Time
	offset       time.Duration // of now from the monotonic clock; a change shows a jump
}

// listState is what we know about one list of duties.
type listState struct {
	current       bool      // the listener has the list, and nothing has cast doubt on it
	dependentRoot duty.Root // of that list
	fetching      bool
	headMeanwhile *head // the latest head that came while fetching
	retryAt       time.Time
}

// onLoop has Follow's loop run handle, and so is how a worker touches the follower's state.
func (f *follower) onLoop(ctx context.Context, handle func()) {
	select {
	case f.inbox <- handle:
	case <-ctx.Done():
	}
}

func (f *follower) trouble(ctx context.Context, err error) {
	if ctx.Err() == nil {
		f.onLoop(ctx, func() { f.listener.Trouble(err) })
	}
}

// onConnect makes up for the events that were missed while there was no stream, and for what a restarted node has forgotten.
func (f *follower) onConnect(ctx context.Context, n *node) {
	clear(f.lists)
	wait.Signal(f.prepareAgain)
	f.workers.Go(func() {
		bounded, cancel := context.WithTimeout(ctx, f.timeout)
		defer cancel()
		if err := n.checkSync(bounded); err != nil {
			f.trouble(ctx, err) // the next event will do
		} else {
			f.onLoop(ctx, func() { f.listener.Head(n.snapshot().head, duty.Root{}) })
		}
		f.probeLiveness(ctx, n)
	})
}

func (f *follower) onHead(n *node, h head) {
	if f.newestFrom != nil && n != f.newestFrom && h.Slot <= f.newest {
		return // a node that trails, or is on another branch, must not undo the lists of the one that we will ask
	}
	f.newestFrom, f.newest = n, h.Slot
	defer f.listener.Head(h.Slot, h.Block) // which opens the slot's attestations, so stale duties must be gone first
	for id, state := range f.lists {
		if state.fetching {
			state.headMeanwhile = &h
		} else if state.current && f.outdates(h, id, state.dependentRoot) {
			state.current = false
			f.withdraw(id)
		}
	}
	// No event names the root of next epoch's proposers, but since Fulu they are drawn with its attesters.
	next := f.chain.EpochOf(h.Slot) + 1
	if state := f.lists[listID{duty.KindAttestation, next}]; state != nil && state.dependentRoot != h.CurrentRoot {
		delete(f.lists, listID{duty.KindProposal, next})
	}
}

// withdraw takes back a list that a reorg has replaced. An attestation for a duty that no longer
// stands would use up the validator's one vote of the epoch. A block costs nothing to try.
func (f *follower) withdraw(id listID) {
	if id.kind == duty.KindAttestation {
		f.listener.Duties(id.kind, id.epoch, nil)
	}
}

// outdates reports whether a head shows that a list with this dependent root is of another branch.
func (f *follower) outdates(h head, id listID, root duty.Root) bool {
	switch epoch := f.chain.EpochOf(h.Slot); id {
	case listID{duty.KindAttestation, epoch}:
		return root != h.PreviousRoot
	case listID{duty.KindProposal, epoch}, listID{duty.KindAttestation, epoch + 1}:
		return root != h.CurrentRoot
	}
	return false
}

// refresh starts the fetches that are due, and returns how long until more may be.
func (f *follower) refresh(ctx context.Context) time.Duration {
	now := f.now().Round(0)
	offset := now.Sub(f.began) - time.Since(f.began)
	if (offset - f.offset).Abs() > f.chain.SlotLength {
		clear(f.lists) // the clock jumped, and the listener may have dropped what it took for past
		wait.Signal(f.prepareAgain)
	}
	f.offset = offset

	slot, _ := f.chain.SlotAt(now)
	epoch := f.chain.EpochOf(slot)
	for id := range f.lists {
		if id.epoch != epoch && id.epoch != epoch+1 {
			delete(f.lists, id)
		}
	}
	idle := min(f.chain.Start(slot+1).Sub(now), f.chain.SlotLength)
	for _, id := range f.wanted(epoch) {
		if f.lists[id] == nil {
			f.lists[id] = &listState{}
		}
		state := f.lists[id]
		if state.current || state.fetching || len(f.validators) == 0 {
			continue
		}
		delay := time.Until(state.retryAt)
		if urgent := f.chain.FirstSlot(id.epoch) <= slot+1; !urgent {
			delay = max(delay, f.chain.Due(slot).Sub(now)) // leave the processor to this slot's duties
		}
		if delay > 0 {
			idle = min(idle, delay)
		} else {
			f.beginFetch(ctx, id, state)
		}
	}
	return idle
}

// wanted returns the lists to have in an epoch.
func (f *follower) wanted(epoch duty.Epoch) []listID {
	ids := []listID{{duty.KindProposal, epoch}, {duty.KindAttestation, epoch}, {duty.KindAttestation, epoch + 1}}
	if f.chain.ForkAt(epoch).Name != duty.Electra { // before Fulu, proposers are drawn as their epoch begins
		ids = append(ids, listID{duty.KindProposal, epoch + 1})
	}
	if f.chain.SyncCommitteeSize > 0 {
		ids = append(ids, listID{duty.KindSyncMessage, epoch}, listID{duty.KindSyncMessage, epoch + 1})
	}
	return ids
}

func (f *follower) beginFetch(ctx context.Context, id listID, state *listState) {
	state.fetching, state.headMeanwhile = true, nil
	source := f.dutySource
	f.workers.Go(func() {
		list, err := source.fetch(ctx, id, f.timeout)
		if ctx.Err() != nil {
			return
		}
		f.onLoop(ctx, func() { f.onFetched(id, state, list, err) })
		bounded, cancel := context.WithTimeout(ctx, f.timeout)
		defer cancel()
		slot, _ := f.chain.SlotAt(f.now())
		if err := source.announce(bounded, list, slot); err != nil {
			f.trouble(ctx, err)
		}
	})
}

func (f *follower) onFetched(id listID, state *listState, list dutyList, err error) {
	if f.lists[id] != state {
		return // a later fetch has taken this one's place
	}
	state.fetching = false
	if err != nil {
		state.retryAt = time.Now().Add(f.pause)
		f.listener.Trouble(err)
		return
	}
	if len(list.misnamed) > 0 {
		f.listener.Misnamed(list.misnamed)
	}
	state.dependentRoot = list.dependentRoot
	state.current = state.headMeanwhile == nil || !f.outdates(*state.headMeanwhile, id, list.dependentRoot)
	f.listener.Duties(id.kind, id.epoch, list.duties)
}
