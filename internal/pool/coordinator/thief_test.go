package coordinator_test

import (
	"crypto/ed25519"
	"encoding/json"
	"path/filepath"
	"time"

	"github.com/splitkey/splitkey/internal/base/disk"
	"github.com/splitkey/splitkey/internal/base/vault"
	"github.com/splitkey/splitkey/internal/eth/deposit"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/keys/dkg"
	"github.com/splitkey/splitkey/internal/keys/keyapi"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/pool/coordinator"
)

func put[Q, A any](conn *keyapi.Conn, step keyapi.Step[Q, A], wait time.Duration, q Q) (a A, _ error) {
	results, err := step.Ask(conn, []Q{q}, time.Minute, wait)
	if err != nil {
		return a, err
	}
	return results[0].Answer, results[0].Err()
}

func ask[Q, A any](conn *keyapi.Conn, step keyapi.Step[Q, A], question Q) error {
	_, err := put(conn, step, 0, question)
	return err
}

func (w *world) secret(file, kind string) ed25519.PrivateKey {
	path := filepath.Join(w.dir, file)
	_, record, err := vault.Open(must(disk.OS(filepath.Dir(path))), filepath.Base(path), kind, password)
	w.ok(err)
	return ed25519.NewKeyFromSeed(record[len(record)-ed25519.SeedSize:]) // the seed is its last field
}

// consent is what a caller shows as the guardian's signature on a connection.
type consent func(*keyapi.Conn) manifest.Signature

func consentOf(guardian ed25519.PrivateKey) consent {
	return func(conn *keyapi.Conn) manifest.Signature { return manifest.Sign(guardian, conn.Binding) }
}

// connect calls an operator with a pool's key, and with a consent unless that is nil, and sends it operator records.
func (w *world) connect(of id, key manifest.Key, guardian consent, records ...manifest.OperatorRecord) *keyapi.Conn {
	conn := must(w.nodes[of].call(key))
	w.Cleanup(func() { _ = conn.Close() })
	g := keyapi.Greeting{Version: keyapi.Version}
	if guardian != nil {
		g.Guardian = guardian(conn)
	}
	w.ok(ask(conn, keyapi.Greet, g))
	for _, record := range records {
		w.ok(ask(conn, keyapi.Meet, record))
	}
	return conn
}

// greet connects to operator 1, and sends it every operator record.
func (w *world) greet(key manifest.Key, guardian consent) *keyapi.Conn {
	return w.connect(1, key, guardian, w.pool.Operators()...)
}

// dropPending has operators drop their pending shares of a new key, which also stands for an old disk.
func (w *world) dropPending(ticket manifest.Digest, operators ...id) {
	for _, m := range operators {
		w.ok(ask(w.connect(m, w.pool.Definition().Key, nil), keyapi.Discard, ticket))
	}
}

func (w *world) openEverywhere(session dkg.Session, guardian consent) map[id]*keyapi.Conn {
	conns := map[id]*keyapi.Conn{}
	for _, m := range session.Parties() {
		conns[m.ID] = w.connect(m.ID, session.Pool, guardian, w.pool.Operators()...)
		w.ok(ask(conns[m.ID], keyapi.Open, keyapi.Opening{Session: session}))
	}
	return conns
}

// planned returns the session of the registry's first plan. Any member is told the same when the pool opens it.
func (w *world) planned() dkg.Session {
	var b struct {
		Validators []struct {
			Plan struct {
				Parameters struct {
					Credentials deposit.Credentials `json:"withdrawal_credentials"`
					Gwei        uint64              `json:"gwei"`
				} `json:"parameters"`
				Ticket  manifest.Digest `json:"ticket"`
				Members []id            `json:"members"`
			} `json:"plan"`
		} `json:"validators"`
	}
	w.ok(json.Unmarshal(w.registry(), &b))
	p, parameters := b.Validators[0].Plan, w.pool.Definition().DefaultParameters()
	parameters.Credentials, parameters.Gwei = p.Parameters.Credentials, p.Parameters.Gwei
	session := dkg.Session{ValidatorParameters: parameters, Ticket: p.Ticket}
	session.Members = w.committee(p.Members...)
	return session
}

// finish takes an open session to a certificate that only the pool key has signed, and commits that certificate.
func (w *world) finish(session dkg.Session, conns map[id]*keyapi.Conn, watermark duty.Watermark) (*manifest.Certificate, error) {
	c := &manifest.Certificate{LowWatermark: watermark}
	for _, m := range session.Members {
		_, _ = put(conns[m.ID], keyapi.Exchange, 5*time.Second, keyapi.Awaited{Session: session.Digest(), Dealers: session.Members.IDs()})
		r, err := put(conns[m.ID], keyapi.Store, 0, keyapi.Choice{Session: session.Digest(), Dealers: []int{0, 1, 2, 3}})
		if err != nil {
			return nil, err
		}
		c.Sharing, c.Receipts = r.Sharing, append(c.Receipts, r.Signature)
	}
	c.Sign(w.secret("pool/"+coordinator.KeyFile, "pool"), nil)
	for _, conn := range conns {
		if err := ask(conn, keyapi.Commit, *c); err != nil {
			return nil, err
		}
	}
	return c, nil
}
