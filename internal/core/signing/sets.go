package signing

import (
	"errors"
	"time"

	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/core/instance"
	"github.com/splitkey/splitkey/internal/core/slashing"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/eth/izar"
)

// stage is how far a validator's signature has got.
type stage uint8

const (
	collecting stage = iota
	combining        // a Combine is under way
	complete
	failed // good partials gave a false signature, so no other partial can help
)

// partialSet is one validator's partials on the task's message.
type partialSet struct {
	duty      duty.Duty
	validator *cluster.Validator
	message   duty.Message
	stage     stage
	released  bool  // we have released our own partial
	replanned bool  // we have asked the signer again, because a plan had come
	err       error // why we could not sign, or the signature could not be made

	requestedAt time.Time // when we asked the signer for our own partial
	answeredAt  time.Time // when the signer first answered

	senders       instance.Places // only a member's first partial counts
	signature     *tbls.Signature
	leafSignature *izar.Signature // takes its place under Izar

	// These are for BLS alone.
	root      duty.Root       // the signing root that we go by
	sameBasis instance.Places // the senders that claim to have signed what we check. Only their bad partials are lies
	tried     bool            // a Combine has come back
	partials  []tbls.Partial
	waitUntil time.Time // how long to wait for the last partials, once a threshold has come

	// These are for the duty trace.
	releasedAt time.Duration
	combinedAt time.Duration
}

func (set *partialSet) signed() duty.Signed {
	signed := duty.Signed{Duty: set.duty, Message: set.message, LeafSignature: set.leafSignature}
	if set.signature != nil {
		signed.Signature = *set.signature
	}
	return signed
}

// complete hands the task a set that has got its signature.
func (m *Machine) complete(set *partialSet) {
	set.stage, set.partials = complete, nil
	m.Mark(&set.combinedAt)
	m.keepRegistration(set)
	m.task.Use(set.signed())
}

// Signature returns a validator's whole signature, with no Value, if we have it.
func (m *Machine) Signature(v duty.ValidatorIndex) (_ duty.Signed, whole bool) {
	if set := m.sets[v]; set != nil && set.stage == complete {
		return set.signed(), true
	}
	return duty.Signed{}, false
}

// Collects reports whether we collect the task's partials, even if only as the spare.
func (m *Machine) Collects() bool { return m.role != bystander }

// Done reports whether we have done our part for a validator.
func (m *Machine) Done(v duty.ValidatorIndex) bool {
	set := m.sets[v]
	return set != nil && (set.stage == complete || set.released && m.role != collector)
}

// Progress is how far a validator's signing has got. Its times are from the slot's start, and zero for what has not happened.
type Progress struct {
	Begun              bool
	Released, Combined time.Duration
	// Unsynced says that we asked for our partial, and the signer has not made it in time.
	Unsynced bool
}

// Progress returns that for the duty's trace.
func (m *Machine) Progress(v duty.ValidatorIndex) Progress {
	set := m.sets[v]
	if set == nil {
		return Progress{}
	}
	unsynced := !set.requestedAt.IsZero() && !set.released && (set.err == nil || errors.Is(set.err, slashing.ErrLate))
	return Progress{true, set.releasedAt, set.combinedAt, unsynced}
}

// Failure returns, for a validator whose signing has begun, from whom we as a collector have no good partial, and why we
// would not or could not sign.
func (m *Machine) Failure(v duty.ValidatorIndex) (lacking []cluster.OperatorID, refusal error) {
	lacking, refusal = m.scheme.failure(m.sets[v])
	if m.role != collector {
		return nil, refusal
	}
	return lacking, refusal
}
