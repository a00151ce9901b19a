// Package cheat is a Byzantine operator in DKGs and resharings. A cheat stands between the honest key manager and its links,
// and alters what the key manager tells pools and peers. A cheat has the operator's identity key, so altered messages are still signed.
package cheat

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"log/slog"
	"slices"
	"sync"

	"github.com/splitkey/splitkey/internal/base/p2p"
	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/core/cluster"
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
	forge        trick = "forged deals, and forged justifications"
	lateLimit    trick = "a signing limit two epochs late"
	accuse       trick = "false accusations"
	withhold     trick = "withheld deals, and no answer to complaints"
	falseSharing trick = "a receipt for another sharing"
	noLimit      trick = "a signing limit of zero"
	twoFaced     trick = "two dealings"
	falseShare   trick = "a false partial of the deposit"
)

func refuse(step string) trick { return trick("a refusal of the step " + step) }

// tricks are handed out in turn.
var tricks = []trick{
	refuse(keyapi.Open.Name), hugeLimit, spoil, forge, lateLimit, accuse, refuse(keyapi.Handover.Name), withhold, falseSharing,
	noLimit, twoFaced, refuse(keyapi.Store.Name), falseShare, refuse(keyapi.Exchange.Name), refuse(keyapi.Commit.Name),
}

// silences maps a scenario's Byzantine behaviour to the step at which the cheat stops answering and keeps the pool waiting.
var silences = map[string]string{"silent": keyapi.Greet.Name, "withhold": keyapi.Store.Name, "stall": keyapi.Handover.Name}

// Links wraps an operator's links, so that the operator cheats for as long as how returns any Byzantine behaviour.
func Links(open faults.Opener, how func() []string, log *slog.Logger) faults.Opener {
	return func(cfg p2p.Config, handler p2p.Handler) (_ p2p.Links, err error) {
		c := &cheat{
			Manager: cfg.Clients.(*keymanager.Manager), self: cluster.OperatorID(cfg.Self), identity: cfg.Identity, how: how, log: log,
			byTicket: map[manifest.Digest]trick{}, bySession: map[manifest.Digest]attempt{},
		}
		cfg.Clients = c
		c.Links, err = open(cfg, handler)
		return c, err
	}
}

type cheat struct {
	*keymanager.Manager
	p2p.Links
	self     cluster.OperatorID
	identity ed25519.PrivateKey
	how      func() []string
	log      *slog.Logger

	mu        sync.Mutex
	byTicket  map[manifest.Digest]trick
	bySession map[manifest.Digest]attempt
}

// attempt is what a cheat does in one session.
type attempt struct {
	trick
	double *dkg.Participant // deals a secret of its own, if we are a dealer
}

// Serve implements p2p.ClientHandler.
func (c *cheat) Serve(conn *tls.Conn, key ed25519.PublicKey) {
	if fromPool, err := keyapi.Over(conn); err == nil {
		fromPool.Conn = &poolConn{Conn: fromPool.Conn, cheat: c}
		_ = c.ServePool(fromPool, manifest.Key(key)) // pools do hang up on a cheat
	}
}

// chooseTrick chooses the trick for a session.
func (c *cheat) chooseTrick(session dkg.Session) trick {
	secret, _ := tbls.GenerateKey(rand.Reader) // never fails
	double, _ := dkg.NewParticipant(session, c.self, c.identity, secret)
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.byTicket[session.Ticket] == "" {
		c.byTicket[session.Ticket] = tricks[len(c.byTicket)%len(tricks)]
		c.log.Info("cheating", "by", c.byTicket[session.Ticket])
	}
	c.bySession[session.Digest()] = attempt{c.byTicket[session.Ticket], double}
	return c.byTicket[session.Ticket]
}

func (c *cheat) inSession(session manifest.Digest) attempt {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.bySession[session]
}

func (c *cheat) inSharing(r manifest.Sharing) trick {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.byTicket[r.Ticket]
}

// Send implements p2p.Links.
func (c *cheat) Send(to p2p.ID, frame []byte) {
	if m, err := keymanager.MessageFormat.Decode(frame[1:]); frame[0] == keymanager.Tag && err == nil && len(m.Want)+len(m.Deals) > 0 {
		m.Want = slices.DeleteFunc(m.Want, func(session manifest.Digest) bool { return c.inSession(session).trick == accuse })
		m.Deals = slices.DeleteFunc(m.Deals, func(d dkg.Deal) bool { return c.inSession(d.Session).trick == withhold })
		for i, d := range m.Deals {
			switch r := c.inSession(d.Session); {
			case r.trick == spoil:
				d.Share[len(d.Share)-1] ^= 1
			case r.trick == forge, r.trick == twoFaced && to%2 == 1:
				m.Deals[i], _ = r.double.DealFor(cluster.OperatorID(to))
			}
		}
		frame = keymanager.MessageFormat.Append([]byte{keymanager.Tag}, m)
	}
	c.Links.Send(to, frame)
}
