package dkg

import (
	"testing"

	"github.com/splitkey/splitkey/internal/keys/mandate"
	"github.com/splitkey/splitkey/internal/keys/poolstate"
	"github.com/splitkey/splitkey/internal/lab/testpool"
)

func TestASessionMustBeExactlyWhatTheLogHasOpen(t *testing.T) {
	pool := testpool.New(testpool.Definition(6))
	otherKey := pool.Import(testpool.Secret(1), testpool.IDs(1, 4), pool.State.Watermark(3))
	other := pool.Certificate(pool.Reshare(otherKey, testpool.IDs(1, 4)))
	firstImport := pool.Certificate(pool.Import(testpool.Secret(2), testpool.IDs(1, 4), pool.State.Watermark(3)))
	notFinal := pool.State
	previous := pool.Certificate(pool.Import(testpool.Secret(2), testpool.IDs(1, 4), pool.State.Watermark(5)))
	before := pool.State
	move := before.Validator(previous.ValidatorID).MoveTo(testpool.IDs(2, 5))
	must(0, pool.Order(mandate.Order{Reshare: []mandate.Move{move}}))
	mandated := func() *Session {
		return new(NewSession(pool.State, pool.State.Validator(previous.ValidatorID), new(*previous), 9))
	}
	log := poolstate.Tips{Final: before, Head: pool.State}
	if err := mandated().Check(log); err != nil {
		t.Fatal(err)
	}
	if mandated().Check(poolstate.Tips{Final: before, Head: before}) == nil {
		t.Error("a member deals before the mandate is in its log")
	}
	if mandated().Check(poolstate.Tips{Final: notFinal, Head: pool.State}) == nil {
		t.Error("a member deals shares whose switch is not final")
	}
	for name, change := range map[string]func(*Session){
		"another operator":                  func(s *Session) { s.Members[0] = testpool.Record(6).Member() },
		"a made-up identity":                func(s *Session) { s.Members[0].Identity[0]++ },
		"other former members":              func(s *Session) { s.Former[0] = testpool.Record(6).Member() },
		"another generation":                func(s *Session) { s.Generation++ },
		"another mandate":                   func(s *Session) { s.Mandate = before.LastMandate },
		"another validator's key":           func(s *Session) { s.Previous = other },
		"another pool":                      func(s *Session) { s.Pool[0]++ },
		"the whole key in place of shares":  func(s *Session) { s.Previous = nil },
		"shares from before a later import": func(s *Session) { s.Previous = firstImport },
		"an unlogged sharing":               func(s *Session) { s.Previous.Transcript[0]++ },
		"a certificate with no handovers":   func(s *Session) { s.Previous.Handovers = nil },
	} {
		session := mandated()
		change(session)
		if session.Check(log) == nil {
			t.Errorf("a member joins a session with %s", name)
		}
	}
}
