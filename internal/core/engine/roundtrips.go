package engine

import (
	"slices"
	"time"

	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/core/wire"
)

// This file measures round trips, with no frame of its own.
//
// A frame's stamp shows how long the frame seems to have taken: its true time, plus the difference of the two clocks.
// Each message of consensus tells the committee how long its members' frames seemed to take to the message's sender.
// In the sum of the two directions the clocks' difference cancels, and what is left is a round trip.
// It includes the time that a frame waits for a busy engine. Only timers go by it, and safety needs no timer.

// keptTrips is how many round trips to a peer are remembered. Their median ignores one frame that was held up.
const keptTrips = 3

// tripMeter measures the round trip to one peer.
type tripMeter struct {
	inward wire.Delay      // of the peer's latest frame to us
	trips  []time.Duration // the latest ones, the oldest first
}

// note takes a frame that the peer stamped at sent, and that has come now.
func (m *tripMeter) note(frame wire.Frame, sent, now time.Time) {
	if _, isPiece := frame.(*wire.Piece); !isPiece { // a piece's time on the link is mostly that of its bytes
		m.inward = wire.DelayOf(sent, now)
	}
}

// closeLoop takes the peer's word on how long our frames seem to take.
func (m *tripMeter) closeLoop(outward wire.Delay) {
	trip, known := wire.RoundTrip(outward, m.inward)
	if !known {
		return
	}
	m.trips = append(m.trips, trip)
	m.trips = slices.Delete(m.trips, 0, max(0, len(m.trips)-keptTrips))
}

// roundTrip returns the median of the latest round trips, or zero if there has been none.
func (m *tripMeter) roundTrip() time.Duration {
	if len(m.trips) == 0 {
		return 0
	}
	return slices.Sorted(slices.Values(m.trips))[len(m.trips)/2]
}

// measureRoundTrip takes what a peer's message says about our frames.
func (e *Engine) measureRoundTrip(from *peer, m *wire.Consensus) {
	committee := e.Cluster.Committee(m.Instance.Committee)
	if committee != nil && len(m.Delays) == len(committee.Members) {
		from.meter.closeLoop(m.Delays[committee.Position(e.Self)])
	}
}

// tripMeters is a committee's meters, by the members' places. Our own place has nil.
type tripMeters []*tripMeter

func (e *Engine) tripMetersOf(c *cluster.Committee) tripMeters {
	meters := make(tripMeters, len(c.Members))
	for place, id := range c.Members {
		if p := e.peerByID[id]; p != nil {
			meters[place] = &p.meter
		}
	}
	return meters
}

// delays returns what we tell the committee about its members' frames.
func (meters tripMeters) delays() []wire.Delay {
	delays := make([]wire.Delay, len(meters))
	for place, m := range meters {
		if m != nil {
			delays[place] = m.inward
		}
	}
	return delays
}

// quorumTrip returns the round trip within which a quorum of the committee answers us, ourselves included.
// It is zero until a quorum has been measured.
//
// A member can lie about its own round trip. But f members cannot raise the result above an honest member's round trip,
// and cannot lower it under that of the (f+1)th nearest honest member.
func (in *instance) quorumTrip() time.Duration {
	trips := []time.Duration{0} // our own
	for _, m := range in.meters {
		if m != nil && len(m.trips) > 0 {
			trips = append(trips, m.roundTrip())
		}
	}
	quorum := in.committee.Threshold()
	if len(trips) < quorum {
		return 0
	}
	slices.Sort(trips)
	return trips[quorum-1]
}
