package migration

import (
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/keys/mandate"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/keys/poolstate"
	"github.com/splitkey/splitkey/internal/pool/survey"
)

// All who knew of a stop or a move may have been restored to before it. The key's next holders read no opening, so the
// migration must not bring it back: see model/chainlog/loststops.go.

// Watch returns those of some keys that vote from now on, or did in an earlier watch. It returns none only
// after two epochs with no vote of any. A key in since also counts as voting if it has voted in that epoch or a later
// one, and as unread if no node can tell.
type Watch func(keys []tbls.PublicKey, since map[tbls.PublicKey]duty.Epoch) (voting, unread []tbls.PublicKey, _ error)

// ErrStopsUnnamed asks for what only the guardian knows. A stopped key that rests looks just like one that was never stopped.
var ErrStopsUnnamed = errors.New("nothing was drafted, since no disk can show that it is not from before the stop of an imported key")

// resumers has the keys whose members sign again once the lane is open.
type resumers map[tbls.PublicKey]*survey.Key

func (r resumers) keys() []tbls.PublicKey {
	return slices.SortedFunc(maps.Keys(r), tbls.PublicKey.Compare)
}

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
func (l *OldLog) stopDoubts(stopped []tbls.PublicKey, resuming resumers, order *mandate.OpenLane) (doubts []Doubt, _ error) {
	for _, key := range stopped {
		v := l.State.Validators[manifest.ImportID(key)]
		if v == nil {
			return nil, fmt.Errorf("%v is no imported key of this pool", key)
		}
		if !v.Stopped() || resuming[key] != nil && !slices.Contains(order.Unfinished, uint32(v.Position)) {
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

// unsignedFrom returns the epoch from which a key's members know of no vote of their own. It takes the word of f + 1,
// since a liar could claim the votes of the key's next client.
func unsignedFrom(k *survey.Key) (_ duty.Epoch, isKnown bool) {
	members := k.Members()
	if k.Last() > 0 && k.Certificate(k.Last()) == nil { // its move or stop is unfinished
		members = k.Generation(k.Last() - 1).Members
	}
	var epochs []duty.Epoch
	for _, id := range members {
		if h := k.Holdings[id]; h != nil && h.Stored != nil {
			epochs = append(epochs, max(h.Stored.Target, h.NewestFrom))
		}
	}
	slices.Sort(epochs)
	if at := len(epochs) - 1 - cluster.Tolerated(len(members)); at >= 0 {
		return epochs[at], true
	}
	return 0, false
}

// liveDoubts has those of some keys that vote, although upgraded members sign nothing before the opening, and the
// imported ones that may have voted since their members last did.
func liveDoubts(keys []tbls.PublicKey, resuming resumers, watch Watch) (doubts []Doubt, _ error) {
	if len(keys) == 0 {
		return nil, nil
	}
	since := map[tbls.PublicKey]duty.Epoch{}
	for _, key := range keys {
		switch from, isKnown := unsignedFrom(resuming[key]); {
		case resuming[key].ValidatorID != manifest.ImportID(key):
		case isKnown:
			since[key] = from
		default:
			doubts = append(doubts, doubt(key, "its members do not say when they last signed, so they must upgrade. "+mayHaveLeft))
		}
	}
	voting, unread, err := watch(keys, since)
	for _, key := range voting {
		doubts = append(doubts, doubtOfHolders(key, "it votes, or has cast votes that its members do not know, "+
			"so it runs elsewhere, or at members on an earlier release, or their disks were restored"))
	}
	for _, key := range unread {
		doubts = append(doubts, doubt(key, fmt.Sprintf("no beacon node can tell whether it has voted since epoch %d, "+
			"so use an archive node. %s", since[key], mayHaveLeft)))
	}
	return doubts, err
}

const mayHaveLeft = "Accept it only if the pool has never stopped it: it then signs again"

// unhalted returns those of some keys that no doubt halts.
func unhalted(keys []tbls.PublicKey, doubts []Doubt) []tbls.PublicKey {
	halts := haltedKeys(doubts)
	return slices.DeleteFunc(keys, func(key tbls.PublicKey) bool { return halts[key] })
}
