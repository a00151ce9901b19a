package beacon

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"net/http/httptrace"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/lab/tier"
)

// oneWrite is a body so short that it takes one write, and too long for the window of narrowListener.
var oneWrite = append(bytes.Repeat([]byte{' '}, 3500), "[]"...)

// narrowListener is a node whose small window keeps most of a request in our kernel, as lost packets would.
func narrowListener(t *testing.T) net.Listener {
	small := net.ListenConfig{Control: func(_, _ string, raw syscall.RawConn) error {
		return raw.Control(func(fd uintptr) { _ = syscall.SetsockoptInt(int(fd), syscall.SOL_SOCKET, syscall.SO_RCVBUF, 1) })
	}}
	listener := ok(small.Listen(t.Context(), "tcp", "127.0.0.1:0"))
	t.Cleanup(func() { _ = listener.Close() })
	return listener
}

// heldRequest is a submission of which the node has read one byte.
type heldRequest struct {
	ours, nodes net.Conn
	late        atomic.Bool
	ended       chan error
}

// holdRequest has the deadline always be that far ahead, until the request is made late.
func holdRequest(t *testing.T, ahead time.Duration) *heldRequest {
	listener, r := narrowListener(t), &heldRequest{ended: make(chan error, 1)}
	ctx := UnlessLate(t.Context(), func(duty.Signed) time.Duration {
		if r.late.Load() {
			return 0
		}
		return ahead
	})
	n := ok(New("http://" + listener.Addr().String())).nodes()[0]
	dialled := make(chan net.Conn, 1)
	ctx = httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{GotConn: func(got httptrace.GotConnInfo) { dialled <- got.Conn }})
	go func() {
		r.ended <- n.post(ctx, request{path: "/", body: oneWrite, done: make([]duty.Signed, 1), timeout: 2 * time.Minute})
	}()
	r.nodes = ok(listener.Accept())
	t.Cleanup(func() { _ = r.nodes.Close() })
	ok(r.nodes.Read(make([]byte, 1)))
	r.ours = <-dialled
	return r
}

func expectNoLateBytes(t *testing.T, nodes net.Conn) {
	t.Helper()
	if _, err := bufio.NewReader(nodes).ReadBytes(']'); err == nil {
		t.Error("the node got all of the request")
	}
}

func TestWhatOurKernelHoldsOfALateRequestIsDiscardedWhenWeGiveUp(t *testing.T) {
	r := holdRequest(t, time.Hour)
	r.late.Store(true)
	_ = r.ours.Close() // as net/http does, but at a moment that we know
	expectNoLateBytes(t, r.nodes)
}

func TestARequestThatIsGivenUpInTimeIsNotSentOnAfterItsDeadline(t *testing.T) {
	r := holdRequest(t, time.Hour)
	_ = r.ours.Close()
	r.late.Store(true)
	expectNoLateBytes(t, r.nodes)
}

func TestWhatOurKernelHoldsIsNotSentWhileWeWaitForAnAnswer(t *testing.T) {
	r := holdRequest(t, time.Millisecond)
	r.late.Store(true)
	if err := <-r.ended; !errors.Is(err, ErrTooLate) {
		t.Errorf("the request ended with %v", err)
	}
	expectNoLateBytes(t, r.nodes)
}

// The sockets are real and the time is virtual, so the node reads on in the very instant of the first deadline.
func TestWhatOurKernelHoldsIsDiscardedExactlyAtTheDeadline(t *testing.T) {
	listener := narrowListener(t)
	ours := &checkedConn{Conn: ok(new(net.Dialer).DialContext(t.Context(), "tcp", listener.Addr().String()))}
	nodes := ok(listener.Accept())
	defer func() { _, _ = ours.Close(), nodes.Close() }()
	synctest.Test(t, func(t *testing.T) {
		start := time.Now()
		ctx, cancel := context.WithCancelCause(UnlessLate(t.Context(), func(s duty.Signed) time.Duration {
			return time.Duration(s.Duty.Slot)*time.Second - time.Since(start)
		}))
		defer cancel(nil)
		done := make([]duty.Signed, 2)
		done[0].Duty.Slot, done[1].Duty.Slot = 2, 1
		httptrace.ContextClientTrace(holdBackIfLate(ctx, done, cancel)).GotConn(httptrace.GotConnInfo{Conn: ours})
		ok(ours.Write(oneWrite))
		time.Sleep(time.Second - time.Nanosecond)
		synctest.Wait()
		if ctx.Err() != nil {
			t.Error("the request was given up before its deadline")
		}
		time.Sleep(time.Nanosecond)
		synctest.Wait()
		expectNoLateBytes(t, nodes)
	})
}

// No timer of ours runs, as if the process had been stopped after its write.
func TestTheKernelGivesALateRequestUpByItself(t *testing.T) {
	tier.RealTime(t)
	listener := narrowListener(t)
	ours := &checkedConn{Conn: ok(new(net.Dialer).DialContext(t.Context(), "tcp", listener.Addr().String()))}
	nodes := ok(listener.Accept())
	defer func() { _, _ = ours.Close(), nodes.Close() }()
	timeLeft := func(duty.Signed) time.Duration { return 100 * time.Millisecond }
	ours.check.Store(&lateCheck{done: make([]duty.Signed, 1), timeLeft: timeLeft})
	ok(ours.Write(oneWrite))
	_ = ours.SetReadDeadline(time.Now().Add(90 * time.Second))
	if _, err := ours.Read(make([]byte, 1)); !errors.Is(err, syscall.ETIMEDOUT) {
		t.Errorf("the connection ended with %v", err)
	}
}

func TestTheAnswerToARequestThatArrivedInTimeIsAwaited(t *testing.T) {
	tier.RealTime(t)
	var late atomic.Bool
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		_, _ = io.Copy(io.Discard, r.Body)
		time.Sleep(500 * time.Millisecond) // a kernel may put its acknowledgement off for 200 ms
		late.Store(true)
		time.Sleep(100 * time.Millisecond)
	}))
	defer server.Close()
	ctx := UnlessLate(t.Context(), func(duty.Signed) time.Duration {
		if late.Load() {
			return 0
		}
		return time.Millisecond
	})
	n := ok(New(server.URL)).nodes()[0]
	if err := n.post(ctx, request{path: "/", body: oneWrite, done: make([]duty.Signed, 1), timeout: 2 * time.Minute}); err != nil {
		t.Error(err)
	}
}
