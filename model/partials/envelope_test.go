// Package partials searches two rules on when a member gives its partial of a decided block: engine/trailing.go, and the
// check of a node's sync in engine/insync.go. Neither can make a signature slashable, which package slashing alone rules out.
package partials

import (
	"fmt"
	"math/bits"
	"testing"

	"github.com/splitkey/splitkey/model/search"
)

// This file has a decided block whose envelope trails. The f faulty members include its builder. They sign at once, give the
// envelope to whom they like, and say that they run this release. An honest member may lend its share, or run an earlier release.

type flaw string

const (
	none flaw = "the rules"

	noWait       flaw = "a member signs without the envelope"
	fewSigners   flaw = "f signers stand in for the envelope"
	oldSigners   flaw = "the partials of an earlier release count among the f+1"
	lenderHolds  flaw = "a lender's copy counts, although it has no node to publish it through"
	fewTrailers  flaw = "envelopes trail beside 2f-1 others of this release"
	noLastCall   flaw = "the wait has no end"
	onlyByCopies flaw = "no signers stand in for the envelope"
)

// members has a bit for each honest member.
type members uint8

func (m members) size() int { return bits.OnesCount8(uint8(m)) }

type committee struct {
	flaw         flaw
	f            int
	old, lenders members
}

type signing struct {
	holders, signers members
	late             bool
}

func (c committee) everyone() members { return 1<<(2*c.f+1) - 1 }

// trails reports whether the members of this release let envelopes trail. If not, model/blocks has the votes wait.
func (c committee) trails() bool {
	others := (c.everyone() &^ c.old).size() - 1 + c.f
	return c.old != c.everyone() && (others >= 2*c.f || others == 2*c.f-1 && c.flaw == fewTrailers)
}

func (c committee) maySign(s signing, member members, faultySigners int) bool {
	counted := s.signers &^ c.old
	if c.flaw == oldSigners {
		counted = s.signers
	}
	others := counted.size() + faultySigners
	return c.old&member != 0 || c.flaw == noWait || s.late && c.flaw != noLastCall ||
		s.holders&member != 0 && (c.lenders&member == 0 || c.flaw == lenderHolds) ||
		others > c.f && c.flaw != onlyByCopies || others == c.f && c.flaw == fewSigners
}

func (c committee) steps(s signing, next func(string, signing)) {
	next("THE LAST CALL", signing{s.holders, s.signers, true})
	for i := range 2*c.f + 1 {
		member := members(1) << i
		next(fmt.Sprint(i, " gets the envelope"), signing{s.holders | member, s.signers, s.late})
		if c.maySign(s, member, c.f) {
			next(fmt.Sprint(i, " signs"), signing{s.holders, s.signers | member, s.late})
		}
	}
}

// losesTheEnvelope: the block is signed before the last call, and no honest member could publish its envelope.
func (c committee) losesTheEnvelope(s signing) bool {
	return !s.late && s.signers.size() > c.f && s.holders&^c.lenders == 0
}

// holdsTheBlockUp: an honest member still waits, with no help from the faulty ones, at the last call or beside f+1 that waited and signed.
func (c committee) holdsTheBlockUp(s signing) bool {
	for i := range 2*c.f + 1 {
		if (s.late || (s.signers&^c.old).size() > c.f) && !c.maySign(s, 1<<i, 0) {
			return true
		}
	}
	return false
}

func surveyEnvelopes(f flaw) (states int, run string) {
	for tolerated := 1; tolerated <= 2; tolerated++ {
		for old := range 2*tolerated + 2 {
			for lenders := range 2*tolerated + 2 - old {
				c := committee{f, tolerated, 1<<old - 1, (1<<lenders - 1) << old}
				if !c.trails() {
					continue
				}
				count, found := search.All(signing{}, c.steps, func(s signing) bool { return c.losesTheEnvelope(s) || c.holdsTheBlockUp(s) })
				if states += count; found != "" {
					return states, fmt.Sprintf("%v: %s", c, found)
				}
			}
		}
	}
	return states, ""
}

func TestAnEnvelopeOutlivesItsBuilderAndNeverCostsTheBlock(t *testing.T) {
	search.Check(t, surveyEnvelopes, none, noWait, fewSigners, oldSigners, lenderHolds, fewTrailers, noLastCall, onlyByCopies)
}
