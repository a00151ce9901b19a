package income

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/splitkey/splitkey/internal/base/disk"
	"github.com/splitkey/splitkey/internal/eth/beacon"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/eth/execution"
)

// Reader reads epochs from a pool's nodes. It serves one goroutine.
type Reader struct {
	Node       *beacon.Client      // after Require
	Executions []*execution.Client // with none, an epoch with one of the validators' blocks cannot be read
	Drafts     disk.FS             // see Draft; without it, only a node that keeps finalised states can serve
	// FeeRecipient, if set, returns a validator's present setting. That helps to tell a builder's payment from fees.
	FeeRecipient func(duty.ValidatorIndex) duty.Address

	// Lives may have any of the validators. A node that leaves out one that is known to be active has failed.
	Lives map[duty.ValidatorIndex]Life

	began     duty.Epoch // of the first Draft
	undrafted duty.Epoch // Draft need not look at earlier epochs again
}

// Life is what a Reader's caller knows of a validator.
type Life struct {
	Activation duty.Epoch
	WantedFrom duty.Epoch // no earlier epoch is drafted for it
}

// source is one beacon node, and how far its chain had come when a reading began.
type source struct {
	*Reader
	past      beacon.Past
	chain     *duty.Chain
	head      duty.Slot
	finalized duty.Epoch
}

// unsettled returns the first epoch whose income a reorg can still change.
// An epoch's attestations count until the end of the next, so the checkpoint after that must be final.
func (s *source) unsettled() duty.Epoch { return max(s.finalized, 1) - 1 }

// Unsettled returns the first epoch that cannot be read yet.
func (r *Reader) Unsettled(ctx context.Context) (first duty.Epoch, _ error) {
	var failures []error
	pasts := r.Node.Pasts()
	for _, past := range pasts {
		if s, err := r.open(ctx, past); err != nil {
			failures = append(failures, err)
		} else {
			first = max(first, s.unsettled())
		}
	}
	if len(failures) < len(pasts) {
		return first, nil
	}
	return 0, errors.Join(failures...)
}

// Read returns the income of some validators in a settled epoch. All of it comes from one beacon node, or from drafts.
func (r *Reader) Read(ctx context.Context, epoch duty.Epoch, indices []duty.ValidatorIndex) (*Epoch, error) {
	indices = inOrder(indices)
	var income *Epoch
	err := tryEach(r.Node.Pasts(), func(past beacon.Past) error {
		s, err := r.open(ctx, past)
		if err == nil {
			income, err = s.read(ctx, epoch, indices)
		}
		return err
	})
	switch {
	case isPruned(err):
		return nil, fmt.Errorf("epoch %d: %w: %w", epoch, ErrPruned, err)
	case err != nil:
		return nil, fmt.Errorf("epoch %d: %w", epoch, err)
	}
	return income, nil
}

// tryEach asks some nodes in turn, until one succeeds.
// Its error tells of pruning only if every node has pruned, since any other may have the answer later.
func tryEach[Node any](nodes []Node, ask func(Node) error) error {
	var lacks, failures []error
	for _, node := range nodes {
		switch err := ask(node); {
		case err == nil:
			return nil
		case isPruned(err):
			lacks = append(lacks, err)
		default:
			failures = append(failures, err)
		}
	}
	return cmp.Or(errors.Join(failures...), errors.Join(lacks...))
}

func isPruned(err error) bool {
	return errors.Is(err, beacon.ErrNoHistory) || errors.Is(err, execution.ErrNoHistory) || errors.Is(err, errUnexplained)
}

func (r *Reader) open(ctx context.Context, past beacon.Past) (*source, error) {
	head, finalized, err := past.Extent(ctx)
	if err == nil && finalized > past.Chain().EpochOf(head) {
		err = fmt.Errorf("a beacon node has finalised epoch %d, which lies after its head", finalized)
	}
	return &source{r, past, past.Chain(), head, finalized}, err
}

func (s *source) read(ctx context.Context, epoch duty.Epoch, indices []duty.ValidatorIndex) (*Epoch, error) {
	if epoch >= s.unsettled() {
		return nil, ErrUnsettled
	}
	d, _, err := s.advance(ctx, epoch, indices)
	if err != nil {
		return nil, err
	}
	income := &d.Income
	income.Validators = slices.DeleteFunc(income.Validators, func(v Validator) bool {
		return !has(indices, v.Index) || v == Validator{Index: v.Index, EffectiveGwei: v.EffectiveGwei}
	})
	income.Proposals = slices.DeleteFunc(income.Proposals, func(p Proposal) bool { return !has(indices, p.Validator) })
	return income, s.value(ctx, income.Proposals)
}

func inOrder(indices []duty.ValidatorIndex) []duty.ValidatorIndex {
	return slices.Compact(slices.Sorted(slices.Values(indices)))
}

func has(sorted []duty.ValidatorIndex, index duty.ValidatorIndex) bool {
	_, found := slices.BinarySearch(sorted, index)
	return found
}
