package recovery

import "log/slog"

// applyPoolVouches carries out each pool's vouch for that pool's validators, once.
//
// A vouch stays in the pool's log, and a member that is restored later reads it again. So a vouch frees only a process
// whose latest start was before the epoch that the vouch names. Such a process owns that epoch anyway, so the vouch
// only lowers lowest sources.
func (m *Machine) applyPoolVouches() {
	s := &m.since
	taken := 0
	refused := 0
	for _, v := range m.cluster.Validators() {
		if v.Vouched <= s.startEpoch {
			continue
		}
		if v.Vouched > s.epoch || v.Vouched == s.poolVouches[v.GenerationID()] {
			continue
		}
		s.poolVouches[v.GenerationID()] = v.Vouched
		if !m.Guard.AcceptsVouch(v) {
			refused++
			continue
		}
		m.lowestSource(v) // which fixes the value from the start, so that there is one to lower
		m.Guard.LowerByVouch(v)
		taken++
	}
	if taken > 0 {
		m.notice(slog.LevelWarn, "%d validators no longer await an epoch plan: their pool has confirmed this disk", taken)
	}
	if refused > 0 {
		m.notice(slog.LevelWarn, "a pool vouched for this disk, but the vouch is refused for %d validators: "+
			"the slashing store is newer than their shares, and has recorded no vote of theirs", refused)
	}
}
