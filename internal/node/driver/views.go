package driver

import (
	"github.com/splitkey/splitkey/internal/core/engine"
	"github.com/splitkey/splitkey/internal/core/recovery"
	"github.com/splitkey/splitkey/internal/core/slashing"
)

// checkStart has each start checked once, as soon as it is placed.
func (d *Driver) checkStart() {
	if start, placed := d.honest.Start(); placed && start != d.checked && d.folder.CheckStart != nil {
		d.checked = start
		d.folder.CheckStart(start)
	}
}

// HearView takes what has come of a Folder's CheckStart.
func (d *Driver) HearView(view recovery.View) {
	if d.Running() {
		d.step(engine.Viewed{View: view})
	}
}

// HearOldReaders takes how far v0.3.1 can read a pool's final log. It is for after a Folder's CheckStart.
func (d *Driver) HearOldReaders(pool [32]byte, old slashing.OldReaders) {
	if d.Running() {
		d.step(engine.OldReaders{Pool: pool, OldReaders: old})
	}
}
