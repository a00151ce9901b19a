package coordinator_test

import "testing"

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
				w.done(w.importKeys(withHistory(keys), 0))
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
