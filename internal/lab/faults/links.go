package faults

import (
	"slices"
	"sync"
	"time"

	"github.com/splitkey/splitkey/internal/base/p2p"
	"github.com/splitkey/splitkey/internal/lab/scenario"
)

const (
	// receiveWindow lets 10 MB/s over a link of 100 ms, and is all the memory that a flood can take.
	receiveWindow = 1 << 20
	// sendWindow is larger, since a sender cannot wait: beyond it, frames are dropped.
	sendWindow = 16 << 20
)

// Opener opens an operator's links, as p2p.Open does.
type Opener func(p2p.Config, p2p.Handler) (p2p.Links, error)

// Links puts the network's delays and the operator's faults between it and the links that open gives.
//
// The receiver adds the network's delay. An isolated or partitioned operator drops frames in both
// directions by itself, so its peers need know nothing.
func (t *Timetable) Links(open Opener) Opener {
	return func(cfg p2p.Config, handler p2p.Handler) (p2p.Links, error) {
		l := &links{Handler: handler, timetable: t, closed: make(chan struct{}), distant: t.Network.MaxRTTMS() > 0, slow: t.has(scenario.Slow)}
		newAlarm := newTimerAlarm
		if t.RealTime {
			newAlarm = newSystemAlarm
		}
		l.routes = map[p2p.ID]route{}
		l.in, l.out = newBundle(l.closed, newAlarm(l.closed)), newBundle(l.closed, newAlarm(l.closed))
		// The handler may be called before open returns, but cannot send before we do.
		var err error
		if l.Links, err = open(cfg, l); err != nil {
			close(l.closed)
			return nil, err
		}
		return l, nil
	}
}

// links stands between the real links and the real handler, and passes frames both ways.
type links struct {
	p2p.Links
	p2p.Handler
	timetable     *Timetable
	distant, slow bool
	in, out       *bundle
	closed        chan struct{}
	closeOnce     sync.Once

	mu     sync.Mutex
	routes map[p2p.ID]route
}

// route is both directions between us and one peer.
type route struct{ in, out *line }

func (l *links) route(peer p2p.ID) route {
	l.mu.Lock()
	defer l.mu.Unlock()
	r, known := l.routes[peer]
	if !known {
		r.in = l.in.newLine(receiveWindow, func(frame []byte, due time.Time) { l.arrive(peer, frame, due) })
		r.out = l.out.newLine(sendWindow, func(frame []byte, _ time.Time) { l.leave(peer, frame) })
		l.routes[peer] = r
	}
	return r
}

func (l *links) Frame(from p2p.ID, frame []byte) {
	if !l.distant {
		l.arrive(from, frame, time.Now())
		return
	}
	l.route(from).in.push(frame, l.timetable.Network.DrawOneWay(uint32(from), l.timetable.Operator))
}

// arrive tells a tap when the frame came off the link, which is long ago if this process was paused meanwhile.
func (l *links) arrive(from p2p.ID, frame []byte, at time.Time) {
	switch t, tapped := l.Handler.(tap); {
	case l.timetable.CutOff(uint32(from), scenario.DirectionIn):
	case tapped:
		t.frameAt(from, frame, at)
	default:
		l.Handler.Frame(from, frame)
	}
}

func (l *links) Send(to p2p.ID, frame []byte) {
	if l.slow {
		out := l.route(to).out
		if delay := l.timetable.Delay(scenario.Slow); delay > 0 || !out.idle() {
			out.offer(frame, delay)
			return
		}
	}
	l.leave(to, frame)
}

func (l *links) leave(to p2p.ID, frame []byte) {
	if !l.timetable.CutOff(uint32(to), scenario.DirectionOut) {
		l.Links.Send(to, frame)
	}
}

func (l *links) Close() error {
	l.closeOnce.Do(func() { close(l.closed) })
	return l.Links.Close()
}

// CutOff reports whether the traffic with a peer, in this direction, goes nowhere now.
func (t *Timetable) CutOff(peer uint32, direction string) bool {
	cuts := func(f scenario.Fault) bool { return f.CutsOff(peer, direction) || f.LosesPackets(peer, direction) }
	return slices.ContainsFunc(t.Active(scenario.Isolate, scenario.Partition, scenario.Cut, scenario.Flap), cuts)
}
