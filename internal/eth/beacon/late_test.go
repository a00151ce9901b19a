package beacon

import (
	"bufio"
	"bytes"
	"context"
	"net"
	"net/http/httptrace"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/lab/known"
)

func TestWhatOurKernelHoldsOfALateRequestIsDiscardedWhenWeGiveUp(t *testing.T) {
	expectNoLateBytes(t, true)
}

func TestWhatOurKernelHoldsIsNotSentWhileWeWaitForAnAnswer(t *testing.T) {
	known.Bug(t, "W100", `the node got all of the request`)
	expectNoLateBytes(t, false)
}

// The node's small window keeps most of the request in our kernel, as lost packets would.
func expectNoLateBytes(t *testing.T, givesUp bool) {
	small := net.ListenConfig{Control: func(_, _ string, raw syscall.RawConn) error {
		return raw.Control(func(fd uintptr) { _ = syscall.SetsockoptInt(int(fd), syscall.SOL_SOCKET, syscall.SO_RCVBUF, 1) })
	}}
	listener := ok(small.Listen(t.Context(), "tcp", "127.0.0.1:0"))
	defer func() { _ = listener.Close() }()

	var late atomic.Bool
	ctx, giveUp := context.WithCancel(UnlessLate(t.Context(), func(duty.Signed) bool { return late.Load() }))
	body := append(bytes.Repeat([]byte{' '}, 3500), "[]"...) // so short that it takes one write
	defer giveUp()
	n := ok(New("http://" + listener.Addr().String())).nodes()[0]
	dialled := make(chan net.Conn, 1)
	ctx = httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{GotConn: func(got httptrace.GotConnInfo) { dialled <- got.Conn }})
	go func() { _ = n.post(ctx, request{path: "/", body: body, done: make([]duty.Signed, 1)}) }()
	conn := ok(listener.Accept())
	defer func() { _ = conn.Close() }()
	ok(conn.Read(make([]byte, 1)))
	late.Store(true)
	if givesUp {
		_ = (<-dialled).Close() // as net/http does, but at a moment that we know
	}
	if _, err := bufio.NewReader(conn).ReadBytes(']'); err == nil {
		t.Error("the node got all of the request")
	}
}
