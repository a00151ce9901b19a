package engine

import (
	"log/slog"
	"time"

	"github.com/splitkey/splitkey/internal/core/wire"
	"github.com/splitkey/splitkey/internal/eth/duty"
)

const (
	// pauseLimit is how long past its wake-up a process may sleep before it counts as resumed from a snapshot.
	pauseLimit = time.Second
	// rereadEvery is how often an unsteady clock is read, so that the fence for its next jump is no later than it must be.
	rereadEvery = 400 * time.Millisecond
)

// clock is what we know of our own clock.
type clock struct {
	polls    map[[32]byte]*poll // by pool
	wrong    bool               // one pool's poll is against it, and none for it
	unsteady bool               // it has been set or been wrong before

	begun     duty.Slot     // the latest slot that the beacon node says has begun
	confirmed duty.Slot     // the latest one that it named while our clock was in it too
	askAfter  time.Duration // on the monotonic clock, before which the beacon node is not asked again
}

// poll is what one pool's peers think of our clock, by the seats that they share with us: Byzantine members can be most of our peers by head,
// but never more than a third by seats. That holds only of a pool that chooses its members well, so it must not speak for another.
type poll [opinions]int

func (p *poll) most(o opinion) bool { return 2*p[o] > p[unheard]+p[agrees]+p[disagrees] }

// opinion is how a peer's clock compares with ours.
type opinion uint8

const (
	unheard opinion = iota
	agrees
	disagrees
	opinions // how many there are
)

type peerClock struct {
	opinion opinion
	doubted bool      // its stamps look old, which a slow link would explain as well
	wasSet  bool      // its clock jumped since ours did, and has not agreed since
	probed  time.Time // the stamp on our last Probe
}

// jump returns how far the wall clock was set between two readings, and how much longer than expected passed between them.
// Each is zero if it is too little to matter. After either, another copy of us may have run in the gap.
func jump(before, after Instant, expected, maxSkew time.Duration) (set, overslept time.Duration) {
	elapsed := after.Mono - before.Mono
	if moved := after.Wall.Sub(before.Wall) - elapsed; moved.Abs() > maxSkew {
		set = moved
	}
	if late := elapsed - expected; late > pauseLimit {
		overslept = late
	}
	return set, overslept
}

// readClock takes a new reading, and treats a jump like a start.
func (e *Engine) readClock(now Instant) {
	set, overslept := jump(e.now, now, max(0, e.wake.Sub(e.now.Wall)), e.MaxSkew)
	e.now = now
	switch {
	case set != 0:
		e.notice(slog.LevelWarn, "the clock was moved by %v", set.Round(time.Millisecond))
		e.clock.unsteady = true
		e.probeAll(true)
		e.raiseFence(0)
		e.do(AskSlot{e.now.Mono})
	case overslept != 0:
		e.notice(slog.LevelWarn, "this process stood still for %v or more", overslept.Round(time.Millisecond))
		e.raiseFence(0)
	}
}

// hasBegun reports whether the beacon node has reached a slot, and asks it if we have not heard so. We neither vote nor
// promise on the word of clocks alone, since one bad time service moves ours and the peers' together.
// What we signed for a slot yet to come, no later fence would cover.
func (e *Engine) hasBegun(s duty.Slot) bool {
	if s <= e.clock.begun {
		return true
	}
	if e.now.Mono >= e.clock.askAfter {
		e.clock.askAfter = e.now.Mono + e.retryPause()
		e.do(AskSlot{e.now.Mono})
	}
	if e.working() {
		e.due(e.now.Wall.Add(e.clock.askAfter - e.now.Mono))
	}
	return false
}

// checkClockAgainstBeacon takes a slot that has surely begun, and reports whether our clock is in it.
// If our clock has not reached it, the fence rises to it.
func (e *Engine) checkClockAgainstBeacon(begun duty.Slot) bool {
	earliest, _ := e.Chain.SlotAt(e.now.Wall.Add(-e.MaxSkew))
	latest, _ := e.Chain.SlotAt(e.now.Wall.Add(e.MaxSkew))
	if begun > latest && begun > e.fence.slot {
		e.notice(slog.LevelWarn, "the beacon node is in slot %d, but our clock says %d: check both clocks", begun, latest)
		e.raiseFence(begun)
	}
	agrees := earliest <= begun && begun <= latest
	if agrees {
		e.clock.confirmed = max(e.clock.confirmed, begun)
	}
	return agrees
}

