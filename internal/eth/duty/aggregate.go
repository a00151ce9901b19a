package duty

import (
	"cmp"
	"errors"
	"fmt"

	"github.com/attestantio/go-eth2-client/spec/electra"

	"github.com/splitkey/splitkey/internal/base/tbls"
)

var aggregateTraits = traits{
	name:         "aggregate",
	domain:       aggregateDomain,
	phase:        aggregating,
	leaderless:   true,
	needs:        KindSelection,
	sumsUp:       KindAttestation,
	part:         func(d Duty) uint64 { return uint64(d.Validator) },
	parseMessage: func(b []byte) (Message, error) { return parseAggregate(b) },
	parseValue:   func(b []byte) (Value, error) { return parseAggregate(b) },
}

// Aggregate is the specification's AggregateAndProof. It is both the value agreed on and the message signed.
type Aggregate struct {
	Aggregator ValidatorIndex
	Proof      tbls.Signature
	Data       Attestation

	committee uint64
	length    uint64 // of its bits, one for each member of the committee
	rules     *Rules // of a fork under which it has this root
	ssz       string // so that two can be compared
	root      Root
}

// NewAggregate takes the votes of one beacon committee, which is all that gossip carries.
// Every fork has Electra's fields and encoding, but the root depends on the fork.
func NewAggregate(fork string, a *electra.AggregateAndProof) (Aggregate, error) {
	ssz, err := a.MarshalSSZ()
	if err != nil {
		return Aggregate{}, fmt.Errorf("aggregate: %w", err)
	}
	return parseAggregate(append([]byte(rulesOf(fork).mark), ssz...))
}

func parseAggregate(b []byte) (Aggregate, error) {
	rules, ssz := cutMark(b)
	var a electra.AggregateAndProof
	if err := a.UnmarshalSSZ(ssz); err != nil {
		return Aggregate{}, fmt.Errorf("aggregate: %w", err)
	}
	committees, bits := a.Aggregate.CommitteeBits.BitIndices(), a.Aggregate.AggregationBits
	if len(committees) != 1 || bits.Count() == 0 {
		return Aggregate{}, errors.New("aggregate: it must hold votes of just one committee")
	}
	root, err := rules.aggregateRoot(&a)
	if err != nil {
		return Aggregate{}, fmt.Errorf("aggregate: %w", err)
	}
	return Aggregate{
		Aggregator: ValidatorIndex(a.AggregatorIndex),
		Proof:      tbls.Signature(a.SelectionProof),
		Data:       attestationOf(a.Aggregate.Data),
		committee:  uint64(committees[0]), length: bits.Len(), rules: rules, ssz: string(ssz), root: root,
	}, nil
}

// Spec returns it in the form that marshals to the Beacon API's JSON.
func (a Aggregate) Spec() *electra.AggregateAndProof {
	spec := new(electra.AggregateAndProof)
	return must(spec, spec.UnmarshalSSZ([]byte(a.ssz)))
}

// Fork names a fork under which the aggregate has its root.
func (a Aggregate) Fork() string { return a.rules.Name }

// Kind implements Message.
func (Aggregate) Kind() Kind { return KindAggregate }

// Root implements Message.
func (a Aggregate) Root() Root { return a.root }

// SignedIn implements Message.
func (a Aggregate) SignedIn(c *Chain) Epoch { return c.EpochOf(a.Data.Slot) }

// Bytes implements Message and Value.
func (a Aggregate) Bytes() []byte { return []byte(a.rules.mark + a.ssz) }

// Message implements Value.
func (a Aggregate) Message() Message { return a }

// Check implements Message.
func (a Aggregate) Check(c *Chain, d Duty) error {
	if a.rules.mark != c.RulesAt(d.Slot).mark {
		return errors.New("the aggregate has the root of another fork")
	}
	return cmp.Or(
		differs("kind", a.Kind(), d.Kind),
		differs("aggregator", a.Aggregator, d.Validator),
		differs("committee", a.committee, d.CommitteeIndex),
		differs("committee length", a.length, d.CommitteeLength),
		a.Data.Check(c, Duty{Kind: KindAttestation, Slot: d.Slot}),
	)
}

// Fits implements Value. Honest members may have seen different votes, even for different heads.
func (a Aggregate) Fits(v View) error { return differs("selection proof", a.Proof, v.Proof) }
