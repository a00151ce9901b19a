package coordinator_test

import (
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/keys/keyapi"
	"github.com/splitkey/splitkey/internal/keys/mandate"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/keys/poolstate"
	"github.com/splitkey/splitkey/internal/node/sharesync"
	"github.com/splitkey/splitkey/internal/pool/folder"
	"github.com/splitkey/splitkey/internal/pool/planner"
	"github.com/splitkey/splitkey/internal/pool/report"
	"github.com/splitkey/splitkey/internal/pool/store"
)

// followWithdrawals has each running operator ask its node once. Only these operators' nodes show withdrawals.
func (w *world) followWithdrawals(seeing ...id) {
	w.pass(1) // for the members to read what is final
	for m, n := range w.nodes {
		p := n.current()
		if p == nil {
			continue
		}
		follower := sharesync.WithdrawalFollower{
			ShareDB: p.ShareDB, LogOf: p.Logs.Final,
			Chain: w.chain, Now: time.Now, Log: slog.New(slog.DiscardHandler),
			Withdrawn: func(context.Context, []tbls.PublicKey) ([]tbls.PublicKey, error) { return nil, nil },
		}
		if slices.Contains(seeing, m) {
			follower.Withdrawn = func(_ context.Context, keys []tbls.PublicKey) ([]tbls.PublicKey, error) { return keys, nil }
		}
		w.ok(follower.Poll(w.Context()))
	}
}

// importedAndSigning returns a key that has passed its doppelganger check, and its certificate.
func (w *world) importedAndSigning() (*tbls.SecretKey, *manifest.Certificate) {
	keys := wholeKeys(1)
	w.done(w.importKeys(keys))
	w.pass(3)
	w.passChecks()
	return keys[0].Secret, w.certificateOf(keys[0].Secret.PublicKey())
}

// stop returns the key's history, or the zero watermark.
func (w *world) stopKey(secret *tbls.SecretKey) (duty.Watermark, error) {
	histories, outcome, err := w.pool.Stop(w.Context(), []*tbls.SecretKey{secret})
	if err == nil {
		err = outcome.Err()
	}
	return histories[secret.PublicKey()], err
}

// orderStop stands for a stop that an offline guardian has signed.
func (w *world) orderStop(c *manifest.Certificate) error {
	return w.order(mandate.Order{Stop: []mandate.Move{{ValidatorID: c.ValidatorID, Key: mandate.BLS(c.PublicKey), Generation: c.Generation + 1}}})
}

// stoppedUnder fails unless the disks of a threshold of the members keep a generation under a history.
func (w *world) stoppedUnder(c *manifest.Certificate, history duty.Watermark) {
	w.Helper()
	stopped := 0
	for _, member := range c.Members.IDs() {
		if limit, stored := w.nodes[member].limit(c); stored && history.Covers(limit) {
			stopped++
		}
	}
	if stopped < c.Members.Threshold() {
		w.Fatalf("the owner has the history %+v, and only %d members keep under it", history, stopped)
	}
}

func TestNoCrashExportsAHistoryThatTheMembersDoNotKeep(t *testing.T) {
	everyCrash(t, 4, []id{0, 2}, func(w *world, c crash) bool {
		secret, old := w.importedAndSigning()
		happened := c.during(w, func(ctx context.Context) {
			histories, _, _ := w.pool.Stop(ctx, []*tbls.SecretKey{secret})
			for _, history := range histories {
				w.stoppedUnder(old, history)
			}
		})
		if got := w.signers(old); len(got) != 4 {
			w.Fatalf("before the stop takes effect, only %v hold their shares", got)
		}
		history := must(w.stopKey(secret))
		w.stoppedUnder(old, history)
		w.pass(1)
		w.eraseOldShares()
		w.restore(nil)
		if again := must(w.stopKey(secret)); again != history || len(w.signers(old)) > 0 {
			w.Errorf("a new store gets the history %+v for %+v, and %v hold shares", again, history, w.signers(old))
		}
		return happened
	})
}

