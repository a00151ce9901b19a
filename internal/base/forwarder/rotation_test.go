package forwarder

import (
	"context"
	"crypto/ed25519"
	"crypto/tls"
	"testing"
	"time"

	"github.com/splitkey/splitkey/internal/base/p2p"
	"github.com/splitkey/splitkey/internal/base/wait"
	"github.com/splitkey/splitkey/internal/lab/tier"
)

// deniesAll is a forwarder that says of every key that it has no line.
type deniesAll struct{ *Node }

func (d deniesAll) Serve(conn *tls.Conn, _ ed25519.PublicKey) {
	for {
		kind, body, err := readMessage(d.ctx, conn)
		switch {
		case err != nil:
			return
		case kind == kindPing:
			_, _ = conn.Write(encodeMessage(kindPing))
		case kind == kindPacket:
			_, _ = conn.Write(encodeMessage(kindAbsent, body[:len(Key{})]))
		}
	}
}

// behindLiars has 26 operators. The first 16 are all the forwarders that anybody chooses, and lie. The next 8 are honest.
func behindLiars(t *testing.T, test func(*world)) {
	inWorld(t, 26, func(w *world) {
		for i := range linesWanted(26) {
			w.pool.Operators[i].Arrival = 1 + i
		}
		for i := range linesWanted(26) + seniorLines {
			w.startWith(i, func(n *Node) p2p.Relays { return deniesAll{n} })
		}
		w.startForwarders(16, 17, 18, 19, 20, 21, 22, 23)
		test(w)
	})
}

func TestATunnelOutlivesTheRotatingLinesThatItBeganOn(t *testing.T) {
	tier.Slow(t)
	behindLiars(t, func(w *world) {
		a, b := w.start(24, true), w.start(25, true)
		time.Sleep(rotationTime + testTimeout)
		w.meet(a, b)
		send := w.connect(a, b)
		most := linesWanted(26) + seniorLines + rotatingLines*int(1+surplusLife/rotationTime+1)
		var worst time.Duration
		for range 200 {
			time.Sleep(time.Second)
			worst = max(worst, send(300))
			if lines := a.Status().Relays; len(lines) > most {
				w.Fatalf("it has lines to %v", lines)
			}
		}
		if w.Log(worst); worst > testTimeout/2 {
			w.Errorf("a vote took %v", worst)
		}
	})
}

// The callee misses nobody, and the caller is told at once that the callee is absent.
func TestAPoolReachesAHiddenOperatorBehindRelaysThatDenyIt(t *testing.T) {
	behindLiars(t, func(w *world) {
		callee := w.start(24, true)
		time.Sleep(rotationTime + testTimeout)
		command := Start(Config{Caller: p2p.Caller{Key: w.keys[w.key(25)]}, Sockets: w.hosts[25], Timeout: testTimeout, Notes: quiet{}})
		command.SetPools([]Pool{w.pool})
		w.stops = append(w.stops, command.Close)
		ctx, cancel := context.WithTimeout(w.Context(), 2*testTimeout)
		defer cancel()
		go func() { _, _ = command.Call(ctx, Operator{Key: w.key(24), Addresses: []string{"10.9.9.9:1"}}) }()
		for callee.tunnels.Tunnels() == 0 {
			if !wait.Sleep(ctx, time.Millisecond) {
				w.Fatal("no call has reached it")
			}
		}
	})
}
