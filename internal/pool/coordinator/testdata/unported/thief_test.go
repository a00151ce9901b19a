package coordinator_test

import (
	"cmp"
	"crypto/ed25519"
	"path/filepath"
	"time"

	"github.com/splitkey/splitkey/internal/base/disk"
	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/base/vault"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/keys/dkg"
	"github.com/splitkey/splitkey/internal/keys/keyapi"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/keys/poollog"
	"github.com/splitkey/splitkey/internal/pool/coordinator"
	"github.com/splitkey/splitkey/internal/pool/logwriter"
)

func put[Q, A any](conn *keyapi.Conn, step keyapi.Step[Q, A], question Q) (A, error) {
	result, err := step.AskOne(conn, question, time.Minute)
	return result.Answer, cmp.Or(err, result.Err())
}

func ask[Q, A any](conn *keyapi.Conn, step keyapi.Step[Q, A], question Q) error {
	_, err := put(conn, step, question)
	return err
}

// caller holds keys of a pool, and speaks to its operators with no coordinator.
type caller struct {
	w         *world
	writer    *logwriter.Writer
	guardians []ed25519.PrivateKey
}

type noStorage struct{}

func (noStorage) SaveEntries([]poollog.Decided) error { return nil }
func (noStorage) SaveNotes(*poollog.Notes) error      { return nil }

func (w *world) secret(file, kind string) ed25519.PrivateKey {
	path := w.path(file)
	_, record, err := vault.Open(must(disk.OS(filepath.Dir(path))), filepath.Base(path), kind, password)
	w.ok(err)
	return ed25519.NewKeyFromSeed(record[len(record)-ed25519.SeedSize:]) // the seed is its last field
}

// callerOf returns a caller with the hot key and the guardian's key of a pool.
func (w *world) callerOf(pool string) *caller {
	definition := must(manifest.LoadPoolDefinition(w.path(pool, coordinator.DefinitionFile)))
	writer := &logwriter.Writer{
		Log:     must(poollog.Open(definition, nil, poollog.Notes{}, noStorage{}, time.Now)),
		Key:     w.secret(pool+"/"+coordinator.KeyFile, "pool"),
		Dial:    w.dial,
		Timeout: time.Minute,
	}
	w.Cleanup(writer.Close)
	writer.Sync(w.Context())
	return &caller{w, writer, []ed25519.PrivateKey{w.secret(pool+".guardian", "guardian")}}
}

func (w *world) bothKeys() *caller { return w.callerOf("pool") }

// hotKey returns a caller that has only the hot key, and signs its mandates with that.
func (w *world) hotKey() *caller {
	c := w.bothKeys()
	c.guardians = []ed25519.PrivateKey{c.writer.Key}
	return c
}

func (c *caller) state() *poollog.State { return c.writer.Log.State() }

func (c *caller) connect(to id) *keyapi.Conn {
	conn := must(c.w.nodes[to].call(manifest.KeyOf(c.writer.Key)))
	c.w.Cleanup(func() { _ = conn.Close() })
	c.w.ok(ask(conn, keyapi.Greet, keyapi.Greeting{Version: keyapi.Version, Pool: c.state().Pool}))
	return conn
}

// mandates signs one order, with none of a draft's checks.
func (c *caller) mandates(order poollog.Order) []poollog.Mandate {
	mandates := []poollog.Mandate{{Pool: c.state().Pool, Order: order}}
	if order.IsChained() {
		mandates[0].Previous = c.state().LastMandate
	}
	if len(order.Exit) > 0 {
		mandates[0].LimitExit(manifest.KeyOf(c.writer.Key), time.Now().AddDate(1, 0, 0))
	}
	poollog.SignAll(mandates, c.guardians...)
	return mandates
}

