package poolstate

import (
	"cmp"
	"errors"
	"fmt"
	"time"

	"github.com/splitkey/splitkey/internal/eth/anchor"
	"github.com/splitkey/splitkey/internal/keys/mandate"
	"github.com/splitkey/splitkey/internal/keys/manifest"
)

// This file says which exits the members may sign.

// CheckExit fails unless the guardian has signed this mandate, it orders exits, and it counts for the hot key now.
// The guardian's exit takes no record, so the state must be that of a recent head.
func (s *State) CheckExit(m *mandate.Mandate, now time.Time) error {
	return s.checkExitBy(s.Guardian, m, now)
}

func (s *State) checkExitBy(signers manifest.Guardian, m *mandate.Mandate, now time.Time) error {
	switch {
	case m.Exit == nil:
		return errors.New("the mandate orders no exit")
	case s.Halted(): // the guardian or the hot key may have changed since
		return ErrVersion
	}
	return cmp.Or(m.Verify(s.Pool, signers), s.checkExitTerms(m.Exit, now))
}

func (s *State) checkExitTerms(exit *mandate.Exit, now time.Time) error {
	const remedy = "run `splitkey pool exit` again, for a new one"
	if exit.HotKey != mandate.Ed25519(s.HotKey.Key) {
		return errors.New("the exit's mandate is for another hot key: " + remedy)
	}
	if until := exit.Until.Time(); now.After(until) {
		return fmt.Errorf("the exit's mandate expired at %s: %s", until.UTC().Format(time.RFC3339), remedy)
	}
	return nil
}

// ExitPermit is what a member keeps of an exit's mandate, from when that is shown until it signs.
type ExitPermit struct {
	terms         mandate.Exit // with no validators
	guardianSince anchor.Word
	delegate      manifest.Key // zero for the guardian's mandate
}

// ByDelegate reports whether a delegated key has signed the mandate.
func (p ExitPermit) ByDelegate() bool { return p.delegate != manifest.Key{} }

// PermitExit verifies an exit's mandate. The head must be recent.
//
// An old reading may name a guardian that was stolen and replaced, and a head that is not final may name one that never
// comes into force. So both states must agree.
func (t Tips) PermitExit(m *mandate.Mandate, now time.Time) (ExitPermit, error) {
	permit := ExitPermit{guardianSince: t.Head.GuardianSince}
	ofHead, ofFinal := t.Head.Guardian, t.Final.Guardian
	if d := t.Head.DelegationOf(m); d != nil {
		permit.delegate, ofHead, ofFinal = d.Key.Ed25519, d.signer(), d.signer()
	}
	if err := cmp.Or(t.Head.checkExitBy(ofHead, m, now), m.Verify(t.Final.Pool, ofFinal)); err != nil {
		return ExitPermit{}, err
	}
	permit.terms = mandate.Exit{HotKey: m.Exit.HotKey, Until: m.Exit.Until}
	return permit, nil
}

// MayExit fails unless a permit holds now, for a validator that its mandate names. The head must be recent: a caller can
// keep its connection open for any time.
//
// A signed exit cannot be taken back. So a delegated key's order must be final, or each fork would give it its count
// anew. The end of its delegation only forbids, and so counts from the head.
func (t Tips) MayExit(permit ExitPermit, validatorID manifest.Digest, now time.Time) error {
	if permit.guardianSince != t.Head.GuardianSince {
		return errors.New("the guardian has changed since the exit's mandate was shown")
	}
	err := cmp.Or(t.Head.checkReadable(), t.Head.checkExitTerms(&permit.terms, now))
	if err != nil || !permit.ByDelegate() {
		return err
	}
	d, v := t.Head.Delegation(permit.delegate), t.Final.Validator(validatorID)
	switch {
	case d == nil:
		return ErrNoDelegation
	case v == nil || v.ExitedBy != permit.delegate || t.Final.Delegation(permit.delegate) == nil:
		return fmt.Errorf("a delegated key's exit takes a record: %w", ErrNotFinal)
	}
	return cmp.Or(d.CheckTime(now), d.CheckCovers(v))
}
