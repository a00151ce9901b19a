package memnet_test

import (
	"errors"
	"io"
	"net"
	"net/netip"
	"os"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/splitkey/splitkey/internal/lab/memnet"
)

const address = "10.0.0.2:9000"

// pair is two hosts, and a connection between them.
type pair struct {
	network        *memnet.Network
	caller, callee *memnet.Host
	near, far      net.Conn
}

func withPair(t *testing.T, test func(*testing.T, pair)) {
	synctest.Test(t, func(t *testing.T) {
		var network memnet.Network
		p := pair{
			network: &network,
			caller:  network.Host(netip.MustParseAddr("10.0.0.1")),
			callee:  network.Host(netip.MustParseAddr("10.0.0.2")),
		}
		defer p.caller.Close()
		defer p.callee.Close()
		listener, err := p.callee.Listen(":9000")
		want(t, err, nil)
		p.near, err = p.caller.Dial(t.Context(), address)
		want(t, err, nil)
		p.far, err = listener.Accept()
		want(t, err, nil)
		test(t, p)
	})
}

func want(t *testing.T, got, wanted error) {
	t.Helper()
	if !errors.Is(got, wanted) {
		t.Fatalf("got the error %v, want %v", got, wanted)
	}
}

func TestAClosedHostsLastBytesArriveAndItsPortRefuses(t *testing.T) {
	withPair(t, func(t *testing.T, p pair) {
		sent := time.Now()
		_, err := io.WriteString(p.far, "last words")
		want(t, err, nil)
		p.callee.Close()
		text, err := io.ReadAll(p.near)
		if string(text) != "last words" || err != nil || time.Since(sent) != memnet.Latency {
			t.Errorf("read %q after %v, with the error %v", text, time.Since(sent), err)
		}
		_, err = p.near.Write([]byte{1})
		want(t, err, syscall.EPIPE)
		_, err = p.caller.Dial(t.Context(), address)
		want(t, err, syscall.ECONNREFUSED)
		_, err = p.callee.Listen(":9001")
		want(t, err, net.ErrClosed)
	})
}

func TestDeadlinesEndAReadAndAWriteThatNobodyReads(t *testing.T) {
	withPair(t, func(t *testing.T, p pair) {
		want(t, p.near.SetReadDeadline(time.Now().Add(time.Second)), nil)
		_, err := p.near.Read(make([]byte, 1))
		want(t, err, os.ErrDeadlineExceeded)

		want(t, p.near.SetWriteDeadline(time.Now().Add(time.Second)), nil)
		megabyte := make([]byte, 1<<20)
		for range 8 {
			_, err = p.near.Write(megabyte)
		}
		want(t, err, os.ErrDeadlineExceeded)
	})
}

func TestAFrozenHostIsReachedButReadsNothingUntilItThaws(t *testing.T) {
	withPair(t, func(t *testing.T, p pair) {
		p.callee.Freeze()
		frozen := time.Now()
		time.AfterFunc(time.Minute, p.callee.Thaw)
		_, err := p.caller.Dial(t.Context(), address)
		want(t, err, nil)
		_, err = p.near.Write([]byte{1})
		want(t, err, nil)
		_, err = p.far.Read(make([]byte, 1))
		if err != nil || time.Since(frozen) != time.Minute {
			t.Errorf("the byte was read after %v, with the error %v", time.Since(frozen), err)
		}
	})
}
