package coordinator_test

import "testing"

// The key's former client runs on until the check's two epochs begin.
func TestALateStartTakesItsLowestSourceFromJustBeforeTheCheck(t *testing.T) {
	inWorld(t, 4, func(w *world) {
		keys, first := oneKey(), w.epoch()+20
		w.done(w.importKeys(keys, first))
		if low := w.lowWatermark(keys); low.Source != first-3 {
			w.Errorf("its last unseen vote can have the source %d, and the low watermark is %+v", first-3, low)
		}
	})
}

func TestAResharingDoesNotHideThatAHistoryCameTooLate(t *testing.T) {
	inWorld(t, 4, func(w *world) {
		secret, c := w.importedAndSigning()
		w.pass(3)
		w.done(w.refresh(), nil)
		keys := wholeKeys{{Secret: secret}}
		w.done(w.importKeys(keys, 0))
		keys[0].History.Target = c.LowWatermark.Target + 1
		w.fails("may have signed beside", must(w.importKeys(keys, 0)))
	})
}
