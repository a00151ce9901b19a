package recovery

import "github.com/splitkey/splitkey/internal/core/cluster"

// forgetEarlierPools makes a key that has just come from another pool as new to us as any other import.
func (m *Machine) forgetEarlierPools() {
	keys := cluster.Keys{}
	for _, v := range m.cluster.Validators() {
		if v.HadOtherPool && m.laterPools[v.PublicKey] != v.Pool {
			m.laterPools[v.PublicKey], keys[v.PublicKey] = v.Pool, true
		}
	}
	if len(keys) == 0 {
		return
	}
	m.Guard.ForgetGenerations(keys)
	s := &m.since
	cluster.DeleteGenerations(s.tallies, keys)
	cluster.DeleteGenerations(s.poolVouches, keys)
	cluster.DeleteGenerations(s.catchUp.polls, keys)
	cluster.DeleteGenerations(s.catchUp.confirming.agreeing, keys)
	cluster.DeleteGenerations(s.catchUp.confirming.waiting, keys)
	if s.vouch != nil {
		cluster.DeleteGenerations(s.vouch.applied, keys)
	}
}
