package adversary

import (
	"slices"

	"github.com/attestantio/go-eth2-client/spec/electra"
	"github.com/attestantio/go-eth2-client/spec/phase0"

	"github.com/splitkey/splitkey/internal/core/qbft"
	"github.com/splitkey/splitkey/internal/eth/duty"
)

// value is something to vote for or to sign.
type value struct {
	bytes   []byte
	digest  qbft.Digest
	message duty.Message   // nil if the bytes are no value
	whole   duty.Outlined  // the block, if the bytes are its outline and we hold it
	edits   map[int]*value // its variants and, below zero, its spoilt forms
}

func valueOf(v duty.Value) *value {
	made := rawValue(duty.ForConsensus(v).Bytes())
	made.whole, _ = v.(duty.Outlined)
	made.message = v.Message()
	return made
}

// rawValue makes a value of bytes that need not parse.
func rawValue(b []byte) *value { return &value{bytes: b, digest: qbft.DigestOf(b)} }

// target returns the target of an attestation.
func (v *value) target() duty.Checkpoint {
	vote, _ := v.message.(duty.Attestation)
	return vote.Target
}

// variant returns the k-th of a row of values that are all as valid as this one, which is the 0th.
func (v *value) variant(k int) *value {
	if k == 0 {
		return v
	}
	return v.edit(k,
		func(a *duty.Attestation) { a.Head[0] ^= byte(k) },
		func(b *electra.BeaconBlock) { b.StateRoot[0] ^= byte(k) })
}

// flaws are the ways in which a value can be well formed and yet invalid.
var flaws = []struct {
	attestation func(*duty.Attestation)
	block       func(*electra.BeaconBlock)
}{
	{func(a *duty.Attestation) { a.Slot++ }, func(b *electra.BeaconBlock) { b.Slot++ }},
	{func(a *duty.Attestation) { a.Index++ }, func(b *electra.BeaconBlock) { b.ProposerIndex++ }},
	{func(a *duty.Attestation) { a.Source.Epoch-- }, func(b *electra.BeaconBlock) { b.Slot-- }},
	{func(a *duty.Attestation) { a.Source.Root[0]++ }, func(b *electra.BeaconBlock) { b.Body.RANDAOReveal[95]++ }},
	{func(a *duty.Attestation) { a.Target.Epoch += 1000 }, func(b *electra.BeaconBlock) { b.Body.ExecutionPayload.FeeRecipient[0]++ }},
}

// spoilt returns an invalid value: one with a flaw or, for the two ways after those, cut short or empty.
func (v *value) spoilt(way int) *value {
	switch way {
	case len(flaws):
		return rawValue(v.bytes[:min(len(v.bytes), 100)])
	case len(flaws) + 1:
		return rawValue(nil)
	}
	return v.edit(-1-way, flaws[way].attestation, flaws[way].block)
}

// edit returns a changed copy, and the same one each time for a name: a valid one for a name above zero, else an invalid one.
func (v *value) edit(name int, attestation func(*duty.Attestation), block func(*electra.BeaconBlock)) *value {
	if v.edits[name] != nil {
		return v.edits[name]
	}
	edited := v
	switch m := v.message.(type) {
	case duty.Attestation:
		attestation(&m)
		edited = valueOf(m)
	case duty.RandaoReveal:
		edited = &value{message: duty.RandaoReveal{Epoch: m.Epoch + duty.Epoch(name)}}
	case duty.Selection:
		edited = &value{message: duty.Selection{Slot: m.Slot + duty.Slot(name)}}
	case duty.SyncSelection:
		edited = &value{message: duty.SyncSelection{Slot: m.Slot, Subnet: m.Subnet + uint64(name)}}
	case duty.Registration:
		m.FeeRecipient[0] ^= byte(name)
		edited = &value{message: m}
	case duty.PayloadAttestation:
		edited = valueOf(editPayloadAttestation(m, name))
	case duty.ProposerPreferences:
		m.FeeRecipient[0] ^= byte(name)
		edited = &value{message: m}
	case duty.BuilderAuth:
		m.Slot += duty.Slot(name)
		edited = &value{message: m}
	case duty.EnvelopeDigest:
		m.Envelope[0] ^= byte(name)
		edited = &value{message: m}
	case duty.SyncMessage, duty.Aggregate, duty.Contribution:
		edited = valueOf(editSum(m, name))
	case duty.Header:
		edited = v.editBlock(name, block)
	}
	if v.edits == nil {
		v.edits = map[int]*value{}
	}
	v.edits[name] = edited
	return edited
}

// editBlock is edit for a block. Without the block's body, it can change only the outline.
func (v *value) editBlock(name int, change func(*electra.BeaconBlock)) *value {
	if v.whole == nil {
		// After its form, every outline begins with the slot, the proposer, the parent's root and the state's root.
		const proposerAt, stateRootAt = 1 + 8, 1 + 8 + 8 + 32
		edited := slices.Clone(v.bytes)
		if name > 0 {
			edited[stateRootAt] ^= byte(name)
		} else {
			edited[proposerAt] ^= byte(name)
		}
		outline, err := duty.ParseValue(duty.KindProposal, edited)
		if err != nil {
			return v
		}
		return valueOf(outline)
	}
	copied, _ := duty.ParseBody(duty.KindProposal, v.whole.Bytes())
	switch b := copied.(type) {
	case *duty.BlindedBlock:
		if name > 0 {
			b.Spec().StateRoot[0] ^= byte(name)
		} else {
			b.Spec().Body.RANDAOReveal[95] ^= byte(name)
		}
		if b, err := duty.NewBlindedBlock(b.Spec()); err == nil {
			return valueOf(b)
		}
	case *duty.BidBlock:
		if name > 0 {
			b.Spec().StateRoot[0] ^= byte(name)
		} else {
			b.Spec().Body.RANDAOReveal[95] ^= byte(name)
		}
		if b, err := rewrap(b); err == nil {
			return valueOf(b)
		}
	case *duty.Block:
		change(b.Contents().Block)
		if b, err := duty.NewBlock(b.Contents()); err == nil {
			return valueOf(b)
		}
	}
	return v
}

// editSum gives a vote that cannot be slashed, or a sum of votes, another head. Below zero it gives it a flaw.
func editSum(m duty.Message, name int) duty.Value {
	var head, proof, slot, aggregator byte
	if name > 0 {
		head = byte(name)
	} else {
		flawed := []*byte{&proof, &slot, &aggregator}[-name%3]
		*flawed = 1
	}
	// None of these edits makes a value that cannot be encoded.
	switch m := m.(type) {
	case duty.Aggregate:
		a := m.Spec()
		a.Aggregate.Data.BeaconBlockRoot[0] ^= head
		a.SelectionProof[95] ^= proof
		a.Aggregate.Data.Slot += phase0.Slot(slot)
		a.AggregatorIndex += phase0.ValidatorIndex(aggregator)
		edited, _ := duty.NewAggregate(m.Fork(), a)
		return edited
	case duty.Contribution:
		c := m.Spec()
		c.Contribution.BeaconBlockRoot[0] ^= head
		c.SelectionProof[95] ^= proof
		c.Contribution.Slot += phase0.Slot(slot)
		c.AggregatorIndex += phase0.ValidatorIndex(aggregator)
		edited, _ := duty.NewContribution(c)
		return edited
	}
	vote, _ := m.(duty.SyncMessage)
	vote.Head[0] ^= head
	vote.Slot += duty.Slot(proof | slot | aggregator)
	return vote
}
