package p2p

import (
	"context"
	"crypto/ed25519"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"time"

	"github.com/splitkey/splitkey/internal/base/sockets"
)

// ClientHandler receives callers that are no operators, such as a pool, on the port of the links.
type ClientHandler interface {
	// Admits is asked for any key that has signed a knock. Anybody can make a key, so a refusal must be cheap.
	Admits(key ed25519.PublicKey) bool
	// Serve has the connection, with no deadline, until Serve returns or the Links are closed.
	Serve(conn *tls.Conn, key ed25519.PublicKey)
}

// What Call can fail with, besides a broken connection or another protocol or network.
var (
	ErrUnreachable   = errors.New("no operator answers")
	errOtherIdentity = errors.New("the operator there has another identity than its operator record")
	ErrNotAdmitted   = errors.New("the operator does not serve this pool: " +
		"its owner must accept the pool definition with `splitkey serve`")
)

const (
	// maxClients bounds the clients with one key that are served at once, and also those that are in their handshake.
	maxClients = 64
	// maxClientsOfPool is maxClients for all keys of one pool together. A pool can list any number of made-up keys.
	maxClientsOfPool = 1024
	// clientKeepAlive finds a client that has vanished in a long call. It is also the default of Go's dialler.
	clientKeepAlive = 15 * time.Second
)

// clientRooms holds the connections of one key, or of one pool. Some admitted keys are public, and must not crowd out the others.
type clientRooms struct {
	calling room // between their knock and the end of their handshake
	served  room
	knocks  knocks // of a key; unused for a pool
}

func (n *network) roomsOf(key ed25519.PublicKey) *clientRooms {
	fresh := &clientRooms{calling: room{capacity: maxClients}, served: room{capacity: maxClients}}
	rooms, known := n.clientRooms.LoadOrStore(string(key), fresh)
	if !known {
		n.closeUnadmittedRooms()
	}
	return rooms.(*clientRooms)
}

// poolRoomsOf returns the rooms of a key's pools.
// The keys that are no operators' are few in each pool, and share the rooms of pool zero.
func (n *network) poolRoomsOf(key ed25519.PublicKey) (calling, served poolRooms) {
	var pools [][32]byte
	if n.forwarders != nil {
		pools = n.forwarders.PoolsOf(key)
	}
	if len(pools) == 0 {
		pools = [][32]byte{{}}
	}
	for _, pool := range pools {
		fresh := &clientRooms{calling: room{capacity: maxClientsOfPool}, served: room{capacity: maxClientsOfPool}}
		rooms, _ := n.poolRooms.LoadOrStore(pool, fresh)
		calling, served = append(calling, &rooms.(*clientRooms).calling), append(served, &rooms.(*clientRooms).served)
	}
	return calling, served
}

// closeUnadmittedRooms bounds the rooms by the keys that are admitted now, however many have come and gone.
func (n *network) closeUnadmittedRooms() {
	for key, rooms := range n.clientRooms.Range {
		if !n.admitsClient(ed25519.PublicKey(key.(string))) {
			n.clientRooms.Delete(key)
			rooms.(*clientRooms).calling.close()
			rooms.(*clientRooms).served.close()
		}
	}
}

func (n *network) admitsClient(key ed25519.PublicKey) bool {
	return n.forwarders != nil && n.forwarders.Welcomes(key) || n.clients != nil && n.clients.Admits(key)
}

