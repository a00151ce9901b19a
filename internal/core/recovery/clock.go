package recovery

import (
	"fmt"
	"slices"
	"time"
)

const (
	// stallLimit is how long past its wake-up a process may sleep before it counts as a resumed snapshot.
	stallLimit = time.Second
	// driftShare says how far the monotonic clock may run fast or slow: by one part in so many.
	driftShare = 2000
	// dateAge is how long a server that caches its Date header may keep it.
	dateAge = time.Second
	// cachedReadings is how many readings of such a server it takes to be fairly sure of a fresh header.
	cachedReadings = 16
	// burstLength is how long the nodes' clocks are read in quick succession. A Date header is sure to change within it.
	burstLength = 1250 * time.Millisecond
)

// Instant is a reading of both of the operator's own clocks. When they part, the wall clock was set.
type Instant struct {
	Wall time.Time
	Mono time.Duration // since any fixed moment, by a clock that is not slewed
}

// Reading is one beacon node's answer to the question of what time it is.
type Reading struct {
	Node            int           // its place among the operator's nodes
	Date            time.Time     // HTTP's Date header, which is cut to the second. Zero if the node sent none
	Asked, Answered time.Duration // on the monotonic clock
}

// Clock knows when the process last started, and what time it can truly be.
//
// The rules need two facts about time. Nothing is done in a slot more than one skew before that slot truly begins.
// And the start slot is no earlier than the slot that holds the true moment of the start, plus one skew.
// Together they give that no earlier image of the operator has acted after the start slot.
//
// There are two kinds of witness: the operator's wall clock, and the clock of each beacon node.
// It is enough that one witness is right, and it need not be known which. The wall clock is right if it is within one skew
// of true time. A node's clock is right if it has been within half a skew at each reading since the start.
//
//   - A slot has begun once every witness says so. A node may say so half a skew early.
//   - A start is placed by the latest witness: the wall clock plus two skews, or a node's clock plus one and a half.
//
// A node is a witness once it has answered since the start, and until it has been silent for 32 slots while another has not.
// A node that has answered only before the start can still show that our clock is behind.
// A node on the operator's own machine shares its wall clock, and so is no guard against it.
//
// The Beacon API has no clock: sync_distance is 0 on some clients whenever they are in sync, and a head can lag by any time.
// So a node's clock is read from HTTP's Date header. One reading leaves a second open. Further readings, joined by the
// monotonic clock, narrow that interval to about a tenth. Some servers keep a Date header for a second after they made it.
// Such a node looks up to a second behind until its headers contradict each other; after that its interval allows for the age.
//
// A snapshot may be resumed with both of our own clocks standing where they stood, and old readings would then agree with them.
// So a slot has begun only once a node has answered a question that was asked in that slot.
// That gives the snapshot away if the node that answers is right, and if the snapshot is at least three seconds old.
// A younger one shows only if the node's interval is narrow enough. Under two seconds, it mostly is not.
type Clock struct {
	maxSkew time.Duration
	now     Instant
	start   Instant

	nodes      []nodeClock   // those that have answered since the start
	lastAsked  time.Duration // when the latest of their readings was asked for
	burstUntil time.Duration
	leapt      []int       // the nodes whose leap of under a second has lately counted as a start
	former     []nodeClock // from before the start, of the nodes that have not answered since
}

// nodeClock says that at one moment of the monotonic clock, a node's clock showed a time between two others.
type nodeClock struct {
	node             int
	at               time.Duration
	earliest, latest time.Time
	borneOut         time.Time // the earliest time by the latest readings alone
	readings         int
	undated          bool // the node sends no Date header, so our own wall clock stands in
	caching          bool // the node has sent a stale Date header
}

// NewClock returns the clock of a process that starts now. Call it as soon as no other process of the operator can be running.
func NewClock(now Instant, maxSkew time.Duration) *Clock {
	return &Clock{maxSkew: maxSkew, now: now, start: now}
}

