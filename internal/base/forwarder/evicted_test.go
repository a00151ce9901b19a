package forwarder

import (
	"bytes"
	"runtime"
	"runtime/pprof"
	"strings"
	"testing"
	"time"

	"github.com/splitkey/splitkey/internal/base/p2p"
	"github.com/splitkey/splitkey/internal/lab/tier"
)

// The links bound the connections of one key, by hanging up on the oldest. A line that was hung up on must not go on
// waiting for its key's budget: it keeps its goroutine, its TLS state and its message meanwhile. Anybody who knows a
// pool's id has such a key, and can call far more often than the budget lets a waiting line go.
func TestALineThatHasEndedWaitsForNoBudget(t *testing.T) {
	tier.Slow(t)
	const calls = 3000
	inWorld(t, 2, func(w *world) {
		w.startForwarders(0)
		before := heapAndStacks()
		note := encodeMessage(kindNote, make([]byte, 60_000))
		forwarder := w.key(0)
		caller := p2p.Caller{Key: w.keys[w.key(1)], Protocol: p2p.ForwarderProtocol}
		for range calls {
			raw := must(w.hosts[1].Dial(w.Context(), w.pool.Operators[0].Addresses[0]))
			if conn, err := caller.Introduce(w.Context(), raw, forwarder[:]); err == nil {
				_, _ = conn.Write(note) // as the line's first message
			}
			time.Sleep(time.Millisecond)
			_ = raw.Close()
		}
		time.Sleep(5 * time.Second) // every one of those connections is closed, at both ends

		var stacks bytes.Buffer
		must(0, pprof.Lookup("goroutine").WriteTo(&stacks, 2))
		served := strings.Count(stacks.String(), "forwarder.(*Node).Serve(")
		grown := (heapAndStacks() - before) >> 20
		if served > 128 {
			w.Errorf("after %d calls with one key, all closed, the forwarder still serves %d lines and has grown by %d MiB",
				calls, served, grown)
		}
	})
}

func heapAndStacks() int64 {
	runtime.GC()
	var stats runtime.MemStats
	runtime.ReadMemStats(&stats)
	return int64(stats.HeapAlloc + stats.StackInuse)
}
