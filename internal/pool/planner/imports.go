package planner

import (
	"errors"
	"fmt"
	"slices"

	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/keys/mandate"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/keys/poolstate"
	"github.com/splitkey/splitkey/internal/keys/sharedb"
	"github.com/splitkey/splitkey/internal/pool/placement"
	"github.com/splitkey/splitkey/internal/pool/survey"
)

// mostLead is how many epochs ahead an import may begin: some nine days. It catches mistakes, since a low watermark
// never comes down.
const mostLead = 2000

// ErrTooSoon says that an import cannot sign as early as its owner has asked.
var ErrTooSoon = fmt.Errorf("the import must become final, and the doppelganger check takes %d epochs", sharedb.DoppelgangerEpochs)

// Present is the chain's present slot by our clock, and the epoch that the beacon node reports as justified.
type Present struct {
	*duty.Chain
	Begun     bool
	Slot      duty.Slot
	Justified duty.Epoch
}

// Epoch returns the present epoch.
func (now Present) Epoch() duty.Epoch { return now.EpochOf(now.Slot) }

// ImportHistory returns the history that an import's switch carries, and the part of it that the owner has asked for.
// The doppelganger check begins after that history, and once the switch is final. So the history ends just early enough
// for the key to sign from the epoch first, or as soon as it can if that is zero.
// wait is how many epochs will pass before the key is dealt.
func ImportHistory(now Present, given duty.Watermark, first, wait duty.Epoch) (history, asked duty.Watermark, _ error) {
	const check = sharedb.DoppelgangerEpochs + 1 // from the history's epoch to the first
	last := now.Epoch() + mostLead
	// This comes first, so that no sum below can overflow.
	if end := max(given.Source, given.Target, now.EpochOf(given.Slot), first); end > last {
		return history, asked, fmt.Errorf("first signing epoch %d is over %d epochs ahead (now %d): "+
			"check --history and --first-epoch", end, mostLead, now.Epoch())
	}
	if !now.Begun && given == (duty.Watermark{}) && first == 0 {
		return history, asked, nil // the key cannot have run anywhere yet
	}
	if now.Justified > now.Epoch() && given != (duty.Watermark{}) {
		return history, asked, fmt.Errorf("the beacon node calls epoch %d justified in epoch %d: try another node",
			now.Justified, now.Epoch())
	}
	end := max(now.Epoch()+poolstate.Lead-2, given.Target, now.EpochOf(given.Slot))
	if asked = given; first != 0 {
		if earliest := max(end, now.Epoch()+wait+poolstate.Lead-2) + check; first < earliest {
			return history, asked, fmt.Errorf("its first epoch can be %d at the earliest: %w", earliest, ErrTooSoon)
		}
		end = first - check
		asked = given.Max(duty.Watermark{Target: end})
	}
	// The history may miss the key's last votes, or be lost. A node that names too low a justified epoch would then
	// allow a surrounding vote, so we go by the clock. While the chain does not finalise, the key waits.
	return given.Max(duty.Watermark{Source: end - 1, Target: end, Slot: now.FirstSlot(end)}), asked, nil
}

// Importing is one key of an import.
type Importing struct {
	Key tbls.PublicKey
	// Asked covers the history and the first epoch that the owner has given.
	Asked duty.Watermark
}

