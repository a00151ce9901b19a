package p2p

import (
	"bytes"
	"crypto/tls"
	"errors"
	"net"
	"testing"

	"github.com/splitkey/splitkey/internal/base/sockets"
	"github.com/splitkey/splitkey/internal/lab/tier"
)

// exchanges says which key exchange a side of each version may use with us.
var exchanges = []struct {
	version           int
	exchange          tls.CurveID
	links, takesCalls bool
}{
	{FirstHybrid - 1, tls.X25519, false, true},
	{Version, tls.X25519, false, false},
	{Version, tls.X25519MLKEM768, true, true},
	{Version + 1, tls.X25519, false, false},
	{Version + 1, tls.X25519MLKEM768, true, true},
}

func twoWith(version int, exchanges ...tls.CurveID) (hello, *tls.Config) {
	h, config := peerTwo(1), must(newTLSConfig(key(2)))
	h.ahead, config.CurvePreferences = version-Version, exchanges
	return h, config
}

// answerAs answers one caller as operator 2, and returns its address and how the handshake ended.
func answerAs(t *testing.T, own hello, config *tls.Config) (string, <-chan error) {
	door, ended := must(sockets.TCP.Listen("127.0.0.1:0")), make(chan error, 1)
	t.Cleanup(func() { _ = door.Close() })
	go func() {
		conn := must(door.Accept())
		defer func() { _ = conn.Close() }()
		must(0, own.write(conn))
		exchange := &proofs{conn: conn, identity: key(2), own: own, other: must(readHello(conn, own.network))}
		ended <- errors.Join(exchange.check(stepKnock), exchange.answer(), repeatHellos(tls.Server(conn, config), own, exchange.other))
	}()
	return door.Addr().String(), ended
}

func callAs(n *node, conn net.Conn, own hello, config *tls.Config) error {
	defer func() { _ = conn.Close() }()
	exchange := &proofs{conn: conn, identity: key(2), own: own}
	_, err := exchange.knock(n.entry().Identity)
	return errors.Join(err, exchange.awaitAnswer(), exchange.prove(stepConfirmation), repeatHellos(tls.Client(conn, config), own, n.self))
}

func TestOnlyACallToTheOldestReleaseGoesWithoutMLKEM(t *testing.T) {
	tier.RealTime(t)
	t.Parallel()
	for _, c := range exchanges {
		own, config := twoWith(c.version, c.exchange)
		n := newNode(t, 1).run(listed(2, nowhere))
		if err := callAs(n, must(net.Dial("tcp", n.address())), own, config); (err == nil) != c.links {
			t.Errorf("%+v calls us: %v", c, err)
		}

		address, ended := answerAs(t, own, config)
		newNode(t, 1).run(listed(2, address))
		if err := <-ended; (err == nil) != c.links {
			t.Errorf("we dial %+v: %v", c, err)
		}

		address, _ = answerAs(t, own, config)
		conn, err := Call(t.Context(), sockets.TCP, address, listed(2, address).Identity, own.network, key(7))
		if (err == nil) != c.takesCalls || c.takesCalls && IsHybrid(conn) != (c.version >= FirstHybrid) {
			t.Errorf("a client calls %+v: %v", c, err)
		}
	}
}

// lowering is somebody on the path who has each hello name the last release.
type lowering struct{ net.Conn }

func lowered(b []byte) []byte {
	earlier := hello{ahead: FirstHybrid - 1 - Version}
	return bytes.ReplaceAll(b, hello{}.bytes()[:prefixSize], earlier.bytes()[:prefixSize])
}

func (l lowering) Write(b []byte) (int, error) { return l.Conn.Write(lowered(b)) }

type loweringAnswers struct{ net.Conn }

func (l loweringAnswers) Read(b []byte) (int, error) {
	n, err := l.Conn.Read(b)
	return copy(b, lowered(b[:n])), err
}

func TestNobodyOnThePathTakesMLKEMAway(t *testing.T) {
	tier.RealTime(t)
	t.Parallel()
	own, willing := twoWith(Version, tls.X25519MLKEM768, tls.X25519)
	n := newNode(t, 1).run(listed(2, nowhere))
	if callAs(n, lowering{must(net.Dial("tcp", n.address()))}, own, willing) == nil {
		t.Error("a caller linked whose hello was lowered")
	}
	address, _ := answerAs(t, own, willing)
	path := loweringAnswers{must(net.Dial("tcp", address))}
	if _, err := (Caller{Key: key(7)}).Introduce(t.Context(), path, listed(2, address).Identity); !errors.Is(err, errRefused) {
		t.Errorf("calling an operator whose hello was lowered: %v", err)
	}
}
