package doctor

import (
	"context"
	"errors"
	"slices"

	"github.com/splitkey/splitkey/internal/base/fanout"
	"github.com/splitkey/splitkey/internal/eth/beacon"
)

// largeBlocks checks that the way to each healthy node takes a block with many blobs.
// All other requests are small, so nothing else would show such a limit before a block is lost.
func (e *exam) largeBlocks(ctx context.Context, healthy []reading) {
	errs := make([]error, len(healthy))
	fanout.Over(len(healthy), len(healthy), func(i int) {
		r := healthy[i]
		errs[i] = r.client.ProbeLargeBlock(ctx, r.chain.ForkAt(r.chain.EpochOf(r.slot)).Name)
	})
	const fix, size = "Before your next proposal, " + beacon.LargeRequestsCure + ".", beacon.LargeBlockSize >> 20
	for i, r := range healthy {
		switch {
		case errors.Is(errs[i], beacon.ErrTooLarge):
			verdict := Failure
			if slices.Contains(errs, nil) {
				verdict = Warning // each block goes to every node
			}
			e.note(verdict, fix, "%s refuses a large block of %d MiB, with %v", r.name, size, errs[i])
		case errs[i] != nil:
			e.note(Warning, "See that the link is fast enough, or else "+beacon.LargeRequestsCure+".",
				"a large block of %d MiB did not get through: %v", size, errs[i])
		default:
			e.note(Healthy, "", "%s takes requests of %d MiB", r.name, size)
		}
	}
}
