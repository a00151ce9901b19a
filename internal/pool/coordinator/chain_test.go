package coordinator_test

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"database/sql"
	"errors"
	"fmt"
	"math/big"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/splitkey/splitkey/internal/base/vault"
	"github.com/splitkey/splitkey/internal/eth/anchor"
	"github.com/splitkey/splitkey/internal/eth/wallet"
	"github.com/splitkey/splitkey/internal/keys/mandate"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/lab/ledger"
	"github.com/splitkey/splitkey/internal/pool/folder"
	"github.com/splitkey/splitkey/internal/pool/logcopy"
	"github.com/splitkey/splitkey/internal/pool/sender"
)

func TestTheCostIsSaidOnceAndBeforeAnythingIsSent(t *testing.T) {
	inWorld(t, 4, func(w *world) {
		w.create(four) // a lane's first record pays for its storage, and a quote before it reckons that for each record
		var costs []sender.Cost
		w.pool.Payment.Quoted = func(cost sender.Cost) {
			w.equal("records at the quote", w.laneLength(), 2)
			costs = append(costs, cost)
		}
		_, before, err := w.pool.Payer(w.Context())
		w.ok(err)
		w.create(four, four, four)
		_, after, err := w.pool.Payer(w.Context())
		w.ok(err)
		w.equal("quotes and transactions", []int{len(costs), costs[0].Transactions}, []int{1, 2})
		spent, quoted := new(big.Int).Sub(before, after).Int64(), costs[0].Likely.Int64()
		if spent > quoted+quoted/100 || spent < quoted-quoted/20 {
			w.Errorf("it spent %d wei, and had said %d", spent, quoted)
		}
	})
}

func TestACommandThatCannotPayForAllSendsNothing(t *testing.T) {
	inWorld(t, 4, func(w *world) {
		var cost sender.Cost
		w.pool.Payment.Quoted = func(quoted sender.Cost) { cost = quoted }
		account, _, err := w.pool.Payer(w.Context())
		w.ok(err)
		w.plan(four)
		w.ledger.SetFunds(account, new(big.Int))
		w.refused("send it the difference", errorOf(w.pool.Create(w.Context())))
		w.ledger.SetFunds(account, new(big.Int).Sub(cost.Needed, big.NewInt(1e13))) // enough for the mandate alone
		w.refused("send it the difference", errorOf(w.pool.Create(w.Context())))
		w.ledger.SetBaseFee(200 * wallet.Gwei)
		w.pass(1)
		w.refused("--max-gas-price", errorOf(w.pool.Create(w.Context())))
		w.equal("records", w.laneLength(), 0)
	})
}

func TestRecordsAreSentAgainAfterAReorg(t *testing.T) {
	for _, drop := range []bool{false, true} {
		t.Run(fmt.Sprint("the nodes forget them: ", drop), func(t *testing.T) {
			inWorld(t, 5, func(w *world) {
				w.create(four)
				w.at("waiting for finality", 1, func() {
					w.ledger.Reorg(3, drop)
					w.equal("records after the reorg", w.laneLength(), 2)
				})
				w.done(w.pool.Replace(w.Context(), 4))
				w.equal("records and holders", []any{w.laneLength(), w.holders(w.certificates()[0])}, []any{5, []id{1, 2, 3, 5}})
			})
		})
	}
}

func TestACommandWaitsForFinalityAndSaysSo(t *testing.T) {
	inWorld(t, 4, func(w *world) {
		w.plan(four)
		w.at("waiting for finality", 1, func() {
			w.ledger.StallFinality(true)
			time.AfterFunc(20*epochLength, func() {
				if len(w.deposits("pool")) > 0 {
					w.Error("a deposit was written before its key was final")
				}
				w.ledger.StallFinality(false)
			})
		})
		w.done(w.pool.Create(w.Context()))
		w.equal("it has waited", w.epoch() >= firstEpoch+20, true)
	})
}

func TestARecordThatNoBlockTakesExpires(t *testing.T) {
	inWorld(t, 4, func(w *world) {
		w.plan(four)
		w.at("proving", 1, func() { w.ledger.Hold(true) })
		w.fails("it has expired", must(w.pool.Create(w.Context())))
		w.ledger.Hold(false)
		w.done(w.pool.Create(w.Context()))
		w.allCanExit(1)
	})
}

