package p2p

import (
	"bytes"
	"crypto/ed25519"
	"crypto/tls"
	"errors"
	"io"
	"strings"
	"testing"

	"github.com/splitkey/splitkey/internal/base/sockets"
	"github.com/splitkey/splitkey/internal/lab/tier"
)

// parrot serves two clients.
type parrot struct{ client, other ed25519.PublicKey }

func (e parrot) Admits(key ed25519.PublicKey) bool       { return e.client.Equal(key) || e.other.Equal(key) }
func (parrot) Serve(conn *tls.Conn, _ ed25519.PublicKey) { _, _ = io.Copy(conn, conn) }

func hostOfSeven(t *testing.T) *node {
	n := newNode(t, 1)
	n.cfg.Clients = parrot{listed(7, "").Identity, listed(70, "").Identity}
	return n.run()
}

func (n *node) callAs(client ID) (*tls.Conn, error) {
	return Call(n.t.Context(), sockets.TCP, n.address(), n.entry().Identity, n.cfg.Network, key(client))
}

func TestClientIsServedUntilTheLinksClose(t *testing.T) {
	t.Parallel()
	n := hostOfSeven(t)
	conn := must(n.callAs(7))
	sent, got := bytes.Repeat([]byte{5}, 3*handshakeBytes), make([]byte, 3*handshakeBytes)
	must(conn.Write(sent))
	if must(io.ReadFull(conn, got)); !bytes.Equal(sent, got) {
		t.Error("the answer differs")
	}
	must(0, n.Close())
	expectHangUp(t, conn)
}

func TestCallSaysWhyItFailed(t *testing.T) {
	t.Parallel()
	n, unwilling := hostOfSeven(t), newNode(t, 1).run()
	identity := n.entry().Identity
	failure := func(_ *tls.Conn, err error) error { return err }
	for _, c := range []struct{ got, want error }{
		{failure(n.callAs(8)), ErrNotAdmitted},
		{failure(unwilling.callAs(7)), ErrNotAdmitted},
		{failure(Call(t.Context(), sockets.TCP, nowhere, identity, n.cfg.Network, key(7))), ErrUnreachable},
		{failure(Call(t.Context(), sockets.TCP, n.address(), listed(2, "").Identity, n.cfg.Network, key(7))), errOtherIdentity},
	} {
		if !errors.Is(c.got, c.want) {
			t.Errorf("got %v, want %v", c.got, c.want)
		}
	}
	if _, err := Call(t.Context(), sockets.TCP, n.address(), identity, [32]byte{1}, key(7)); err == nil || !strings.Contains(err.Error(), "we are on 0x01") {
		t.Errorf("on another network: %v", err)
	}
}

func TestClientWithAStolenCertificateIsRefused(t *testing.T) {
	tier.RealTime(t)
	t.Parallel()
	n := hostOfSeven(t)
	thief := must(newTLSConfig(key(7)))
	thief.Certificates[0].PrivateKey = key(9)
	conn := tls.Client(prove(t, n, clientHello(n.cfg.Network, key(7)), 7), thief)
	_ = clientHello(n.cfg.Network, key(7)).write(conn)
	if _, err := readHello(conn, n.cfg.Network); err == nil {
		t.Error("admitted without the private key")
	}
}

func TestServedClientsAreBounded(t *testing.T) {
	t.Parallel()
	n := hostOfSeven(t)
	first := must(n.callAs(7))
	must(first.Write([]byte{1}))
	must(first.Read(make([]byte, 1))) // so it has its place before the others
	for range maxClients {
		conn := must(n.callAs(7))
		t.Cleanup(func() { _ = conn.Close() })
	}
	expectHangUp(t, first)
}

func TestOneKeysConnectionsCrowdOutNoOtherKeys(t *testing.T) {
	t.Parallel()
	n := hostOfSeven(t)
	other := must(n.callAs(70))
	t.Cleanup(func() { _ = other.Close() })
	echo := func() {
		must(other.Write([]byte{1}))
		must(other.Read(make([]byte, 1)))
	}
	echo()
	for range maxClients + 1 {
		conn := must(n.callAs(7))
		t.Cleanup(func() { _ = conn.Close() })
	}
	echo()
}