func TestAStopIsNotOrderedWhileItWouldStall(t *testing.T) {
	inWorld(t, 4, func(w *world) {
		secret, _ := w.importedAndSigning()
		w.cutAt(keyapi.Survey.Name, []id{3, 4}, func() {
			_, err := w.stopKey(secret)
			w.refused("nothing was changed", err)
		})
		w.done(w.pool.Refresh(w.Context(), nil))
		w.stoppedUnder(w.certificates()[0], must(w.stopKey(secret)))
	})
}

func TestErasingTakesBothAMandateAndTheMembersOwnNode(t *testing.T) {
	inWorld(t, 4, func(w *world) {
		c := w.create(four)[0]
		w.paidOut = []tbls.PublicKey{c.PublicKey}
		w.followWithdrawals(four...)
		if len(w.signers(c)) != 4 || len(w.nodes[1].stored().Taken()) > 0 {
			w.Fatalf("on their nodes' word, %v keep their shares, and operator 1 its seat", w.signers(c))
		}
		// The pool's node now lies, and so do two members, or their nodes.
		w.followWithdrawals(1, 4)
		freeing := must(w.pool.Free(w.Context(), nil))
		if len(freeing.Freed) > 0 || freeing.Unconfirmed != 1 || len(w.nodes[2].stored().Taken()) != 1 {
			w.Fatalf("two members' word gives %+v, or a seat stays free after its node's word has changed", freeing)
		}
		w.ok(w.order(mandate.Order{Free: []mandate.Named{w.pool.State().Validator(c.ValidatorID).Named()}}))
		w.followWithdrawals(1)
		if got := w.signers(c); !slices.Equal(got, []id{2, 3, 4}) {
			w.Fatalf("%v keep their shares", got)
		}
		if disputing := w.status().Departed[0].Disputing; len(disputing) != 3 {
			w.Errorf("the status names %v", disputing)
		}
		exits, outcome, err := w.pool.SignExits(w.Context(), nil)
		if w.done(outcome, err); len(exits) != 1 {
			w.Error("a validator that was freed by mistake cannot exit")
		}
	})
}

func TestNoCrashKeepsAFreedSeat(t *testing.T) {
	everyCrashOfFew(t, []id{0, 2}, func(w *world, c crash) bool {
		old := w.create(four)[0]
		w.paidOut = []tbls.PublicKey{old.PublicKey}
		w.followWithdrawals(four...)
		happened := c.during(w, func(ctx context.Context) { _, _ = w.pool.Free(ctx, nil) })
		must(w.pool.Free(w.Context(), []tbls.PublicKey{old.PublicKey}))
		time.Sleep(time.Second)
		w.followWithdrawals(four...)
		if got := w.signers(old); len(got) > 0 {
			w.Fatalf("%v keep their shares", got)
		}
		// Each operator has room for one validator.
		if made := w.create(must(w.pool.ChooseCommittees(w.Context(), []int{4}, nil))...); len(made) != 1 || made[0] == old {
			w.Errorf("the pool has %d validators", len(made))
		}
		return happened
	})
}

func TestNoCrashShortensTheDelayOfAWithdrawalAddress(t *testing.T) {
	everyCrashOfFew(t, []id{0}, func(w *world, c crash) bool {
		options := planner.ValidatorOptions{Withdrawal: duty.Address{9}}
		happened := c.during(w, func(ctx context.Context) { _ = w.pool.AddWithdrawalAddress(ctx, options.Withdrawal) })
		w.ok(w.pool.AddWithdrawalAddress(w.Context(), options.Withdrawal))
		w.refused("still waits", w.pool.Plan([][]id{four}, options))
		time.Sleep(poolDelay + time.Minute)
		w.ok(w.pool.AddWithdrawalAddress(w.Context(), options.Withdrawal))
		w.ok(w.pool.Plan([][]id{four}, options))
		if len(w.pool.State().WithdrawalAddresses()) != 2 {
			w.Errorf("the addresses are %v", w.pool.State().WithdrawalAddresses())
		}
		return happened
	})
}

