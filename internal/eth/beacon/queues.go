package beacon

import (
	"context"
	"slices"

	"github.com/splitkey/splitkey/internal/base/fanout"
	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/eth/deposit"
	"github.com/splitkey/splitkey/internal/eth/duty"
)

// maxDepositQueue has room for half a million deposits. The API cannot ask for some keys only.
const maxDepositQueue = 256 << 20

// QueuedDeposit is a deposit that the chain has taken, and has yet to credit.
type QueuedDeposit struct {
	PublicKey   tbls.PublicKey      `json:"pubkey"`
	Credentials deposit.Credentials `json:"withdrawal_credentials"`
	Gwei        uint64              `json:"amount,string"`
	Signature   tbls.Signature      `json:"signature"`
}

// DepositQueue is the head state's pending deposits.
type DepositQueue []QueuedDeposit

// QueuedDeposits returns the whole queue.
func (c *Client) QueuedDeposits(ctx context.Context) (DepositQueue, error) {
	r := request{path: "/eth/v1/beacon/states/head/pending_deposits", limit: maxDepositQueue}
	return askOfState(ctx, c, r, func(ctx context.Context, n *node) (DepositQueue, error) { return callForData[DepositQueue](ctx, n, r) })
}

// SignedDeposits is DepositQueue.Signed for the present queue.
func (c *Client) SignedDeposits(ctx context.Context, keys []tbls.PublicKey, genesis duty.Version) (map[tbls.PublicKey]bool, error) {
	queue, err := c.QueuedDeposits(ctx)
	return queue.Signed(keys, genesis), err
}

// Signed says of some keys whether each has signed a deposit in the queue. Anybody can queue one with a void
// signature, which the chain drops when its turn comes, unless it has that validator by then.
func (q DepositQueue) Signed(keys []tbls.PublicKey, genesis duty.Version) map[tbls.PublicKey]bool {
	byKey := make(map[tbls.PublicKey]DepositQueue, len(keys))
	for _, key := range keys {
		byKey[key] = nil
	}
	for _, d := range q {
		if earlier, isAsked := byKey[d.PublicKey]; isAsked {
			byKey[d.PublicKey] = append(earlier, d)
		}
	}
	verdicts := make([]bool, len(keys))
	fanout.Cores(len(keys), func(i int) {
		verdicts[i] = slices.ContainsFunc(byKey[keys[i]], func(d QueuedDeposit) bool {
			root := deposit.Message{PublicKey: d.PublicKey, Credentials: d.Credentials, Gwei: d.Gwei}.SigningRoot(genesis)
			return tbls.Verify(d.PublicKey, tbls.Hash(root[:]), d.Signature)
		})
	})
	signed := make(map[tbls.PublicKey]bool, len(keys))
	for i, key := range keys {
		signed[key] = verdicts[i]
	}
	return signed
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
