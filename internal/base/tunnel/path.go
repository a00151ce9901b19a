package tunnel

import (
	"math/rand/v2"
	"slices"
	"time"
)

const (
	// byteTime is what we guess that a byte delays the next: that of a home uplink of 16 Mbit/s.
	// The guess only decides how soon long segments spill over to the next forwarder.
	byteTime = 500 * time.Nanosecond
	// slack is for a busy processor at any of the three machines on a path.
	slack = 60 * time.Millisecond
	// distrustTime is how long a forwarder that has dropped a packet comes after the others, however near it is.
	distrustTime = time.Minute
)

// path is what one tunnel has learnt of one forwarder. All of it comes from authenticated acknowledgements of real
// segments, so a forwarder can look good only by delivering them.
type path struct {
	forwarder  Key
	roundTrip  time.Duration // a guess until measured is set
	longest    time.Duration // the most that roundTrip can be
	measured   bool
	bias       float64 // so that the tunnels do not all choose the same of several near forwarders
	unanswered []sentCopy
	bytes      int // of the unanswered copies
	answeredAt time.Time
	droppedAt  time.Time // when an answer last showed that earlier copies were lost
}

// sentCopy is one transmission of a segment. A forwarder keeps the order of the copies.
type sentCopy struct {
	number uint64
	size   int
	at     time.Time
}

func newPath(forwarder Key, timeout time.Duration) *path {
	return &path{forwarder: forwarder, roundTrip: timeout / 2, longest: 4 * timeout, bias: 1 + rand.Float64()/4}
}

func (p *path) noteSent(s *segment, now time.Time) {
	if len(p.unanswered) == 2*sendWindow {
		p.forget(1)
	}
	p.unanswered = append(p.unanswered, sentCopy{number: s.number, size: len(s.packet), at: now})
	p.bytes += len(s.packet)
}

// noteAnswer reports false unless a copy of the segment awaited an answer on this path.
func (p *path) noteAnswer(number uint64, now time.Time) bool {
	at := slices.IndexFunc(p.unanswered, func(sent sentCopy) bool { return sent.number == number })
	if at < 0 {
		return false
	}
	sample := min(now.Sub(p.unanswered[at].at), p.longest)
	if p.measured {
		p.roundTrip += (sample - p.roundTrip) / 2
	} else {
		p.roundTrip = sample
	}
	p.measured = true
	p.answeredAt = now
	p.forget(at + 1)
	if at > 0 {
		p.droppedAt = now // an honest forwarder drops a copy only when a line breaks
	}
	return true
}

func (p *path) forget(count int) {
	for _, sent := range p.unanswered[:count] {
		p.bytes -= sent.size
	}
	p.unanswered = p.unanswered[count:]
	if len(p.unanswered) == 0 {
		p.unanswered = nil
	}
}

// penalise makes a path look slower, because it has lost a segment. A nil path is ignored.
func (p *path) penalise() {
	if p != nil {
		p.roundTrip = min(p.roundTrip+p.patience(), p.longest)
	}
}

// patience is how long an answer may take.
func (p *path) patience() time.Duration { return p.roundTrip*3/2 + slack }

// stalledFor is how long the path has owed an answer, and given none.
func (p *path) stalledFor(now time.Time) time.Duration {
	if len(p.unanswered) == 0 {
		return 0
	}
	return now.Sub(later(p.unanswered[0].at, p.answeredAt))
}

func (p *path) works(now time.Time) bool { return p.measured && p.stalledFor(now) < p.patience() }

// cost is how long we expect the answer to one more segment to take.
func (p *path) cost(now time.Time) time.Duration {
	expected := p.roundTrip
	if now.Sub(p.droppedAt) < distrustTime {
		expected += p.longest / 2
	}
	if stalled := p.stalledFor(now); stalled > p.patience() {
		expected = p.longest + stalled
	}
	return time.Duration(float64(expected)*p.bias) + time.Duration(p.bytes)*byteTime
}
