package p2p

import (
	"context"
	"errors"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"
)

// BenchmarkStranger measures the echoes of an operator with 510 links, on one thread, while a stranger calls it on 256 connections at a time.
// It also measures how long a real peer's knock waits for its answer.
func BenchmarkStranger(b *testing.B) {
	answers := make(chan []byte, 1)
	_, nodes := startEcho(b, 510, 2*time.Second, func(_ ID, frame []byte) { answers <- frame })
	address := nodes[0].cfg.Peers[0].Address
	var knocks [][]byte
	for _, n := range nodes {
		knocks = append(knocks, forge(n.self))
	}
	ctx, stop := context.WithTimeout(b.Context(), 10*time.Second)
	defer stop()
	var calls atomic.Uint32
	var callers sync.WaitGroup
	for range 256 {
		callers.Go(func() {
			for ctx.Err() == nil {
				impersonate(address, knocks[calls.Add(1)%510])
			}
		})
	}
	var longestKnock time.Duration
	callers.Go(func() {
		for ; ctx.Err() == nil; time.Sleep(100 * time.Millisecond) {
			began, conn := time.Now(), must(net.Dial("tcp", address))
			exchange := &proofs{conn: conn, identity: key(1), own: nodes[0].self}
			must(exchange.knock(listed(0, "").Identity))
			must(0, errors.Join(exchange.awaitAnswer(), conn.Close()))
			longestKnock = max(longestKnock, time.Since(began))
		}
	})
	var waits []time.Duration
	for i := 0; ctx.Err() == nil; i++ {
		began := time.Now()
		nodes[i%len(nodes)].Send(0, []byte("vote"))
		<-answers
		waits = append(waits, time.Since(began))
		time.Sleep(5 * time.Millisecond)
	}
	callers.Wait()
	slices.Sort(waits)
	b.ReportMetric(float64(calls.Load())/10, "calls/s")
	b.ReportMetric(waits[len(waits)/2].Seconds()*1000, "median-ms")
	b.ReportMetric(slices.Max(waits).Seconds()*1000, "worst-ms")
	b.ReportMetric(longestKnock.Seconds()*1000, "worst-knock-ms")
}
