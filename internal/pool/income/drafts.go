package income

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"

	"github.com/splitkey/splitkey/internal/eth/beacon"
	"github.com/splitkey/splitkey/internal/eth/duty"
)

// draft is all that an epoch's income takes from the beacon chain's states. It holds on any chain that has its pin.
type draft struct {
	Income   Epoch // its validators include those that owed nothing, and its proposals have no payloads yet
	Asked    []duty.ValidatorIndex
	Attested bool      // it has the attestations, which are known one epoch after the rest
	Pin      duty.Root // the last block before end

	Node string // which has given it; empty in a draft of v0.3.0
	// IsOdd says that the node's answers do not fit each other as most clients' do. Another node's draft then comes first.
	IsOdd bool
	// IsRefuted says that the node's own balances bear out another node's draft, and not this one. It is never booked.
	IsRefuted bool
	// HasSureMisses says that the node's state bears out who owed the epoch's empty slots.
	HasSureMisses bool

	Slashed []duty.ValidatorIndex // in order, as of the epoch's end
	Weights []uint64              // of each slot's bid, when the chain decided whether to pay it; nil if the node does not tell
}

// end returns the first epoch on whose blocks the draft does not depend.
func (d *draft) end() duty.Epoch {
	if d.Attested {
		return d.Income.Epoch + 2
	}
	return d.Income.Epoch + 1
}

// Draft reads what it can of the epochs that are not settled yet, and saves that for Read. Call it a few times an epoch.
//
// By default, Lighthouse and Teku drop every state before the finalised one. So an epoch can no longer be read from
// them once it is settled. Read takes a draft only if finality has kept the block that the draft rests on.
func (r *Reader) Draft(ctx context.Context, indices []duty.ValidatorIndex) error {
	if r.Drafts == nil || len(indices) == 0 {
		return nil
	}
	var mu sync.Mutex
	first, end := ^duty.Epoch(0), duty.Epoch(0) // of the epochs that some node has been asked about
	_, err := askAll(ctx, r, r.Node.Pasts(), func(ctx context.Context, past beacon.Past) (struct{}, error) {
		s, err := r.open(ctx, past)
		if err != nil {
			return struct{}{}, err
		}
		mu.Lock()
		first, end = min(first, s.firstToDraft()), max(end, s.chain.EpochOf(s.head))
		mu.Unlock()
		return struct{}{}, s.draftAll(ctx, inOrder(indices))
	})
	if len(r.Node.Pasts()) == 1 {
		return err
	}
	return cmp.Or(err, r.examineSaved(ctx, first, end))
}

// progress is how far one node's drafts have come.
type progress struct {
	began     duty.Epoch // of the first Draft
	undrafted duty.Epoch // Draft need not look at earlier epochs again
}

func (s *source) made() *progress {
	kept, _ := s.progress.LoadOrStore(s.past, new(progress))
	return kept.(*progress)
}

func (s *source) firstToDraft() duty.Epoch { return max(s.unsettled(), s.made().undrafted) }

// draftAll begins with the oldest epoch, whose states go first. One epoch's failure must not cost the others their drafts.
// A node may lack an epoch that is final, or that was over before our first draft: Read will say so. To lack another is a failure.
func (s *source) draftAll(ctx context.Context, indices []duty.ValidatorIndex) (failure error) {
	const reorgEpochs = 3 // how far back drafts are looked at again. Read finds a deeper reorg
	present, isWhole := s.chain.EpochOf(s.head), true
	made := s.made()
	made.began = cmp.Or(made.began, present)
	for epoch := s.firstToDraft(); epoch < present && ctx.Err() == nil; epoch++ {
		wanted := slices.DeleteFunc(slices.Clone(indices), func(v duty.ValidatorIndex) bool { return epoch < s.Lives[v].WantedFrom })
		if len(wanted) == 0 {
			continue
		}
		d, changed, err := s.advance(ctx, epoch, wanted)
		isWhole = isWhole && err == nil
		if isPruned(err) && epoch < max(s.finalized, made.began) {
			err = nil
		}
		if changed {
			err = errors.Join(err, s.save(d))
		}
		if d != nil {
			err = errors.Join(err, s.draftBalances(ctx, &d.Income))
		}
		if err != nil && failure == nil {
			isWhole, failure = false, fmt.Errorf("epoch %d: %w", epoch, err)
		}
		if isWhole && epoch+reorgEpochs < present {
			made.undrafted = epoch + 1
		}
	}
	return failure
}

