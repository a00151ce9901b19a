package ethspec

import (
	"encoding/json"
	"errors"
	"slices"

	"github.com/OffchainLabs/go-bitfield"
	"github.com/attestantio/go-eth2-client/spec/gloas"
	"github.com/attestantio/go-eth2-client/spec/phase0"

	"github.com/splitkey/splitkey/internal/base/hextext"
	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/base/xmss"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/eth/izar"
)

// Izar is the fork's name in the Beacon API.
const Izar = "izar"

// IzarFrom returns the Izar fork of a simulated chain.
func IzarFrom(e duty.Epoch) Fork { return Fork{Izar, IzarVersion, e} }

// UnderIzar reports whether a slot is at or after the Izar fork.
func (n Network) UnderIzar(s duty.Slot) bool { return n.under(Izar, s) }

// SignatureSize returns the length of a slot's signatures.
func (n Network) SignatureSize(s duty.Slot) int {
	if n.UnderIzar(s) {
		return xmss.SignatureSize
	}
	return len(tbls.Signature{})
}

// NoSignature returns what a self-built bid of a slot has for a signature.
func (n Network) NoSignature(s duty.Slot) []byte {
	if n.UnderIzar(s) {
		return make([]byte, xmss.SignatureSize)
	}
	return Infinity[:]
}

// Keys are one signer's, before Izar and under it.
type Keys struct {
	BLS  tbls.PublicKey
	XMSS xmss.PublicKey
}

// ClaimIn returns the claim of a signature for a slot. One of the other fork's scheme is false.
func (n Network) ClaimIn(s duty.Slot, keys Keys, root duty.Root, signature []byte) Claim {
	switch {
	case n.UnderIzar(s):
		return Claim{Root: root, xmssKey: keys.XMSS, xmssSignature: string(signature)}
	case len(signature) != len(tbls.Signature{}):
		return Claim{Root: root}
	}
	return Claim{Key: keys.BLS, Root: root, Signature: tbls.Signature(signature)}
}

// ClaimOf returns the claim of an extra's own signature.
func (n Network) ClaimOf(e Extra, keys Keys) Claim {
	if e.XMSSSignature != nil {
		return n.ClaimIn(e.Slot, keys, e.Root, e.XMSSSignature)
	}
	return n.ClaimIn(e.Slot, keys, e.Root, e.Signature[:])
}

func (c Claim) trueByXMSS() bool {
	signature, err := xmss.ParseSignature([]byte(c.xmssSignature))
	return err == nil && c.xmssKey.Verify(xmss.Pad(c.Root), signature)
}

// readUnderEither reads a message with a signature of either scheme. convert gets a leanXMSS signature as zero.
func readUnderEither[T any](text []byte, convert func(*T, phase0.BLSSignature) (Extra, error)) (Extra, error) {
	var signed struct {
		Message   *T
		Signature string
	}
	if err := json.Unmarshal(text, &signed); err != nil {
		return Extra{}, err
	}
	if signed.Message == nil {
		return Extra{}, errors.New("message missing")
	}
	var short phase0.BLSSignature
	if hextext.Decode(short[:], []byte(signed.Signature)) == nil {
		return convert(signed.Message, short)
	}
	e, err := convert(signed.Message, short)
	e.XMSSSignature = make([]byte, xmss.SignatureSize)
	return e, errors.Join(err, hextext.Decode(e.XMSSSignature, []byte(signed.Signature)))
}

// IzarPreferencesFromSSZ is ListFromSSZ for the preferences of Izar.
func IzarPreferencesFromSSZ(body []byte) (list []json.RawMessage, _ error) {
	message := new(gloas.ProposerPreferences)
	size := message.SizeSSZ()
	if len(body)%(size+xmss.SignatureSize) != 0 {
		return nil, errors.New("the list ends within an item")
	}
	for item := range slices.Chunk(body, size+xmss.SignatureSize) {
		if err := message.UnmarshalSSZ(item[:size]); err != nil {
			return nil, err
		}
		text, err := json.Marshal(map[string]any{"message": message, "signature": string(hextext.Encode(item[size:]))})
		if err != nil {
			return nil, err
		}
		list = append(list, text)
	}
	return list, nil
}

