package calls

import (
	"context"
	"crypto/ed25519"
	"errors"
	"sync"
	"time"

	"github.com/splitkey/splitkey/internal/base/forwarder"
	"github.com/splitkey/splitkey/internal/base/p2p"
	"github.com/splitkey/splitkey/internal/base/sockets"
	"github.com/splitkey/splitkey/internal/keys/addressbook"
	"github.com/splitkey/splitkey/internal/keys/keyapi"
	"github.com/splitkey/splitkey/internal/keys/manifest"
)

// forwarderTimeout is the time scale of a command's lines to forwarders. It is an operator's on Ethereum.
const forwarderTimeout = 2 * time.Second

// Switchboard is how a command reaches operators that have moved, or that are behind NAT. It is safe for concurrent use.
type Switchboard struct {
	addresses *addressbook.Book

	mu     sync.Mutex
	pool   forwarder.Pool
	listed map[manifest.Key]bool
	nodes  map[manifest.Key]*forwarder.Node // one for each key that the command calls with; nil once closed
}

// Listed is an operator as the forwarders need it.
type Listed struct {
	manifest.OperatorRecord
	Retired bool
	Arrival int // see poolstate.State.Arrival
}

// OpenSwitchboard reads the folder's book of addresses.
func OpenSwitchboard(dir string) *Switchboard {
	s := &Switchboard{nodes: map[manifest.Key]*forwarder.Node{}}
	s.addresses, _ = addressbook.Open(dir, s.lists) // the forwarders tell a damaged book again who has moved
	return s
}

func (s *Switchboard) lists(identity manifest.Key) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.listed[identity]
}

// List tells the switchboard the operators that the pool has now.
func (s *Switchboard) List(pool manifest.Digest, operators []Listed) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.pool = forwarder.Pool{ID: pool}
	s.listed = map[manifest.Key]bool{}
	for _, listed := range operators {
		s.addresses.Note(listed.OperatorRecord)
		s.listed[listed.Identity] = true
		operator := s.locate(listed.OperatorRecord)
		operator.Retired, operator.Arrival = listed.Retired, listed.Arrival
		s.pool.Operators = append(s.pool.Operators, operator)
	}
	for _, node := range s.nodes {
		node.SetPools([]forwarder.Pool{s.pool})
	}
}

// Note takes a record that the caller has verified.
func (s *Switchboard) Note(record manifest.OperatorRecord) { s.addresses.Note(record) }

// Latest returns the record that says where an operator is now.
func (s *Switchboard) Latest(record manifest.OperatorRecord) manifest.OperatorRecord {
	return s.addresses.Latest(record)
}

func (s *Switchboard) locate(record manifest.OperatorRecord) forwarder.Operator {
	return forwarder.Operator{Key: record.Identity, Name: record.Name, Addresses: s.addresses.Latest(record).Addresses()}
}

// Dialer returns a Dial over a network, for a command with this timeout.
func (s *Switchboard) Dialer(network sockets.Network, timeout time.Duration) Dial {
	return func(ctx context.Context, record manifest.OperatorRecord, key ed25519.PrivateKey) (*keyapi.Conn, error) {
		s.mu.Lock()
		node := s.nodes[manifest.KeyOf(key)]
		if node == nil {
			caller := p2p.Caller{Key: key, Network: record.Network.GenesisValidatorsRoot}
			node = forwarder.Start(forwarder.Config{
				Caller: caller, Sockets: network, Timeout: min(forwarderTimeout, timeout/4), Notes: s.addresses,
			})
			node.SetPools([]forwarder.Pool{s.pool})
			if s.nodes != nil {
				s.nodes[manifest.KeyOf(key)] = node
			} else {
				defer func() { _ = node.Close() }() // the switchboard is closed, and nobody else would
			}
		}
		s.mu.Unlock()
		conn, err := node.Call(ctx, s.locate(record))
		if err != nil {
			return nil, err
		}
		return &keyapi.Conn{Conn: conn}, nil
	}
}

// Close ends the lines to forwarders, and saves the moves that the command has heard of.
func (s *Switchboard) Close() (err error) {
	s.mu.Lock()
	nodes := s.nodes
	s.nodes = nil
	s.mu.Unlock()
	for _, node := range nodes {
		err = errors.Join(err, node.Close())
	}
	if s.addresses.News() != nil {
		err = errors.Join(err, s.addresses.Save())
	}
	return err
}
