package ethspec

import (
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/eth/heze"
)

// Heze is the fork's name in the Beacon API.
const Heze = "heze"

// HezeFrom returns the Heze fork of a simulated chain.
func HezeFrom(e duty.Epoch) Fork { return Fork{Heze, HezeVersion, e} }

// UnderHeze reports whether a slot is at or after the Heze fork.
func (n Network) UnderHeze(s duty.Slot) bool { return n.under(Heze, s) }

// HezeBodyRoot hashes a body with gaps where eth1_data and deposits were.
func HezeBodyRoot(body *heze.BeaconBlockBody) duty.Root {
	bid := body.SignedExecutionPayloadBid
	return gappedContainer([]int{1, 6},
		byteVector(body.RANDAOReveal[:]),
		duty.Root(body.Graffiti),
		listRoot(body.ProposerSlashings, RootOf),
		listRoot(body.AttesterSlashings, RootOf),
		listRoot(body.Attestations, RootOf),
		listRoot(body.VoluntaryExits, RootOf),
		RootOf(body.SyncAggregate),
		listRoot(body.BLSToExecutionChanges, RootOf),
		container(bidRoot(bid.Message), byteVector(bid.Signature[:])),
		listRoot(body.PayloadAttestations, RootOf),
		HezeRequestsRoot(body.ParentExecutionRequests),
	)
}

// HezeBlockRoot hashes a block.
func HezeBlockRoot(b *heze.BeaconBlock) duty.Root {
	return container(Number(b.Slot), Number(b.ProposerIndex), duty.Root(b.ParentRoot), duty.Root(b.StateRoot), HezeBodyRoot(b.Body))
}

// HezeEnvelopeRoot hashes an envelope.
func HezeEnvelopeRoot(e *heze.ExecutionPayloadEnvelope) duty.Root {
	return progressiveContainer(
		RootOf(e.Payload),
		HezeRequestsRoot(e.ExecutionRequests),
		Number(e.BuilderIndex),
		duty.Root(e.BeaconBlockRoot),
		duty.Root(e.ParentBeaconBlockRoot),
	)
}

// HezeRequestsRoot hashes a payload's execution requests.
func HezeRequestsRoot(r *heze.ExecutionRequests) duty.Root {
	return progressiveContainer(
		listRoot(r.Deposits, RootOf),
		listRoot(r.Withdrawals, RootOf),
		listRoot(r.Consolidations, RootOf),
		listRoot(r.BuilderDeposits, RootOf),
		listRoot(r.BuilderExits, RootOf),
		listRoot(r.ValidatorPQRegistrations, validatorRegistrationRoot),
		listRoot(r.BuilderPQRegistrations, builderRegistrationRoot),
	)
}

func validatorRegistrationRoot(v *heze.ValidatorPQRegistrationRequest) duty.Root {
	return container(byteVector(v.SourceAddress[:]), byteVector(v.ValidatorPubkey[:]), byteVector(v.PQData[:]),
		Number(uint64(v.SweepThreshold)))
}

func builderRegistrationRoot(b *heze.BuilderPQRegistrationRequest) duty.Root {
	return container(byteVector(b.SourceAddress[:]), byteVector(b.BuilderPubkey[:]), byteVector(b.PQData[:]))
}