// onBeaconSlot is the only way for the beacon node to confirm a clock that went back. Its head would not do: that can lag.
func (e *Engine) onBeaconSlot(answer BeaconSlot) {
	e.clock.begun = answer.Slot - answer.Spread
	if e.checkClockAgainstBeacon(answer.Slot) {
		e.fence.raised.narrow(e.Chain, answer)
	}
	e.moveFenceBack()
	e.advanceAll()
	e.answerAll()
}

// compareClock learns from a frame's stamp. Delay only makes a stamp look older, so one from
// the future proves a disagreement, while one from the past takes a round trip to judge.
func (e *Engine) compareClock(p *peer, frame wire.Frame, stamp time.Time) {
	if _, asks := frame.(*wire.Ask); asks {
		return // it follows a jump of the peer's clock, of which the probe may have been lost
	}
	ahead := stamp.Sub(e.now.Wall)
	echo, _ := frame.(*wire.Echo)
	if probe, ok := frame.(*wire.Probe); ok && probe.ClockWasSet {
		p.clock.wasSet = true
	}
	switch {
	case ahead > e.MaxSkew:
		e.setOpinion(p, disagrees)
	case ahead >= -e.MaxSkew:
		e.setOpinion(p, agrees)
	case echo == nil || echo.Probed.UnixMilli() != p.clock.probed.UnixMilli():
		p.clock.doubted = true
	case stamp.Before(p.clock.probed.Add(-e.MaxSkew)):
		e.setOpinion(p, disagrees)
	default:
		e.setOpinion(p, agrees)
	}
}

func (e *Engine) setOpinion(p *peer, o opinion) {
	p.clock.doubted = false
	if o == agrees {
		p.clock.wasSet = false
	} else if p.clock.wasSet {
		o = unheard // it was the peer's clock that moved, not ours
	}
	if p.clock.opinion == o {
		return
	}
	for _, v := range p.shared {
		poll := e.clock.polls[v.Pool]
		poll[p.clock.opinion]--
		poll[o]++
	}
	p.clock.opinion = o
	e.judgeClock()
}

// judgeClock stops or resumes signing, as the polls say. It resumes behind a new fence, as after a start.
func (e *Engine) judgeClock() {
	c := &e.clock
	switch wrong := c.poolsWhereMost(disagrees) > 0 && c.poolsWhereMost(agrees) == 0; {
	case wrong && !c.wrong:
		c.wrong, c.unsteady = true, true
		e.notice(slog.LevelError, "signing has stopped: our clock is more than %v from most peers'. Check the time service; signing resumes by itself", e.MaxSkew)
	case !wrong && c.wrong:
		c.wrong = false
		e.notice(slog.LevelInfo, "our clock agrees with the peers' again")
		e.raiseFence(0)
	}
	e.moveFenceBack()
}

func (c *clock) poolsWhereMost(o opinion) (n int) {
	for _, p := range c.polls {
		if p.most(o) {
			n++
		}
	}
	return n
}

// agreed reports whether most peers of some pool agree with our clock. To need all would let one dead committee keep the fence up.
func (c *clock) agreed() bool { return c.poolsWhereMost(agrees) > 0 }

// retakePolls counts the present peers' opinions afresh.
func (e *Engine) retakePolls() {
	e.clock.polls = map[[32]byte]*poll{}
	for _, p := range e.peers {
		for _, v := range p.shared {
			if e.clock.polls[v.Pool] == nil {
				e.clock.polls[v.Pool] = new(poll)
			}
			e.clock.polls[v.Pool][p.clock.opinion]++
		}
	}
}

// probeAll forgets what peers thought of the clock that we had, and asks them all.
func (e *Engine) probeAll(clockWasSet bool) {
	e.clock.wrong = false
	for _, p := range e.peers {
		p.clock = peerClock{}
		e.probe(p, clockWasSet)
	}
	e.retakePolls()
}

// probeDoubted asks again where the answer is open or could change our mind.
func (e *Engine) probeDoubted() {
	undecided := !e.clock.agreed()
	for _, p := range e.peers {
		if p.clock.doubted || undecided && p.clock.opinion != agrees {
			e.probe(p, false)
		}
	}
}

func (e *Engine) probe(p *peer, clockWasSet bool) {
	if !p.clock.probed.Equal(e.now.Wall) {
		p.clock.doubted, p.clock.probed = false, e.now.Wall
		e.send(p.id, &wire.Probe{ClockWasSet: clockWasSet})
	}
}
