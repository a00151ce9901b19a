package keymanager

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"crypto/tls"
	"errors"
	"io"
	"log/slog"
	"runtime"
	"sync"
	"time"

	"github.com/splitkey/splitkey/internal/base/badframes"
	"github.com/splitkey/splitkey/internal/base/fanout"
	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/keys/keyapi"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/keys/sharedb"
)

// Host is what a Manager needs from the running operator.
type Host interface {
	Send(to cluster.OperatorID, frame []byte)
	// Meet keeps links to these operators too, until unlink is called.
	Meet(records []manifest.OperatorRecord) (unlink func())
	// Chain is nil until the operator has reached its beacon node.
	Chain() *duty.Chain
	Now() time.Time
	// NoLiveness reports whether the beacon nodes refuse the requests that a doppelganger check needs.
	NoLiveness() bool
	// Placed reports whether the operator knows when it last started. Until it does, SetSigningLimit fails.
	Placed() bool
	// ExpectHandovers comes before each request's calls of SetSigningLimit, so that the operator checks its clock anew.
	ExpectHandovers()
	// SetSigningLimit forbids one generation's share to sign over a limit, and returns that limit. The limit is the one
	// asked for, unless the share may already have signed over it.
	SetSigningLimit(key tbls.PublicKey, generation uint32, asked duty.Watermark) (duty.Watermark, error)
	// PeerStats says how the other members have done in one pool's duties.
	PeerStats(pool manifest.Key) map[cluster.OperatorID]keyapi.PeerStats
}

// Config is what a Manager works with.
type Config struct {
	ShareDB *sharedb.DB
	Pools   string // the folder with the definitions of the pools that we serve; it may change at any time
	Host    Host
	Log     *slog.Logger
}

// Manager answers pools, and exchanges messages with the Managers of its peers. It is safe for concurrent use.
type Manager struct {
	Config
	self     manifest.OperatorRecord
	identity ed25519.PrivateKey

	poolKeys  poolKeys
	inbox     inbox
	malformed badframes.Count                                // frames that no honest peer sends
	crowded   badframes.Count                                // frames over their sender's allowance in the inbox
	clearedBy map[tbls.PublicKey]map[cluster.OperatorID]bool // who says that a key has passed its doppelganger check; only Run uses it

	mu           sync.Mutex
	participants map[manifest.Digest]*participant // the open sessions of all connections
	dealt        map[manifest.Digest]bool         // recent sessions, which may not be opened again: two dealings in one session would look Byzantine
	connections  []*poolConnection                // oldest first
}

// New returns a Manager. It handles no frame from a peer until Run is called.
func New(cfg Config) *Manager {
	c := cfg.ShareDB.Contents()
	cfg.Log = cmp.Or(cfg.Log, slog.New(slog.DiscardHandler))
	return &Manager{
		Config: cfg, self: c.Record, identity: c.Identity, inbox: newInbox(),
		clearedBy:    map[tbls.PublicKey]map[cluster.OperatorID]bool{},
		participants: map[manifest.Digest]*participant{},
		dealt:        map[manifest.Digest]bool{},
	}
}

// definition returns the definition of the pool with this key, and whether we serve that pool.
func (m *Manager) definition(key manifest.Key) (manifest.PoolDefinition, bool) {
	for _, path := range manifest.Files(m.Pools) {
		if c, err := manifest.PeekPoolDefinition(path); err == nil && c.Key == key && c.Network == m.self.Network && c.Verify() == nil {
			return *c, true
		}
	}
	return manifest.PoolDefinition{}, false
}

// Admits implements p2p.ClientHandler.
func (m *Manager) Admits(key ed25519.PublicKey) bool {
	if !m.poolKeys.has(m.Pools, manifest.Key(key)) {
		return false
	}
	_, served := m.definition(manifest.Key(key))
	return served
}

// Serve implements p2p.ClientHandler.
func (m *Manager) Serve(conn *tls.Conn, key ed25519.PublicKey) {
	c, err := keyapi.Over(conn)
	if err == nil {
		err = m.ServePool(c, manifest.Key(key))
	}
	if !errors.Is(err, io.EOF) {
		m.Log.Info("a pool's connection ended early", "pool", manifest.Key(key), "error", err)
	}
}

// Run handles the peers' frames, and periodically asks the peers for missed certificates, until ctx ends.
func (m *Manager) Run(ctx context.Context) {
	again := time.NewTimer(time.Second)
	defer again.Stop()
	for {
		select {
		case <-m.inbox.filled:
			m.handlePeerEvents(m.inbox.drain())
		case <-again.C:
			m.syncWithPeers()
			again.Reset(m.syncInterval())
		case <-ctx.Done():
			return
		}
	}
}

// epoch returns the current epoch, and whether the chain has begun. Before genesis the epoch is zero.
func (m *Manager) epoch() (_ duty.Epoch, begun bool, _ error) {
	chain := m.Host.Chain()
	if chain == nil {
		return 0, false, errNoChain
	}
	slot, begun := chain.SlotAt(m.Host.Now())
	return chain.EpochOf(slot), begun, nil
}

var errNoChain = errors.New("we have not reached our beacon node yet")

// learn saves certificates, which the caller has verified. If one shows a resharing that is new to us, learn tells that
// validator's past and present members.
func (m *Manager) learn(certificates []*manifest.Certificate) error {
	if len(certificates) == 0 {
		return nil
	}
	_, begun, noChain := m.epoch()
	var news []tbls.PublicKey
	err := m.ShareDB.Update(func(c *sharedb.Contents) bool {
		for _, cert := range certificates {
			if fresh, _ := c.IsNews(cert); fresh && cert.Generation > 0 {
				news = append(news, cert.PublicKey)
			}
		}
		return c.Learn(certificates, noChain == nil && !begun)
	})
	if err == nil && len(news) > 0 {
		m.Log.Info("validators were reshared", "count", len(news))
		m.announce(news)
	}
	return err
}

// inParallel answers questions on several goroutines, for work that takes curve arithmetic. Duties come first: once the
// operator knows the chain, one processor stays free, and no question is begun while attestations are being made.
func inParallel[Q, A any](m *Manager, questions []Q, answer func(Q) (A, error)) ([]A, []error) {
	answers, refusals := make([]A, len(questions)), make([]error, len(questions))
	workers := runtime.GOMAXPROCS(0)
	if m.Host.Chain() != nil {
		workers--
	}
	fanout.Over(workers, len(questions), func(i int) {
		m.waitForAttestations()
		answers[i], refusals[i] = answer(questions[i])
	})
	return answers, refusals
}

// waitForAttestations waits until this slot's attestations are due, or half of the slot is over.
func (m *Manager) waitForAttestations() {
	chain, now := m.Host.Chain(), m.Host.Now()
	if chain == nil || len(m.ShareDB.Contents().Validators) == 0 {
		return
	}
	if slot, begun := chain.SlotAt(now); begun {
		time.Sleep(chain.Start(slot).Add(min(chain.Deadline, chain.Span(duty.KeyWorkDelay))).Sub(now))
	}
}