// receiveClient returns when the client has been served.
func (n *network) receiveClient(s *socket, exchange *proofs) error {
	key := ed25519.PublicKey(exchange.other.key[:])
	if !n.admitsClient(key) {
		_, _ = s.Write([]byte{turnedAway}) // only so that it can tell its user why
		return fmt.Errorf("%w: we serve no pool with the key %#x", errRefused, []byte(key))
	}
	rooms := n.roomsOf(key)
	callingOfPools, servedOfPools := n.poolRoomsOf(key)
	rooms.knocks.judge(s, exchange)
	defer rooms.calling.leave(s)
	callingOfPools.enter(s, string(key))
	defer callingOfPools.leave(s)
	if err := n.admit(s, &rooms.calling, exchange); err != nil {
		return err
	}
	config := pin(n.tls, exchange.other)
	if n.forwarders != nil && !s.relayed {
		config.NextProtos = []string{ForwarderProtocol}
	}
	conn := tls.Server(s, config)
	if err := repeatHellos(conn, n.self, exchange.other); err != nil {
		return err
	}
	rooms.calling.leave(s)
	rooms.served.enter(s)
	defer rooms.served.leave(s)
	callingOfPools.leave(s)
	servedOfPools.enter(s, string(key))
	defer servedOfPools.leave(s)
	s.trusted = true
	// Unlike a peer, a client may take its time over reading.
	err := errors.Join(s.SetDeadline(time.Time{}), s.setUserTimeout(0),
		s.setKeepAlive(net.KeepAliveConfig{Enable: true, Idle: clientKeepAlive, Interval: clientKeepAlive}))
	if err != nil {
		return err
	}
	if conn.ConnectionState().NegotiatedProtocol == ForwarderProtocol {
		n.forwarders.Serve(conn, key)
	} else if n.clients != nil && n.clients.Admits(key) {
		n.clients.Serve(conn, key)
	}
	return conn.Close()
}

// Caller is a client of operators.
type Caller struct {
	Key      ed25519.PrivateKey
	Network  [32]byte
	Protocol string // empty, or ForwarderProtocol
	Greeted  func() // if set, it is called once the other side has said the hello of our network
}

// Call connects, as a client with the key own, to the operator that holds identity. ctx bounds the connecting only.
func Call(
	ctx context.Context, over sockets.Network, address string,
	identity ed25519.PublicKey, network [32]byte, own ed25519.PrivateKey,
) (*tls.Conn, error) {
	raw, err := over.Dial(ctx, address)
	if err != nil {
		return nil, fmt.Errorf("%w at %s: %w", ErrUnreachable, address, err)
	}
	return Caller{Key: own, Network: network}.Introduce(ctx, raw, identity)
}

// Introduce runs the handshake with the operator that holds identity, and closes raw if that fails.
// ctx bounds the handshake only.
func (c Caller) Introduce(ctx context.Context, raw net.Conn, identity ed25519.PublicKey) (_ *tls.Conn, err error) {
	defer func() {
		if err != nil {
			_ = raw.Close()
		}
	}()
	if len(c.Key) != ed25519.PrivateKeySize || len(identity) != ed25519.PublicKeySize {
		return nil, errors.New("a call needs an Ed25519 key on each side")
	}
	config, err := newTLSConfig(c.Key)
	if err != nil {
		return nil, err
	}
	if c.Protocol != "" {
		config.NextProtos = []string{c.Protocol}
	}
	limited, cancel := context.WithTimeout(ctx, 3*handshakeTime)
	defer cancel()
	keep := context.AfterFunc(limited, func() { _ = raw.Close() })
	conn, err := c.introduce(raw, config, identity)
	if !keep() {
		return nil, fmt.Errorf("%w at %s: %w", ErrUnreachable, raw.RemoteAddr(), limited.Err())
	}
	if err != nil {
		return nil, fmt.Errorf("calling %s: %w", raw.RemoteAddr(), err)
	}
	return conn, nil
}

// introduce is a client's side of the handshake.
func (c Caller) introduce(raw net.Conn, config *tls.Config, identity ed25519.PublicKey) (*tls.Conn, error) {
	exchange := &proofs{conn: raw, identity: c.Key, own: clientHello(c.Network, c.Key)}
	claimed, err := exchange.knock(identity)
	if err != nil {
		return nil, err
	}
	if c.Greeted != nil {
		c.Greeted()
	}
	if !claimed.names(identity) {
		return nil, errOtherIdentity
	}
	if err := exchange.awaitAnswer(); errors.Is(err, errTurnedAway) {
		return nil, ErrNotAdmitted
	} else if err != nil {
		return nil, err
	}
	if err := exchange.prove(stepConfirmation); err != nil {
		return nil, err
	}
	conn := tls.Client(raw, pin(config, claimed))
	return conn, repeatHellos(conn, exchange.own, claimed)
}
