package forwarder

import (
	"cmp"
	"context"
	"errors"
	"net"
	"net/netip"
	"sync"
	"sync/atomic"
	"time"

	"github.com/splitkey/splitkey/internal/base/p2p"
	"github.com/splitkey/splitkey/internal/base/sockets"
	"github.com/splitkey/splitkey/internal/base/wait"
)

const (
	// A scout that has found no operator is followed by the next after scoutPause, which doubles up to longestScoutPause.
	scoutPause        = 250 * time.Millisecond
	longestScoutPause = time.Second
	// scoutTime is how long a busy operator may take over its hello.
	scoutTime = 10 * time.Second
	// Of a name's IP addresses we try so many, and each has a head start on the next.
	maxIPs      = 8
	ipHeadStart = 250 * time.Millisecond
)

// scouting is an operator's network for the addresses that a pool has chosen.
//
// Such an address may lie in our own network, and the pool can time whatever we do once a call there has ended. So a near
// address is silent to all callers, until an operator has said hello there to a scout, which sends nothing.
type scouting struct {
	sockets.Network
	ctx     context.Context
	isLocal atomic.Bool // our own address is a loopback one, so our pools are on this machine

	mu     sync.Mutex
	scouts map[netip.AddrPort]*scout // those under way, and those that have found an operator
}

type scout struct {
	ended   chan struct{}
	failure error // set before ended is closed
}

// silence is what a scout has met. Those words are for our own status, and have no cause that a caller could act on.
type silence string

const noAnswer silence = "no answer"

func (s silence) Error() string { return string(s) }

func newScouting(ctx context.Context, network sockets.Network) *scouting {
	return &scouting{Network: network, ctx: ctx, scouts: map[netip.AddrPort]*scout{}}
}

// isLoopback reports whether there are addresses, and only this machine can call them.
func isLoopback(addresses []string) bool {
	for _, address := range addresses {
		if at, err := netip.ParseAddrPort(address); err != nil || !at.Addr().IsLoopback() {
			return false
		}
	}
	return len(addresses) > 0
}

// Dial implements sockets.Network. It tries a name's IP addresses itself, since one of them may be near.
func (s *scouting) Dial(ctx context.Context, address string) (net.Conn, error) {
	targets, err := sockets.Resolve(ctx, s.Network, address)
	if err != nil {
		return nil, err
	}
	if len(targets) == 1 {
		return s.dialIP(ctx, targets[0])
	}
	return s.dialFirst(ctx, targets[:min(len(targets), maxIPs)])
}

// ListenUDP implements sockets.UDPNetwork. Datagrams go only to a peer that has a link.
func (s *scouting) ListenUDP(address string) (sockets.UDP, error) {
	network, carriesUDP := s.Network.(sockets.UDPNetwork)
	if !carriesUDP {
		return nil, errors.ErrUnsupported
	}
	return network.ListenUDP(address)
}

// dialFirst returns the first connection that any target takes.
func (s *scouting) dialFirst(ctx context.Context, targets []netip.AddrPort) (net.Conn, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	conns, failures := make([]net.Conn, len(targets)), make([]error, len(targets))
	var dials sync.WaitGroup
	for i, target := range targets {
		failed, fail := context.WithTimeout(ctx, ipHeadStart)
		dials.Go(func() {
			if conns[i], failures[i] = s.dialIP(ctx, target); failures[i] == nil {
				cancel()
			}
			fail()
		})
		if <-failed.Done(); ctx.Err() != nil {
			break
		}
	}
	dials.Wait()
	var first net.Conn
	for _, conn := range conns {
		if first == nil {
			first = conn
		} else if conn != nil {
			_ = conn.Close()
		}
	}
	if first == nil {
		return nil, failures[0]
	}
	return first, nil
}

func (s *scouting) dialIP(ctx context.Context, at netip.AddrPort) (net.Conn, error) {
	if sockets.IsNear(s.Network, at.Addr()) && (!at.Addr().IsLoopback() || !s.isLocal.Load()) {
		if err := s.awaitOperator(ctx, at); err != nil {
			return nil, err
		}
	}
	return s.Network.Dial(ctx, at.String())
}

// awaitOperator fails only when ctx ends.
func (s *scouting) awaitOperator(ctx context.Context, at netip.AddrPort) error {
	failure := noAnswer
	for pause := scoutPause; ; pause = min(2*pause, longestScoutPause) {
		sent := s.send(at)
		select {
		case <-sent.ended:
		case <-ctx.Done():
			return failure
		}
		if sent.failure == nil {
			return nil
		}
		var ofSocket *net.OpError
		if errors.As(sent.failure, &ofSocket) {
			failure = silence(ofSocket.Err.Error())
		} else if !errors.Is(sent.failure, context.DeadlineExceeded) {
			failure = silence(sent.failure.Error())
		}
		if !wait.Sleep(ctx, pause) {
			return failure
		}
	}
}

// send returns an address's scout. It outlasts the dial, since the next dial may find a slow hello there.
func (s *scouting) send(at netip.AddrPort) *scout {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.scouts[at] == nil {
		sent := &scout{ended: make(chan struct{})}
		s.scouts[at] = sent
		go func() {
			defer close(sent.ended)
			if sent.failure = s.listenAt(at); sent.failure != nil {
				s.mu.Lock()
				defer s.mu.Unlock()
				delete(s.scouts, at)
			}
		}()
	}
	return s.scouts[at]
}

func (s *scouting) listenAt(at netip.AddrPort) error {
	ctx, cancel := context.WithTimeout(s.ctx, scoutTime)
	defer cancel()
	connecting, stop := context.WithTimeout(ctx, time.Second) // a near machine answers at once, or is away
	defer stop()
	conn, err := s.Network.Dial(connecting, at.String())
	if err != nil {
		return err
	}
	context.AfterFunc(ctx, func() { _ = conn.Close() })
	if err := p2p.AwaitHello(conn); err != nil {
		return cmp.Or(ctx.Err(), err)
	}
	return nil
}
