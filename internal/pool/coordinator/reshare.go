package coordinator

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/pool/placement"
)

var errNoGuardian = errors.New("moving shares takes the guardian key too: name it with --guardian")

// Replace reshares every validator of one operator to a committee without that operator, which need not be running. Its
// seats go to the operators in with. If with is empty, they go to whichever operators fit best.
func (p *Pool) Replace(ctx context.Context, old cluster.OperatorID, with ...cluster.OperatorID) (*Outcome, error) {
	if slices.Contains(with, old) {
		return nil, errors.New("an operator cannot replace itself; to give it new shares, use `splitkey pool refresh`")
	}
	p.updateRegistry(ctx)
	p.retire(old)
	operators, rng := p.candidates(), newRand()
	for i, o := range operators {
		if len(with) > 0 && !slices.Contains(with, o.ID) {
			operators[i].Capacity = 0
		}
	}
	without := func(members []cluster.OperatorID) ([]cluster.OperatorID, error) {
		if !slices.Contains(members, old) {
			return nil, nil
		}
		staying := filter(members, func(id cluster.OperatorID) bool { return id != old })
		return placement.Refit(operators, staying, len(members), with, rng)
	}
	for _, e := range p.entries(onlyPlanned) {
		if members, err := without(e.Plan.Members); err != nil {
			return nil, fmt.Errorf("a validator that is only planned: %w; or give the plan up with `splitkey pool discard`", err)
		} else if members != nil {
			e.Plan.Members = members
		}
	}
	return p.reshare(ctx, p.entries(certified), operators, func(e *entry, _ chainState) ([]cluster.OperatorID, error) {
		return without(e.seated())
	})
}

// Resize reshares these validators, or all if keys is empty, to committees of the given size.
func (p *Pool) Resize(ctx context.Context, keys []tbls.PublicKey, size int) (*Outcome, error) {
	p.updateRegistry(ctx)
	entries, err := p.find(keys)
	if err = errors.Join(err, cluster.CheckSize(size)); err != nil {
		return nil, err
	}
	operators, rng := p.candidates(), newRand()
	return p.reshare(ctx, entries, operators, func(e *entry, _ chainState) ([]cluster.OperatorID, error) {
		if len(e.seated()) == size {
			return nil, nil
		}
		return placement.Refit(operators, e.seated(), size, nil, rng)
	})
}

// Refresh reshares these validators, or all if keys is empty, to the same members. The old shares do not combine with
// the new ones. Refresh skips a validator whose last resharing is yet to take effect and gave every member a share, so
// the command can be run again.
func (p *Pool) Refresh(ctx context.Context, keys []tbls.PublicKey) (*Outcome, error) {
	p.updateRegistry(ctx)
	entries, err := p.find(keys)
	if err != nil {
		return nil, err
	}
	return p.reshare(ctx, entries, nil, func(e *entry, now chainState) ([]cluster.OperatorID, error) {
		if c := e.Certificate; c.Generation > 0 && c.LowWatermark.Target > now.epoch() && c.FullyHeld() {
			return nil, nil
		}
		return e.seated(), nil
	})
}

// chooser returns the members of a validator's next generation, or nil if the validator needs no resharing.
type chooser func(*entry, chainState) ([]cluster.OperatorID, error)

// reshare moves each validator to the members that choose returns. The package comment explains the steps. Any resharing
// that an earlier command left unfinished is finished first. The candidates are the slice from which choose takes its
// newcomers: reshare zeroes a faulty one's capacity there, and calls choose again.
func (p *Pool) reshare(ctx context.Context, entries []*entry, candidates []placement.Operator, choose chooser) (*Outcome, error) {
	if p.guardian == nil {
		return nil, errNoGuardian
	}
	now, err := p.now(ctx)
	if err != nil {
		return nil, err
	}
	var jobs []*job
	begun := func(e *entry) bool {
		return certified(e) && !e.settled() && (e.PendingReshare != nil || e.Certificate.Generation > 0)
	}
	for _, e := range p.entries(begun) {
		jobs = append(jobs, &job{entry: e})
	}
	resumed := len(jobs)
	for _, e := range entries {
		if begun(e) {
			continue
		}
		j := &job{entry: e, chooseAgain: func(atFault map[cluster.OperatorID]bool) ([]cluster.OperatorID, error) {
			for i, o := range candidates {
				if atFault[o.ID] {
					candidates[i].Capacity = 0
				}
			}
			return choose(e, now)
		}}
		j.members, j.err = choose(e, now)
		if from := e.Certificate.LowWatermark.Target; j.members != nil && from > now.epoch() {
			j.err = fmt.Errorf("its last change takes effect only in epoch %d", from)
		}
		if j.members != nil || j.err != nil {
			jobs = append(jobs, j)
		}
	}
	outcome, err := p.run(ctx, jobs)
	if err != nil {
		return outcome, err
	}
	// A resharing that we only finished may differ from the one that is asked for now. If so, count that validator as not done.
	for _, j := range jobs[:resumed] {
		if j.err != nil || !slices.Contains(entries, j.entry) {
			continue
		}
		members, err := choose(j.entry, now)
		justDone := slices.Equal(members, j.seated()) && j.Certificate.LowWatermark.Target > now.epoch()
		if err != nil || members != nil && !justDone {
			outcome.Done--
			outcome.Failed["an earlier change had to be finished first"]++
		}
	}
	return outcome, nil
}
