package tracker

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/splitkey/splitkey/internal/base/txmss"
	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/core/engine"
	"github.com/splitkey/splitkey/internal/core/signing"
	"github.com/splitkey/splitkey/internal/core/slashing"
	"github.com/splitkey/splitkey/internal/eth/beacon"
	"github.com/splitkey/splitkey/internal/eth/duty"
)

const longestDetail = 300

// entry is a duty trace, with our beacon node's answer and the verdict. An entry is not changed once judged.
type entry struct {
	engine.DutyTrace
	delivery
	self       cluster.OperatorID
	opens, due time.Duration
	forkErr    error // why nothing may be signed in the duty's epoch
	reason     Reason
}

// delivery is the beacon node's last answer to a whole signature.
type delivery struct {
	accepted time.Duration
	err      error
}

func (e *entry) missed() bool { return e.reason != "" }

func (e *entry) outcome() Outcome {
	switch {
	case e.missed():
		return Missed
	case e.Trace.Collecting:
		return Submitted
	}
	return Signed
}

// explain returns the reason for a miss, and the error behind it. Our own faults come first: they also spoil our view of the others.
func (e *entry) explain() (Reason, error) {
	f := e.Failure
	switch {
	case e.Done && e.Trace.Collecting && e.accepted == 0:
		return NotAccepted, e.err
	case e.Done:
		return "", nil
	case e.forkErr != nil:
		return UnknownFork, e.forkErr
	case f.ClockWrong:
		return ClockWrong, nil
	case f.Closed, errors.Is(f.Refusal, slashing.ErrClosed):
		return Starting, nil
	case errors.Is(f.Refusal, slashing.ErrAwaitingClocks):
		return Starting, f.Refusal
	case errors.Is(f.Refusal, slashing.ErrAwaitingPlan):
		return Fenced, f.Refusal
	case errors.Is(f.Refusal, slashing.ErrOffPlan):
		return OffPlan, nil
	case errors.Is(f.Refusal, slashing.ErrStore):
		return DiskFailed, f.Refusal
	case errors.Is(f.Refusal, signing.ErrBadShares):
		return BadShares, nil
	case errors.Is(f.Refusal, signing.ErrNoCoin):
		return e.whyNoCoin(), f.Refusal
	case errors.Is(f.Refusal, slashing.ErrNoLeaf):
		return NoLeaf, f.Refusal
	case errors.Is(cmp.Or(f.Refusal, f.Beacon), slashing.ErrNoIzarKey), errors.Is(f.Refusal, txmss.ErrOutsideLife):
		return NoIzarKey, cmp.Or(f.Refusal, f.Beacon)
	case f.Refusal != nil && !errors.Is(f.Refusal, slashing.ErrLate):
		return Refused, f.Refusal
	case !e.tookPart() && (f.NotBegun || e.Trace.Opened != 0 && e.Trace.Fetched == 0):
		return e.whyNoValue()
	case !e.tookPart():
		return TooLate, nil
	case e.Trace.Decided == 0:
		return e.whyUndecided()
	}
	return e.whyUnsigned(), nil
}

func (e *entry) whyUndecided() (Reason, error) {
	switch members := len(e.Trace.Members); {
	case e.alone():
		return CutOff, nil
	case e.count(Absent, Late) > cluster.Tolerated(members):
		return NoQuorum, nil
	case e.Trace.Fetched == 0 && e.Failure.Beacon != nil:
		return e.whyNoValue()
	}
	return NoAgreement, e.Failure.Misfit
}

// whyNoValue blames our beacon node, unless that only had no votes to add up. Any member's sum would have done then.
func (e *entry) whyNoValue() (Reason, error) {
	isSum := e.Duty.Kind == duty.KindAggregate || e.Duty.Kind == duty.KindContribution
	if isSum && beacon.LacksVotes(e.Failure.Beacon) {
		return NoVotes, e.Failure.Beacon
	}
	return BeaconNode, e.Failure.Beacon
}

func (e *entry) whyNoCoin() Reason {
	switch {
	case e.Trace.Decided > e.cutoff():
		return TooLate
	case e.alone():
		return CutOff
	}
	return NoQuorum
}

func (e *entry) whyUnsigned() Reason {
	switch {
	case e.Trace.Decided > e.cutoff():
		return TooLate
	case e.Released == 0 || e.Released > e.cutoff():
		return DiskSlow
	case e.alone():
		return CutOff
	case e.count(Absent) > cluster.Tolerated(len(e.Trace.Members)):
		return NoQuorum // a duty with no consensus counts as decided, however many members are away
	case len(e.Failure.Lacking) > cluster.Tolerated(len(e.Trace.Members)):
		return TooFewPartials
	}
	return TooLate
}