// order asks a witness to prepare an order's entry, and if it does, appends that entry.
func (c *caller) order(order poollog.Order, owned ...*tbls.SecretKey) error {
	c.writer.Sync(c.w.Context())
	mandates := c.mandates(order)
	c.w.signAsOwner(mandates, owned)
	entry := poollog.Entry{Height: c.state().Height + 1, Previous: c.state().Entry,
		HotKey: c.writer.Log.HotKeyNotice()}
	entry.Mandate = &mandates[0]
	proposal := poollog.Proposal{Round: poollog.MomentOf(time.Now()), Entry: entry}
	if err := ask(c.connect(c.state().Witnesses[0].ID), keyapi.PrepareEntry, proposal); err != nil {
		return err
	}
	defer c.writer.Spread(c.w.Context())
	return c.writer.AppendMandates(c.w.Context(), mandates)
}

// mandated has the pool log a mandate for one new key, and deal nothing. It returns a session that would carry it out.
func (w *world) mandated(members []id) dkg.Session {
	w.plan(members)
	w.cutAt(keyapi.Open.Name, nil, func() { must(w.pool.Create(w.Context())) })
	return w.openSession()
}

// openSession returns a session for the last open move of the pool's log.
func (w *world) openSession() (session dkg.Session) {
	for _, v := range w.pool.State().InOrder() {
		if v.Open != nil {
			session = dkg.Session{ValidatorParameters: v.ValidatorParameters, Ticket: v.Ticket,
				Mandate: v.Open.Mandate}
			session.Members = w.committee(v.Open.Members...)
			session.Previous = w.certificateOf(v.PublicKey)
		}
	}
	return session
}

func (w *world) nextWatermark() duty.Watermark {
	return duty.Watermark{Source: w.epoch() - 1, Target: w.epoch() + 1, Slot: w.chain.FirstSlot(w.epoch() + 1)}
}

// open opens a session at each of its parties, and returns the connections and the members' requests for deals.
func (c *caller) open(session dkg.Session, watermark duty.Watermark) (map[id]*keyapi.Conn, []dkg.DealRequest, error) {
	conns := map[id]*keyapi.Conn{}
	var requests []dkg.DealRequest
	for _, m := range session.Parties() {
		conns[m.ID] = c.connect(m.ID)
		joining, err := put(conns[m.ID], keyapi.Open, keyapi.Opening{Session: session, Watermark: watermark})
		if err != nil {
			return nil, nil, err
		}
		requests = append(requests, joining.Requests...)
	}
	return conns, requests, nil
}

// deal takes a session to its receipts.
func (c *caller) deal(session dkg.Session, watermark duty.Watermark) (*manifest.Certificate, error) {
	conns, requests, err := c.open(session, watermark)
	if err != nil {
		return nil, err
	}
	for _, request := range requests {
		c.w.ok(ask(conns[request.From], keyapi.Receive, must(put(conns[request.Dealer], keyapi.Deal, request))))
	}
	dealers := []int{0, 1, 2, 3}
	if session.Previous != nil {
		dealers = dealers[:3]
	}
	dealt := &manifest.Certificate{LowWatermark: watermark}
	for _, m := range session.Members {
		receipt, err := put(conns[m.ID], keyapi.Store, keyapi.Choice{Session: session.Digest(), Dealers: dealers})
		if err != nil {
			return nil, err
		}
		dealt.Sharing = receipt.Sharing
		dealt.Receipts = append(dealt.Receipts, receipt.Signature)
	}
	return dealt, nil
}

func (c *caller) append(change poollog.Change) error {
	defer c.writer.Spread(c.w.Context())
	return c.writer.Append(c.w.Context(), func(*poollog.State) (*poollog.Change, error) { return &change, nil })
}

func outcomes(dealt *manifest.Certificate) []poollog.Outcome {
	return []poollog.Outcome{poollog.OutcomeOf(&dealt.Sharing, dealt.LowWatermark)}
}

func (c *caller) log(dealt *manifest.Certificate) error {
	return c.append(poollog.Change{Sharings: outcomes(dealt)})
}

// commit returns nil if any member takes a certificate.
func (c *caller) commit(certificate *manifest.Certificate) (err error) {
	taken := false
	for _, m := range certificate.Members {
		err = ask(c.connect(m.ID), keyapi.Commit, *certificate)
		taken = taken || err == nil
	}
	if taken {
		return nil
	}
	return err
}
