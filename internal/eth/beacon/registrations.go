package beacon

import "github.com/splitkey/splitkey/internal/eth/duty"

// A builder pays whom the last registration that reached it names, and a blinded block does not show whom it pays.
// So after a change of policy, a node is asked for a builder's block only once it has passed the new recipient on.

const registrationsPath = "/eth/v1/validator/register_validator"

// registration says since which epoch a node has taken a validator's registrations for one fee recipient.
type registration struct {
	validator duty.ValidatorIndex
	recipient duty.Address
	since     duty.Epoch
}

func (n *node) noteRegistrations(taken []registration) {
	n.mu.Lock()
	defer n.mu.Unlock()
	for _, r := range taken {
		if known, found := n.registrations[r.validator]; !found || known.recipient != r.recipient {
			n.registrations[r.validator] = r
		}
	}
}

// buildersKnow reports whether the builders behind a node can have no other fee recipient than a query's.
func (n *node) buildersKnow(q duty.Query, epoch duty.Epoch) bool {
	n.mu.Lock()
	defer n.mu.Unlock()
	r, found := n.registrations[q.Proposer]
	return !q.PolicyChanged || found && r.recipient == q.FeeRecipient && epoch >= r.since+duty.BuilderPause
}
