package wallet_test

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/splitkey/splitkey/internal/eth/anchor"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/eth/execution"
	"github.com/splitkey/splitkey/internal/eth/wallet"
	"github.com/splitkey/splitkey/internal/lab/ledger"
)

func TestCallsLandInOrderThoughTheNodeCountsThemLate(t *testing.T) {
	run(t, ledger.Config{}, func(r rig) {
		r.SetFault(1, ledger.Fault{CountsLate: true})
		if _, err := r.wallet.Land(r.ctx, calls("abc")...); err != nil || r.bodies() != "abc" {
			r.Errorf("%q landed: %v", r.bodies(), err)
		}
	})
}

func TestANodeThatStillIndexesHoldsNoCallUp(t *testing.T) {
	run(t, ledger.Config{}, func(r rig) {
		r.SetFault(1, ledger.Fault{Indexing: true})
		time.AfterFunc(time.Second, func() { r.SetBaseFee(10 * wallet.Gwei) })
		if _, err := r.wallet.Land(r.ctx, calls("a")...); err != nil || r.bodies() != "a" {
			r.Errorf("%q landed: %v", r.bodies(), err)
		}
	})
}

func TestALateReceiptCostsNothing(t *testing.T) {
	run(t, ledger.Config{}, func(r rig) {
		r.SetFault(1, ledger.Fault{NoReceipts: true})
		time.AfterFunc(slot+slot/2, func() { r.SetFault(1, ledger.Fault{}) })
		_, err := r.wallet.Land(r.ctx, calls("a")...)
		if time.Sleep(5 * slot); err != nil || r.bodies() != "a" {
			r.Errorf("%q landed: %v", r.bodies(), err)
		}
	})
}

func TestANodeWithNoReceiptsCostsNoCopy(t *testing.T) {
	for name, trouble := range map[string]func(rig){
		"at once":     func(rig) {},
		"passed over": func(r rig) { r.Hold(true); time.AfterFunc(10*slot, func() { r.Hold(false) }) },
		"nonce taken": func(r rig) { time.AfterFunc(time.Second, r.takeFirstNonce) },
	} {
		run(t, ledger.Config{}, func(r rig) {
			r.SetFault(1, ledger.Fault{NoReceipts: true})
			trouble(r)
			_, err := r.wallet.Land(r.ctx, calls("a")...)
			if time.Sleep(5 * slot); err != nil || r.bodies() != "a" {
				r.Errorf("%s: %q landed: %v", name, r.bodies(), err)
			}
		})
	}
}

func TestASweepWithNoReceiptIsNotCalledDone(t *testing.T) {
	run(t, ledger.Config{}, func(r rig) {
		r.SetFault(1, ledger.Fault{NoReceipts: true})
		sweep, err := r.wallet.PlanSweep(r.ctx, duty.Address{1})
		if err == nil {
			_, err = r.wallet.Sweep(r.ctx, sweep)
		}
		if sent, _ := r.node.Nonce(r.ctx, payer.Address()); sent != 1 || !strings.Contains(fmt.Sprint(err), "no receipt") {
			r.Errorf("%d transfers landed: %v", sent, err)
		}
	})
}

// A lane's first record takes more gas than a later one.
func TestRecordsLandThoughAReorgMakesThemTheirLanesFirst(t *testing.T) {
	run(t, ledger.Config{}, func(r rig) {
		r.Submit(calls("x")...)
		time.Sleep(slot)
		time.AfterFunc(time.Second, func() { r.Reorg(1, true) })
		second := wallet.Options{Fallbacks: []*execution.Client{r.Connect(r.Context(), 2)}}
		_, err := wallet.New(r.node, payer, second).Land(r.ctx, calls("abc")...)
		if time.Sleep(5 * slot); err != nil || r.bodies() != "abc" {
			r.Errorf("%q landed: %v", r.bodies(), err)
		}
	})
}

func TestACallThatWouldFailAgainIsPaidForOnce(t *testing.T) {
	run(t, ledger.Config{Undeployed: true}, func(r rig) {
		r.Submit(anchor.Anchor.DeployCall())
		_, err := r.wallet.Land(r.ctx, anchor.Anchor.DeployCall())
		time.Sleep(5 * slot)
		if sent, _ := r.node.Nonce(r.ctx, payer.Address()); sent != 1 || !errors.Is(err, wallet.ErrReverted) {
			r.Errorf("%d transactions landed: %v", sent, err)
		}
	})
}

func TestANodeThatDeniesEachTransactionCannotEmptyTheAccount(t *testing.T) {
	run(t, ledger.Config{}, func(r rig) {
		r.SetFault(1, ledger.Fault{NoReceipts: true, EmptyBlocks: true})
		_, err := r.wallet.Land(r.ctx, calls("a")...)
		if !strings.Contains(fmt.Sprint(err), "no receipt") || r.bodies() != "a" {
			r.Errorf("paid for %d copies: %v", len(r.bodies()), err)
		}
	})
}

func TestATipThatBuildersTakeWhateverTheNodeAdvises(t *testing.T) {
	run(t, ledger.Config{}, func(r rig) {
		r.SetFault(1, ledger.Fault{AdvisesNoTip: true})
		receipts, err := r.wallet.Land(r.ctx, calls("a")...)
		if err != nil || receipts[0].GasPrice < wallet.Gwei+wallet.Gwei/1000 {
			r.Errorf("%+v, %v", receipts, err)
		}
	})
}

func TestAnAccountWithJustWhatWasQuoted(t *testing.T) {
	land := func(r rig, trouble func()) error {
		quote, err := r.wallet.Quote(r.ctx, calls("a")...)
		if err != nil {
			r.Fatal(err)
		}
		r.SetFunds(payer.Address(), quote.Needed)
		time.AfterFunc(time.Second, trouble)
		_, err = r.wallet.Land(r.ctx, calls("a")...)
		return err
	}
	run(t, ledger.Config{}, func(r rig) {
		if err := land(r, r.DropWaiting); err != nil || r.bodies() != "a" {
			r.Errorf("after the node forgot the call, %q landed: %v", r.bodies(), err)
		}
	})
	run(t, ledger.Config{}, func(r rig) {
		err := land(r, func() { r.SetBaseFee(10 * wallet.Gwei) })
		if !strings.Contains(fmt.Sprint(err), "send it the difference") || r.ctx.Err() != nil {
			r.Errorf("with gas too dear for the account: %v", err)
		}
	})
}
