package coordinator_test

import (
	"context"
	"math/big"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/eth/anchor"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/eth/execution"
	"github.com/splitkey/splitkey/internal/eth/wallet"
	"github.com/splitkey/splitkey/internal/keys/keyapi"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/lab/ledger"
	"github.com/splitkey/splitkey/internal/pool/coordinator"
	"github.com/splitkey/splitkey/internal/pool/planner"
	"github.com/splitkey/splitkey/internal/pool/report"
	"github.com/splitkey/splitkey/internal/pool/sender"
)

const (
	claimWait = "waiting for the claims"
	isTaken   = "another pool has claimed it"
)

// rivals is a world with a second pool, on operators 5 to 8, and a key that neither pool has.
type rivals struct {
	*world
	other *coordinator.Pool
	keys  []coordinator.WholeKey
}

func withRival(t *testing.T, test func(rivals)) {
	shape{operators: 4, strangers: 4}.run(t, func(w *world) {
		others := w.everyone()[4:]
		definition := w.initPool("other", "other-guardian", others)
		for _, m := range others {
			w.nodes[m].kill()
			w.nodes[m].last.running.Wait()
			w.ok(manifest.Save(filepath.Join(w.nodes[m].folder, "pool.json"), definition))
			w.nodes[m].start()
		}
		other := w.openOffline("other")
		w.ok(other.UnlockGuardian(w.path("other-guardian"), password))
		test(rivals{w, other, wholeKeys(1)})
	})
}

func (r rivals) importInto(ctx context.Context, p *coordinator.Pool) (*report.Outcome, error) {
	return p.Import(ctx, r.keys, 4, 0, planner.ValidatorOptions{})
}

func (r rivals) secrets() []*tbls.SecretKey { return []*tbls.SecretKey{r.keys[0].Secret} }

func (r rivals) validatorID() manifest.Digest { return manifest.ImportID(r.keys[0].Secret.PublicKey()) }

func (r rivals) claimKey() wallet.Key {
	whole := r.keys[0].Secret.Bytes()
	return wallet.ClaimKey(whole[:])
}

// claim returns the key's final claim.
func (r rivals) claim() anchor.Claim {
	node := r.ledger.Connect(r.Context(), ledger.Faultless)
	return must(node.Claims(r.Context(), []duty.Address{r.claimKey().Address()}, must(node.Finalized(r.Context()))))[0]
}

func claimOf(p *coordinator.Pool, count uint32) anchor.Claim {
	return anchor.Claim{Count: count, Holder: anchor.Holder(p.State().Lane.ID[:])}
}

// write has the next block take a claim, as from a command on another machine.
func (r rivals) write(claim anchor.Claim) {
	r.ledger.Submit(anchor.ClaimCall([]anchor.SignedClaim{r.claimKey().SignClaim(ledger.ChainID, claim)}))
}

// dealt returns the operators that have a share of the key.
func (r rivals) dealt() (ids []id) {
	for _, m := range r.everyone() {
		if len(r.nodes[m].shares(r.keys[0].Secret.PublicKey())) > 0 {
			ids = append(ids, m)
		}
	}
	return ids
}

func (r rivals) stop() map[tbls.PublicKey]duty.Watermark {
	r.Helper()
	histories, o, err := r.pool.Stop(r.Context(), r.secrets())
	r.done(o, err)
	return histories
}

func (r rivals) release() int { return must(r.pool.ReleaseClaims(r.Context(), r.secrets())) }

// claimOnly leaves the first pool with a final claim, and nothing dealt.
func (r rivals) claimOnly() {
	r.killedAt(claimWait, 3, func(ctx context.Context) { _, _ = r.importInto(ctx, r.pool) })
	r.pass(4)
	r.ok(r.pool.ReadLog(r.Context()))
	r.equal("the claim", r.claim(), claimOf(r.pool, 1))
	r.equal("dealt", r.dealt(), []id{})
}

