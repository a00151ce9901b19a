package forwarder

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"crypto/tls"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math"
	"net/netip"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/splitkey/splitkey/internal/base/p2p"
	"github.com/splitkey/splitkey/internal/base/tunnel"
	"github.com/splitkey/splitkey/internal/lab/allocation"
	"github.com/splitkey/splitkey/internal/lab/memnet"
	"github.com/splitkey/splitkey/internal/lab/tier"
)

const testTimeout = 2 * time.Second

// world is a pool whose operators are numbered by their rank. An operator that was never started is silent.
type world struct {
	*testing.T
	wires memnet.Network
	pool  Pool
	keys  map[Key]ed25519.PrivateKey
	hosts []*memnet.Host
	stops []func() error
}

type quiet struct{}

func (quiet) Greeting() []byte     { return nil }
func (quiet) Hear([]byte) []byte   { return nil }
func (quiet) Frame(p2p.ID, []byte) {}
func (quiet) Linked(p2p.ID)        {}

func inWorld(t *testing.T, operators int, test func(*world)) {
	synctest.Test(t, func(t *testing.T) {
		w := &world{T: t, keys: map[Key]ed25519.PrivateKey{}}
		for i := range operators {
			key := ed25519.NewKeyFromSeed(binary.BigEndian.AppendUint32(make([]byte, 28), uint32(i)))
			public := Key(key.Public().(ed25519.PublicKey))
			w.keys[public] = key
			w.pool.Operators = append(w.pool.Operators, Operator{Key: public})
		}
		w.pool.Operators = ranked(w.pool)
		for i := range operators {
			w.pool.Operators[i].Name = fmt.Sprintf("%03d", i)
			w.pool.Operators[i].Addresses = []string{netip.AddrPortFrom(ipOf(i), 7535).String()}
			w.hosts = append(w.hosts, w.wires.Host(ipOf(i)))
			w.wires.Shut(ipOf(i), true)
		}
		defer func() {
			for _, host := range w.hosts {
				host.Close()
			}
			for _, stop := range w.stops {
				_ = stop()
			}
			time.Sleep(time.Hour)
		}()
		test(w)
	})
}

func ipOf(i int) netip.Addr { return netip.AddrFrom4([4]byte{10, 0, byte(i >> 8), byte(i)}) }

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func (w *world) key(i int) Key { return w.pool.Operators[i].Key }

// start runs an operator. One behind NAT has no links, and takes its tunnels itself.
func (w *world) start(i int, behindNAT bool, peers ...int) *Node {
	own := w.keys[w.key(i)]
	admits := func(key Key) bool { return w.keys[key] != nil }
	n := Start(Config{
		Caller: p2p.Caller{Key: own}, Sockets: w.hosts[i], Timeout: testTimeout, Notes: quiet{}, Admits: admits, Peers: len(peers),
	})
	n.SetAddresses(w.pool.Operators[i].Addresses, false)
	n.SetPools([]Pool{w.pool})
	w.stops = append(w.stops, n.Close)
	if !behindNAT {
		w.openLinks(i, n, nil, peers)
	}
	return n
}

func (w *world) openLinks(i int, n *Node, fellows func(p2p.ID, int) []p2p.ID, peers []int) p2p.Links {
	w.wires.Shut(ipOf(i), false)
	config := p2p.Config{
		Self: p2p.ID(i + 1), Identity: n.Caller.Key, Listen: ":7535", Sockets: w.hosts[i], Timeout: testTimeout, Relays: n,
		Fellows: fellows,
	}
	for _, k := range peers {
		peer := w.pool.Operators[k]
		config.Peers = append(config.Peers, p2p.Peer{ID: p2p.ID(k + 1), Address: peer.Addresses[0], Identity: peer.Key[:]})
	}
	links := must(p2p.Open(config, quiet{}))
	w.stops = append(w.stops, links.Close)
	return links
}

func (w *world) startForwarders(numbers ...int) (forwarders []*Node) {
	for _, i := range numbers {
		forwarders = append(forwarders, w.start(i, false))
	}
	time.Sleep(20 * time.Second) // so that they have tested their ports
	return forwarders
}

