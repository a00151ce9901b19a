package tunnel

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"errors"
	"io"
	"math/rand/v2"
	"net"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/splitkey/splitkey/internal/lab/allocation"
)

const testTimeout = 2 * time.Second

// conduct is what a forwarder does with a packet. It calls deliver any number of times.
type conduct func(packet []byte, deliver func(packet []byte, extraDelay time.Duration))

func honest(packet []byte, deliver func([]byte, time.Duration)) { deliver(packet, 0) }

// world is two endpoints and some forwarders. Forwarder i takes 20(i+1) ms one way.
type world struct {
	*testing.T
	ends [2]*Endpoint

	mu       sync.Mutex
	conducts []conduct
	carried  []int                    // bytes, by forwarder
	lastOut  map[[2]int]chan struct{} // closed once the latest packet of a forwarder to an end is delivered
}

type carrier struct {
	w   *world
	end int
}

func (carrier) Lacks(_, _ Key) bool { return false }

func (c carrier) Relays(Key) (forwarders []Key) {
	for i := range c.w.conducts {
		forwarders = append(forwarders, Key{byte(i)})
	}
	return forwarders
}

func (c carrier) Send(forwarder Key, _ Party, packet []byte) {
	w := c.w
	i := int(forwarder[0])
	w.mu.Lock()
	defer w.mu.Unlock()
	w.carried[i] += len(packet)
	w.conducts[i](slices.Clone(packet), func(packet []byte, extraDelay time.Duration) {
		before := w.lastOut[[2]int{i, c.end}]
		done := make(chan struct{})
		w.lastOut[[2]int{i, c.end}] = done
		time.AfterFunc(time.Duration(i+1)*20*time.Millisecond+extraDelay, func() {
			defer close(done)
			if before != nil {
				<-before
			}
			w.ends[1-c.end].Receive(forwarder, w.ends[c.end].self, packet)
		})
	})
}

func identity(n byte) ed25519.PrivateKey {
	return ed25519.NewKeyFromSeed(bytes.Repeat([]byte{n}, ed25519.SeedSize))
}

func inWorld(t *testing.T, forwarders int, test func(*world)) {
	synctest.Test(t, func(t *testing.T) {
		w := &world{T: t, conducts: slices.Repeat([]conduct{honest}, forwarders), carried: make([]int, forwarders)}
		w.lastOut = map[[2]int]chan struct{}{}
		for end := range w.ends {
			w.ends[end] = NewEndpoint(Config{
				Identity: identity(byte(end)), Process: 1, Carrier: carrier{w, end}, Timeout: testTimeout,
				Knows: func(Key) bool { return true },
			})
		}
		defer time.Sleep(time.Hour) // for the packets under way
		defer func() { w.ok(errors.Join(w.ends[0].Close(), w.ends[1].Close())) }()
		test(w)
	})
}

func (w *world) ok(err error) {
	w.Helper()
	if err != nil {
		w.Fatal(err)
	}
}

func (w *world) corrupt(how conduct, forwarders ...int) {
	w.mu.Lock()
	defer w.mu.Unlock()
	for _, i := range forwarders {
		w.conducts[i] = how
	}
}

func (w *world) dial() (net.Conn, error) {
	ctx, cancel := context.WithTimeout(w.Context(), testTimeout)
	defer cancel()
	return w.ends[0].Dial(ctx, w.ends[1].self.Key, func() bool { return false })
}

// open returns both ends of a tunnel that has carried a message each way.
func (w *world) open() (caller, callee net.Conn) {
	caller, err := w.dial()
	w.ok(err)
	_, err = caller.Write([]byte{1})
	w.ok(err)
	callee, err = w.ends[1].Accept()
	w.ok(err)
	_, err = callee.Read(make([]byte, 1))
	w.ok(err)
	w.carry(callee, caller, 1)
	time.Sleep(time.Second)
	return caller, callee
}

