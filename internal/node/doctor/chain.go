package doctor

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/splitkey/splitkey/internal/base/fanout"
	"github.com/splitkey/splitkey/internal/eth/beacon"
	"github.com/splitkey/splitkey/internal/eth/duty"
)

// reading is what one beacon node said.
type reading struct {
	name            string
	client          *beacon.Client
	chain           *duty.Chain
	slot            duty.Slot
	date            time.Time // its Date header; zero if it sent none
	untrusted       bool      // its URL turns its clock off
	health          beacon.Health
	asked, answered time.Time
	err             error
	noLiveness      bool // it refuses liveness requests
}

// readNode asks one beacon node alone, so that a spare node cannot hide that node's fault.
func (e *exam) readNode(ctx context.Context, url string) (r reading) {
	node, err := beacon.New(url)
	if err != nil {
		return reading{err: err}
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	node.Require(e.record.Network, e.record.ChainSpec())
	r.client = node
	r.name = node.Health()[0].Address
	if r.chain, r.err = node.Chain(ctx); r.err != nil {
		return r
	}
	r.asked = time.Now()
	clocks, err := node.ReadClocks(ctx)
	if r.answered, r.err = time.Now(), err; err == nil {
		r.health = node.Health()[0]
		for _, clock := range clocks { // there is none if the answer came from a cache
			r.date = clock.Date
			r.untrusted = clock.Untrusted
		}
		r.slot, _ = r.chain.SlotAt(r.answered)
		r.noLiveness = errors.Is(node.ProbeLiveness(ctx, r.chain.EpochOf(r.slot)), beacon.ErrNoLiveness)
	}
	return r
}

// beaconNodes returns the readings of those that are healthy.
func (e *exam) beaconNodes(ctx context.Context) (healthy []reading) {
	if len(e.Config.Beacon) == 0 {
		e.note(Failure, "Set beacon to a node's URL.", "none is named")
	}
	if e.record.ChainSpec().IsZero() {
		e.note(Failure, "Run `splitkey chain-spec confirm`.", "nobody has confirmed the chain spec to hold the nodes against")
		return nil
	}
	readings := make([]reading, len(e.Config.Beacon))
	fanout.Over(len(readings), len(readings), func(i int) { readings[i] = e.readNode(ctx, e.Config.Beacon[i]) })
	healthy = slices.DeleteFunc(slices.Clone(readings), func(r reading) bool { return r.err != nil })
	for _, r := range readings {
		switch {
		case errors.Is(r.err, beacon.ErrWrongNetwork):
			e.note(Failure, "Point beacon at a node of this operator's network.", "%v", r.err)
		case r.err != nil && len(healthy) > 0:
			e.note(Warning, "Mend or remove it. Another node serves meanwhile.", "%v", r.err)
		case r.err != nil:
			e.note(Failure, "Check the URL, that the node runs with its HTTP API on, and that it and its execution client are in sync.", "%v", r.err)
		default:
			e.judgeNode(r)
		}
	}
	e.liveness(healthy)
	return healthy
}

// liveness names the nodes that cannot serve a doppelganger check. That is a failure only while a key waits for one.
func (e *exam) liveness(healthy []reading) {
	const fix, found = "To run that check, " + beacon.LivenessAdvice + ".", "%s refuses liveness requests, which the doppelganger check of an imported key needs"
	answered := slices.ContainsFunc(healthy, func(r reading) bool { return !r.noLiveness })
	for _, r := range healthy {
		switch {
		case !r.noLiveness:
		case answered:
			e.note(Healthy, "", "%s refuses liveness requests. Another node answers them", r.name)
		case e.live != nil && e.live.DoppelgangerChecking > 0:
			e.note(Failure, fix, found+"; keys that wait for it: %d", r.name, e.live.DoppelgangerChecking)
		default:
			e.note(Warning, fix, found, r.name)
		}
	}
}

func (e *exam) judgeNode(r reading) {
	const forksAhead = 7 * 225 // a week of Ethereum's epochs
	epoch := r.chain.EpochOf(r.slot)
	if err := r.chain.CheckFork(epoch); err != nil {
		e.note(Failure, "Upgrade splitkey.", "%v", err)
	} else if err := r.chain.CheckFork(epoch + forksAhead); err != nil {
		e.note(Warning, "Upgrade splitkey before then.", "%v", err)
	} else if err := e.Config.SetDeadlines(r.chain); err != nil {
		e.note(Failure, "Lower that setting, or leave it out.", "%v", err)
	} else {
		e.note(Healthy, "", "%s is in sync at slot %d, and answered in %v", r.name, r.slot, r.answered.Sub(r.asked).Round(time.Millisecond/10))
	}
}

// clock checks our clock against the time service and the beacon nodes.
// A beacon node names the time only to the second. The running operator sees more, and the check of the signing has its word.
func (e *exam) clock(readings []reading) {
	const fix = "Run a time service such as chrony, and see that `chronyc tracking` shows a small offset."
	skew, before := e.Config.MaxClockSkew, len(e.findings)
	for _, r := range readings {
		switch {
		case r.untrusted:
		case r.health.DateCached:
			e.note(Warning, beacon.CachedDateCure, "%s %s", r.name, beacon.CachedDateCause)
		case r.health.DateReplaced:
			e.note(Warning, beacon.ReplacedDateCure, "%s %s", r.name, beacon.ReplacedDateCause)
		case r.date.IsZero():
			e.note(Warning, "Let the header through any proxy.", "%s sends no Date header, so it cannot check our clock", r.name)
		case beacon.ClockReading{Date: r.date}.Contradicts(r.asked, r.answered, 2*skew):
			e.note(Failure, fix+" Do the same on the node's machine. If you do not trust that node's clock, end its URL with "+beacon.ClockOffMark+".",
				"%s shows %s, and our clock %s", r.name, r.date.UTC().Format(time.DateTime), r.answered.UTC().Format(time.DateTime))
		}
	}
	switch {
	case len(readings) == 0:
		e.note(Warning, "Mend the beacon node, and ask again.", "no beacon node in sync is there to check it against")
	case len(e.findings) == before && (e.live == nil || !e.live.ClockWrong):
		e.note(Healthy, "", "it shows the same second as the beacon node")
	}
	if clockUnsynchronised() {
		e.note(Warning, fix, "the kernel says that no time service keeps it")
	}
}
