package p2p

import (
	"slices"
	"time"
)

const (
	// Time alone gives credit for one dial of each peer in so many times Config.Timeout, or in longestSpread.
	// Both ends dial, so a pool that starts at once has all its links in half of that.
	spreadTimeouts = 120
	longestSpread  = 4 * time.Minute
	// Time gives no credit beyond mostSaved. A start has firstCredit.
	mostSaved   = 16
	firstCredit = 1
	// A link that comes quickly earns quickCredit, or busyCredit while we are short of a processor.
	quickCredit = 2
	busyCredit  = 0.5
	// We count as short of one for so many times as long as we have waited for it.
	busyFactor = 200

	// So many redials may run without credit, since a silent peer costs little. For crowdedTimeouts after a handshake has
	// crawled it is crowdedWindow, and only those that are due.
	redialWindow    = 16
	crowdedWindow   = 2
	crowdedTimeouts = 10
	// redialLease is the longest that a redial keeps its place, in units of Config.Timeout.
	redialLease = 3
)

// pace is the dialler's congestion control. The dialler's mutex guards it.
//
// Credit comes slowly with time, and doubles with each round of quick handshakes. So on a quiet machine and a wide
// network all links come within seconds. A crowded pipe or processor makes handshakes slow, and the pace falls back to
// what time gives. No peer can bring it under that.
type pace struct {
	timeout time.Duration
	peers   int

	credit   float64 // due dials can leave it negative
	creditAt moment
	redials  []*ticket // those under way, oldest first

	spareFrom, rushUntil    moment // before those, only due dials begin
	busyUntil, crowdedUntil moment
}

// outcome is what a dial has shown of the way to our peers.
type outcome int

const (
	costNothing outcome = iota // it met a closed port, or was not made
	unanswered                 // which does not say whether the peer is dead, cut off or overloaded
	answered
	cameQuickly
	crawled // the peer answered, and the handshake took far longer than any distance explains
)

func newPace(timeout time.Duration) pace { return pace{timeout: timeout, credit: firstCredit} }

func (p *pace) setPeers(peers int, now moment) {
	p.accrue(now)
	if p.peers == 0 {
		p.spareFrom = now + p.timeout/8 // the duties may be known by then
	}
	p.peers = peers
}

// gap is the time that gives credit for one dial.
func (p *pace) gap() time.Duration {
	return min(spreadTimeouts*p.timeout, longestSpread) / time.Duration(max(p.peers, 1))
}

func (p *pace) accrue(now moment) {
	if p.credit < mostSaved {
		p.credit = min(p.credit+float64(now-p.creditAt)/float64(p.gap()), mostSaved)
	}
	p.creditAt = now
	for len(p.redials) > 0 && now-p.redials[0].beganAt >= redialLease*p.timeout {
		p.redials = slices.Delete(p.redials, 0, 1)
	}
}

// admit reports whether a dial may begin, and counts it if so.
func (p *pace) admit(t *ticket, now moment) bool {
	t.wasDue = t.dueAt <= now
	switch {
	case p.awaitsRush(t, now):
		return false
	case t.isRedial && len(p.redials) < p.window(now) && (t.wasDue || now >= max(p.busyUntil, p.crowdedUntil)):
	case p.credit >= 1 && (t.wasDue || now >= p.spareFrom):
		t.paid = true
	case t.wasDue && !t.isRedial:
		t.paid = p.credit > -float64(p.peers)/8 // so the others wait, but not for ever
	default:
		return false
	}
	if t.paid {
		p.credit--
	}
	if t.beganAt = now; t.isRedial {
		p.redials = append(p.redials, t)
	}
	return true
}

// awaitsRush lets a due dial wait too, if it will still have the least lead.
func (p *pace) awaitsRush(t *ticket, now moment) bool {
	return now < p.rushUntil && (now < t.dueAt || p.rushUntil <= t.lastAt)
}

func (p *pace) window(now moment) int {
	if now < p.crowdedUntil && p.peers > fewPeers {
		return crowdedWindow
	}
	return redialWindow
}

// untilRoom returns how soon time alone may let a dial begin that cannot now.
func (p *pace) untilRoom(now moment) time.Duration {
	pause := max(time.Duration((1-p.credit)*float64(p.gap())), p.spareFrom-now)
	if p.credit >= 1 { // then no dial waits for credit
		pause = max(pause, p.rushUntil-now)
	}
	if len(p.redials) > 0 {
		pause = min(pause, p.redials[0].beganAt+redialLease*p.timeout-now)
	}
	for _, calm := range []moment{max(p.busyUntil, p.crowdedUntil), p.rushUntil} {
		if now < calm {
			pause = min(pause, calm-now)
		}
	}
	return max(pause, beat)
}

func (p *pace) settle(t *ticket, how outcome, now moment) {
	p.accrue(now)
	p.redials = slices.DeleteFunc(p.redials, func(other *ticket) bool { return other == t })
	switch {
	case how == cameQuickly && now < p.busyUntil:
		p.credit += busyCredit
	case how == cameQuickly:
		p.credit += quickCredit
	case how == crawled:
		p.crowdedUntil = now + crowdedTimeouts*p.timeout
		p.credit = min(p.credit, p.credit/2)
	case t.paid && (how == costNothing || how == unanswered && t.failures == 0):
		p.credit++
	}
	p.credit = min(p.credit, float64(max(p.peers, mostSaved)))
}

// noteRush saves little credit, since all of it would be spent at once when the rush ends.
func (p *pace) noteRush(now moment, left time.Duration) {
	if p.rushUntil = now + left; left > 0 {
		p.credit = min(p.credit, mostSaved)
	}
}

func (p *pace) noteLateness(now moment, late time.Duration) {
	p.busyUntil = max(p.busyUntil, now+min(busyFactor*late, 2*p.timeout))
	p.credit = min(p.credit, p.credit/2)
}

// judgeLink says what a handshake shows that has brought a link. It takes four round trips, and its connection the first.
func judgeLink(connecting, whole, timeout time.Duration) outcome {
	switch {
	case whole <= min(5*connecting+timeout/20, timeout*3/4):
		return cameQuickly
	case whole > timeout:
		return crawled
	}
	return answered
}
