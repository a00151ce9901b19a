package engine

import (
	"bytes"
	"cmp"
	"crypto/ed25519"

	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/core/qbft"
	"github.com/splitkey/splitkey/internal/core/wire"
	"github.com/splitkey/splitkey/internal/eth/duty"
)

// agreement is one task's consensus. Package qbft has the rules.
// The agreement judges the values, runs the round timer, and carries the messages.
type agreement struct {
	*instance
	duty      duty.Duty // the task's first duty. A value that suits one of the task's duties suits them all
	voters    qbft.Committee
	consensus *qbft.Instance
	timer     roundTimer
	blocks    blockCache

	view        duty.View // what we judge a value by
	joinedBlind bool      // when we joined consensus, our view knew no target
	offered     bool      // consensus has our own value
	misfit      error     // why another member's value was last found invalid
}

func newAgreement(cfg Config, t *task, view duty.View) *agreement {
	a := &agreement{
		instance:    &t.instance,
		duty:        t.duties[0],
		voters:      Voters(cfg.Cluster, t.id),
		view:        view,
		joinedBlind: !view.KnowsTarget,
	}
	a.consensus = qbft.New(a.voters, a.memberOf(cfg.Self), cfg.Identity, a.blocks.digestOf, a.valid)
	a.timer = roundTimer{instance: a.instance, voters: &a.voters}
	if t.before != nil {
		a.timer.before = &t.before.instance
	}
	return a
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
		Instance:    id.Name(c.Network),
		Keys:        keys,
		FirstLeader: qbft.Member(firstPlace(id, len(members))),
		Leaderless:  id.Kind.Leaderless(),
	}
}

func (a *agreement) memberOf(id cluster.OperatorID) qbft.Member {
	return qbft.Member(a.committee.Position(id))
}

// offer gives consensus our own value. Only the first offer counts.
func (a *agreement) offer(own duty.Value) {
	if a.offered {
		return
	}
	a.offered = true
	a.relay(a.consensus.Offer(own.Bytes()))
}

// receive gives consensus a member's message. A message with a block that is not parsed yet comes back later.
// A message that consensus would ignore or refuse unread does not wait, so its block is never parsed.
func (a *agreement) receive(f taskFrame, m qbft.Message) {
	from := a.memberOf(f.from.id)
	if carriesBlock(f.frame) && a.consensus.Wants(from, m) && a.blocks.find(m.Value) == nil {
		first := a.blocks.noteRequest(blockMessage{from, m.Type, m.Round})
		if first {
			a.do(ParseBlock{f})
		}
		return
	}
	if m.Type == qbft.Propose && a.newlyContradicted(m.Value) {
		return // to drop a proposal is as safe as to lose it
	}
	out, err := a.consensus.Receive(from, m)
	if err != nil {
		a.counters.BadVotes++
		a.catch(f.from.id, a.committee.Validators[0])
	}
	a.relay(out)
}

// keepTime runs the round timer. When the timer expires, consensus asks for the next round and its leader.
func (a *agreement) keepTime() {
	if a.timer.phase == a.consensus.Phase() {
		if expiry := a.timer.expiry(); !a.reached(expiry) {
			a.wakeAt(expiry)
			return
		}
		a.counters.Timeouts++
		a.relay(a.consensus.Timeout())
	}
	a.timer.start(a.consensus.Phase())
	if expiry := a.timer.expiry(); !a.reached(expiry) {
		a.wakeAt(expiry)
	}
}

// round returns the round that we are in.
func (a *agreement) round() qbft.Round { return a.consensus.Phase().Round }

// decision returns the decided value, or nil.
func (a *agreement) decision() duty.Value {
	decided := a.consensus.Decision()
	if decided == nil {
		return nil
	}
	value, err := a.parse(decided)
	if err != nil {
		return nil
	}
	return value
}

// relay sends what consensus has to say.
func (a *agreement) relay(out []qbft.Outgoing) {
	for _, o := range out {
		frame := &wire.Consensus{Instance: a.id, Message: o.Message}
		if o.To == qbft.Everyone {
			a.broadcast(a.committee.Members, frame)
		} else {
			a.send(a.committee.Members[o.To], frame)
		}
	}
}

// valid reports whether we may vote for a value.
func (a *agreement) valid(encoded []byte) bool {
	value, err := a.parse(encoded)
	if err == nil {
		err = checkValue(a.chain, value, a.view, a.duty)
	}
	if err != nil {
		a.misfit = err
	}
	return err == nil
}

// newlyContradicted reports whether a value would pass while our node had no block of this epoch,
// and names another target than our node now does.
// Consensus judges a value only once, and may have seen this one before the block came.
func (a *agreement) newlyContradicted(encoded []byte) bool {
	if !a.joinedBlind || !a.view.KnowsTarget {
		return false
	}
	blind := a.view
	blind.KnowsTarget = false
	value, err := a.parse(encoded)
	if err != nil || value.Fits(blind) != nil {
		return false
	}
	err = value.Fits(a.view)
	if err != nil {
		a.misfit = err
	}
	return err != nil
}

// parse is duty.ParseValue, without the work for a block that is parsed already or is our own.
func (a *agreement) parse(encoded []byte) (duty.Value, error) {
	if block := a.blocks.find(encoded); block != nil {
		return block.value, block.err
	}
	if own := a.view.Own; a.id.Kind == duty.KindProposal && own != nil && bytes.Equal(own.Bytes(), encoded) {
		return own, nil
	}
	return duty.ParseValue(a.id.Kind, encoded)
}

// checkValue returns why a value is not valid for a duty, for a member with this view.
func checkValue(chain *duty.Chain, v duty.Value, view duty.View, d duty.Duty) error {
	return cmp.Or(v.Message().Check(chain, d), v.Fits(view))
}
