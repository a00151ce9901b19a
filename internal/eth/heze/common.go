package heze

import "github.com/attestantio/go-eth2-client/spec/gloas"

// This file gives code that serves both forks the fields that they have in common, in Gloas's types.
// The results share those fields with the original. Their roots and encodings are of no use.

// Common returns all of the block but its parent's post-quantum registrations.
func (b *BeaconBlock) Common() *gloas.BeaconBlock {
	return &gloas.BeaconBlock{
		Slot: b.Slot, ProposerIndex: b.ProposerIndex, ParentRoot: b.ParentRoot, StateRoot: b.StateRoot,
		Body: &gloas.BeaconBlockBody{
			RANDAOReveal:              b.Body.RANDAOReveal,
			Graffiti:                  b.Body.Graffiti,
			ProposerSlashings:         b.Body.ProposerSlashings,
			AttesterSlashings:         b.Body.AttesterSlashings,
			Attestations:              b.Body.Attestations,
			VoluntaryExits:            b.Body.VoluntaryExits,
			SyncAggregate:             b.Body.SyncAggregate,
			BLSToExecutionChanges:     b.Body.BLSToExecutionChanges,
			SignedExecutionPayloadBid: b.Body.SignedExecutionPayloadBid,
			PayloadAttestations:       b.Body.PayloadAttestations,
			ParentExecutionRequests:   b.Body.ParentExecutionRequests.common(),
		},
	}
}

// Common returns all of the envelope but its post-quantum registrations.
func (e *ExecutionPayloadEnvelope) Common() *gloas.ExecutionPayloadEnvelope {
	return &gloas.ExecutionPayloadEnvelope{
		Payload:               e.Payload,
		ExecutionRequests:     e.ExecutionRequests.common(),
		BuilderIndex:          gloas.BuilderIndex(e.BuilderIndex),
		BeaconBlockRoot:       e.BeaconBlockRoot,
		ParentBeaconBlockRoot: e.ParentBeaconBlockRoot,
	}
}

func (r *ExecutionRequests) common() *gloas.ExecutionRequests {
	return &gloas.ExecutionRequests{
		Deposits:        r.Deposits,
		Withdrawals:     r.Withdrawals,
		Consolidations:  r.Consolidations,
		BuilderDeposits: r.BuilderDeposits,
		BuilderExits:    r.BuilderExits,
	}
}
