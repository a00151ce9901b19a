package forwarder

import (
	"bytes"
	"context"
	"net"
	"sync"
	"testing"
	"time"

	"github.com/splitkey/splitkey/internal/base/p2p"
	"github.com/splitkey/splitkey/internal/base/sockets"
	"github.com/splitkey/splitkey/internal/base/tunnel"
)

// thin is a host whose connections share a downlink of 8 Mbit/s.
type thin struct {
	sockets.Network
	mu   sync.Mutex
	free time.Time

	slower time.Duration // for each byte
}

type thinConn struct {
	net.Conn
	host *thin
}

func (h *thin) Dial(ctx context.Context, address string) (net.Conn, error) {
	conn, err := h.Network.Dial(ctx, address)
	return thinConn{conn, h}, err
}

func (c thinConn) Read(b []byte) (int, error) {
	n, err := c.Conn.Read(b[:min(len(b), 1500)])
	c.host.mu.Lock()
	wait := max(time.Until(c.host.free), 0) + time.Duration(n)*(time.Microsecond+c.host.slower)
	c.host.free = time.Now().Add(wait)
	c.host.mu.Unlock()
	time.Sleep(wait)
	return n, err
}

// flood has a key send another 1.6 MiB a second through a forwarder, until the test ends.
func (w *world) flood(from, forwarder, to int) {
	line := w.rawLine(from, forwarder)
	message := encodeMessage(kindPacket, encodeParty(tunnel.Party{Key: w.key(to)}), make([]byte, tunnel.MaxPacket))
	go func() {
		for err := error(nil); err == nil; time.Sleep(100 * time.Millisecond) {
			_, err = line.Write(bytes.Repeat(message, 40))
		}
	}()
}

// Two operators flood a hidden one through all six forwarders. A third one's votes are timed from the flood's start.
func TestVotesCrossAThinDownlinkThroughoutAFlood(t *testing.T) {
	inWorld(t, 10, func(w *world) {
		w.startForwarders(0, 1, 2, 3, 4, 5)
		victim := Start(Config{
			Caller: p2p.Caller{Key: w.keys[w.key(6)]}, Sockets: &thin{Network: w.hosts[6]}, Timeout: testTimeout,
			Notes: quiet{}, Admits: func(Key) bool { return true },
		})
		victim.SetAddresses(w.pool.Operators[6].Addresses, false)
		victim.SetPools([]Pool{w.pool})
		w.stops = append(w.stops, victim.Close)
		out := must(w.start(7, true).Dial(w.Context(), victim.self.Key[:]))
		must(out.Write([]byte{1}))
		in := must(victim.Accept())
		must(in.Read(make([]byte, 1)))
		time.Sleep(5 * time.Second)
		for i := range 12 {
			w.flood(8+i%2, i/2, 6)
		}
		for i := range 30 {
			must(out.Write(make([]byte, 300)))
			_ = in.SetReadDeadline(time.Now().Add(time.Second))
			if _, err := in.Read(make([]byte, 300)); err != nil {
				w.Fatalf("vote %d: %v", i, err)
			}
			time.Sleep(200 * time.Millisecond)
		}
	})
}

// A forwarder floods a hidden operator in the name of an honest key.
func TestALyingRelayCannotHaveAKeysBlockHeldUp(t *testing.T) {
	inWorld(t, 6, func(w *world) {
		liar := w.startForwarders(0, 1, 2, 3)[0]
		sender, receiver := w.start(4, true), w.start(5, true)
		send := w.connect(sender, receiver)
		body := append(encodeParty(receiver.self), make([]byte, tunnel.MaxPacket)...)
		to := liar.server.guests[w.key(5)].lines[0]
		for range 60 {
			for range 100 {
				to.send(kindPacket, encodeParty(sender.self), body[partySize:])
			}
			time.Sleep(100 * time.Millisecond)
		}
		if took := send(3 << 20); took > 500*time.Millisecond {
			w.Errorf("a block took %v", took)
		}
	})
}

// A long answer, such as a pool's log, goes on at the rate once the burst is spent. Later a block has its burst again.
func TestAKeyThatIsHeldStillSendsAtItsRate(t *testing.T) {
	inWorld(t, 6, func(w *world) {
		w.startForwarders(0, 1, 2, 3)
		send := w.connect(w.start(4, true), w.start(5, true))
		took := send(32 << 20)
		if w.Log(took); took > 25*time.Second {
			w.Errorf("32 MiB took %v", took)
		}
		time.Sleep(downlinkBurst)
		if took := send(12 << 20); took > 500*time.Millisecond {
			w.Errorf("a later block took %v", took)
		}
	})
}

// Both ends of both lines have full windows.
func TestBlocksCrossInBothDirectionsAtOnce(t *testing.T) {
	inWorld(t, 3, func(w *world) {
		w.startForwarders(0)
		a, _ := w.startFarAway(1, 50*time.Millisecond)
		b, _ := w.startFarAway(2, 50*time.Millisecond)
		there, back := w.connect(a, b), w.connect(b, a)
		time.Sleep(3 * time.Second)
		other := make(chan time.Duration)
		go func() { other <- back(2 << 20) }()
		took := max(there(2<<20), <-other)
		if w.Log(took); took > 600*time.Millisecond {
			w.Errorf("they took %v", took)
		}
	})
}

// The senders are far, and begin together from idle lines. Votes are timed through the whole start of the flood.
func TestVotesOfFarSendersAreNotHeldUpWhenAFloodBegins(t *testing.T) {
	const senders = 40
	inWorld(t, 3+senders, func(w *world) {
		w.startForwarders(0)
		receiver := w.rawLine(1, 0)
		var nodes []*Node
		for i := range senders {
			n, _ := w.startFarAway(3+i, 100*time.Millisecond)
			nodes = append(nodes, n)
		}
		time.Sleep(5 * time.Second)
		go func() {
			long := make([]byte, tunnel.MaxPacket)
			for range 50 {
				for i := range 80 * senders {
					nodes[i%senders].roster.Send(w.key(0), tunnel.Party{Key: w.key(2), Process: 1}, long)
				}
				time.Sleep(100 * time.Millisecond)
			}
		}()
		var worst time.Duration
		for i, end := 0, time.Now().Add(5*time.Second); time.Now().Before(end); i++ {
			began := time.Now()
			nodes[i%senders].roster.Send(w.key(0), tunnel.Party{Key: w.key(1), Process: 1}, make([]byte, 300))
			if _, _, err := readMessage(w.Context(), receiver); err != nil {
				w.Fatal(err)
			}
			worst = max(worst, time.Since(began))
		}
		if w.Log(worst); worst >= time.Second {
			w.Errorf("a vote took %v", worst)
		}
	})
}

// The flood goes to nobody, so only the budget of its key bounds it. The ping behind it shows when it has been read.
func TestARelayReadsOneKeyNoFasterThanItsBudget(t *testing.T) {
	const seconds = 5
	inWorld(t, 3, func(w *world) {
		w.startForwarders(0)
		flooder := w.rawLine(1, 0)
		message := encodeMessage(kindPacket, encodeParty(tunnel.Party{Key: w.key(2), Process: 1}), make([]byte, tunnel.MaxPacket))
		began := time.Now()
		must(flooder.Write(bytes.Repeat(message, (workBurst+seconds*workPerSecond)/(len(message)-headerSize)+1)))
		must(flooder.Write(encodeMessage(kindPing)))
		if _, _, err := readMessage(w.Context(), flooder); err != nil || time.Since(began) < seconds*time.Second {
			w.Errorf("it was read within %v: %v", time.Since(began), err)
		}
	})
}
