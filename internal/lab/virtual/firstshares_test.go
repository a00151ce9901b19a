package virtual_test

import (
	"testing"

	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/lab/virtual"
)

// The backups and the pool's folder are from the moment before the import's certificate. The key has been refreshed since.
func TestAnImportedKeySignsAgainFromItsFirstShares(t *testing.T) {
	t.Parallel()
	for name, restored := range map[string][]uint32{"all hold theirs": {1, 2, 3, 4}, "one has a later one": {1, 2, 3}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			options := oneImport()
			options.Scenario = "{validators: 1, slots_per_epoch: 4, slots: 120, proposal_share: 0}"
			virtual.Run(t, options, func(n *virtual.Network) {
				n.RunTo(0.7)
				importKey := importWith(keyOnTheChain(n), duty.Watermark{})
				older := n.Pool.Copy()
				n.Pool.DieAtSwitch(importKey)
				var backups []virtual.Backup
				for _, o := range n.Operators(restored...) {
					backups = append(backups, o.BackUp())
				}
				n.Pool.Do(importKey)
				n.RunTo(n.Now() + 20)
				n.Pool.Do(refreshAll)
				n.RunTo(n.Now() + 8)
				killAll(n, restored...)
				for i, o := range n.Operators(restored...) {
					o.RestoreAll(backups[i])
				}
				startAll(n, restored...)
				n.RunTo(n.Now() + 2)
				before := len(votesOfTheImport(n))

				runEpochs(n, 3)
				if len(votesOfTheImport(n)) != before {
					n.T.Fatal("the first shares sign")
				}
				try(n, older, importKey) // that deals nothing, since the first shares can
				older.Do(resume)
				n.RunTo(n.Now() + 16)
				if len(votesOfTheImport(n)) == before {
					n.T.Error("the key never signs again")
				}
			})
		})
	}
}
