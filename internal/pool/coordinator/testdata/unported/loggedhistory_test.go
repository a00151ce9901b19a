package coordinator_test

import (
	"testing"

	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/keys/keyapi"
	"github.com/splitkey/splitkey/internal/keys/poollog"
	"github.com/splitkey/splitkey/internal/keys/sharedb"
	"github.com/splitkey/splitkey/internal/lab/known"
	"github.com/splitkey/splitkey/internal/pool/coordinator"
)

var longHistory = duty.Watermark{Source: 9, Target: 50}

func withHistory(keys wholeKeys) wholeKeys {
	return wholeKeys{{Secret: keys[0].Secret, History: longHistory}}
}

// runsAnEarlierBuild has some operators not say that they read proofs. Over f members keep even a fuller import unproved.
func (w *world) runsAnEarlierBuild(ids ...id) {
	falsify(w, ids, keyapi.Standing, func(_ id, _ keyapi.None, s *poollog.Standing) { s.ReadsProofs = false })
}

// loseImport imports a key with its history. The certificate reaches no member, and the store goes back.
func (w *world) loseImport(keys wholeKeys) {
	old := w.store()
	w.cutAt(keyapi.Commit.Name, nil, func() { must(w.importKeys(withHistory(keys), 0)) })
	w.reopen(old)
}

func (w *world) keepsHistory(keys wholeKeys) {
	w.Helper()
	w.done(w.importKeys(keys, 0))
	for _, c := range w.pool.Validators() {
		if c.PublicKey == keys[0].Secret.PublicKey() && !c.LowWatermark.Covers(longHistory) {
			w.Errorf("the members start from %+v, under the history", c.LowWatermark)
		}
	}
}

func TestAnImportCoversEachOfTheOwnersInTheLog(t *testing.T) {
	for name, lose := range map[string]func(*world, wholeKeys){
		"the first one, of which nobody has a certificate": (*world).loseImport,
		"one that was made while an operator was away": func(w *world, keys wholeKeys) {
			w.done(w.importTo(keys, four...))
			w.killEach(5)
			w.loseImport(keys)
			w.startEach(5)
		},
		"one from before the log had proofs": func(w *world, keys wholeKeys) {
			w.killEach(5)
			w.runsAnEarlierBuild(3, 4)
			w.done(w.importTo(keys, four...))
			w.loseImport(keys)
			w.startEach(5)
			w.ok(w.pool.ReadLog(w.Context()))
			early := w.pool.State().HasProofs
			w.done(w.importKeys(oneKey(), 0))
			if early || !w.pool.State().HasProofs {
				w.Fatal("want the history logged with no proof, and a proof after it")
			}
		},
	} {
		for _, earlier := range [][]id{nil, {4}, {3, 4}} {
			t.Run(name, func(t *testing.T) {
				inWorld(t, 5, func(w *world) {
					w.runsAnEarlierBuild(earlier...)
					keys := oneKey()
					lose(w, keys)
					w.keepsHistory(keys)
				})
			})
		}
	}
}

func TestAnImportCoversARivalsThatIsLoggedMeanwhile(t *testing.T) {
	inWorld(t, 4, func(w *world) {
		keys := oneKey()
		w.done(w.importKeys(keys, 0))
		rival := outcomes(w.pool.Validators()[0])[0]
		rival.Watermark = rival.Watermark.Max(longHistory)
		rival = must(w.pool.State().Prove(rival, keys[0].Secret))
		other, raced := w.open(w.copyFolder("other")), false
		other.Progress = func(step string, _, _ int) {
			if step != "reading the pool's log" && !raced {
				raced = true
				w.ok(w.hotKey().append(poollog.Change{Watermarks: []poollog.Outcome{rival}}))
			}
		}
		w.done(other.Import(w.Context(), keys, 4, 20, coordinator.ValidatorOptions{}))
		if low := w.lowWatermark(keys); !raced || !low.Covers(longHistory) {
			w.Errorf("the members start from %+v, and the rival has run: %v", low, raced)
		}
	})
}

