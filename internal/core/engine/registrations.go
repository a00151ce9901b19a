package engine

import (
	"maps"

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

func (e *Engine) keepRegistration(set *partialSet) {
	e.registrations[set.duty.Validator] = keptRegistration{set.message.Root(), *set.signature}
}

// reuseRegistration completes a new partial set with a kept signature, if there is one for the set's message.
func (e *Engine) reuseRegistration(t *task, set *partialSet) {
	if t.ID.Kind != duty.KindRegistration {
		return
	}
	kept, found := e.registrations[set.duty.Validator]
	if !found || kept.root != set.message.Root() {
		return
	}
	t.Trace.Reused = true
	t.collector.complete(set, kept.signature)
	e.useSignature(t, set)
}

// needsOurPartial reports whether we lack a set's signature, or another member has shown that it does.
func (e *Engine) needsOurPartial(t *task, set *partialSet) bool {
	return set.signature == nil || t.Heard != 0 || e.inbox.has(t.ID)
}

// dropRegistrations forgets the registrations of the validators that we no longer serve.
func (e *Engine) dropRegistrations() {
	maps.DeleteFunc(e.registrations, func(v duty.ValidatorIndex, _ keptRegistration) bool {
		return len(e.Cluster.Generations(v)) == 0
	})
}