func TestAnotherWalletCanSendTheTransactions(t *testing.T) {
	inWorld(t, 4, func(w *world) {
		account, _, err := w.pool.Payer(w.Context())
		w.ok(err)
		w.ledger.SetFunds(account, new(big.Int))
		w.pool.Payment.ExportTo = w.path("transactions.json")
		w.plan(four, four)
		w.sendExported(errorOf(w.pool.Create(w.Context()))) // the mandate

		err = errorOf(w.pool.Create(w.Context())) // the switches
		w.refused("exists already", errorOf(w.pool.Create(w.Context())))
		w.sendExported(err)
		w.equal("done and deposits", []int{w.done(w.pool.Create(w.Context())).Done, len(w.deposits("pool"))}, []int{2, 2})
	})
}

func TestEachCommandComesToAnEndWithAnotherWallet(t *testing.T) {
	inWorld(t, 5, func(w *world) {
		w.create(four)
		w.pool.Payment.ExportTo = w.path("transactions.json")
		first := w.pool.State().HotKey
		for name, command := range map[string]func() error{
			"hot-key": func() error { return errorOf(w.pool.ReplaceHotKey(w.Context(), vault.Light)) },
			"vouch":   func() error { return errorOf(w.pool.Vouch(w.Context())) },
			"policy":  func() error { return errorOf(w.pool.SetPolicy(w.Context(), 0, newGraffiti)) },
			"bar":     func() error { return w.pool.Bar(w.Context(), []id{4}) },
			"own policy": func() error {
				return errorOf(w.pool.ChangeOwnPolicy(w.Context(), nil, 0, func(own *manifest.OwnPolicy) { own.Graffiti = "own" }))
			},
			"rule": func() error {
				return w.pool.SetRule(w.Context(), mandate.AutoReplacePolicy{Spares: []id{5}, After: time.Hour, Pause: time.Hour})
			},
		} {
			err := command()
			w.sendExported(err)
			if w.pass(2); strings.Contains(err.Error(), "run this command again") && command() != nil {
				w.Fatalf("%s asks for another run, and that fails too", name)
			}
		}
		hasKey, state := w.status().Log.HasHotKey, w.pool.State()
		w.equal("the new hot key, a vouch, a rule and the records",
			[]any{hasKey && state.HotKey != first, state.Vouched > 0, state.Rule != nil, w.laneLength()}, []any{true, true, true, 8})
	})
}

func TestDeploy(t *testing.T) {
	shape{operators: 4, undeployed: true}.run(t, func(w *world) {
		w.refused("splitkey pool deploy", w.pool.ReadLog(w.Context()))
		w.equal("deployed", must(w.pool.Deploy(w.Context())), 2)
		w.equal("deployed again", must(w.pool.Deploy(w.Context())), 0)
		w.create(four)
	})
}

func TestDeployWaitsForFinalityOnANodeThatLacksTheFinalState(t *testing.T) {
	shape{operators: 4, undeployed: true, stateDepth: 2}.run(t, func(w *world) {
		node := w.ledger.Connect(w.Context(), ledger.Faultless)
		before := must(node.Head(w.Context()))
		must(w.pool.Deploy(w.Context()))
		w.equal("a later block is final", must(node.Finalized(w.Context())).Number > before.Number, true)
	})
}

func TestARecordCountsThoughTheNodeHasNoReceipts(t *testing.T) {
	inWorld(t, 4, func(w *world) {
		w.ledger.SetFault(poolsNode, ledger.Fault{NoReceipts: true})
		w.create(four)
	})
}

func TestWithNoExecutionNodeChangesFailAndExitsGoOn(t *testing.T) {
	for name, fault := range map[string]ledger.Fault{"down": {Down: true}, "stuck": {StuckAt: (firstEpoch + 4) * slotsPerEpoch}} {
		t.Run(name, func(t *testing.T) {
			inWorld(t, 4, func(w *world) {
				w.create(four)
				w.ledger.SetFault(poolsNode, fault)
				w.pass(3)
				w.reopen()
				w.refused("execution node", errorOf(w.pool.Refresh(w.Context(), nil)))
				w.allCanExit(1)
				status := w.status()
				w.equal("unread and validators", []any{status.Log.Unread != "", len(status.Validators)}, []any{true, 1})
				w.refused(logcopy.ErrMayBeBehind.Error(), w.pool.CheckCurrent())
			})
		})
	}
}

