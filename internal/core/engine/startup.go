package engine

import (
	"time"

	"github.com/splitkey/splitkey/internal/eth/duty"
)

// Startup watches the clock from the moment a process holds its folder until its engine runs. Nothing is signed
// in between, so the fence is for the slot in which it began, however slow the disk or the beacon node was.
//
// The driver calls Look at intervals, and Hear when the beacon node answers. If Heard holds after a Look, it calls New.
type Startup struct {
	lastLook   Instant // what the next Look is compared with, or else the engine's first Step
	quietSince Instant // no copy of us can have signed after this

	heard      bool          // the beacon node has answered, and the clock has not jumped since
	askedAt    time.Duration // when it was asked, on the monotonic clock
	beaconSlot duty.Slot     // what it said
}

// NewStartup takes the first reading of the clock.
func NewStartup(now Instant) *Startup { return &Startup{lastLook: now, quietSince: now} }

// Look takes a reading, which was due at most expected after the last one. After a jump or a
// pause another copy of us may have run, so the Startup begins again, and the beacon node must be asked again.
func (s *Startup) Look(now Instant, expected, maxSkew time.Duration) {
	if set, overslept := jump(s.lastLook, now, expected, maxSkew); set != 0 || overslept != 0 {
		s.quietSince, s.heard = now, false
	}
	s.lastLook = now
}

// Hear takes the slot that the beacon node named, and when it was asked. It counts once the next Look finds no jump.
func (s *Startup) Hear(asked Instant, beaconSlot duty.Slot) {
	s.heard, s.askedAt, s.beaconSlot = true, asked.Mono, beaconSlot
}

// Heard reports whether an engine can start.
func (s *Startup) Heard() bool { return s.heard }

// NoteTwin says that another process with our identity may have signed until the last Look.
func (s *Startup) NoteTwin() { s.quietSince = s.lastLook }

// fenceAt returns the moment to fence at, and the latest slot that the beacon node can have been in then.
func (s *Startup) fenceAt(c *duty.Chain) (Instant, duty.Slot) {
	at := s.quietSince
	// A long wait earns nothing: it is how a move to a new machine looks, with the old one still signing.
	if s.lastLook.Mono-at.Mono > 2*time.Duration(c.SlotsPerEpoch)*c.SlotLength {
		at = s.lastLook
	}
	return at, latestSlotBefore(c, s.beaconSlot, max(0, s.askedAt-at.Mono))
}