// meet returns how long it takes until a byte has passed through a new tunnel.
func (w *world) meet(from, to *Node) time.Duration {
	w.Helper()
	began := time.Now()
	ctx, cancel := context.WithTimeout(w.Context(), time.Minute)
	defer cancel()
	conn, err := from.Dial(ctx, to.self.Key[:])
	if err != nil {
		w.Fatal(err)
	}
	must(conn.Write([]byte{1}))
	must(must(to.Accept()).Read(make([]byte, 1)))
	return time.Since(began)
}

// rawLine opens a line by hand, as a hostile operator would.
func (w *world) rawLine(from, forwarder int) *tls.Conn {
	key := w.key(forwarder)
	raw := must(w.hosts[from].Dial(w.Context(), w.pool.Operators[forwarder].Addresses[0]))
	caller := p2p.Caller{Key: w.keys[w.key(from)], Protocol: p2p.ForwarderProtocol}
	conn := must(caller.Introduce(w.Context(), raw, key[:]))
	must(conn.Write(encodeMessage(kindAttach, make([]byte, processSize-1), []byte{1})))
	time.Sleep(time.Millisecond)
	return conn
}

func TestTheLastTwoOfSixHundredAreFoundAsRelays(t *testing.T) {
	inWorld(t, 600, func(w *world) {
		w.startForwarders(598, 599)
		took := w.meet(w.start(0, true), w.start(1, true))
		w.Log(took)
		if took > 2500*time.Millisecond {
			w.Error("that is too long")
		}
	})
}

func TestOnlyTheFirstRelaysGetLinesUntilTheyFallSilent(t *testing.T) {
	inWorld(t, 30, func(w *world) {
		wanted := linesWanted(30)
		var numbers []int
		for i := range wanted + 2 {
			numbers = append(numbers, i)
		}
		forwarders := w.startForwarders(numbers...)
		a := w.start(28, true)
		b := w.start(29, true)
		w.meet(a, b)
		time.Sleep(time.Second)
		if lines := a.Status().Relays; len(lines) != wanted || forwarders[wanted].Status().Lines > 0 {
			w.Errorf("it has lines to %v", lines)
		}
		for _, host := range w.hosts[:wanted] {
			host.Freeze()
		}
		took := w.meet(a, b)
		w.Log(took)
		if took > 2*testTimeout {
			w.Error("that is too long")
		}
	})
}

func TestTheSearchForAnAbsentPeerIsSilentAndEndsWhenItComes(t *testing.T) {
	tier.Race(t)
	inWorld(t, 4, func(w *world) {
		w.startForwarders(0)
		a := w.start(1, true)
		arrived := make(chan time.Time, 1)
		time.AfterFunc(10*time.Second+300*time.Millisecond, func() {
			if !a.roster.Lacks(w.key(0), w.key(2)) {
				w.Error("it goes on asking")
			}
			w.start(2, true)
			arrived <- time.Now()
		})
		key := w.key(2)
		must(a.Dial(w.Context(), key[:]))
		found := time.Now()
		if took := found.Sub(<-arrived); took < 0 || took > 50*time.Millisecond {
			w.Errorf("the peer was found %v after it came", took)
		}
	})
}

func TestARelayNamesTheSenderAndBoundsItsWork(t *testing.T) {
	inWorld(t, 4, func(w *world) {
		forwarder := w.startForwarders(0)[0]
		victim := w.rawLine(1, 0)
		flooder := w.rawLine(2, 0)
		bystander := w.rawLine(3, 0)
		to := encodeParty(tunnel.Party{Key: w.key(1), Process: 1})
		go func() {
			message := encodeMessage(kindPacket, to, make([]byte, tunnel.MaxPacket))
			for err := error(nil); err == nil; {
				_, err = flooder.Write(message)
			}
		}()
		const seconds = 5
		time.Sleep(seconds * time.Second)
		if got := forwarder.Status().Forwarded; got > workBurst+seconds*workPerSecond {
			w.Errorf("the forwarder took %d bytes from one key", got)
		}

		vote := bytes.Repeat([]byte{1}, tunnel.MaxPacket)
		must(bystander.Write(encodeMessage(kindPacket, to, vote)))
		time.Sleep(time.Second)
		_ = victim.SetReadDeadline(time.Now().Add(time.Second))
		for queued := 0; ; {
			_, body, err := readMessage(w.Context(), victim)
			if err != nil {
				w.Fatalf("the flood crowded out the vote: %v", err)
			}
			sender, packet, _ := splitParty(body)
			if bytes.Equal(packet, vote) {
				const inTheNetwork = 4 << 20
				if sender.Key != w.key(3) || queued > inTheNetwork+queueRoom {
					w.Errorf("the vote came from %x, behind %d bytes", sender.Key, queued)
				}
				break
			}
			queued += len(body)
		}
	})
}

