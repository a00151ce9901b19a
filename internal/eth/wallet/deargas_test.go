package wallet_test

import (
	"errors"
	"testing"
	"time"

	"github.com/splitkey/splitkey/internal/eth/wallet"
	"github.com/splitkey/splitkey/internal/lab/ledger"
)

func TestAnOfferRisesUntilBlocksTakeItAtAnyBaseFeeUnderTheLimit(t *testing.T) {
	const limit = 100
	for base := uint64(1); base < limit-5; base += 3 {
		run(t, ledger.Config{}, func(r rig) {
			r.SetBaseFee(base * wallet.Gwei)
			advised, _ := r.node.SuggestedTip(r.ctx)
			r.SetLeastTip(3 * advised)
			time.Sleep(slot)
			if _, err := r.wallet.Land(r.ctx, calls("a")...); err != nil || r.bodies() != "a" {
				r.Errorf("at a base fee of %d gwei, %q landed: %v", base, r.bodies(), err)
			}
		})
	}
}

func TestACallOutwaitsGasThatIsTooDearAndNamesIt(t *testing.T) {
	run(t, ledger.Config{}, func(r rig) {
		sent, err := r.wallet.Send(r.ctx, calls("a")[0])
		if err != nil {
			r.Fatal(err)
		}
		r.SetBaseFee(wallet.DefaultMaxGasPrice)
		time.Sleep(5 * slot)
		if _, _, err := r.wallet.Look(r.ctx, sent); err != nil || !errors.Is(sent.TooDear(), wallet.ErrGasPrice) {
			r.Errorf("the node's error is %v, and the obstacle is %v", err, sent.TooDear())
		}
		time.AfterFunc(50*slot, func() { r.SetBaseFee(wallet.Gwei) })
		if _, err := r.wallet.Await(r.ctx, sent); err != nil || r.bodies() != "a" {
			r.Errorf("%q landed: %v", r.bodies(), err)
		}
	})
}

func TestACancellationOutbidsAHighTipAtOnce(t *testing.T) {
	run(t, ledger.Config{}, func(r rig) {
		r.SetBaseFee(10 * wallet.Gwei)
		time.Sleep(slot)
		stuck := wallet.Transaction{Call: calls("x")[0], ChainID: ledger.ChainID, Gas: 200_000, Fees: wallet.Fees{Tip: 8 * wallet.Gwei, Cap: 9 * wallet.Gwei}}
		if err := errors.Join(r.node.Broadcast(r.ctx, payer.Sign(stuck)), r.wallet.CatchUpWithHead(r.ctx)); err != nil {
			r.Fatal(err)
		}
		began := time.Now()
		err := r.wallet.CancelPassedOver(r.ctx)
		took := time.Since(began)
		r.SetBaseFee(wallet.Gwei)
		if time.Sleep(2 * slot); err != nil || took > 2*slot || r.bodies() != "" {
			r.Errorf("after a cancellation of %v, %q landed: %v", took, r.bodies(), err)
		}
	})
}
