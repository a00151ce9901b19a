package recovery

import (
	"errors"
	"fmt"
	"time"

	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/core/slashing"
	"github.com/splitkey/splitkey/internal/eth/duty"
)

// This file has the signing-limit rule: how high a signing limit must be.

// ErrUnplaced says that an operator cannot yet tell what it may have signed.
var ErrUnplaced = errors.New(
	"this operator's beacon node has not confirmed its clock, or no peer hears it, so it cannot say what it may have signed")

// ExpectHandovers says that a pool has just asked for handovers. This may be a snapshot that was resumed a moment ago,
// with its clocks standing where they stood. So no earlier reading of the nodes' clocks counts for a signing limit.
func (m *Machine) ExpectHandovers() { m.time.handoverAt = m.Clock.now.Mono }

// CheckSigningLimit fails unless a limit lies over every signature of a generation that any image of this operator
// has backed. We need hold no share of the generation: an earlier image may have had one.
//
// It returns slashing.ErrSealed only if nothing else is in the way.
//
// A limit needs a reading of the nodes' clocks that is under a second old, and no older than the last ExpectHandovers.
// If there is no such reading, CheckSigningLimit orders one and returns ErrUnplaced, and the caller should ask again.
func (m *Machine) CheckSigningLimit(v *cluster.Validator, limit duty.Watermark) error {
	if !m.since.placed || m.time.wrong || m.Clock.CutOff() {
		return ErrUnplaced
	}
	if m.Clock.now.Mono-m.Clock.lastAsked > StallLimit || m.Clock.lastAsked < m.time.handoverAt {
		if !m.time.reading {
			m.readClocks()
		}
		return ErrUnplaced
	}
	lowest := m.lowestLimit(v)
	if limit.Source < lowest.Source {
		return fmt.Errorf("%w: its source is %d, and we cannot rule out a vote with source %d; "+
			"wait for finality, or see `splitkey pool vouch`", slashing.ErrLimitTooLow, limit.Source, lowest.Source)
	}
	if !limit.Covers(lowest) {
		return fmt.Errorf("%w: by our clock, it must lie in epoch %d or later", slashing.ErrLimitTooLow, lowest.Target)
	}
	if err := m.Guard.CheckSigningLimit(v, limit); err != nil {
		return err
	}
	// The seal rule. Until our latest epoch has begun, a later process can start in the one before, and find that one's seal.
	s := &m.since
	isEarly := s.epoch > 0 && !m.hasBegun(m.Chain.FirstSlot(s.epoch))
	if isEarly || m.Guard.MayBeSealed(v, s.epoch, s.epoch >= s.firstOwned || m.ownsByProof(v)) {
		return slashing.ErrSealed
	}
	return nil
}

// SetSigningLimit ends a generation at exactly this limit, or fails as CheckSigningLimit does.
func (m *Machine) SetSigningLimit(v *cluster.Validator, limit duty.Watermark) error {
	if err := m.CheckSigningLimit(v, limit); err != nil {
		return err
	}
	return m.Guard.SetSigningLimit(v, limit)
}

// lowestLimit returns the lowest signing limit that the signing-limit rule allows. It changes nothing, since any pool that we serve can
// make us ask about any key.
func (m *Machine) lowestLimit(v *cluster.Validator) duty.Watermark {
	nextEpoch := max(m.since.epoch, m.Chain.EpochOf(m.wallSlot())) + 1
	limit := duty.Watermark{Source: m.lowestSourceAtStart(v), Target: nextEpoch, Slot: m.Chain.FirstSlot(nextEpoch)}
	lowest, known := m.Guard.LowestSource(v)
	if known {
		limit.Source = m.overShownVotes(v, lowest.Source, lowest.ByPlan)
	}
	// The latest epoch's plan may not have set the lowest source yet, and we may still sign under that plan.
	plan, planned := m.Guard.Plan(v, m.since.epoch)
	if planned {
		limit.Source = max(limit.Source, plan.Source)
	}
	return limit
}

// WorstCase returns a watermark over all that an operator can have planned or signed until a moment, whatever its
// disk says. The moment must be by the latest of its clocks.
func WorstCase(c *duty.Chain, until time.Time, maxSkew time.Duration) duty.Watermark {
	slot, _ := c.SlotAt(until.Add(maxSkew + LargestSkew))
	epoch := c.EpochOf(slot)
	return duty.Watermark{Source: max(epoch, 1) - 1, Target: epoch + 1, Slot: slot + 1}
}
