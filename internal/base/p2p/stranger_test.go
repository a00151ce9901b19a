package p2p

import (
	"bytes"
	"crypto"
	"crypto/rand"
	"crypto/rsa"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"io"
	"math/big"
	"net"
	"sync"
	"testing"
	"time"

	"github.com/splitkey/splitkey/internal/base/sockets"
	"github.com/splitkey/splitkey/internal/lab/tier"
)

// junkRSA is the costliest key that TLS takes, with signatures that are noise.
type junkRSA struct{}

func (junkRSA) Public() crypto.PublicKey {
	one := big.NewInt(1)
	return &rsa.PublicKey{N: new(big.Int).Sub(new(big.Int).Lsh(one, 8192), one), E: 1<<31 - 1}
}

func (junkRSA) Sign(random io.Reader, _ []byte, _ crypto.SignerOpts) ([]byte, error) {
	signature := make([]byte, 1024)
	_, err := random.Read(signature[1:])
	return signature, err
}

var junkTLS = sync.OnceValue(func() *tls.Config {
	config, template := must(newTLSConfig(key(9))), &x509.Certificate{SerialNumber: big.NewInt(1)}
	certificate := must(x509.CreateCertificate(rand.Reader, template, template, junkRSA{}.Public(), key(9)))
	config.Certificates = []tls.Certificate{{Certificate: [][]byte{certificate}, PrivateKey: junkRSA{}}}
	return config
})

// forge returns a knock with a true hello, and with a signature that takes a whole check to refuse.
func forge(h hello) []byte {
	var first bytes.Buffer
	opening := h.bytes()
	if h.isClient() {
		opening = append(opening, 0) // no extra bytes
	}
	must(0, (&proofs{conn: &first, identity: key(9), own: h}).prove(stepKnock, opening...))
	return first.Bytes()
}

// impersonate sends a caller's first bytes from the stranger's address, and returns all that comes back.
func impersonate(address string, first []byte) []byte {
	conn, err := (&net.Dialer{LocalAddr: &net.TCPAddr{IP: net.IPv4(127, 0, 0, 9)}}).Dial("tcp", address)
	if err != nil {
		return nil
	}
	defer func() { _ = conn.Close() }()
	_, _ = conn.Write(first)
	answer, _ := io.ReadAll(conn)
	return answer
}

func expectUntouched(t *testing.T, p *peer) {
	t.Helper()
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.calls.spent > 0 || p.turn.holder != nil {
		t.Errorf("the peer has lost %v of its allowance, and its turn is held by %v", p.calls.spent, p.turn.holder)
	}
}

func TestStrangerGetsOnlyAHello(t *testing.T) {
	t.Parallel()
	n := hostOfSeven(t)
	must(0, n.SetPeers([]Peer{listed(2, nowhere)}))
	for _, h := range []hello{peerTwo(1), clientHello(n.cfg.Network, key(7))} {
		for range 2 * handshakeBurst {
			if answer := impersonate(n.address(), forge(h)); !bytes.Equal(answer, n.self.bytes()) {
				t.Fatalf("the stranger was answered with %x", answer)
			}
		}
	}
	expectUntouched(t, n.peers()[2])
}

func TestRecordedHandshakeCannotBeRepeated(t *testing.T) {
	tier.RealTime(t)
	t.Parallel()
	n, other := newNode(t, 1).run(listed(2, nowhere)), newNode(t, 3).run(listed(2, nowhere))
	conn, recorded := connectFrom(t, localhost, n.address()), new(bytes.Buffer)
	exchange := &proofs{identity: key(2), own: peerTwo(1), conn: struct {
		io.Reader
		io.Writer
	}{conn, io.MultiWriter(conn, recorded)}}
	must(exchange.knock(n.entry().Identity))
	must(0, exchange.awaitAnswer())
	exchange.conn = recorded // the confirmation never arrives, so the real call uses nothing either
	must(0, exchange.prove(stepConfirmation))

	impersonate(n.address(), recorded.Bytes())
	n.awaitLog("does not hold the key that it names")
	expectUntouched(t, n.peers()[2])
	if answer := impersonate(other.address(), recorded.Bytes()); len(answer) != helloSize {
		t.Error("a knock for one operator was answered by another")
	}
}

