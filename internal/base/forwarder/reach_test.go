package forwarder

import (
	"testing"
	"time"
)

func TestAPortThatWasShutBrieflyIsSoonFoundOpenAgain(t *testing.T) {
	inWorld(t, 4, func(w *world) {
		n := w.startForwarders(0, 1, 2, 3)[0]
		time.Sleep(doubtPause)
		w.wires.Shut(ipOf(0), true)
		n.Doubt()
		time.Sleep(10 * time.Second)
		if !n.Hidden() {
			w.Fatal("the doubt has brought no test")
		}
		w.wires.Shut(ipOf(0), false)
		time.Sleep(time.Minute)
		if n.Hidden() {
			w.Error("it still takes its port for shut")
		}
	})
}
