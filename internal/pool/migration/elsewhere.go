package migration

import (
	"errors"
	"fmt"
	"slices"

	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/keys/mandate"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/keys/poolstate"
	"github.com/splitkey/splitkey/internal/pool/survey"
)

// All who knew of a stop or a move may have been restored to before it. The key's next holders read no opening, so the
// migration must not bring it back: see model/chainlog/loststops.go.

// Watch returns those of some keys that vote from now on, or did in an earlier watch. It returns none only
// after two epochs with no vote of any.
type Watch func([]tbls.PublicKey) ([]tbls.PublicKey, error)

// ErrStopsUnnamed asks for what only the guardian knows. A stopped key that rests looks just like one that was never stopped.
var ErrStopsUnnamed = errors.New("nothing was drafted, since no disk can show that it is not from before the stop of an imported key")

// resumes reports whether a key's members sign once the lane is open, with no doppelganger check of their own.
func resumes(k *survey.Key) bool {
	if k.Stopped() {
		return k.Certificate(k.Last()) == nil
	}
	isChecked := func(id cluster.OperatorID) bool {
		h := k.Holdings[id]
		return h != nil && (h.DoppelgangerChecking || h.DoppelgangerDetected)
	}
	return overFLack(k.Members(), isChecked) != nil
}

// stopDoubts has the keys that the guardian has stopped, unless the log has that stop, and it is finished or will be.
func (l *OldLog) stopDoubts(stopped, resuming []tbls.PublicKey, order *mandate.OpenLane) (doubts []Doubt, _ error) {
	for _, key := range stopped {
		v := l.State.Validators[manifest.ImportID(key)]
		if v == nil {
			return nil, fmt.Errorf("%v is no imported key of this pool", key)
		}
		if !v.Stopped() || slices.Contains(resuming, key) && !slices.Contains(order.Unfinished, uint32(v.Position)) {
			doubts = append(doubts, doubtOfHolders(key, "the guardian has stopped it"))
		}
	}
	return doubts, nil
}

// checkStopsNamed fails if an imported key could sign again, unless the guardian has said which it has stopped.
// That includes a key whose members have yet to check it, since a next client that rests passes their check too.
func (l *OldLog) checkStopsNamed(doubts []Doubt, choices Choices) error {
	var imported []tbls.PublicKey
	for _, v := range l.State.InOrder() {
		if v.ValidatorID == manifest.ImportID(v.PublicKey) && len(v.Generations) > 0 && !v.HasLeft() {
			imported = append(imported, v.PublicKey)
		}
	}
	imported = unhalted(imported, doubts)
	if len(imported) == 0 || choices.NamesAllStops {
		return nil
	}
	return fmt.Errorf("%w. The log has %d that are not stopped, such as %v. One that runs elsewhere by now would be SLASHED. "+
		"So name with --stopped each key that this pool has ever stopped, or give --stopped none", ErrStopsUnnamed, len(imported), imported[0])
}

// ErrStopsTooLate is for a guardian that names a stopped key after the opening, which alone could halt it.
var ErrStopsTooLate = errors.New("the pool has migrated, so --stopped can halt no key any more")

// CheckStopped fails unless a migrated pool has ended each of some keys that the guardian names as stopped.
func CheckStopped(opened *poolstate.State, stopped []tbls.PublicKey) error {
	for _, key := range stopped {
		if v := opened.Validator(manifest.ImportID(key)); v == nil {
			return fmt.Errorf("%v is no imported key of this pool", key)
		} else if !v.Halted && !v.HasLeft() {
			return fmt.Errorf("%w, and THE POOL SIGNS WITH %v. Keep every other client of such a key off, or it will be SLASHED, "+
				"until `splitkey pool stop` has stopped it again", ErrStopsTooLate, key)
		}
	}
	return nil
}

// liveDoubts has those of some keys that vote, although upgraded members sign nothing before the opening.
func liveDoubts(keys []tbls.PublicKey, watch Watch) (doubts []Doubt, _ error) {
	if len(keys) == 0 {
		return nil, nil
	}
	voting, err := watch(keys)
	for _, key := range voting {
		doubts = append(doubts, doubtOfHolders(key, "it votes or has voted, so it runs elsewhere, or at members on an earlier release"))
	}
	return doubts, err
}

// unhalted returns those of some keys that no doubt halts.
func unhalted(keys []tbls.PublicKey, doubts []Doubt) []tbls.PublicKey {
	halts := haltedKeys(doubts)
	return slices.DeleteFunc(keys, func(key tbls.PublicKey) bool { return halts[key] })
}
