package builders

import (
	apigloas "github.com/attestantio/go-eth2-client/api/v1/gloas"
	"github.com/attestantio/go-eth2-client/spec/deneb"
	"github.com/attestantio/go-eth2-client/spec/gloas"
	"github.com/attestantio/go-eth2-client/spec/phase0"

	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/eth/heze"
	"github.com/splitkey/splitkey/internal/lab/ethspec"
)

// The lab drafts every block with a bid in Gloas's types. This file gives a draft the form of its slot's fork.

// RequestsRoot returns what a slot's bid says of a draft's execution requests.
func RequestsRoot(n ethspec.Network, s duty.Slot, draft *gloas.ExecutionRequests) phase0.Root {
	if n.UnderIzar(s) {
		return phase0.Root(ethspec.IzarRequestsRoot(izarRequests(draft)))
	}
	if n.UnderHeze(s) {
		return phase0.Root(ethspec.HezeRequestsRoot(hezeRequests(draft)))
	}
	return phase0.Root(ethspec.RootOf(draft))
}

// BlockRoot returns the root that a draft has under its fork.
func BlockRoot(n ethspec.Network, draft *gloas.BeaconBlock) phase0.Root {
	if n.UnderHeze(duty.Slot(draft.Slot)) {
		return phase0.Root(ethspec.HezeBlockRoot(hezeBlock(draft)))
	}
	return phase0.Root(ethspec.RootOf(draft))
}

// Forms holds a block as a node gives it. Only a self-built one has the last two.
type Forms struct{ Block, Envelope, Contents duty.Container }

// FormsOf returns a draft in its fork's types.
func FormsOf(n ethspec.Network, draft *apigloas.BlockContents) Forms {
	if !n.UnderHeze(duty.Slot(draft.Block.Slot)) {
		return Forms{draft.Block, draft.ExecutionPayloadEnvelope, draft}
	}
	contents := hezeContents(draft)
	return Forms{heze.Wrap(contents.Block), heze.Wrap(contents.ExecutionPayloadEnvelope), heze.Wrap(contents)}
}

// Value returns a draft as an operator holds it.
func Value(n ethspec.Network, draft *apigloas.BlockContents) (*duty.BidBlock, error) {
	switch {
	case n.UnderHeze(duty.Slot(draft.Block.Slot)):
		return duty.NewHezeBlock(hezeContents(draft))
	case draft.ExecutionPayloadEnvelope == nil:
		return duty.NewBidBlock(draft.Block)
	}
	return duty.NewSelfBuiltBlock(draft)
}

func hezeContents(draft *apigloas.BlockContents) *heze.BlockContents {
	contents := &heze.BlockContents{
		Block:     hezeBlock(draft.Block),
		KZGProofs: append([]deneb.KZGProof{}, draft.KZGProofs...), // a nil list would be null in JSON
		Blobs:     append([]deneb.Blob{}, draft.Blobs...),
	}
	if e := draft.ExecutionPayloadEnvelope; e != nil {
		contents.ExecutionPayloadEnvelope = &heze.ExecutionPayloadEnvelope{
			Payload:               e.Payload,
			ExecutionRequests:     hezeRequests(e.ExecutionRequests),
			BuilderIndex:          uint64(e.BuilderIndex),
			BeaconBlockRoot:       e.BeaconBlockRoot,
			ParentBeaconBlockRoot: e.ParentBeaconBlockRoot,
		}
	}
	return contents
}

func hezeBlock(draft *gloas.BeaconBlock) *heze.BeaconBlock {
	body := draft.Body
	return &heze.BeaconBlock{
		Slot: draft.Slot, ProposerIndex: draft.ProposerIndex, ParentRoot: draft.ParentRoot, StateRoot: draft.StateRoot,
		Body: &heze.BeaconBlockBody{
			RANDAOReveal: body.RANDAOReveal, Graffiti: body.Graffiti, SyncAggregate: body.SyncAggregate,
			ProposerSlashings: body.ProposerSlashings, AttesterSlashings: body.AttesterSlashings,
			Attestations: body.Attestations, PayloadAttestations: body.PayloadAttestations,
			VoluntaryExits: body.VoluntaryExits, BLSToExecutionChanges: body.BLSToExecutionChanges,
			SignedExecutionPayloadBid: body.SignedExecutionPayloadBid,
			ParentExecutionRequests:   hezeRequests(body.ParentExecutionRequests),
		},
	}
}

// hezeRequests adds a registration of each kind, so that an operator that drops either list signs a wrong root.
func hezeRequests(draft *gloas.ExecutionRequests) *heze.ExecutionRequests {
	return &heze.ExecutionRequests{
		Deposits: draft.Deposits, Withdrawals: draft.Withdrawals, Consolidations: draft.Consolidations,
		BuilderDeposits: draft.BuilderDeposits, BuilderExits: draft.BuilderExits,
		ValidatorPQRegistrations: []*heze.ValidatorPQRegistrationRequest{{PQData: heze.Bytes80{1, 79: 2}, SweepThreshold: 300}},
		BuilderPQRegistrations:   []*heze.BuilderPQRegistrationRequest{{PQData: heze.Bytes40{3, 39: 4}}},
	}
}