// While a refresh makes its first attempt, another copy applies a stop that the guardian has signed offline.
// Only `pool stop` may carry that out.
func TestARunningRefreshDoesNotCarryOutAStop(t *testing.T) {
	inWorld(t, 4, func(w *world) {
		_, old := w.importedAndSigning()
		var once sync.Once
		w.hook(func(of id, toPool bool, b []byte) (err error) {
			if of == 1 && !toPool && asksFor(b, keyapi.Deal.Name) {
				once.Do(func() { err = errors.Join(w.orderStop(old), errors.New("connection reset")) })
			}
			return err
		})
		w.fails("", w.refresh())
		w.pass(poolstate.Lead + 1)
		w.equal("stopped and holders", []any{w.theValidator().Stopped(), w.holders(old)}, []any{false, four})
	})
}

// The other copy also carries the stop out. The refresh must not take that for its own work.
func TestARefreshDoesNotCountARivalsStopAsDone(t *testing.T) {
	inWorld(t, 4, func(w *world) {
		secret, _ := w.importedAndSigning()
		other := w.open(w.copyFolder("other", folder.KeyFile, folder.StoreFile))
		var once sync.Once
		w.pool.Progress = func(step string, _, _ int) {
			if strings.HasPrefix(step, "proving") {
				once.Do(func() {
					_, outcome, err := other.Stop(w.Context(), []*tbls.SecretKey{secret})
					w.done(outcome, err)
				})
			}
		}
		w.fails("has withdrawn its mandate", w.refresh())
	})
}

func TestACommandSaysThatAnOpenStopKeepsItFromResharing(t *testing.T) {
	inWorld(t, 7, func(w *world) {
		keys := wholeKeys(1)
		w.done(w.importKeys(keys))
		w.pass(3)
		w.passChecks()
		w.ok(w.orderStop(w.certificates()[0]))
		if needs := w.status().Validators[0].Needs; needs != report.NeedsStop {
			w.Errorf("the key needs %q", needs)
		}

		const isOpen = "its stop is open"
		outcome, err := w.pool.Refresh(w.Context(), nil)
		w.ok(err)
		w.fails(isOpen, outcome)
		w.fails(isOpen, must(w.pool.Resize(w.Context(), nil, 7)))
		w.fails(isOpen, must(w.pool.Move(w.Context(), nil, []id{1, 2, 3, 5})))
		w.fails(isOpen, must(w.pool.Replace(w.Context(), 4)))
		w.done(w.pool.Resize(w.Context(), nil, 4))
		w.done(w.pool.Replace(w.Context(), 7))
		if !w.theValidator().Stopping() {
			w.Fatal("the stop is no longer open")
		}

		must(w.pool.Discard(w.Context()))
		w.done(w.pool.Replace(w.Context(), 4))
		w.pass(2)
		w.equal("generation", w.certificates()[0].Generation, 1)
	})
}

// A low watermark never comes down, so an import refuses a history that lies far ahead.
func TestAnImportRefusesEveryHistoryOfTheFarFuture(t *testing.T) {
	for name, target := range map[string]duty.Epoch{"2^63": 1 << 63, "2^64 - 2": math.MaxUint64 - 1} {
		t.Run(name, func(t *testing.T) {
			inWorld(t, 4, func(w *world) {
				keys := wholeKeys(1)
				keys[0].History = duty.Watermark{Source: 1, Target: target + 1}
				if outcome, err := w.importKeys(keys); err == nil && outcome.Err() == nil {
					w.Errorf("imported, to sign from epoch %d", outcome.Epoch)
				}
			})
		})
	}
}

// stillSigns fails if the log has stopped a validator, or a member has limited its share.
func (w *world) stillSigns(c *manifest.Certificate) {
	w.Helper()
	w.pass(poolstate.Lead + 1)
	w.ok(w.pool.ReadLog(w.Context()))
	w.equal("stopped", w.pool.State().Validator(c.ValidatorID).Stopped(), false)
	for _, m := range c.Members.IDs() {
		if limit, stored := w.nodes[m].limit(c); stored {
			w.Errorf("operator %d signs nothing from epoch %d on", m, limit.Target)
		}
	}
}

