package tracker

import (
	"fmt"
	"slices"

	"github.com/splitkey/splitkey/internal/eth/duty"
)

// keptProposals is how many proposals are remembered, of any age.
const keptProposals = 32

// Payload says where a decided block's payload came from, and what it promises to the fee recipient.
type Payload struct {
	Source duty.PayloadSource `json:"source"` // local, builder, bid, or unknown if we saw no decision
	// Gwei is null for a payload that only other members' nodes have valued. A bid always has its value.
	Gwei *uint64 `json:"value_gwei"`
}

// PayloadOf returns earnings as they are shown.
func PayloadOf(e duty.Earnings) Payload {
	switch {
	case e.Source == "":
		return Payload{Source: duty.SourceUnknown}
	case e.Gwei == duty.UnknownGwei:
		return Payload{Source: e.Source}
	}
	return Payload{e.Source, &e.Gwei}
}

func (p Payload) String() string {
	if p.Gwei == nil {
		return fmt.Sprintf("source %s, value not known here", p.Source)
	}
	return fmt.Sprintf("source %s, value %d gwei", p.Source, *p.Gwei)
}

// Fate is what the chain has shown of a proposal.
type Fate string

// The fates, as Proposals counts them.
const (
	FatePending  Fate = "pending"
	FateIncluded Fate = "included"
	FateMissed   Fate = "missed"
	FateUnjudged Fate = "unjudged"
)

// Proposal is a block that one of our validators owed.
type Proposal struct {
	Slot      duty.Slot           `json:"slot"`
	Validator duty.ValidatorIndex `json:"validator"`
	Fate      Fate                `json:"outcome"` // pending, included, missed or unjudged
	Payload
}

func (p *Proposal) duty() duty.Duty {
	return duty.Duty{Kind: duty.KindProposal, Slot: p.Slot, Validator: p.Validator}
}

// SourceTotal counts the included blocks of one source.
type SourceTotal struct {
	Blocks int    `json:"blocks"`
	Valued int    `json:"valued_blocks"` // those whose value we know
	Gwei   uint64 `json:"value_gwei"`    // the sum of those values
}

// judgeProposal counts a proposal that is pending no more.
func (t *Totals) judgeProposal(p *Proposal, fate Fate) {
	switch p.Fate = fate; fate {
	case FateMissed:
		t.OnChain.Proposals.Missed++
	case FateIncluded:
		t.OnChain.Proposals.Included++
		total := t.Sources[p.Source]
		if total.Blocks++; p.Gwei != nil {
			total.Valued++
			total.Gwei += *p.Gwei
		}
		t.Sources[p.Source] = total
	default:
		t.OnChain.Proposals.Unjudged++
	}
}

// noteProposal may hear of one proposal twice: from a list that came late, and then from the engine.
func (t *Tracker) noteProposal(d duty.Duty, earnings duty.Earnings) {
	if at := slices.IndexFunc(t.proposals, func(p *Proposal) bool { return p.Slot == d.Slot && p.Validator == d.Validator }); at >= 0 {
		if earnings.Source != "" {
			t.proposals[at].Payload = PayloadOf(earnings)
		}
		return
	}
	p := &Proposal{d.Slot, d.Validator, FatePending, PayloadOf(earnings)}
	t.pending.proposals = append(t.pending.proposals, p)
	t.proposals = keepLast(append(t.proposals, p), keptProposals)
}

// LatestProposals returns the remembered proposals, the newest first.
func (t *Tracker) LatestProposals() []Proposal {
	t.mu.Lock()
	defer t.mu.Unlock()
	latest := []Proposal{}
	for _, p := range slices.Backward(t.proposals) {
		latest = append(latest, *p)
	}
	return latest
}
