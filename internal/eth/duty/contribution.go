package duty

import (
	"cmp"
	"errors"
	"fmt"

	"github.com/attestantio/go-eth2-client/spec/altair"

	"github.com/splitkey/splitkey/internal/base/tbls"
)

var contributionTraits = traits{
	name:         "contribution",
	domain:       contributionDomain,
	phase:        aggregating,
	leaderless:   true,
	needs:        KindSyncSelection,
	sumsUp:       KindSyncMessage,
	part:         func(d Duty) uint64 { return uint64(d.Validator)*SyncSubnets + d.CommitteeIndex },
	parseMessage: func(b []byte) (Message, error) { return parseContribution(b) },
	parseValue:   func(b []byte) (Value, error) { return parseContribution(b) },
}

// Contribution is the specification's ContributionAndProof: the sum of one subnet's sync messages.
// It is both the value agreed on and the message signed.
type Contribution struct {
	Aggregator ValidatorIndex
	Proof      tbls.Signature
	Data       SyncMessage
	Subnet     uint64

	encoded string // so that two can be compared
	root    Root
}

// NewContribution takes one that holds at least one message.
func NewContribution(c *altair.ContributionAndProof) (Contribution, error) {
	encoded, err := c.MarshalSSZ()
	if err != nil {
		return Contribution{}, fmt.Errorf("contribution: %w", err)
	}
	return parseContribution(encoded)
}

// ErrNoMessages refuses an empty contribution.
var ErrNoMessages = errors.New("contribution: it holds no message")

func parseContribution(b []byte) (Contribution, error) {
	var c altair.ContributionAndProof
	if err := c.UnmarshalSSZ(b); err != nil {
		return Contribution{}, fmt.Errorf("contribution: %w", err)
	}
	sum := c.Contribution
	if sum.AggregationBits.Count() == 0 {
		return Contribution{}, ErrNoMessages
	}
	return Contribution{
		Aggregator: ValidatorIndex(c.AggregatorIndex), Proof: tbls.Signature(c.SelectionProof),
		Data: SyncMessage{Slot(sum.Slot), Root(sum.BeaconBlockRoot)}, Subnet: sum.SubcommitteeIndex,
		encoded: string(b), root: must(c.HashTreeRoot()),
	}, nil
}

// Spec returns it in the form that marshals to the Beacon API's JSON.
func (c Contribution) Spec() *altair.ContributionAndProof {
	spec := new(altair.ContributionAndProof)
	return must(spec, spec.UnmarshalSSZ(c.Bytes()))
}

// Kind implements Message.
func (Contribution) Kind() Kind { return KindContribution }

// Root implements Message.
func (c Contribution) Root() Root { return c.root }

// SignedIn implements Message.
func (c Contribution) SignedIn(chain *Chain) Epoch { return c.Data.SignedIn(chain) }

// Bytes implements Message and Value.
func (c Contribution) Bytes() []byte { return []byte(c.encoded) }

// Message implements Value.
func (c Contribution) Message() Message { return c }

// Check implements Message.
func (c Contribution) Check(_ *Chain, d Duty) error {
	return cmp.Or(
		differs("kind", c.Kind(), d.Kind),
		differs("slot", c.Data.Slot, d.Slot),
		differs("aggregator", c.Aggregator, d.Validator),
		differs("subnet", c.Subnet, d.CommitteeIndex),
	)
}

// Fits implements Value. Honest members may have seen different messages, even for different heads.
func (c Contribution) Fits(v View) error { return differs("selection proof", c.Proof, v.Proof) }
