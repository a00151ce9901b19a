// Package signing turns a task's message into its validators' signatures. It is a pure machine.
//
// A [Machine] says what to ask the signer for, releases our partials, and collects the members'. Each of the two schemes
// has its own frames, state and timers: threshold BLS in bls.go, and leanXMSS in leafcoins.go and leafpartials.go.
// Whether a partial may be made is for package slashing to say.
package signing

import (
	"errors"
	"slices"

	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/core/instance"
	"github.com/splitkey/splitkey/internal/core/slashing"
	"github.com/splitkey/splitkey/internal/core/wire"
	"github.com/splitkey/splitkey/internal/eth/duty"
)

// ErrBadShares says that good partials gave a false signature.
var ErrBadShares = errors.New("the shares do not add up to the validator's key")

// ErrNoCoin says that the signer was never asked for a leanXMSS partial.
var ErrNoCoin = errors.New("too few members offered a leaf in time; one that has just started has none for a block")

// Task is what a signing needs of its task.
type Task interface {
	// VotedFor returns the message that the undecided task has last voted for, or nil.
	VotedFor() duty.Message
	// Concurs reports whether another member is likely to give its partial.
	Concurs(cluster.OperatorID) bool
	// MayBegin reports whether we may take part with no answer of our own node.
	MayBegin() bool
	// HoldsFrames reports whether frames wait for the task, and DeliverHeld offers it the wanted ones again.
	HoldsFrames() bool
	DeliverHeld(wanted func(wire.TaskFrame) bool)
	// Use takes a validator's whole signature. Its Value is nil.
	Use(duty.Signed)
}

// scheme is the part of a signing that depends on the kind of signature.
// The signer, the choice of collectors and the submission are the same for all.
type scheme interface {
	// prepare and begin are Machine.Prepare and Machine.Begin.
	prepare() (newMessage bool)
	begin()
	// request returns what to ask the signer for a set's partial, once that is known.
	request(*partialSet, duty.Duty) (_ slashing.SignRequest, ready bool)
	// refused hears that the signer will not make a partial for now.
	refused()
	// release sends the partials that the signer has made, and collects them too.
	release([]*slashing.SignResult)
	// receive is Machine.Receive. It drops another scheme's frames: either of us may be behind on a fork.
	receive(cluster.OperatorID, wire.SigningFrame) (taken bool)
	// keepTime ends the waits that are over.
	keepTime()
	// failure returns why an incomplete set has no partial of ours, if anything says so, and whose partials it lacks.
	failure(*partialSet) (lacking []cluster.OperatorID, refusal error)
}

// role is our part in collecting an instance's partials.
type role uint8

const (
	bystander role = iota
	collector
	spare // we stand in for a collector that seems faulty
)

// Machine has one task's message signed for each of its validators: our partials first, and then the whole signatures.
type Machine struct {
	*instance.Instance
	desk   *Desk
	task   Task
	scheme scheme

	role        role
	spareCalled bool

	sets      map[duty.ValidatorIndex]*partialSet
	early     []slashing.SignRequest // to be made again once we may ask the signer
	unplanned []slashing.SignRequest // to be made again once a plan allows them
	releasing []*slashing.SignResult // taken, and not yet sent
}

// New returns a task's signing, by the scheme of its slot's fork.
func New(in *instance.Instance, desk *Desk, task Task) *Machine {
	m := &Machine{Instance: in, desk: desk, task: task, sets: map[duty.ValidatorIndex]*partialSet{}}
	if slices.Contains(Collectors(in.Committee, in.ID), in.Self) {
		m.role, in.Trace.Collecting = collector, true
	}
	if in.Chain.RulesAt(in.ID.Slot).HashBased {
		m.scheme = newLeafScheme(m)
	} else {
		m.scheme = &blsScheme{Machine: m}
	}
	return m
}

// Collectors returns the members that combine the partials of an instance.
// As a rule there are f+1: at least one of them is healthy, and one is enough to submit the signature.
// For a kind that needs no agreement, such as a RANDAO reveal, every member collects.
// Each member needs that signature for a further duty, or for its own beacon node.
// For a kind with a block body every member collects too, since any one of them may be the only healthy holder of the block body.
func Collectors(c *cluster.Committee, id wire.Instance) []cluster.OperatorID {
	if !id.Kind.Agreed() || id.Kind.HasBody() {
		return c.Members
	}
	return instance.InTurn(c, id, c.F()+1)
}

// recipients returns who gets our partials: the collectors and, if we are one or have called the spare, the next member too.
// That makes f+1 other members, so a healthy member sees every partial that we release.
// Two conflicting partials therefore never go unseen.
func (m *Machine) recipients() []cluster.OperatorID {
	to := Collectors(m.Committee, m.ID)
	if (m.role != bystander || m.spareCalled) && len(to) < len(m.Committee.Members) {
		return instance.InTurn(m.Committee, m.ID, len(to)+1)
	}
	return to
}

// Prepare does what can be done before the signer is asked, even before the task has its message.
// It reports whether it has begun to do so for a message that is new to it.
func (m *Machine) Prepare() (newMessage bool) { return m.scheme.prepare() }

// Begin is called once the task has its message, and before Requests.
func (m *Machine) Begin() {
	if !m.HasBegun() {
		m.scheme.begin()
	}
}

