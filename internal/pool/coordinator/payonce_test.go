package coordinator_test

import (
	"context"
	"errors"
	"math/big"
	"os"
	"regexp"
	"testing"
	"time"

	"github.com/splitkey/splitkey/internal/base/vault"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/eth/wallet"
	"github.com/splitkey/splitkey/internal/keys/mandate"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/lab/ledger"
	"github.com/splitkey/splitkey/internal/pool/folder"
	"github.com/splitkey/splitkey/internal/pool/logcopy"
)

func (w *world) payer() duty.Address {
	return must(wallet.NewKey(must(w.pool.Folder().PayerSecret()))).Address()
}

// paid lets all that waits have its block, and returns for how many transactions the pool's account has paid.
func (w *world) paid() uint64 {
	w.pass(1)
	return must(w.ledger.Connect(w.Context(), ledger.Faultless).Nonce(w.Context(), w.payer()))
}

// within returns a context for a command that must end by itself in so many epochs.
func (w *world) within(epochs time.Duration) context.Context {
	ctx, cancel := context.WithTimeout(w.Context(), epochs*epochLength)
	w.Cleanup(cancel)
	return ctx
}

func TestACommandPaysOnceWhateverItsNodeAnswers(t *testing.T) {
	faults := map[string]ledger.Fault{
		"lost answers":            {LosesAnswers: true},
		"a lagging back end":      {BackEndLag: 3},
		"known, with no index":    {SaysKnown: "seen before", NoReceipts: true},
		"known, and counted late": {SaysKnown: "seen before", NoReceipts: true, CountsLate: true},
		"hidden transactions":     {NoReceipts: true, EmptyBlocks: true},
	}
	for client, words := range ledger.KnownWords {
		faults["known to "+client] = ledger.Fault{SaysKnown: words}
	}
	for name, fault := range faults {
		t.Run(name, func(t *testing.T) {
			inWorld(t, 4, func(w *world) {
				w.ledger.SetFunds(w.payer(), big.NewInt(2e15)) // so that a command that pays without end runs dry
				w.ledger.SetFault(poolsNode, fault)
				w.ok(w.pool.Bar(w.within(6), []id{4}))
				w.equal("transactions and final records", []uint64{w.paid(), w.pool.FinalState().Records}, []uint64{1, 1})
			})
		})
	}
}

// eachRepeat runs a test for each way in which a killed command's transaction can meet its repeat. The test calls
// between after the kill.
func eachRepeat(t *testing.T, test func(w *world, between func())) {
	for name, between := range map[string]func(*world){
		"at once":                    func(*world) {},
		"the node does not count it": func(w *world) { w.ledger.SetFault(poolsNode, ledger.Fault{CountsLate: true}) },
		"a back end hides its block": func(w *world) {
			w.ledger.SetFault(poolsNode, ledger.Fault{BackEndLag: 3})
			time.Sleep(slotLength)
		},
		"its fees are too low": func(w *world) { w.ledger.SetBaseFee(5 * wallet.Gwei) },
		"blocks pass it over": func(w *world) {
			w.ledger.Hold(true)
			time.AfterFunc(6*slotLength, func() { w.ledger.Hold(false) })
		},
	} {
		t.Run(name, func(t *testing.T) { inWorld(t, 4, func(w *world) { test(w, func() { between(w) }) }) })
	}
}

func TestARepeatBeforeTheBlockPaysOnce(t *testing.T) {
	for name, command := range map[string]func(*world, context.Context) error{
		"a mandate": func(w *world, ctx context.Context) error { return w.pool.Bar(ctx, []id{4}) },
		"a notice": func(w *world, ctx context.Context) error {
			return errorOf(w.pool.Revoke(ctx, []manifest.Key{w.nodes[1].record.Identity}))
		},
	} {
		t.Run(name, func(t *testing.T) {
			eachRepeat(t, func(w *world, between func()) {
				w.killedAt("waiting for a block", 1, func(ctx context.Context) { _ = command(w, ctx) })
				between()
				w.ok(command(w, w.within(10)))
				w.equal("transactions and final records", []uint64{w.paid(), w.pool.FinalState().Records}, []uint64{1, 1})
			})
		})
	}
}

func TestARepeatedDelegationLeavesOneKey(t *testing.T) {
	eachRepeat(t, func(w *world, between func()) {
		terms := mandate.Delegation{Validators: 500, LeastSize: 4, Until: mandate.MomentOf(time.Now().Add(24 * time.Hour))}
		w.killedAt("waiting for a block", 1, func(ctx context.Context) { _, _ = w.pool.Delegate(ctx, terms) })
		between()
		key := must(w.pool.Delegate(w.within(10), terms))
		w.equal("delegations and transactions", []any{w.pool.State().DelegatedKeys(), w.paid()}, []any{[]any{mandate.Ed25519(key)}, 1})
	})
}