func TestOfTwoPoolsThatImportAKeyAtOnceOnlyOneDeals(t *testing.T) {
	withRival(t, func(r rivals) {
		var both sync.WaitGroup
		var outcomes [2]*report.Outcome
		for i, p := range []*coordinator.Pool{r.pool, r.other} {
			both.Go(func() { outcomes[i] = must(r.importInto(r.Context(), p)) })
		}
		both.Wait()
		winner := 0
		if r.claim() == claimOf(r.other, 1) {
			winner = 1
		}
		r.done(outcomes[winner], nil)
		r.fails(isTaken, outcomes[1-winner])
		r.equal("dealt", r.dealt(), r.everyone()[4*winner:][:4])
		r.equal("keys that may sign", outcomes[1-winner].MaySign.Keys, 0)
	})
}

func TestAKeyGoesToAnotherPoolOnlyAfterItsStopsCertificate(t *testing.T) {
	withRival(t, func(r rivals) {
		r.done(r.importInto(r.Context(), r.pool))
		r.pass(3)
		r.refused(isTaken, errorOf(r.importInto(r.Context(), r.other)))
		r.equal("the other pool's records", len(r.ledger.Records(r.other.State().Lane.ID)), 0)
		r.equal("released with no stop", r.release(), 0)

		r.at("waiting for finality", 1, func() {
			r.nodes[1].kill()
			r.nodes[2].kill()
		})
		_, o, err := r.pool.Stop(r.Context(), r.secrets())
		r.ok(err)
		r.fails("have not handed it over", o)
		r.equal("the stop is final", r.pool.FinalState().Validator(r.validatorID()).Stopped(), true)
		r.equal("released with no certificate", r.release(), 0)
		r.refused(isTaken, errorOf(r.importInto(r.Context(), r.other)))

		r.nodes[1].start()
		r.nodes[2].start()
		r.equal("histories", len(r.stop()), 1)
		r.equal("released", r.release(), 1)
		r.equal("the claim", r.claim(), anchor.Claim{Count: 2})
		r.done(r.importInto(r.Context(), r.other))
		r.equal("released again", r.release(), 0)
		r.equal("the claim", r.claim(), claimOf(r.other, 3))
	})
}

func TestAClaimThatAReorgGivesToAnotherPoolDealsNothing(t *testing.T) {
	withRival(t, func(r rivals) {
		r.ok(r.other.ReadLog(r.Context()))
		r.ledger.StallFinality(true)
		var reorg sync.WaitGroup
		reorg.Go(func() {
			time.Sleep(5 * slotLength)
			r.ledger.Reorg(5, true)
			r.write(claimOf(r.other, 1))
			r.ledger.StallFinality(false)
		})
		o, err := r.importInto(r.Context(), r.pool)
		reorg.Wait()
		r.ok(err)
		r.fails(isTaken, o)
		r.equal("dealt", r.dealt(), []id{})
	})
}

func TestAStopSeesAClaimThatAReorgGivesAwayWhileItWaits(t *testing.T) {
	withRival(t, func(r rivals) {
		r.ok(r.other.ReadLog(r.Context()))
		r.killedAt("sending the claims", 1, func(ctx context.Context) { _, _ = r.importInto(ctx, r.pool) })
		r.pass(4) // its mandate is final
		r.equal("the claim", r.claim(), anchor.Claim{})
		r.ledger.StallFinality(true)
		r.write(claimOf(r.pool, 1))
		time.Sleep(2 * slotLength)
		var reorg sync.WaitGroup
		reorg.Go(func() {
			time.Sleep(5 * slotLength)
			r.ledger.Reorg(1000, true)
			r.write(claimOf(r.other, 1))
			r.ledger.StallFinality(false)
		})
		_, o, err := r.pool.Stop(r.Context(), r.secrets())
		if reorg.Wait(); o == nil || !o.InOtherPool[r.keys[0].Secret.PublicKey()] {
			r.Errorf("the stop gives %+v and %v", o, err)
		}
	})
}

