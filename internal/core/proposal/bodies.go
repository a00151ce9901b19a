package proposal

import (
	"time"

	"github.com/splitkey/splitkey/internal/core/blockbody"
	"github.com/splitkey/splitkey/internal/core/instance"
	"github.com/splitkey/splitkey/internal/core/qbft"
	"github.com/splitkey/splitkey/internal/core/wire"
	"github.com/splitkey/splitkey/internal/eth/duty"
)

// A committee agrees on the outline of a duty.Outlined value, and the block body follows from the member that proposed it.
// Every member collects the partials, and each one that holds the block body submits the signature.
//
// An outline whose block body we lack is hearsay: we vote for it once f+1 members have.
// So a decided outline's block body is with a healthy member, and the slowest links hold nobody up.
//
// From Gloas on, the votes wait only for the block, and a large envelope trails: see package blockbody. The rest is for other large
// block bodies, and for a committee with too many members of earlier releases.
//
// Every member sends a large block body of its own as soon as it has one. So a later leader's copies are not begun afresh.
//
// A large block body may not reach anybody in time. So there is one exception, late in the duty's time:
// we vote for the outline alone if the round's leader gives the go-ahead, its block body is large, and so is our own node's.
// The leader may then be the block body's only holder. A Byzantine leader cannot bring that exception about,
// neither by making its own block body large nor by being slow: see turns.go.

// bothLarge reports whether an outline's block body is large, and so is our own node's.
func (m *Machine) bothLarge(outline duty.Outline) bool {
	return outline != nil && outline.BodySize() > blockbody.Large && m.body.OwnIsLarge()
}

// checkBody returns why an outline's block body is not valid, if we hold that block body.
func (m *Machine) checkBody(outline duty.Outline) error {
	if whole := m.body.Whole(outline.Bytes()); whole != nil {
		return whole.Fits(m.View)
	}
	return nil
}

// awaitsBody reports whether we lack an outline's block body, and may not vote for the outline alone.
func (m *Machine) awaitsBody(outline duty.Outline) bool {
	excused := m.bothLarge(outline) && m.heeded == qbft.DigestOf(outline.Bytes())
	return !excused && m.body.Block(outline) == nil
}

// LastCallForEnvelope returns until when a block's partials wait for an envelope that trails. nodeTime is how long our node
// takes over a request. The block is then published within two thirds of its time: at 2 s on Ethereum.
func LastCallForEnvelope(in *instance.Instance, nodeTime time.Duration) time.Time {
	needed := 2*proposalHop(in.Pace, in.QuorumTrip()) + proposalMargin(in.Pace) + nodeTime
	return in.Pace.Due.Add(-in.Pace.Due.Sub(in.Pace.Opens)/3 - needed)
}

// Whole returns a decided value with its block body, which may lack an envelope that trails. It returns nil while we lack either.
func (m *Machine) Whole(decided duty.Value) duty.Value {
	outline, outlined := decided.(duty.Outline)
	if !outlined {
		return decided
	}
	if whole := m.body.Block(outline); whole != nil {
		return whole
	}
	return nil
}

// SendBody sends those of our pieces whose turn has come. Call it after a step's votes, which then leave first.
// decided is nil until the task has taken the decision, and signed says that its signature is whole.
func (m *Machine) SendBody(decided duty.Value, signed bool) {
	if decided == nil && m.body.OwnIsLarge() {
		m.declareShortfall()
	}
	aim := m.aim(decided, signed)
	m.body.Send(aim)
	// A leader that hears nobody would get no partials, and its block would be lost with the members' signature.
	if aim == blockbody.SendToAll && m.heardInSlot().Size() > 1 {
		m.goAheadIfLate()
	}
}

// aim returns what our uplink is for now.
func (m *Machine) aim(decided duty.Value, signed bool) blockbody.Aim {
	switch {
	case !m.body.IsReady():
		// A node that answers at once leaves no time to warm a link.
		if decided == nil && m.body.WantsWarmLinks() && m.Awaited(m.Began.Add(proposalMargin(m.Pace)/2)) {
			return blockbody.WarmLinks
		}
	case decided == nil && m.leads():
		return blockbody.SendToAll
	case decided == nil:
		if m.sendsAhead() {
			return blockbody.SendAhead
		}
	case m.Whole(decided) != duty.Value(m.body.Own()):
		// Another member's value was decided.
	case !signed && m.body.Trails(m.body.Own().Outline()):
		return blockbody.SendToAll // the partials wait for it
	case m.heads.Latest().Root == m.Message.Root() && !m.owesEnvelope(decided):
		// The network has the block. Our uplink is now needed for the votes on that block.
	default:
		return blockbody.Secure
	}
	return blockbody.Rest
}

// sendsAhead reports whether we send our block body although another member leads. Once we have voted, the uplink is for that
// round's votes. An uplink that is too thin for 2f copies is filled only for a turn before the last call:
// its queue holds up our receipts, and so the leader's block body.
func (m *Machine) sendsAhead() bool {
	if !m.body.OwnIsLarge() || m.Consensus.Phase().Proposed {
		return false
	}
	f := m.Voters.F()
	mayUseTurn := m.firstLeaders(f).Has(m.OwnPlace()) && int(m.Round()) < f && !m.fellShort()
	return mayUseTurn || !m.uplinkIsThin()
}

// owesEnvelope reports whether a decided block is self-built, and our node still lacks its payload.
func (m *Machine) owesEnvelope(decided duty.Value) bool {
	outline, hasBid := decided.(*duty.BidOutline)
	revealed, _ := m.heads.PayloadOf(m.Message.Root())
	return hasBid && outline.SelfBuilt() && !revealed
}

// goAheadIfLate tells the members to wait no longer for our large block body, as soon as that can count for any.
func (m *Machine) goAheadIfLate() {
	// The way between two other members is hardly longer than one by way of us.
	if !m.wentAhead && m.body.OwnIsLarge() && (m.fellShort() || m.Awaited(m.earliestCall(2*m.FarTrip()))) {
		m.wentAhead = true
		outline := qbft.DigestOf(m.body.Own().Outline().Bytes())
		m.Broadcast(m.Committee.Members, &wire.GoAhead{Instance: m.ID, Outline: outline})
	}
}
