package chain

import (
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"strings"

	apielectra "github.com/attestantio/go-eth2-client/api/v1/electra"
	"github.com/attestantio/go-eth2-client/api/v1/fulu"
	"github.com/attestantio/go-eth2-client/spec/phase0"

	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/lab/ethspec"
	"github.com/splitkey/splitkey/internal/lab/record"
)

var errNotJSON = &apiError{Code: http.StatusUnsupportedMediaType, Message: "send this as JSON"}

func (s *server) submitAttestations(c *call) error {
	if c.hasSSZ() {
		return errNotJSON
	}
	submissions, err := parseAttestations(c.body)
	if err != nil {
		return badRequest(err)
	}
	return s.take(c, submissions...)
}

func (s *server) submitBlock(c *call) error {
	if isHanded, err := s.takeHanded(c); isHanded {
		return err
	}
	if c.checkGloasHeader() == nil {
		return s.submitGloasBlock(c)
	}
	return s.submitOlderBlock(c, s.readBlock)
}

func (s *server) submitBlindedBlock(c *call) error { return s.submitOlderBlock(c, s.readBlindedBlock) }

// submitOlderBlock takes a full or a blinded block of a fork before Gloas, whichever read reads.
func (s *server) submitOlderBlock(c *call, read func(body []byte, ssz bool) (submission, error)) error {
	block, err := read(c.body, c.hasSSZ())
	if err != nil {
		return badRequest(err)
	}
	if s.world.underGloas(block.duty.Slot) {
		return badRequest(errors.New("since Gloas, a block holds a bid, and no payload or header of one"))
	}
	return s.take(c, block)
}

func (s *server) readBlock(body []byte, ssz bool) (submission, error) {
	var signed fulu.SignedBlockContents
	if err := decode(body, ssz, &signed); err != nil {
		return submission{}, err
	}
	if signed.SignedBlock == nil || signed.SignedBlock.Message == nil {
		return submission{}, errors.New("no signed_block")
	}
	b := signed.SignedBlock.Message
	details := record.Block{FeeRecipient: duty.Address(b.Body.ExecutionPayload.FeeRecipient), Graffiti: b.Body.Graffiti, Blobs: len(b.Body.BlobKZGCommitments)}
	if !s.world.areBlobsOf(duty.Slot(b.Slot), b.Body.BlobKZGCommitments, signed.Blobs, signed.KZGProofs) {
		details.Flaw = "its blobs and proofs are not those of its commitments"
	}
	header := phase0.BeaconBlockHeader{Slot: b.Slot, ProposerIndex: b.ProposerIndex, ParentRoot: b.ParentRoot, StateRoot: b.StateRoot}
	return proposalOf(header, ethspec.RootOf(b.Body), signed.SignedBlock.Signature[:], details), nil
}

func (s *server) readBlindedBlock(body []byte, ssz bool) (submission, error) {
	var signed apielectra.SignedBlindedBeaconBlock
	if err := decode(body, ssz, &signed); err != nil {
		return submission{}, err
	}
	b := signed.Message
	if b == nil {
		return submission{}, errors.New("no message")
	}
	paid, known := s.builder.pays(b.Body.ExecutionPayloadHeader)
	details := record.Block{FeeRecipient: paid, Graffiti: b.Body.Graffiti, Blinded: true, Blobs: len(b.Body.BlobKZGCommitments)}
	if !known {
		details.Flaw = "no builder has its payload"
	}
	header := phase0.BeaconBlockHeader{Slot: b.Slot, ProposerIndex: b.ProposerIndex, ParentRoot: b.ParentRoot, StateRoot: b.StateRoot}
	return proposalOf(header, ethspec.RootOf(b.Body), signed.Signature[:], details), nil
}

func proposalOf(h phase0.BeaconBlockHeader, body duty.Root, signature []byte, details record.Block) submission {
	header := duty.Header{
		Slot: duty.Slot(h.Slot), Proposer: duty.ValidatorIndex(h.ProposerIndex), ParentRoot: duty.Root(h.ParentRoot), StateRoot: duty.Root(h.StateRoot), BodyRoot: body,
	}
	details.Root = header.Root()
	return submission{
		duty:    duty.Duty{Kind: duty.KindProposal, Slot: header.Slot, Validator: header.Proposer},
		message: header, signature: signature, block: &details,
	}
}

func (c *call) hasSSZ() bool {
	return strings.HasPrefix(c.request.Header.Get("Content-Type"), contentSSZ)
}

func (s *server) forkName(slot duty.Slot) string { return s.network.ForkAt(s.world.epochOf(slot)).Name }

func (s *server) checkVersion(c *call, slot duty.Slot) error {
	if !strings.EqualFold(c.request.Header.Get(versionHeader), s.forkName(slot)) {
		return fmt.Errorf("%s must be %s for slot %d", versionHeader, s.forkName(slot), slot)
	}
	return nil
}

// take stamps submissions with the moment at which they arrived, before they were parsed.
// They are verified later, so success says only that they are well formed. Under own_blocks a block is stamped once it is verified.
func (s *server) take(c *call, submissions ...submission) error {
	for i := range submissions {
		if err := s.checkVersion(c, submissions[i].duty.Slot); err != nil {
			return badRequest(err)
		}
		if size := s.network.SignatureSize(submissions[i].duty.Slot); len(submissions[i].signature) != size {
			return badRequest(fmt.Errorf("a signature of slot %d has %d bytes", submissions[i].duty.Slot, size))
		}
		submissions[i].at = s.start.Add(c.view.at)
		submissions[i].by, submissions[i].reached = c.view.operator, c.reached
		if s.Plan.OwnBlocks && submissions[i].block != nil {
			submissions[i].at = s.start.Add(s.landBlock(submissions[i]))
			s.handOwnBlock(c.view.operator, submissions[i].duty.Slot, submissions[i].block.Root)
		}
	}
	return s.recorder.receive(func(q *inbox) { q.submissions = append(q.submissions, submissions...) })
}

func parseAttestations(body []byte) ([]submission, error) {
	var list []struct {
		Committee uint64              `json:"committee_index,string"`
		Attester  duty.ValidatorIndex `json:"attester_index,string"`
		Data      json.RawMessage     `json:"data"`
		Signature record.Hex          `json:"signature"`
	}
	if err := json.Unmarshal(body, &list); err != nil {
		return nil, err
	}
	parsed := map[string]duty.Attestation{} // a request's attestations mostly share their data
	submissions := make([]submission, len(list))
	for i, a := range list {
		data, known := parsed[string(a.Data)]
		if !known {
			if err := json.Unmarshal(a.Data, &data); err != nil {
				return nil, fmt.Errorf("attestation %d: data: %w", i, err)
			}
			parsed[string(a.Data)] = data
		}
		submissions[i] = submission{
			duty:    duty.Duty{Kind: duty.KindAttestation, Slot: data.Slot, Validator: a.Attester, CommitteeIndex: a.Committee},
			message: data, signature: a.Signature,
		}
	}
	return submissions, nil
}

func decode(body []byte, ssz bool, into interface{ UnmarshalSSZ([]byte) error }) (err error) {
	// The library's JSON decoders were not written for hostile input.
	defer func() {
		if r := recover(); r != nil {
			err = fmt.Errorf("malformed: %v", r)
		}
	}()
	if ssz {
		return into.UnmarshalSSZ(body)
	}
	return json.Unmarshal(body, into)
}
