// Package cheat is a Byzantine operator in key ceremonies. It stands between the honest desk and its links,
// and bends what the desk tells pools and peers. It has the operator's identity, so what it bends is still signed.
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
	hugeLimit   trick = "a huge ceiling"
	spoil       trick = "spoilt deals"
	forge       trick = "forged deals, and forged answers to appeals"
	lateLimit   trick = "a ceiling two epochs late"
	accuse      trick = "false accusations"
	withhold    trick = "withheld deals, and no answer to appeals"
	falseRecord trick = "a receipt for another record"
	noLimit     trick = "a ceiling of zero"
	twoFaced    trick = "two dealings"
	falseShare  trick = "a false partial of the deposit"
)

func refuse(step string) trick { return trick("a refusal to " + step) }

// tricks are handed out in turn.
var tricks = []trick{
	refuse(keyapi.Open.Name), hugeLimit, spoil, forge, lateLimit, accuse, refuse(keyapi.Handover.Name), withhold, falseRecord,
	noLimit, twoFaced, refuse(keyapi.Store.Name), falseShare, refuse(keyapi.Exchange.Name), refuse(keyapi.Commit.Name),
}

// silences has the step at which a way to lie stops answering the pool altogether, and keeps it waiting.
var silences = map[string]string{"silent": keyapi.Greet.Name, "withhold": keyapi.Store.Name, "stall": keyapi.Handover.Name}

// Links makes a cheat of the operator whose links these are, for as long as how names any way to lie.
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

// attempt is what a cheat does in one attempt at a validator.
type attempt struct {
	trick
	double *dkg.Participant // deals a secret of its own, if we are a dealer
}

// Serve implements mesh.Guests.
func (c *cheat) Serve(conn *tls.Conn, key ed25519.PublicKey) {
	if talk, err := keyapi.Over(conn); err == nil {
		talk.Conn = &poolConn{Conn: talk.Conn, cheat: c}
		_ = c.Attend(talk, manifest.Key(key)) // pools do hang up on a cheat
	}
}

// chooseTrick chooses what to do to an item.
func (c *cheat) chooseTrick(it dkg.Session) trick {
	secret, _ := tbls.GenerateKey(rand.Reader) // never fails
	double, _ := dkg.NewParticipant(it, c.self, c.identity, secret)
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.byTicket[it.Ticket] == "" {
		c.byTicket[it.Ticket] = tricks[len(c.byTicket)%len(tricks)]
		c.log.Info("cheating", "by", c.byTicket[it.Ticket])
	}
	c.bySession[it.Digest()] = attempt{c.byTicket[it.Ticket], double}
	return c.byTicket[it.Ticket]
}

func (c *cheat) inSession(session manifest.Digest) attempt {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.bySession[session]
}

func (c *cheat) inRecord(r manifest.Sharing) trick {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.byTicket[r.Ticket]
}

// Send implements mesh.Links.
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
