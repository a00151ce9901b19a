// Package dealing is an operator's side of a DKG, a resharing or an import, from the order to the proof of its switch.
// Package keys/dkg has the cryptography, and package keys/keyapi lists the steps.
//
// Nothing undoes a switch, so whatever can refuse one does so here, before its record.
//
//   - A member takes part only in a move that is open at its own node's head, and only while that node finalises. The
//     guardian, the auto-replace policy and each receiver's admission must be final.
//   - If the auto-replace policy has opened the move, a member deals only while it accuses the leaver itself.
//   - A member that would not hand over does not deal. It deals imported shares only once their doppelganger check has
//     passed, and none from before a later import.
//   - A new member signs a receipt only once its share is on disk. It helps with the switch's proof only once it has a
//     threshold of receipts, or all of them for a new key. It never helps to prove an import, whose history only the
//     key's owner knows.
//   - A member drops a pending share only once it and 2f other members of that sharing have the same final word, from
//     after the switch's expiry and without that switch.
package dealing

import (
	"sync"

	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/keys/dkg"
	"github.com/splitkey/splitkey/internal/keys/keyapi"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/keys/poolstate"
	"github.com/splitkey/splitkey/internal/node/handover"
	"github.com/splitkey/splitkey/internal/node/keyenv"
)

// Config is what a Dealer works with. All of its fields must be set.
type Config struct {
	keyenv.Env
	// Learn saves verified certificates: see sharesync.Syncer.
	Learn    func([]*manifest.Certificate, func(*manifest.Sharing) []manifest.OperatorRecord) error
	NewJudge func() *handover.Judge
	// CheckSuspected fails unless we have ourselves found a member dead, or a cheat, for the auto-replace policy's time.
	CheckSuspected func(log *poolstate.State, leaver cluster.OperatorID) error
}

// Dealer holds the sessions of all pools. It is safe for concurrent use.
type Dealer struct {
	Config
	self manifest.OperatorRecord

	mu     sync.Mutex
	dealt  map[manifest.Digest]bool // recent sessions; a second dealing in one would look Byzantine
	counts map[manifest.Digest]int  // how many sessions are in memory, by pool
	groups map[*Sessions]bool       // those whose connections we have not ended
}

// New returns a Dealer. It drops no pending share until Run is called.
func New(cfg Config) *Dealer {
	return &Dealer{
		Config: cfg, self: cfg.ShareDB.Contents().Record,
		dealt: map[manifest.Digest]bool{}, counts: map[manifest.Digest]int{}, groups: map[*Sessions]bool{},
	}
}

// Sessions is those that a pool has opened on one connection. It serves one request at a time.
type Sessions struct {
	dealer    *Dealer
	pool      manifest.Digest
	hotKey    manifest.Key
	hangUp    func()
	recordsOf func(*manifest.Sharing) []manifest.OperatorRecord

	open map[manifest.Digest]*session // it changes only under the Dealer's lock
}

type session struct {
	*dkg.Participant
	isBacked bool // by the guardian
}

// Connect returns the sessions of one connection, which the caller must close. The function hangUp ends the connection,
// and must not wait. recordsOf returns the latest records that the pool has shown of a sharing's parties.
func (d *Dealer) Connect(
	pool manifest.Digest, hotKey manifest.Key, hangUp func(), recordsOf func(*manifest.Sharing) []manifest.OperatorRecord,
) *Sessions {
	s := &Sessions{d, pool, hotKey, hangUp, recordsOf, map[manifest.Digest]*session{}}
	d.mu.Lock()
	defer d.mu.Unlock()
	d.groups[s] = true
	return s
}

// Close forgets the sessions.
func (s *Sessions) Close() {
	d := s.dealer
	d.mu.Lock()
	defer d.mu.Unlock()
	d.counts[s.pool] -= len(s.open)
	delete(d.groups, s)
}

// sessionRoom is how many sessions all of a pool's connections hold together. One open move allows any number of them.
const sessionRoom = keyapi.MaxQuestions

// add keeps a session, or reports that it was opened before, or that there is no room.
// In a full room, the other connection with the most sessions ends: it may be a thief's, or a dead machine's.
// Its sessions stay until its last request is over, so there is as much room again for those.
func (s *Sessions) add(p *session) bool {
	d, name := s.dealer, p.Digest()
	d.mu.Lock()
	defer d.mu.Unlock()
	if s.open[name] != nil || d.dealt[name] || len(s.open) >= sessionRoom || d.counts[s.pool] >= 2*sessionRoom {
		return false
	}
	var fullest *Sessions
	total := 0
	for other := range d.groups {
		if other.pool != s.pool {
			continue
		}
		total += len(other.open)
		if other != s && (fullest == nil || len(other.open) > len(fullest.open)) {
			fullest = other
		}
	}
	if total >= sessionRoom && fullest != nil {
		delete(d.groups, fullest)
		fullest.hangUp()
	}
	if len(d.dealt) >= 4*keyapi.MaxQuestions {
		clear(d.dealt)
	}
	d.counts[s.pool]++
	d.dealt[name] = true
	s.open[name] = p
	return true
}
