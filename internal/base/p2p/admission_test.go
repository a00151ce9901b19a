package p2p

import (
	"bytes"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"testing"
	"time"

	"github.com/splitkey/splitkey/internal/lab/tier"
)

func TestOnlyListedPeersOfOurNetworkAreAdmitted(t *testing.T) {
	tier.RealTime(t)
	t.Parallel()
	for name, c := range map[string]struct {
		spoil                 func(*Config)
		asListener, asDialler string // what the honest node logs
	}{
		"wrong key":     {func(c *Config) { c.Identity = key(9) }, "identity key of operator 2", "identity key of operator 2"},
		"other network": {func(c *Config) { c.Network[0] = 1 }, "is on network 0x01", "is on network 0x01"},
		"not listed":    {func(c *Config) { c.Self, c.Identity = 9, key(9) }, "9 is not among our peers", "9 answers at this address"},
	} {
		t.Run(name, func(t *testing.T) {
			listener, dialler, caller, called := newNode(t, 1), newNode(t, 1), newNode(t, 2), newNode(t, 2)
			c.spoil(&caller.cfg)
			c.spoil(&called.cfg)
			caller.run(listener.run(listed(2, nowhere)).entry())
			dialler.run(listed(2, called.run(listed(1, nowhere)).address()))
			listener.awaitLog(c.asListener)
			dialler.awaitLog(c.asDialler)
			for _, n := range []*node{listener, dialler, caller, called} {
				if n.linkUps.Load() != 0 {
					t.Error("a link came up")
				}
			}
		})
	}
}

// connectFrom connects from a loopback address of the caller's choice.
func connectFrom(t *testing.T, host net.IP, address string) net.Conn {
	conn := must((&net.Dialer{LocalAddr: &net.TCPAddr{IP: host}}).Dial("tcp", address))
	t.Cleanup(func() { _ = conn.Close() })
	must(0, conn.SetDeadline(time.Now().Add(handshakeTime/2)))
	return conn
}

var localhost = net.IPv4(127, 0, 0, 1)

// peerTwo is the hello of operator 2.
func peerTwo(incarnation uint64) hello {
	return hello{id: 2, incarnation: incarnation, key: publicKey(key(2))}
}

// knock connects to n, knocks with h and the key of holder, and hears n's answer.
func knock(t *testing.T, n *node, h hello, holder ID) (net.Conn, *proofs) {
	conn := connectFrom(t, localhost, n.address())
	exchange := &proofs{conn: conn, identity: key(holder), own: h}
	must(exchange.knock(n.entry().Identity))
	must(0, exchange.awaitAnswer())
	return conn, exchange
}

// prove takes a connection to n as far as TLS.
func prove(t *testing.T, n *node, h hello, holder ID) net.Conn {
	conn, exchange := knock(t, n, h, holder)
	must(0, exchange.prove(stepConfirmation))
	return conn
}

func expectHangUp(t *testing.T, conn net.Conn) {
	t.Helper()
	if _, err := io.Copy(io.Discard, conn); errors.Is(err, os.ErrDeadlineExceeded) {
		t.Error("the connection was kept open")
	}
}

func TestOtherVersionIsRefusedByName(t *testing.T) {
	tier.RealTime(t)
	t.Parallel()
	n := newNode(t, 1).run(listed(2, nowhere))
	conn := must(net.Dial("tcp", n.address()))
	must(conn.Write([]byte(magic + "\x01\x00")))
	must(readHello(conn, n.cfg.Network)) // so the other side can explain it too
	n.awaitLog(fmt.Sprint("speaks protocol version 256 and we speak ", Version))
	must(0, conn.Close())
}

func TestAlteredHelloIsRefused(t *testing.T) {
	tier.RealTime(t)
	t.Parallel()
	n := newNode(t, 1).run(listed(2, nowhere))
	conn := tls.Client(prove(t, n, peerTwo(1), 2), must(newTLSConfig(key(2))))
	must(0, peerTwo(2).write(conn))
	n.awaitLog("was altered")
}

