package virtual_test

import (
	"path/filepath"
	"testing"

	"github.com/splitkey/splitkey/internal/lab/virtual"
	"github.com/splitkey/splitkey/internal/node/operator"
)

func TestAStoppedOperatorKeepsTheBackupThatItsPeersNeed(t *testing.T) {
	t.Parallel()
	virtual.Run(t, virtual.Options{Scenario: "{validators: 2, slots_per_epoch: 4, slots: 32}", Allow: mayMissDuties}, func(n *virtual.Network) {
		o := n.Operator(1)
		file := filepath.Join(o.Dir, "backup")
		n.RunTo(0.8)
		must(operator.BackUp(o.Dir, file, passwordOf(o)))
		old := []virtual.Backup{n.Operator(3).BackUp(), n.Operator(4).BackUp()}
		n.Pool.Do(refreshAll)
		n.RunTo(30)
		for i, peer := range n.Operators(3, 4) {
			peer.Kill()
			peer.RestoreAll(old[i])
		}
		o.Stop()
		if _, err := operator.BackUp(o.Dir, file, passwordOf(o)); err == nil {
			n.T.Error("the backup with the old shares was replaced, and only two members have the new ones")
		}
	})
}
