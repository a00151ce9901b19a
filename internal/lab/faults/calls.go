package faults

import (
	"bytes"
	"context"
	"errors"
	"io"
	"net"
	"time"

	"github.com/splitkey/splitkey/internal/base/wait"
	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/lab/scenario"
)

const (
	// cutPause is how often a call that is cut off looks whether it still is.
	cutPause = 200 * time.Millisecond
	// These are a call's window: 4 MiB at most.
	piecesUnderWay, longestPiece = 256, 16 << 10
)

// Call puts the network's delays and the operator's faults on its end of a call between two operators, as Links does
// for a link. A call is a stream, so what is cut off waits, as it would in TCP. ctx ends with the operator.
func (t *Timetable) Call(ctx context.Context, conn net.Conn, other cluster.OperatorID) net.Conn {
	ctx, end := context.WithCancel(ctx)
	c := &call{Conn: conn, in: conn, ctx: ctx, end: end, timetable: t, other: uint32(other)}
	if t.Network.MaxRTTMS() > 0 {
		c.in = delayReads(ctx, conn, func() time.Duration { return t.Network.DrawOneWay(c.other, t.Operator) })
	}
	return c
}

// delayReads reads ahead, and delays each piece from its arrival. So a stream can have many pieces under way.
func delayReads(ctx context.Context, conn net.Conn, delay func() time.Duration) net.Conn {
	near, far := net.Pipe()
	context.AfterFunc(ctx, func() { _ = near.Close() })
	pieces := make(chan delayed, piecesUnderWay)
	go func() {
		defer close(pieces)
		for buffer := make([]byte, longestPiece); ctx.Err() == nil; {
			n, err := conn.Read(buffer)
			if n > 0 {
				pieces <- delayed{bytes.Clone(buffer[:n]), time.Now().Add(delay())}
			}
			if err != nil {
				return
			}
		}
	}()
	go func() {
		defer func() { _ = far.Close() }()
		for piece := range pieces {
			if wait.Sleep(ctx, time.Until(piece.due)) {
				_, _ = far.Write(piece.frame)
			}
		}
	}()
	return near
}

type call struct {
	net.Conn
	in        net.Conn // what we read from
	ctx       context.Context
	end       context.CancelFunc
	timetable *Timetable
	other     uint32
}

func (c *call) Read(b []byte) (int, error) {
	n, err := c.in.Read(b)
	if errors.Is(err, io.ErrClosedPipe) || n > 0 && !c.hold(0, scenario.DirectionIn) {
		return 0, net.ErrClosed
	}
	return n, err
}

func (c *call) SetReadDeadline(t time.Time) error {
	if err := c.in.SetReadDeadline(t); !errors.Is(err, io.ErrClosedPipe) { // a socket takes one after its EOF too
		return err
	}
	return nil
}

func (c *call) SetDeadline(t time.Time) error {
	return errors.Join(c.SetReadDeadline(t), c.SetWriteDeadline(t))
}

func (c *call) Write(b []byte) (int, error) {
	if !c.hold(c.timetable.Delay(scenario.Slow), scenario.DirectionOut) {
		return 0, net.ErrClosed
	}
	return c.Conn.Write(b)
}

// hold waits for a delay, and then for as long as a direction is cut off. It reports false if the call ends first.
func (c *call) hold(delay time.Duration, direction string) bool {
	for delay > 0 || c.timetable.CutOff(c.other, direction) {
		if !wait.Sleep(c.ctx, delay) {
			return false
		}
		if !c.timetable.CutOff(c.other, direction) {
			break
		}
		delay = cutPause
	}
	return true
}

func (c *call) Close() error {
	c.end()
	return c.Conn.Close()
}
