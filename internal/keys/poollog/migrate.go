package poollog

import (
	"slices"

	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/keys/poolstate"
)

// Begin returns the state from which any pool's lane is folded. The first two arguments are those of poolstate.New.
//
// A pool with an old log brings that log up to its closing mandate, and Begin checks each of those entries and their
// votes. If they have no closing mandate, the state has no lane yet: see [poolstate.State.HasLane]. It then only says
// who holds each key.
//
// Open moves, waiting mandates and a standing rule all end with the old log.
func Begin(definition manifest.PoolDefinition, genesis uint32, entries []Decided) (*poolstate.State, error) {
	if !definition.HasOldLog() {
		return poolstate.New(definition, genesis)
	}
	entries, closed := UpToClosing(entries)
	old, err := Fold(definition, entries)
	if err != nil {
		return nil, err
	}
	terms := old.Terms
	terms.Rule = nil
	var closing *Mandate
	if closed {
		terms.Closing, closing = old.Entry, entries[len(entries)-1].Mandate
	}
	var validators []*poolstate.Validator
	for _, v := range old.Validators {
		if len(v.Generations) > 0 {
			validators = append(validators, old.carry(v, old.KeptHistory(closing, v.Ticket)))
		}
	}
	return poolstate.Resume(definition, genesis, terms, validators), nil
}

// KeptHistory returns the history with which a closing mandate leaves an imported key. With nil, only proved ones count.
func (s *State) KeptHistory(closing *Mandate, ticket manifest.Digest) duty.Watermark {
	return s.OwnersHistory(ticket, s.furthest(closing, ticket))
}

// furthest returns the watermark under which a ticket's unproved histories stay. The mandate may be nil.
func (s *State) furthest(closing *Mandate, ticket manifest.Digest) duty.Watermark {
	last, closes := closing.Closes()
	if !closes || closing.Overrules(ticket) {
		return duty.Watermark{}
	}
	slots := duty.Slot(s.Definition.ChainSpec.SlotsPerEpoch)
	return duty.Watermark{Source: last, Target: last, Slot: duty.Slot(last+1) * slots}
}

// carry returns a validator as the lane has it. Each generation gets the whole history, since an import of the old log
// could be logged after a later generation.
func (s *State) carry(old *Validator, history duty.Watermark) *poolstate.Validator {
	v := &poolstate.Validator{
		ValidatorParameters: old.ValidatorParameters,
		Ticket:              old.Ticket,
		Position:            old.Position,
		PublicKey:           old.PublicKey,
		GivenUp:             old.GivenUp,
		Freed:               old.Freed,
		TopUps:              old.topUps,
		OwnPolicies:         old.own,
	}
	for number, g := range old.Generations {
		generation := poolstate.Generation{Kind: old.kindOf(number), Members: g.Members, Leaver: g.Leaver, History: history}
		for _, logged := range g.Sharings {
			generation.Sharing = logged.Digest
			generation.Old = append(generation.Old, poolstate.OldSharing{
				Digest: logged.Digest, Entry: logged.Entry, Watermarks: slices.Clip(logged.Watermarks),
			})
		}
		// Watermarks rise, unless they are an import's. But a takeover may have dropped an earlier one.
		if number > 0 && s.Takeover == 0 {
			generation.FirstEpoch = g.Sharings[0].Watermarks[0].Target
		}
		v.Generations = append(v.Generations, generation)
	}
	return v
}

func (v *Validator) kindOf(generation int) poolstate.Kind {
	switch {
	case len(v.Generations[generation].Members) == 0:
		return poolstate.Stop
	case generation > 0:
		return poolstate.Reshare
	case v.Imported():
		return poolstate.Import
	}
	return poolstate.Create
}
