package dkg

import (
	"crypto/rand"
	"testing"
	"time"

	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/keys/poollog"
	"github.com/splitkey/splitkey/internal/lab/testpool"
)

// logImport logs the import of a new whole key to the first four operators, and returns the certificate.
func logImport(t *testing.T, log *poollog.Log) *manifest.Certificate {
	t.Helper()
	whole := must(tbls.GenerateKey(rand.Reader))
	ticket := manifest.ImportTicket(whole.PublicKey())
	must(0, testpool.Order(log, testpool.Import(whole.PublicKey(), testpool.IDs(1, 4))))
	c := &manifest.Certificate{Sharing: manifest.Sharing{
		ValidatorParameters: log.State().Validators[ticket].ValidatorParameters,
		Ticket:              ticket,
		PublicKey:           whole.PublicKey(),
		Members:             must(log.State().Operators.Committee(testpool.IDs(1, 4))),
		Shares:              make([]tbls.PublicKey, 4),
	}}
	for _, m := range c.Members {
		c.Receipts = append(c.Receipts, manifest.Sign(testpool.Identity(m.ID), c.Digest()))
	}
	must(0, c.SetLowWatermark(testpool.Watermark(3), whole))
	outcome := poollog.OutcomeOf(&c.Sharing, c.LowWatermark)
	must(0, testpool.Append(log, poollog.Change{Sharings: []poollog.Outcome{outcome}}))
	return c
}

func TestASessionMustBeExactlyWhatTheLogHasOpen(t *testing.T) {
	log := new(testpool.Disk).Open(testpool.Definition(6), time.Now)
	previous, other := logImport(t, log), logImport(t, log)
	before := log.State()
	move := poollog.Move{Ticket: previous.Ticket, PublicKey: previous.PublicKey, Generation: 1}
	move.Members = testpool.IDs(2, 5)
	must(0, testpool.Order(log, poollog.Order{Reshare: []poollog.Move{move}}))
	mandated := func() *Session {
		return &Session{
			ValidatorParameters: previous.ValidatorParameters,
			Ticket:              previous.Ticket,
			Members:             must(log.State().Operators.Committee(move.Members)),
			Previous:            new(*previous),
			Mandate:             log.State().LastMandate,
		}
	}
	if err := mandated().Check(log.State()); err != nil {
		t.Fatal(err)
	}
	if mandated().Check(before) == nil {
		t.Error("a member deals before the mandate is in its log")
	}
	for name, change := range map[string]func(*Session){
		"another operator":            func(s *Session) { s.Members[0] = testpool.Record(6).Member() },
		"a made-up identity":          func(s *Session) { s.Members[0].Identity[0]++ },
		"another mandate":             func(s *Session) { s.Mandate = before.LastMandate },
		"another validator's key":     func(s *Session) { s.Previous = other },
		"another pool":                func(s *Session) { s.Pool[0]++ },
		"no former generation":        func(s *Session) { s.Previous = nil },
		"an unlogged sharing":         func(s *Session) { s.Previous.Transcript[0]++ },
		"a certificate with no proof": func(s *Session) { s.Previous.Owner = tbls.Proof{} },
	} {
		session := mandated()
		change(session)
		if session.Check(log.State()) == nil {
			t.Errorf("a member joins a session with %s", name)
		}
	}
}