// carry sends random bytes, checks them, and returns how long they took.
func (w *world) carry(from, to net.Conn, size int) time.Duration {
	w.Helper()
	sent := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{byte(size)}).Read(sent)
	began := time.Now()
	go func() { _, _ = from.Write(sent) }()
	got := make([]byte, size)
	_, err := io.ReadFull(to, got)
	w.ok(err)
	if !bytes.Equal(got, sent) {
		w.Fatal("the stream was altered")
	}
	return time.Since(began)
}

var lies = map[string]conduct{
	"drops all": func([]byte, func([]byte, time.Duration)) {},
	"delays":    func(packet []byte, deliver func([]byte, time.Duration)) { deliver(packet, 5*time.Second) },
	"stalls after the opening": func(packet []byte, deliver func([]byte, time.Duration)) {
		if packet[0] <= kindAcceptance {
			deliver(packet, 0)
		}
	},
	"drops long packets": func(packet []byte, deliver func([]byte, time.Duration)) {
		if len(packet) < 150 {
			deliver(packet, 0)
		}
	},
	"drops every other": func(packet []byte, deliver func([]byte, time.Duration)) {
		if packet[len(packet)-1]%2 == 0 {
			deliver(packet, 0)
		}
	},
	"alters": func(packet []byte, deliver func([]byte, time.Duration)) {
		packet[len(packet)-tagSize-1]++
		deliver(packet, 0)
	},
	"repeats": func(packet []byte, deliver func([]byte, time.Duration)) {
		deliver(packet, 0)
		deliver(slices.Clone(packet), 0)
	},
}

func TestOneLyingRelayCostsAShortMessageNoResending(t *testing.T) {
	for name, lie := range lies {
		inWorld(t, 5, func(w *world) {
			caller, callee := w.open()
			w.corrupt(lie, 0)
			for range 20 {
				if took := w.carry(caller, callee, 200); took > 60*time.Millisecond {
					w.Errorf("the nearest forwarder %s, and a message took %v", name, took)
				}
			}
		})
	}
}

func TestTheOneHonestRelayIsFound(t *testing.T) {
	for name, lie := range lies {
		for _, fromTheStart := range []bool{true, false} {
			inWorld(t, 5, func(w *world) {
				if fromTheStart {
					w.corrupt(lie, 0, 1, 2, 3)
				}
				caller, callee := w.open()
				w.corrupt(lie, 0, 1, 2, 3)
				var worst time.Duration
				for range 20 {
					worst = max(worst, w.carry(caller, callee, 200), w.carry(callee, caller, 200))
				}
				block := w.carry(caller, callee, 1<<20)
				w.Logf("%s, from the start %v: worst message %v, 1 MiB %v", name, fromTheStart, worst, block)
				if worst > 500*time.Millisecond || block > 2*time.Second {
					w.Errorf("that is too long")
				}
			})
		}
	}
}

// Each lost segment makes its forwarder look slower. That must not make the sender more patient with the next one.
func TestSeveralMessagesUnderWayAreRescuedTogether(t *testing.T) {
	inWorld(t, 3, func(w *world) {
		caller, callee := w.open()
		w.corrupt(lies["drops all"], 0, 1)
		const messages = 8
		began := time.Now()
		for range messages {
			_, err := caller.Write([]byte{1})
			w.ok(err)
			time.Sleep(time.Millisecond)
		}
		_, err := io.ReadFull(callee, make([]byte, messages))
		w.ok(err)
		if took := time.Since(began); took > 400*time.Millisecond {
			w.Errorf("they took %v", took)
		}
	})
}

func TestNearRelaysCarryTheVotesAndSeveralCarryABlock(t *testing.T) {
	inWorld(t, 12, func(w *world) {
		caller, callee := w.open()
		measure := func(send func()) []int {
			w.mu.Lock()
			clear(w.carried)
			w.mu.Unlock()
			send()
			w.mu.Lock()
			defer w.mu.Unlock()
			return slices.Clone(w.carried)
		}
		votes := measure(func() {
			for range 200 {
				w.carry(caller, callee, 200)
			}
		})
		if min(votes[0], votes[1]) < 10*slices.Max(votes[2:]) {
			w.Errorf("the forwarders carried %v bytes of votes", votes)
		}
		const size = 1 << 20
		block := measure(func() { w.carry(caller, callee, size) })
		if slices.Max(block) > size/2 || block[11] > size/20 {
			w.Errorf("the forwarders carried %v bytes of a block", block)
		}
	})
}

