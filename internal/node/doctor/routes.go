package doctor

import (
	"context"
	"errors"
	"slices"

	"github.com/splitkey/splitkey/internal/base/fanout"
	"github.com/splitkey/splitkey/internal/eth/beacon"
	"github.com/splitkey/splitkey/internal/eth/duty"
)

// This file tries the ways by which we publish. Nothing else would show a proxy's limits before a duty is lost.

// askEach returns each node's error, and the verdict on one: all that we publish goes to every node.
func askEach(healthy []reading, ask func(reading) error) ([]error, Verdict) {
	errs := make([]error, len(healthy))
	fanout.Over(len(healthy), len(healthy), func(i int) { errs[i] = ask(healthy[i]) })
	if slices.Contains(errs, nil) {
		return errs, Warning
	}
	return errs, Failure
}

// largeBlocks returns the forks, of this and the next, under which the way to no node takes a payload with many blobs.
func (e *exam) largeBlocks(ctx context.Context, healthy []reading) (shut []duty.Fork) {
	if len(healthy) == 0 {
		return nil
	}
	forks, isOpen := forksAhead(healthy), false
	for i, fork := range forks {
		if i == 0 || fork.Rules().SeparatePayload != forks[0].Rules().SeparatePayload {
			isOpen = e.largeBlocksUnder(ctx, healthy, fork, i > 0)
		}
		if !isOpen {
			shut = append(shut, fork)
		}
	}
	return shut
}

func (e *exam) largeBlocksUnder(ctx context.Context, healthy []reading, fork duty.Fork, isAhead bool) (isOpen bool) {
	errs, verdict := askEach(healthy, func(r reading) error { return r.client.ProbeLargeBlock(ctx, fork, isAhead) })
	const fix, size = "Before your next proposal, " + beacon.LargeRequestsCure + ".", beacon.LargeBlockSize >> 20
	for i, r := range healthy {
		switch {
		case errors.Is(errs[i], beacon.ErrNoRouteYet): // the rehearsal warns of it
			isOpen = true
		case errors.Is(errs[i], beacon.ErrTooLarge):
			e.note(verdict, fix, "%s refuses a large block of %d MiB, with %v", r.name, size, errs[i])
		case errs[i] != nil:
			e.note(Warning, "See that the link is fast enough, or else "+beacon.LargeRequestsCure+".",
				"a large block of %d MiB did not get through: %v", size, errs[i])
		default:
			isOpen = true
			e.note(Healthy, "", "%s takes requests of %d MiB under %s", r.name, size, fork.Name)
		}
	}
	return isOpen
}

// routes reports whether some node can be reached by each route that the rehearsal does not take.
func (e *exam) routes(ctx context.Context, healthy []reading) bool {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	errs, verdict := askEach(healthy, func(r reading) error { return r.client.ProbeRoutes(ctx, r.chain.ForkAt(r.chain.EpochOf(r.slot))) })
	for _, err := range errs {
		if err != nil {
			e.note(verdict, failCure, "a request that the duties need does not get through: %v", err)
		}
	}
	return verdict != Failure
}
