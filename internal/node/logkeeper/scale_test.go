package logkeeper

import (
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"testing"

	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/keys/poollog"
	"github.com/splitkey/splitkey/internal/lab/testpool"
)

func liveHeap() float64 {
	var stats runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&stats)
	return float64(stats.HeapAlloc) / (1 << 20)
}

// logEveryKey gives each of 40,000 validators one more generation, with 4 of 600 operators. Each call draws the same
// keys.
func logEveryKey(b *testing.B, log *poollog.Log, generation uint32) {
	random := rand.NewChaCha8([32]byte{})
	outcomes := make([]poollog.Outcome, 40_000)
	for batch := range slices.Chunk(outcomes, poollog.MaxItems) {
		var moves []poollog.Move
		for i := range batch {
			outcome := &batch[i]
			_, _ = random.Read(outcome.Ticket[:])
			_, _ = random.Read(outcome.PublicKey[:])
			outcome.Generation = generation
			first := 1 + cluster.OperatorID(random.Uint64()%597)
			move := poollog.Move{Ticket: outcome.Ticket, Generation: generation, Members: testpool.IDs(first, first+3)}
			if generation > 0 {
				move.PublicKey = outcome.PublicKey
				outcome.Watermark = testpool.Watermark(400_000 + duty.Epoch(generation))
			}
			moves = append(moves, move)
		}
		order := poollog.Order{Reshare: moves}
		if generation == 0 {
			order = testpool.Create(nil)
			order.Create.Moves = moves
		}
		must(b, testpool.Order(log, order))
		must(b, testpool.Append(log, poollog.Change{Sharings: batch}))
	}
}

// BenchmarkReadingALargeLog also reports what the log takes on disk, in memory while it is used, and while it is idle.
func BenchmarkReadingALargeLog(b *testing.B) {
	large := testpool.Definition(600, func(d *manifest.PoolDefinition) { d.Witnesses = testpool.IDs(1, 13) })
	id := large.ID()
	folder := b.TempDir()
	must(b, os.WriteFile(filepath.Join(folder, "large.json"), large.Text(), 0o600))
	for generation := range uint32(2) {
		must(b, newKeeper(folder, 1, nil).with(id, func(log *poollog.Log) error {
			logEveryKey(b, log, generation)
			return nil
		}))
		b.Run(fmt.Sprint("refreshes=", generation), func(b *testing.B) {
			before := liveHeap()
			k := newKeeper(folder, 1, nil)
			p := k.pools()[id]
			for b.Loop() {
				p.log = nil
				k.State(id)
			}
			b.ReportMetric(liveHeap()-before, "MiB-in-use")
			p.log = nil
			b.ReportMetric(liveHeap()-before, "MiB-idle")
			file := testpool.Must(os.Stat(filepath.Join(folder, fmt.Sprintf("%x.log", id[:]))))
			b.ReportMetric(float64(file.Size())/(1<<20), "MiB-on-disk")
			runtime.KeepAlive(k)
		})
	}
}
