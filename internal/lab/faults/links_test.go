package faults

import (
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/splitkey/splitkey/internal/base/p2p"
	"github.com/splitkey/splitkey/internal/core/wire"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/lab/record"
	"github.com/splitkey/splitkey/internal/lab/scenario"
	"github.com/splitkey/splitkey/internal/lab/tier"
)

// bench stands on both sides of the seam: it is the operator's handler, and the real links.
type bench struct {
	p2p.Links                // what the operator sends on
	wire      p2p.Handler    // what the real links deliver to
	got, sent chan delivered // by the operator; on the real links
}

type delivered struct {
	peer  p2p.ID
	frame []byte
}

type handlerEnd struct {
	p2p.Handler
	got chan delivered
}

func (h handlerEnd) Frame(from p2p.ID, frame []byte) { h.got <- delivered{from, frame} }

type linksEnd struct {
	p2p.Links
	sent chan delivered
}

func (l linksEnd) Send(to p2p.ID, frame []byte) { l.sent <- delivered{to, frame} }
func (linksEnd) Close() error                   { return nil }

func newBench(t *testing.T, wrap func(Opener) Opener) *bench {
	b := &bench{got: make(chan delivered, 256), sent: make(chan delivered, 256)}
	b.Links = ok(wrap(func(_ p2p.Config, h p2p.Handler) (p2p.Links, error) {
		b.wire = h
		return linksEnd{sent: b.sent}, nil
	})(p2p.Config{Peers: []p2p.Peer{{ID: 2}, {ID: 3}}}, handlerEnd{got: b.got}))
	t.Cleanup(func() { must(t, b.Close()) })
	return b
}

func peersIn(frames chan delivered) (peers []p2p.ID) {
	for len(frames) > 0 {
		peers = append(peers, (<-frames).peer)
	}
	return peers
}

func TestCutsDropTheRightFramesWhileTheyLast(t *testing.T) {
	tier.RealTime(t)
	isolate := func(direction string) scenario.Fault {
		return scenario.Fault{Do: scenario.Isolate, Details: scenario.Details{Direction: direction}}
	}
	all := []p2p.ID{2, 3}
	for _, c := range []struct {
		fault     scenario.Fault
		got, sent []p2p.ID
	}{
		{isolate(scenario.DirectionBoth), nil, nil},
		{isolate(scenario.DirectionIn), nil, all},
		{isolate(scenario.DirectionOut), all, nil},
		{scenario.Fault{Do: scenario.Partition, Side: []uint32{1, 3}}, []p2p.ID{3}, []p2p.ID{3}},
	} {
		timetable := during(c.fault)
		b := newBench(t, timetable.Links)
		for _, want := range [][2][]p2p.ID{{c.got, c.sent}, {all, all}} {
			for _, peer := range all {
				b.wire.Frame(peer, nil)
				b.Send(peer, nil)
			}
			if got, sent := peersIn(b.got), peersIn(b.sent); !slices.Equal(got, want[0]) || !slices.Equal(sent, want[1]) {
				t.Errorf("%+v: heard %v and reached %v, want %v", c.fault, got, sent, want)
			}
			timetable.over()
		}
	}
}

func TestNetworkDelaysEveryFrameAndKeepsOrder(t *testing.T) {
	tier.RealTime(t)
	timetable := during()
	timetable.Network = scenario.Network{RTTMS: [][]float64{{100}}, JitterMS: 30}
	b, began := newBench(t, timetable.Links), time.Now()
	for i := range 200 {
		b.wire.Frame(2, []byte{byte(i)})
	}
	for i := range 200 {
		if got := <-b.got; got.frame[0] != byte(i) || time.Since(began) < 50*time.Millisecond {
			t.Fatalf("frame %d came in place %d, after %v", got.frame[0], i, time.Since(began))
		}
	}
}

func TestLineHoldsManyFramesButNoMoreThanItsWindow(t *testing.T) {
	tier.RealTime(t)
	timetable := during()
	timetable.Network = scenario.Network{RTTMS: [][]float64{{2 * hourMS}}}
	b := newBench(t, timetable.Links)
	const fit = 64
	frame := make([]byte, receiveWindow/fit-frameOverhead)
	for range fit {
		b.wire.Frame(2, frame) // would wait an hour if the line took one frame at a time
	}
	b.wire.Frame(3, frame)
	var taken atomic.Bool
	released := make(chan struct{})
	go func() {
		b.wire.Frame(2, frame)
		taken.Store(true)
		close(released)
	}()
	if time.Sleep(50 * time.Millisecond); taken.Load() {
		t.Error("a full line did not hold its sender up")
	}
	must(t, b.Close())
	<-released
}

