package chain

import (
	"cmp"
	"slices"
	"time"

	"github.com/splitkey/splitkey/internal/base/xmss"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/eth/heze"
	"github.com/splitkey/splitkey/internal/lab/ethspec"
	"github.com/splitkey/splitkey/internal/lab/record"
)

// This file is the specification's upgrade_to_izar.

const (
	gweiPerEther       = 1_000_000_000
	mostCompoundedGwei = 2048 * gweiPerEther // MAX_EFFECTIVE_BALANCE_ELECTRA
	mostIzarGwei       = 8192 * gweiPerEther // MAX_EFFECTIVE_BALANCE_IZAR
	unregisteredEpochs = 2048                // UNREGISTERED_VALIDATOR_WITHDRAWABILITY_DELAY
)

// IzarEpoch returns the fork's epoch on the chain, or ethspec.Never.
func (w *World) IzarEpoch() duty.Epoch {
	if w.plan.IzarEpoch == nil {
		return ethspec.Never
	}
	return firstEpoch + duty.Epoch(*w.plan.IzarEpoch)
}

func (w *World) underIzar(s duty.Slot) bool { return w.epochOf(s) >= w.IzarEpoch() }

// upgradeKnownAt returns the start of the last slot before Izar. The upgrade draws the duties of its epoch and the next
// again, so those that a node names before that moment do not hold.
func (w *World) upgradeKnownAt() time.Duration {
	if w.plan.IzarEpoch == nil {
		return never
	}
	return w.Start(w.firstSlotOf(w.IzarEpoch()) - 1)
}

// izarProposer draws from the validators that the fork keeps.
func (w *World) izarProposer(s duty.Slot, known time.Duration) (duty.ValidatorIndex, bool) {
	sh := w.shuffleOf(s, known)
	lot := w.random("proposer", uint64(s), uint64(sh.reshuffles)).IntN(1 << 30)
	if sh.void {
		lot++
	}
	return w.active.byLot(lot, w.epochOf(s))
}

// upgradeToIzar needs the lock of the requests.
func (s *server) upgradeToIzar() {
	w, fork := s.world, s.world.IzarEpoch()
	finalized := w.firstSlotOf(w.Source(w.Source(fork)))
	final := slices.DeleteFunc(slices.Clone(s.requests.registrations), func(r pqRegistration) bool { return r.slot > finalized })
	s.upgradeValidators(final)
	for target := range s.registry.size() {
		paid, pending := []duty.ValidatorIndex(nil), []duty.ValidatorIndex(nil)
		for _, source := range s.registry.account(target).sources {
			if s.isPaidOut(source, fork) {
				paid = append(paid, source)
			} else {
				pending = append(pending, source)
			}
		}
		s.registry.change(target, func(a *account) { a.sources = paid })
		for _, source := range pending {
			s.consolidateAtIzar(source, target)
		}
	}
	for _, r := range final {
		if _, exit := w.active.activeEpochs(r.validator); r.target != r.validator && exit == ethspec.Never {
			s.consolidateAtIzar(r.validator, r.target)
		}
	}

	crossings, staying := []record.Crossing{}, []duty.ValidatorIndex{}
	for v := range s.registry.size() {
		a := s.registry.account(v)
		if a.registered {
			staying = append(staying, v)
		} else if !s.isSlashed(v) && s.withdrawableEpoch(v, fork) >= fork {
			_, exit := w.active.activeEpochs(v)
			s.registry.change(v, func(a *account) { a.exitedAtIzar, a.exitBeforeIzar = true, exit })
			w.active.leaveBy(v, fork)
		}
		crossings = append(crossings, record.Crossing{Validator: v, Key: heze.Bytes40(a.xmssKey), Gwei: s.balance(v, fork), Exited: !a.registered})
	}
	w.active.keepOnly(staying)
	s.recorder.saveCrossings(crossings)
}

// upgradeValidators is upgrade_validators_to_izar.
func (s *server) upgradeValidators(final []pqRegistration) {
	for v := range s.registry.size() {
		s.registry.change(v, func(a *account) { a.xmssKey, a.izarCapGwei = xmss.PublicKey(a.key[:]), a.capGwei() })
	}
	for _, r := range final {
		if r.target != r.validator {
			continue
		}
		effective := s.effectiveBalance(r.validator, s.world.IzarEpoch()-1)
		s.registry.change(r.validator, func(a *account) {
			a.registered, a.xmssKey, a.vrfRoot = true, r.key, r.vrfRoot
			if asked := uint64(r.capEther) * gweiPerEther; stakeGwei <= asked && asked <= mostIzarGwei {
				a.izarCapGwei = max(asked, effective)
			}
		})
	}
	s.registry.indexXMSSKeys()
}

// consolidateAtIzar is is_valid_consolidation and apply_consolidation. It does not ask whose the target is.
func (s *server) consolidateAtIzar(source, target duty.ValidatorIndex) {
	fork := s.world.IzarEpoch()
	activation, _ := s.world.active.activeEpochs(source)
	_, targetsExit := s.world.active.activeEpochs(target)
	into := s.registry.account(target)
	if activation > fork || s.isSlashed(source) || targetsExit != ethspec.Never || !into.registered {
		return
	}
	less := func(a, b uint64) uint64 { return a - min(a, b) }
	gwei := min(less(into.izarCapGwei, s.balance(target, fork)), less(s.balance(source, fork), s.registry.account(source).pendingGwei(fork)))
	s.registry.change(source, func(a *account) { a.movedAtIzar -= int64(gwei) })
	s.registry.change(target, func(a *account) { a.movedAtIzar += int64(gwei) })
}

func (r *registry) indexXMSSKeys() {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.xmssIndices = make(map[xmss.PublicKey]duty.ValidatorIndex, len(r.accounts))
	for v := range r.accounts {
		r.xmssIndices[r.accounts[v].xmssKey] = duty.ValidatorIndex(v)
	}
}

func (rec *recorder) saveCrossings(crossings []record.Crossing) {
	rec.mu.Lock()
	defer rec.mu.Unlock()
	rec.failure = cmp.Or(rec.failure, record.Crossings.Save(rec.dir, crossings))
}