func TestASlowReaderLosesNothingAndHoldsLittle(t *testing.T) {
	inWorld(t, 2, func(w *world) {
		caller, callee := w.open()
		const size = 4 << 20
		go func() {
			_, _ = caller.Write(make([]byte, size))
			_ = caller.Close()
		}()
		time.Sleep(time.Minute)
		synctest.Wait()
		if held := len(callee.(*Conn).arrived); held > receiveWindow {
			w.Errorf("the reader holds %d segments", held)
		}
		got, err := io.Copy(io.Discard, callee)
		if got != size || err != nil {
			w.Errorf("read %d bytes: %v", got, err)
		}
		w.ok(callee.Close())
		time.Sleep(time.Second)
		if left := w.ends[0].Tunnels() + w.ends[1].Tunnels(); left > 0 {
			w.Errorf("%d ends are left", left)
		}
	})
}

func TestATunnelWithNoWayThroughFails(t *testing.T) {
	inWorld(t, 2, func(w *world) {
		caller, _ := w.open()
		w.corrupt(lies["drops all"], 0, 1)
		_, err := caller.Write([]byte{1})
		w.ok(err)
		if _, err := caller.Read(make([]byte, 1)); !errors.Is(err, errSilent) {
			w.Errorf("got %v", err)
		}
	})
}

// A forwarder that puts its own X25519 key into a greeting could later forge every packet.
func TestARelayCannotStandInTheMiddle(t *testing.T) {
	for _, kind := range []byte{kindOpening, kindAcceptance} {
		inWorld(t, 2, func(w *world) {
			w.corrupt(func(packet []byte, deliver func([]byte, time.Duration)) {
				if packet[0] == kind {
					packet[headerSize]++
				}
				deliver(packet, 0)
			}, 0)
			w.open()
		})
	}
}

func TestReplayedOpeningsAreBoundedAndNeverAccepted(t *testing.T) {
	inWorld(t, 1, func(w *world) {
		w.corrupt(lies["drops all"], 0)
		caller, callee := w.ends[0], w.ends[1]
		for range 10 * openingBurst {
			callee.Receive(Key{}, caller.self, newDial(caller, callee.self.Key).opening)
		}
		if callee.Tunnels() != openingBurst || len(callee.accepted) > 0 {
			w.Errorf("%d tunnels are half open, and %d accepted", callee.Tunnels(), len(callee.accepted))
		}
		time.Sleep(time.Minute)
		if callee.Tunnels() > 0 {
			w.Error("half-open tunnels stay for good")
		}
	})
}

type noForwarders struct{}

func (noForwarders) Relays(Key) []Key        { return nil }
func (noForwarders) Lacks(_, _ Key) bool     { return false }
func (noForwarders) Send(Key, Party, []byte) {}

// FuzzReceive sends each input as a forwarder would, and then sealed, as the other side of the tunnel could.
func FuzzReceive(f *testing.F) {
	f.Add(kindSegment, uint64(0), []byte("frame"))
	f.Add(kindKept, uint64(0), make([]byte, numberSize))
	f.Add(kindOpening, uint64(1), make([]byte, greetingSize))
	f.Fuzz(func(t *testing.T, kind byte, number uint64, body []byte) {
		knows := func(Key) bool { return true }
		e := NewEndpoint(Config{Identity: identity(0), Carrier: noForwarders{}, Timeout: time.Second, Knows: knows})
		defer func() { _ = e.Close() }()
		c := newConn(e, Party{}, id{}, newSeal(nil, kindOpening), newSeal(nil, kindAcceptance))
		e.tunnels[name{}] = c
		_, _ = c.Write([]byte("under way"))
		sealed := newSeal(nil, kindAcceptance).pack(kind, id{}, number, body)
		allocation.Check(t, sealed, func() {
			e.Receive(Key{}, Party{}, append([]byte{kind}, body...))
			e.Receive(Key{}, Party{}, sealed)
		})
	})
}
