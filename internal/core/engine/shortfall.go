package engine

import (
	"time"

	"github.com/splitkey/splitkey/internal/core/qbft"
	"github.com/splitkey/splitkey/internal/core/wire"
)

// This file spares a committee on thin uplinks the wait for copies that cannot come. model/shortfall.pml checks the rule.
//
// A member whose uplink cannot bring its block body to f others by the last call declares a shortfall.
// If each of the first f+1 leaders does, their turns would run out, and the last of them would be trusted at the last call.
// So the members go to that leader at once. One honest leader among them that declares nothing keeps them all waiting.

// leastLoad is how many bytes a stream must have delivered, to show what limits it.
const leastLoad = 64 << 10

// load is what one stream's receipts show about our uplink.
type load struct {
	delivered int // bytes
	queued    int // of those, the ones that waited on their way

	// Sums over the pieces that waited: what all streams delivered during the piece's round trip, and that trip.
	carried int
	took    time.Duration
}

func (l *load) note(size int, waited time.Duration, carried int, trip time.Duration) {
	l.delivered += size
	if waited >= queueTarget/2 {
		l.queued += size
		l.carried += carried
		l.took += trip
	}
}

// full reports whether the stream's way has had no room to spare.
func (l *load) full() bool { return l.queued > leastWindow && 3*l.queued >= l.delivered }

func (b *bodySender) fullStreams() (full int) {
	for _, s := range b.streams {
		if s.load.full() {
			full++
		}
	}
	return full
}

// timeForCopies returns how long our uplink needs until so many members hold the block body, or 0 unless it has shown its limit.
// That takes f+1 full streams, since f members can feign a queue, and no stream that has room.
func (b *bodySender) timeForCopies(holders int) time.Duration {
	var perSecond float64
	for _, s := range b.streams {
		switch {
		case s.load.delivered < leastLoad:
		case s.load.full():
			perSecond = max(perSecond, float64(s.load.carried)/s.load.took.Seconds())
		default:
			return 0
		}
	}
	if b.fullStreams() <= b.committee.F() || perSecond == 0 {
		return 0
	}
	return time.Duration(float64(b.lacking(holders)) / perSecond * float64(time.Second))
}

// declareShortfall tells the members, once, that our copies will not be whole by the last call.
func (a *agreement) declareShortfall() {
	f := a.voters.F()
	needed := max(a.blockBody.sender.timeForCopies(f), a.blockBody.sender.timeForWindows(f))
	earliestCall, _ := a.pace.lastCalls() // liars that claim to be far can bring the last call forward
	if needed > 0 && !a.fellShort() && a.now.Wall.Add(needed).After(later(earliestCall, a.lastCall())) {
		a.blockBody.short = a.blockBody.short.with(a.committee.Position(a.self))
		a.broadcast(a.committee.Members, &wire.Shortfall{Instance: a.id})
		a.wakeAt(a.now.Wall) // for the round timer
	}
}

func (a *agreement) fellShort() bool { return a.blockBody.short.has(a.committee.Position(a.self)) }

// firstLeaders returns the leaders of so many rounds.
func (a *agreement) firstLeaders(rounds int) (leaders placeSet) {
	for round := range qbft.Round(rounds) {
		leaders = leaders.with(int(a.voters.Leader(round + 1)))
	}
	return leaders
}

// waitIsVain reports whether each of the first f+1 leaders has declared a shortfall, or has been silent since before the slot.
// It also wants a quorum's shortfalls, ours among them. A member that declares none waits for the last call,
// and follows only the votes of f+1 others.
func (a *agreement) waitIsVain() bool {
	alive := a.heardInSlot() | a.proposalTimer.heardEarly
	hopeful := a.firstLeaders(a.voters.F()+1) & alive &^ a.blockBody.short
	return a.fellShort() && hopeful == 0 && a.blockBody.short.size() >= a.voters.Quorum()
}

// turnIsVain reports whether we leave the present round at once, on the way to the (f+1)th leader.
func (a *agreement) turnIsVain() bool {
	return int(a.round()) <= a.voters.F() && a.waitIsVain() && !a.reached(a.lastCall()) && !a.consensus.Progress().Backed
}

// mayHaveComeEarly reports whether the present round is the (f+1)th, and shortfalls may have brought it about.
// Liars can declare theirs to some members only. That must not cost this leader the last call.
func (a *agreement) mayHaveComeEarly() bool {
	f := a.voters.F()
	return int(a.round()) == f+1 && a.blockBody.short.size() > f && a.blockBody.short.has(int(a.voters.Leader(a.round())))
}
