package income

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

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

	// Lives may have any of the validators. A node that leaves out one that is known to be active has failed.
	Lives map[duty.ValidatorIndex]Life

	// The nodes are asked side by side.
	progress sync.Map // a *progress for each beacon node
	slow     sync.Map // the nodes that were slow to fail. Until the next Unsettled, they are asked only if all others fail
	saving   sync.Mutex
}

// Life is what a Reader's caller knows of a validator.
type Life struct {
	Activation duty.Epoch
	WantedFrom duty.Epoch // no earlier epoch is drafted for it
	// FeeRecipient, if set, returns its setting in an epoch. That helps to tell a builder's payment from fees.
	FeeRecipient func(duty.Epoch) duty.Address
	HasHad       func(duty.Address) bool // if set, it also knows the former fee recipients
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
	r.slow.Clear()
	sources, err := r.openAll(ctx)
	for _, s := range sources {
		first = max(first, s.value.unsettled())
	}
	return first, err
}

// Current returns the beacon nodes that answer, but for those whose head is over an epoch behind another's.
func (r *Reader) Current(ctx context.Context) (pasts []beacon.Past, _ error) {
	sources, err := r.openAll(ctx)
	for _, s := range sources {
		isAhead := func(other answer[*source]) bool {
			return other.value.head > s.value.head+duty.Slot(s.value.chain.SlotsPerEpoch)
		}
		if !slices.ContainsFunc(sources, isAhead) {
			pasts = append(pasts, s.value.past)
		}
	}
	return pasts, err
}

// Read returns the income of some validators in a settled epoch. It asks every node, and fails unless most of those
// that have given the epoch, now or in a draft, agree.
func (r *Reader) Read(ctx context.Context, epoch duty.Epoch, indices []duty.ValidatorIndex) (*Epoch, error) {
	income, err := r.read(ctx, epoch, inOrder(indices))
	switch {
	case isPruned(err):
		return nil, fmt.Errorf("epoch %d: %w: %w", epoch, ErrPruned, err)
	case err != nil:
		return nil, fmt.Errorf("epoch %d: %w", epoch, err)
	}
	return income, nil
}

func isPruned(err error) bool {
	return errors.Is(err, beacon.ErrNoHistory) || errors.Is(err, execution.ErrNoHistory) || errors.Is(err, errUnexplained)
}

func (r *Reader) openAll(ctx context.Context) ([]answer[*source], error) {
	return askAll(ctx, r, r.Node.Pasts(), func(ctx context.Context, past beacon.Past) (*source, error) { return r.open(ctx, past) })
}

func (r *Reader) open(ctx context.Context, past beacon.Past) (*source, error) {
	head, finalized, err := past.Extent(ctx)
	if err != nil {
		return nil, err
	}
	chain := past.Chain()
	present, _ := chain.SlotAt(time.Now())
	if chain.EpochOf(head) > chain.EpochOf(present)+1 || finalized > max(chain.EpochOf(head), 2)-2 {
		return nil, fmt.Errorf("beacon node %s has finalised epoch %d, with its head in slot %d. That cannot be in slot %d, which our clock shows",
			past.Name(), finalized, head, present)
	}
	return &source{r, past, chain, head, finalized}, nil
}

func (r *Reader) read(ctx context.Context, epoch duty.Epoch, indices []duty.ValidatorIndex) (*Epoch, error) {
	openSettled := func(ctx context.Context, past beacon.Past) (*source, error) {
		s, err := r.open(ctx, past)
		if err == nil && epoch >= s.unsettled() {
			return nil, ErrUnsettled
		}
		return s, err
	}
	found, err := askAll(ctx, r, r.Node.Pasts(), func(ctx context.Context, past beacon.Past) ([]*draft, error) {
		s, err := openSettled(ctx, past)
		if err != nil {
			return nil, err
		}
		return s.finalDrafts(ctx, epoch, indices)
	})
	if err != nil {
		return nil, err
	}
	var drafts []*draft
	for _, some := range found {
		for _, d := range some.value {
			if !slices.ContainsFunc(drafts, func(taken *draft) bool { return taken.Node == d.Node }) {
				drafts = append(drafts, d)
			}
		}
	}
	r.examine(ctx, drafts)
	consensus, weights, err := settleDrafts(drafts, indices)
	if err != nil {
		return nil, err
	}
	balances, err := load[balance](r, balancesName(epoch))
	if err != nil {
		return nil, err
	}
	valued, err := askAll(ctx, r, r.Node.Pasts(), func(ctx context.Context, past beacon.Past) (valuation, error) {
		s, err := openSettled(ctx, past)
		if err != nil {
			return valuation{}, err
		}
		return valuer{source: s, weights: weights, balances: balances}.value(ctx, consensus)
	})
	if err != nil {
		return nil, err
	}
	settled, err := settleValues(ctx, valued)
	return settled.income, err
}