// cutoff is when the last quarter of a duty's time begins. An attester votes by half time, whether or not the block came.
func (e *entry) cutoff() time.Duration { return e.due - (e.due-e.opens)/4 }

// tookPart is false without a leaf or a key, since we then wait for nobody.
// It is also false for an attestation that we began only at its end, as when our node came back: the others spoke before that.
func (e *entry) tookPart() bool {
	if e.reason == NoLeaf || e.reason == NoIzarKey || e.attests() && e.Trace.Opened > e.cutoff() {
		return false
	}
	healthy := e.Failure == nil || !e.Failure.ClockWrong && !e.Failure.Closed
	return healthy && (e.Trace.Round != 0 || e.Trace.Decided != 0)
}

// alone reports whether we heard no other member.
func (e *entry) alone() bool { return e.count(Absent) == len(e.Trace.Members)-1 }

// awaitedPartials reports whether the others had to send us their partials, and had the time to.
// What our slashing rules have refused, theirs may have refused too.
func (e *entry) awaitedPartials() bool {
	if e.Failure != nil && errors.Is(e.Failure.Refusal, signing.ErrNoCoin) {
		return false // they may have had none either
	}
	return e.Trace.Collecting && e.Trace.Decided != 0 && e.Trace.Decided <= e.cutoff() && e.reason != Refused
}

func (e *entry) conduct(m engine.MemberTrace) Conduct {
	switch {
	case m.Lied:
		return Lying
	case m.ID == e.self || !e.tookPart() || e.Trace.Reused:
		return Unjudged
	case m.Heard == 0:
		return Absent
	case m.Heard > e.cutoff():
		return Late
	case e.awaitedPartials() && (m.Partial == 0 || e.Failure != nil && slices.Contains(e.Failure.Lacking, m.ID)):
		return Late
	}
	return Present
}

func (e *entry) count(conducts ...Conduct) (n int) {
	for _, m := range e.Trace.Members {
		if slices.Contains(conducts, e.conduct(m)) {
			n++
		}
	}
	return n
}

// ends returns when each phase ended, up to the first that did not. Others' votes and partials can
// carry a duty past a phase that we have not finished, which then ends with the next.
func (e *entry) ends() (ends [len(Phases)]time.Duration, finished int) {
	ends = [...]time.Duration{e.Trace.Opened, e.Trace.Fetched, e.Trace.Decided, e.Released, e.Combined, e.accepted}
	for i := len(ends) - 1; i >= 0; i-- {
		if finished > 0 {
			ends[i] = min(cmp.Or(ends[i], ends[i+1]), ends[i+1])
		} else if ends[i] != 0 {
			finished = i + 1
		}
	}
	return ends, finished
}

// eachPhase visits the phases that ended, and returns when the last one did.
func (e *entry) eachPhase(visit func(phase int, from, to time.Duration)) time.Duration {
	ends, finished := e.ends()
	at := e.opens
	for i, end := range ends[:finished] {
		visit(i, at, max(at, end))
		at = max(at, end)
	}
	return at
}

func (e *entry) view() Duty {
	d := Duty{
		Slot: e.Duty.Slot, Kind: e.Duty.Kind.String(), Validator: e.Duty.Validator,
		Outcome: e.outcome(), Reason: e.reason, DueMS: millis(e.due), Round: int(e.Trace.Round),
	}
	if e.Trace.Earnings.Source != "" {
		d.Payload = new(PayloadOf(e.Trace.Earnings))
	}
	if _, err := e.explain(); err != nil {
		d.Detail = fmt.Sprintf("%.*v", longestDetail, err)
	}
	at := e.eachPhase(func(i int, from, to time.Duration) {
		d.Steps = append(d.Steps, Step{Phase: Phases[i], FromMS: millis(from), ToMS: millis(to)})
	})
	if d.Outcome == Missed && len(d.Steps) < len(Phases) {
		d.Steps = append(d.Steps, Step{Phases[len(d.Steps)], millis(at), millis(max(at, e.due)), true})
	}
	for _, m := range e.Trace.Members {
		d.Members = append(d.Members, Member{m.ID, e.conduct(m), millis(m.Heard), millis(m.Partial)})
	}
	return d
}

func (e *entry) attests() bool { return e.Duty.Kind == duty.KindAttestation }

// millis rounds up, so that what happened at once is not taken for never.
func millis(d time.Duration) float64 {
	const grain = 100 * time.Microsecond
	return float64((d+grain-1)/grain) / 10
}

// Culprits returns the members that did a duty in one way.
func (d Duty) Culprits(c Conduct) (ids []cluster.OperatorID) {
	for _, m := range d.Members {
		if m.Conduct == c {
			ids = append(ids, m.ID)
		}
	}
	return ids
}
