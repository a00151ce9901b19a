package sim

import (
	"context"
	"errors"
	"slices"
	"strconv"
	"time"

	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/eth/beacon"
	"github.com/splitkey/splitkey/internal/eth/duty"
)

const (
	// beaconDelay is how long a beacon node takes to answer, at most.
	beaconDelay = 10 * time.Millisecond
	// hangPause is how often a request that hangs looks whether its node is back.
	hangPause = 100 * time.Millisecond
)

var errNoAnswer = errors.New("no answer")

// client is a process's driver.Beacon. It stands in for beacon.Client, whose goroutines and sockets no seed can replay.
type client struct {
	p          *process
	validators []duty.ValidatorIndex
	clocks     []beacon.ClockReading // the latest of each node
	listener   beacon.Listener       // nil until Follow
	lists      *beacon.Lists
	streams    []stream      // by node
	listenAt   time.Duration // when the streams next change, unless one of our blocks lands
	refreshAt  time.Duration // on the monotonic clock
}

func newClient(p *process) *client {
	nodes := len(p.ownNodes())
	return &client{p: p, clocks: make([]beacon.ClockReading, nodes), streams: make([]stream, nodes)}
}

func (c *client) hedgeDelay() time.Duration { return c.p.chain.Span(duty.HedgeDelay) }

// reach waits until a request has come to a node that answers. Each silent node before that one costs a moment.
func (c *client) reach() bool {
	if slowness := c.p.view().Slowness(); slowness > 0 && !c.p.sleep(slowness) {
		return false
	}
	for {
		if i := slices.IndexFunc(c.p.ownNodes(), c.p.answers); i >= 0 {
			return c.p.sleep(time.Duration(min(i, 1))*c.hedgeDelay() + c.p.upTo(beaconDelay/2))
		}
		if !c.p.sleep(hangPause) {
			return false
		}
	}
}

// answer waits for an answer to come back.
func (c *client) answer() error {
	if !c.p.sleep(c.p.upTo(beaconDelay / 2)) {
		return errNoAnswer
	}
	return nil
}

func (c *client) Chain(context.Context) (*duty.Chain, error) {
	if !c.reach() {
		return nil, errNoAnswer
	}
	return c.p.chain, c.answer()
}

// ReadClocks, like the real one, returns the latest reading of each node that has ever given one.
func (c *client) ReadClocks(context.Context) (readings []beacon.ClockReading, err error) {
	asked, answers := c.p.mono(), map[int]beacon.SyncStatus{}
	if err = errNoAnswer; c.reach() {
		view := c.p.view()
		head, distance := view.Head().Slot, view.SyncDistance()
		for i, n := range c.p.ownNodes() {
			if c.p.answers(n) {
				answers[i] = beacon.SyncStatus{Head: head, Distance: distance, Date: c.p.date(n)}
			}
		}
		err = c.answer()
	}
	for i := range c.clocks {
		if status, answered := answers[i]; answered && err == nil {
			c.clocks[i] = status.Reading(asked, c.p.mono())
			c.clocks[i].Node = i
			c.clocks[i].Name = strconv.Itoa(i + 1)
		}
		if c.clocks[i].Answered != 0 {
			readings = append(readings, c.clocks[i])
		}
	}
	return readings, err
}

func (c *client) CheckSync(ctx context.Context) error {
	_, err := c.ReadClocks(ctx)
	return err
}

// BuildsOnPayload is that of a node that keeps no past blocks, which is the harder case for the members.
func (c *client) BuildsOnPayload(context.Context, duty.Root, duty.Slot) (bool, error) {
	return false, errNoAnswer
}

func (c *client) Fetch(_ context.Context, q duty.Query) (value duty.Value, err error) {
	if !c.reach() {
		return nil, errNoAnswer
	}
	var bait bool
	switch view := c.p.view(); q.Kind {
	case duty.KindProposal:
		if c.p.network.UnderGloas(q.Slot) {
			value, bait, err = c.p.gloasBlock(q)
		} else {
			value, bait, err = view.Block(q)
		}
		if !c.build() {
			return nil, errNoAnswer
		}
	case duty.KindPayloadAttestation:
		value, err = c.p.payloadAttestation(q.Slot)
	case duty.KindAttestation:
		value, bait = c.attestation(q.Slot)
	case duty.KindSyncMessage:
		value = duty.SyncMessage{Slot: q.Slot, Head: view.Head().Block}
	default:
		value, err = c.p.fetchSum(q)
	}
	if bait {
		c.p.counts.Baits++
	}
	return value, errors.Join(err, c.answer())
}

// build waits for as long as a node takes to build a block. A node that hangs meanwhile answers once it is back.
func (c *client) build() bool {
	return c.p.plan.BuildMS == 0 || c.p.sleep(milliseconds(c.p.plan.BuildMS)) && (!c.p.view().Down() || c.reach())
}

func (c *client) attestation(s duty.Slot) (data duty.Attestation, bait bool) {
	p := c.p
	data, bait = p.view().AnswerAttestation(s)
	if !bait && p.baitWith(baitLagging) != nil && s == p.chain.FirstSlot(data.Target.Epoch) {
		source := p.world.Source(data.Target.Epoch - 1)
		data.Source, bait = duty.Checkpoint{Epoch: source, Root: p.world.Head(p.chain.FirstSlot(source))}, true
	}
	if higher := data.Target.Epoch - 1; p.baitWith(baitHigher) != nil && data.Source.Epoch < higher {
		data.Source = duty.Checkpoint{Epoch: higher, Root: p.world.Head(p.chain.FirstSlot(higher))}
		bait = true
		if !slices.Contains(p.higherSourceEpochs, data.Target.Epoch) {
			p.higherSourceEpochs = append(p.higherSourceEpochs, data.Target.Epoch)
		}
	}
	return data, bait || p.baitWith(baitRedraw) != nil
}

// Submit fails at once while no node answers, so that the driver has to try again.
func (c *client) Submit(_ context.Context, done []duty.Signed) error {
	if !slices.ContainsFunc(c.p.ownNodes(), c.p.answers) {
		return errNoAnswer
	}
	c.p.after(c.p.view().Slowness()+c.p.upTo(beaconDelay), func() {
		for _, s := range done {
			c.p.observeSubmission(s)
		}
	})
	return c.answer()
}

// Refused is never so: the simulation's nodes execute no block.
func (c *client) Refused(duty.Duty) bool { return false }

// CheckSum passes every sum, in the time of any answer. The tests of lab/virtual verify them.
func (c *client) CheckSum(context.Context, duty.Sum) error { return c.answer() }

func (c *client) Subscribe(context.Context, []duty.Duty) error { return c.answer() }

// committeeOf returns the committee in which the engine does a duty, or nil.
func (p *process) committeeOf(d duty.Duty) *cluster.Committee {
	if v := p.honest.Cluster.During(d.Validator, p.chain.EpochOf(d.Slot)); v != nil {
		return v.Committee()
	}
	return nil
}
