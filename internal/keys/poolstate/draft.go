package poolstate

import (
	"fmt"
	"time"

	"github.com/splitkey/splitkey/internal/keys/mandate"
)

// Draft returns the unsigned mandates for some orders. It splits a long order, skips an empty one, and chains the
// mandates to the log's last. It fails if one of them would be void in a block of this time, so that the guardian never
// signs in vain.
func (s *State) Draft(now time.Time, orders ...mandate.Order) ([]mandate.Mandate, error) {
	drafts, _, err := s.Rehearse(now, orders...)
	return drafts, err
}

// Rehearse is Draft, and also returns the state after the drafts. That is no state of the lane, and is only for planning.
func (s *State) Rehearse(now time.Time, orders ...mandate.Order) (drafts []mandate.Mandate, _ *State, _ error) {
	trial, err := s.trialAt(now)
	if err != nil {
		return nil, nil, err
	}
	for _, order := range orders {
		for _, part := range order.Split() {
			draft := mandate.Mandate{Pool: s.Pool, Order: part}
			if err := trial.tryDraft(&draft); err != nil {
				return nil, nil, err
			}
			drafts = append(drafts, draft)
		}
	}
	return drafts, trial, nil
}

// tryDraft chains a draft to the state's last mandate, and carries it out.
func (s *State) tryDraft(draft *mandate.Mandate) error {
	if err := draft.CheckShape(); err != nil || !draft.TakesRecord() {
		return err
	}
	if draft.Version != nil && *draft.Version > Version {
		return fmt.Errorf("this build reads no log after version %d", Version)
	}
	if draft.Policy != nil {
		if err := draft.Policy.Policy.Builders.Check(); err != nil {
			return err
		}
	}
	if draft.IsChained() {
		draft.Previous = s.LastMandate
	}
	return s.carryOut(draft)
}

// Try returns the state after an entry that the hot key would seal for a block of this time, or why that would be void.
// So a command spends no gas in vain. The result is no state of the lane, and is only for planning.
func (s *State) Try(entry *Entry, now time.Time) (*State, error) {
	trial, err := s.trialAt(now)
	if err != nil {
		return nil, err
	}
	if err := entry.checkShape(); err != nil {
		return nil, fmt.Errorf("%w: %w", ErrUnreadable, err)
	}
	if err := trial.apply(entry, true, verifyAfresh); err != nil {
		return nil, err
	}
	return trial, nil
}

func (s *State) trialAt(now time.Time) (*State, error) {
	if err := s.checkReadable(); err != nil {
		return nil, err
	}
	trial := s.clone()
	trial.Time = max(s.Time, s.blockTime(now))
	return trial, nil
}
