package engine

import (
	"crypto/ed25519"
	"time"

	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/core/qbft"
	"github.com/splitkey/splitkey/internal/core/slashing"
	"github.com/splitkey/splitkey/internal/core/wire"
	"github.com/splitkey/splitkey/internal/eth/duty"
)

// task takes one committee's duties of one kind through a slot: agree, sign, combine.
type task struct {
	id        wire.Instance
	committee *cluster.Committee
	duties    []duty.Duty

	before *task  // the task whose signature this task needed, such as a proposal's RANDAO reveal
	heard  uint16 // bit i: the member in place i has sent something for this task, and so is alive

	view      duty.View // what we judge a value by
	voters    qbft.Committee
	consensus *qbft.Instance // nil until we join
	offered   bool           // consensus has our own value
	timed     qbft.Phase     // the phase that the round timer runs for
	timedFrom time.Time      // when the round timer was started
	roundFrom time.Time      // when the round timer was last started for any reason but a proposal

	parsing []blockMessage // those whose blocks the driver was asked to parse
	blocks  []parsedBlock

	value       duty.Value   // the decided one
	message     duty.Message // what to sign, once that is settled
	partialSets map[duty.ValidatorIndex]*partialSet
	early       []slashing.SignRequest // to be made again once our clock is back in the slot
	collecting  bool
	waiting     []*partialSet // the sets that have a threshold of partials, and wait for the rest

	joinedBlind bool // when we joined consensus, our view knew no target

	trace  *TaskTrace
	misfit error // why another member's value was last found invalid
}

// advance takes a task as far as it can go now. It is safe to call at any time.
func (e *Engine) advance(t *task) {
	if len(t.duties) == 0 || e.recovery.State().ClockWrong {
		return
	}
	if t.message == nil {
		only := t.duties[0].OnlyMessage(e.Chain, e.proposerConfigOf(t.duties[0]))
		if only != nil && (!e.nodeInSync() || !e.hasBegun(t.id.Slot)) {
			return
		}
		t.message = only
	}
	if t.message == nil && e.prepareQuery(t) {
		e.agree(t)
	}
	if t.message != nil {
		e.mark(&t.trace.Decided)
		e.requestPartials(t)
		e.releaseHeld(t)
		e.stopWaiting(t)
	}
}

// prepareQuery works out what to ask the beacon node, and reports whether that is known yet.
func (e *Engine) prepareQuery(t *task) bool {
	if t.view.Kind != 0 {
		return true
	}
	d := t.duties[0]
	needed, ok := e.needed(d)
	if !ok {
		return false
	}
	var about duty.Root
	if kind, sums := d.Kind.SumsUp(); sums {
		if vote := e.slot.voted[e.instanceOf(d.As(kind))]; vote != nil {
			about = vote.Root()
		}
	}
	t.before, t.view.Query = e.taskBefore(d), e.Chain.NewQuery(d, e.proposerConfigOf(d), needed, about)
	return true
}

func (e *Engine) proposerConfigOf(d duty.Duty) duty.ProposerConfig {
	v := e.validatorOf(d)
	proposer := e.Preferences.For(v.PublicKey, v.FeeRecipient)
	if v.Graffiti != "" {
		proposer.Graffiti = duty.Graffiti{}
		copy(proposer.Graffiti[:], v.Graffiti)
	}
	return proposer
}

// agree joins consensus once we can judge a value, offers our own value once we have one, and keeps the round timer running.
func (e *Engine) agree(t *task) {
	f := e.fetchFor(t)
	t.view.Own, t.view.KnowsTarget = f.value, f.knowsTarget
	if t.id.Slot == e.Chain.FirstSlot(e.Chain.EpochOf(t.id.Slot)) {
		t.view.Parent = e.epochParent
	}
	if e.opened(t) {
		e.mark(&t.trace.Opened)
	}
	if f.fresh {
		e.mark(&t.trace.Fetched)
	}
	if t.consensus == nil {
		if !t.view.Complete() || t.view.Own == nil && !e.nodeInSync() || !e.hasBegun(t.id.Slot) || !e.maySignAny(t) {
			return
		}
		e.join(t)
	}
	if f.fresh && !t.offered {
		t.offered = true
		e.relay(t, t.consensus.Offer(f.value.Bytes()))
	}
	e.releaseHeld(t)
	if t.message == nil && e.opened(t) {
		e.runRoundTimer(t)
	}
}

