package driver

import (
	"bytes"
	"maps"
	"slices"

	"github.com/splitkey/splitkey/internal/core/engine"
	"github.com/splitkey/splitkey/internal/core/recovery"
)

// askWitnesses has the witnesses asked once for each start. That need not wait for the chain.
func (d *Driver) askWitnesses() {
	if d.folder != nil && d.folder.AskWitnesses != nil && d.askedAfter != d.clock.Starts() {
		d.askedAfter = d.clock.Starts()
		d.folder.AskWitnesses(d.askedAfter)
	}
}

// HearWitnesses takes what has come of a Folder's AskWitnesses.
func (d *Driver) HearWitnesses(t recovery.Testimony) {
	if d.Running() {
		d.step(engine.Testified{Testimony: t})
	} else if t.Start == d.clock.Starts() {
		d.testimonies[t.Pool] = t
	}
}

// passOnTestimonies gives the engine those that came before it ran.
func (d *Driver) passOnTestimonies() {
	inOrder := func(a, b [32]byte) int { return bytes.Compare(a[:], b[:]) }
	for _, pool := range slices.SortedFunc(maps.Keys(d.testimonies), inOrder) {
		d.HearWitnesses(d.testimonies[pool])
	}
	d.testimonies = nil
}
