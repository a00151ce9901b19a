// Package keymanager is an operator's side of a validator's life outside its duties: it answers the pools that the
// operator serves, trades deals with the other members, and hears from them of certificates that it has missed.
// It signs deposits and exits, and nothing that could be slashed.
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

	"github.com/splitkey/splitkey/internal/base/fanout"
	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/keys/keyapi"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/keys/sharedb"
)

// Host is the running operator.
type Host interface {
	Send(to cluster.OperatorID, frame []byte)
	// Meet links to these operators too, until leave is called.
	Meet(records []manifest.OperatorRecord) (leave func())
	// Chain is nil until the beacon node has named it.
	Chain() *duty.Chain
	Now() time.Time
	// NoLiveness reports whether the beacon nodes refuse the requests that a doppelganger check needs.
	NoLiveness() bool
	// SetSigningLimit forbids a share to sign above a ceiling, which it returns: the one asked for, unless the share may have signed higher.
	SetSigningLimit(key tbls.PublicKey, generation uint32, asked duty.Watermark) (duty.Watermark, error)
	// PeerStats says how the other members have done in one pool's duties.
	PeerStats(pool manifest.Key) map[cluster.OperatorID]keyapi.PeerStats
}

// Config is who a desk is.
type Config struct {
	ShareDB *sharedb.DB
	Pools   string // the folder with the charters of the pools that we serve. It may change at any time.
	Host    Host
	Log     *slog.Logger
}

// Manager is safe for concurrent use.
type Manager struct {
	Config
	self     manifest.OperatorRecord
	identity ed25519.PrivateKey

	inbox   inbox
	clearBy map[tbls.PublicKey]map[cluster.OperatorID]bool // who says that a watched key is clear; Run's alone

	mu           sync.Mutex
	participants map[manifest.Digest]*participant // the open items of all visits
	dealt        map[manifest.Digest]bool         // lately: to deal twice in one item would look like cheating
	connections  []*poolConnection                // oldest first
}

// New returns a desk, which needs Run to hear its peers.
func New(cfg Config) *Manager {
	c := cfg.ShareDB.Contents()
	cfg.Log = cmp.Or(cfg.Log, slog.New(slog.DiscardHandler))
	return &Manager{
		Config: cfg, self: c.Record, identity: c.Identity, inbox: newInbox(),
		clearBy:      map[tbls.PublicKey]map[cluster.OperatorID]bool{},
		participants: map[manifest.Digest]*participant{},
		dealt:        map[manifest.Digest]bool{},
	}
}

// definition returns the charter of a pool that we serve.
func (d *Manager) definition(key manifest.Key) (manifest.PoolDefinition, bool) {
	for _, path := range manifest.Files(d.Pools) {
		// Strangers get this far, so only a charter with their key is worth two signature checks.
		if c, err := manifest.PeekPoolDefinition(path); err == nil && c.Key == key && c.Network == d.self.Network && c.Verify() == nil {
			return *c, true
		}
	}
	return manifest.PoolDefinition{}, false
}

// Admits implements mesh.Guests.
func (d *Manager) Admits(key ed25519.PublicKey) bool {
	_, served := d.definition(manifest.Key(key))
	return served
}

// Serve implements mesh.Guests.
func (d *Manager) Serve(conn *tls.Conn, key ed25519.PublicKey) {
	c, err := keyapi.Over(conn)
	if err == nil {
		err = d.Attend(c, manifest.Key(key))
	}
	if !errors.Is(err, io.EOF) {
		d.Log.Info("a pool's connection ended early", "pool", manifest.Key(key), "error", err)
	}
}

// Run hears the peers until ctx ends.
func (d *Manager) Run(ctx context.Context) {
	again := time.NewTimer(time.Second)
	defer again.Stop()
	for {
		select {
		case <-d.inbox.filled:
			d.hear(d.inbox.drain())
		case <-again.C:
			d.askAround()
			again.Reset(d.askEvery())
		case <-ctx.Done():
			return
		}
	}
}

// epoch returns the current epoch, which before genesis is the first.
func (d *Manager) epoch() (_ duty.Epoch, begun bool, _ error) {
	chain := d.Host.Chain()
	if chain == nil {
		return 0, false, errNoChain
	}
	slot, begun := chain.SlotAt(d.Host.Now())
	return chain.EpochOf(slot), begun, nil
}

var errNoChain = errors.New("we have not reached our beacon node yet")

// learn makes verified certificates durable, and passes word of a resharing on to all whom it concerns.
func (d *Manager) learn(certificates []*manifest.Certificate) error {
	if len(certificates) == 0 {
		return nil
	}
	_, begun, noChain := d.epoch()
	var news []tbls.PublicKey
	err := d.ShareDB.Update(func(c *sharedb.Contents) bool {
		for _, cert := range certificates {
			if fresh, _ := c.Weigh(cert); fresh && cert.Generation > 0 {
				news = append(news, cert.PublicKey)
			}
		}
		return c.Learn(certificates, noChain == nil && !begun)
	})
	if err == nil && len(news) > 0 {
		d.Log.Info("validators were reshared", "count", len(news))
		d.announce(news)
	}
	return err
}

// inParallel answers questions side by side, for work that takes curve arithmetic. It leaves
// the processors to the duties, once there can be any: one always, and all of them while attestations are being made.
func inParallel[Q, A any](d *Manager, questions []Q, answer func(Q) (A, error)) ([]A, []error) {
	answers, refusals := make([]A, len(questions)), make([]error, len(questions))
	workers := runtime.GOMAXPROCS(0)
	if d.Host.Chain() != nil {
		workers--
	}
	fanout.Over(workers, len(questions), func(i int) {
		d.giveWay()
		answers[i], refusals[i] = answer(questions[i])
	})
	return answers, refusals
}

// giveWay waits until this slot's attestations are due, or half of it is over.
func (d *Manager) giveWay() {
	chain, now := d.Host.Chain(), d.Host.Now()
	if chain == nil || len(d.ShareDB.Contents().Validators) == 0 {
		return
	}
	if slot, begun := chain.SlotAt(now); begun {
		time.Sleep(chain.Start(slot).Add(min(chain.Deadline, chain.SlotLength/2)).Sub(now))
	}
}
