package adversary

import (
	"slices"

	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/core/qbft"
	"github.com/splitkey/splitkey/internal/core/wire"
	"github.com/splitkey/splitkey/internal/eth/duty"
)

// vote is what an honest member said.
type vote struct {
	by qbft.Member
	qbft.Message
}

// backers counts the honest members that cast one kind of vote for a value.
func (p *plot) backers(t qbft.Type, r qbft.Round, v *value) (n int) {
	for _, m := range p.votes {
		if m.Type == t && m.Round == r && m.Digest == v.digest {
			n++
		}
	}
	return n
}

// choiceOf returns what a member voted for in a round with no leader, or nil.
func (p *plot) choiceOf(member qbft.Member) *value {
	for _, o := range p.proposals {
		chose := func(m vote) bool {
			return m.by == member && m.Type == qbft.Prepare && m.Round == 1 && m.Digest == o.digest
		}
		if slices.ContainsFunc(p.votes, chose) {
			return o.value
		}
	}
	return nil
}

func (a *adversary) onConsensus(from cluster.OperatorID, frame *wire.Consensus) {
	honest := !a.inGang(from)
	p := a.join(from, frame.Instance)
	if p == nil || frame.Round < 1 || frame.Round > qbft.MaxRound {
		return
	}
	m := vote{qbft.Member(p.committee.Position(from)), frame.Message}
	if p.voters.Led(m.Round) && m.Type == qbft.Propose && m.by == p.voters.Leader(m.Round) || !p.voters.Led(m.Round) && m.Type == qbft.Prepare && honest {
		a.onProposal(p, m.Message, honest)
	}
	if honest {
		a.onVote(p, m)
	}
	a.advance(p)
}

func (p *plot) parse(encoded []byte) *value {
	parsed, err := duty.ParseValue(p.id.Kind, encoded)
	if err != nil {
		return nil
	}
	return valueOf(parsed)
}

// onProposal records a proposal. A round can have several: if it has no leader, or if an honest leader has forgotten its first.
func (a *adversary) onProposal(p *plot, m qbft.Message, honest bool) {
	v := p.parse(m.Value)
	known := func(o proposal) bool { return o.round == m.Round && (o.digest == v.digest || !honest) }
	if v == nil || slices.ContainsFunc(p.proposals, known) {
		return
	}
	p.proposals = append(p.proposals, proposal{m.Round, v})
	if honest && a.isBait(p, v, p.id.Slot+1) {
		p.bait = v
	}
}

// onVote works out what is being signed, since only a collector gets to see the partials.
// Once f+1 honest members have committed to a value or marked it, that value is as good as decided.
func (a *adversary) onVote(p *plot, m vote) {
	same := func(o vote) bool {
		return o.by == m.by && o.Type == m.Type && o.Round == m.Round && o.Digest == m.Digest
	}
	if m.Marked {
		p.votes = slices.DeleteFunc(p.votes, same) // a mark takes the place of its vote
	}
	if slices.ContainsFunc(p.votes, same) || slices.ContainsFunc(m.Reports, func(r qbft.RoundChangeReport) bool { return !p.fits(r, m.Round) }) {
		return
	}
	p.votes = append(p.votes, m)
	if m.Round > 1 && p.began[m.Round].IsZero() {
		p.began[m.Round] = a.now
	}
	if m.Type == qbft.RoundChange || m.Type == qbft.Decided {
		switch v := p.parse(m.Value); {
		case v == nil:
		case m.Type == qbft.Decided:
			a.onDecision(p, v.message)
		default:
			p.reported = append(p.reported, proposal{m.Round, v})
		}
	}
	for _, o := range p.proposals {
		if max(p.backers(qbft.Commit, o.round, o.value), p.markers(o.value)) > p.voters.F() {
			a.onDecision(p, o.message)
		}
	}
}

// fits guards against a member that is broken.
func (p *plot) fits(r qbft.RoundChangeReport, round qbft.Round) bool {
	return int(r.Signer) < len(p.keys) && r.Prepared < round && len(r.Voted) == int(round)-1
}
