package poolstate

import (
	"errors"
	"fmt"
	"slices"

	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/keys/manifest"
)

// Tips is one reader's two states of a lane. Head follows on from Final, and a reorg may replace it.
//
// The hot key, a cancellation and a pool's vouch count from the head, as do the two things below. All else counts only
// once it is final.
type Tips struct {
	Final, Head *State
}

// ErrNotFinal says that something is in the log, and counts only once it is final.
var ErrNotFinal = errors.New("it is not final yet")

// ToDeal returns the head's validator, if its open move may be dealt now.
//
// A dealing cannot be taken back, and a fork can lack a cancellation, or claim any time. So all that waits for the
// delay must be final: the guardian, and the admission of each receiver. So must an auto-replace policy.
func (t Tips) ToDeal(validatorID manifest.Digest) (*Validator, error) {
	v := t.Head.Validator(validatorID)
	switch {
	case t.Head.Halted():
		return nil, ErrVersion
	case v == nil || v.Open == nil || v.Open.Kind == Stop:
		return nil, ErrNoOpenMove
	case t.Head.GuardianSince != t.Final.GuardianSince:
		return nil, fmt.Errorf("the pool's new guardian: %w", ErrNotFinal)
	case v.Open.ByRule() && (t.Final.Rule == nil || t.Final.Rule.Mandate != t.Head.Rule.Mandate):
		return nil, fmt.Errorf("the auto-replace policy: %w", ErrNotFinal)
	}
	seated := t.Final.Validator(validatorID).Members()
	for _, id := range v.Open.Members {
		if !t.Final.Admitted(id) && !slices.Contains(seated, id) {
			return nil, fmt.Errorf("the admission of %s: %w", t.Head.Operators[id].Name, ErrNotFinal)
		}
	}
	return v, nil
}

// History returns a watermark over each history that a key's owner has proved. It only forbids, so the head's counts.
func (t Tips) History(validatorID manifest.Digest) duty.Watermark {
	return t.Final.Validator(validatorID).History().Max(t.Head.Validator(validatorID).History())
}
