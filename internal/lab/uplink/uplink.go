// Package uplink puts a rate and a delay on all that one machine writes to its streams. Unlike package packets, it needs
// no root, works in virtual time, and carries gigabits on one core. Its queue has no end.
package uplink

import (
	"math/rand/v2"
	"net"
	"slices"
	"sync"
	"time"
)

// A full packet of TCP carries payloadSize bytes, and takes packetOverhead more of an Ethernet's time.
// Every second packet draws an acknowledgement. We charge that to the same uplink, as if traffic were even.
const (
	payloadSize    = 1448
	packetOverhead = 90
)

// Uplink is one machine's.
type Uplink struct {
	Mbit  float64
	Delay time.Duration // one way
	// Loss is the share of packets that come a round trip and a quarter late, as if sent again, and hold up their stream.
	Loss float64

	mu   sync.Mutex
	free time.Time // when the queue will be empty
	sent int64
}

// Queue returns how long a packet would now wait before it leaves.
func (u *Uplink) Queue() time.Duration {
	u.mu.Lock()
	defer u.mu.Unlock()
	return max(0, time.Until(u.free))
}

// Sent returns the bytes that were written so far.
func (u *Uplink) Sent() int64 {
	u.mu.Lock()
	defer u.mu.Unlock()
	return u.sent
}

// Take queues so many bytes, and returns when the last will arrive.
func (u *Uplink) Take(bytes int) time.Time {
	u.mu.Lock()
	defer u.mu.Unlock()
	if now := time.Now(); u.free.Before(now) {
		u.free = now
	}
	packets := (bytes + payloadSize - 1) / payloadSize
	u.sent += int64(bytes)
	u.free = u.free.Add(time.Duration(float64(bytes+packets*packetOverhead*3/2) * 8e3 / u.Mbit))
	return u.free.Add(u.Delay)
}

// Watch samples the queue each millisecond, until the result is called. That returns the samples, sorted.
func (u *Uplink) Watch() func() []time.Duration {
	result, ticks := make(chan []time.Duration), time.NewTicker(time.Millisecond)
	go func() {
		defer ticks.Stop()
		for samples := []time.Duration{}; ; samples = append(samples, u.Queue()) {
			select {
			case <-ticks.C:
			case result <- samples:
				return
			}
		}
	}()
	return func() []time.Duration { return slices.Sorted(slices.Values(<-result)) }
}

type parcel struct {
	bytes []byte
	due   time.Time
}

var parcels = sync.Pool{New: func() any { return new(parcel) }}

type conn struct {
	net.Conn
	uplink   *Uplink
	underWay chan *parcel
	closed   chan struct{}
	close    func()
}

// Carry returns a connection whose writes go through the uplink. What is under way when it is closed is lost.
func (u *Uplink) Carry(raw net.Conn) net.Conn {
	c := &conn{Conn: raw, uplink: u, underWay: make(chan *parcel, 1<<14), closed: make(chan struct{})}
	c.close = sync.OnceFunc(func() { close(c.closed) })
	go func() {
		defer c.close()
		for {
			select {
			case <-c.closed:
				return
			case p := <-c.underWay:
				time.Sleep(time.Until(p.due))
				if _, err := raw.Write(p.bytes); err != nil {
					return
				}
				parcels.Put(p)
			}
		}
	}()
	return c
}

func (c *conn) Write(b []byte) (int, error) {
	p := parcels.Get().(*parcel)
	p.bytes, p.due = append(p.bytes[:0], b...), c.uplink.Take(len(b))
	if rand.Float64() < c.uplink.Loss*float64(len(b)/payloadSize+1) {
		p.due = p.due.Add(c.uplink.Delay * 5 / 2)
	}
	select {
	case c.underWay <- p:
		return len(b), nil
	case <-c.closed:
		return 0, net.ErrClosed
	}
}

func (c *conn) Close() error {
	c.close()
	return c.Conn.Close()
}
