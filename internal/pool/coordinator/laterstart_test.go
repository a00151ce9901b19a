package coordinator_test

import "testing"

// The key's former client runs on until the check's two epochs begin.
func TestALateStartTakesItsLowestSourceFromJustBeforeTheCheck(t *testing.T) {
	inWorld(t, 4, func(w *world) {
		keys, first := oneKey(), w.epoch()+20
		w.done(w.importKeys(keys, first))
		if low := w.lowWatermark(keys); low.Source != first-4 {
			w.Errorf("its last unseen vote can have the source %d, and the low watermark is %+v", first-4, low)
		}
	})
}
