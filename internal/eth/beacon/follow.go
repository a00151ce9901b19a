package beacon

import (
	"context"
	"log/slog"
	"slices"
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
	// PayloadStatus says whether a block's payload is present. It comes before the block's Head, if the node has said.
	PayloadStatus(block duty.Root, present bool)
	// Duties replaces one kind's duties for an epoch. The list includes slots that are past.
	Duties(duty.Kind, duty.Epoch, []duty.Duty)
	// Misnamed gives validators whose index, by the node, is not theirs. They get no duties.
	Misnamed([]tbls.PublicKey)
	// Trouble reports a failure. Follow tries again by itself.
	Trouble(error)
	// Notice is for a person: a fork that we do not know lies ahead, or a validator's status has changed.
	Notice(slog.Level, string)
}

// Follow reports heads, and the duties of SetFollowed's validators in this epoch and the next, until ctx ends.
// It also keeps the nodes told of fee recipients and subnets. chain is what Chain returned.
func (c *Client) Follow(ctx context.Context, chain *duty.Chain, now func() time.Time, l Listener) {
	f := &follower{
		dutySource:   dutySource{c, chain, c.validators.Load()},
		now:          now,
		listener:     l,
		timeout:      chain.Span(duty.RequestTimeout),
		pause:        chain.Span(duty.RetryPause),
		inbox:        make(chan func()),
		prepareAgain: make(chan struct{}, 1),
		nodeIsBack:   make(chan struct{}, 1),
		lists:        NewLists(chain, l),
		began:        time.Now(),
		doubts:       doubts{raised: make(chan struct{}, 1)},
		heads:        map[*node]head{},
		streams:      map[*node]context.CancelFunc{},
	}
	c.wall.Store(&now)
	defer f.workers.Wait()
	f.matchStreams(ctx)
	epoch := duty.Slot(chain.SlotsPerEpoch)
	f.workers.Go(func() { f.repeat(ctx, epoch, nil, f.reexaminer()) })
	f.workers.Go(func() { f.repeat(ctx, epoch, f.prepareAgain, f.prepare) })
	f.workers.Go(func() { f.repeat(ctx, 1, nil, f.retryPreparation) })
	f.workers.Go(func() { f.repeat(ctx, 1, f.nodeIsBack, f.preferenceRepeater(ctx)) })
	f.workers.Go(func() { f.followPolicies(ctx) })
	f.workers.Go(func() { f.repeat(ctx, reviewSlots, nil, (&reviewer{follower: f}).review) })
	f.workers.Go(func() { f.repeat(ctx, epoch, f.doubts.raised, f.checkIndices) })
	alarm := time.NewTimer(f.pause) // a stream may open late, and the fee recipients wait for the first list
	defer alarm.Stop()
	for {
		select {
		case <-ctx.Done():
			return
		case handle := <-f.inbox:
			handle()
		case <-c.nodesChanged:
			f.matchStreams(ctx)
		case <-c.changed:
			set := c.validators.Load()
			if set == f.validatorSet {
				continue
			}
			f.validatorSet = set
			f.lists.Forget()
			if len(f.roster.final(set.indices)) > 0 { // the rest wait for their lists
				wait.Signal(f.prepareAgain)
			}
		case <-c.backInSync: // while it was syncing, it may have refused the subscriptions and the fee recipients
			f.lists.Forget()
			wait.Signal(f.prepareAgain)
			wait.Signal(f.nodeIsBack)
		case <-alarm.C:
		}
		if len(f.streams) > 1 {
			c.chooseForks() // which depends on how old the nodes' heads are
		}
		f.passOnHead()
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
	nodeIsBack   chan struct{} // has the proposer preferences sent again
	lists        *Lists
	doubts       doubts
	roster       roster
	began        time.Time                    // the zero of the lists' monotonic clock
	streams      map[*node]context.CancelFunc // each ends a node's event stream

	headsFrom *node          // the node whose heads the listener hears
	heads     map[*node]head // each node's latest head, until the listener has heard it
}

// matchStreams opens an event stream to each node that has none, and ends the streams of removed nodes.
func (f *follower) matchStreams(ctx context.Context) {
	nodes := f.client.nodes()
	for n, end := range f.streams {
		if !slices.Contains(nodes, n) {
			end()
			delete(f.streams, n)
			delete(f.heads, n)
			f.lists.Lose(n.id)
			f.lists.Forget() // the lists may be of that node's branch
		}
	}
	for _, n := range nodes {
		if f.streams[n] == nil {
			streaming, end := context.WithCancel(ctx)
			f.streams[n] = end
			f.workers.Go(func() { f.stream(streaming, n) })
		}
	}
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
	f.lists.Forget()
	wait.Signal(f.prepareAgain)
	n.owePreferences()
	wait.Signal(f.nodeIsBack)
	f.workers.Go(func() { n.identify(ctx) })
	f.workers.Go(func() {
		bounded, cancel := context.WithTimeout(ctx, f.timeout)
		defer cancel()
		if err := n.checkSync(bounded); err != nil {
			f.trouble(ctx, err) // the next event will do
		} else {
			f.onLoop(ctx, func() {
				if n == f.client.preferred() {
					f.listener.Head(n.snapshot().head, duty.Root{})
				}
			})
		}
		f.probeLiveness(ctx, n)
	})
}

func (f *follower) onHead(n *node, h head) {
	if f.streams[n] != nil { // or else the node was removed while its event was on the way
		f.heads[n] = h
	}
}

// passOnHead tells the listener of the preferred node's latest head. Another node's head waits until that node is
// preferred. A head opens a slot's duties, can withdraw a list of duties, and may count as a start.
func (f *follower) passOnHead() {
	n := f.client.preferred()
	if f.headsFrom != nil && f.headsFrom != n {
		f.lists.Lose(f.headsFrom.id)
	}
	f.headsFrom = n
	h, waiting := f.heads[n]
	if !waiting {
		return
	}
	delete(f.heads, n)
	if h.payload != "" {
		f.listener.PayloadStatus(h.Block, h.payload == payloadFull)
	}
	if !h.polled {
		f.lists.HearHead(n.id, h.Slot, h.Block, h.PreviousRoot, h.CurrentRoot)
		return
	}
	slot, _ := f.chain.SlotAt(f.now())
	f.lists.hearPolledHead(n.id, h, f.chain.EpochOf(slot))
}

func (f *follower) onLoss(n *node, err error) {
	delete(f.heads, n)
	f.lists.Lose(n.id)
	f.listener.Trouble(err)
}

// refresh starts the fetches that are due, and returns how long until more may be.
func (f *follower) refresh(ctx context.Context) time.Duration {
	wall, mono := f.now().Round(0), time.Since(f.began)
	if f.lists.Look(wall, mono) {
		wait.Signal(f.prepareAgain)
	}
	if len(f.indices) == 0 {
		return f.chain.SlotLength
	}
	requests, idle := f.lists.Due(wall, mono)
	for _, r := range requests {
		f.beginFetch(ctx, r)
	}
	return idle
}

func (f *follower) beginFetch(ctx context.Context, r ListRequest) {
	source := f.dutySource
	f.workers.Go(func() {
		list, err := source.fetch(ctx, listID{r.Kind, r.Epoch}, f.timeout)
		if ctx.Err() != nil {
			return
		}
		if r.Kind == duty.KindAttestation {
			if err == nil && !f.chain.RulesIn(r.Epoch).HashBased { // under Izar, most active validators do not attest
				f.client.omissions.hear(r.Epoch, source.validatorSet, list)
			}
			f.doubts.hear(source.validatorSet, list, err)
		}
		f.onLoop(ctx, func() { f.onFetched(r, list, err) })
		bounded, cancel := context.WithTimeout(ctx, f.timeout)
		defer cancel()
		slot, _ := f.chain.SlotAt(f.now())
		if err := source.announce(bounded, list, slot); err != nil {
			f.trouble(ctx, err)
		}
	})
}

func (f *follower) onFetched(r ListRequest, list dutyList, err error) {
	if err != nil {
		f.lists.Failed(r, err, time.Since(f.began))
		return
	}
	if len(list.misnamed) > 0 && f.lists.Awaits(r) {
		f.listener.Misnamed(list.misnamed)
	}
	if f.lists.Awaits(r) && f.roster.hear(f.dutySource, listID{r.Kind, r.Epoch}, list.duties) {
		wait.Signal(f.prepareAgain)
	}
	f.lists.Fetched(r, list.dependentRoot, list.duties)
}
