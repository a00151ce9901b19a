package driver

import (
	"fmt"
	"time"

	"github.com/splitkey/splitkey/internal/eth/duty"
)

const (
	// stopSlots is the longest that an ordinary stop waits.
	stopSlots = 4
	// edgeSlots is how many of an epoch's last slots are near its edge. An epoch's plans are written in its first
	// two slots, so a stop that begins in the last two can wait for them.
	edgeSlots = 2
	// restartTime is how long a restart should be able to take without reaching the next epoch:
	// 5 s away, and 2 s by which a start may be placed later than it was. It matters only if slots are short.
	restartTime = 7 * time.Second
)

// stop is an ordinary stop that waits for its moment.
//
// A process does not own the epoch in which it starts, and can follow only the plans that are on its disk.
// If more than f members are away over an epoch's edge, they lose that epoch, and without finality every later one.
// So a stop near an edge waits for the next epoch's plans. Every stop then waits for its slot's duties.
type stop struct {
	leave  func()
	giveUp time.Duration // on the monotonic clock

	awaitsPlans bool
	epoch       duty.Epoch // whose plans it waits for
	slot        duty.Slot  // whose duties it waits for, once it has those plans
	idle        bool       // the last look found nothing to wait for
}

// Stop begins an ordinary stop, and calls leave once the moment is good, or four slots have passed.
// The engine works on as usual meanwhile.
func (d *Driver) Stop(leave func()) {
	if !d.Running() {
		leave()
		return
	}
	now := d.platform.Now()
	slot, begun := d.chain.SlotAt(now.Wall)
	if !begun {
		leave()
		return
	}
	s := &stop{leave: leave, giveUp: now.Mono + stopSlots*d.chain.SlotLength, slot: slot}
	s.epoch, s.awaitsPlans = epochToAwait(d.chain, slot)
	d.continueStop(s)
}

// epochToAwait returns the epoch whose plans a stop waits for, if the stop begins in a slot near an epoch's edge.
func epochToAwait(c *duty.Chain, slot duty.Slot) (epoch duty.Epoch, near bool) {
	nearSlots := duty.Slot(edgeSlots)
	if edgeSlots*c.SlotLength < restartTime {
		nearSlots++ // any more, and the next epoch would begin only after the wait's end
	}
	epoch = c.EpochOf(slot)
	if slot+nearSlots >= c.FirstSlot(epoch+1) {
		return epoch + 1, true
	}
	// Plans that are still missing later in an epoch are not about to come.
	return epoch, slot < c.FirstSlot(epoch)+stopSlots
}

// continueStop leaves once two looks in a row have found nothing to wait for.
// The pause between the two lets our last frames go out.
func (d *Driver) continueStop(s *stop) {
	now := d.platform.Now()
	reason := d.reasonToStay(s, now.Wall)
	if reason == "" && (s.idle || now.Mono >= s.giveUp) {
		s.leave()
		return
	}
	if now.Mono >= s.giveUp {
		d.cfg.Log.Warn("we have waited four slots, and stop now", "still_waiting", reason)
		s.leave()
		return
	}
	s.idle = reason == ""
	if reason != "" && reason != d.Stopping() {
		d.stopping.Store(&reason)
		d.cfg.OnSetback()
		d.cfg.Log.Info("stopping: " + reason + ". That takes four slots at most; a second signal stops us at once")
	}
	d.platform.After(min(d.chain.Span(duty.StopPause), s.giveUp-now.Mono), func() { d.continueStop(s) })
}

// reasonToStay returns what a stop waits for now, or "".
func (d *Driver) reasonToStay(s *stop, now time.Time) string {
	slot, _ := d.chain.SlotAt(now)
	if s.awaitsPlans {
		if !d.honest.Planned(s.epoch) {
			return fmt.Sprintf("we wait until the plans for epoch %d are on the disk, "+
				"since a restart without them could cost that whole epoch", s.epoch)
		}
		s.awaitsPlans = false
		s.slot = slot
	}
	if slot <= s.slot && (d.honest.OwesDuties() || d.submits.busy()) {
		return fmt.Sprintf("we wait until our duties of slot %d are done", s.slot)
	}
	return ""
}

// Stopping returns what an ordinary stop has last waited for, or "" if there is none. It may be called anywhere.
func (d *Driver) Stopping() string {
	if reason := d.stopping.Load(); reason != nil {
		return *reason
	}
	return ""
}