func TestStolenCertificateIsRefused(t *testing.T) {
	tier.RealTime(t)
	t.Parallel()
	n := newNode(t, 1).run(listed(2, nowhere))
	thief := must(newTLSConfig(key(2)))
	thief.Certificates[0].PrivateKey = key(9)
	conn := tls.Client(prove(t, n, peerTwo(0), 2), thief)
	_ = peerTwo(0).write(conn)
	if _, err := readHello(conn, n.cfg.Network); err == nil {
		t.Error("admitted without the private key")
	}
}

func TestHandshakesOfOnePeerAreLimited(t *testing.T) {
	tier.RealTime(t)
	t.Parallel()
	n := newNode(t, 3)
	n.cfg.Timeout = time.Hour
	n.run(listed(2, nowhere))
	done := 0
	for range 3 * handshakeBurst {
		if tls.Client(prove(t, n, peerTwo(0), 2), must(newTLSConfig(key(2)))).Handshake() == nil {
			done++
		}
	}
	if done != handshakeBurst {
		t.Errorf("%d handshakes, want %d", done, handshakeBurst)
	}
}

func TestIdleCallersAreBoundedAndKeepNobodyOut(t *testing.T) {
	tier.RealTime(t)
	t.Parallel()
	n := newNode(t, 1).run(listed(2, nowhere))
	first := connectFrom(t, localhost, n.address())
	for range n.strangers.capacity {
		connectFrom(t, localhost, n.address())
	}
	expectHangUp(t, first)
	newNode(t, 2).run(n.entry()).awaitLinks(1)
}

func TestEndlessHandshakeIsCutOff(t *testing.T) {
	tier.RealTime(t)
	t.Parallel()
	conn := prove(t, newNode(t, 1).run(listed(2, nowhere)), peerTwo(0), 2)
	// One 16,000-byte record, with the start of a 60,000-byte ClientHello.
	_, _ = conn.Write(append([]byte{22, 3, 1, 0x3e, 0x80, 1, 0, 0xea, 0x60}, bytes.Repeat([]byte{1}, 15996)...))
	expectHangUp(t, conn)
}

func TestMutePeersDoNotUseUpTheDials(t *testing.T) {
	tier.RealTime(t)
	t.Parallel()
	a, mute := newNode(t, 1), newNode(t, 0)
	a.cfg.Timeout = time.Hour // no dial to the mute ones ends
	var peers []Peer
	for id := range ID(4 * mostBatch) {
		peers = append(peers, listed(100+id, mute.address()))
	}
	for id := range ID(10) {
		peers = append(peers, newNode(t, 2+id).run(listed(1, nowhere)).entry())
	}
	a.run(peers...)
	for _, p := range peers { // the mute ones first
		a.Send(p.ID, []byte("vote"))
	}
	a.awaitLinks(10)
}

func TestOnlyANeighbouringVersionIsTaken(t *testing.T) {
	t.Parallel()
	for version, taken := range map[int]bool{
		OldestVersion - 1: false,
		OldestVersion:     true,
		Version + 1:       true,
		Version + 2:       false,
	} {
		sent := hello{ahead: version - Version}
		read, err := readHello(bytes.NewReader(sent.bytes()), sent.network)
		if (err == nil) != taken || taken && read != sent {
			t.Errorf("version %d: read %+v, with the error %v", version, read, err)
		}
	}
}

func TestAPeerOfTheNextVersionLinksAndIsKnownForIt(t *testing.T) {
	tier.RealTime(t)
	t.Parallel()
	n := newNode(t, 1).run(listed(2, nowhere))
	if version := n.VersionOf(2); version != 0 {
		t.Errorf("a peer with no link has version %d", version)
	}
	next := peerTwo(1)
	next.ahead = 1
	conn := tls.Client(prove(t, n, next, 2), must(newTLSConfig(key(2))))
	must(0, next.write(conn))
	eventually(t, "the peer's version is known", func() bool { return n.VersionOf(2) == Version+1 })
}

func TestAVersionCannotBeLoweredOnItsWay(t *testing.T) {
	tier.RealTime(t)
	t.Parallel()
	n := newNode(t, 1).run(listed(2, nowhere))
	conn := tls.Client(prove(t, n, peerTwo(1), 2), must(newTLSConfig(key(2))))
	next := peerTwo(1)
	next.ahead = 1
	must(0, next.write(conn))
	n.awaitLog("was altered")
}
