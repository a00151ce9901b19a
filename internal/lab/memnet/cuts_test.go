package memnet_test

import (
	"net/netip"
	"testing"
	"time"

	"github.com/splitkey/splitkey/internal/base/sockets"
)

var callersIP, calleesIP = netip.MustParseAddr("10.0.0.1"), netip.MustParseAddr("10.0.0.2")

func TestACutStallsStreamsAndCallsUntilTCPTriesAgain(t *testing.T) {
	withPair(t, func(t *testing.T, p pair) {
		took := func(began time.Time, what string, wanted time.Duration) {
			if got := time.Since(began).Truncate(time.Millisecond); got != wanted {
				t.Errorf("%s took %v, want %v", what, got, wanted)
			}
		}
		began := time.Now()
		p.network.Cut(calleesIP, callersIP, began, began.Add(time.Second))
		_, err := p.near.Write([]byte("a"))
		want(t, err, nil)
		_, err = p.far.Read(make([]byte, 1))
		want(t, err, nil)
		took(began, "a byte", 1400*time.Millisecond)

		began = time.Now()
		p.network.Cut(callersIP, calleesIP, began, began.Add(2*time.Second))
		_, err = p.caller.Dial(t.Context(), address)
		want(t, err, nil)
		took(began, "a call", 3*time.Second)
	})
}

func TestAOneWayCutLosesOnlyThatWaysDatagrams(t *testing.T) {
	withPair(t, func(t *testing.T, p pair) {
		near, err := p.caller.ListenUDP("0.0.0.0:9000")
		want(t, err, nil)
		far, err := p.callee.ListenUDP("0.0.0.0:9000")
		want(t, err, nil)
		p.network.Cut(callersIP, calleesIP, time.Now(), time.Now().Add(time.Second))
		send := func(from sockets.UDP, to netip.Addr, text string) {
			from.Write([]sockets.Datagram{{Bytes: []byte(text), Address: netip.AddrPortFrom(to, 9000)}})
		}
		send(near, calleesIP, "lost")
		send(far, callersIP, "kept")
		time.Sleep(time.Second)
		send(near, calleesIP, "kept")
		for _, socket := range []sockets.UDP{near, far} {
			if got, err := socket.Read(); err != nil || string(got[0].Bytes) != "kept" {
				t.Errorf("read %v: %v", got, err)
			}
		}
	})
}
