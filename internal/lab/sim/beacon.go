package sim

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/eth/beacon"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/lab/chain"
)

const (
	// beaconDelay is how long a beacon node takes to answer, at most.
	beaconDelay = 10 * time.Millisecond
	// hangPause is how often a request that hangs looks whether its node is back.
	hangPause = 100 * time.Millisecond
)

var errNoAnswer = errors.New("no answer")

// client is a process's driver.Beacon. It stands in for package beacon, whose goroutines and sockets no seed can replay.
type client struct {
	p          *process
	validators []duty.ValidatorIndex
	clocks     []beacon.ClockReading // the latest of each node
	askedAt    time.Duration         // when they were last asked for
	listener   beacon.Listener       // nil until Follow
	heard
}

// heard is what the listener has been told.
type heard struct {
	head     chain.HeadEvent
	roots    map[dutyList]duty.Root
	syncFrom duty.Epoch    // the first whose sync duties it has not been told
	offset   time.Duration // of the wall clock from the monotonic one
}

type dutyList struct {
	kind  duty.Kind
	epoch duty.Epoch
}

func newClient(p *process) *client {
	return &client{p: p, clocks: make([]beacon.ClockReading, len(p.ownNodes()))}
}

func (c *client) hedgeDelay() time.Duration { return c.p.chain.SlotLength / 48 }

// reach waits until a request has come to a node that answers. Each silent node before that one costs a moment.
func (c *client) reach() bool {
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
	asked, dates := c.p.mono(), map[int]time.Time{}
	if c.askedAt, err = asked, errNoAnswer; c.reach() {
		for i, n := range c.p.ownNodes() {
			if c.p.answers(n) {
				dates[i] = c.p.date(n)
			}
		}
		err = c.answer()
	}
	for i := range c.clocks {
		if date, answered := dates[i]; answered && err == nil {
			c.clocks[i] = beacon.ClockReading{Node: i, Date: date, Asked: asked, Answered: c.p.mono()}
		}
		if c.clocks[i].Answered != 0 {
			readings = append(readings, c.clocks[i])
		}
	}
	return readings, err
}

func (c *client) Fetch(_ context.Context, q duty.Query) (value duty.Value, err error) {
	if !c.reach() {
		return nil, errNoAnswer
	}
	var bait bool
	switch view := c.p.view(); q.Kind {
	case duty.KindProposal:
		value, bait, err = view.Block(q)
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

func (c *client) attestation(s duty.Slot) (data duty.Attestation, bait bool) {
	p := c.p
	if data, bait = p.view().Attestation(s); !bait && p.baitWith(baitLagging) != nil && s == p.chain.FirstSlot(data.Target.Epoch) {
		source := p.world.Source(data.Target.Epoch - 1)
		data.Source, bait = duty.Checkpoint{Epoch: source, Root: p.world.Head(p.chain.FirstSlot(source))}, true
	}
	return data, bait || p.baitWith(baitRedraw) != nil
}

// Submit fails at once while no node answers, so that the driver has to try again.
func (c *client) Submit(_ context.Context, done []duty.Signed) error {
	if !slices.ContainsFunc(c.p.ownNodes(), c.p.answers) {
		return errNoAnswer
	}
	c.p.after(c.p.upTo(beaconDelay), func() {
		for _, s := range done {
			c.p.witnessSubmission(s)
		}
	})
	return c.answer()
}

func (c *client) Subscribe(context.Context, []duty.Duty) error { return c.answer() }

func (c *client) SetValidators(followed []beacon.FollowedValidator) {
	var validators []duty.ValidatorIndex
	for _, v := range followed {
		validators = append(validators, v.Index)
	}
	if slices.Sort(validators); !slices.Equal(validators, c.validators) {
		c.validators, c.roots = validators, nil
		if c.listener != nil {
			c.p.After(0, c.listen)
		}
	}
}

// Follow returns at once, and leaves its work to the process's timers.
func (c *client) Follow(_ context.Context, _ *duty.Chain, _ func() time.Time, l beacon.Listener) {
	c.listener = l
	c.p.After(0, c.follow)
}

// follow reports the nodes' head, and the duties of this epoch and the next, whenever they change.
func (c *client) follow() {
	p, view := c.p, c.p.view()
	p.After(min(view.NextChange()-p.now, p.chain.Start(p.ownSlot()+1).Sub(p.wall())), c.follow)
	if c.listen(); !view.Down() {
		p.erase()
	}
}

// listen passes on what has changed at the nodes. It starts afresh if they were down, or our clock jumped.
func (c *client) listen() {
	p, view := c.p, c.p.view()
	offset := p.wall().Sub(origin) - p.mono()
	if view.Down() || (offset-c.offset).Abs() > p.chain.SlotLength {
		c.heard = heard{}
	}
	if c.offset = offset; view.Down() {
		return
	}
	roots, epoch := map[dutyList]duty.Root{}, p.chain.EpochOf(p.ownSlot())
	for _, list := range []dutyList{
		{duty.KindProposal, epoch}, {duty.KindAttestation, epoch}, {duty.KindProposal, epoch + 1}, {duty.KindAttestation, epoch + 1},
	} {
		if roots[list] = view.DependentRoot(list.kind, list.epoch); roots[list] != c.roots[list] {
			if _, had := c.roots[list]; had && list.kind == duty.KindAttestation {
				c.listener.Duties(list.kind, list.epoch, nil) // withdrawn before the head opens the slot's attestations
			}
			c.report(list, c.dutiesOn(list))
		}
	}
	c.roots = roots
	if head := view.Head(); head != c.head {
		c.head = head
		c.listener.Head(head.Slot, head.Block)
	}
	for e := max(epoch, c.syncFrom); e <= epoch+1 && p.plan.SyncCommittee > 0; e++ {
		c.syncFrom = e + 1
		c.report(dutyList{duty.KindSyncMessage, e}, p.syncDuties(e))
	}
}

func (c *client) report(list dutyList, duties []duty.Duty) {
	c.p.After(beaconDelay, func() { c.listener.Duties(list.kind, list.epoch, duties) })
}

func (c *client) dutiesOn(list dutyList) []duty.Duty {
	if list.kind == duty.KindProposal {
		duties, _ := c.p.view().ProposerDuties(list.epoch)
		return slices.DeleteFunc(duties, func(d duty.Duty) bool { return !slices.Contains(c.validators, d.Validator) })
	}
	duties, _ := c.p.view().AttesterDuties(list.epoch, c.validators)
	if c.p.baitWith(baitLagging) != nil {
		duties = slices.DeleteFunc(duties, func(d duty.Duty) bool { return d.Validator%2 == 1 })
	}
	if redraw := c.p.baitWith(baitRedraw); redraw != nil {
		for i, d := range duties {
			duties[i].Slot = c.p.chain.FirstSlot(list.epoch) + (d.Slot+duty.Slot(redraw.shift))%duty.Slot(c.p.chain.SlotsPerEpoch)
		}
	}
	return duties
}

// committeeOf returns the committee in which the engine does a duty, or nil.
func (p *process) committeeOf(d duty.Duty) *cluster.Committee {
	if v := p.honest.Cluster.During(d.Validator, p.chain.EpochOf(d.Slot)); v != nil {
		return v.Committee()
	}
	return nil
}
