package keymanager

import (
	"cmp"
	"errors"
	"fmt"

	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/keys/keyapi"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/keys/poolstate"
)

// listSuspects serves the ListSuspects step. The watch goes by local ids, and the pool by its own.
func (pc *poolConnection) listSuspects(questions []keyapi.None) ([]keyapi.Suspects, []error) {
	suspects, outage := pc.m.watch.suspects(pc.pool)
	answer := keyapi.Suspects{Outage: outage}
	local := pc.ShareDB.Contents().LocalIDs()
	for id, record := range pc.log.Head.Operators {
		suspicion, suspected := suspects[local[record.Identity]]
		if suspected && len(answer.Suspects) < keyapi.MostSuspects {
			suspect := keyapi.Suspect{Operator: id, For: suspicion.lasted, Cheat: suspicion.cheat}
			answer.Suspects = append(answer.Suspects, suspect)
		}
	}
	return keyapi.InTurn(func(keyapi.None) (keyapi.Suspects, error) {
		if len(questions) > 1 { // anybody may ask, and an answer can be large
			return keyapi.Suspects{}, errors.New("this step takes one question")
		}
		return answer, nil
	})(questions)
}

// accuse serves the Accuse step. We accuse a leaver only where we could deal, so that the log gets no move for a key
// whose last change is unfinished.
func (pc *poolConnection) accuse(accusations []poolstate.Accusation) ([]manifest.Signature, []error) {
	c := pc.ShareDB.Contents()
	stalled := pc.CheckFinalises(pc.pool)
	return keyapi.InTurn(func(a poolstate.Accusation) (none manifest.Signature, _ error) {
		now := pc.Host.Now()
		if err := cmp.Or(stalled, a.CheckPresent(now), pc.log.Head.CheckAccusation(a, now)); err != nil {
			return none, err
		}
		if err := pc.log.Head.CheckFillable(pc.log.Head.Validator(a.Move.ValidatorID), a.Leaver); err != nil {
			return none, err
		}
		validator, _ := c.Of(pc.pool, a.Move.Key.BLS)
		held := validator.Latest(a.Move.Generation - 1)
		if held == nil || held.Share == nil || !held.Doppelganger.Passed() || held.ValidatorID != a.Move.ValidatorID {
			return none, errors.New("we have no share of its newest generation in service")
		}
		if err := pc.m.watch.checkSuspected(pc.log.Head, a.Leaver); err != nil {
			return none, err
		}
		if now.Before(pc.log.Head.PauseEnd(a.Leaver)) {
			return none, errors.New("the auto-replace policy has replaced another operator within its pause")
		}
		return manifest.Sign(c.Identity, a.Digest()), nil
	})(accusations)
}

// checkSuspected fails unless we have ourselves found a member dead, or a cheat, for the auto-replace policy's time.
func (w *watch) checkSuspected(log *poolstate.State, leaver cluster.OperatorID) error {
	rule := log.Rule
	if rule == nil {
		return poolstate.ErrNoRule
	}
	record := log.Operators[leaver]
	suspects, outage := w.suspects(log.Pool)
	suspicion, suspected := suspects[w.env.ShareDB.Contents().LocalIDs()[record.Identity]]
	switch {
	case outage:
		return errors.New("we lack links to so many members that we accuse nobody")
	case !suspected:
		return fmt.Errorf("we do not find %s dead, or a cheat", record.Name)
	case suspicion.lasted < rule.After:
		return fmt.Errorf("we have suspected %s for %v, and the rule asks for %v",
			record.Name, suspicion.lasted, rule.After)
	}
	return nil
}
