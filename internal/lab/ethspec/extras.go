package ethspec

import (
	"crypto/sha256"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"

	apiv1 "github.com/attestantio/go-eth2-client/api/v1"
	"github.com/attestantio/go-eth2-client/spec/altair"
	"github.com/attestantio/go-eth2-client/spec/electra"

	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/eth/duty"
)

// The sizes of the mainnet preset.
const (
	SyncCommitteeSize = 512
	SyncSubnets       = 4
	SyncSubnetSize    = SyncCommitteeSize / SyncSubnets
	TargetAggregators = 16 // of a beacon committee, and of a sync subnet
)

// Kind is a kind of extra duty: one that cannot be slashed.
type Kind string

// The kinds of extra duty.
const (
	SyncMessage  Kind = "sync_message"
	Aggregate    Kind = "aggregate"
	Contribution Kind = "contribution"
	Registration Kind = "registration"

	// From Gloas on.
	PayloadAttestation Kind = "payload_attestation"
	Preferences        Kind = "proposer_preferences"
	BuilderAuth        Kind = "builder_auth"
)

// Extra is what there is to judge in a signed message of one of those kinds.
type Extra struct {
	Kind      Kind
	Root      duty.Root // its signing root
	Signature tbls.Signature

	XMSSSignature []byte // in place of Signature, under Izar

	// Of all but a registration.
	Slot      duty.Slot
	Validator duty.ValidatorIndex
	Head      duty.Root

	// Of an aggregate or a contribution.
	Committee uint64 // or subnet
	Proof     tbls.Signature
	Sum       Sum

	// Of a registration.
	Key          tbls.PublicKey
	FeeRecipient duty.Address // of preferences too
	Timestamp    int64

	// Of a payload attestation.
	PayloadPresent bool
	BlobsAvailable bool

	// Of preferences.
	DependentRoot duty.Root
	GasTarget     uint64

	// Of a builder auth.
	BuilderURL string
}

// Member is a place in a beacon committee or a sync subnet.
type Member struct {
	Position  int                 `json:"position"`
	Validator duty.ValidatorIndex `json:"validator"`
}

// Sum is some members' votes, added up.
type Sum struct {
	Root      duty.Root // the signing root of each vote
	Length    int       // of the committee
	Positions []int
	Signature tbls.Signature
}

// SumClaims remembers the keys that it has added up, since a committee's aggregators mostly send the same sum.
type SumClaims map[string]Claim

// Of returns the claim that the members at a sum's positions made it.
// The claim is false if the sum names no member, or a position that has none.
func (known SumClaims) Of(e Extra, members []Member, keyOf func(duty.ValidatorIndex) tbls.PublicKey) Claim {
	name := fmt.Sprint(e.Kind, e.Slot, e.Committee, e.Sum)
	if _, added := known[name]; !added {
		keys, signers := map[int]tbls.PublicKey{}, make([]tbls.PublicKey, len(e.Sum.Positions))
		for _, m := range members {
			keys[m.Position] = keyOf(m.Validator)
		}
		for i, position := range e.Sum.Positions {
			signers[i] = keys[position]
		}
		known[name] = Claim{Key: sumKeys(signers), Root: e.Sum.Root, Signature: e.Sum.Signature}
	}
	return known[name]
}

// Selection returns the signing root of the proof that an aggregate or a contribution needs.
func (n Network) Selection(k Kind, s duty.Slot, committee uint64) duty.Root {
	if k == Contribution {
		return n.SigningRoot(SyncSelectionProof, n.epochOf(s), Pair(Number(s), Number(committee)))
	}
	return n.SigningRoot(SelectionProof, n.epochOf(s), Number(s))
}

// Selected is is_aggregator and is_sync_committee_aggregator, for a committee or subnet of some length.
func Selected(proof tbls.Signature, length int) bool {
	hash := sha256.Sum256(proof[:])
	return binary.LittleEndian.Uint64(hash[:8])%uint64(max(length/TargetAggregators, 1)) == 0
}

