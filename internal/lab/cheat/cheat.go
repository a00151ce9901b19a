// Package cheat is a Byzantine operator in DKGs and resharings.
// A cheat stands between the honest key manager and its links, and alters what the key manager tells pools, and the other members that call it.
// A cheat has the operator's identity key, so altered messages are still signed.
package cheat

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"log/slog"
	"net"
	"sync"

	"github.com/splitkey/splitkey/internal/base/p2p"
	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/keys/dkg"
	"github.com/splitkey/splitkey/internal/keys/keyapi"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/lab/faults"
	"github.com/splitkey/splitkey/internal/node/keymanager"
)

// trick is what a cheat does to one validator, in every attempt.
type trick string

const (
	hugeLimit    trick = "a huge signing limit"
	spoil        trick = "spoilt deals"
	forge        trick = "forged deals"
	lateLimit    trick = "a signing limit two epochs late"
	accuse       trick = "false accusations"
	falseProof   trick = "a false proof of its share"
	falseSharing trick = "a receipt for another sharing"
	noLimit      trick = "a signing limit of zero"
	twoFaced     trick = "two dealings"
	falsePartial trick = "a false partial of the switch's proof"
	falseWord    trick = "a false final word"
	falseShare   trick = "a false partial of the deposit"
)

func refuse(step string) trick { return trick("a refusal of the step " + step) }

// tricks are handed out in turn.
var tricks = []trick{
	refuse(keyapi.Open.Name), hugeLimit, spoil, forge, lateLimit, accuse, refuse(keyapi.ShowSwitch.Name),
	refuse(keyapi.Deal.Name), falseSharing, noLimit, twoFaced, refuse(keyapi.Store.Name), falseShare,
	refuse(keyapi.Receive.Name), refuse(keyapi.SignDeposit.Name), falseProof, refuse(keyapi.ProveSwitch.Name),
	falsePartial, falseWord,
}

// Tricks names each trick, as a cheat's log does.
func Tricks() (names []string) {
	for _, t := range tricks {
		names = append(names, string(t))
	}
	return names
}

// silences maps a scenario's Byzantine behaviour to the step at which the cheat stops answering and keeps its caller
// waiting.
var silences = map[string]string{"silent": keyapi.Greet.Name, "withhold": keyapi.Store.Name,
	"stall": keyapi.ShowSwitch.Name}

// Links wraps an operator's links, so that the operator cheats for as long as how returns any Byzantine behaviour.
func Links(open faults.Opener, how func() []string, log *slog.Logger) faults.Opener {
	return func(cfg p2p.Config, handler p2p.Handler) (p2p.Links, error) {
		cfg.Clients = newCheat(cfg.Clients.(*keymanager.Manager), how, log)
		return open(cfg, handler)
	}
}

// Conn wraps one of a key manager's connections from a pool, as Links wraps them all. The number chooses
// the first trick.
func Conn(conn net.Conn, m *keymanager.Manager, number int, how func() []string, log *slog.Logger) net.Conn {
	c := newCheat(m, how, log)
	c.firstTrick = number
	return &poolConn{Conn: conn, cheat: c}
}

func newCheat(m *keymanager.Manager, how func() []string, log *slog.Logger) *cheat {
	return &cheat{
		Manager: m, identity: m.ShareDB.Contents().Identity, how: how, log: log,
		byID:      map[manifest.Digest]trick{},
		bySession: map[manifest.Digest]attempt{},
	}
}

type cheat struct {
	*keymanager.Manager
	identity   ed25519.PrivateKey
	how        func() []string
	log        *slog.Logger
	firstTrick int

	mu        sync.Mutex
	byID      map[manifest.Digest]trick
	bySession map[manifest.Digest]attempt
}

// attempt is what a cheat does in one session.
type attempt struct {
	trick
	members manifest.Committee
	forged  []dkg.Deal // of a secret of its own, by place
}

// Serve implements p2p.ClientHandler.
func (c *cheat) Serve(conn *tls.Conn, key ed25519.PublicKey) {
	fromPool := &keyapi.Conn{Conn: &poolConn{Conn: conn, cheat: c}}
	_ = c.ServePool(fromPool, manifest.Key(key)) // pools do hang up on a cheat
}

// chooseTrick chooses the trick for a session.
func (c *cheat) chooseTrick(session dkg.Session) trick {
	secret, _ := tbls.GenerateKey(rand.Reader) // never fails
	forged, _ := session.Split(secret, c.identity)
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.byID[session.ValidatorID] == "" {
		c.byID[session.ValidatorID] = tricks[(c.firstTrick+len(c.byID))%len(tricks)]
		c.log.Info("cheating", "by", c.byID[session.ValidatorID])
	}
	c.bySession[session.Digest()] = attempt{c.byID[session.ValidatorID], session.Members, forged}
	return c.byID[session.ValidatorID]
}

func (c *cheat) inSession(session manifest.Digest) attempt {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.bySession[session]
}

func (c *cheat) inValidatorID(validatorID manifest.Digest) trick {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.byID[validatorID]
}

func (c *cheat) inSharing(name keyapi.SharingName) trick {
	sharing, _ := c.ShareDB.Contents().ShareOf(name.PublicKey, name.Digest)
	if sharing == nil {
		return ""
	}
	return c.inValidatorID(sharing.ValidatorID)
}
