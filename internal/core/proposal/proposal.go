// Package proposal has the rules by which a committee agrees on a block. It is a pure machine.
//
//   - timer.go and leaving.go give up on a leader, slowleaders.go passes over a slow one, and turns.go shares the time out among the leaders;
//   - bodies.go and shortfall.go say when a vote waits for a block's body, which package blockbody carries;
//   - parents.go judges a block's parent, and appraiser.go and lonebids.go what it earns;
//   - history.go remembers the leaders that have failed us before.
package proposal

import (
	"cmp"
	"errors"
	"time"

	"github.com/splitkey/splitkey/internal/core/agreement"
	"github.com/splitkey/splitkey/internal/core/blockbody"
	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/core/heads"
	"github.com/splitkey/splitkey/internal/core/instance"
	"github.com/splitkey/splitkey/internal/core/qbft"
	"github.com/splitkey/splitkey/internal/core/wire"
	"github.com/splitkey/splitkey/internal/eth/duty"
)

// Machine is one proposal. It takes frames from its task's first moment, and is an agreement.Rules once it has joined.
type Machine struct {
	agreement.Agreement
	// Lends says that our node is silent, so that we only follow the others. Set it before See.
	Lends bool
	// GuessesPromise says that the query's Promised is only what we may have signed before our start. Set it before Begin.
	GuessesPromise bool

	body      *blockbody.Transfer
	heads     *heads.Log
	history   *History
	timer     proposalTimer
	parents   parents
	left      departure
	appraiser *appraiser // nil unless the block may take a bid, from Gloas on

	goAheads  []qbft.Digest   // by the members' places: the outline that each has given the go-ahead for, or zero
	heeded    qbft.Digest     // the outline whose go-ahead counts now, or zero
	wentAhead bool            // we have given ours
	short     instance.Places // the members that have declared a shortfall

	// What the values were last judged by.
	lent       bool
	bodiesHeld int
	judgedWith knowledge

	parsedOutline duty.Outline // see proposedOutline
	parsedFrom    string
}

// New returns a proposal that has yet to join consensus.
func New(in *instance.Instance, body *blockbody.Transfer, history *History) *Machine {
	m := &Machine{body: body, heads: history.heads, history: history, goAheads: make([]qbft.Digest, len(in.Committee.Members))}
	m.parents = parents{log: history.heads, slot: in.ID.Slot}
	m.Instance, m.OnProposal = in, body.NoteProposal
	return m
}

// Begin joins consensus. heardEarly has the other members that sent their partial of the early RANDAO reveal.
func (m *Machine) Begin(terms agreement.Terms, config duty.ProposerConfig, heardEarly instance.Places) {
	m.Join(terms, m)
	m.timer.reveal, m.timer.heardEarly = terms.Before, heardEarly
	if terms.View.Builder && m.Chain.RulesAt(m.ID.Slot).SeparatePayload {
		m.appraiser = newAppraiser(m.Instance, config.Builders, config.MinBidGwei)
		m.appraiser.gasTarget = m.Chain.GasLimitFor(config, m.ID.Slot)
	}
}

// See implements agreement.Rules.
// An outline is judged by the query, and again whenever a block body has come, or the appraiser has news.
func (m *Machine) See(view duty.View) {
	m.View = view
	changed := m.body.Held() != m.bodiesHeld || m.Lends != m.lent
	m.bodiesHeld, m.lent = m.body.Held(), m.Lends
	m.noteOnce(&m.timer.asked, true)
	m.noteOnce(&m.timer.built, view.Own != nil)
	changed = m.reviewParents() || changed
	if m.appraiser != nil {
		m.appraise()
		changed = changed || m.appraiser.known != m.judgedWith
		m.judgedWith = m.appraiser.known
	}
	if changed {
		m.Rejudge()
	}
}

func (m *Machine) reviewParents() (changed bool) {
	return m.parents.review(m.View.Own, m.Round(), &m.Voters, m.Awaited(m.lateFrom()))
}

// Receive implements agreement.Rules.
func (m *Machine) Receive(from cluster.OperatorID, message qbft.Message, _ time.Time) {
	if message.Type == qbft.Propose && m.passesOver(message.Round) {
		m.Consensus.Abstain(message.Round) // the proposal may come before our timer has run
	}
	m.Deliver(from, message)
}

// HearOffer takes what a member's own node was offered. Call it only after Begin.
func (m *Machine) HearOffer(from cluster.OperatorID, offer duty.Offer) {
	if m.appraiser != nil {
		m.appraiser.hearOffer(from, offer)
		m.See(m.View)
	}
}

// HearOfBody takes any other frame of a proposal than a vote, an offer or a partial.
// An error shows a frame that no honest member sends.
func (m *Machine) HearOfBody(from cluster.OperatorID, frame wire.TaskFrame, sent time.Time) error {
	place := m.Committee.Position(from)
	switch frame := frame.(type) {
	case *wire.GoAhead:
		m.goAheads[place] = cmp.Or(m.goAheads[place], frame.Outline)
	case *wire.Shortfall:
		m.short = m.short.With(place)
	case wire.BodyFrame:
		return m.body.Receive(from, frame, sent)
	}
	return nil
}

// Verdict implements qbft.Judge.
func (m *Machine) Verdict(encoded []byte) qbft.Verdict {
	value, err := m.Check(encoded)
	outline, outlined := value.(duty.Outline)
	var ofEnvelope error
	if err == nil && outlined {
		if err = m.checkBody(outline); m.body.Trails(outline) {
			ofEnvelope, err = err, nil
		}
	}
	if err != nil {
		return m.Withhold(qbft.Invalid, err)
	}
	switch why, _ := m.objection(value); {
	case m.parents.isStale(value):
		return m.Withhold(qbft.Barred, errStaleParent)
	case ofEnvelope != nil:
		// Others may have voted before it came, and bound each later leader. It then costs what a withheld one does.
		return m.Withhold(qbft.Hearsay, ofEnvelope)
	case why != nil:
		return m.Withhold(qbft.Hearsay, why)
	case m.parents.doubts(value):
		return m.Withhold(qbft.Hearsay, errOtherParent)
	case m.GuessesPromise && paysPromise(value, m.View) && !paysPromise(m.View.Own, m.View):
		return m.Withhold(qbft.Hearsay, errFormerRecipient)
	case m.Lends, outlined && m.awaitsBody(outline), !m.View.FirstHand(value):
		return qbft.Hearsay
	}
	return qbft.FirstHand
}

var errFormerRecipient = errors.New("the block pays the former fee recipient, and our node's own does not")

// paysPromise reports whether a valid block pays the recipient of its slot's first preferences, and not the policy's.
func paysPromise(block duty.Value, view duty.View) bool {
	view.Promised = duty.Address{}
	return block != nil && duty.ForConsensus(block).Fits(view) != nil
}

// Choose implements qbft.Judge. A leader that is free to choose proposes its own block.
func (*Machine) Choose(own []byte, _ []qbft.Candidate) []byte { return own }

// Resume implements agreement.Rules. A leader never waits for reports.
func (*Machine) Resume() {}

// Learn has the history take what a decided block shows. Call it again when its block body has come.
func (m *Machine) Learn(decided duty.Value) {
	m.noteAuthor(decided)
	m.reviewBids(decided)
}
