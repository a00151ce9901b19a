package instance

import (
	"cmp"
	"slices"
	"time"

	"github.com/splitkey/splitkey/internal/core/wire"
	"github.com/splitkey/splitkey/internal/eth/duty"
)

// This file measures round trips, with no frame of its own.
//
// A frame's stamp shows how long the frame seems to have taken: its true time, plus the difference of the two clocks.
// Each message of consensus tells the committee how long its members' frames seemed to take to the message's sender.
// In the sum of the two directions the clocks' difference cancels, and what is left is a round trip.
// It includes the time that a frame waits for a busy engine. Only timers go by it, and safety needs no timer.

// Meter measures the round trip to one peer.
type Meter struct {
	inward wire.Delay // of the peer's latest frame to us
	// nearest is twice the shortest time that a frame of the peer has lately seemed to take, or zero if none has come.
	nearest time.Duration
	queued  time.Duration // how much longer than that shortest time its latest frame took

	// The latest three round trips, the newest last. Their median ignores one frame that was held up.
	trips    [3]time.Duration
	measured bool

	lastFrame time.Time // when the peer's latest frame came
}

func (m *Meter) note(frame wire.Frame, sent, now time.Time) {
	m.lastFrame = now
	if _, isPiece := frame.(*wire.Piece); !isPiece { // a piece's time on the link is mostly that of its bytes
		m.inward = wire.DelayOf(sent, now)
		seeming := 2 * min(max(now.Sub(sent), time.Millisecond), time.Minute)
		m.nearest = min(seeming, cmp.Or(m.nearest*9/8, seeming))
		m.queued = (seeming - m.nearest) / 2
	}
}

// Inward returns how long the peer's latest frame seemed to take.
func (m *Meter) Inward() wire.Delay { return m.inward }

// CloseLoop takes the peer's word on how long our frames seem to take.
func (m *Meter) CloseLoop(outward wire.Delay) {
	trip, known := wire.RoundTrip(outward, m.inward)
	if !known {
		return
	}
	if !m.measured {
		m.measured = true
		m.trips = [3]time.Duration{trip, trip, trip}
	}
	m.trips = [3]time.Duration{m.trips[1], m.trips[2], trip}
}

// roundTrip returns the median of the latest round trips, or zero if there has been none.
func (m *Meter) roundTrip() time.Duration {
	sorted := m.trips
	slices.Sort(sorted[:])
	return sorted[1]
}

// Meters is a committee's meters, by the members' places. Our own place has nil.
type Meters []*Meter

// Delays returns what we tell the committee about its members' frames.
func (meters Meters) Delays() []wire.Delay {
	delays := make([]wire.Delay, len(meters))
	for place, m := range meters {
		if m != nil {
			delays[place] = m.inward
		}
	}
	return delays
}

// QuorumTrip returns the round trip within which a quorum of the committee answers us, ourselves included.
// It is zero until a quorum has been measured.
//
// A member can lie about its own round trip. But f members cannot raise the result above an honest member's round trip,
// and cannot lower it under that of the (f+1)th nearest honest member.
func (in *Instance) QuorumTrip() time.Duration { return in.ofQuorum((*Meter).roundTrip) }

// QuorumWay returns how long a quorum's frames take to come. That is over half of QuorumTrip, and up to all of it, if the
// others' uplinks are slower than ours, or their clocks are behind.
func (in *Instance) QuorumWay() time.Duration {
	return min(in.ofQuorum((*Meter).NearestWay), in.QuorumTrip())
}

func (in *Instance) ofQuorum(measure func(*Meter) time.Duration) time.Duration {
	trips := make([]time.Duration, 1, 16) // the first is our own
	for place, m := range in.Meters {
		if m != nil && m.measured && !in.Dead.Has(place) {
			trips = append(trips, measure(m))
		}
	}
	quorum := in.Committee.Threshold()
	if len(trips) < quorum {
		return 0
	}
	slices.Sort(trips)
	return trips[quorum-1]
}

