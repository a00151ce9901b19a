package coordinator_test

import (
	"context"
	"errors"
	"slices"
	"testing"

	"github.com/splitkey/splitkey/internal/base/codec"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/keys/keyapi"
	"github.com/splitkey/splitkey/internal/keys/poollog"
	"github.com/splitkey/splitkey/internal/pool/coordinator"
)

// importsMoreHistory imports a key again. That must succeed if the log then has proofs, and else fail for the lack of one.
func (w *world) importsMoreHistory(keys wholeKeys) {
	w.Helper()
	o := must(w.importKeys(keys, 0))
	if w.pool.State().HasProofs {
		w.done(o, nil)
	} else {
		w.fails("no proof of this history", o)
	}
}

// Members that have ended the first import's check heed only a proved history.
func TestAFullerImportIsProvedUnlessItsKeyNeedsAnEarlierBuild(t *testing.T) {
	for name, c := range map[string]struct {
		before func(*world)
		proves bool
	}{
		"an operator is away":              {func(w *world) { w.killEach(5) }, true},
		"a member says that it cannot":     {func(w *world) { w.runsAnEarlierBuild(4) }, true},
		"two members say that they cannot": {func(w *world) { w.runsAnEarlierBuild(3, 4) }, false},
	} {
		t.Run(name, func(t *testing.T) {
			inWorld(t, 5, func(w *world) {
				c.before(w)
				keys := oneKey()
				w.done(w.importTo(keys, four...))
				w.done(w.importTo(keys, four...))
				if w.pool.State().HasProofs {
					w.Fatal("an import with no new history has logged a proof")
				}
				w.importsMoreHistory(withHistory(keys))
				if got := w.pool.State().ProvedHistory(w.theValidator().Ticket).Covers(longHistory); got != c.proves {
					w.Errorf("the history is proved: %v", got)
				}
			})
		})
	}
}

func TestTheSummaryNamesTheEndOfAHistoryThatOnlyTheLogHas(t *testing.T) {
	inWorld(t, 4, func(w *world) {
		keys := oneKey()
		w.done(w.importKeys(keys, 0))
		if held := w.status().Validators[0].HeldUntil; held != 0 {
			w.Errorf("a key with one import is held until epoch %d", held)
		}
		w.loseImport(keys)
		if v := w.status().Validators[0]; v.HeldUntil < longHistory.Target || v.FromEpoch != v.HeldUntil {
			w.Errorf("the key is held until epoch %d, and signs from %d", v.HeldUntil, v.FromEpoch)
		}
	})
}

// Too few members say that they read proofs at the first attempt, as if they had missed the log's reading.
func TestAFullerImportIsNotDoneUntilItIsProved(t *testing.T) {
	for name, attempt := range map[string]func(*world, wholeKeys){
		"its certificate is lost": (*world).loseImport,
		"the members have its certificate": func(w *world, keys wholeKeys) {
			w.fails("no proof of this history", must(w.importKeys(withHistory(keys), 0)))
		},
	} {
		t.Run(name, func(t *testing.T) {
			inWorld(t, 5, func(w *world) {
				w.killEach(5)
				keys := oneKey()
				w.done(w.importTo(keys, four...))
				dial := w.pool.Dial
				w.runsAnEarlierBuild(3, 4)
				attempt(w, keys)
				w.pool.Dial = dial
				w.done(w.importKeys(withHistory(keys), 0))
				if !w.pool.State().ProvedHistory(w.theValidator().Ticket).Covers(longHistory) {
					w.Error("the history has no proof")
				}
			})
		})
	}
}

// Witnesses that have just been upgraded vote only for an entry that the last one, of an earlier build, can read.
func TestAFullerImportReachesItsMembersThoughNoProofCanBeLogged(t *testing.T) {
	inWorld(t, 4, func(w *world) {
		w.runsAnEarlierBuild(4)
		w.intercept(four, func(_ id, step string, qs []codec.Raw, honest answerer) ([]codec.Raw, []error) {
			if step == keyapi.PrepareEntry.Name &&
				slices.ContainsFunc(must(codec.Unmarshal[poollog.Proposal](qs[0])).Entry.Watermarks, poollog.Outcome.Proved) {
				return make([]codec.Raw, 1), []error{errors.New("we lack a witness")}
			}
			return honest(qs)
		})
		keys := oneKey()
		w.done(w.importKeys(keys, 0))
		w.fails("no proof of this history", must(w.importKeys(withHistory(keys), 0)))
		if low := w.lowWatermark(keys); !low.Covers(longHistory) {
			w.Errorf("the members start from %+v, under the history", low)
		}
		w.done(w.importKeys(oneKey(), 0)) // the log goes on
	})
}

// The command dies as its certificate leaves, and so never comes to its last step.
func TestAThiefsCopyOfAWatermarkIsProvedBeforeItsCertificateLeaves(t *testing.T) {
	inWorld(t, 4, func(w *world) {
		keys := oneKey()
		w.done(w.importKeys(keys, 0))
		foreseen := outcomes(w.pool.Validators()[0])
		foreseen[0].Watermark = duty.Watermark{Source: 97, Target: 100, Slot: w.pool.State().Chain().FirstSlot(100)}
		w.ok(w.hotKey().append(poollog.Change{Watermarks: foreseen}))
		ctx, cancel := context.WithCancel(w.Context())
		defer cancel()
		w.hooks(nil, func(_ id, toPool bool, b []byte) error {
			if !toPool && asksFor(b, keyapi.Commit.Name) {
				cancel()
			}
			return ctx.Err()
		})
		_, _ = w.pool.Import(ctx, withHistory(keys), 4, 100, coordinator.ValidatorOptions{})
		if log := w.pool.State(); ctx.Err() == nil || log.ProvedHistory(foreseen[0].Ticket) != foreseen[0].Watermark {
			w.Errorf("the owner has proved %+v, of %+v", log.ProvedHistory(foreseen[0].Ticket), log.Imports(foreseen[0].Ticket))
		}
	})
}
