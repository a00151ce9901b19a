package driver

import (
	"github.com/splitkey/splitkey/internal/core/engine"
	"github.com/splitkey/splitkey/internal/core/recovery"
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