func TestARepeatBeforeTheBlockKeepsAScheduledFeeRecipient(t *testing.T) {
	eachRepeat(t, func(w *world, between func()) {
		validator := w.create(four)[0].ValidatorID
		graffiti := func(text string) func(*manifest.OwnPolicy) {
			return func(own *manifest.OwnPolicy) { own.Graffiti = text }
		}
		must(w.pool.ChangeOwnPolicy(w.Context(), nil, 5000, func(own *manifest.OwnPolicy) { own.FeeRecipient = duty.Address{3} }))
		w.killedAt("sending the transactions", 2, func(ctx context.Context) { _, _ = w.pool.ChangeOwnPolicy(ctx, nil, 0, graffiti("helo")) })
		between()
		must(w.pool.ChangeOwnPolicy(w.within(20), nil, 0, graffiti("hello")))
		due := w.pool.FinalState().OwnPoliciesFrom(validator, 5000)[0].Own
		w.equal("the policy of epoch 5000", []any{due.FeeRecipient, due.Graffiti}, []any{duty.Address{3}, "hello"})
	})
}

func TestEachKindOfTransactionIsGivenUpAfter15Epochs(t *testing.T) {
	for name, command := range map[string]func(*world, context.Context) error{
		"revoke": func(w *world, ctx context.Context) error {
			return errorOf(w.pool.Revoke(ctx, []manifest.Key{w.nodes[1].record.Identity}))
		},
		"hot-key": func(w *world, ctx context.Context) error { return errorOf(w.pool.ReplaceHotKey(ctx, vault.Light)) },
		"payer": func(w *world, ctx context.Context) error {
			return errorOf(w.pool.EmptyPayer(ctx, duty.Address{9}, func(*big.Int) error { return nil }))
		},
		"deploy": func(w *world, ctx context.Context) error { return errorOf(w.pool.Deploy(ctx)) },
	} {
		t.Run(name, func(t *testing.T) {
			shape{operators: 4, undeployed: name == "deploy"}.run(t, func(w *world) {
				w.ledger.SetFault(poolsNode, ledger.Fault{Swallows: true})
				w.refused("no block has taken it in 15 epochs", command(w, w.within(16)))
				w.equal("the epoch", w.epoch(), firstEpoch+15)
			})
		})
	}
}

func TestACommandWhoseOnlyNodeGetsStuckEndsAndNamesIt(t *testing.T) {
	inWorld(t, 4, func(w *world) {
		w.at("sending the transactions", 1, func() { w.ledger.SetFault(poolsNode, ledger.Fault{StuckAt: w.slot()}) })
		err := w.pool.Bar(w.within(16), []id{4})
		w.equal("behind, and unsettled", []bool{errors.Is(err, logcopy.ErrMayBeBehind), w.pool.HasUnsettled()}, []bool{true, true})
	})
}

func TestARecordWhoseAnswerIsLostCountsAsUnsettled(t *testing.T) {
	inWorld(t, 4, func(w *world) {
		steps := 0
		w.pool.Execution = w.tapTransactions(func() error {
			steps++
			w.ledger.SetFault(poolsNode, ledger.Fault{SaysKnown: "bad gateway", Down: steps > 1})
			return nil
		})
		w.refused("may still land", w.pool.Bar(w.within(16), []id{4}))
		w.equal("unsettled, and transactions", []any{w.pool.HasUnsettled(), w.paid()}, []any{true, 1})
	})
}

func TestAFallbackSendsWhatTheFirstNodeDoesNot(t *testing.T) {
	for name, fault := range map[string]ledger.Fault{"full": {PoolIsFull: true}, "swallows": {Swallows: true}, "hangs": {Hangs: true}} {
		t.Run(name, func(t *testing.T) {
			inWorld(t, 4, func(w *world) {
				w.giveSpares(w.pool, poolsNode+1)
				w.at("sending the transactions", 1, func() { w.ledger.SetFault(poolsNode, fault) })
				w.ok(w.pool.Bar(w.within(6), []id{4}))
				w.equal("transactions", w.paid(), 1)
			})
		})
	}
}

func TestTheEtherThatAnEmptyPayerIsAskedForIsEnough(t *testing.T) {
	inWorld(t, 4, func(w *world) {
		w.ledger.SetFunds(duty.Address{}, new(big.Int)) // as on a private chain
		w.ledger.SetFunds(w.payer(), new(big.Int))
		err := w.pool.Bar(w.Context(), []id{4})
		w.refused("send it the difference", err)
		ether, _ := new(big.Rat).SetString(regexp.MustCompile(`needs ([0-9.]+) ETH`).FindStringSubmatch(err.Error())[1])
		w.ledger.SetFunds(w.payer(), ether.Mul(ether, big.NewRat(1e18, 1)).Num())
		w.ledger.SetBaseFee(wallet.Gwei * 9 / 8) // after one full block
		w.pass(1)
		w.ok(w.pool.Bar(w.Context(), []id{4}))
	})
}

func TestADelegationRevokesTheFoldersOtherOne(t *testing.T) {
	inWorld(t, 4, func(w *world) {
		older := w.path("pool", folder.DelegatedKeyFile(must(w.pool.Delegate(w.Context(), delegation(500, 50)))))
		w.ok(os.Rename(older, w.path("aside")))
		newer := must(w.pool.Delegate(w.Context(), delegation(500, 50)))
		w.ok(os.Rename(w.path("aside"), older))
		must(w.pool.Delegate(w.Context(), delegation(1, 0)))
		w.equal("the delegated keys", w.pool.FinalState().DelegatedKeys(), []mandate.SigningKey{mandate.Ed25519(newer)})
	})
}