// The node says that the key's claim is the importer's own, and its proofs are of a state in which that is so.
func TestANodeThatLiesAboutAClaimHasNothingDealt(t *testing.T) {
	withRival(t, func(r rivals) {
		r.done(r.importInto(r.Context(), r.pool))
		r.ok(r.other.ReadLog(r.Context()))
		r.ledger.SetFault(poolsNode, ledger.Fault{FalseClaim: claimOf(r.other, 1)})
		r.refused("does not prove", errorOf(r.importInto(r.Context(), r.other)))

		r.other.Executions = []*execution.Client{r.other.Execution, r.ledger.Connect(r.Context(), ledger.Faultless)}
		r.refused(isTaken, errorOf(r.importInto(r.Context(), r.other)))
		r.equal("dealt", r.dealt(), r.everyone()[:4])
	})
}

// A command that has lost a race can still have its transaction included, at any time.
func TestALateClaimTakesNoKeyFromItsPool(t *testing.T) {
	withRival(t, func(r rivals) {
		r.done(r.importInto(r.Context(), r.pool))
		r.ok(r.other.ReadLog(r.Context()))
		r.write(claimOf(r.other, 1))
		r.pass(4)
		r.refused(isTaken, errorOf(r.importInto(r.Context(), r.other)))
	})
}

func TestAClaimThatAReorgDropsIsSentAgain(t *testing.T) {
	withRival(t, func(r rivals) {
		r.at(claimWait, 2, func() { r.ledger.Reorg(4, true) })
		r.hook(func(_ id, toPool bool, b []byte) error {
			if !toPool && asksFor(b, keyapi.Open.Name) && r.claim().Count != 1 {
				r.Error("the key is dealt before its claim is final")
			}
			return nil
		})
		r.done(r.importInto(r.Context(), r.pool))
		r.equal("the claim", r.claim(), claimOf(r.pool, 1))
	})
}

func TestAnImportThatIsKilledAtItsClaimGoesOn(t *testing.T) {
	for _, step := range []string{"sending the claims", claimWait} {
		t.Run(step, func(t *testing.T) {
			withRival(t, func(r rivals) {
				r.killedAt(step, 1, func(ctx context.Context) { _, _ = r.importInto(ctx, r.pool) })
				r.equal("dealt", r.dealt(), []id{})
				r.done(r.importInto(r.Context(), r.pool))
				r.equal("the claim", r.claim(), claimOf(r.pool, 1))
			})
		})
	}
}

// The node has then dropped the state of each block that becomes final.
func TestAClaimBecomesFinalOnANodeThatKeepsFewStates(t *testing.T) {
	shape{operators: 4, stateDepth: 3}.run(t, func(w *world) {
		r := rivals{world: w, keys: wholeKeys(1)}
		began := r.epoch()
		r.hook(func(_ id, toPool bool, b []byte) error {
			if !toPool && asksFor(b, keyapi.Open.Name) && r.epoch() < began+3 {
				r.Error("the key is dealt before its claim is final")
			}
			return nil
		})
		r.done(r.importInto(r.Context(), r.pool))
	})
}

func TestAnUnusedClaimIsReleasedOnlyAfterAFinalStop(t *testing.T) {
	withRival(t, func(r rivals) {
		_, _, err := r.pool.Stop(r.Context(), r.secrets())
		r.refused("this pool has not imported it", err)
		r.claimOnly()
		for _, m := range four { // it needs none of them
			r.nodes[m].kill()
		}
		r.equal("released with no stop", r.release(), 0)
		r.killedAt("waiting for finality", 1, func(ctx context.Context) { _, _, _ = r.pool.Stop(ctx, r.secrets()) })
		r.equal("released before finality", r.release(), 0)
		r.refused(isTaken, errorOf(r.importInto(r.Context(), r.other)))

		r.equal("histories", len(r.stop()), 0)
		r.equal("released", r.release(), 1)
		r.refused("cannot be imported again", errorOf(r.importInto(r.Context(), r.pool)))
		r.done(r.importInto(r.Context(), r.other))
		r.equal("dealt", r.dealt(), r.everyone()[4:])
	})
}

