package coordinator_test

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"encoding/json"
	"io"
	"math/big"
	"net/http"
	"testing"
	"time"

	"github.com/splitkey/splitkey/internal/eth/anchor"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/eth/execution"
	"github.com/splitkey/splitkey/internal/keys/keyapi"
	"github.com/splitkey/splitkey/internal/keys/mandate"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/keys/sharedb"
	"github.com/splitkey/splitkey/internal/lab/ledger"
	"github.com/splitkey/splitkey/internal/pool/folder"
	"github.com/splitkey/splitkey/internal/pool/report"
)

// A command waits for minutes. In these tests the chain, another folder or another pool changes something meanwhile.

// The key has gone on to another pool, and its owner runs the stop in the first pool's folder by mistake.
func TestAStopDoesNotCallAKeyFreeThatAnotherPoolHasClaimed(t *testing.T) {
	for name, begin := range map[string]func(rivals){
		"imported": func(r rivals) { r.done(r.importInto(r.Context(), r.pool)) },
		"unused":   rivals.claimOnly,
	} {
		t.Run(name, func(t *testing.T) {
			withRival(t, func(r rivals) {
				begin(r)
				r.pass(3)
				r.stop()
				r.release()
				r.done(r.importInto(r.Context(), r.other))

				histories, o, err := r.pool.Stop(r.Context(), r.secrets())
				r.ok(err)
				r.fails(isTaken, o)
				r.equal("histories, and keys in another pool", []int{len(histories), len(o.InOtherPool)}, []int{0, 1})
			})
		})
	}
}

// A release names only its count. After a reorg, anybody could send it against another pool's claim.
func TestNoReleaseIsSignedOfAClaimThatIsNotFinal(t *testing.T) {
	withRival(t, func(r rivals) {
		r.ok(r.pool.ReadLog(r.Context()))
		r.write(claimOf(r.pool, 1))
		time.Sleep(slotLength)
		r.at("waiting for finality", 1, func() { r.ledger.Reorg(4, true) })
		r.stop()
		r.equal("the claim after the reorg", r.claim(), anchor.Claim{})
		r.write(claimOf(r.pool, 1)) // its transaction is included again
		time.Sleep(slotLength)

		r.at("sending the claims", 1, func() { r.equal("the final claim", r.claim(), claimOf(r.pool, 1)) })
		r.release()
	})
}

// Whoever sees a signed call can send it, and a node sees each call whose gas it is asked for.
func TestAQuoteGivesTheNodeNoReleaseOfAClaim(t *testing.T) {
	withRival(t, func(r rivals) {
		r.done(r.importInto(r.Context(), r.pool))
		r.pass(3)
		replayed := 0
		r.pool.Execution = ledger.Connect(r.Context(), ledger.ChainID, http.HandlerFunc(func(w http.ResponseWriter, req *http.Request) {
			body := must(io.ReadAll(req.Body))
			var asked struct {
				Method string
				Params []execution.Message
			}
			if _ = json.Unmarshal(body, &asked); asked.Method == "eth_estimateGas" && asked.Params[0].Call().To == anchor.Claims.Address {
				r.ledger.Submit(asked.Params[0].Call())
				replayed++
			}
			req.Body = io.NopCloser(bytes.NewReader(body))
			r.ledger.Node(poolsNode).ServeHTTP(w, req)
		}))
		r.pool.Payment.ExportTo = r.path("transactions.json")
		_, _, err := r.pool.Stop(r.Context(), r.secrets())
		r.refused("nothing was sent", err)
		r.equal("calls that the node has sent by itself", replayed, 1)
		r.pass(4)
		r.refused(isTaken, errorOf(r.importInto(r.Context(), r.other)))
	})
}

func TestAnImportIsNotDoneIfItsKeyIsStoppedWhileItWaitsForTheClaim(t *testing.T) {
	withRival(t, func(r rivals) {
		second := r.open(r.copyFolder("second", folder.KeyFile))
		r.at(claimWait, 2, func() {
			_, o, err := second.Stop(r.Context(), r.secrets())
			r.done(o, err)
		})
		r.fails("has stopped it", must(r.importInto(r.Context(), r.pool)))
	})
}

func TestASecondImportIsNotDoneIfItIsWithdrawnWhileAnotherKeyWaitsForItsClaim(t *testing.T) {
	inWorld(t, 4, func(w *world) {
		keys := append(w.imported(), wholeKeys(1)...)
		w.setChecks(sharedb.DoppelgangerCheck{State: sharedb.DoppelgangerDetected}, four...)
		w.at(claimWait, 2, func() {
			w.ok(w.order(mandate.Order{Withdraw: []manifest.Digest{manifest.ImportID(keys[0].Secret.PublicKey())}}))
		})
		w.fails("has withdrawn its mandate", must(w.importKeys(keys)))
	})
}

