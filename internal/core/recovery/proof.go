package recovery

import (
	"math"

	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/eth/duty"
)

// This file says what a proven start counts as. Package keeper keeps the stamps that prove one.

// Proof is what the stamps off the disk say of one start.
type Proof struct {
	Start, Signs uint64 // as Clock.Starts and Clock.Signs were when the stamps were asked for
	Keeper, TPM  Match
	// Revoked comes with the keeper's stamp. Only a plan for a later epoch shows a pass of the start check.
	Revoked duty.Epoch
}

// Match says whether one place has a stamp of just the plans in the store.
type Match struct {
	Matches bool
	Doubt   duty.Epoch // no plan for a later epoch is missing from the store
	// Away says that a copy of the operator may have run. The match then counts only for a start epoch up to Held.
	Away bool
	Held duty.Epoch
}

// AllRevoked is Proof.Revoked for a stamp that says nothing of passes, as after an absence, in which a copy may have handed over.
const AllRevoked duty.Epoch = math.MaxUint64

// What has proven a start.
const (
	ByKeeper = "keeper"
	ByTPM    = "tpm"
)

// HearProof takes the answer for which Config.AwaitsProofs has each start wait. It ignores one for an earlier start.
func (m *Machine) HearProof(proof Proof) {
	if proof.Start == m.Clock.Starts() && !m.since.placed {
		m.since.proof = &proof
		m.keepTime()
	}
}

// doubtEpoch returns the last epoch for which the store may lack a plan, and what has proven that, if anything has.
func (m *Machine) doubtEpoch(startEpoch duty.Epoch) (doubt duty.Epoch, provenBy string) {
	doubt = startEpoch
	proof := m.since.proof
	if proof == nil {
		return doubt, ""
	}
	if proof.TPM.Matches && proof.TPM.Doubt <= doubt {
		doubt, provenBy = proof.TPM.Doubt, ByTPM
	}
	if m.keeperMatches(startEpoch) && proof.Keeper.Doubt <= doubt {
		doubt, provenBy = proof.Keeper.Doubt, ByKeeper
	}
	return doubt, provenBy
}

// keeperMatches heeds a node's veto that comes after the keeper's answer: the keeper is then part of a resumed snapshot.
func (m *Machine) keeperMatches(startEpoch duty.Epoch) bool {
	proof := m.since.proof
	if proof == nil || proof.Keeper.Away && startEpoch > proof.Keeper.Held {
		return false
	}
	return proof.Keeper.Matches && proof.Signs == m.Clock.Signs()
}

// keepPasses carries the passes of the start check over a start that the keeper proves, and revokes them at any other.
func (m *Machine) keepPasses() {
	s := &m.since
	if !m.keeperMatches(s.startEpoch) {
		m.Guard.RevokePasses(s.startEpoch)
		return
	}
	revoked := s.proof.Revoked
	if revoked == AllRevoked {
		revoked = s.startEpoch
	}
	m.Guard.KeepPasses(max(s.proof.Keeper.Doubt, revoked))
}

// countsAsStartedIn returns the epoch in which this start counts as made, for one validator. No image has written a
// plan for its key after that epoch, in any generation. It is the start epoch, unless the start is proven.
func (m *Machine) countsAsStartedIn(v *cluster.Validator) duty.Epoch {
	s := &m.since
	if s.doubt == s.startEpoch {
		return s.startEpoch
	}
	return min(max(s.doubt, m.Guard.LastPlanned(v)), s.startEpoch)
}

// mayOwn reports whether this process owns an epoch for any validator.
func (m *Machine) mayOwn(epoch duty.Epoch) bool {
	return epoch >= m.since.firstOwned || epoch > m.since.doubt && !m.Chain.RulesIn(epoch).HashBased
}

// ownsByProof reports whether a proof lets us write a validator's plan for the start epoch.
func (m *Machine) ownsByProof(v *cluster.Validator) bool {
	return m.since.epoch > m.countsAsStartedIn(v)
}