func TestAPoolGoesOnAfterTheStopOfAKeyThatItNeverHad(t *testing.T) {
	withRival(t, func(r rivals) {
		r.claimOnly()
		r.stop()
		r.stop()
		r.equal("validators that have left", len(r.status().Departed), 0)
		r.done(r.pool.Resume(r.Context()))
		r.equal("validators", len(r.create(four)), 1)
	})
}

// A released claim stands for a key from before there were claims.
func TestAKeyThatIsImportedAlreadyGetsAClaim(t *testing.T) {
	withRival(t, func(r rivals) {
		r.done(r.importInto(r.Context(), r.pool))
		r.write(anchor.Claim{Count: 2})
		r.pass(4)
		r.done(r.importInto(r.Context(), r.pool))
		r.equal("the claim after a plain repeat", r.claim(), claimOf(r.pool, 3))
		r.refused(isTaken, errorOf(r.importInto(r.Context(), r.other)))

		r.write(anchor.Claim{Count: 4})
		r.pass(4)
		r.keys[0].History = duty.Watermark{Source: r.epoch() + 5, Target: r.epoch() + 6}
		must(r.importInto(r.Context(), r.pool))
		r.equal("generations", r.pool.FinalState().Validator(r.validatorID()).NextGeneration(), 2)
		r.equal("the claim", r.claim(), claimOf(r.pool, 5))
	})
}

func TestAnImportQuotesItsClaimsBeforeItSendsAnything(t *testing.T) {
	withRival(t, func(r rivals) {
		r.keys = wholeKeys(2)
		var quotes []sender.Cost
		r.pool.Payment.Quoted = func(cost sender.Cost) { quotes = append(quotes, cost) }
		account, _, err := r.pool.Payer(r.Context())
		r.ok(err)
		r.ledger.SetFunds(account, big.NewInt(1))
		r.refused("--transactions", errorOf(r.importInto(r.Context(), r.pool)))
		r.equal("records", r.laneLength(), 0)

		r.ledger.SetFunds(account, big.NewInt(1e18))
		quotes = nil
		r.done(r.importInto(r.Context(), r.pool))
		r.equal("quotes", len(quotes), 1)
		r.equal("the mandate, the claims and the switches", quotes[0].Transactions, 3)
	})
}

func TestAnotherWalletCanSendAClaimAndItsRelease(t *testing.T) {
	withRival(t, func(r rivals) {
		r.pool.Payment.ExportTo = r.path("transactions.json")
		for range []string{"the mandate", "the claim", "the switch"} {
			r.sendExported(errorOf(r.importInto(r.Context(), r.pool)))
		}
		r.done(r.importInto(r.Context(), r.pool))
		r.pass(3)
		for range []string{"the mandate", "the switch"} {
			_, _, err := r.pool.Stop(r.Context(), r.secrets())
			r.sendExported(err)
		}
		r.stop()
		r.sendExported(errorOf(r.pool.ReleaseClaims(r.Context(), r.secrets())))
		r.release()
		r.equal("the claim", r.claim(), anchor.Claim{Count: 2})
		account, _, _ := r.pool.Payer(r.Context())
		r.equal("the folder's transactions", must(r.pool.Execution.Nonce(r.Context(), account)), 0)
	})
}

// Anybody knows the public key, so a claim that went by that could be taken by a stranger.
func TestOnlyTheWholeKeyWritesAClaim(t *testing.T) {
	withRival(t, func(r rivals) {
		public := r.keys[0].Secret.PublicKey()
		squatter := anchor.Claim{Count: 1, Holder: anchor.Holder{1}}
		r.ledger.Submit(anchor.ClaimCall([]anchor.SignedClaim{wallet.ClaimKey(public[:]).SignClaim(ledger.ChainID, squatter)}))
		r.pass(1)
		r.done(r.importInto(r.Context(), r.pool))
	})
}