// Look takes a reading of our own clocks, which was due at most expected after the last one.
// If the reading counts as a start, Look says why.
func (c *Clock) Look(now Instant, expected time.Duration) (cause string) {
	elapsed := now.Mono - c.now.Mono
	moved := now.Wall.Sub(c.now.Wall) - elapsed
	c.now = now
	switch {
	case moved.Abs() > c.maxSkew:
		cause = fmt.Sprintf("the clock was moved by %v", moved.Round(time.Millisecond))
	case elapsed-expected > stallLimit:
		cause = fmt.Sprintf("this process stood still for %v or more", (elapsed - expected).Round(time.Millisecond))
	default:
		return ""
	}
	c.Restart()
	return cause
}

// Now returns the last reading.
func (c *Clock) Now() Instant { return c.now }

// MaxSkew returns how far a healthy operator's wall clock may be from true time.
func (c *Clock) MaxSkew() time.Duration { return c.maxSkew }

// Restart says that another process of this operator may have run until the last Look.
// The monotonic clock may have stood still, so of the nodes' intervals only the earliest times remain true.
func (c *Clock) Restart() {
	c.former = append(c.former, slices.DeleteFunc(c.nodes, func(n nodeClock) bool { return n.undated })...)
	c.start, c.nodes = c.now, nil
}

// asOf carries the interval to another moment, and widens it by the drift that the monotonic clock may have had.
func (n nodeClock) asOf(mono time.Duration) nodeClock {
	elapsed := mono - n.at
	drift := elapsed.Abs() / driftShare
	n.at, n.earliest, n.latest = mono, n.earliest.Add(elapsed-drift), n.latest.Add(elapsed+drift)
	n.borneOut = n.borneOut.Add(elapsed - drift)
	return n
}

func (n nodeClock) width() time.Duration { return n.latest.Sub(n.earliest) }

// hear narrows a node's interval by a reading. A reading that contradicts the interval replaces it.
// If the node's clock has leapt ahead of the monotonic clock, that is a start, and hear says so.
func (c *Clock) hear(r Reading) (cause string) {
	i := slices.IndexFunc(c.nodes, func(n nodeClock) bool { return n.node == r.Node })
	if r.Asked < c.start.Mono || i >= 0 && r.Answered <= c.nodes[i].at {
		return "" // the answer may be from before a snapshot was taken, or we have had it
	}
	c.lastAsked = max(c.lastAsked, r.Asked)
	if i < 0 {
		c.former = slices.DeleteFunc(c.former, func(n nodeClock) bool { return n.node == r.Node })
		c.nodes, c.burstUntil = append(c.nodes, c.intervalOf(r, false)), c.now.Mono+burstLength
		return ""
	}
	heard := c.intervalOf(r, c.nodes[i].caching)
	known := c.nodes[i].asOf(heard.at)
	leap, fall := heard.earliest.Sub(known.latest), known.earliest.Sub(heard.latest)
	switch gap := max(leap, fall); {
	case heard.undated || known.undated:
		c.nodes[i] = heard
		return ""
	case !known.caching && leap > c.maxSkew && leap <= dateAge && !slices.Contains(c.leapt, r.Node):
		// A cached header looks the same as a snapshot that was away for a second or two. The first time, we assume the snapshot.
		c.leapt = append(c.leapt, r.Node)
		return c.restartAtLeap(i, heard, leap)
	case !known.caching && gap > 0 && gap <= dateAge:
		heard = c.intervalOf(r, true)
	case leap > c.maxSkew:
		return c.restartAtLeap(i, heard, leap)
	case known.caching && fall > -dateAge && known.earliest.Sub(c.now.Wall) > 2*c.maxSkew:
		// This node stops all signing, so any sign that its clock was put back is taken up.
	case gap <= 0:
		if c.nodes[i] = known.narrowedBy(heard); !known.caching && known.readings >= cachedReadings {
			c.leapt = slices.DeleteFunc(c.leapt, func(node int) bool { return node == r.Node }) // so the leap was no cache
		}
		return ""
	}
	c.nodes[i], c.burstUntil = heard, c.now.Mono+burstLength
	return ""
}

func (c *Clock) restartAtLeap(i int, heard nodeClock, leap time.Duration) (cause string) {
	c.nodes[i] = heard // its earliest time outlasts the start
	c.Restart()
	return fmt.Sprintf("a beacon node's clock leapt ahead by %v", leap.Round(time.Millisecond))
}