// The first run's switch waits for a block, and counts for up to 16 epochs.
func TestAnImportThatFailsAfterAKilledOneSaysThatTheKeyMaySign(t *testing.T) {
	const warning = "DO NOT RUN THESE KEYS ELSEWHERE"
	for name, fail := range map[string]func(rivals){
		"a member is away": func(r rivals) {
			r.cutAt(keyapi.Store.Name, []id{4}, func() { r.fails(warning, must(r.importKeys(r.keys))) })
		},
		"the account is empty": func(r rivals) {
			account, _, _ := r.pool.Payer(r.Context())
			r.ledger.SetFunds(account, new(big.Int))
			o, _ := r.importKeys(r.keys)
			r.fails(warning, o)
			r.ledger.SetFunds(account, big.NewInt(1e18))
		},
		"a flag is wrong": func(r rivals) {
			r.keys[0].History.Target = 1 << 40
			r.refused(warning, errorOf(r.importKeys(r.keys)))
		},
	} {
		t.Run(name, func(t *testing.T) {
			inWorld(t, 4, func(w *world) {
				r := rivals{world: w, keys: wholeKeys(1)}
				r.claimOnly()
				r.ledger.Hold(true)
				r.killedAt("waiting for a block", 1, func(ctx context.Context) { _, _ = r.importInto(ctx, r.pool) })
				fail(r)
				r.ledger.Hold(false)
				r.pass(4)
				r.equal("the members that check the key", r.status().Validators[0].In(report.SeatDoppelgangerChecking), four)
			})
		})
	}
}

// To the fold, the former guardian's seal is then a stranger's. A notice never expires.
func TestACancellationThatLosesToANewGuardianEnds(t *testing.T) {
	inWorld(t, 4, func(w *world) {
		_, stolen, _ := ed25519.GenerateKey(nil)
		w.ok(w.pool.SetGuardian(w.Context(), manifest.Guardian{Keys: []manifest.Key{manifest.KeyOf(stolen)}, Threshold: 1}))
		thief := w.openOffline(w.copyFolder("thief", folder.KeyFile))
		time.Sleep(poolDelay)
		w.at("sending", 1, func() { w.ok(thief.ReadAndConfirm(w.Context())) })
		ctx, cancel := context.WithTimeout(w.Context(), 40*epochLength)
		defer cancel()
		w.refused("CAME TOO LATE", errorOf(w.pool.Cancel(ctx, nil)))
	})
}

// The second run sends only the second record of another mandate, whose finality says nothing of the first run's.
func TestASecondRunIsNotDoneOnceAReorgHasDroppedTheKilledOnesRecord(t *testing.T) {
	inWorld(t, 4, func(w *world) {
		w.ok(w.pool.AddWithdrawalAddress(w.Context(), duty.Address{9}))
		w.ledger.StallFinality(true)
		w.killedAt("waiting for finality", 1, func(ctx context.Context) { _ = w.pool.Bar(ctx, []id{4}) })
		time.Sleep(poolDelay)
		w.at("waiting for finality", 1, func() {
			w.ledger.Reorg(1000, true)
			w.ledger.StallFinality(false)
		})
		second := w.open(w.copyFolder("second", folder.KeyFile))
		second.Progress = w.pool.Progress
		w.refused("a reorg has dropped", second.Bar(w.Context(), []id{4}))
	})
}

func TestAChangeOfPolicyThatAReorgCutsShortLosesNoSchedule(t *testing.T) {
	inWorld(t, 4, func(w *world) {
		const later = 100_000
		scheduled := duty.Address{3}
		must(w.pool.SetPolicy(w.Context(), later, func(p *manifest.Policy) { p.FeeRecipient = scheduled }))
		w.killedAt("waiting for finality", 1, func(ctx context.Context) { _, _ = w.pool.SetPolicy(ctx, w.epoch()+20, newGraffiti) })
		lane := w.pool.State().Lane.ID
		first := w.ledger.Records(lane)[1]
		w.ledger.Reorg(2, true)
		w.ledger.Submit(anchor.Append{Lane: lane, Seal: first.Seal, Body: first.Body}.Call())
		w.pass(4)

		must(w.pool.SetPolicy(w.Context(), 0, newGraffiti))
		w.equal("the later fee recipient", w.pool.State().PolicyAt(manifest.Digest{}, later).FeeRecipient, scheduled)
	})
}

func TestAReplacementIsNotDoneWhileTheLeaverStillSignsTwoGenerationsBack(t *testing.T) {
	inWorld(t, 5, func(w *world) {
		w.create(four)
		for range 2 {
			w.at("waiting for finality", 1, func() {
				for _, m := range []id{1, 5} {
					w.nodes[m].change(func(c *sharedb.Contents) { clear(c.Pending) })
				}
			})
			w.fails("have not handed it over", must(w.pool.Replace(w.Context(), 4, 5)))
		}
		w.equal("done", w.done(w.pool.Replace(w.Context(), 4, 5)).Done, 1)
		w.equal("the holders", w.holders(w.validators()[0]), []id{1, 2, 3, 5})
	})
}

func TestAReplacementIsNotDoneIfARivalHasJustSeatedTheLeaver(t *testing.T) {
	inWorld(t, 6, func(w *world) {
		w.create(four)
		second := w.open(w.copyFolder("second", folder.KeyFile))
		w.at("sending", 1, func() { w.done(second.Move(w.Context(), nil, []id{1, 2, 3, 5})) })
		w.fails("a seat meanwhile", must(w.pool.Replace(w.Context(), 5)))
		w.equal("done", w.done(w.pool.Replace(w.Context(), 5)).Done, 1)
	})
}
