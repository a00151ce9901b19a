package ethspec

import (
	"encoding/json"
	"errors"
	"math"
	"slices"

	"github.com/attestantio/go-eth2-client/spec/electra"
	"github.com/attestantio/go-eth2-client/spec/gloas"
	"github.com/attestantio/go-eth2-client/spec/phase0"

	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/eth/duty"
)

// Gloas is the fork's name in the Beacon API.
const Gloas = "gloas"

// The constants of Gloas.
const (
	PayloadCommitteeSize = 512            // PTC_SIZE
	SelfBuild            = math.MaxUint64 // BUILDER_INDEX_SELF_BUILD
	maxAuthBytes         = 4096
)

// The domains that Gloas and its builder specification add.
var (
	BeaconBuilder       = Domain{0x0b}
	PayloadAttester     = Domain{0x0c}
	ProposerPreferences = Domain{0x0d}
	RequestAuth         = Domain{0x0b, 0, 0, 1}
)

// Infinity is G2_POINT_AT_INFINITY, which stands for the signature of a self-built bid.
var Infinity = tbls.Signature{0xc0}

// GloasFrom returns the Gloas fork of a simulated chain.
func GloasFrom(e duty.Epoch) Fork { return Fork{Gloas, GloasVersion, e} }

// UnderGloas reports whether a slot is at or after the Gloas fork.
func (n Network) UnderGloas(s duty.Slot) bool { return n.under(Gloas, s) }

func (n Network) under(fork string, s duty.Slot) bool {
	for _, f := range n.Forks {
		if f.Name == fork {
			return n.epochOf(s) >= f.Epoch
		}
	}
	return false
}

// Bid returns what a builder signs for a bid.
func (n Network) Bid(bid *gloas.ExecutionPayloadBid) duty.Root {
	return n.SigningRoot(BeaconBuilder, n.epochOf(duty.Slot(bid.Slot)), bidRoot(bid))
}

// Envelope returns what is signed for an envelope of a slot, given the envelope's root.
func (n Network) Envelope(s duty.Slot, envelope duty.Root) duty.Root {
	return n.SigningRoot(BeaconBuilder, n.epochOf(s), envelope)
}

func bidRoot(bid *gloas.ExecutionPayloadBid) duty.Root {
	var commitments []duty.Root
	for _, commitment := range bid.BlobKZGCommitments {
		commitments = append(commitments, byteVector(commitment[:]))
	}
	return progressiveContainer(
		duty.Root(bid.ParentBlockHash),
		duty.Root(bid.ParentBlockRoot),
		duty.Root(bid.BlockHash),
		duty.Root(bid.PrevRandao),
		byteVector(bid.FeeRecipient[:]),
		Number(bid.GasLimit),
		Number(bid.BuilderIndex),
		Number(bid.Slot),
		Number(bid.Value),
		Number(bid.ExecutionPayment),
		progressiveList(commitments, len(commitments)),
		duty.Root(bid.ExecutionRequestsRoot),
	)
}

// gloasAggregateRoot hashes an aggregate as Gloas does. Its bytes and its JSON are still those of Electra.
func gloasAggregateRoot(m *electra.AggregateAndProof) duty.Root {
	votes := m.Aggregate
	attestation := progressiveContainer(
		bitsRoot(votes.AggregationBits),
		RootOf(votes.Data),
		byteVector(votes.Signature[:]),
		byteVector(votes.CommitteeBits),
	)
	return container(Number(m.AggregatorIndex), attestation, byteVector(m.SelectionProof[:]))
}

func payloadDataRoot(data *gloas.PayloadAttestationData) duty.Root {
	return container(
		duty.Root(data.BeaconBlockRoot),
		Number(data.Slot),
		boolean(data.PayloadPresent),
		boolean(data.BlobDataAvailable),
	)
}

func preferencesRoot(p *gloas.ProposerPreferences) duty.Root {
	return container(
		duty.Root(p.DependentRoot),
		Number(p.ProposalSlot),
		Number(p.ValidatorIndex),
		byteVector(p.FeeRecipient[:]),
		Number(p.TargetGasLimit),
	)
}

// authRoot hashes a request auth as an ordinary container. go-eth2-client v0.30.1 hashes it as a progressive one.
func authRoot(auth *gloas.BuilderRequestAuth) duty.Root {
	return container(byteList(auth.Data, maxAuthBytes), Number(auth.Slot))
}

func (n Network) payloadAttestation(m *gloas.PayloadAttestationMessage) (Extra, error) {
	slot := duty.Slot(m.Data.Slot)
	return Extra{
		Kind:           PayloadAttestation,
		Root:           n.SigningRoot(PayloadAttester, n.epochOf(slot), payloadDataRoot(m.Data)),
		Signature:      tbls.Signature(m.Signature),
		Slot:           slot,
		Validator:      duty.ValidatorIndex(m.ValidatorIndex),
		Head:           duty.Root(m.Data.BeaconBlockRoot),
		PayloadPresent: m.Data.PayloadPresent,
		BlobsAvailable: m.Data.BlobDataAvailable,
	}, nil
}

// preferences are signed under the fork of their proposal, even in the epoch before that fork.
func (n Network) preferences(m *gloas.ProposerPreferences, signature phase0.BLSSignature) (Extra, error) {
	slot := duty.Slot(m.ProposalSlot)
	return Extra{
		Kind:          Preferences,
		Root:          n.SigningRoot(ProposerPreferences, n.epochOf(slot), preferencesRoot(m)),
		Signature:     tbls.Signature(signature),
		Slot:          slot,
		Validator:     duty.ValidatorIndex(m.ValidatorIndex),
		FeeRecipient:  duty.Address(m.FeeRecipient),
		DependentRoot: duty.Root(m.DependentRoot),
		GasTarget:     m.TargetGasLimit,
	}, nil
}

// builderAuth leaves Validator zero, since an auth does not name its signer.
func (n Network) builderAuth(m *gloas.BuilderRequestAuth, signature phase0.BLSSignature) (Extra, error) {
	if len(m.Data) > maxAuthBytes {
		return Extra{}, errors.New("the auth's data is too long")
	}
	return Extra{
		Kind:       BuilderAuth,
		Root:       SigningRoot(RequestAuth, n.Forks[0].Version, duty.Root{}, authRoot(m)),
		Signature:  tbls.Signature(signature),
		Slot:       duty.Slot(m.Slot),
		BuilderURL: string(m.Data),
	}, nil
}

// ListFromSSZ splits an SSZ list of payload attestations or of preferences, and returns each item as JSON.
func ListFromSSZ(k Kind, body []byte) ([]json.RawMessage, error) {
	var item interface {
		SizeSSZ() int
		UnmarshalSSZ([]byte) error
	} = new(gloas.PayloadAttestationMessage)
	if k == Preferences {
		item = new(gloas.SignedProposerPreferences)
	}
	var list []json.RawMessage
	for encoded := range slices.Chunk(body, item.SizeSSZ()) {
		if err := item.UnmarshalSSZ(encoded); err != nil {
			return nil, err
		}
		text, err := json.Marshal(item)
		if err != nil {
			return nil, err
		}
		list = append(list, text)
	}
	return list, nil
}