// Imports returns the order for the keys that the log lacks, and for those that need a second import.
// A first import that is open goes to the members that the log names, as far as those fit this command. A second import
// moves no seat by itself, whatever committee is named: its history must reach the members that may sign.
// leftOut are the members that the owner says are dead.
func (p Pool) Imports(keys []Importing, size int, options ValidatorOptions, leftOut []cluster.OperatorID) (mandate.Order, error) {
	if len(options.Committee) > 0 {
		p = p.asIfAllAnswer()
	}
	candidates, gate := p.Candidates(), p.Gate()
	var first, second []mandate.Move
	for _, key := range keys {
		validatorID := manifest.ImportID(key.Key)
		switch v := p.Log.Validator(validatorID); {
		case v == nil:
			first = append(first, mandate.Move{ValidatorID: validatorID, Key: mandate.BLS(key.Key)})
		case v.Halted:
			return mandate.Order{}, fmt.Errorf("validator %v: %w", key.Key, poolstate.ErrHalted)
		case v.HasLeft() || v.Stopping():
			return mandate.Order{}, fmt.Errorf("validator %v has left this pool, or is being stopped, and cannot be imported again", key.Key)
		case v.Newest() == nil && CheckAsked(v, size, options.Committee) != nil:
			placement.Release(candidates, v.Open.Members)
			first = append(first, v.MoveTo(nil))
		case v.Newest() == nil:
			if len(options.Committee) > 0 {
				continue
			}
			if members := exchange(candidates, v, v.Open.Members, unfit(candidates, v, v.Open.Members)); members != nil {
				second = append(second, v.MoveTo(members))
			}
		case v.Open != nil && v.Open.Kind == poolstate.Import:
			if gate.Fits(v, v.Open.Members) != nil {
				second = append(second, v.MoveTo(v.Members()))
			}
		case !v.History().Covers(key.Asked) || p.needsNewImport(v, leftOut):
			members := survey.Intended(v)
			if gate.Fits(v, members) != nil {
				members = v.Members()
			}
			second = append(second, v.MoveTo(members))
		}
	}
	committees, err := p.choose(candidates, slices.Repeat([]int{size}, len(first)), options.Committee)
	if err != nil {
		return mandate.Order{}, err
	}
	for i := range first {
		first[i].Members = committees[i]
	}
	return mandate.Order{Import: &mandate.Import{Own: options.OwnPolicy, Moves: append(first, second...)}}, nil
}

// CheckAsked fails with report.ErrConflict if a key's first import is open for other members than those named, or, with
// none named, for another size.
func CheckAsked(v *validator, size int, named []cluster.OperatorID) error {
	if v.Newest() != nil || len(named) == 0 && len(v.Open.Members) == size || slices.Equal(v.Open.Members, slices.Sorted(slices.Values(named))) {
		return nil
	}
	return conflict(errors.New("another copy of the pool has ordered its import to other members"))
}

// needsNewImport reports whether a key cannot sign without one: a member says that it may run elsewhere and too few others
// have passed it, or too few shares are left to deal.
// Silent members may only be cut off from us, so they count as lost only if the owner leaves them out.
func (p Pool) needsNewImport(v *validator, leftOut []cluster.OperatorID) bool {
	k := p.Keys[v.ValidatorID]
	if k == nil || k.NextGeneration() != v.NextGeneration() {
		return false
	}
	_, lost := k.Holders(k.Last())
	for _, id := range v.Members() {
		if k.Holdings[id] == nil && slices.Contains(leftOut, id) {
			lost++
		}
	}
	return k.MayRunElsewhere() && !k.HasPassedCheck() || lost > cluster.Tolerated(len(v.Members())) && len(k.Dealers()) == 0
}

// Stop returns the stop that the log lacks for a key, or none. A stop cannot be undone, and the members that hand over
// stop signing. So Stop refuses one that it expects to stall.
// A key that the pool never had gets a stop if the pool has claimed it, since only that ends the claim.
func (p Pool) Stop(key tbls.PublicKey, isClaimed bool) ([]mandate.Move, error) {
	validatorID := manifest.ImportID(key)
	v := p.Log.Validator(validatorID)
	switch {
	case v != nil && v.Freed:
		return nil, errors.New("the pool has freed it")
	case v != nil && v.Halted:
		return nil, poolstate.ErrHalted
	case v != nil && (v.Stopped() || v.Stopping()):
		return nil, nil
	case v.Newest() == nil && isClaimed:
		return []mandate.Move{{ValidatorID: validatorID, Key: mandate.BLS(key)}}, nil
	case v.Newest() == nil:
		return nil, errors.New("this pool has not imported it")
	}
	unable := slices.DeleteFunc(slices.Clone(v.Members()), func(id cluster.OperatorID) bool {
		k := p.Keys[v.ValidatorID]
		return k != nil && k.Holdings[id] != nil
	})
	if spare := cluster.Tolerated(len(v.Members())); len(unable) > spare {
		return nil, fmt.Errorf("%d of its %d members do not answer, and a stop needs %d of them; nothing was changed",
			len(unable), len(v.Members()), 2*spare+1)
	}
	return []mandate.Move{v.MoveTo(nil)}, nil
}

// StartsBy returns the epoch before which an imported key's histories keep it from signing.
func StartsBy(v *poolstate.Validator) duty.Epoch {
	return v.History().Target + 1 + sharedb.DoppelgangerEpochs
}