// The thief has foreseen the owner's watermark, and has logged it with no proof.
func TestAThiefsCopyOfAWatermarkDoesNotStandForTheOwners(t *testing.T) {
	inWorld(t, 4, func(w *world) {
		keys := oneKey()
		w.done(w.importKeys(keys, 0))
		foreseen := outcomes(w.pool.Validators()[0])
		foreseen[0].Watermark = duty.Watermark{Source: 97, Target: 100, Slot: w.pool.State().Chain().FirstSlot(100)}
		foreseen[0].Watermark = foreseen[0].Watermark.Max(w.lowWatermark(keys))
		w.ok(w.hotKey().append(poollog.Change{Watermarks: foreseen}))
		old := w.store()
		if c := w.uncommitted(withHistory(keys)); c.LowWatermark != foreseen[0].Watermark {
			w.Fatalf("the thief has foreseen %+v, and the owner has chosen %+v", foreseen[0].Watermark, c.LowWatermark)
		}
		w.reopen(old)
		w.keepsHistory(keys)
	})
}

func TestAThiefPutsOffNoStartOnceTheLogHasProofs(t *testing.T) {
	inWorld(t, 4, func(w *world) {
		keys := oneKey()
		w.done(w.importKeys(keys, 0))
		junk := outcomes(w.pool.Validators()[0])
		junk[0].Watermark.Target = 50
		forged := must(w.pool.State().Prove(junk[0], oneKey()[0].Secret))
		w.refused("not its owner's", w.hotKey().append(poollog.Change{Watermarks: []poollog.Outcome{forged}}))
		w.ok(w.hotKey().append(poollog.Change{Watermarks: junk}))
		w.done(w.importKeys(keys, 0))
		if low := w.lowWatermark(keys); low.Target >= 50 {
			w.Errorf("the members start from %+v", low)
		}
	})
}

// Two members cannot sign, and cannot reshare. If the import refused, the key would never sign.
func TestALoggedHistoryStrandsNoKeyThatCannotSign(t *testing.T) {
	inWorld(t, 4, func(w *world) {
		keys := oneKey()
		w.done(w.importKeys(keys, 0))
		w.loseImport(keys)
		w.setDoppelganger(2, sharedb.PassedCheck())
		w.setDoppelganger(3, sharedb.PassedCheck())
		w.fails("have now stopped", must(w.importKeys(keys, 0)))
		w.keepsHistory(keys)
	})
}

func TestNoProofIsLoggedWhileAnOperatorMayRunAnEarlierBuild(t *testing.T) {
	for name, want := range map[string]bool{"all are upgraded": true, "one is not": false, "one is away": false} {
		t.Run(name, func(t *testing.T) {
			inWorld(t, 5, func(w *world) {
				switch name {
				case "one is not":
					w.runsAnEarlierBuild(5)
				case "one is away":
					w.killEach(5)
				}
				w.done(w.importTo(oneKey(), four...))
				if got := w.pool.State().HasProofs; got != want {
					w.Errorf("the log has proofs: %v", got)
				}
			})
		})
	}
}

// The log is just as it would be had the owner logged that watermark, and had only operator 4 got the certificate.
func TestAThiefStrandsNoMemberOfAPoolThatLogsNoProofs(t *testing.T) {
	known.Bug(t, "M56", "operator 1 still waits")
	inWorld(t, 4, func(w *world) {
		w.runsAnEarlierBuild(3)
		keys := oneKey()
		w.done(w.importKeys(keys, 0))
		junk := outcomes(w.pool.Validators()[0])
		junk[0].Watermark.Target = 50
		w.ok(w.hotKey().append(poollog.Change{Watermarks: junk}))
		w.pass(5)
		w.clearDoppelgangerChecks()
		w.setDoppelganger(1, sharedb.DoppelgangerCheck{State: sharedb.DoppelgangerChecking})
		w.killEach(4)

		said := must(w.importKeys(keys, 0))
		w.pass(1)
		if w.checkOf(keys) != sharedb.DoppelgangerCleared {
			w.Errorf("operator 1 still waits, and the import says: %v", said)
		}
	})
}