// maySignAny reports whether the guard would let us sign for any of the task's validators.
// If not, our votes could only help others to a signature that we think unsafe.
func (e *Engine) maySignAny(t *task) bool {
	if t.view.Own == nil {
		return true // a proposal, which an open slot always allows once, or an aggregate
	}
	for _, d := range t.duties {
		if e.Guard.Allows(e.validatorOf(d), d.Slot, t.view.Own.Message()) == nil {
			return true
		}
	}
	return false
}

func (e *Engine) join(t *task) {
	d := t.duties[0]
	valid := func(encoded []byte) bool {
		v, err := t.valueOf(encoded)
		if err == nil {
			err = e.checkValue(v, t.view, d)
		}
		if err != nil {
			t.misfit = err
		}
		return err == nil
	}
	t.joinedBlind = !t.view.KnowsTarget
	t.voters = Voters(e.Cluster, t.id)
	t.consensus = qbft.New(t.voters, qbft.Member(t.committee.Position(e.Self)), e.Identity, t.digestOf, valid)
}

// Voters returns the QBFT committee of an instance. The first leader changes with every slot.
// The first leader also differs between committees, so that no operator leads all of its committees at once.
func Voters(c *cluster.Cluster, id wire.Instance) qbft.Committee {
	members := c.Committee(id.Committee).Members
	keys := make([]ed25519.PublicKey, len(members))
	for i, member := range members {
		keys[i] = c.Operator(member).Identity
	}
	return qbft.Committee{
		Instance: id.Name(c.Network), Keys: keys,
		FirstLeader: qbft.Member(firstPlace(id, len(members))), Leaderless: id.Kind.Leaderless(),
	}
}

// firstPlace returns the place of an instance's first leader and first collector.
func firstPlace(id wire.Instance, members int) int {
	return int((uint64(id.Slot) + uint64(id.Committee[0]) + id.Part) % uint64(members))
}

// newlyContradicted reports whether a value would pass while our node had no block of this epoch, and names another target than our node now does.
// Consensus judges a value only once, and may have seen this one before the block came.
func (t *task) newlyContradicted(encoded []byte) bool {
	if !t.joinedBlind || !t.view.KnowsTarget {
		return false
	}
	blind := t.view
	blind.KnowsTarget = false
	v, err := t.valueOf(encoded)
	if err != nil || v.Fits(blind) != nil {
		return false
	}
	if err = v.Fits(t.view); err != nil {
		t.misfit = err
	}
	return err != nil
}

func (e *Engine) onConsensus(t *task, from *peer, m qbft.Message) {
	if m.Type == qbft.Propose && t.newlyContradicted(m.Value) {
		return // to drop a proposal is as safe as to lose it
	}
	out, err := t.consensus.Receive(qbft.Member(t.committee.Position(from.id)), m)
	if err != nil {
		e.counters.BadVotes++
		e.catch(t, from.id, t.committee.Validators[0])
	}
	e.relay(t, out)
}

// relay sends what consensus has to say, and takes its decision if it has one.
func (e *Engine) relay(t *task, out []qbft.Outgoing) {
	for _, o := range out {
		frame := &wire.Consensus{Instance: t.id, Message: o.Message}
		if o.To == qbft.Everyone {
			e.broadcast(t.committee.Members, frame)
		} else {
			e.send(t.committee.Members[o.To], frame)
		}
	}
	if decided := t.consensus.Decision(); decided != nil && t.message == nil {
		if value, err := t.valueOf(decided); err == nil {
			t.value, t.message = value, value.Message()
		}
	}
}