// An empty note costs its sender three bytes, and the forwarder's budget far more.
func TestKeysWithManyLinesDoNotHoldUpAnotherKey(t *testing.T) {
	const liars = 2 * allKeysFactor
	const linesEach = 16
	const forwarder = 2
	inWorld(t, 3+liars, func(w *world) {
		w.startForwarders(forwarder)
		receiver := w.rawLine(1, forwarder)
		voter := w.rawLine(0, forwarder)
		notes := bytes.Repeat(encodeMessage(kindNote), 1000)
		for i := range liars * linesEach {
			must(w.rawLine(3+i%liars, forwarder).Write(notes))
		}
		time.Sleep(10 * time.Second) // so that the bursts are spent

		const votes = 20
		vote := encodeMessage(kindPacket, encodeParty(tunnel.Party{Key: w.key(1), Process: 1}), make([]byte, 300))
		began := time.Now()
		must(voter.Write(bytes.Repeat(vote, votes)))
		for range votes {
			if _, _, err := readMessage(w.Context(), receiver); err != nil {
				t.Fatal(err)
			}
		}
		if took := time.Since(began); took > 100*time.Millisecond {
			w.Errorf("%d votes took %v", votes, took)
		}
	})
}

func TestOnlyAnOperatorOfThePoolGetsALine(t *testing.T) {
	inWorld(t, 2, func(w *world) {
		w.startForwarders(0)
		key := w.key(0)
		raw := must(w.hosts[1].Dial(w.Context(), w.pool.Operators[0].Addresses[0]))
		stranger := p2p.Caller{Key: ed25519.NewKeyFromSeed(slices.Repeat([]byte{9}, 32)), Protocol: p2p.ForwarderProtocol}
		if _, err := stranger.Introduce(w.Context(), raw, key[:]); !errors.Is(err, p2p.ErrNotAdmitted) {
			w.Errorf("got %v", err)
		}
	})
}

func TestOneOpenAddressOfSeveralIsEnough(t *testing.T) {
	inWorld(t, 4, func(w *world) {
		own := w.pool.Operators[3].Addresses[0]
		w.pool.Operators[3].Addresses = []string{"10.9.9.9:7535", own}
		w.wires.Shut(netip.MustParseAddr("10.9.9.9"), true)
		nodes := w.startForwarders(0, 1, 2, 3)
		want := []AddressReach{{"10.9.9.9:7535", 0}, {own, 3}}
		if got := nodes[3].Status(); !slices.Equal(got.Addresses, want) || nodes[3].Hidden() {
			w.Errorf("got %+v", got)
		}
		if err := nodes[0].Probe(w.Context(), w.pool.Operators[3]); err != nil {
			w.Error(err)
		}
	})
}

func FuzzMessages(f *testing.F) {
	f.Add(encodeMessage(kindPacket, encodeParty(tunnel.Party{}), []byte("packet")))
	f.Add([]byte{kindNote, 0xff, 0xff})
	f.Fuzz(func(t *testing.T, stream []byte) {
		allocation.CheckWith(t, 2*math.MaxUint16, stream, func() {
			var r io.Reader = bytes.NewReader(stream)
			for {
				_, body, err := readMessage(t.Context(), r)
				if err != nil {
					return
				}
				splitParty(body)
			}
		})
	})
}
