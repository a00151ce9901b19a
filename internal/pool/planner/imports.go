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
	"github.com/splitkey/splitkey/internal/pool/survey"
)

// mostLead is how many epochs ahead an import may begin: some nine days. It catches mistakes, since a low watermark
// never comes down.
const mostLead = 2000

// Present is the chain's present slot by our clock, and the epoch that the beacon node reports as justified.
type Present struct {
	*duty.Chain
	Begun     bool
	Slot      duty.Slot
	Justified duty.Epoch
}

// Epoch returns the present epoch.
func (now Present) Epoch() duty.Epoch { return now.EpochOf(now.Slot) }

// ImportHistory returns the history that an import's switch carries. Its first epoch leaves time for the doppelganger check, which
// begins after the current epoch and after everything in the key's history.
func ImportHistory(now Present, history duty.Watermark, first duty.Epoch) (duty.Watermark, error) {
	last := now.Epoch() + mostLead
	tooLate := func(epoch duty.Epoch) error {
		return fmt.Errorf("first signing epoch %d is over %d epochs ahead (now %d): check --history and --first-epoch",
			epoch, mostLead, now.Epoch())
	}
	// This comes first, so that no sum below can overflow.
	if end := max(history.Source, history.Target, now.EpochOf(history.Slot)); end > last {
		return history, tooLate(end)
	}
	var earliest duty.Epoch
	if now.Begun || history != (duty.Watermark{}) {
		earliest = max(now.Epoch()+1, history.Target, now.EpochOf(history.Slot)) + sharedb.DoppelgangerEpochs
	}
	if first == 0 {
		first = earliest
	}
	if first < earliest {
		return history, fmt.Errorf("its first epoch can be %d at the earliest: the doppelganger check takes %d epochs",
			earliest, sharedb.DoppelgangerEpochs)
	}
	if first > last {
		return history, tooLate(first)
	}
	if now.Justified > now.Epoch() && history != (duty.Watermark{}) {
		return history, fmt.Errorf("the beacon node calls epoch %d justified in epoch %d: try another node",
			now.Justified, now.Epoch())
	}
	// The history may miss the key's last votes, or be lost. A node that names too low a justified epoch would then
	// allow a surrounding vote, so we go by the clock. While the chain does not finalise, the key waits.
	lastUnchecked := max(first, sharedb.DoppelgangerEpochs+1) - sharedb.DoppelgangerEpochs - 1
	source := max(now.Epoch(), lastUnchecked, 1) - 1
	return history.Max(duty.Watermark{Source: source, Target: first, Slot: now.FirstSlot(first)}), nil
}

// Importing is one key of an import.
type Importing struct {
	Key tbls.PublicKey
	// Asked covers the history and the first epoch that the owner has given.
	Asked duty.Watermark
}

// Imports returns the order for the keys that the log lacks, and for those that need a second import.
// A key that the log has already goes to the members that the log names, whichever copy of the pool has chosen them.
// leftOut are the members that the owner says are dead.
func (p Pool) Imports(keys []Importing, size int, options ValidatorOptions, leftOut []cluster.OperatorID) (mandate.Order, error) {
	var first, second []mandate.Move
	for _, key := range keys {
		ticket := manifest.ImportTicket(key.Key)
		switch v := p.Log.Validator(ticket); {
		case v == nil:
			first = append(first, mandate.Move{Ticket: ticket, Key: mandate.BLS(key.Key)})
		case v.HasLeft() || v.Stopping():
			return mandate.Order{}, fmt.Errorf("validator %v has left this pool, or is being stopped, and cannot be imported again", key.Key)
		case v.Open != nil && v.Open.Kind == poolstate.Import:
		case !v.History().Covers(key.Asked) || p.needsNewImport(v, leftOut):
			second = append(second, v.MoveTo(survey.Intended(v)))
		}
	}
	committees, err := p.Choose(slices.Repeat([]int{size}, len(first)), options.Committee)
	if err != nil {
		return mandate.Order{}, err
	}
	for i := range first {
		first[i].Members = committees[i]
	}
	return mandate.Order{Import: &mandate.Import{Own: options.OwnPolicy, Moves: append(first, second...)}}, nil
}

// needsNewImport reports whether a key cannot sign without one: a member has seen it run elsewhere, or too few shares are
// left to deal. Silent members may only be cut off from us, so they count as lost only if the owner leaves them out.
func (p Pool) needsNewImport(v *validator, leftOut []cluster.OperatorID) bool {
	k := p.Keys[v.Ticket]
	if k == nil || k.NextGeneration() != v.NextGeneration() {
		return false
	}
	_, lost := k.Holders(k.Last())
	for _, id := range v.Members() {
		if k.Holdings[id] == nil && slices.Contains(leftOut, id) {
			lost++
		}
	}
	return k.SawDoppelganger() || lost > cluster.Tolerated(len(v.Members())) && len(k.Dealers()) == 0
}

// Stop returns the stop that the log lacks for a key, or none. A stop cannot be undone, and the members that hand over
// stop signing. So Stop refuses one that it expects to stall.
func (p Pool) Stop(key tbls.PublicKey) ([]mandate.Move, error) {
	v := p.Log.Validator(manifest.ImportTicket(key))
	switch {
	case v.Newest() == nil:
		return nil, errors.New("this pool has not imported it")
	case v.Freed:
		return nil, errors.New("the pool has freed it")
	case v.Stopped() || v.Stopping():
		return nil, nil
	}
	unable := slices.DeleteFunc(slices.Clone(v.Members()), func(id cluster.OperatorID) bool {
		k := p.Keys[v.Ticket]
		return k != nil && k.Holdings[id] != nil
	})
	if spare := cluster.Tolerated(len(v.Members())); len(unable) > spare {
		return nil, fmt.Errorf("%d of its %d members do not answer, and a stop needs %d of them; nothing was changed",
			len(unable), len(v.Members()), 2*spare+1)
	}
	return []mandate.Move{v.MoveTo(nil)}, nil
}
