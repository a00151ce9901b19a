package poolstate_test

import (
	"errors"
	"fmt"
	"sync"
	"testing"

	"github.com/splitkey/splitkey/internal/eth/anchor"
	"github.com/splitkey/splitkey/internal/keys/lane"
	. "github.com/splitkey/splitkey/internal/keys/poolstate"
	"github.com/splitkey/splitkey/internal/lab/testpool"
	"github.com/splitkey/splitkey/internal/lab/tier"
)

// withBadProof returns a lane that has some sound switches, then a bad proof, and records that would count if it held.
func withBadProof(t *testing.T, sound int) (first *State, records []lane.Record) {
	p := newPool(t)
	first = p.State
	p.Import(theSecret, firstFour, testpool.Watermark(0))
	for range sound {
		p.Create(firstFour, 1)
	}
	p.orders(reshare(1, otherFour), nil)
	good, bad, supposed := p.proved(), p.proved(), p.fork()
	bad.Switches.List[0].Sharing[0]++
	supposed.writes(good, nil)
	next := Entry{Mandate: supposed.Mandate(reshare(2, firstFour))}
	supposed.writes(next, nil)

	p.writes(bad, ErrBadProof)
	p.writes(next, "generation")
	p.writes(supposed.proved(), ErrNoOpenMove)
	p.writes(good, nil)
	return first, p.Records
}

func TestStepsAreThoseOfOneRecordAfterAnother(t *testing.T) {
	tier.Race(t)
	for _, sound := range []int{0, 1, 6} {
		first, records := withBadProof(t, sound)
		for _, cores := range []int{1, 4} {
			var held sync.Map
			feed := Feed{
				Records: uint64(len(records)),
				Next:    func(s *State) (lane.Record, error) { return records[s.Records], nil },
				Check: func(word anchor.Word, _ anchor.Header, verify func() bool) bool {
					holds := verify()
					held.Store(word, holds)
					return holds
				},
			}
			want, proved := first, map[anchor.Word]bool{}
			for step, err := range first.VerifiedBy(&Verifier{Cores: cores}).Steps(feed) {
				next, outcome, _ := want.Apply(records[want.Records])
				want, proved[next.Word] = next, outcome.Void == nil && outcome.Entry.Switches != nil
				if err != nil || step.After.Word != want.Word || essence(step.After) != essence(want) ||
					fmt.Sprint(step.Void) != fmt.Sprint(outcome.Void) || step.Proved != proved[want.Word] {
					t.Fatalf("record %d on %d cores: %v, %v, proved %v; want %v", want.Records, cores, err, step.Void, step.Proved, outcome.Void)
				}
			}
			if want.Records != feed.Records {
				t.Errorf("it has folded %d of %d records", want.Records, feed.Records)
			}
			for word, holds := range held.Range {
				if holds == true && !proved[word.(anchor.Word)] {
					t.Error("a check was told that a proof holds, on a wrong guess")
				}
			}
		}
	}
}

func TestStepsFailOnlyAtARecordAfterAllBeforeItAreSettled(t *testing.T) {
	first, records := withBadProof(t, 1)
	lost := errors.New("lost")
	for lacking := range uint64(len(records)) {
		var folded uint64
		next := func(s *State) (lane.Record, error) {
			if isWrongGuess := s.Records > folded && s.Records == uint64(len(records)-2); s.Records == lacking || isWrongGuess {
				return lane.Record{}, lost
			}
			return records[s.Records], nil
		}
		var failure error
		for step, err := range first.VerifiedBy(&Verifier{Cores: 4}).Steps(Feed{Records: uint64(len(records)), Next: next}) {
			if failure = err; err == nil {
				folded = step.After.Records
			}
		}
		if folded != lacking || !errors.Is(failure, lost) {
			t.Errorf("with %d records at hand it has folded %d: %v", lacking, folded, failure)
		}
	}
}
