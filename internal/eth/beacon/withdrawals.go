package beacon

import (
	"context"
	"slices"

	"github.com/splitkey/splitkey/internal/base/tbls"
)

// withdrawalDone is the end of every validator: one that has exited, was consolidated or was slashed.
const withdrawalDone ValidatorStatus = "withdrawal_done"

// Withdrawn returns those keys whose withdrawal every node has finalised. Shares are erased on this answer, so one node
// that denies a withdrawal overrules all others, and one that is silent or syncing makes the question fail.
// The other nodes are asked only about the keys that one head state shows as withdrawn.
func (c *Client) Withdrawn(ctx context.Context, keys []tbls.PublicKey) ([]tbls.PublicKey, error) {
	atHead, err := c.lookUp(ctx, keys, object{"statuses": []ValidatorStatus{withdrawalDone}})
	if err != nil {
		return nil, err
	}
	withdrawn := slices.DeleteFunc(slices.Clone(keys), func(key tbls.PublicKey) bool {
		return atHead[key].Status != withdrawalDone
	})
	for _, n := range c.nodes() {
		if len(withdrawn) == 0 {
			break
		}
		if err := c.admit(ctx, n); err != nil {
			return nil, err
		}
		withdrawn, err = c.finalisedWithdrawals(ctx, n, withdrawn)
		if err != nil {
			return nil, err
		}
	}
	return withdrawn, nil
}

// finalisedWithdrawals returns those keys that the node's finalised state shows as withdrawn.
func (c *Client) finalisedWithdrawals(ctx context.Context, n *node, keys []tbls.PublicKey) ([]tbls.PublicKey, error) {
	if err := n.checkSync(ctx); err != nil {
		return nil, err
	}
	done := map[tbls.PublicKey]bool{}
	for chunk := range slices.Chunk(keys, idsAtOnce) {
		found, err := c.lookUpAt(ctx, n, "finalized", chunk, nil)
		if err != nil {
			return nil, err
		}
		for key, state := range found {
			done[key] = state.Status == withdrawalDone
		}
	}
	return slices.DeleteFunc(keys, func(key tbls.PublicKey) bool { return !done[key] }), nil
}