// distance returns about the round trip with no queue. Until one is measured, it takes the peer's clock to be right.
func (m *Meter) distance() time.Duration {
	if !m.measured {
		return m.nearest
	}
	return slices.Min(m.trips[:])
}

// ClockLag returns about how far a member's clock is behind ours. Until its round trip is measured, a quorum's stands in.
func (in *Instance) ClockLag(m *Meter) time.Duration {
	switch {
	case m == nil || m.nearest == 0:
		return 0
	case m.measured:
		return (m.nearest - m.distance()) / 2
	}
	return (m.nearest - cmp.Or(in.QuorumTrip(), m.nearest)) / 2
}

// LongestTrip returns the longest of the latest round trips. With none, it takes the peer's clock to be right.
func (m *Meter) LongestTrip() time.Duration {
	seeming, _ := wire.RoundTrip(m.inward, m.inward)
	return cmp.Or(slices.Max(m.trips[:]), seeming)
}

// Span returns the distance of the farthest member. A liar can raise it, so it only decides whether to spend work for time.
func (in *Instance) Span() (trip time.Duration) {
	for _, m := range in.Meters {
		if m != nil {
			trip = max(trip, m.distance())
		}
	}
	return trip
}

// Queueing returns the longest that a member's latest frame has waited on its way, as it does at a busy machine.
// A liar can raise it, as it can Span.
func (in *Instance) Queueing() (wait time.Duration) {
	for _, m := range in.Meters {
		if m != nil {
			wait = max(wait, m.queued)
		}
	}
	return wait
}

// IsFar reports whether the committee's hops count for more than the work that a wait would save.
func (in *Instance) IsFar() bool { return in.Span() >= in.Chain.Span(duty.Grace) }

// SeemsNear is the opposite of IsFar, but takes a member that we have never heard to be as far as our peers usually are.
// An operator with hundreds of peers meets each only now and then.
func (in *Instance) SeemsNear() bool {
	unheard := slices.ContainsFunc(in.Meters, func(m *Meter) bool { return m != nil && m.nearest == 0 })
	return !in.IsFar() && (!unheard || in.nearness > (farGraces-1)*in.Chain.Span(duty.Grace))
}

// farGraces is where a peer's distance stops counting, so that one with a wrong clock counts for little.
const farGraces = 4

// Measure takes a frame that a peer stamped at sent, and that has come now.
func (s *Stepper) Measure(peer *Meter, frame wire.Frame, sent time.Time) {
	peer.note(frame, sent, s.Now.Wall)
	s.nearness += (max(0, farGraces*s.Chain.Span(duty.Grace)-peer.distance()) - s.nearness) / 64
}

// FarTrip returns the round trip to the farthest member, whom a quorum needs if the near ones are the faulty ones.
// It also differs less between the members than quorumTrip does. Slow liars can only double that.
func (in *Instance) FarTrip() (trip time.Duration) {
	for _, m := range in.Meters {
		if m != nil && m.measured {
			trip = max(trip, m.roundTrip())
		}
	}
	return min(trip, 2*in.QuorumTrip())
}

// TripTo returns the round trip to a leader, or to a quorum if that is longer.
// Near liars can make a round get underway here while the leader has yet to hear the reports that it needs.
func (in *Instance) TripTo(place int) time.Duration {
	if in.Meters[place] == nil {
		return in.QuorumTrip()
	}
	return max(in.QuorumTrip(), min(in.Meters[place].roundTrip(), in.FarTrip()))
}

// MeasuredTrip returns the round trip to another member, or zero. That member can lie about it.
func (in *Instance) MeasuredTrip(place int) time.Duration {
	if in.Meters[place] == nil {
		return 0
	}
	return in.Meters[place].roundTrip()
}

// NearestWay returns the shortest time that a frame of the peer has lately seemed to take.
func (m *Meter) NearestWay() time.Duration { return m.nearest / 2 }

// SilentSince reports whether no frame of the peer has come from a moment on.
func (m *Meter) SilentSince(moment time.Time) bool { return m.lastFrame.Before(moment) }
