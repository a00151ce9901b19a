package forwarder

import (
	"testing"
	"time"

	"github.com/splitkey/splitkey/internal/base/p2p"
)

// startBusy runs an operator with a shut port, which is always short of a processor.
func (w *world) startBusy(i int) *Node {
	n := Start(Config{
		Caller: p2p.Caller{Key: w.keys[w.key(i)]}, Sockets: w.hosts[i], Timeout: testTimeout, Notes: quiet{}, Peers: len(w.hosts) - 1,
		Admits: func(Key) bool { return true }, Busy: func() bool { return true },
	})
	w.stops = append(w.stops, n.Close)
	n.SetAddresses(w.pool.Operators[i].Addresses, false)
	n.SetPools([]Pool{w.pool})
	return n
}

func TestABusyOperatorSearchesAPoolThatIsDownAFewAtATime(t *testing.T) {
	inWorld(t, 200, func(w *world) {
		w.startForwarders(198, 199)
		n := w.startBusy(0)
		for range 120 {
			time.Sleep(time.Second)
			if dials := n.countDials(); dials > 6*dialsWhileBusy {
				t.Fatalf("its three rankings dial %d at once", dials)
			}
		}
		if lines := n.Status().Relays; len(lines) != 2 {
			t.Errorf("it has found %v", lines)
		}
	})
}

func TestATestThatFailsWhileWeAreBusyDoesNotShutAPortThatOthersCall(t *testing.T) {
	for callers, trustEnds := range map[int]bool{leastCallers: true, smallPool + 1: false} {
		inWorld(t, 30, func(w *world) {
			w.startForwarders(upTo(28)...)
			n := w.startBusy(29)
			for i := range callers {
				key := w.key(i)
				n.Called(key[:])
			}
			if time.Sleep(longestLinking - time.Second); n.Hidden() {
				t.Errorf("with %d callers it takes its port for shut at once", callers)
			}
			if time.Sleep(2 * checkPause); n.Hidden() != trustEnds {
				t.Errorf("with %d callers it ends with %+v", callers, n.Status())
			}
		})
	}
}
