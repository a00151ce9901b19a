package driver

import (
	"bytes"
	"maps"
	"slices"

	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/eth/duty"
)

// UsesOldKeysOf reports whether our disk shows some key of a pool's old log in recent use, and no active one as idle.
// So the disk is no old image. It may be called anywhere.
func (d *Driver) UsesOldKeysOf(pool [32]byte) (uses bool) {
	state := d.State()
	if !d.running.Load() || !state.Placed {
		return false
	}
	for _, v := range d.inService.Load().Validators() {
		if v.Pool != pool || !v.OfOldLog {
			continue
		}
		if d.guard.TrustsViews(v) {
			uses = true
		} else if _, waits := slices.BinarySearch(state.AwaitStartCheck, v.Index); waits {
			return false
		}
	}
	return uses
}

// noteOldHandovers tells the slashing store of the handovers under an earlier release, which a pool's old log can lose.
func (d *Driver) noteOldHandovers() {
	contents, ends := d.folder.ShareDB.Contents(), map[tbls.PublicKey]duty.Epoch{}
	for key, v := range contents.Validators {
		if len(v.Generations) == 0 || !v.Newest().OfOldLog {
			continue
		}
		if newest := contents.Describe(v, v.Newest().Generation); newest.HasSigningLimit() {
			ends[key] = newest.SigningLimit.Target
		} else if newest.Generation > 0 {
			ends[key] = newest.LowWatermark.Target
		}
	}
	if len(ends) == 0 {
		return
	}
	for _, key := range slices.SortedFunc(maps.Keys(ends), func(a, b tbls.PublicKey) int { return bytes.Compare(a[:], b[:]) }) {
		d.folder.Store.NoteHandover(key, ends[key])
	}
	d.writes.push(write{})
}