// advance returns an epoch's draft on the node's chain, as complete as the node's head allows.
// If changed is set, the draft is worth saving even beside an error.
func (s *source) advance(ctx context.Context, epoch duty.Epoch, indices []duty.ValidatorIndex) (_ *draft, changed bool, _ error) {
	if err := s.chain.CheckFork(epoch); err != nil {
		return nil, false, err
	}
	d, err := s.soundDraft(ctx, epoch, indices, func(d *draft) bool { return d.Node == s.past.Name() })
	if err != nil {
		return nil, false, err
	}
	if d == nil {
		d, changed = &draft{Income: Epoch{Epoch: epoch}, Asked: indices, Node: s.past.Name()}, true
		if err := s.pinned(ctx, d, s.readBlocks); err != nil {
			// The node may still have the attestations that another's draft lacks.
			if d, _ = s.soundDraft(ctx, epoch, indices, func(d *draft) bool { return !d.IsRefuted }); d == nil {
				return nil, false, err
			}
			changed = false
		}
	}
	if d.Attested || s.chain.EpochOf(s.head) < epoch+2 {
		return d, changed, nil
	}
	whole := *d
	whole.Attested, whole.Income.Validators = true, slices.Clone(d.Income.Validators)
	if d.Node != s.past.Name() { // what two nodes have given must neither replace nor outweigh the lender's own reading
		whole.Node, whole.IsOdd = s.past.Name(), true
	}
	readRest := func(ctx context.Context, d *draft) error {
		return cmp.Or(s.readAttestations(ctx, d), s.readWeights(ctx, d))
	}
	if err := s.pinned(ctx, &whole, readRest); err != nil {
		return d, changed, err
	}
	if err := s.checkPin(ctx, d); err != nil {
		return nil, false, err
	}
	return &whole, true, nil
}

var errReorg = errors.New("the beacon node's chain changed during the reading")

// pinned fills a draft in, and sees that the node stayed on one chain meanwhile.
func (s *source) pinned(ctx context.Context, d *draft, fill func(context.Context, *draft) error) (err error) {
	if d.Pin, err = s.lastBlockBefore(ctx, d.end()); err != nil {
		return err
	}
	if err := fill(ctx, d); err != nil {
		return err
	}
	return s.checkPin(ctx, d)
}

func (s *source) checkPin(ctx context.Context, d *draft) error {
	root, err := s.lastBlockBefore(ctx, d.end())
	if err == nil && root != d.Pin {
		return errReorg
	}
	return err
}

func (s *source) lastBlockBefore(ctx context.Context, epoch duty.Epoch) (duty.Root, error) {
	slot := s.chain.FirstSlot(epoch)
	span, err := s.past.Blocks(ctx, slot, slot)
	return span.Before.Root, err
}

// soundDraft returns the fullest of the wanted drafts that is sound, or else nil.
// A node has two of an epoch, since a reorg of the next epoch leaves the one without attestations sound.
func (s *source) soundDraft(ctx context.Context, epoch duty.Epoch, indices []duty.ValidatorIndex, isWanted func(*draft) bool) (*draft, error) {
	for _, attested := range []bool{true, false} {
		saved, err := load[*draft](s.Reader, draftName(epoch, attested))
		if err != nil {
			return nil, err
		}
		for _, d := range saved {
			if d.Income.Epoch != epoch || d.Attested != attested || !isWanted(d) {
				continue
			}
			if isSound, err := s.isSound(ctx, d, indices); err != nil {
				return nil, err
			} else if isSound {
				return d, nil
			}
		}
	}
	return nil, nil
}

// isSound reports whether a draft is of the node's chain, and leaves out no validator.
func (s *source) isSound(ctx context.Context, d *draft, indices []duty.ValidatorIndex) (bool, error) {
	if d.end() > s.chain.EpochOf(s.head) {
		return false, nil
	}
	if err := s.checkPin(ctx, d); errors.Is(err, errReorg) {
		return false, nil
	} else if err != nil {
		return false, err
	}
	newcomers := slices.DeleteFunc(slices.Clone(indices), func(v duty.ValidatorIndex) bool { return d.Income.find(v) != nil })
	active, err := s.anyActiveBy(ctx, d.Income.Epoch, newcomers)
	return !active, err
}
