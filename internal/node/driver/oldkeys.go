package driver

import "slices"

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
