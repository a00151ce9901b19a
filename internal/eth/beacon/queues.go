package beacon

import (
	"context"

	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/eth/deposit"
	"github.com/splitkey/splitkey/internal/eth/duty"
)

// maxDepositQueue has room for half a million deposits. The API cannot ask for some keys only.
const maxDepositQueue = 256 << 20

func depositQueue[Entry any](ctx context.Context, c *Client) ([]Entry, error) {
	r := request{path: "/eth/v1/beacon/states/head/pending_deposits", limit: maxDepositQueue}
	return askOfState(ctx, c, r, func(ctx context.Context, n *node) ([]Entry, error) { return callForData[[]Entry](ctx, n, r) })
}

// QueuedDeposits returns the key of each deposit that the chain has taken, and has yet to credit.
func (c *Client) QueuedDeposits(ctx context.Context) (map[tbls.PublicKey]bool, error) {
	queue, err := depositQueue[struct {
		PublicKey tbls.PublicKey `json:"pubkey"`
	}](ctx, c)
	keys := make(map[tbls.PublicKey]bool, len(queue))
	for _, entry := range queue {
		keys[entry.PublicKey] = true
	}
	return keys, err
}

type queuedDeposit struct {
	PublicKey   tbls.PublicKey      `json:"pubkey"`
	Credentials deposit.Credentials `json:"withdrawal_credentials"`
	Gwei        uint64              `json:"amount,string"`
	Signature   tbls.Signature      `json:"signature"`
}

// SignedDeposits says of some keys whether each has signed a deposit in the queue. Anybody can queue one with a void
// signature, which the chain drops when its turn comes.
func (c *Client) SignedDeposits(ctx context.Context, keys []tbls.PublicKey, genesis duty.Version) (map[tbls.PublicKey]bool, error) {
	queue, err := depositQueue[queuedDeposit](ctx, c)
	return signedAmong(queue, keys, genesis), err
}

func signedAmong(queue []queuedDeposit, keys []tbls.PublicKey, genesis duty.Version) map[tbls.PublicKey]bool {
	signed := make(map[tbls.PublicKey]bool, len(keys))
	for _, key := range keys {
		signed[key] = false
	}
	for _, d := range queue {
		if hasSigned, isAsked := signed[d.PublicKey]; isAsked && !hasSigned {
			root := deposit.Message{PublicKey: d.PublicKey, Credentials: d.Credentials, Gwei: d.Gwei}.SigningRoot(genesis)
			signed[d.PublicKey] = tbls.Verify(d.PublicKey, tbls.Hash(root[:]), d.Signature)
		}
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
