package recovery

import "github.com/splitkey/splitkey/internal/eth/duty"

// Planned reports whether this process has nothing left to write for an epoch: a process that starts in that epoch
// would find on the disk every plan that it ever can. An ordinary stop waits for this. Safety does not depend on it.
func (m *Machine) Planned(epoch duty.Epoch) bool {
	switch {
	case len(m.cluster.Validators()) == 0:
		return true
	case !m.since.placed:
		return false
	case epoch < m.since.epoch:
		return true
	case !m.mayOwn(epoch) || m.Clock.Absent():
		return m.saved >= m.lastSave // we may write no plan for that epoch, but may have adopted one
	}
	list := m.attesters[epoch]
	if list == nil || m.saved < m.lastSave {
		return false
	}
	for index := range list.slots.All {
		v := m.cluster.During(index, epoch)
		if v == nil || !m.Guard.Cleared(v) {
			continue
		}
		if epoch < m.since.firstOwned && !m.owns(v) {
			continue
		}
		plan, written := m.Guard.Written(v)
		if !written || m.Chain.EpochOf(plan.Slot) < epoch {
			return false
		}
	}
	return true
}
