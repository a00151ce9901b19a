package coordinator

import (
	"context"
	"crypto/ed25519"
	"errors"
	"sync"
	"time"

	"github.com/splitkey/splitkey/internal/base/p2p"
	"github.com/splitkey/splitkey/internal/base/relay"
	"github.com/splitkey/splitkey/internal/keys/addressbook"
	"github.com/splitkey/splitkey/internal/keys/keyapi"
	"github.com/splitkey/splitkey/internal/keys/manifest"
)

// relayTimeout is the time scale of a command's lines to relays. It is an operator's on Ethereum.
const relayTimeout = 2 * time.Second

// switchboard is how a command reaches operators that have moved, or that are behind NAT. Dials use it concurrently.
type switchboard struct {
	addresses *addressbook.Book

	mu     sync.Mutex
	pool   relay.Pool
	listed map[manifest.Key]bool
	nodes  map[manifest.Key]*relay.Node // one for each key that the command calls with
}

func (p *Pool) openSwitchboard() {
	s := &p.switchboard
	s.nodes = map[manifest.Key]*relay.Node{}
	s.addresses, _ = addressbook.Open(p.dir, s.lists) // the relays tell a damaged book again who has moved
	p.listRelays()
}

func (s *switchboard) lists(identity manifest.Key) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.listed[identity]
}

// listRelays tells the switchboard the operators that the pool has now.
func (p *Pool) listRelays() {
	s := &p.switchboard
	s.mu.Lock()
	defer s.mu.Unlock()
	s.pool = relay.Pool{ID: p.State().Pool}
	s.listed = map[manifest.Key]bool{}
	for _, record := range p.Operators() {
		s.addresses.Note(record)
		s.listed[record.Identity] = true
		operator := s.locate(record)
		operator.Retired = !p.State().Admitted(record.ID)
		operator.Arrival = p.State().Arrival(record.ID)
		s.pool.Operators = append(s.pool.Operators, operator)
	}
	for _, node := range s.nodes {
		node.SetPools([]relay.Pool{s.pool})
	}
}

func (s *switchboard) locate(record manifest.OperatorRecord) relay.Operator {
	return relay.Operator{Key: record.Identity, Name: record.Name, Addresses: s.addresses.Latest(record).Addresses()}
}

func (p *Pool) dial(
	ctx context.Context, record manifest.OperatorRecord, key ed25519.PrivateKey,
) (*keyapi.Conn, error) {
	if len(key) != ed25519.PrivateKeySize {
		return nil, errors.New("this folder has no hot key to call with")
	}
	s := &p.switchboard
	s.mu.Lock()
	node := s.nodes[manifest.KeyOf(key)]
	if node == nil {
		caller := p2p.Caller{Key: key, Pass: p.passFor(key), Network: record.Network.GenesisValidatorsRoot}
		timeout := min(relayTimeout, p.Timeout/4)
		node = relay.Start(relay.Config{Caller: caller, Sockets: p.Sockets, Timeout: timeout, Notes: s.addresses})
		node.SetPools([]relay.Pool{s.pool})
		if s.nodes != nil {
			s.nodes[manifest.KeyOf(key)] = node
		} else {
			defer func() { _ = node.Close() }() // the pool is closed, and nobody else would
		}
	}
	s.mu.Unlock()
	conn, err := node.Call(ctx, s.locate(record))
	if err != nil {
		return nil, err
	}
	return &keyapi.Conn{Conn: conn}, nil
}

// close ends the lines to relays, and saves the moves that the command has heard of.
func (s *switchboard) close() (err error) {
	if s.addresses == nil {
		return nil
	}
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
