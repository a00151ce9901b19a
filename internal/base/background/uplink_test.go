package background

import (
	"fmt"
	"io"
	"math"
	"net"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/splitkey/splitkey/internal/lab/uplink"
)

// over returns the two ends of a connection. The first writes through a line, and the second has a gigabit.
func over(t *testing.T, line *uplink.Uplink) (near, far net.Conn) {
	a, b := net.Pipe()
	near, far = line.Carry(a), (&uplink.Uplink{Mbit: 1000, Delay: line.Delay}).Carry(b)
	t.Cleanup(func() {
		_, _ = near.Close(), far.Close()
		time.Sleep(time.Minute)
	})
	return near, far
}

// The connections take turns to rest, as a meeting's do while they wait for each other's messages.
func TestConnectionsThatRestByTurnsStillFillTheirUplink(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		const turn = 500 * time.Millisecond
		line, shared, began := &uplink.Uplink{Mbit: 20, Delay: 50 * time.Millisecond}, new(Uplink), time.Now()
		for i := range 3 {
			near, far := over(t, line)
			sender, receiver := shared.NewConn(near, 1), NewConn(far, 1)
			go func() { _, _ = io.Copy(io.Discard, receiver.Stream(0)) }()
			go func() {
				for zeros, err := make([]byte, 64<<10), error(nil); err == nil; _, err = sender.Stream(0).Write(zeros) {
					if int(time.Since(began)/turn)%3 == i {
						time.Sleep(turn - time.Since(began)%turn)
					}
				}
			}()
		}
		time.Sleep(10 * time.Second)
		before, samples := line.Sent(), line.Watch()
		time.Sleep(10 * time.Second)
		queue, used := samples(), float64(line.Sent()-before)*8/10/1e6/line.Mbit
		if longest := queue[len(queue)-1]; used < 0.89 || longest > QueueTarget { // headers take 8.5%
			t.Errorf("%.1f%% of the uplink carries our bytes, and a vote waits up to %v", 100*used, longest)
		}
	})
}

type counter struct{ atomic.Int64 }

func (c *counter) Write(b []byte) (int, error) { c.Add(int64(len(b))); return len(b), nil }

func TestACapHoldsForAllConnectionsEachWayAndChangesAtOnce(t *testing.T) {
	t.Parallel()
	for _, way := range []string{"out", "in"} {
		synctest.Test(t, func(t *testing.T) {
			line, ends := &uplink.Uplink{Mbit: 100, Delay: 10 * time.Millisecond}, map[string]*Uplink{"out": {}, "in": {}}
			var arrived counter
			ends[way].SetCap(4)
			for range 2 {
				near, far := over(t, line)
				sender, receiver := ends["out"].NewConn(near, 1), ends["in"].NewConn(far, 1)
				go func() { _, _ = io.Copy(&arrived, receiver.Download(0)) }()
				go func() {
					for zeros, err := make([]byte, 64<<10), error(nil); err == nil; {
						_, err = sender.Stream(0).Write(zeros)
					}
				}()
			}
			for _, mbit := range []uint32{4, 16, 2} {
				ends[way].SetCap(mbit)
				time.Sleep(2 * time.Second)
				before := arrived.Load()
				time.Sleep(5 * time.Second)
				if got := float64(arrived.Load()-before) * 8 / 5 / 1e6; got > float64(mbit) || got < 0.8*float64(mbit) {
					t.Errorf("%s: %.1f Mbit/s under a cap of %d", way, got, mbit)
				}
			}
		})
	}
}

func TestAProbeFindsTheUplinksRateAndTheRoundTrip(t *testing.T) {
	for _, line := range []*uplink.Uplink{
		{Mbit: 5, Delay: 100 * time.Millisecond}, {Mbit: 20, Delay: 50 * time.Millisecond}, {Mbit: 100, Delay: 10 * time.Millisecond},
	} {
		t.Run(fmt.Sprint(line.Mbit), func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				var conns []net.Conn
				for range 3 {
					near, far := over(t, line)
					conns = append(conns, near)
					go new(Uplink).Swallow(far)
				}
				perSecond, trip, err := new(Uplink).Measure(t.Context(), conns)
				if used := perSecond * 8 / 1e6 / line.Mbit; err != nil || math.Abs(used-0.9) > 0.05 || trip < 2*line.Delay || trip > 3*line.Delay {
					t.Errorf("%.0f%% of the line, and a round trip of %v: %v", 100*used, trip, err)
				}
			})
		})
	}
}

// The peer has had the uplink to itself, as when it fetches a table, and stays connected.
func TestOnePeersSlowReceiptsHoldUpNoOtherConnection(t *testing.T) {
	for name, peer := range map[string]*uplink.Uplink{
		"near": {Mbit: 0.3, Delay: time.Millisecond}, "far": {Mbit: 0.3, Delay: 300 * time.Millisecond}, "lying": {Mbit: 0.3, Delay: 3 * time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				line, shared := &uplink.Uplink{Mbit: 20, Delay: 50 * time.Millisecond}, new(Uplink)
				flood := func(line *uplink.Uplink) {
					near, far := over(t, line)
					sender, receiver := shared.NewConn(near, 1), NewConn(far, 1)
					go func() { _, _ = io.Copy(io.Discard, receiver.Stream(0)) }()
					go func() {
						for zeros, err := make([]byte, 64<<10), error(nil); err == nil; {
							_, err = sender.Stream(0).Write(zeros)
						}
					}()
				}
				flood(peer)
				time.Sleep(3 * time.Minute)
				flood(line)
				time.Sleep(20 * time.Second)
				before := line.Sent()
				time.Sleep(10 * time.Second)
				if used := float64(line.Sent()-before) * 8 / 10 / 1e6 / line.Mbit; used < 0.8 {
					t.Errorf("%.1f%% of the uplink carries the other connection's bytes", 100*used)
				}
			})
		})
	}
}

// A meeting often sends only short messages for a while. A delay that those meet is somebody else's, or a stall.
func TestADelayAmongFewBytesIsNotTakenForTheLinksRate(t *testing.T) {
	for _, delay := range []time.Duration{4 * time.Millisecond, 20 * time.Millisecond} {
		t.Run(delay.String(), func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				line := &uplink.Uplink{Mbit: 100, Delay: 15 * time.Millisecond}
				near, far := over(t, line)
				sender, receiver := NewConn(near, 1), NewConn(far, 1)
				go func() { _, _ = io.Copy(io.Discard, receiver.Stream(0)) }()
				send := func(size int, length time.Duration, before func()) {
					for zeros, began := make([]byte, size), time.Now(); time.Since(began) < length; {
						before()
						if _, err := sender.Stream(0).Write(zeros); err != nil {
							t.Fatal(err)
						}
					}
				}
				send(64<<10, 3*time.Second, func() {})
				send(100, time.Second, func() {
					time.Sleep(delay + time.Millisecond)
					line.Take(int(line.Mbit * 1e6 / 8 * 0.9 * delay.Seconds()))
				})
				before := line.Sent()
				send(64<<10, time.Second, func() {})
				if used := float64(line.Sent()-before) * 8 / 1e6 / line.Mbit; used < 0.6 {
					t.Errorf("%.1f%% of the uplink carries our bytes in the next second", 100*used)
				}
			})
		})
	}
}
