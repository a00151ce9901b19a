package wire_test

import (
	"testing"
	"time"

	"github.com/splitkey/splitkey/internal/core/wire"
)

func TestTheClocksCancelInARoundTrip(t *testing.T) {
	const out, back = 30 * time.Millisecond, 170 * time.Millisecond
	for _, peerAhead := range []time.Duration{0, 400 * time.Millisecond, -400 * time.Millisecond, 100 * time.Hour} {
		outward := wire.DelayOf(stamp, stamp.Add(out+peerAhead))
		inward := wire.DelayOf(stamp.Add(peerAhead), stamp.Add(back))
		if trip, known := wire.RoundTrip(outward, inward); !known || trip != out+back {
			t.Errorf("with the peer's clock %v ahead, the round trip is %v (known: %v)", peerAhead, trip, known)
		}
	}
}

func TestARoundTripNeedsTwoDelaysThatFit(t *testing.T) {
	usual := wire.DelayOf(stamp, stamp.Add(50*time.Millisecond))
	clockSetBack := wire.DelayOf(stamp, stamp.Add(-time.Second))
	for _, other := range []wire.Delay{0, clockSetBack} {
		if trip, known := wire.RoundTrip(usual, other); known {
			t.Errorf("the delay %d gave a round trip of %v", other, trip)
		}
	}
}
