package keymanager

import (
	"errors"
	"fmt"

	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/keys/keyapi"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/keys/poollog"
	"github.com/splitkey/splitkey/internal/keys/sharedb"
)

// listSuspects serves the ListSuspects step. The watch goes by local ids, and the pool by its own.
func (pc *poolConnection) listSuspects(questions []keyapi.None) ([]keyapi.Suspects, []error) {
	suspects, outage := pc.watch.suspects(pc.pool)
	answer := keyapi.Suspects{Outage: outage}
	local := pc.ShareDB.Contents().LocalIDs()
	for id, record := range pc.log.Operators {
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
func (pc *poolConnection) accuse(accusations []poollog.Accusation) ([]manifest.Signature, []error) {
	c := pc.ShareDB.Contents()
	return keyapi.InTurn(func(a poollog.Accusation) (none manifest.Signature, _ error) {
		if err := a.At.CheckPresent(pc.Host.Now()); err != nil {
			return none, err
		}
		if err := pc.log.CheckAccusation(a); err != nil {
			return none, err
		}
		validator, _ := pc.validator(c, a.Move.PublicKey)
		held := validator.Latest(a.Move.Generation - 1)
		inService := held != nil && held.Share != nil && validator.Doppelganger.State == sharedb.DoppelgangerCleared
		if !inService || held.Ticket != a.Move.Ticket {
			return none, errors.New("we have no share of its newest generation in service")
		}
		if err := pc.checkSuspected(a.Leaver); err != nil {
			return none, err
		}
		return manifest.Sign(pc.identity, a.Digest()), nil
	})(accusations)
}

// checkLeaver fails if the standing rule has opened a move, and we do not accuse its leaver now. The accusations in
// the log are not enough: the leaver may have come back since.
func (pc *poolConnection) checkLeaver(move *poollog.OpenMove) error {
	if !move.ByRule() {
		return nil
	}
	return pc.checkSuspected(move.Leaver)
}

// checkSuspected fails unless we have ourselves found a member dead, or a cheat, for the standing rule's time.
func (pc *poolConnection) checkSuspected(leaver cluster.OperatorID) error {
	rule := pc.log.Rule
	if rule == nil {
		return poollog.ErrNoRule
	}
	record := pc.log.Operators[leaver]
	suspects, outage := pc.watch.suspects(pc.pool)
	suspicion, suspected := suspects[pc.ShareDB.Contents().LocalIDs()[record.Identity]]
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
