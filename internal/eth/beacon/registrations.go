package beacon

import (
	"slices"

	"github.com/splitkey/splitkey/internal/eth/duty"
)

// A builder pays whom the last registration that reached it names, and a blinded block does not show whom it pays.
// So after a change of policy, a node is asked for a builder's block only once it has passed the new recipient on.

const registrationsPath = "/eth/v1/validator/register_validator"

// registration is one validator's, in one epoch.
type registration struct {
	validator duty.ValidatorIndex
	recipient duty.Address
	epoch     duty.Epoch
}

// noteRegistrations keeps as many of a validator's last ones as it takes to reach back over the pause.
func (n *node) noteRegistrations(taken []registration) {
	n.mu.Lock()
	defer n.mu.Unlock()
	for _, r := range taken {
		last := slices.DeleteFunc(n.registrations[r.validator], func(earlier registration) bool {
			return earlier.recipient != r.recipient || earlier.epoch >= r.epoch
		})
		n.registrations[r.validator] = append(slices.Delete(last, 0, max(len(last)-duty.BuilderPause, 0)), r)
	}
}

// buildersKnow reports whether the builders behind a node can have no other fee recipient than a query's.
func (n *node) buildersKnow(q duty.Query, epoch duty.Epoch) bool {
	n.mu.Lock()
	defer n.mu.Unlock()
	return q.PolicySince == 0 || slices.ContainsFunc(n.registrations[q.Proposer], func(r registration) bool {
		return r.recipient == q.FeeRecipient && r.epoch >= q.PolicySince && r.epoch+duty.BuilderPause <= epoch
	})
}
