package released_test

import (
	"testing"
	"time"

	"github.com/splitkey/splitkey/internal/eth/anchor"
	"github.com/splitkey/splitkey/internal/keys/clusterfile"
	"github.com/splitkey/splitkey/internal/lab/ledger"
	"github.com/splitkey/splitkey/internal/lab/released"
	"github.com/splitkey/splitkey/internal/lab/testpool"
	"github.com/splitkey/splitkey/internal/lab/tier"
	"github.com/splitkey/splitkey/internal/pool/folder"
)

func TestEachReleasesFoldersWithALaneOpenSignAndReshare(t *testing.T) {
	tier.Slow(t)
	for _, name := range released.WithALane {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			revive(t, name, func(r *revival) {
				r.checkHistories()
				r.replayLane()
				for _, name := range released.Operators {
					r.startOperator(name)
				}
				r.expectEveryKeyToSign("after the upgrade")
				r.connect()
				if name == "943b0e31+"+released.Third {
					r.expectDeadEnd(false)
					r.migrateTo(3, nil) // v0.3.0's opening, a new hot key, and the epilogue
				}
				if r.pool.Definition().HasOldLog() {
					r.expectDeadEnd(true)
				}
				r.expectExit(r.Seen.Validators[0].PublicKey)
				r.refresh()
				r.expectEveryKeyToSign("after a resharing")
			})
		})
	}
}

// replayLane is startChain for a fixture whose lane has records. Each lands in the slot that had it, as its word demands.
func (r *revival) replayLane() {
	file := testpool.Must(clusterfile.Load(r.Path("pool", folder.ClusterFile)))
	state := testpool.Must(file.Verify(func() {}))
	r.blocks = ledger.New(ledger.Config{})
	clock := anchor.NewClock(file.Definition.SpecWithGenesis(state.Genesis()))
	r.running.Go(func() {
		for _, record := range file.Records {
			time.Sleep(time.Until(clock.Moment(record.Header.Time)) - openChain.Slot/4)
			r.blocks.Submit(anchor.Append{Lane: state.Lane.ID, Seal: record.Header.Seal, Body: record.Body}.Call())
		}
	})
	r.startChain()
}

func (r *revival) expectDeadEnd(want bool) {
	if r.must(r.pool.ReadLog(r.ctx)); r.pool.HasDeadEnd(r.ctx) != want {
		r.Errorf("the lane has a dead end: %v, want %v", !want, want)
	}
}
