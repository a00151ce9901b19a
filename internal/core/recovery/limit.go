package recovery

import (
	"errors"
	"time"

	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/eth/duty"
)

// This file has rule 6: how high a signing limit must be.

// ErrUnplaced says that an operator cannot yet tell what it may have signed.
var ErrUnplaced = errors.New(
	"this operator's beacon node has not confirmed its clock, so it cannot say what it may have signed")

// ExpectHandovers says that a pool has just asked for handovers. This may be a snapshot that was resumed a moment ago,
// with its clocks standing where they stood. So no earlier reading of the nodes' clocks counts for a signing limit.
func (m *Machine) ExpectHandovers() { m.time.handoverAt = m.Clock.now.Mono }

// SetSigningLimit ends a generation for a handover. It returns a limit over every signature of that generation that
// any image of this operator has backed. The limit is the one asked for, if that is high enough, and never cuts the
// present epoch short.
//
// A limit needs a reading of the nodes' clocks that is under a second old, and no older than the last ExpectHandovers.
// If there is no such reading, SetSigningLimit orders one, and the caller should ask again.
func (m *Machine) SetSigningLimit(v *cluster.Validator, asked duty.Watermark) (duty.Watermark, error) {
	if !m.since.placed || m.time.wrong {
		return duty.Watermark{}, ErrUnplaced
	}
	if m.Clock.now.Mono-m.Clock.lastAsked > stallLimit || m.Clock.lastAsked < m.time.handoverAt {
		if !m.time.reading {
			m.readClocks()
		}
		return duty.Watermark{}, ErrUnplaced
	}
	return m.Guard.SetSigningLimit(v, asked.Max(m.lowestLimit(v))), nil
}

// lowestLimit returns the lowest signing limit that rule 6 allows.
func (m *Machine) lowestLimit(v *cluster.Validator) duty.Watermark {
	limit := duty.Watermark{
		Source: m.lowestSource(v).Source,
		Target: max(m.since.epoch, m.Chain.EpochOf(m.wallSlot())) + 1,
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
