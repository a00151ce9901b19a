package background

import (
	"context"
	"errors"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// probeStreams lets three connections carry a gigabit over round trips of 100 ms.
	probeStreams = 6
	// ProbeTime lets the windows grow to a gigabit. Only its last quarter counts.
	ProbeTime = 10 * time.Second
	// fastest, in bytes a second, ends a probe at once. No ceremony can use much more.
	fastest, fastestBurst = 125e6, 16 << 20
)

// Measure floods some connections, at whose other ends Swallow runs, and closes them. It returns how many bytes a second
// the uplink carries, for all of its connections together, and the median of these ones' round trips.
func (u *Uplink) Measure(ctx context.Context, raws []net.Conn) (perSecond float64, roundTrip time.Duration, _ error) {
	errFast := errors.New("the link is fast enough")
	flooding, end := context.WithCancelCause(ctx)
	var floods sync.WaitGroup
	defer floods.Wait()
	began, before, zeros := time.Now(), u.total(), make([]byte, longestTurn)
	var conns []*Conn
	for _, raw := range raws {
		conn := u.NewConn(raw, probeStreams)
		defer conn.Close()
		conns = append(conns, conn)
		for stream := range probeStreams {
			floods.Go(func() {
				for err := error(nil); err == nil && flooding.Err() == nil; _, err = conn.Stream(stream).Write(zeros) {
					if float64(u.total()-before) > fastest*time.Since(began).Seconds()+fastestBurst {
						end(errFast)
					}
				}
			})
		}
	}
	defer end(nil)
	await := func(d time.Duration) int64 {
		select {
		case <-time.After(d):
		case <-flooding.Done():
		}
		return u.total()
	}
	from := await(ProbeTime * 3 / 4)
	perSecond = float64(await(ProbeTime/4)-from) / (ProbeTime / 4).Seconds()
	if errors.Is(context.Cause(flooding), errFast) {
		perSecond = fastest
	}
	var trips []time.Duration
	for _, conn := range conns {
		conn.mu.Lock()
		if conn.window.base > 0 {
			trips = append(trips, conn.window.base)
		}
		conn.mu.Unlock()
	}
	if ctx.Err() != nil || len(trips) == 0 || perSecond == 0 {
		return 0, 0, errors.Join(errors.New("no peer has taken our probe to its end"), ctx.Err())
	}
	slices.Sort(trips)
	return perSecond, trips[len(trips)/2], nil
}

func (u *Uplink) total() int64 {
	u.mu.Lock()
	defer u.mu.Unlock()
	return u.carried
}

// Swallow takes a probe, within the cap, and closes the connection. It ends one that goes on although it is fast enough.
func (u *Uplink) Swallow(raw net.Conn) {
	conn := u.NewConn(raw, probeStreams)
	defer conn.Close()
	defer time.AfterFunc(ProbeTime*3/2, conn.Close).Stop()
	var readers sync.WaitGroup
	var taken atomic.Int64
	began := time.Now()
	for stream := range probeStreams {
		readers.Go(func() {
			in := conn.Download(stream)
			for piece := make([]byte, 16<<10); ; {
				count, err := in.Read(piece)
				if err != nil || float64(taken.Add(int64(count))) > fastest*time.Since(began).Seconds()+4*fastestBurst {
					conn.Close()
					return
				}
			}
		})
	}
	readers.Wait()
}
