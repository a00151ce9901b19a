package wallet_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math/big"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/splitkey/splitkey/internal/eth/anchor"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/eth/execution"
	"github.com/splitkey/splitkey/internal/eth/wallet"
	"github.com/splitkey/splitkey/internal/lab/allocation"
	"github.com/splitkey/splitkey/internal/lab/ledger"
)

const slot = 12 * time.Second

var (
	ours  = anchor.Lane{1}
	payer = wallet.DeriveKey([]byte("test"), "payer")
)

type rig struct {
	*testing.T
	*ledger.Ledger
	ctx    context.Context
	node   *execution.Client
	wallet *wallet.Wallet
}

func run(t *testing.T, cfg ledger.Config, test func(rig)) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), 100*slot)
		defer cancel()
		spec := duty.ChainSpec{GenesisTime: uint32(time.Now().Add(-time.Hour).Unix()), SlotMS: 12_000, SlotsPerEpoch: 8}
		r := rig{T: t, Ledger: ledger.New(cfg), ctx: ctx}
		r.Begin(spec, ledger.Steady(spec))
		r.node = r.Connect(t.Context(), 1)
		r.wallet = wallet.New(r.node, payer, wallet.Options{})
		test(r)
	})
}

func calls(bodies string) (calls []anchor.Call) {
	for _, body := range []byte(bodies) {
		calls = append(calls, anchor.Append{Lane: ours, Body: []byte{body}}.Call())
	}
	return calls
}

func (r rig) bodies() (bodies string) {
	for _, record := range r.Records(ours) {
		bodies += string(record.Body)
	}
	return bodies
}

func (r rig) takeFirstNonce() {
	fees := wallet.Fees{Tip: wallet.Gwei, Cap: 9 * wallet.Gwei}
	if err := r.node.Broadcast(r.ctx, payer.Sign(wallet.Transaction{ChainID: ledger.ChainID, Gas: 21_000, Fees: fees})); err != nil {
		r.Error(err)
	}
}

func TestLandKeepsTheOrderAndCostsWhatWasQuoted(t *testing.T) {
	run(t, ledger.Config{}, func(r rig) {
		const all = "abcdefghijklmnopqrstuvwxyz"
		quote, err := r.wallet.Quote(r.ctx, calls(all)...)
		if err != nil || quote.Check() != nil {
			r.Fatal(quote, err)
		}
		began := time.Now()
		if _, err := r.wallet.Land(r.ctx, calls(all)...); err != nil || r.bodies() != all || time.Since(began) > 3*slot {
			r.Errorf("%q landed in %v: %v", r.bodies(), time.Since(began), err)
		}
		left, _ := r.node.Balance(r.ctx, payer.Address())
		if spent := left.Sub(quote.Balance, left); spent.Cmp(quote.Likely) > 0 || spent.Cmp(wallet.Cost(26, anchor.Fee(nil), 0)) <= 0 {
			r.Errorf("spent %s ETH, after a quote of %s", wallet.Ether(spent), wallet.Ether(quote.Likely))
		}
	})
}

func TestAwaitOutlastsTrouble(t *testing.T) {
	for name, trouble := range map[string]func(rig){
		"forgotten":   func(r rig) { r.DropWaiting() },
		"dearer gas":  func(r rig) { r.SetBaseFee(40 * wallet.Gwei) },
		"passed over": func(r rig) { r.Hold(true); time.AfterFunc(10*slot, func() { r.Hold(false) }) },
		"lost in a reorg": func(r rig) {
			time.Sleep(slot)
			r.Reorg(1, true)
		},
		"node down": func(r rig) {
			r.SetFault(1, ledger.Fault{Down: true})
			time.AfterFunc(2*slot, func() { r.SetFault(1, ledger.Fault{}) })
		},
		"nonce taken": rig.takeFirstNonce,
	} {
		run(t, ledger.Config{}, func(r rig) {
			sent, err := r.wallet.Send(r.ctx, calls("a")[0])
			if err != nil {
				r.Fatal(err)
			}
			trouble(r)
			_, err = r.wallet.Await(r.ctx, sent)
			if time.Sleep(5 * slot); err != nil || r.bodies() != "a" {
				r.Errorf("%s: %q landed: %v", name, r.bodies(), err)
			}
		})
	}
}

func TestStuckTransactionOfAKilledCommandHoldsNothingUp(t *testing.T) {
	run(t, ledger.Config{}, func(r rig) {
		if _, err := r.wallet.Send(r.ctx, calls("x")[0]); err != nil {
			r.Fatal(err)
		}
		r.SetBaseFee(10 * wallet.Gwei)
		time.Sleep(slot)
		_, err := wallet.New(r.node, payer, wallet.Options{}).Land(r.ctx, calls("ab")...)
		if time.Sleep(5 * slot); err != nil || r.bodies() != "ab" {
			r.Errorf("%q landed: %v", r.bodies(), err)
		}
	})
}

