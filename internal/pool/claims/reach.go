package claims

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/splitkey/splitkey/internal/eth/execution"
)

const (
	// mostSends is how often a command pays for its claims, while reorgs keep dropping them.
	mostSends = 8
	// patience is how long the node may fail to show the claims before a command stops waiting for them.
	patience = 5 * time.Minute
)

// Reach sends what some keys lack for a goal, and again after a reorg, until their claims are final.
// Each key then shows its final claim: after Take, one that is not Ours has gone to another pool.
func (b *Book) Reach(ctx context.Context, goal Goal, keys []*Key) error {
	if len(keys) == 0 {
		return nil
	}
	for sends := 0; ; sends++ {
		if err := b.await(ctx, goal, keys); err != nil {
			return err
		}
		calls := b.calls(goal, keys)
		if len(calls) == 0 {
			return nil
		}
		if sends == mostSends {
			return fmt.Errorf("the chain has dropped the keys' claims %d times: check the execution node, and run the command again", sends)
		}
		if err := b.sender.Transact(ctx, "claims", calls...); err != nil {
			return err
		}
	}
}

// await waits until the head lacks something for a goal, or its claims are final.
// A release always waits for the latter. It names only its count, so after a reorg it could end another pool's claim.
func (b *Book) await(ctx context.Context, goal Goal, keys []*Key) error {
	var seen sighting
	var failure error
	lastGood := time.Now()
	err := b.sender.Until(ctx, func() (step string, done, total int) {
		var isOver bool
		failure = b.askNodes(ctx, func(p prover) (err error) {
			isOver, err = p.look(ctx, goal, keys, &seen)
			return err
		})
		if failure == nil {
			lastGood = time.Now()
		}
		if isOver || time.Since(lastGood) > patience {
			done = len(keys)
		}
		return "waiting for the claims to become final", done, len(keys)
	})
	if err == nil && failure != nil {
		return fmt.Errorf("cannot read the keys' claims: %w", failure)
	}
	return err
}

// sighting is the first head that has shown some claims.
type sighting struct {
	block  execution.Block
	claims []reading
}

func (p prover) look(ctx context.Context, goal Goal, keys []*Key, seen *sighting) (isOver bool, _ error) {
	head, err := p.readHead(ctx, keys)
	if err != nil {
		return false, err
	}
	var claims []reading
	lacks, releases := false, false
	for _, k := range keys {
		if len(goal(k)) > 0 {
			lacks, releases = true, releases || k.claim.Held()
		}
		claims = append(claims, k.reading)
	}
	if lacks && !releases {
		return true, nil
	}
	if !slices.Equal(claims, seen.claims) {
		*seen = sighting{head, claims}
	}
	return p.isFinal(ctx, keys, seen)
}

// isFinal asks for the claims at the finalised block. A node may have dropped that state, as geth does after 128 blocks.
// The claims are then final once the block that has shown them is.
func (p prover) isFinal(ctx context.Context, keys []*Key, seen *sighting) (bool, error) {
	final, err := p.final(ctx)
	if err != nil {
		return false, err
	}
	claims, err := p.read(ctx, keys, final)
	if !execution.MayLackState(err) {
		return err == nil && slices.Equal(claims, seen.claims), err
	}
	if final.Number < seen.block.Number {
		return false, nil
	}
	onChain, err := p.node.ProveAncestor(ctx, final, seen.block.Number)
	if err == nil && onChain.Hash != seen.block.Hash {
		*seen = sighting{}
		return false, nil
	}
	return err == nil, err
}