func TestFullLineMovesOnAsItDrains(t *testing.T) {
	out := make(chan []byte, 100)
	l := newBundle(t.Context().Done(), newSystemAlarm(t.Context().Done())).newLine(1, func(frame []byte, _ time.Time) { out <- frame })
	for i := range cap(out) {
		l.push([]byte{byte(i)}, 0)
	}
	for i := range cap(out) {
		if frame := <-out; frame[0] != byte(i) {
			t.Fatalf("frame %d came in place %d", frame[0], i)
		}
	}
}

func TestNothingOvertakesASlowFrame(t *testing.T) {
	tier.RealTime(t)
	timetable := during(scenario.Fault{Do: scenario.Slow, Details: scenario.Details{DelayMS: 60}})
	b, began := newBench(t, timetable.Links), time.Now()
	b.Send(2, []byte{1})
	timetable.over()
	b.Send(2, []byte{2})
	if first := <-b.sent; first.frame[0] != 1 || time.Since(began) < 60*time.Millisecond || (<-b.sent).frame[0] != 2 {
		t.Errorf("frame %d left first, after %v", first.frame[0], time.Since(began))
	}
}

func partialsFrame(message duty.Message) []byte {
	return wire.Encode(time.Now(), &wire.Partials{
		Instance: wire.Instance{Kind: message.Kind()}, Message: message, Signatures: []wire.PartialSignature{{Validator: 5}, {Validator: 6}},
	})
}

func TestTapKeepsUncheckedPartialsAndPassesAllOn(t *testing.T) {
	tier.RealTime(t)
	var kept []record.Partial
	b := newBench(t, func(open Opener) Opener {
		return Tap(open, func(p ...record.Partial) { kept = append(kept, p...) })
	})
	vote := duty.Attestation{Slot: 9}
	for _, frame := range [][]byte{partialsFrame(vote), partialsFrame(duty.RandaoReveal{}), wire.Encode(time.Now(), &wire.ReportRequest{}), nil} {
		b.wire.Frame(3, frame)
	}
	if len(b.got) != 4 || len(kept) != 2 {
		t.Fatalf("passed %d frames on, and kept %+v", len(b.got), kept)
	}
	if p := kept[1]; p.From != 3 || p.Validator != 6 || p.Kind != record.Attestation || p.Message != vote || len(p.Signature) != 192 {
		t.Errorf("kept %+v", p)
	}
}

func TestTapStampsAPartialWithItsArrivalThoughTheOperatorIsBusy(t *testing.T) {
	tier.RealTime(t)
	const oneWay, jitter = 20, 30
	timetable := during()
	timetable.Network = scenario.Network{RTTMS: [][]float64{{2 * oneWay}}, JitterMS: jitter}
	stamps, busy := make(chan int64, 100), make(chan struct{})
	b := newBench(t, func(open Opener) Opener {
		return Tap(timetable.Links(open), func(p ...record.Partial) { <-busy; stamps <- p[0].AtMS })
	})
	earliest := time.Now().UnixMilli() + oneWay
	for range cap(stamps) {
		b.wire.Frame(2, partialsFrame(duty.Attestation{}))
	}
	latest := time.Now().UnixMilli() + oneWay + jitter
	time.Sleep(2 * (oneWay + jitter) * time.Millisecond)
	close(busy)
	for i := range cap(stamps) {
		at := <-stamps
		if at < earliest || at > latest {
			t.Fatalf("partial %d is stamped %d, want %d to %d", i, at, earliest, latest)
		}
		earliest = at // none arrives before the one ahead of it
	}
}

func FuzzTap(f *testing.F) {
	tier.RealTime(f)
	f.Add(partialsFrame(duty.Attestation{}))
	f.Add(partialsFrame(duty.Header{}))
	f.Fuzz(func(t *testing.T, frame []byte) {
		for _, p := range partialsIn(2, frame, time.Now()) {
			if kind, _ := record.KindOf(p.Message.Kind()); kind != p.Kind {
				t.Errorf("a %v was kept as a %v", kind, p.Kind)
			}
		}
	})
}