func TestTwoWalletsShareAnAccount(t *testing.T) {
	run(t, ledger.Config{}, func(r rig) {
		var both sync.WaitGroup
		for _, bodies := range []string{"abcdef", "uvwxyz"} {
			both.Go(func() {
				if _, err := wallet.New(r.node, payer, wallet.Options{}).Land(r.ctx, calls(bodies)...); err != nil {
					r.Error(err)
				}
			})
		}
		if both.Wait(); len(r.bodies()) != 12 {
			r.Errorf("%q landed", r.bodies())
		}
	})
}

func TestRefusals(t *testing.T) {
	run(t, ledger.Config{}, func(r rig) {
		r.SetFunds(payer.Address(), new(big.Int))
		quote, err := r.wallet.Quote(r.ctx, calls("a")...)
		if err != nil || !strings.Contains(fmt.Sprint(quote.Check()), "holds 0 ETH, and needs 0.000358 ETH") {
			r.Errorf("an empty account: %v, %v", quote.Check(), err)
		}
		if _, err := r.wallet.Land(r.ctx, calls("a")...); !strings.Contains(fmt.Sprint(err), "insufficient funds") {
			r.Errorf("an empty account: %v", err)
		}
		r.SetBaseFee(wallet.DefaultMaxGasPrice)
		time.Sleep(slot)
		if _, err := r.wallet.Land(r.ctx, calls("a")...); !errors.Is(err, wallet.ErrGasPrice) {
			r.Errorf("dear gas: %v", err)
		}
	})
}

func TestDeploy(t *testing.T) {
	run(t, ledger.Config{Undeployed: true}, func(r rig) {
		if _, err := r.wallet.Land(r.ctx, calls("a")...); !errors.Is(err, execution.ErrNotDeployed) {
			r.Errorf("before the deployment: %v", err)
		}
		r.Submit(anchor.Anchor.DeployCall()) // somebody else is a little faster
		if _, err := r.wallet.Deploy(r.ctx); err != nil {
			r.Fatal(err)
		}
		if again, err := r.wallet.Deploy(r.ctx); len(again) > 0 || err != nil {
			r.Errorf("a second deployment sent %d transactions: %v", len(again), err)
		}
		if _, err := r.wallet.Land(r.ctx, calls("a")...); err != nil || r.bodies() != "a" {
			r.Errorf("%q landed: %v", r.bodies(), err)
		}
	})
}

func TestParseKey(t *testing.T) {
	one := strings.Repeat("0", 63) + "1"
	for _, text := range []string{one, "0x" + one + "\r\n", " 0X" + one} {
		if key, err := wallet.ParseKey(text); err != nil || key.Address().String() != "0x7e5f4552091a69125d5dfcb7b8c2659029395bdf" {
			t.Errorf("%q: %v, %v", text, key.Address(), err)
		}
	}
	for _, text := range []string{"", one[1:], one + "00", strings.Repeat("0", 64), strings.Repeat("f", 64)} {
		if _, err := wallet.ParseKey(text); err == nil {
			t.Errorf("%q passed for a key", text)
		}
	}
}

// A claim on the chain is lost if its key changes.
func TestClaimKeyNeverChanges(t *testing.T) {
	if got := wallet.ClaimKey(bytes.Repeat([]byte{1}, 32)).Address(); got.String() != "0x4329d01e238ad85259fd6b679266f7e216b60fd6" {
		t.Errorf("got %v", got)
	}
}

func TestExport(t *testing.T) {
	text, err := wallet.Export(1, anchor.Call{To: duty.Address{19: 1}, Value: 16, Data: []byte{2}})
	const want = `[{"chainId":"0x1","to":"0x0000000000000000000000000000000000000001","value":"0x10","data":"0x02"}]`
	if got := strings.Join(strings.Fields(string(text)), ""); got != want {
		t.Errorf("got %s, %v", got, err)
	}
}

func FuzzDecode(f *testing.F) {
	f.Add(payer.Sign(wallet.Transaction{}))
	f.Add(payer.Sign(wallet.Transaction{Call: calls("a")[0], ChainID: 1, Nonce: 128, Gas: 1 << 24, Fees: wallet.Fees{Tip: 1, Cap: 1 << 63}}))
	f.Fuzz(func(t *testing.T, signed []byte) {
		allocation.Check(t, signed, func() {
			decoded, sender, err := wallet.Decode(signed)
			if _, again, _ := wallet.Decode(payer.Sign(decoded)); err == nil && again != payer.Address() {
				t.Errorf("a transaction of %v does not survive signing", sender)
			}
		})
	})
}
