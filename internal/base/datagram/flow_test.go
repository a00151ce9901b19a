package datagram

import (
	"bytes"
	"encoding/binary"
	"math/rand/v2"
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/splitkey/splitkey/internal/base/sockets"
)

const settle = time.Second

func TestWithNoLossAFrameIsSentOnce(t *testing.T) {
	withPair(t, func(t *testing.T, p *pair) {
		time.Sleep(settle)
		before := len(p.caller.datagrams()) + len(p.callee.datagrams())
		p.caller.send([]byte("vote"))
		time.Sleep(oneWay + time.Millisecond)
		p.callee.send([]byte("answer"))
		time.Sleep(time.Hour)
		sent := len(p.caller.datagrams()) + len(p.callee.datagrams()) - before
		if sent != 3 || p.caller.port.Stats().Repairs+p.callee.port.Stats().Repairs != 0 {
			t.Errorf("%d datagrams in an hour; want two frames, one acknowledgement and no repair", sent)
		}
	})
}

func TestUnderLossAFrameIsHardlyEverLate(t *testing.T) {
	for _, loss := range []float64{0.01, 0.03} {
		withPair(t, func(t *testing.T, p *pair) {
			random := rand.New(rand.NewPCG(1, 2))
			p.lose(func(*end) bool { return random.Float64() < loss })
			time.Sleep(settle)
			const frames = 2000
			late := 0
			for i := range frames {
				p.caller.send([]byte("vote"))
				time.Sleep(oneWay + 3*copyPause)
				if len(p.callee.received()) <= i {
					late++
				}
				time.Sleep(settle)
			}
			// The first loss is late, since nothing has warned of it.
			if late > 4 {
				t.Errorf("with a loss of %v, %d of %d frames were late", loss, late, frames)
			}

			p.lose(func(*end) bool { return false })
			for range lossMemory {
				p.caller.send([]byte("vote"))
				time.Sleep(settle)
			}
			if copies := p.caller.port.Stats().Copies; copies != 1 {
				t.Errorf("%d copies long after the last loss", copies)
			}
		})
	}
}

func TestEachFrameArrivesOnceThroughLossAndDisorder(t *testing.T) {
	withPair(t, func(t *testing.T, p *pair) {
		weather := rand.New(rand.NewPCG(3, 4))
		p.route(func(*end, netip.AddrPort, *netip.AddrPort) time.Duration {
			if weather.IntN(4) == 0 {
				return 0
			}
			return time.Millisecond * time.Duration(1+weather.IntN(300))
		})
		random := rand.New(rand.NewPCG(5, 6))
		sizes := []int{2, 200, pieceSize - 1, pieceSize, pieceSize + 1, 2 * pieceSize, MaxFrame, MaxFrame + 1}
		var want [][]byte
		taken := 0
		for i := range 2000 {
			frame := make([]byte, sizes[i%len(sizes)])
			for j := range frame {
				frame[j] = byte(random.Uint32())
			}
			binary.BigEndian.PutUint16(frame, uint16(i))
			want = append(want, frame)
			if p.caller.send(frame) {
				taken++
			}
			time.Sleep(time.Millisecond * time.Duration(random.IntN(40)))
		}
		time.Sleep(time.Minute)
		got := p.callee.received()
		slices.SortFunc(got, bytes.Compare)
		if !slices.EqualFunc(got, want, bytes.Equal) {
			t.Errorf("sent %d frames, and %d arrived, or they changed", len(want), len(got))
		}
		if repairs := p.caller.port.Stats().Repairs; taken < 500 || repairs == 0 {
			t.Errorf("the test was too easy: %d frames by datagram, %d repairs", taken, repairs)
		}
		for _, d := range p.caller.datagrams() {
			if len(d.Bytes) > sockets.MaxDatagram {
				t.Fatalf("a datagram of %d bytes", len(d.Bytes))
			}
		}
	})
}

func TestBlockedUDPCostsOneRepairAndIsTriedAgain(t *testing.T) {
	for name, blocked := range map[string]func(*end) bool{
		"both ways": func(*end) bool { return true },
		"there":     func(from *end) bool { return from.address == callerAddress },
		"back":      func(from *end) bool { return from.address == calleeAddress },
	} {
		withPair(t, func(t *testing.T, p *pair) {
			time.Sleep(settle)
			p.lose(blocked)
			time.Sleep(settle)
			const frames = 1000
			for range frames {
				p.caller.send([]byte("vote"))
				time.Sleep(time.Second)
			}
			stats := p.caller.port.Stats()
			if got := len(p.callee.received()); got != frames || stats.Repairs != 1 || p.caller.flow.Up() {
				t.Errorf("%s: %d frames arrived, after %d repairs", name, got, stats.Repairs)
			}
			if stats.Sent > 40 {
				t.Errorf("%s: %d probes in %d s", name, stats.Sent, frames)
			}
			p.lose(func(*end) bool { return false })
			time.Sleep(lastProbePause + settle)
			if !p.caller.flow.Up() || !p.callee.flow.Up() {
				t.Errorf("%s: the flow is still down", name)
			}
		})
	}
}

func TestANATIsKeptOpenAndFollowedToANewPort(t *testing.T) {
	withPair(t, func(t *testing.T, p *pair) {
		public := netip.AddrPortFrom(callerAddress.Addr(), 1024)
		var lastSent time.Time
		p.route(func(from *end, to netip.AddrPort, source *netip.AddrPort) time.Duration {
			forgotten := time.Since(lastSent) > 30*time.Second
			if from == p.callee && (forgotten || to != public) {
				return 0
			}
			if from == p.caller {
				if forgotten {
					public = netip.AddrPortFrom(public.Addr(), public.Port()+1)
				}
				lastSent = time.Now()
				*source = public
			}
			return oneWay
		})
		for _, routerRestarts := range []bool{false, true} {
			if routerRestarts {
				p.mu.Lock()
				lastSent = time.Time{}
				p.mu.Unlock()
			}
			time.Sleep(10 * time.Minute)
			taken := p.callee.send([]byte("vote"))
			time.Sleep(settle)
			if !taken || p.callee.port.Stats().Repairs > 0 {
				t.Errorf("no datagram got through the NAT; its router had restarted: %v", routerRestarts)
			}
		}
	})
}

func TestARepairIsKnownAgainWhereItsLowBitsWrap(t *testing.T) {
	withPair(t, func(t *testing.T, p *pair) {
		time.Sleep(settle)
		p.caller.port.mu.Lock()
		p.caller.flow.nextFrame = 3<<RepairBits - 2
		p.caller.port.mu.Unlock()
		p.lose(func(from *end) bool { return from == p.callee })
		for range 4 {
			p.caller.send([]byte("vote"))
		}
		time.Sleep(settle)
		if got := len(p.callee.received()); got != 4 || p.caller.port.Stats().Repairs != 4 {
			t.Errorf("%d frames arrived, want 4, each of them repaired too", got)
		}
	})
}
