package wallet

import (
	"context"
	"time"

	"github.com/splitkey/splitkey/internal/base/wait"
	"github.com/splitkey/splitkey/internal/eth/execution"
)

// nonces is what a wallet knows of its account's nonces.
type nonces struct {
	hasCaughtUp bool
	// planned is the first nonce whose transaction the caller has not seen. A call never skips a nonce from there on,
	// unless another call of this wallet holds it: the transaction with that nonce may do the same work.
	planned uint64
	awaited uint64 // CatchUp has waited for the transactions before this one, so a call may replace those that are left
	held    map[uint64]*Pending
}

// HasCaughtUp reports whether CatchUp has succeeded.
func (w *Wallet) HasCaughtUp() bool { return w.nonces.hasCaughtUp }

// CatchUp comes before the caller plans its calls. It waits for the account's earlier transactions, such as a killed
// command's, unless blocks pass them over. The next calls then replace them.
//
// The caller has read the chain up to a block. If that lacks some of the transactions, reread reads the chain again, and
// returns the block that it has come to.
func (w *Wallet) CatchUp(ctx context.Context, read execution.Block, reread func() (execution.Block, error)) error {
	var pending, used, latest uint64
	err := w.onAnyNode(ctx, func() (err error) {
		pending, err = w.node.PendingNonce(ctx, w.Address())
		return err
	})
	if err != nil {
		return err
	}
	lastBlock, deadline := read.Number+patience+1, time.Now().Add(2*w.options.Epoch)
	for failures := 0; ; {
		if err == nil {
			err = w.onAnyNode(ctx, func() (err error) {
				if used, err = w.node.NonceAt(ctx, w.Address(), read.Number); err == nil && used < pending {
					latest, err = w.node.Nonce(ctx, w.Address())
				}
				return err
			})
		}
		// A back end that lags shows a block late, so a transaction that is known to have one is worth a longer wait.
		isPassedOver := read.Number >= lastBlock && latest <= used
		if err == nil && (used >= pending || isPassedOver || time.Now().After(deadline)) {
			w.nonces.hasCaughtUp, w.nonces.planned, w.nonces.awaited = true, used, pending
			w.noteHead(read)
			return nil
		}
		if err != nil {
			if failures++; failures > patience {
				return err
			}
		}
		if !wait.Sleep(ctx, w.options.Poll) {
			return ctx.Err()
		}
		read, err = reread()
	}
}

// CatchUpWithHead is CatchUp for a caller that has read nothing yet.
func (w *Wallet) CatchUpWithHead(ctx context.Context) error {
	readHead := func() (head execution.Block, _ error) {
		err := w.onAnyNode(ctx, func() (err error) {
			head, err = w.head(ctx)
			return err
		})
		return head, err
	}
	head, err := readHead()
	if err != nil {
		return err
	}
	return w.CatchUp(ctx, head, readHead)
}

func (w *Wallet) catchUpOnce(ctx context.Context) error {
	if w.HasCaughtUp() {
		return nil
	}
	return w.CatchUpWithHead(ctx)
}

// freeNonce returns the next call's nonce, or ErrNonceUsed if somebody else has used the account since CatchUp.
func (w *Wallet) freeNonce(ctx context.Context, head execution.Block) (uint64, error) {
	used, err := w.node.NonceAt(ctx, w.Address(), head.Number)
	if refused(err) { // by a back end that lacks the block. A nonce that turns out to be used costs only time
		used, err = w.nonces.planned, nil
	}
	if err != nil {
		return 0, err
	}
	pending, err := w.node.PendingNonce(ctx, w.Address())
	if err != nil {
		return 0, err
	}
	nonce := min(w.nonces.planned, used) // a reorg frees nonces
	for w.nonces.held[nonce] != nil {
		nonce++
	}
	if used > nonce || pending > max(nonce, w.nonces.awaited) {
		return 0, ErrNonceUsed
	}
	return nonce, nil
}

// Release says that the caller no longer looks after some calls. Later calls take their nonces, if no block has used those.
func (w *Wallet) Release(calls ...*Pending) {
	for _, p := range calls {
		if p != nil && w.letGo(p) {
			w.nonces.planned = max(w.nonces.planned, p.latest.Nonce+1)
		}
	}
}

// letGo reports whether a call has held a nonce.
func (w *Wallet) letGo(p *Pending) bool {
	holds := w.nonces.held[p.latest.Nonce] == p
	if holds {
		delete(w.nonces.held, p.latest.Nonce)
	}
	return holds
}