// finalDrafts returns the node's own reading of a settled epoch, and the drafts of the pool's other nodes that are of
// its chain. So a node's draft counts also while that node is down.
func (s *source) finalDrafts(ctx context.Context, epoch duty.Epoch, indices []duty.ValidatorIndex) ([]*draft, error) {
	own, _, err := s.advance(ctx, epoch, indices)
	if err != nil {
		return nil, err
	}
	all := []*draft{own}
	for {
		d, err := s.soundDraft(ctx, epoch, indices, func(d *draft) bool {
			isNamed := slices.ContainsFunc(s.Node.Pasts(), func(past beacon.Past) bool { return past.Name() == d.Node })
			isTaken := slices.ContainsFunc(all, func(taken *draft) bool { return taken.Node == d.Node })
			return d.Attested && !isTaken && (isNamed || own.Node != s.past.Name())
		})
		if d == nil {
			return all, err
		}
		all = append(all, d)
	}
}

// settleDrafts returns what the beacon chain has paid some validators, and each node's weights of the bids.
func settleDrafts(drafts []*draft, indices []duty.ValidatorIndex) (_ *Epoch, weights [][]uint64, _ error) {
	byOddness := map[bool][]answer[*draft]{}
	for _, d := range drafts {
		if d.IsRefuted {
			continue
		}
		d.Income.Validators = slices.DeleteFunc(d.Income.Validators, func(v Validator) bool {
			return !has(indices, v.Index) || v.isIdle()
		})
		d.Income.Proposals = slices.DeleteFunc(d.Income.Proposals, func(p Proposal) bool { return !has(indices, p.Validator) })
		if byOddness[d.IsOdd] = append(byOddness[d.IsOdd], answer[*draft]{d.Node, d}); d.Weights != nil {
			weights = append(weights, d.Weights)
		}
	}
	if len(byOddness) == 0 {
		return nil, nil, Disputed(drafts[0].Node + " has named rewards that its own balances refute, and no other node gives the epoch")
	}
	answers, incomeOf := byOddness[byOddness[false] == nil], func(d *draft) *Epoch { return &d.Income }
	settled, err := settle(answers, incomeOf)
	if err != nil {
		if settled, _ = settle(withSureMisses(answers), incomeOf); settled == nil {
			return nil, nil, err
		}
	}
	return &settled.Income, weights, nil
}

// withSureMisses settles each difference that is only about missed blocks, if just one of the two nodes has a state
// that bears its own out. Such a state proves no amount.
func withSureMisses(answers []answer[*draft]) []answer[*draft] {
	mended := slices.Clone(answers)
	for i, unsure := range answers {
		for _, sure := range answers {
			ours, theirs := sure.value.Income.withoutMisses().firstDifference(unsure.value.Income.withoutMisses())
			if ours == theirs && sure.value.HasSureMisses && !unsure.value.HasSureMisses {
				mended[i].value = sure.value
			}
		}
	}
	return mended
}

func inOrder(indices []duty.ValidatorIndex) []duty.ValidatorIndex {
	return slices.Compact(slices.Sorted(slices.Values(indices)))
}

func has(sorted []duty.ValidatorIndex, index duty.ValidatorIndex) bool {
	_, found := slices.BinarySearch(sorted, index)
	return found
}
