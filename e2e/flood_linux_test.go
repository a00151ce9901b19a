package e2e

import (
	"context"
	"crypto/ed25519"
	"errors"
	"math/rand/v2"
	"net"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/splitkey/splitkey/internal/base/p2p"
	"github.com/splitkey/splitkey/internal/base/sockets"
	"github.com/splitkey/splitkey/internal/keys/keyapi"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/pool/coordinator"
	"github.com/splitkey/splitkey/internal/pool/folder"
)

// manyHosts dials from another address of the loopback each time.
type manyHosts struct{ sockets.Network }

func (manyHosts) Dial(ctx context.Context, address string) (net.Conn, error) {
	from := &net.TCPAddr{IP: net.IPv4(127, 66, byte(rand.N(256)), byte(1+rand.N(254)))}
	return (&net.Dialer{LocalAddr: from}).DialContext(ctx, "tcp", address)
}

// fromAfar is the network of a caller whose round trips take a quarter of a second.
type fromAfar struct{ sockets.Network }

type distantConn struct {
	net.Conn
	hasRead bool
}

func (fromAfar) Dial(ctx context.Context, address string) (net.Conn, error) {
	conn, err := sockets.TCP.Dial(ctx, address)
	if err != nil {
		return nil, err
	}
	return &distantConn{Conn: conn}, nil
}

func (c *distantConn) Read(b []byte) (int, error) {
	c.hasRead = true
	return c.Conn.Read(b)
}

// Write is late with each reply. The first bytes follow the connection at once, as real ones do.
func (c *distantConn) Write(b []byte) (int, error) {
	if c.hasRead {
		time.Sleep(250 * time.Millisecond)
	}
	c.hasRead = false
	return c.Conn.Write(b)
}

// silentFromAfar returns how many operators do not answer a distant caller.
func (s *stage) silentFromAfar() (silent int) {
	s.withPool(func(p *coordinator.Pool) error {
		p.Sockets = fromAfar{}
		summary, err := p.Summary(s.Context())
		silent = len(summary.Log.Silent)
		return err
	})
	s.Logf("from afar, %d operators are silent", silent)
	return silent
}

// hotKey returns the pool's hot key, as a thief of the folder has it.
func (s *stage) hotKey() (stolen ed25519.PrivateKey) {
	var first sync.Once
	s.withPool(func(p *coordinator.Pool) error {
		p.Dial = func(_ context.Context, _ manifest.OperatorRecord, key ed25519.PrivateKey) (*keyapi.Conn, error) {
			first.Do(func() { stolen = key })
			return nil, errors.New("the thief wants only the key")
		}
		_, err := p.Summary(s.Context())
		return err
	})
	return stolen
}

// flood calls every operator with the hot key and the reader key, again and again, until the test ends.
// Each call has the operator read its node, without end. The result counts the calls.
func (s *stage) flood() *atomic.Int64 {
	const callersEach = 24 // over an operator's places for one key
	definition := must(manifest.LoadPoolDefinition(s.path("pool", folder.DefinitionFile)))
	pool := definition.ID()
	calls := new(atomic.Int64)
	call := func(to manifest.OperatorRecord, key ed25519.PrivateKey) {
		network := to.Network.GenesisValidatorsRoot
		tlsConn, err := p2p.Call(s.Context(), manyHosts{}, to.Address, to.Identity[:], network, key)
		if err != nil {
			return
		}
		defer func() { _ = tlsConn.Close() }()
		calls.Add(1)
		conn := &keyapi.Conn{Conn: tlsConn}
		_, err = keyapi.Greet.AskOne(conn, keyapi.Greeting{Version: keyapi.Version, Pool: pool}, time.Minute)
		for err == nil && s.Context().Err() == nil {
			_, err = keyapi.ReadLog.AskOne(conn, keyapi.None{}, time.Minute)
		}
	}
	var callers sync.WaitGroup
	s.Cleanup(callers.Wait)
	for _, key := range []ed25519.PrivateKey{s.hotKey(), manifest.ReaderKey(pool)} {
		for _, to := range slices.Repeat(definition.Operators, callersEach) {
			callers.Go(func() {
				for s.Context().Err() == nil {
					call(to, key)
				}
			})
		}
	}
	return calls
}

func TestTheGuardianNeedsNoOperatorInAFlood(t *testing.T) {
	t.Parallel()
	s := newStage(t, "")
	guardian := []string{"--guardian", s.path("guardian"), "--guardian-password-file", s.path("password")}
	folder := []string{"--dir", s.path("pool"), "--password-file", s.path("password"), "--beacon", "http://" + s.address}
	pool := func(flags []string, args ...string) string {
		t.Helper()
		began := time.Now()
		output, code := splitkey(t, "", slices.Concat([]string{"pool"}, args, folder, flags)...)
		t.Logf("pool %s: exit %d after %v\n%s", args[0], code, time.Since(began).Round(time.Millisecond), output)
		if code != 0 {
			t.FailNow()
		}
		return output
	}
	pool(guardian, "delay", "2h")
	pool(guardian, "delay", "1h") // this one waits

	calls := s.flood()
	s.eventually("the flood is under way", func() bool { return calls.Load() > 1000 })
	began := time.Now()
	before := calls.Load()
	if s.silentFromAfar() == 0 {
		t.Error("every operator answers, so the flood is too weak to prove anything")
	}
	if !strings.Contains(pool(nil, "status"), "WAITING") {
		t.Error("the flood hides the mandate")
	}
	pool(guardian, "cancel", "--all")
	if strings.Contains(pool(nil, "status"), "WAITING") {
		t.Error("the cancelled mandate still waits")
	}
	pool(guardian, "hot-key")
	for range 3 {
		if s.silentFromAfar() > 0 {
			t.Error("the flood keeps a distant caller with the new hot key from an operator")
		}
	}
	t.Logf("the flood made %.0f calls a second", float64(calls.Load()-before)/time.Since(began).Seconds())
}
