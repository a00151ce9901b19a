package p2p

import (
	"bytes"
	"crypto/tls"
	"encoding/binary"
	"errors"
	"io"
	"net"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/splitkey/splitkey/internal/base/tunnel"
	"github.com/splitkey/splitkey/internal/lab/tier"
)

// overheard is a connection whose first bytes somebody else keeps.
type overheard struct {
	net.Conn
	local net.Addr
	bytes bytes.Buffer
}

func (o *overheard) LocalAddr() net.Addr         { return o.local }
func (o *overheard) Write(b []byte) (int, error) { return o.bytes.Write(b) }
func (o *overheard) Read([]byte) (int, error)    { return 0, io.EOF }

// The knocks are repeated from many addresses, all within one round trip of the real caller.
func TestRepeatedKnocksEvictNoRealCaller(t *testing.T) {
	tier.RealTime(t)
	t.Parallel()
	for name, local := range map[string]net.Addr{
		"a forwarder has seen them":         tunnel.Addr{Key: tunnel.Key{1}},
		"they were sent to a false address": &net.TCPAddr{},
	} {
		for holder, h := range map[ID]hello{2: peerTwo(1), 7: clientHello([32]byte{}, key(7))} {
			n := hostOfSeven(t)
			must(0, n.SetPeers([]Peer{listed(2, nowhere)}))
			knocks := make([]overheard, maxClients+1)
			repeat := func(round byte) {
				for i := range knocks {
					conn := connectFrom(t, net.IPv4(127, 2, round, byte(i+1)), n.address())
					must(conn.Write(knocks[i].bytes.Bytes()))
					_, _ = io.ReadFull(conn, make([]byte, helloSize+1)) // it has its place, or has lost it
				}
			}
			for i := range knocks {
				knocks[i].local = local
				_, _ = (&proofs{conn: &knocks[i], identity: key(holder), own: h}).knock(n.entry().Identity)
			}
			if wayOf(local) == nil {
				repeat(0) // nothing tells their first use from a real call
			}

			conn, exchange := knock(t, n, h, holder)
			repeat(1)
			secured := tls.Client(conn, must(newTLSConfig(key(holder))))
			if err := errors.Join(exchange.prove(stepConfirmation), repeatHellos(secured, h, n.self)); err != nil {
				t.Errorf("%s, and caller %d fails: %v", name, holder, err)
			}
		}
	}
}

type cameFrom struct {
	net.Conn
	remote net.Addr
}

func (c cameFrom) RemoteAddr() net.Addr { return c.remote }

func TestWhichKnocksAreDoubted(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		h, drawn, now := peerTwo(1), make([]byte, stampSize), time.Now()
		direct, own, other := &net.TCPAddr{}, tunnel.Addr{Key: h.key}, tunnel.Addr{Key: tunnel.Key{1}}
		for name, c := range map[string]struct {
			stamp   []byte
			from    net.Addr
			doubted bool
		}{
			"direct":                         {stamp(drawn, nil, now), direct, false},
			"an hour old":                    {stamp(drawn, nil, now.Add(-time.Hour)), direct, true},
			"a visit with a second key":      {stamp(drawn, wayOf(other), now), other, false},
			"in another's tunnel":            {stamp(drawn, wayOf(own), now), other, true},
			"an earlier build's, direct":     {drawn, direct, true},
			"an earlier build's, own tunnel": {drawn, own, false},
		} {
			exchange := &proofs{other: h, nonces: slices.Concat(drawn, c.stamp)}
			if got := new(knocks).doubts(&socket{Conn: cameFrom{remote: c.from}}, exchange); got != c.doubted {
				t.Errorf("%s: doubted is %v", name, got)
			}
		}
	})
}

// callUnstamped calls as an earlier build does, or an operator whose clock is wrong. Meanwhile its last knock is repeated.
func callUnstamped(t *testing.T, repeats int) error {
	n, h := hostOfSeven(t), peerTwo(1)
	must(0, n.SetPeers([]Peer{listed(2, nowhere)}))
	var last bytes.Buffer
	_, _ = (&proofs{conn: struct {
		io.Reader
		io.Writer
	}{new(bytes.Buffer), &last}, identity: key(2), own: h}).knock(n.entry().Identity)

	conn := connectFrom(t, localhost, n.address())
	exchange := &proofs{conn: struct{ io.ReadWriter }{conn}, identity: key(2), own: h} // only a net.Conn gets a stamp
	must(exchange.knock(n.entry().Identity))
	must(0, exchange.awaitAnswer())
	for i := range repeats {
		repeat := connectFrom(t, net.IPv4(127, 3, 0, byte(i+1)), n.address())
		must(repeat.Write(last.Bytes()))
		_, _ = io.ReadFull(repeat, make([]byte, helloSize+1)) // it has its place, or has lost it
	}
	return errors.Join(exchange.prove(stepConfirmation), repeatHellos(tls.Client(conn, must(newTLSConfig(key(2)))), h, n.self))
}

func TestACallerWithNoGoodStampLinks(t *testing.T) {
	tier.RealTime(t)
	t.Parallel()
	if err := callUnstamped(t, 0); err != nil {
		t.Error(err)
	}
}

func TestRepeatedKnocksEvictNoCallerWithoutAGoodStamp(t *testing.T) {
	tier.RealTime(t)
	t.Parallel()
	if err := callUnstamped(t, maxClients+1); err != nil {
		t.Errorf("the real caller fails: %v", err)
	}
}

// The attacker goes round more knocks than we keep stamps, in the hope that we forget the first ones.
func TestOverheardKnocksServeOnceHoweverManyThereAre(t *testing.T) {
	var seen knocks
	callers := room{capacity: maxLinks}
	knock := func(number uint16) (evicted *bool) {
		nonce := make([]byte, nonceSize)
		binary.BigEndian.PutUint16(nonce[2:], number)
		s, evicted := &socket{Conn: cameFrom{remote: &net.TCPAddr{}}}, new(bool)
		seen.judge(s, &proofs{other: peerTwo(1), nonces: nonce})
		callers.enterAs(s, number, func() { *evicted = true })
		return evicted
	}
	const overheard = 10 * knocksRemembered
	goRound := func() {
		for number := range uint16(overheard) {
			knock(number)
		}
	}
	goRound()
	evicted := knock(overheard)
	if goRound(); *evicted {
		t.Error("the real caller has lost its place")
	}
}
