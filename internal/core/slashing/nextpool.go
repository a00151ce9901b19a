package slashing

import "github.com/splitkey/splitkey/internal/core/cluster"

// ForgetGenerations is for keys that come from another pool, and so number their generations anew. No plan or
// start check of the earlier pool's generations holds for those. The store keeps all that the keys have signed.
func (g *Guard) ForgetGenerations(keys cluster.Keys) {
	g.mu.Lock()
	defer g.mu.Unlock()
	cluster.DeleteGenerations(g.adopted, keys)
	g.lowestSources.forget(keys)
	cluster.DeleteGenerations(g.peersPlanned, keys)
	cluster.DeleteGenerations(g.sealsFound, keys)
}
