package p2p

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"time"

	"github.com/splitkey/splitkey/internal/base/wait"
)

const (
	// sparePlaces is how many handshakes may be pending, beyond one for each peer.
	sparePlaces = 64
	// handshakeBurst is how many handshakes a peer may ask for at once.
	// The peer earns one more with each Config.Timeout.
	handshakeBurst = 8
)

func (n *network) accept() {
	for {
		conn, err := n.listener.Accept()
		if tcp, ok := conn.(*net.TCPConn); ok {
			s := &socket{TCPConn: tcp}
			n.pending.enter(s)
			go n.serve(s)
			continue
		}
		if !wait.Sleep(n.ctx, n.timeout/10) {
			return
		}
		n.warnSparingly("cannot accept links; check the limit on open files", "error", err)
	}
}

// serve runs one inbound handshake. The goroutine then ends, which frees the stack that TLS has grown.
// For a client, the goroutine lasts until the client has been served.
func (n *network) serve(s *socket) {
	defer context.AfterFunc(n.ctx, s.hangUp)()
	err := n.answer(s)
	n.pending.leave(s)
	if err != nil {
		s.hangUp()
	}
	if errors.Is(err, errRefused) {
		n.warnSparingly("refused a caller", "from", s.RemoteAddr(), "error", err)
	}
}

// answer is the inbound side of a handshake, as call is the outbound.
func (n *network) answer(s *socket) error {
	if err := n.prepareHandshake(s); err != nil {
		return err
	}
	// We say hello even to callers that we refuse, so that a refused caller can tell its user why.
	if err := n.self.write(s); err != nil {
		return err
	}
	claimed, err := readHello(s, n.self.network)
	if err != nil {
		return err
	}
	if claimed == clientHello(n.self.network) {
		return n.receiveClient(s, claimed)
	}
	p := n.peers()[claimed.id]
	if p == nil {
		// No cause for a warning: in every DKG or resharing, some members learn of the others first.
		err := fmt.Errorf("operator %d is not among our peers", claimed.id)
		n.log.Debug("refused a caller", "from", s.RemoteAddr(), "error", err)
		return err
	}
	p.mu.Lock()
	serial := p.serial
	p.mu.Unlock()
	defer p.endTurn(s)
	// The caller is charged only when its first TLS message arrives.
	// A call that was given up while we were paused costs us no cryptography, and so is free for the caller.
	conn := tls.Server(s, &tls.Config{GetConfigForClient: func(*tls.ClientHelloInfo) (*tls.Config, error) {
		return n.tls, p.allowHandshake(s, claimed.incarnation, serial)
	}})
	if err := p.authenticate(conn, claimed); err != nil {
		return err
	}
	n.pending.leave(s) // a link must not be evicted
	return p.attach(s, conn, claimed.incarnation)
}

// allowHandshake decides whether to spend cryptography on a caller that claimed to be p when p.serial was serial.
// The claim is not proven yet, so only calls from p's own host use p's allowance or p's turn.
// An impostor on another host therefore cannot shut p out.
func (p *peer) allowHandshake(s *socket, incarnation uint64, serial header) error {
	p.mu.Lock()
	defer p.mu.Unlock()
	fromHome, allowance := s.remote() == p.home, &p.callsFromElsewhere
	if fromHome {
		allowance = &p.callsFromHome
	}
	switch l := p.current(incarnation); {
	case l != nil && l.busy.Load():
		return errors.New("its link is not dead: we are behind with reading it")
	case l != nil && l.serial > serial, p.turn.taken(incarnation):
		return errCrossed
	case !allowance.allow(time.Now()):
		return fmt.Errorf("%w: too many handshakes in the name of operator %d", errRefused, p.ID)
	case fromHome:
		p.takeTurn(s, incarnation)
	}
	return nil
}
