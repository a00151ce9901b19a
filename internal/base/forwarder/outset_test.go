package forwarder

import (
	"testing"
	"time"

	"github.com/splitkey/splitkey/internal/base/p2p"
	"github.com/splitkey/splitkey/internal/lab/tier"
)

// upTo returns the numbers from 0 to last.
func upTo(last int) (all []int) {
	for i := range last + 1 {
		all = append(all, i)
	}
	return all
}

// Most peers never start, so each operator has many that it could seek through forwarders.
func TestAPoolThatStartsAtOnceLeavesItsFirstRelaysAlone(t *testing.T) {
	tier.Slow(t)
	const started, operators = 30, 100
	inWorld(t, operators, func(w *world) {
		everybody := w.pool.Operators
		var nodes []*Node
		for i := range started {
			nodes = append(nodes, w.start(i, false, upTo(operators-1)...))
			nodes[i].SetPools([]Pool{{Operators: everybody[:started]}})
			time.Sleep(5 * time.Millisecond)
		}
		for range 1500 {
			if lines := nodes[0].Status().Lines; lines > started/2 {
				t.Fatalf("the first forwarder has %d lines", lines)
			}
			time.Sleep(100 * time.Millisecond)
		}
		for i, n := range nodes {
			if status := n.Status(); !status.open() {
				t.Errorf("operator %d has not found its port open: %+v", i, status)
			}
		}
	})
}

func TestOperatorsBehindNATWithManyPeersMeetAfterTheirHold(t *testing.T) {
	inWorld(t, 600, func(w *world) {
		w.startForwarders(0, 1)
		peers := upTo(599)
		if took := w.meet(w.start(2, true, peers...), w.start(3, true, peers...)); took > 2*testTimeout+100*time.Millisecond {
			t.Errorf("they met after %v", took)
		}
	})
}

func TestCallersFromOurOwnHouseCountOnlyUntilTheFirstTest(t *testing.T) {
	inWorld(t, 30, func(w *world) {
		w.startForwarders(0, 1, 2, 3)
		n := w.start(4, true, upTo(29)...)
		for range 30 {
			for _, housemate := range []Key{w.key(5), w.key(6)} {
				n.Called(housemate[:])
			}
			time.Sleep(testTimeout / 4)
		}
		if !n.Hidden() || len(n.Status().Relays) != 4 {
			t.Errorf("it takes its port for open: %+v", n.Status())
		}
	})
}

func (w *world) seekAmongStallers(operators int) *Node {
	for i := 1; i < operators; i++ { // each takes connections, and says nothing
		w.wires.Shut(ipOf(i), false)
		must(w.hosts[i].Listen(":7535"))
	}
	// A pool's Node, since an operator's would only send scouts to these near addresses.
	n := Start(Config{Caller: p2p.Caller{Key: w.keys[w.key(0)]}, Sockets: w.hosts[0], Timeout: testTimeout, Notes: quiet{}})
	w.stops = append(w.stops, n.Close)
	n.SetPools([]Pool{w.pool})
	n.demandLines()
	return n
}

func (n *Node) countDials() int {
	n.roster.mu.Lock()
	defer n.roster.mu.Unlock()
	dials := 0
	for _, c := range n.roster.candidates {
		if c.dialling {
			dials++
		}
	}
	return dials
}

func TestSlowHandshakesDoNotWidenTheSearchForRelays(t *testing.T) {
	const operators = 200
	inWorld(t, operators, func(w *world) {
		n := w.seekAmongStallers(operators)
		time.Sleep(2 * testTimeout)
		if dials := n.countDials(); dials != 2*linesWanted(operators) {
			t.Errorf("it is in %d handshakes", dials)
		}
	})
}

func TestHandshakesThatRunOutOfTimeDoNotWidenTheSearchEither(t *testing.T) {
	const operators = 200
	inWorld(t, operators, func(w *world) {
		n := w.seekAmongStallers(operators)
		for range 120 {
			time.Sleep(time.Second)
			if dials := n.countDials(); dials > 3*linesWanted(operators) {
				t.Fatalf("it is in %d handshakes", dials)
			}
		}
	})
}

func TestAnOperatorOpensNoLinesWhileItsDialsWaitForAProcessor(t *testing.T) {
	inWorld(t, 100, func(w *world) {
		w.startForwarders(0, 1)
		began := time.Now()
		n := Start(Config{
			Caller: p2p.Caller{Key: w.keys[w.key(2)]}, Sockets: w.hosts[2], Timeout: testTimeout, Notes: quiet{}, Peers: 99,
			Admits: func(Key) bool { return true }, Linking: func() bool { return time.Since(began) < 20*time.Second },
		})
		w.stops = append(w.stops, n.Close)
		n.SetAddresses(w.pool.Operators[2].Addresses, false)
		n.SetPools([]Pool{w.pool})
		for _, want := range []int{0, 2} {
			time.Sleep(20 * time.Second)
			if lines := len(n.Status().Relays); lines != want {
				t.Errorf("%d lines after %v, want %d", lines, time.Since(began), want)
			}
		}
	})
}
