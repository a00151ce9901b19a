package wallet

import (
	"context"
	"math/big"

	"github.com/splitkey/splitkey/internal/eth/anchor"
	"github.com/splitkey/splitkey/internal/eth/execution"
)

// PassedOver returns the nonces of the earlier transactions for which CatchUp has stopped waiting, and that no call has
// replaced since. The caller has planned without them, and a block may still take them.
func (w *Wallet) PassedOver() (nonces []uint64) {
	for nonce := w.nonces.planned; nonce < w.nonces.awaited && len(nonces) < Window; nonce++ {
		if w.nonces.held[nonce] == nil {
			nonces = append(nonces, nonce)
		}
	}
	return nonces
}

// CancelPassedOver replaces each of those by an empty transfer, and waits for the blocks. It fails with ErrNonceUsed if
// one has landed after all.
func (w *Wallet) CancelPassedOver(ctx context.Context) error {
	for _, nonce := range w.PassedOver() {
		if err := w.cancel(ctx, nonce); err != nil {
			return err
		}
	}
	return nil
}

func (w *Wallet) cancel(ctx context.Context, nonce uint64) error {
	p := w.newPending(Transaction{Call: anchor.Call{To: w.Address()}, Nonce: nonce, Gas: transferGas})
	var head execution.Block
	var balance *big.Int
	err := w.onAnyNode(ctx, func() (err error) {
		if head, err = w.head(ctx); err != nil {
			return err
		}
		if used, err := w.node.Nonce(ctx, w.Address()); err != nil {
			return err
		} else if used > nonce {
			return ErrNonceUsed
		}
		if p.latest.ChainID, err = w.node.ChainID(ctx); err != nil {
			return err
		}
		if balance, err = w.node.Balance(ctx, w.Address()); err != nil {
			return err
		}
		p.latest.Fees, _, err = w.fees(ctx)
		return err
	})
	if err != nil {
		return err
	}
	// No node tells what the waiting transaction offers, and a transfer takes little gas. So the fees double at each refusal.
	limit := affordable(balance, p.latest, w.options.MaxGasPrice)
	for t := &p.latest; t.Tip < limit && refused(w.offer(ctx, p)); {
		t.Fees = Fees{Tip: min(2*t.Tip, limit), Cap: min(2*t.Cap, limit)}
	}
	defer w.letGo(p) // after a failure the nonce is still passed over
	if err := w.launch(ctx, p, head); err != nil {
		return err
	}
	if _, err := w.await(ctx, p, giveUp); err != nil {
		return err
	}
	w.Release(p)
	return nil
}