// narrowedBy joins two intervals of the same moment. A small step back of a caching node's clock contradicts no reading.
// So such a node's earliest time rests only on its last few readings.
func (n nodeClock) narrowedBy(heard nodeClock) nodeClock {
	n.earliest, n.latest = later(n.earliest, heard.earliest), earlier(n.latest, heard.latest)
	n.borneOut = later(n.borneOut, heard.earliest)
	if n.readings++; n.caching && n.readings%cachedReadings == 0 {
		n.earliest, n.borneOut = n.borneOut, heard.earliest
	}
	return n
}

// intervalOf returns what one reading says by itself.
func (c *Clock) intervalOf(r Reading, caching bool) nodeClock {
	if r.Date.IsZero() {
		return nodeClock{node: r.Node, at: c.now.Mono, earliest: c.now.Wall, latest: c.now.Wall, undated: true}
	}
	took := r.Answered - r.Asked
	width := time.Second + took + took/driftShare
	if caching {
		width += dateAge
	}
	return nodeClock{node: r.Node, at: r.Answered, earliest: r.Date, latest: r.Date.Add(width), caching: caching}
}

// forgetSilent drops the nodes that have not answered for a time in which another one has.
func (c *Clock) forgetSilent(limit time.Duration) {
	newest := c.lastHeard()
	silent := func(n nodeClock) bool { return newest-n.at > limit }
	c.nodes, c.former = slices.DeleteFunc(c.nodes, silent), slices.DeleteFunc(c.former, silent)
}

func (c *Clock) lastHeard() (mono time.Duration) {
	for _, n := range c.nodes {
		mono = max(mono, n.at)
	}
	return mono
}

// widest returns the interval that says least, as of now.
func (c *Clock) widest() (widest nodeClock) {
	for _, n := range c.nodes {
		if n = n.asOf(c.now.Mono); n.width() >= widest.width() {
			widest = n
		}
	}
	return widest
}

func (c *Clock) burstPause() time.Duration { return max(c.maxSkew/4, 25*time.Millisecond) }

// narrowing reports whether a burst of readings is under way, and still has something to gain.
func (c *Clock) narrowing() bool {
	return c.now.Mono < c.burstUntil && c.widest().width() > c.maxSkew/2
}

// offset returns how far our wall clock is surely ahead of a node's, or behind it, for the node that differs most.
func (c *Clock) offset() (worst time.Duration) {
	for _, n := range c.nodes {
		n = n.asOf(c.now.Mono)
		if offset := max(0, c.now.Wall.Sub(n.latest)) + min(0, c.now.Wall.Sub(n.earliest)); offset.Abs() > worst.Abs() {
			worst = offset
		}
	}
	for _, n := range c.former {
		if behind := n.asOf(c.now.Mono).earliest.Sub(c.now.Wall); behind > worst.Abs() {
			worst = -behind
		}
	}
	return worst
}

// startTime returns the latest slot start that an earlier image can have taken for begun.
// It also returns how early further readings could still put that time.
func (c *Clock) startTime() (latest, earliest time.Time) {
	latest = c.start.Wall.Add(2 * c.maxSkew)
	earliest = latest
	for _, n := range c.nodes {
		n = n.asOf(c.start.Mono)
		latest, earliest = later(latest, n.latest.Add(c.maxSkew*3/2)), later(earliest, n.earliest.Add(c.maxSkew*3/2))
	}
	return latest, earliest
}

// Lead returns how far our wall clock may be ahead of a node's, up to one skew. It is negative if ours is surely behind them all.
func (c *Clock) Lead() time.Duration {
	if len(c.nodes) == 0 {
		return 0
	}
	lead := -c.maxSkew
	for _, n := range c.nodes {
		lead = max(lead, c.now.Wall.Sub(n.asOf(c.now.Mono).earliest))
	}
	return min(lead, c.maxSkew)
}

// reached returns the latest time that every witness has reached. There must be a node.
func (c *Clock) reached() time.Time {
	reached := c.now.Wall
	for _, n := range c.nodes {
		reached = earlier(reached, n.asOf(c.now.Mono).earliest.Add(c.maxSkew/2))
	}
	return reached
}

func later(a, b time.Time) time.Time {
	if a.After(b) {
		return a
	}
	return b
}

func earlier(a, b time.Time) time.Time {
	if a.Before(b) {
		return a
	}
	return b
}
