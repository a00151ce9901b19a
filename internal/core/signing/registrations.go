package signing

import (
	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/eth/duty"
)

// A builder registration goes to the beacon node in every epoch, but its message changes only every 16 epochs.
// So each member keeps the signature, and submits it again with no word to the others.
//
// A member that has lost the signature sends its partial, as it would for a new message.
// The others take that partial for a request, and answer with their own.

// keptRegistration is a validator's latest registration.
type keptRegistration struct {
	root      duty.Root // of the message, which names the validator's key
	signature tbls.Signature
}

func (m *Machine) keepRegistration(set *partialSet) {
	if m.ID.Kind == duty.KindRegistration {
		m.desk.registrations.Set(set.duty.Validator, keptRegistration{set.message.Root(), *set.signature})
	}
}

// reuseRegistration completes a new partial set with a kept signature, if there is one for the set's message.
func (m *Machine) reuseRegistration(set *partialSet) {
	if m.ID.Kind != duty.KindRegistration {
		return
	}
	kept, found := m.desk.registrations.Get(set.duty.Validator)
	if !found || kept.root != set.message.Root() {
		return
	}
	m.Trace.Reused = true
	set.signature = new(kept.signature)
	m.complete(set)
}

// needsOurPartial reports whether we lack a set's signature, or another member has shown that it does.
func (m *Machine) needsOurPartial(set *partialSet) bool {
	return set.signature == nil || m.Heard != 0 || m.task.HoldsFrames()
}