// IzarBodyRoot hashes a body with gaps where the fields were that Heze and Izar remove.
func IzarBodyRoot(body *izar.BeaconBlockBody) duty.Root {
	var reveal []duty.Root
	for _, node := range body.RANDAOReveal {
		reveal = append(reveal, byteVector(node[:]))
	}
	header := func(h *izar.Signed[phase0.BeaconBlockHeader]) duty.Root {
		return container(RootOf(h.Message), byteVector(h.Signature[:]))
	}
	bid := body.SignedExecutionPayloadBid
	return gappedContainer([]int{1, 6, 7, 8, 9, 11},
		container(reveal...),
		duty.Root(body.Graffiti),
		listRoot(body.ProposerSlashings, func(s *izar.ProposerSlashing) duty.Root { return container(header(s.First), header(s.Second)) }),
		listRoot(body.AttesterSlashings, func(s *izar.AttesterSlashing) duty.Root {
			return container(indexedRoot(s.First), indexedRoot(s.Second))
		}),
		listRoot(body.Attestations, izarAttestationRoot),
		container(bidRoot(bid.Message), byteVector(bid.Signature[:])),
		IzarRequestsRoot(body.ParentExecutionRequests),
	)
}

func signaturesRoot(signatures []izar.Signature) duty.Root {
	return listRoot(signatures, func(s izar.Signature) duty.Root { return byteVector(s[:]) })
}

func izarAttestationRoot(a *izar.Attestation) duty.Root {
	return progressiveContainer(
		bitsRoot(bitfield.Bitlist(a.AggregationBits)), RootOf(a.Data), signaturesRoot(a.Signatures), byteVector(a.CommitteeBits[:]))
}

func indexedRoot(a *izar.IndexedAttestation) duty.Root {
	var packed []byte
	for _, index := range a.AttestingIndices {
		number := Number(index)
		packed = append(packed, number[:8]...)
	}
	return progressiveContainer(progressiveList(chunks(packed), len(a.AttestingIndices)), RootOf(a.Data), signaturesRoot(a.Signatures))
}

// IzarBlockRoot hashes a block.
func IzarBlockRoot(b *izar.BeaconBlock) duty.Root {
	return container(Number(b.Slot), Number(b.ProposerIndex), duty.Root(b.ParentRoot), duty.Root(b.StateRoot), IzarBodyRoot(b.Body))
}

// IzarEnvelopeRoot hashes an envelope.
func IzarEnvelopeRoot(e *izar.ExecutionPayloadEnvelope) duty.Root {
	return progressiveContainer(RootOf(e.Payload), IzarRequestsRoot(e.ExecutionRequests), Number(e.BuilderIndex),
		duty.Root(e.BeaconBlockRoot), duty.Root(e.ParentBeaconBlockRoot))
}

// IzarRequestsRoot hashes a payload's execution requests.
func IzarRequestsRoot(r *izar.ExecutionRequests) duty.Root {
	return progressiveContainer(
		listRoot(r.Deposits, RootOf),
		listRoot(r.Withdrawals, RootOf),
		listRoot(r.Consolidations, RootOf),
		listRoot(r.LegacyBuilderDeposits, RootOf),
		listRoot(r.BuilderExits, RootOf),
		listRoot(r.ValidatorPQRegistrations, validatorRegistrationRoot),
		listRoot(r.BuilderPQRegistrations, builderRegistrationRoot),
		listRoot(r.ValidatorDeposits, func(d *izar.ValidatorDepositRequest) duty.Root {
			return container(byteVector(d.Key[:]), byteVector(d.VRFRoot[:]), byteVector(d.ExecutionAddress[:]),
				Number(d.MaxEffectiveBalance), Number(d.Amount))
		}),
		listRoot(r.BuilderDeposits, func(d *izar.BuilderDepositRequest) duty.Root {
			return container(byteVector(d.Key[:]), byteVector(d.ExecutionAddress[:]), Number(d.Amount))
		}),
	)
}
