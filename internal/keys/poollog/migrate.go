package poollog

import (
	"slices"

	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/keys/mandate"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/keys/poolstate"
)

// Begin returns the state from which any pool's lane is folded. The first two arguments are those of poolstate.New.
//
// A pool with an old log brings its entries, and Begin checks each of those and their votes.
func Begin(definition manifest.PoolDefinition, genesis uint32, entries []Decided) (*poolstate.State, error) {
	if !definition.HasOldLog() {
		return poolstate.New(definition, genesis)
	}
	log, err := Verify(definition, entries)
	if err != nil {
		return nil, err
	}
	return log.Begin(genesis, Notes{}), nil
}

// Begin returns the state before the lane's first record. Nothing of the notes outlasts the opening.
// Open moves, waiting mandates and an auto-replace policy all end with the old log.
func (c Copy) Begin(genesis uint32, notes Notes) *poolstate.State {
	terms := c.Terms
	terms.Rule, terms.OldEnd, terms.HotKey = nil, c.Entry, notes.hotKey(c.State)
	return poolstate.Unopened(*c.Definition, genesis, terms, c.carryAll(nil), c)
}

// carryAll returns the validators that have a key. The opening may be nil.
func (s *State) carryAll(opening *mandate.OpenLane) (validators []*poolstate.Validator) {
	for _, v := range s.Validators {
		if len(v.Generations) == 0 {
			continue
		}
		validators = append(validators, s.carry(v, s.KeptHistory(opening, v.ValidatorID)))
	}
	return validators
}

// KeptHistory returns the history with which an opening leaves an imported key. With nil, only proved ones count.
func (s *State) KeptHistory(opening *mandate.OpenLane, validatorID manifest.Digest) duty.Watermark {
	if opening == nil || slices.Contains(opening.Overruled, validatorID) {
		return s.OwnersHistory(validatorID, duty.Watermark{})
	}
	last, slots := opening.Furthest, duty.Slot(s.Definition.ChainSpec.SlotsPerEpoch)
	return s.OwnersHistory(validatorID, duty.Watermark{Source: last, Target: last, Slot: duty.Slot(last+1) * slots})
}

// carry returns a validator as the lane has it. Each generation gets the whole history, since an import of the old log
// could be logged after a later generation.
func (s *State) carry(old *Validator, history duty.Watermark) *poolstate.Validator {
	v := &poolstate.Validator{
		ValidatorParameters: old.ValidatorParameters,
		ValidatorID:         old.ValidatorID,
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