func TestOperatorsGiveTheRecordsThatTheNodeHasLetExpire(t *testing.T) {
	inWorld(t, 4, func(w *world) {
		w.create(four)
		w.ledger.SetFault(poolsNode, ledger.Fault{NoHistory: true})
		w.nodes[1].kill()
		status := must(w.openWith(w.copyFolder("onlooker"), folder.Access{ReadOnly: true}).Summary(w.Context()))
		w.equal("the status", []any{status.Log.Unread, status.Log.FinalHeight, status.Validators[0].Signing}, []any{"", 2, 3})
	})
}

func TestTheStatusNamesOperatorsWhoseNodesFail(t *testing.T) {
	inWorld(t, 5, func(w *world) {
		w.ledger.SetFault(5, ledger.Fault{Down: true})
		w.create(four)
		w.nodes[4].kill()
		log := w.status().Log
		w.equal("silent and lagging", [][]id{log.Silent, log.Lagging}, [][]id{{4}, {5}})
	})
}

func TestStrangersRecordsHoldNothingUp(t *testing.T) {
	inWorld(t, 4, func(w *world) {
		_, stranger, _ := ed25519.GenerateKey(nil)
		lane := w.pool.State().Lane
		w.plan(four)
		w.at("proving", 1, func() {
			ours := w.ledger.Records(lane.ID)[0]
			w.ledger.Submit(lane.Seal(stranger, ours.Body).Call(), anchor.Append{Lane: lane.ID, Seal: ours.Seal, Body: ours.Body}.Call())
		})
		w.done(w.pool.Create(w.Context()))
		w.equal("records and keys", []int{w.laneLength(), len(w.certificates())}, []int{4, 1})
	})
}

func TestOnlyTheFoldersOwnSnapshotSparesTheFold(t *testing.T) {
	inWorld(t, 4, func(w *world) {
		w.create(four)
		w.reopen()
		w.equal("final records before any reading", w.pool.FinalState().Records, 2)

		w.ok(w.pool.Close())
		path := w.path("pool", folder.StateFile)
		saved := must(os.ReadFile(path))
		w.ok(os.WriteFile(path, bytes.Replace(saved, []byte("host:1"), []byte("evil:1"), 1), 0o600))
		w.pool = w.open("pool")
		w.equal("after an edit", []any{w.pool.FinalState().Records, w.pool.Operators()[0].Address}, []any{0, "host:1"})
		w.allCanExit(1)
	})
}

func TestAStoreThatHidesOrForgesRecordsMisleadsNoCommand(t *testing.T) {
	for name, edit := range map[string]string{
		"a header is gone": `DELETE FROM headers WHERE number = 0`,
		"a body is false":  `UPDATE bodies SET body = x'00'`,
		"the last is gone": `DELETE FROM headers WHERE number = 1`,
		"a certificate":    `UPDATE certificates SET record = replace(record, substr(record, length(record) - 150, 8), x'0101010101010101')`,
	} {
		t.Run(name, func(t *testing.T) {
			inWorld(t, 4, func(w *world) {
				w.create(four)
				w.ok(errors.Join(w.pool.Close(), os.Remove(w.path("pool", folder.StateFile))))
				db := must(sql.Open("sqlite", w.path("pool", folder.StoreFile)))
				must(db.Exec(edit))
				w.ok(db.Close())
				w.pool = w.open("pool")
				w.done(w.pool.Refresh(w.Context(), nil))
				w.equal("generation", w.certificates()[0].Generation, 1)
			})
		})
	}
}

func TestASecondRunWaitsForTheRecordOfTheKilledOne(t *testing.T) {
	eachRepeat(t, func(w *world, between func()) {
		w.killedAt("waiting for a block", 1, func(ctx context.Context) { _ = w.pool.SetDelay(ctx, 2*poolDelay) })
		between()
		w.ok(w.pool.SetDelay(w.Context(), 2*poolDelay))
		w.equal("records, and the final delay", []any{w.laneLength(), w.pool.FinalState().Delay}, []any{1, 2 * poolDelay})
	})
}
