package duty

import (
	"cmp"
	"encoding/binary"
	"fmt"

	"github.com/attestantio/go-eth2-client/spec/bellatrix"
	"github.com/attestantio/go-eth2-client/spec/gloas"
	"github.com/attestantio/go-eth2-client/spec/phase0"
)

var proposerPreferencesTraits = traits{
	name:         "proposer preferences",
	domain:       preferencesDomain,
	phase:        idling,
	forEveryNode: true,
	part:         preferencesPart,
	parseMessage: parseProposerPreferences,
	onlyMessage: func(c *Chain, d Duty, config ProposerConfig) Message {
		gasTarget := c.GasLimitFor(config, d.ProposalSlot)
		return ProposerPreferences{d.DependentRoot, d.ProposalSlot, d.Validator, config.FeeRecipient, gasTarget}
	},
}

// preferencesPart gives the last preferences before a proposal an instance for each dependent root.
// A reorg can change that root once they are signed, and no later slot would sign them again.
func preferencesPart(d Duty) uint64 {
	if d.Slot+1 == d.ProposalSlot {
		return preparationPart(d, uint64(binary.BigEndian.Uint32(d.DependentRoot[:])))
	}
	return preparationPart(d, uint64(d.ProposalSlot))
}

// ProposerPreferences tells builders and our own nodes whom one block must pay. It marshals to the Beacon API's JSON.
// The pool's policy and the list of proposers fix every field, so it needs no consensus.
type ProposerPreferences struct {
	DependentRoot Root           `json:"dependent_root"`
	ProposalSlot  Slot           `json:"proposal_slot,string"`
	Validator     ValidatorIndex `json:"validator_index,string"`
	FeeRecipient  Address        `json:"fee_recipient"`
	GasTarget     uint64         `json:"target_gas_limit,string"`
}

// Kind implements Message.
func (ProposerPreferences) Kind() Kind { return KindProposerPreferences }

// Root implements Message.
func (p ProposerPreferences) Root() Root {
	spec := gloas.ProposerPreferences{
		DependentRoot:  phase0.Root(p.DependentRoot),
		ProposalSlot:   phase0.Slot(p.ProposalSlot),
		ValidatorIndex: phase0.ValidatorIndex(p.Validator),
		FeeRecipient:   bellatrix.ExecutionAddress(p.FeeRecipient),
		TargetGasLimit: p.GasTarget,
	}
	return must(spec.HashTreeRoot())
}

// SignedIn implements Message. Preferences for Gloas's first epoch are made before the fork, with Gloas's version.
func (p ProposerPreferences) SignedIn(c *Chain) Epoch { return c.EpochOf(p.ProposalSlot) }

// Bytes implements Message.
func (p ProposerPreferences) Bytes() []byte { return must(binary.Append(nil, binary.LittleEndian, p)) }

// Check implements Message.
func (p ProposerPreferences) Check(c *Chain, d Duty) error {
	return cmp.Or(
		differs("kind", p.Kind(), d.Kind),
		differs("proposal slot", p.ProposalSlot, d.ProposalSlot),
		differs("validator", p.Validator, d.Validator),
		differs("dependent root", p.DependentRoot, d.DependentRoot),
		c.checkKind(p.Kind(), p.ProposalSlot),
	)
}

// checkPaid returns why a block may not pay an address. Nodes and builders keep a slot's first preferences, which are
// signed an epoch ahead. If we have learnt of another policy since, no block for its recipient is to be had.
func (q Query) checkPaid(what string, paid Address) error {
	if paid == q.Promised && paid != (Address{}) {
		return nil
	}
	return differs(what, paid, q.FeeRecipient)
}

func parseProposerPreferences(b []byte) (Message, error) {
	var p ProposerPreferences
	n, err := binary.Decode(b, binary.LittleEndian, &p)
	if err != nil || n != len(b) {
		return nil, fmt.Errorf("proposer preferences have %d bytes, not %d", binary.Size(p), len(b))
	}
	return p, nil
}