// stallStop logs a stop that no member hands over, until the returned function is called.
func (w *world) stallStop(secret *tbls.SecretKey) (release func()) {
	fence := func(is bool) {
		for _, n := range w.nodes {
			n.fenced.Store(is)
		}
	}
	w.at("waiting for finality", 1, func() { fence(true) })
	history, _ := w.stopKey(secret)
	w.equal("the history of a stalled stop", history, duty.Watermark{})
	return func() { fence(false) }
}

func TestNoOtherCommandCarriesOutAnOpenStop(t *testing.T) {
	inWorld(t, 4, func(w *world) {
		secret, old := w.importedAndSigning()
		other := w.create(four)[1]
		w.ok(w.orderStop(old))
		w.done(w.pool.Refresh(w.Context(), []tbls.PublicKey{other.PublicKey}))
		w.done(w.pool.ResumeOrdered(w.Context()))
		w.fails("splitkey pool stop", must(w.pool.Resume(w.Context())))
		w.stillSigns(old)
		w.stoppedUnder(old, must(w.stopKey(secret)))
	})
}

func TestAnOpenStopIsNotLoggedWhileItWouldStall(t *testing.T) {
	inWorld(t, 4, func(w *world) {
		secret, old := w.importedAndSigning()
		w.ok(w.orderStop(old))
		w.nodes[1].kill()
		w.nodes[2].kill()
		w.refused("are not done", errorOf(w.stopKey(secret)))
		w.stillSigns(old)
	})
}

func TestAStopWaitsForMembersBehindTheFence(t *testing.T) {
	inWorld(t, 4, func(w *world) {
		secret, old := w.importedAndSigning()
		w.nodes[3].fenced.Store(true)
		w.nodes[4].kill()
		w.refused("are not done", errorOf(w.stopKey(secret)))
		w.stillSigns(old)
		w.nodes[3].fenced.Store(false)
		w.stoppedUnder(old, must(w.stopKey(secret)))
	})
}

func TestAnOlderHistoryDoesNotPassForAnExport(t *testing.T) {
	inWorld(t, 4, func(w *world) {
		secret, old := w.importedAndSigning()
		passes := func(history duty.Watermark) bool {
			return must(w.pool.HasExported(w.Context(), map[tbls.PublicKey]duty.Watermark{old.PublicKey: history}))
		}
		release := w.stallStop(secret)
		w.equal("the import's history passes for an unfinished stop's", passes(old.Floor()), false)
		release()
		history := must(w.stopKey(secret))
		w.restore(nil)
		w.equal("the import's history passes, and the exported one", []bool{passes(old.Floor()), passes(history)}, []bool{false, true})
	})
}

// Whoever runs a pool's PostgreSQL server can write to its store, and has no key.
func TestAForgedCertificateInTheStoreExportsNoHistory(t *testing.T) {
	for _, madeUp := range []bool{false, true} {
		t.Run(fmt.Sprint("made-up members sign it: ", madeUp), func(t *testing.T) {
			inWorld(t, 4, func(w *world) {
				secret, old := w.importedAndSigning()
				release := w.stallStop(secret)
				state := w.pool.State()
				v := state.Validator(old.ValidatorID)
				forged := manifest.Certificate{Sharing: state.StopSharing(v), History: v.History()}
				forged.LowWatermark = state.Watermark(v.Newest().FirstEpoch)
				if madeUp {
					var strangers []ed25519.PrivateKey
					forged.Former = slices.Clone(forged.Former)
					for place := range forged.Former {
						public, stranger, _ := ed25519.GenerateKey(nil)
						forged.Former[place].Identity, strangers = manifest.Key(public), append(strangers, stranger)
					}
					for place, m := range forged.Former {
						statement := manifest.HandoverStatement{Sharing: forged.Digest(), Watermark: forged.LowWatermark}
						forged.Handovers = append(forged.Handovers, statement.Sign(m.ID, strangers[place]))
					}
					w.ok(forged.Verify())
				}
				w.tamper(func(s *store.Store) { w.ok(s.SaveCertificates([]*manifest.Certificate{&forged})) })
				history, _ := w.stopKey(secret)
				w.equal("the history", history, duty.Watermark{})
				release()
				w.stoppedUnder(old, must(w.stopKey(secret)))
			})
		})
	}
}
