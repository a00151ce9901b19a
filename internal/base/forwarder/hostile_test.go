package forwarder

import (
	"bytes"
	"crypto/ed25519"
	"crypto/tls"
	"net/netip"
	"strings"
	"testing"
	"time"

	"github.com/splitkey/splitkey/internal/base/p2p"
	"github.com/splitkey/splitkey/internal/base/tunnel"
)

// Whoever holds the reader key sends on several lines. An operator's block must still go through at full speed.
func TestReadersCannotFillAHiddenOperatorsDownlink(t *testing.T) {
	inWorld(t, 4, func(w *world) {
		w.pool.Reader = w.key(3)
		forwarder := w.startForwarders(0)[0]
		w.start(1, true)
		time.Sleep(time.Second)
		message := encodeMessage(kindPacket, encodeParty(tunnel.Party{Key: w.key(1)}), make([]byte, tunnel.MaxPacket))
		mebibyte := bytes.Repeat(message, 1<<20/tunnel.MaxPacket+1)
		for range 10 {
			must(w.rawLine(3, 0).Write(mebibyte))
			time.Sleep(time.Second)
		}
		fromReaders := forwarder.Status().Forwarded
		if fromReaders > 1<<20 || fromReaders < 1<<19 {
			w.Errorf("in ten seconds the forwarder passed on %d KiB", fromReaders>>10)
		}
		must(w.rawLine(2, 0).Write(mebibyte))
		time.Sleep(100 * time.Millisecond)
		if got := forwarder.Status().Forwarded - fromReaders; got < 1<<20 {
			w.Errorf("%d KiB of an operator's MiB were passed on", got>>10)
		}
	})
}

func TestAProbeTellsNothingOfAnAddressWithNoOperator(t *testing.T) {
	inWorld(t, 4, func(w *world) {
		prober := w.startForwarders(0, 1, 2)[0]
		inside := w.wires.Host(netip.MustParseAddr("192.168.0.1"))
		defer inside.Close()
		for port, greeting := range map[string]string{":22": "SSH-2.0-OpenSSH\r\n", ":80": ""} {
			listener := must(inside.Listen(port))
			defer func() { _ = listener.Close() }()
			go func() {
				if conn, err := listener.Accept(); err == nil {
					_, _ = conn.Write([]byte(greeting))
				}
			}()
		}
		w.wires.Shut(netip.MustParseAddr("192.168.0.2"), true)
		probe := func(address string) (said string, took time.Duration) {
			began := time.Now()
			err := prober.Probe(w.Context(), Operator{Key: w.key(3), Addresses: []string{address}})
			return strings.ReplaceAll(err.Error(), address, "ADDRESS"), time.Since(began)
		}
		ofSilence, silenceTakes := probe("192.168.0.2:22")
		for _, address := range []string{"192.168.0.1:22", "192.168.0.1:80", "192.168.0.1:81"} {
			if said, took := probe(address); said != ofSilence || took != silenceTakes {
				w.Errorf("%s: %q after %v, but a silent address: %q after %v", address, said, took, ofSilence, silenceTakes)
			}
		}
	})
}

// A pool lists an address in our own network first, and its own second. It notes when our call comes.
func TestTheTimeOfACallTellsNothingOfTheAddressBeforeIt(t *testing.T) {
	timeWith := func(isThere bool) (took time.Duration) {
		inWorld(t, 2, func(w *world) {
			w.wires.Shut(netip.MustParseAddr("192.168.0.1"), !isThere)
			w.wires.Shut(ipOf(1), false)
			listener := must(w.hosts[1].Listen(":7535"))
			w.pool.Operators[1].Addresses = []string{"192.168.0.1:22", w.pool.Operators[1].Addresses[0]}
			began := time.Now()
			w.start(0, true)
			must(listener.Accept())
			took = time.Since(began)
		})
		return took
	}
	if refusing, silent := timeWith(true), timeWith(false); (silent - refusing).Abs() > 100*time.Millisecond {
		t.Errorf("the pool's address was called after %v if a machine was there, and after %v if not", refusing, silent)
	}
}

// The operators that rank first came last, and have tried keys until they ranked so. They answer pings, and forwarder nothing.
func TestLatecomersCannotBeAllOfAPoolsRelays(t *testing.T) {
	inWorld(t, 20, func(w *world) {
		latecomers := linesWanted(20)
		for i := range latecomers {
			w.pool.Operators[i].Arrival = 1 + i
			w.startWith(i, func(n *Node) p2p.Relays { return onlyEchoes{n} })
		}
		w.startForwarders(16, 17)
		a, b := w.start(18, true), w.start(19, true)
		if took := w.meet(a, b); took > testTimeout {
			w.Errorf("they met after %v", took)
		}
	})
}

type onlyEchoes struct{ *Node }

func (e onlyEchoes) Serve(conn *tls.Conn, _ ed25519.PublicKey) {
	for {
		kind, _, err := readMessage(e.ctx, conn)
		if err != nil {
			return
		}
		if kind == kindPing {
			_, _ = conn.Write(encodeMessage(kindPing))
		}
	}
}

// startWith runs an operator that can be called, and serves its lines in its own way.
func (w *world) startWith(i int, forwarders func(*Node) p2p.Relays) {
	n := w.start(i, true)
	w.wires.Shut(ipOf(i), false)
	config := p2p.Config{
		Self: p2p.ID(i + 1), Identity: n.Caller.Key, Listen: ":7535", Sockets: w.hosts[i], Timeout: testTimeout, Relays: forwarders(n),
	}
	w.stops = append(w.stops, must(p2p.Open(config, quiet{})).Close)
}

// An operator admits a new pool's reader key before its forwarder has been told of that pool.
func TestAReaderIsLimitedThoughItsLineIsOlderThanThePool(t *testing.T) {
	inWorld(t, 4, func(w *world) {
		forwarder := w.startForwarders(0)[0]
		w.start(1, true)
		line := w.rawLine(3, 0)
		time.Sleep(time.Second)
		w.pool.Reader = w.key(3)
		forwarder.SetPools([]Pool{w.pool})
		message := encodeMessage(kindPacket, encodeParty(tunnel.Party{Key: w.key(1)}), make([]byte, tunnel.MaxPacket))
		must(line.Write(bytes.Repeat(message, 1<<20/tunnel.MaxPacket)))
		time.Sleep(100 * time.Millisecond)
		if got := forwarder.Status().Forwarded; got == 0 || got > readersBurst+readersPerSecond {
			w.Errorf("the forwarder passed on %d KiB at once", got>>10)
		}
	})
}

// Every forwarder that a hidden operator chooses answers pings, and forwarders nothing. Two honest ones come after them.
func TestRelaysThatRelayNothingMakeRoomForOthers(t *testing.T) {
	inWorld(t, 20, func(w *world) {
		for i := range linesWanted(20) {
			w.pool.Operators[i].Arrival = 1 + i
		}
		for i := range linesWanted(20) + seniorLines {
			w.startWith(i, func(n *Node) p2p.Relays { return onlyEchoes{n} })
		}
		w.startForwarders(16, 17)
		a, b := w.start(18, true), w.start(19, true)
		go func() { _, _ = b.Dial(b.ctx, a.self.Key[:]) }() // as two members do, each calls the other
		w.meet(a, b)
	})
}
