package duty

import (
	"bytes"
	"fmt"
	"slices"
	"time"

	"github.com/attestantio/go-eth2-client/spec/electra"
)

// Rules is all that differs between the forks that we sign for. Each fork's Rules are in a file of its own.
type Rules struct {
	Name string // as the Beacon API has it

	// These are in basis points.
	deadlineShare time.Duration // how much remains of the chain spec's deadlines, and of the wait for a block
	payloadDue    time.Duration // how far into the slot a payload still counts as timely

	// ProposerLookahead says that an epoch's proposers are known throughout the epoch before.
	ProposerLookahead bool
	// SeparatePayload says that a block holds only a bid, and that the payload follows in an envelope.
	// An attestation's index then says whether the head's payload is present.
	SeparatePayload bool
	// HashBased says that validators sign with leanXMSS, and reveal from a VRF tree.
	// Such signatures do not add up, so nobody aggregates, and there are no sync committees.
	HashBased bool
	// ownKinds lists the fork's kinds of duty that some other fork lacks.
	ownKinds []Kind

	// mark comes before the SSZ of an aggregate or a block that members exchange. See cutMark.
	mark          string
	aggregateRoot func(*electra.AggregateAndProof) ([32]byte, error)
	bids          bidFormat // with SeparatePayload
}

// forkRules has a row for each fork that we sign for, from the oldest to the newest.
var forkRules = []*Rules{
	&electraRules,
	&fuluRules,
	&gloasRules,
	&hezeRules,
	&izarRules,
}

// ForkNames returns the forks that we sign for, from the oldest to the newest.
func ForkNames() (names []string) {
	for _, rules := range forkRules {
		names = append(names, rules.Name)
	}
	return names
}

// rulesOf returns the rules of the fork with a name.
// Nothing is signed under a fork that we do not know, but its slots still pass. Fulu's rules keep their time.
func rulesOf(name string) *Rules {
	for _, rules := range forkRules {
		if rules.Name == name {
			return rules
		}
	}
	return &fuluRules
}

// Rules returns the fork's rules.
func (f Fork) Rules() *Rules { return rulesOf(f.Name) }

// RulesIn returns the rules that hold in an epoch.
func (c *Chain) RulesIn(e Epoch) *Rules { return c.ForkAt(e).Rules() }

// RulesAt returns the rules that hold in a slot.
func (c *Chain) RulesAt(s Slot) *Rules { return c.RulesIn(c.EpochOf(s)) }

// Has reports whether the fork has one of the kinds of duty that not every fork has.
func (r *Rules) Has(k Kind) bool { return slices.Contains(r.ownKinds, k) }

// Aggregates reports whether a slot's attestations have aggregators.
func (c *Chain) Aggregates(s Slot) bool {
	return c.AggregatorsPerCommittee > 0 && !c.RulesAt(s).HashBased
}

// Hasten returns what a slot's fork leaves of a deadline, or of the wait for a block.
// The chain spec, the operator's settings and the pool's policy all give those times as they were before Gloas.
func (c *Chain) Hasten(length time.Duration, s Slot) time.Duration {
	share := c.RulesAt(s).deadlineShare
	if share == wholeSlot {
		return length
	}
	// The specification's thirds are rounded to a basis point. Its quarters are exact.
	return (length * share / wholeSlot).Round(time.Millisecond)
}

// DeadlineIn returns how far into a slot its attestations are due.
func (c *Chain) DeadlineIn(s Slot) time.Duration { return c.Hasten(c.Deadline, s) }

// markStart begins every mark. No unmarked value begins so: these bytes would be a validator's index or an offset.
const markStart = "\xff\xff\xff\xff\xff\xff\xff\xff"

// cutMark splits a value into the rules that it was made under, and its SSZ.
//
// The same SSZ can decode under two forks, and have another root under each. So a value names its fork itself,
// and two members that differ on the fork never take one value for the same. Values before Gloas have no mark.
func cutMark(encoded []byte) (*Rules, []byte) {
	for _, rules := range forkRules {
		ssz, marked := bytes.CutPrefix(encoded, []byte(rules.mark))
		if marked && rules.mark != "" {
			return rules, ssz
		}
	}
	return &fuluRules, encoded
}

// checkKind returns an error if a slot's fork lacks one of the kinds of duty that not every fork has.
func (c *Chain) checkKind(k Kind, s Slot) error {
	if !c.RulesAt(s).Has(k) {
		return fmt.Errorf("the fork of slot %d has no such duty", s)
	}
	return nil
}

// checkPayloadInBlock returns an error if a proposal's fork takes no block that holds its payload.
func (q Query) checkPayloadInBlock() error {
	if rulesOf(q.Fork).SeparatePayload {
		return fmt.Errorf("the block is of a fork before %s", q.Fork)
	}
	return nil
}
