package beacon

import (
	"context"
	"errors"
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
		withdrawn, err = n.finalisedWithdrawals(ctx, withdrawn)
		if err != nil {
			return nil, err
		}
	}
	return withdrawn, nil
}

// finalisedWithdrawals returns those keys that the node's finalised state shows as withdrawn.
func (n *node) finalisedWithdrawals(ctx context.Context, keys []tbls.PublicKey) ([]tbls.PublicKey, error) {
	if err := n.checkSync(ctx); err != nil {
		return nil, err
	}
	done := map[tbls.PublicKey]bool{}
	for chunk := range slices.Chunk(keys, idsAtOnce) {
		r := request{path: "/eth/v1/beacon/states/finalized/validators", body: encode(object{"ids": chunk})}
		entries, err := callForData[[]struct {
			Status    ValidatorStatus
			Validator struct{ Pubkey tbls.PublicKey }
		}](ctx, n, r)
		if err != nil {
			return nil, err
		}
		for _, e := range entries {
			if !slices.Contains(chunk, e.Validator.Pubkey) {
				return nil, n.failed(r, errors.New("the answer has a validator that was not asked for"))
			}
			done[e.Validator.Pubkey] = e.Status == withdrawalDone
		}
	}
	return slices.DeleteFunc(keys, func(key tbls.PublicKey) bool { return !done[key] }), nil
}
