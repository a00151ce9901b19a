package forwarder

import (
	"testing"
	"time"

	"github.com/splitkey/splitkey/internal/base/p2p"
)

// A tunnel's whole window takes two timeouts to cross the downlink, so its segments seem lost while they wait.
func TestALongTransferDoesNotDrownInItsOwnResends(t *testing.T) {
	const size = 6 << 20
	inWorld(t, 4, func(w *world) {
		forwarders := w.startForwarders(0, 1)
		downlink := &thin{Network: w.hosts[2], slower: 3 * time.Microsecond} // 2 Mbit/s
		receiver := Start(Config{
			Caller: p2p.Caller{Key: w.keys[w.key(2)]}, Sockets: downlink, Timeout: testTimeout,
			Notes: quiet{}, Admits: func(Key) bool { return true },
		})
		receiver.SetAddresses(w.pool.Operators[2].Addresses, false)
		receiver.SetPools([]Pool{w.pool})
		w.stops = append(w.stops, receiver.Close)
		send := w.connect(w.start(3, true), receiver)
		time.Sleep(5 * time.Second)
		took := send(size)
		forwarded := forwarders[0].Status().Forwarded + forwarders[1].Status().Forwarded
		if w.Log(took, forwarded>>20); forwarded > 4*size {
			w.Errorf("the forwarders passed on %d MiB for %d", forwarded>>20, size>>20)
		}
	})
}
