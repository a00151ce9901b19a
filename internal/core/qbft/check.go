package qbft

import (
	"crypto/ed25519"
	"errors"
	"slices"
)

// Why a message is refused. No honest member sends such a message.
var (
	ErrMalformed   = errors.New("qbft: malformed message")
	ErrSignature   = errors.New("qbft: bad signature")
	ErrNotLeader   = errors.New("qbft: proposal from a member that does not lead the round")
	ErrUnjustified = errors.New("qbft: the reports do not justify the proposal")
)

// checkShape is the cheap part of checking a message from one member to another.
func (c *Committee) checkShape(from, to Member, m Message) error {
	if m.Round < 1 || m.Round > MaxRound {
		return ErrMalformed
	}
	hasValue, reports := len(m.Value) > 0, len(m.Reports)
	var shaped bool
	switch m.Type {
	case Propose:
		if !c.Led(m.Round) || from != c.Leader(m.Round) {
			return ErrNotLeader
		}
		shaped = hasValue && (m.Round > 1 || reports == 0)
	case Prepare:
		shaped = hasValue != c.Led(m.Round) && reports == 0 && m.Digest != Digest{}
	case Commit, Second, Waive:
		shaped = !hasValue && reports == 0
	case RoundChange:
		if to == c.Leader(m.Round) {
			shaped = reports == 1 && m.Reports[0].Signer == from && hasValue == (m.Reports[0].Prepared != 0)
		} else {
			shaped = !hasValue && reports == 0
		}
		shaped = shaped && m.Round > 1
	case Decided:
		shaped = hasValue && reports == 0
	}
	if !shaped || !sightingsFit(len(c.Keys), from, m, !c.Led(m.Round)) || !c.wellFormed(m.Reports, m.Round) {
		return ErrMalformed
	}
	return nil
}

// wellFormed reports whether the reports are by different members, for this round, and of earlier ones.
func (c *Committee) wellFormed(reports []RoundChangeReport, round Round) bool {
	var signers memberSet
	for _, r := range reports {
		if int(r.Signer) >= len(c.Keys) || signers.has(r.Signer) ||
			r.Round != round || r.Prepared >= round || len(r.Voted) != int(round)-1 {
			return false
		}
		signers.add(r.Signer)
	}
	return true
}

// checkProofs is the costly part. digest is that of the message's value. Plain votes cost nothing here.
func (c *Committee) checkProofs(m Message, digest Digest) error {
	switch {
	case m.Type == Prepare && len(m.Value) > 0 && digest != m.Digest:
		return ErrMalformed
	case m.Type == RoundChange && len(m.Value) > 0 && digest != m.Reports[0].Digest:
		return ErrMalformed
	case m.Type == Propose && m.Round > 1 && !c.Free(m.Reports) && !c.Bound(m.Reports, digest):
		return ErrUnjustified
	}
	for _, r := range m.Reports {
		if !ed25519.Verify(c.Keys[r.Signer], c.signed(r), r.Signature[:]) {
			return ErrSignature
		}
	}
	return nil
}

// Free reports whether a leader with these reports may propose any value: a quorum never prepared.
// A decision takes f+1 honest members that prepared, and every quorum has one of them.
func (c *Committee) Free(reports []RoundChangeReport) bool {
	return count(reports, func(r RoundChangeReport) bool { return r.Prepared == 0 }) >= c.Quorum()
}

// Bound reports whether a leader with these reports may propose the value with this digest. For some round p,
//
//   - a quorum prepared nothing after p, and nothing else in p: so no other value was decided in p or later; and
//   - f+1 members voted for it in p or later: one is honest, so no other value was decided before p.
//
// The reports of all honest members together always make some value free or bound.
func (c *Committee) Bound(reports []RoundChangeReport, d Digest) bool {
	return slices.ContainsFunc(reports, func(claim RoundChangeReport) bool {
		p := claim.Prepared
		if p == 0 || claim.Digest != d {
			return false
		}
		unopposed := count(reports, func(r RoundChangeReport) bool {
			return r.Prepared < p || r.Prepared == p && r.Digest == d
		})
		voters := count(reports, func(r RoundChangeReport) bool { return slices.Contains(r.Voted[p-1:], d) })
		return unopposed >= c.Quorum() && voters > c.F()
	})
}

func count[T any](items []T, matches func(T) bool) (n int) {
	for _, item := range items {
		if matches(item) {
			n++
		}
	}
	return n
}
