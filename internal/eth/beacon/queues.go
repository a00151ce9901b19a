package beacon

import (
	"context"

	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/eth/duty"
)

// maxDepositQueue has room for half a million deposits. The API cannot ask for some keys only.
const maxDepositQueue = 256 << 20

// QueuedDeposits returns the key of each deposit that the chain has taken, and has yet to credit.
func (c *Client) QueuedDeposits(ctx context.Context) (map[tbls.PublicKey]bool, error) {
	type entry struct {
		PublicKey tbls.PublicKey `json:"pubkey"`
	}
	r := request{path: "/eth/v1/beacon/states/head/pending_deposits", limit: maxDepositQueue}
	queue, err := askOfState(ctx, c, r, func(ctx context.Context, n *node) ([]entry, error) {
		return callForData[[]entry](ctx, n, r)
	})
	keys := make(map[tbls.PublicKey]bool, len(queue))
	for _, deposit := range queue {
		keys[deposit.PublicKey] = true
	}
	return keys, err
}

// PooledExits returns the validators whose exits a node holds for a block.
func (c *Client) PooledExits(ctx context.Context) (map[duty.ValidatorIndex]bool, error) {
	type entry struct {
		Message struct {
			Index duty.ValidatorIndex `json:"validator_index,string"`
		}
	}
	r := request{path: "/eth/v1/beacon/pool/voluntary_exits", limit: 64 * maxAnswer}
	pool, err := askOfState(ctx, c, r, func(ctx context.Context, n *node) ([]entry, error) {
		return callForData[[]entry](ctx, n, r)
	})
	validators := make(map[duty.ValidatorIndex]bool, len(pool))
	for _, exit := range pool {
		validators[exit.Message.Index] = true
	}
	return validators, err
}
