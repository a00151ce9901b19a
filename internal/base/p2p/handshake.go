package p2p

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"math/big"
	"net"
	"sync/atomic"
	"time"
)

const (
	// handshakeTime is generous: to give up on a busy machine only adds to its work.
	handshakeTime = 10 * time.Second
	// handshakeBytes is all that we read from someone who is not yet authenticated.
	handshakeBytes = 8 << 10
	// keepAliveIdle is the longest that a link is idle before the kernel probes it.
	keepAliveIdle = 5 * time.Minute
)

// certified is a key with its certificate. Both are public.
type certified struct {
	key         ed25519.PublicKey
	announced   tagSet
	certificate []byte
}

// lastCertified spares each of a pool's thousands of calls a sixth of its cost.
var lastCertified atomic.Pointer[certified]

func certificateOf(identity ed25519.PrivateKey, announced tagSet) ([]byte, error) {
	key, _ := identity.Public().(ed25519.PublicKey)
	if last := lastCertified.Load(); last != nil && last.key.Equal(key) && last.announced == announced {
		return last.certificate, nil
	}
	template := &x509.Certificate{SerialNumber: big.NewInt(1), Subject: announced.subject()}
	certificate, err := x509.CreateCertificate(rand.Reader, template, template, key, identity)
	if err == nil {
		lastCertified.Store(&certified{key, announced, certificate})
	}
	return certificate, err
}

// newTLSConfig returns a configuration that takes any certificate. Every handshake must pin it first.
func newTLSConfig(identity ed25519.PrivateKey, announced ...byte) (*tls.Config, error) {
	certificate, err := certificateOf(identity, setOf(announced))
	if err != nil {
		return nil, fmt.Errorf("making a certificate of our identity: %w", err)
	}
	return &tls.Config{
		MinVersion:   tls.VersionTLS13,
		Certificates: []tls.Certificate{{Certificate: [][]byte{certificate}, PrivateKey: identity}},
		// A certificate only carries a key and an announcement. TLS proves that the other side
		// holds the key, and pin says which key it must be.
		InsecureSkipVerify:          true,
		ClientAuth:                  tls.RequireAnyClientCert,
		CurvePreferences:            []tls.CurveID{tls.X25519MLKEM768},
		SessionTicketsDisabled:      true,
		DynamicRecordSizingDisabled: true,
	}, nil
}

// pin returns a configuration that takes no certificate but one with the key of a proven hello.
// TLS asks before it verifies a signature, so no other key is ever used: an RSA key could cost milliseconds.
//
// The hello's version decides the one key exchange that we offer and take, so nothing is negotiated. The other side
// has signed that hello over our nonce, so nobody on the path can lower it.
func pin(config *tls.Config, other hello) *tls.Config {
	key := ed25519.PublicKey(other.key[:])
	pinned := config.Clone()
	if other.version() < FirstHybrid {
		pinned.CurvePreferences = []tls.CurveID{tls.X25519}
	}
	pinned.VerifyPeerCertificate = func(chain [][]byte, _ [][]*x509.Certificate) error {
		if len(chain) == 1 {
			if certificate, err := x509.ParseCertificate(chain[0]); err == nil && key.Equal(certificate.PublicKey) {
				return nil
			}
		}
		return errOtherCertificate
	}
	return pinned
}

// IsHybrid reports whether a connection's keys come from ML-KEM as well as X25519. No secret may travel on any other
// connection, since whoever records it and later has a quantum computer can read it.
func IsHybrid(conn *tls.Conn) bool { return conn.ConnectionState().CurveID == tls.X25519MLKEM768 }

var errOtherCertificate = fmt.Errorf("%w: the other side's certificate has another key than its hello", errRefused)

// prepareHandshake bounds the handshake's time, and has the kernel end the
// connection whenever what we sent stays unacknowledged. A paused or starved
// peer's kernel still acknowledges; a cut cable or a dead machine does not.
func (n *network) prepareHandshake(s *socket) error {
	return errors.Join(
		s.SetDeadline(time.Now().Add(handshakeTime)),
		s.setUserTimeout(n.userTimeout()),
		// Until the link is up, brisk keep-alives end a handshake that a partition has cut.
		s.setKeepAlive(net.KeepAliveConfig{Enable: true, Idle: time.Second, Interval: time.Second}),
	)
}

func (n *network) userTimeout() time.Duration { return max(2*n.timeout, 2*time.Second) }

// turn is the one handshake that may run with one incarnation of a peer. The side with the lower key chooses it.
// On a busy machine both sides often dial at once, and the second handshake would be wasted.
type turn struct {
	holder      *socket
	incarnation uint64
}

var errCrossed = errors.New("another handshake with this peer came first")

func (t turn) taken(incarnation uint64) bool { return t.holder != nil && t.incarnation == incarnation }

// takeTurn needs p.mu held.
func (p *peer) takeTurn(s *socket, incarnation uint64) {
	if p.weChoose() {
		p.turn = turn{s, incarnation}
	}
}

func (p *peer) endTurn(s *socket) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.turn.holder == s {
		p.turn = turn{}
	}
}

// checkKey refuses a hello that we took for p's, if it has another key than p's.
func (p *peer) checkKey(claimed hello) error {
	if !claimed.names(p.Identity) {
		return fmt.Errorf("%w: the other side does not hold the identity key of operator %d; "+
			"our copy of the operator record may be old", errRefused, p.ID)
	}
	return nil
}

// repeatHellos runs TLS, says our hello inside it, and checks that the other side's is the one that it said in the clear.
// The caller thus learns that it was admitted before it counts on the link.
func repeatHellos(conn *tls.Conn, own, claimed hello) error {
	if err := own.write(conn); err != nil {
		return err
	}
	proven, err := readHello(conn, claimed.network)
	if err == nil && proven != claimed {
		return fmt.Errorf("%w: the hello of operator %d was altered on its way", errRefused, claimed.id)
	}
	return err
}
