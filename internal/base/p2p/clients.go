package p2p

import (
	"context"
	"crypto/ed25519"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"net/netip"
	"slices"
	"sync"
	"time"
)

// ClientHandler receives callers that are no operators, such as a pool, on the port of the links.
type ClientHandler interface {
	// Admits is asked once the caller has proved that it holds key.
	Admits(key ed25519.PublicKey) bool
	// Serve has the connection, with no deadline, until Serve returns or the Links are closed.
	Serve(conn *tls.Conn, key ed25519.PublicKey)
}

// What Call can fail with, besides a broken connection or another protocol or network.
var (
	errUnreachable   = errors.New("no operator answers")
	errOtherIdentity = errors.New("the operator there has another identity than its operator record")
	errNotAdmitted   = errors.New("the operator does not serve this pool: its owner must accept the pool definition with `splitkey serve`")
)

const (
	// maxClients bounds the clients that are served at once, and the hosts remembered for them.
	maxClients = 64
	// maxClientHosts bounds the hosts that have an allowance of their own. When it is reached, all start afresh.
	maxClientHosts = 16 * maxClients
	// After the hellos, one byte tells a client whether it is admitted.
	turnedAway, admitted byte = 0, 1
	// clientKeepAlive finds a client or an operator that has vanished in a long call.
	clientKeepAlive = 15 * time.Second
)

// clientHello has neither id nor incarnation.
func clientHello(network [32]byte) hello { return hello{network: network} }

// clientState is all that we keep about clients.
type clientState struct {
	clients ClientHandler
	served  pendingHandshakes

	mu sync.Mutex
	// Hosts from which a client was admitted have a separate allowance of handshakes, so that strangers cannot shut a pool out.
	knownHosts                 []netip.Addr
	fromKnownHosts, fromOthers bucket
	byHost                     map[netip.Addr]*bucket // and each host has its own
}

func newClientState(clients ClientHandler) clientState {
	calls := bucket{perSecond: 20, burst: 4 * maxClients}
	return clientState{clients: clients, served: pendingHandshakes{capacity: maxClients}, fromKnownHosts: calls, fromOthers: calls, byHost: map[netip.Addr]*bucket{}}
}

// allowHandshake charges the host first, so that no one host can use up what all share.
func (c *clientState) allowHandshake(host netip.Addr) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.byHost[host] == nil {
		if len(c.byHost) >= maxClientHosts {
			clear(c.byHost)
		}
		c.byHost[host] = &bucket{perSecond: 5, burst: 2 * maxClients}
	}
	shared := &c.fromOthers
	if slices.Contains(c.knownHosts, host) {
		shared = &c.fromKnownHosts
	}
	return c.byHost[host].allow(time.Now()) && shared.allow(time.Now())
}

func (c *clientState) remember(host netip.Addr) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if !slices.Contains(c.knownHosts, host) {
		if len(c.knownHosts) == maxClients {
			c.knownHosts = c.knownHosts[1:]
		}
		c.knownHosts = append(c.knownHosts, host)
	}
}

// receiveClient returns when the client has been served.
func (n *network) receiveClient(s *socket, claimed hello) error {
	c := &n.clientState
	if !c.allowHandshake(s.remote()) {
		return fmt.Errorf("%w: too many calls from clients", errRefused)
	}
	conn := tls.Server(s, n.tls)
	if err := repeatHellos(conn, n.self, claimed); err != nil {
		return err
	}
	key := provenKey(conn)
	if c.clients == nil || key == nil || !c.clients.Admits(key) {
		_, _ = conn.Write([]byte{turnedAway}) // only so that it can tell its user why
		return fmt.Errorf("%w: we serve no pool with the key %#x", errRefused, []byte(key))
	}
	n.pending.leave(s)
	c.remember(s.remote())
	c.served.enter(s)
	defer c.served.leave(s)
	s.trusted = true
	_, err := conn.Write([]byte{admitted})
	// Unlike a peer, a client may take its time over reading.
	err = errors.Join(err, s.SetDeadline(time.Time{}), setUserTimeout(s.TCPConn, 0),
		s.SetKeepAliveConfig(net.KeepAliveConfig{Enable: true, Idle: clientKeepAlive, Interval: clientKeepAlive}))
	if err != nil {
		return err
	}
	c.clients.Serve(conn, key)
	return conn.Close()
}

// Call connects, as a client with the key own, to the operator that holds identity. ctx bounds the connecting only.
func Call(ctx context.Context, address string, identity ed25519.PublicKey, network [32]byte, own ed25519.PrivateKey) (*tls.Conn, error) {
	if len(own) != ed25519.PrivateKeySize || len(identity) != ed25519.PublicKeySize {
		return nil, errors.New("a call needs an Ed25519 key on each side")
	}
	config, err := newTLSConfig(own)
	if err != nil {
		return nil, err
	}
	limited, cancel := context.WithTimeout(ctx, 3*handshakeTime)
	defer cancel()
	raw, err := (&net.Dialer{KeepAlive: clientKeepAlive}).DialContext(limited, "tcp", address)
	if err != nil {
		return nil, fmt.Errorf("%w at %s: %w", errUnreachable, address, err)
	}
	keep := context.AfterFunc(limited, func() { _ = raw.Close() })
	conn := tls.Client(raw, config)
	err = introduce(conn, identity, clientHello(network))
	if !keep() {
		return nil, fmt.Errorf("%w at %s: %w", errUnreachable, address, limited.Err())
	}
	if err != nil {
		_ = raw.Close()
		return nil, fmt.Errorf("calling %s: %w", address, err)
	}
	return conn, nil
}

func introduce(conn *tls.Conn, identity ed25519.PublicKey, own hello) error {
	if err := own.write(conn.NetConn()); err != nil {
		return err
	}
	claimed, err := readHello(conn.NetConn(), own.network)
	if err != nil {
		return err
	}
	if err := conn.Handshake(); err != nil {
		return err
	}
	if !identity.Equal(provenKey(conn)) {
		return errOtherIdentity
	}
	if err := repeatHellos(conn, own, claimed); err != nil {
		return err
	}
	var verdict [1]byte
	if _, err := io.ReadFull(conn, verdict[:]); err != nil {
		return err
	}
	if verdict[0] != admitted {
		return errNotAdmitted
	}
	return nil
}
