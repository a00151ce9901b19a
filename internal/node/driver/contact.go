package driver

import (
	"time"

	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/core/recovery"
)

// keepContact hails the peers if a contact is owed, and tells the stamps of an absence: see recovery's absence rule.
func (d *Driver) keepContact() {
	d.unheard.Store(d.clock.Unheard())
	if edges := d.clock.AbsenceEdges(); d.folder.Stamps != nil && (edges != d.stamping.edges || d.clock.Absent()) {
		d.stamping.edges = edges
		d.folder.Stamps.NoteAbsence()
	}
	due, widely := d.clock.TakeHail()
	if !due {
		return
	}
	now := d.clock.Now().Mono
	if d.folder.Hail(d.committees(), now, widely) {
		d.platform.After(0, func() { d.hearAnswer(now, recovery.Enough) })
	}
}

func (d *Driver) committees() []*cluster.Committee {
	if d.Running() {
		return d.InService().Committees()
	}
	if d.folder.Seats == nil {
		d.folder.Seats = SeatsOf(d.folder.ShareDB.Contents())
	}
	return d.folder.Seats.cluster.Committees()
}

// HearAnswer is that of recovery.Clock, for a Folder.Hail. It is called from outside the loop, also before the engine runs.
func (d *Driver) HearAnswer(token time.Duration, answer recovery.Answer) {
	if d.unheard.Load() {
		d.platform.Post(func() { d.hearAnswer(token, answer) })
	}
}

func (d *Driver) hearAnswer(token time.Duration, answer recovery.Answer) {
	if d.clock.HearAnswer(token, answer); d.Running() {
		d.tick()
	}
}

// HasNode reports whether our beacon nodes have confirmed the present slot. It may be called anywhere.
func (d *Driver) HasNode() bool {
	if !d.Running() {
		return false
	}
	slot, _ := d.chain.SlotAt(d.platform.Wall())
	return slot < d.State().BegunUntil
}
