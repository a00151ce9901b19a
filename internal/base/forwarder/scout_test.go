package forwarder

import (
	"context"
	"errors"
	"io"
	"net"
	"net/netip"
	"syscall"
	"testing"
	"time"

	"github.com/splitkey/splitkey/internal/base/sockets"
	"github.com/splitkey/splitkey/internal/lab/tier"
)

// The links and every call dial through the Node's Sockets.
func TestANearAddressIsSilentUntilAnOperatorHasAnsweredThere(t *testing.T) {
	inWorld(t, 2, func(w *world) {
		n := w.start(0, true)
		inside := w.wires.Host(netip.MustParseAddr("192.168.0.1"))
		defer inside.Close()
		for port, greeting := range map[string]string{":22": "SSH-2.0-OpenSSH\r\n", ":80": ""} {
			listener := must(inside.Listen(port))
			go func() {
				for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
					_, _ = conn.Write([]byte(greeting))
					if heard, _ := io.ReadAll(conn); len(heard) > 0 {
						w.Errorf("port %s was sent %q", port, heard)
					}
				}
			}()
		}
		w.wires.Shut(netip.MustParseAddr("192.168.0.2"), true)
		dial := func(address string) (time.Duration, error) {
			began := time.Now()
			ctx, cancel := context.WithTimeout(w.Context(), testTimeout)
			defer cancel()
			_, err := n.Sockets.Dial(ctx, address)
			return time.Since(began), err
		}
		for _, address := range []string{
			"192.168.0.1:22", "192.168.0.1:80", "192.168.0.1:81", "192.168.0.2:22", "127.0.0.1:22", "[::ffff:192.168.0.1]:81",
		} {
			if took, err := dial(address); err == nil || errors.Is(err, syscall.ECONNREFUSED) || took != testTimeout {
				w.Errorf("%s: %v after %v", address, err, took)
			}
		}

		operator := w.pool.Operators[1].Addresses[0]
		w.startForwarders(1)
		if took, err := dial(operator); err != nil || took > time.Millisecond {
			w.Errorf("an operator: %v after %v", err, took)
		}
		w.hosts[1].Close()
		for _, address := range []string{operator, "203.0.113.7:7535"} {
			if _, err := dial(address); !errors.Is(err, syscall.ECONNREFUSED) {
				w.Errorf("%s: %v", address, err)
			}
		}
	})
}

// A pool's name stands for an address in our own network, and then for its own.
func TestTheTimeOfACallTellsNothingOfANamesOtherAddress(t *testing.T) {
	for _, isThere := range []bool{true, false} {
		inWorld(t, 1, func(w *world) {
			near, far := netip.MustParseAddrPort("192.168.0.1:22"), netip.MustParseAddrPort("203.0.113.7:22")
			w.wires.Shut(near.Addr(), !isThere)
			pool := w.wires.Host(far.Addr())
			defer pool.Close()
			must(pool.Listen(":22"))
			began := time.Now()
			must(w.start(0, true).scouting.dialFirst(w.Context(), []netip.AddrPort{near, far}))
			if took := time.Since(began).Round(time.Millisecond); took != ipHeadStart {
				w.Errorf("the call took %v", took)
			}
		})
	}
}

func TestAnOperatorOnThisMachineIsFoundByName(t *testing.T) {
	tier.RealTime(t)
	listener := must(sockets.TCP.Listen("127.0.0.1:0"))
	defer func() { _ = listener.Close() }()
	go func() {
		for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
			_, _ = conn.Write([]byte("splitkey"))
			_ = conn.Close()
		}
	}()
	_, port, _ := net.SplitHostPort(listener.Addr().String())
	s := newScouting(t.Context(), sockets.TCP)
	_ = must(s.Dial(t.Context(), "localhost:"+port)).Close()
}

// An operator that cannot reach the others tells the pool why.
func TestTheWordsOfAFailedVisitTellNothingOfANearAddress(t *testing.T) {
	words := map[string]bool{}
	for _, isThere := range []bool{true, false} {
		inWorld(t, 2, func(w *world) {
			w.wires.Shut(ipOf(1), !isThere)
			ctx, cancel := context.WithTimeout(w.Context(), testTimeout/2)
			defer cancel()
			_, err := w.start(0, true).Visit(ctx, w.pool.Operators[1], nil)
			words[err.Error()] = true
		})
	}
	if len(words) > 1 {
		t.Errorf("it says %v", words)
	}
}