func TestIdleCallersFromManyAddressesEvictNobodyWhoHasKnocked(t *testing.T) {
	tier.RealTime(t)
	t.Parallel()
	n := hostOfSeven(t)
	must(0, n.SetPeers([]Peer{listed(2, nowhere)}))
	for holder, h := range map[ID]hello{2: peerTwo(1), 7: clientHello(n.cfg.Network, key(7))} {
		conn, exchange := knock(t, n, h, holder)
		for i := range 2 * sparePlaces { // all within one round trip of the real caller
			must(readHello(connectFrom(t, net.IPv4(127, 1, byte(holder), byte(i+1)), n.address()), n.cfg.Network))
		}
		if err := errors.Join(exchange.prove(stepConfirmation), repeatHellos(tls.Client(conn, must(newTLSConfig(key(holder)))), h, n.self)); err != nil {
			t.Errorf("caller %d: %v", holder, err)
		}
	}
}

func TestStrangerAtAPeersAddressDoesNotHoldItsTurn(t *testing.T) {
	tier.RealTime(t)
	t.Parallel()
	a, b, squatter := newNode(t, 1), newNode(t, 2).run(), newNode(t, 9)
	a.run(listed(2, squatter.address()))
	conn := must(squatter.door.Accept())
	defer func() { _ = conn.Close() }()
	must(0, b.self.write(conn))
	time.Sleep(testTimeout) // for a to read the hello
	expectUntouched(t, a.peers()[2])
	must(0, b.SetPeers([]Peer{a.entry()}))
	b.awaitLinks(1)
}

// Somebody on the way can pass the proofs on, and then run TLS with a certificate of their own.
func TestNoOtherKeyIsUsedToVerify(t *testing.T) {
	tier.RealTime(t)
	t.Parallel()
	const refusal = "certificate has another key" // a failed signature check would say "invalid signature"
	for holder, h := range map[ID]hello{2: peerTwo(1), 7: clientHello([32]byte{}, key(7))} {
		n := hostOfSeven(t)
		must(0, n.SetPeers([]Peer{listed(2, nowhere)}))
		_ = tls.Client(prove(t, n, h, holder), junkTLS()).Handshake()
		n.awaitLog(refusal)
	}

	callee := newNode(t, 2)
	go func() {
		for conn, err := callee.door.Accept(); err == nil; conn, err = callee.door.Accept() {
			exchange := &proofs{conn: conn, identity: key(2), own: peerTwo(1)}
			exchange.other, _ = readHello(conn, [32]byte{})
			_ = errors.Join(exchange.own.write(conn), exchange.check(stepKnock), exchange.answer(), tls.Server(conn, junkTLS()).Handshake(), conn.Close())
		}
	}()
	newNode(t, 1).run(callee.entry()).awaitLog(refusal)
	if _, err := Call(t.Context(), sockets.TCP, callee.address(), callee.entry().Identity, [32]byte{}, key(7)); !errors.Is(err, errOtherCertificate) {
		t.Errorf("a client's call: %v", err)
	}
}

func TestOneStrangerCannotShutOutANewClient(t *testing.T) {
	tier.RealTime(t)
	n := hostOfSeven(t)
	stranger := net.Dialer{LocalAddr: &net.TCPAddr{IP: net.IPv4(127, 0, 0, 9)}}
	go func() {
		for t.Context().Err() == nil {
			if conn, err := stranger.Dial("tcp", n.address()); err == nil {
				_ = clientHello(n.cfg.Network, key(7)).write(conn)
				_, _ = readHello(conn, n.cfg.Network)
				_ = conn.Close()
			}
			time.Sleep(time.Millisecond)
		}
	}()
	time.Sleep(time.Second)
	if _, err := n.callAs(7); err != nil {
		t.Errorf("one stranger, with no key and no TLS: %v", err)
	}
}
