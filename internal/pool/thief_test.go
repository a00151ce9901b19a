package pool_test

import (
	"crypto/ed25519"
	"encoding/json"
	"path/filepath"
	"time"

	"github.com/splitkey/splitkey/internal/ceremony"
	"github.com/splitkey/splitkey/internal/deed"
	"github.com/splitkey/splitkey/internal/deposit"
	"github.com/splitkey/splitkey/internal/disk"
	"github.com/splitkey/splitkey/internal/keystore"
	"github.com/splitkey/splitkey/internal/parley"
	"github.com/splitkey/splitkey/internal/pool"
	"github.com/splitkey/splitkey/internal/slashing"
)

func put[Q, A any](conn *parley.Conn, step parley.Step[Q, A], wait time.Duration, q Q) (a A, _ error) {
	results, err := step.Ask(conn, []Q{q}, time.Minute, wait)
	if err != nil {
		return a, err
	}
	return results[0].Answer, results[0].Err()
}

func ask[Q, A any](conn *parley.Conn, step parley.Step[Q, A], question Q) error {
	_, err := put(conn, step, 0, question)
	return err
}

func (w *world) secret(file, kind string) ed25519.PrivateKey {
	path := filepath.Join(w.dir, file)
	_, record, err := keystore.Open(must(disk.OS(filepath.Dir(path))), filepath.Base(path), kind, password)
	w.ok(err)
	return ed25519.NewKeyFromSeed(record[len(record)-ed25519.SeedSize:]) // the seed is its last field
}

// consent is what a caller shows as the guardian's signature on a connection.
type consent func(*parley.Conn) deed.Signature

func consentOf(guardian ed25519.PrivateKey) consent {
	return func(conn *parley.Conn) deed.Signature { return deed.Sign(guardian, conn.Binding) }
}

// visit calls an operator with a pool's key, and with a consent unless that is nil, and shows it cards.
func (w *world) visit(of id, key deed.Key, guardian consent, records ...deed.OperatorRecord) *parley.Conn {
	conn := must(w.nodes[of].call(key))
	w.Cleanup(func() { _ = conn.Close() })
	g := parley.Greeting{Version: parley.Version}
	if guardian != nil {
		g.Guardian = guardian(conn)
	}
	w.ok(ask(conn, parley.Greet, g))
	for _, record := range records {
		w.ok(ask(conn, parley.Meet, record))
	}
	return conn
}

// greet visits operator 1, and shows it every card.
func (w *world) greet(key deed.Key, guardian consent) *parley.Conn {
	return w.visit(1, key, guardian, w.pool.Operators()...)
}

// dropPending has operators drop their pending shares of a new key, which also stands for an old disk.
func (w *world) dropPending(ticket deed.Digest, operators ...id) {
	for _, m := range operators {
		w.ok(ask(w.visit(m, w.pool.Definition().Key, nil), parley.Discard, ticket))
	}
}

func (w *world) openEverywhere(it ceremony.Session, guardian consent) map[id]*parley.Conn {
	conns := map[id]*parley.Conn{}
	for _, m := range it.Parties() {
		conns[m.ID] = w.visit(m.ID, it.Pool, guardian, w.pool.Operators()...)
		w.ok(ask(conns[m.ID], parley.Open, parley.Opening{Session: it}))
	}
	return conns
}

// planned returns the item of the book's first plan. Any member is told the same when the pool opens it.
func (w *world) planned() ceremony.Session {
	var b struct {
		Validators []struct {
			Plan struct {
				Parameters struct {
					Credentials deposit.Credentials `json:"withdrawal_credentials"`
					Gwei        uint64              `json:"gwei"`
				} `json:"parameters"`
				Ticket  deed.Digest `json:"ticket"`
				Members []id        `json:"members"`
			} `json:"plan"`
		} `json:"validators"`
	}
	w.ok(json.Unmarshal(w.registry(), &b))
	p, parameters := b.Validators[0].Plan, w.pool.Definition().DefaultParameters()
	parameters.Credentials, parameters.Gwei = p.Parameters.Credentials, p.Parameters.Gwei
	it := ceremony.Session{ValidatorParameters: parameters, Ticket: p.Ticket}
	it.Members = w.committee(p.Members...)
	return it
}

// finish takes open parts to a certificate that only the pool key has sealed, and commits it.
func (w *world) finish(it ceremony.Session, conns map[id]*parley.Conn, watermark slashing.Watermark) (*deed.Certificate, error) {
	c := &deed.Certificate{LowWatermark: watermark}
	for _, m := range it.Members {
		_, _ = put(conns[m.ID], parley.Exchange, 5*time.Second, parley.Awaited{Session: it.Digest(), Dealers: it.Members.IDs()})
		r, err := put(conns[m.ID], parley.Store, 0, parley.Choice{Session: it.Digest(), Dealers: []int{0, 1, 2, 3}})
		if err != nil {
			return nil, err
		}
		c.Sharing, c.Receipts = r.Sharing, append(c.Receipts, r.Signature)
	}
	c.Seal(w.secret("pool/"+pool.KeyFile, "pool"), nil)
	for _, conn := range conns {
		if err := ask(conn, parley.Commit, *c); err != nil {
			return nil, err
		}
	}
	return c, nil
}
