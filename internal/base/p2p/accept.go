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
	// sparePlaces is the lobby's room beyond one place for each peer.
	sparePlaces = 64
	// handshakeBurst is how many handshakes a peer may ask for at once. It
	// earns one more with each Patience.
	handshakeBurst = 8
)

func (m *network) accept() {
	for {
		conn, err := m.listener.Accept()
		if tcp, ok := conn.(*net.TCPConn); ok {
			s := &socket{TCPConn: tcp}
			m.pending.enter(s)
			go m.serve(s)
			continue
		}
		if !wait.Sleep(m.ctx, m.timeout/10) {
			return
		}
		m.warnSparingly("cannot accept links; check the limit on open files", "error", err)
	}
}

// serve runs one inbound handshake. Its goroutine then ends, which frees the stack that TLS has grown; only a guest keeps it.
func (m *network) serve(s *socket) {
	defer context.AfterFunc(m.ctx, s.hangUp)()
	err := m.answer(s)
	m.pending.leave(s)
	if err != nil {
		s.hangUp()
	}
	if errors.Is(err, errRefused) {
		m.warnSparingly("refused a caller", "from", s.RemoteAddr(), "error", err)
	}
}

// answer is the inbound side of a handshake, as call is the outbound.
func (m *network) answer(s *socket) error {
	if err := m.prepareHandshake(s); err != nil {
		return err
	}
	// Said even to those we refuse, so that they can tell their user why.
	if err := m.self.write(s); err != nil {
		return err
	}
	claimed, err := readHello(s, m.self.network)
	if err != nil {
		return err
	}
	if claimed == clientHello(m.self.network) {
		return m.receiveClient(s, claimed)
	}
	p := m.peers()[claimed.id]
	if p == nil {
		// No cause for a warning: in every ceremony, some members learn of the others first.
		err := fmt.Errorf("operator %d is not among our peers", claimed.id)
		m.log.Debug("refused a caller", "from", s.RemoteAddr(), "error", err)
		return err
	}
	p.mu.Lock()
	serial := p.serial
	p.mu.Unlock()
	defer p.endTurn(s)
	// The caller is charged when its first TLS message arrives: calls that it
	// gave up while we were paused cost us nothing, and so cost it nothing.
	conn := tls.Server(s, &tls.Config{GetConfigForClient: func(*tls.ClientHelloInfo) (*tls.Config, error) {
		return m.tls, p.allowHandshake(s, claimed.incarnation, serial)
	}})
	if err := p.authenticate(conn, claimed); err != nil {
		return err
	}
	m.pending.leave(s) // a link must not be evicted
	return p.attach(s, conn, claimed.incarnation)
}

// allowHandshake decides whether to spend cryptography on a caller that claimed
// to be p when p.serial was serial. The claim is not proven yet, so only calls from
// p's own host use its allowance or its turn: an impostor elsewhere cannot shut p out.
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
