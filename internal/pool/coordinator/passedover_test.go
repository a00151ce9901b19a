package coordinator_test

import (
	"math/big"
	"testing"

	"github.com/splitkey/splitkey/internal/eth/anchor"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/eth/wallet"
	"github.com/splitkey/splitkey/internal/lab/ledger"
)

func TestASweepPassesTwoTransactionsThatWait(t *testing.T) {
	inWorld(t, 4, func(w *world) {
		w.ledger.SetFunds(w.payer(), big.NewInt(1e18))
		node := w.ledger.Connect(w.Context(), ledger.Faultless)
		killed := wallet.New(node, must(wallet.NewKey(must(w.pool.Folder().PayerSecret()))), wallet.Options{})
		for range 2 {
			must(killed.Send(w.Context(), anchor.Append{Lane: anchor.Lane{1}, Body: []byte{1}}.Call()))
		}
		w.ledger.SetBaseFee(4 * wallet.Gwei)
		sent := must(w.pool.EmptyPayer(w.within(10), duty.Address{7}, func(*big.Int) error { return nil }))
		if sent.Cmp(big.NewInt(999e15)) < 0 {
			w.Errorf("the sweep has sent %s ETH of 1", wallet.Ether(sent))
		}
	})
}
