// Package agreement runs one task's consensus. Package qbft has the rules of the rounds, and each family of duties has
// its own [Rules] for the values and the timers. All are pure machines.
//
// The families whose first round has no leader are here: [HeadVote], [PayloadVote] and [Sum]. Package proposal has a block's.
package agreement

import (
	"cmp"
	"crypto/ed25519"
	"time"

	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/core/instance"
	"github.com/splitkey/splitkey/internal/core/qbft"
	"github.com/splitkey/splitkey/internal/core/wire"
	"github.com/splitkey/splitkey/internal/eth/duty"
)

// Rules is what a task asks of its consensus, whatever the family of its duty.
type Rules interface {
	// See takes our present view. A verdict holds only until that view changes.
	See(duty.View)
	// Offer gives consensus our own value. Only the first offer counts.
	Offer(own duty.Value)
	// Receive takes a member's message, which was sent at a time by that member's clock.
	Receive(from cluster.OperatorID, m qbft.Message, sent time.Time)
	// Resume has a leader propose once its wait for reports is over.
	Resume()
	// KeepTime runs the round timer. When it expires, consensus asks for the next round and its leader.
	KeepTime()

	// Decision returns the decided value, and LastVote the one that we have last voted for. Either may be nil.
	Decision() duty.Value
	LastVote() duty.Value
	// Settled reports whether no member needs our messages any more.
	Settled() bool
	Round() qbft.Round
	// Misfit returns why we last would not vote for another member's value, or nil.
	Misfit() error
}

// Terms are what we join a task's consensus with.
type Terms struct {
	*instance.Instance
	Cluster  *cluster.Cluster
	Identity ed25519.PrivateKey
	View     duty.View
	Before   *instance.Instance // of the task whose signature this one needed, or nil
}

// Agreement is the part of a task's consensus that all families share. It carries the messages of package qbft.
type Agreement struct {
	*instance.Instance
	Voters    qbft.Committee
	Consensus *qbft.Instance
	View      duty.View // what we judge a value by
	// OnProposal is told of each value that we propose, before the proposal leaves. It may be nil.
	OnProposal func(value []byte)

	duty    duty.Duty // the task's first duty. A value that suits one of the task's duties suits them all
	offered bool      // consensus has our own value
	misfit  error
}

// Join begins consensus, in which a family's judge weighs the values.
func (a *Agreement) Join(terms Terms, judge qbft.Judge) {
	a.accept(terms)
	a.Voters = Voters(terms.Cluster, a.ID)
	a.Consensus = qbft.New(a.Voters, a.memberOf(a.Self), terms.Identity, judge)
}

func (a *Agreement) accept(terms Terms) {
	a.Instance, a.View, a.duty = terms.Instance, terms.View, terms.Duties[0]
}

// Voters returns the QBFT committee of an instance. The first leader changes with every slot.
// The first leader also differs between committees, so that no operator leads all of its committees at once.
func Voters(c *cluster.Cluster, id wire.Instance) qbft.Committee {
	committee := c.Committee(id.Committee)
	members := committee.Members
	keys := make([]ed25519.PublicKey, len(members))
	for i, member := range members {
		keys[i] = c.Operator(member).Identity
	}
	return qbft.Committee{
		Instance:    id.Name(c.Network),
		Keys:        keys,
		FirstLeader: qbft.Member(instance.FirstPlace(committee, id)),
		Leaderless:  id.Kind.Leaderless(),
	}
}

func (a *Agreement) memberOf(id cluster.OperatorID) qbft.Member {
	return qbft.Member(a.Committee.Position(id))
}

// Offer implements Rules.
func (a *Agreement) Offer(own duty.Value) {
	if a.offered {
		return
	}
	a.offered = true
	a.Relay(a.Consensus.Offer(duty.ForConsensus(own).Bytes()))
}

// Deliver gives consensus a member's message, and reports whether an honest member can have sent it.
func (a *Agreement) Deliver(from cluster.OperatorID, m qbft.Message) (sound bool) {
	out, err := a.Consensus.Receive(a.memberOf(from), m)
	if err != nil {
		a.blame(from)
	}
	a.Relay(out)
	return err == nil
}

func (a *Agreement) blame(cheat cluster.OperatorID) {
	a.Counters.BadVotes++
	a.Catch(cheat, a.Committee.Validators[0])
}

// Rejudge has every value judged again.
func (a *Agreement) Rejudge() {
	a.misfit = nil
	a.Relay(a.Consensus.Rejudge())
}

// Relay sends what consensus has to say.
func (a *Agreement) Relay(out []qbft.Outgoing) {
	for _, o := range out {
		if o.Type == qbft.Propose && a.OnProposal != nil {
			a.OnProposal(o.Value)
		}
		frame := &wire.Consensus{Instance: a.ID, Message: o.Message, Delays: a.Meters.Delays()}
		if o.To == qbft.Everyone {
			a.Broadcast(a.Committee.Members, frame)
		} else {
			a.Send(a.Committee.Members[o.To], frame)
		}
	}
}

// Round implements Rules.
func (a *Agreement) Round() qbft.Round { return a.Consensus.Phase().Round }

// Settled implements Rules.
func (a *Agreement) Settled() bool { return a.Consensus.Settled() }

// Misfit implements Rules.
func (a *Agreement) Misfit() error { return a.misfit }

// Decision implements Rules.
func (a *Agreement) Decision() duty.Value { return a.ValueOf(a.Consensus.Decision()) }

// LastVote implements Rules.
func (a *Agreement) LastVote() duty.Value { return a.ValueOf(a.Consensus.LastVote()) }

// ValueOf parses a value of the task's kind. It returns nil for anything else.
func (a *Agreement) ValueOf(encoded []byte) duty.Value {
	if encoded == nil {
		return nil
	}
	value, err := duty.ParseValue(a.ID.Kind, encoded)
	if err != nil {
		return nil
	}
	return value
}

// Check parses a value, and returns why it is not valid for the duty in our view.
func (a *Agreement) Check(encoded []byte) (duty.Value, error) {
	value, err := duty.ParseValue(a.ID.Kind, encoded)
	if err != nil {
		return nil, err
	}
	return value, CheckValue(a.Chain, value, a.View, a.duty)
}

// Withhold returns a verdict that keeps our vote back, and notes why for the duty's trace.
func (a *Agreement) Withhold(verdict qbft.Verdict, why error) qbft.Verdict {
	a.misfit = why
	return verdict
}

// Behind implements qbft.Judge for a family that has no fallback.
func (a *Agreement) Behind([]byte) []qbft.Digest { return nil }

// CheckValue returns why a value is not valid for a duty, for a member with this view.
func CheckValue(chain *duty.Chain, v duty.Value, view duty.View, d duty.Duty) error {
	return cmp.Or(v.Message().Check(chain, d), v.Fits(view))
}
