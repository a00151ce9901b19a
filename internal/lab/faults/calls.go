package faults

import (
	"context"
	"net"
	"sync/atomic"
	"time"

	"github.com/splitkey/splitkey/internal/base/wait"
	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/lab/scenario"
)

// cutPause is how often a call that is cut off looks whether it still is.
const cutPause = 200 * time.Millisecond

// Call puts the network's delays and the operator's faults on its end of a call between two operators, as Links does
// for a link. A call is a stream, so what is cut off waits, as it would in TCP. ctx ends with the operator.
func (t *Timetable) Call(ctx context.Context, conn net.Conn, other cluster.OperatorID) net.Conn {
	return &call{Conn: conn, ctx: ctx, timetable: t, other: uint32(other)}
}

type call struct {
	net.Conn
	ctx       context.Context
	closed    atomic.Bool
	timetable *Timetable
	other     uint32
	midway    atomic.Bool // through a message from the other end, which has had its delay. Most calls take turns
}

func (c *call) Read(b []byte) (int, error) {
	n, err := c.Conn.Read(b)
	var delay time.Duration
	if !c.midway.Swap(true) && c.timetable.Network.MaxRTTMS() > 0 {
		delay = c.timetable.Network.DrawOneWay(c.other, c.timetable.Operator)
	}
	if n > 0 && !c.hold(delay, scenario.DirectionIn) {
		return 0, net.ErrClosed
	}
	return n, err
}

func (c *call) Write(b []byte) (int, error) {
	c.midway.Store(false)
	if !c.hold(c.timetable.Delay(scenario.Slow), scenario.DirectionOut) {
		return 0, net.ErrClosed
	}
	return c.Conn.Write(b)
}

// hold waits for a delay, and then for as long as a direction is cut off. It reports false if the call ends first.
func (c *call) hold(delay time.Duration, direction string) bool {
	for delay > 0 || c.timetable.CutOff(c.other, direction) {
		if !wait.Sleep(c.ctx, delay) || c.closed.Load() {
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
	c.closed.Store(true)
	return c.Conn.Close()
}
