package coordinator_test

import (
	"testing"

	"github.com/splitkey/splitkey/internal/keys/keyapi"
	"github.com/splitkey/splitkey/internal/keys/sharedb"
	"github.com/splitkey/splitkey/internal/pool/coordinator"
)

// loseAllButImportedShares is loseAllButFirstShares for an imported key.
func (w *world) loseAllButImportedShares(keys wholeKeys, restored ...id) {
	w.cutAt(keyapi.Commit.Name, nil, func() { must(w.importKeys(keys, 0)) })
	backups := map[id]backup{}
	for _, m := range restored {
		backups[m] = w.nodes[m].backUp()
	}
	w.done(w.importKeys(keys, 0))
	w.pass(4)
	w.clearDoppelgangerChecks()
	w.done(w.pool.Refresh(w.Context(), nil))
	w.pass(2)
	w.eraseOldShares()
	w.killEach(restored...)
	for _, m := range restored {
		w.nodes[m].restoreVault(backups[m])
	}
	w.startEach(restored...)
	w.reopen(nil)
	w.pass(2)
}

func TestImportedSharesAreCertifiedAgainIfAllLaterOnesAreLost(t *testing.T) {
	for name, c := range map[string]struct {
		restored       []id
		dead, takeover bool
	}{
		"all hold theirs":        {restored: four},
		"one has erased its own": {restored: []id{1, 2, 3}},
		"one is dead":            {restored: []id{1, 2, 3}, dead: true},
		"after a takeover":       {restored: []id{1, 2, 3}, takeover: true},
	} {
		t.Run(name, func(t *testing.T) {
			inWorld(t, 4, func(w *world) {
				keys := oneKey()
				w.loseAllButImportedShares(keys, c.restored...)
				if c.takeover {
					w.takeOver(coordinator.TakeoverOptions{})
				}
				if c.dead {
					w.nodes[4].kill()
					w.pool.Without = []id{4}
				}
				if needs := w.status().Validators[0].Needs; needs != coordinator.NeedsImport {
					w.Errorf("the key needs %q", needs)
				}
				w.fails("no later start", must(w.importKeys(wholeKeys{{Secret: keys[0].Secret, History: farHistory}}, 0)))
				w.says(w.done(w.importKeys(keys, 0)).String(), "NEED ANOTHER STEP")
				for _, m := range c.restored {
					held := w.nodes[m].stored()
					first := held.Validators[keys[0].Secret.PublicKey()].Latest(0)
					limit, isLimited := held.Limit(sharedb.NameOf(&first.Sharing))
					if !first.Superseded && (!isLimited || !first.LowWatermark.Covers(limit.Watermark)) {
						w.Errorf("operator %d may sign with its first share", m)
					}
				}
				w.pass(4)
				if len(c.restored) == len(four) || c.dead {
					w.clearDoppelgangerChecks() // elsewhere operator 4's later certificate has ended them
				}
				w.done(w.pool.Resume(w.Context()))
				w.pass(2)
				w.signsWith(1)
			})
		})
	}
}

func TestImportedSharesAreCertifiedAgainAfterATakeoverThoughNoCertificateIsLeft(t *testing.T) {
	inWorld(t, 4, func(w *world) {
		keys := oneKey()
		w.loseAllButImportedShares(keys, four...)
		w.takeOver(coordinator.TakeoverOptions{})
		w.done(w.importKeys(keys, 0))
	})
}

// The first shares have ended, and yet their check must pass before they deal.
func TestADoppelgangerOfSharesThatWereCertifiedAgainIsShownAndMended(t *testing.T) {
	inWorld(t, 4, func(w *world) {
		keys := oneKey()
		w.loseAllButImportedShares(keys, four...)
		w.done(w.importKeys(keys, 0))
		if v := w.status().Validators[0]; v.CanSign() || len(v.DoppelgangerChecking) != 4 {
			w.Errorf("under its check the key is %+v", v)
		}
		w.pass(4)
		for _, m := range four {
			w.setDoppelganger(m, sharedb.DoppelgangerCheck{State: sharedb.DoppelgangerDetected, Epoch: w.epoch() - 2})
		}
		if v := w.status().Validators[0]; len(v.DoppelgangerDetected) != 4 {
			w.Errorf("live elsewhere, the key is %+v", v)
		}
		w.done(w.importKeys(keys, 0))
		if w.checkOf(keys) != sharedb.DoppelgangerChecking {
			w.Fatal("the import begins no new check")
		}
		w.pass(4)
		w.clearDoppelgangerChecks()
		w.done(w.pool.Resume(w.Context()))
		w.pass(2)
		w.signsWith(1)
	})
}
