// Package pathcheck measures how many small packets the path between two machines carries.
//
// Links are made of small packets. A tunnel between machines may carry a gigabit in large ones, and a hundredth of that
// in small ones.
package pathcheck

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"net"
	"os"
	"slices"
	"time"
)

const (
	// PacketSize is about the mean of a handshake's packets, and of a duty's.
	PacketSize = 250
	ipAndUDP   = 28
	// FirstRate is in packets a second. Each step doubles it.
	FirstRate = 1000
	// A path bears a rate at which it loses no more than mostLoss, and is slower than at first by no more than mostQueue.
	mostLoss  = 0.01
	mostQueue = 50 * time.Millisecond

	stepTime   = time.Second
	drainTime  = 500 * time.Millisecond
	socketRoom = 4 << 20 // asked for, so that the two ends lose as little as they can
)

// Echo returns each packet of a measurement to its sender, until ctx ends.
func Echo(ctx context.Context, socket *net.UDPConn) error {
	defer context.AfterFunc(ctx, func() { _ = socket.Close() })()
	_ = socket.SetReadBuffer(socketRoom) // a smaller one shows as loss
	for buffer := make([]byte, PacketSize); ; {
		size, from, err := socket.ReadFromUDPAddrPort(buffer)
		if err != nil {
			return cmp.Or(context.Cause(ctx), err)
		}
		if size == PacketSize-ipAndUDP {
			_, _ = socket.WriteToUDPAddrPort(buffer[:size], from) // a failure shows as loss
		}
	}
}

// Step is what came of one rate.
type Step struct {
	Sent, Returned int           // in a second
	Median, P99    time.Duration // round trips
	Borne          bool
}

// Mbit is the rate that was sent, each way.
func (s Step) Mbit() float64 { return float64(8*PacketSize*s.Sent) / 1e6 }

// Loss is the share of the packets that did not return.
func (s Step) Loss() float64 { return 1 - float64(s.Returned)/float64(s.Sent) }

// Measure sends to an Echo at doubling rates, up to mostRate. It ends with the first that the path does not bear, or that
// this machine cannot send.
func Measure(ctx context.Context, conn *net.UDPConn, mostRate int, each func(Step)) error {
	_ = conn.SetReadBuffer(socketRoom) // a smaller one shows as loss
	var calm time.Duration
	for rate := FirstRate; ctx.Err() == nil; rate = min(2*rate, mostRate) {
		step := measure(conn, rate)
		if rate == FirstRate {
			if step.Returned == 0 {
				return errors.New("no packet came back: see that `devnet path --listen` runs there, and that UDP gets through")
			}
			calm = step.Median
		}
		step.Borne = step.Loss() <= mostLoss && step.Median <= calm+mostQueue
		if each(step); !step.Borne || rate >= mostRate || step.Sent < rate*9/10 {
			break
		}
	}
	return context.Cause(ctx)
}

func measure(conn *net.UDPConn, rate int) (step Step) {
	began := time.Now()
	_ = conn.SetReadDeadline(began.Add(stepTime + drainTime)) // fails only if the reads will too
	returned := make(chan []time.Duration)
	go func() { returned <- roundTrips(conn, rate, began) }()
	packet := make([]byte, PacketSize-ipAndUDP)
	binary.BigEndian.PutUint64(packet, uint64(rate))
	for since := time.Duration(0); since < stepTime; since = time.Since(began) {
		if step.Sent > int(since.Seconds()*float64(rate)) {
			time.Sleep(time.Millisecond)
			continue
		}
		binary.BigEndian.PutUint64(packet[8:], uint64(since))
		_, _ = conn.Write(packet) // a failure shows as loss
		step.Sent++
	}
	trips := <-returned
	if step.Returned = len(trips); len(trips) > 0 {
		slices.Sort(trips)
		step.Median, step.P99 = trips[len(trips)/2], trips[len(trips)*99/100]
	}
	return step
}

func roundTrips(conn *net.UDPConn, rate int, began time.Time) (trips []time.Duration) {
	for buffer := make([]byte, PacketSize); ; {
		size, err := conn.Read(buffer)
		if errors.Is(err, os.ErrDeadlineExceeded) || errors.Is(err, net.ErrClosed) {
			return trips
		}
		if size == PacketSize-ipAndUDP && binary.BigEndian.Uint64(buffer) == uint64(rate) {
			trips = append(trips, time.Since(began)-time.Duration(binary.BigEndian.Uint64(buffer[8:])))
		}
	}
}