// HasBegun reports whether Requests has been called for the task's message. Until then, partials must be held.
func (m *Machine) HasBegun() bool { return len(m.sets) > 0 }

// Restart drops all that was done for the task's former message, which must be one that cannot be slashed.
func (m *Machine) Restart() {
	m.early, m.unplanned, m.scheme = nil, nil, &blsScheme{Machine: m}
	clear(m.sets)
}

// Requests returns what the signer has yet to be asked for. The caller asks it, or else calls PutOff.
func (m *Machine) Requests() []slashing.SignRequest {
	requests := m.early
	m.early = nil
	requests = append(requests, m.takeNewlyPlanned()...)
	var fresh []partialSet
	if len(m.sets) == 0 {
		fresh, requests = make([]partialSet, 0, len(m.Duties)), slices.Grow(requests, len(m.Duties))
	}
	for _, d := range m.Duties {
		set := m.sets[d.Validator]
		if set == nil {
			fresh = append(fresh[len(fresh):], partialSet{duty: d, validator: m.desk.validatorOf(d), message: m.Message})
			set = &fresh[0]
			m.sets[d.Validator] = set
			m.reuseRegistration(set)
		}
		if !set.requestedAt.IsZero() || !m.needsOurPartial(set) {
			continue
		}
		if request, ready := m.scheme.request(set, d); ready {
			set.requestedAt = m.Now.Wall
			requests = append(requests, request)
		}
	}
	return requests
}

// Slack returns f, less the members that are suspects, or have sent nothing since the duty opened.
func (m *Machine) Slack() int {
	slack := m.Committee.F()
	for place, id := range m.Committee.Members {
		if meter := m.Meters[place]; meter != nil && (m.ID.Slot < m.desk.suspectUntil[id] || meter.SilentSince(m.Pace.Opens)) {
			slack--
		}
	}
	return slack
}

// PutOff keeps requests for the next call of Requests.
func (m *Machine) PutOff(requests ...slashing.SignRequest) { m.early = append(m.early, requests...) }

// takeNewlyPlanned returns the requests that the signer refused for want of a plan, and that a plan now allows.
// A member can decide a moment before it writes or adopts the plan.
//
// A request is repeated only once. The signer takes up a new generation at once, and the engine when the slot ends.
// Until then the signer can refuse, for the new generation, what the old generation's plan allows.
func (m *Machine) takeNewlyPlanned() (allowed []slashing.SignRequest) {
	var waiting []slashing.SignRequest
	for _, r := range m.unplanned {
		set := m.sets[r.Duty.Validator]
		if m.desk.guard.Allows(set.validator, r.Duty.Slot, r.Message) != nil {
			waiting = append(waiting, r)
			continue
		}
		set.err = nil
		set.replanned = true
		allowed = append(allowed, r)
	}
	m.unplanned = waiting
	return allowed
}

// Next is what the task must do about one of the signer's answers.
type Next uint8

const (
	// Nothing more can come of that answer.
	Nothing Next = iota
	// AskAgain says that Requests may have something new.
	AskAgain
	// Release says that the task has its first partial to send: call Desk.Release once all answers are taken.
	Release
)

// Take takes one of the signer's answers. inSlot reports whether our own clock has reached the slot.
func (m *Machine) Take(r *slashing.SignResult, inSlot func() bool) Next {
	set := m.sets[r.Duty.Validator]
	if set == nil || r.Message != set.message {
		return Nothing
	}
	if set.answeredAt.IsZero() {
		set.answeredAt = m.Now.Wall
	}
	switch {
	case errors.Is(r.Err, slashing.ErrEarly), r.Err == nil && !inSlot():
		m.PutOff(r.SignRequest)
		return AskAgain
	case r.Err != nil:
		return m.takeRefusal(set, r)
	case m.TimeLeft() < m.Chain.Span(duty.ReleaseMargin):
		return Nothing
	}
	set.released = true
	m.Mark(&set.releasedAt)
	m.Counters.Partials++
	if m.releasing = append(m.releasing, r); len(m.releasing) > 1 {
		return Nothing
	}
	return Release
}

func (m *Machine) takeRefusal(set *partialSet, r *slashing.SignResult) Next {
	m.Counters.Refused++
	m.scheme.refused()
	set.err = r.Err
	lacksPlan := errors.Is(r.Err, slashing.ErrAwaitingPlan) || errors.Is(r.Err, slashing.ErrOffPlan) ||
		errors.Is(r.Err, slashing.ErrAwaitingClocks)
	if lacksPlan && !set.replanned {
		m.unplanned = append(m.unplanned, r.SignRequest)
		return AskAgain // the plan may have come while the signer's answer was on its way
	}
	return Nothing
}

// Release sends the partials that Take has kept for some signings. This is the only place where they leave the operator.
func (d *Desk) Release(signings []*Machine) {
	for _, m := range signings {
		results := m.releasing
		m.releasing = nil
		m.scheme.release(results)
	}
	d.reconcile()
}

// Receive takes a member's frame, unless that must be held until the task has got further.
func (m *Machine) Receive(from cluster.OperatorID, frame wire.SigningFrame) (taken bool) {
	return m.scheme.receive(from, frame)
}

// KeepTime ends the waits for further partials that are over.
func (m *Machine) KeepTime() { m.scheme.keepTime() }