// Read takes one signed message in the Beacon API's JSON, from anybody.
func (n Network) Read(k Kind, signed []byte) (e Extra, err error) {
	// The library's JSON decoders were not written for hostile input.
	defer func() {
		if r := recover(); r != nil {
			err = fmt.Errorf("malformed %s: %v", k, r)
		}
	}()
	switch k {
	case SyncMessage:
		return read(signed, n.syncMessage)
	case Aggregate:
		return read(signed, n.aggregate)
	case Contribution:
		return read(signed, n.contribution)
	case Registration:
		return read(signed, n.registration)
	case PayloadAttestation:
		return read(signed, n.payloadAttestation)
	case Preferences:
		return readUnderEither(signed, n.preferences)
	case BuilderAuth:
		return readUnderEither(signed, n.builderAuth)
	}
	return e, fmt.Errorf("%.40q is no kind of extra duty", k)
}

func read[T any](signed []byte, convert func(*T) (Extra, error)) (Extra, error) {
	var message T
	if err := json.Unmarshal(signed, &message); err != nil {
		return Extra{}, err
	}
	return convert(&message)
}

func (n Network) syncMessage(m *altair.SyncCommitteeMessage) (Extra, error) {
	slot, head := duty.Slot(m.Slot), duty.Root(m.BeaconBlockRoot)
	return Extra{
		Kind: SyncMessage, Root: n.SigningRoot(SyncCommittee, n.epochOf(slot), head), Signature: tbls.Signature(m.Signature),
		Slot: slot, Validator: duty.ValidatorIndex(m.ValidatorIndex), Head: head,
	}, nil
}

func (n Network) aggregate(signed *electra.SignedAggregateAndProof) (Extra, error) {
	m, votes := signed.Message, signed.Message.Aggregate
	committees, slot := votes.CommitteeBits.BitIndices(), duty.Slot(votes.Data.Slot)
	if len(committees) != 1 {
		return Extra{}, errors.New("an aggregate holds the votes of one committee")
	}
	root := RootOf(m)
	if n.UnderGloas(slot) {
		root = gloasAggregateRoot(m)
	}
	return Extra{
		Kind: Aggregate, Root: n.SigningRoot(AggregateAndProof, n.epochOf(slot), root),
		Signature: tbls.Signature(signed.Signature),
		Slot:      slot, Validator: duty.ValidatorIndex(m.AggregatorIndex), Head: duty.Root(votes.Data.BeaconBlockRoot),
		Committee: uint64(committees[0]), Proof: tbls.Signature(m.SelectionProof),
		Sum: Sum{
			Root:   n.SigningRoot(BeaconAttester, duty.Epoch(votes.Data.Target.Epoch), RootOf(votes.Data)),
			Length: int(votes.AggregationBits.Len()), Positions: votes.AggregationBits.BitIndices(), Signature: tbls.Signature(votes.Signature),
		},
	}, nil
}

func (n Network) contribution(signed *altair.SignedContributionAndProof) (Extra, error) {
	m, votes := signed.Message, signed.Message.Contribution
	slot, head := duty.Slot(votes.Slot), duty.Root(votes.BeaconBlockRoot)
	return Extra{
		Kind: Contribution, Root: n.SigningRoot(ContributionAndProof, n.epochOf(slot), RootOf(m)), Signature: tbls.Signature(signed.Signature),
		Slot: slot, Validator: duty.ValidatorIndex(m.AggregatorIndex), Head: head,
		Committee: votes.SubcommitteeIndex, Proof: tbls.Signature(m.SelectionProof),
		Sum: Sum{
			Root:   n.SigningRoot(SyncCommittee, n.epochOf(slot), head),
			Length: SyncSubnetSize, Positions: votes.AggregationBits.BitIndices(), Signature: tbls.Signature(votes.Signature),
		},
	}, nil
}

func (n Network) registration(signed *apiv1.SignedValidatorRegistration) (Extra, error) {
	m := signed.Message
	return Extra{
		Kind: Registration, Root: SigningRoot(ApplicationBuilder, n.Forks[0].Version, duty.Root{}, RootOf(m)), Signature: tbls.Signature(signed.Signature),
		Key: tbls.PublicKey(m.Pubkey), FeeRecipient: duty.Address(m.FeeRecipient), Timestamp: m.Timestamp.Unix(),
	}, nil
}
