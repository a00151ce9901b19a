package poolstate

import (
	"iter"
	"sync"

	"github.com/splitkey/splitkey/internal/eth/anchor"
	"github.com/splitkey/splitkey/internal/keys/lane"
)

// proofsAhead is how many records a reader with several cores folds beyond a proof that it is still checking.
const proofsAhead = 8

// Step is what has become of one record of a Feed.
type Step struct {
	Record lane.Record
	After  *State
	Outcome
	Proved bool // it has a proof, which holds
}

// Feed is the part of a lane that a reader lacks.
type Feed struct {
	Records uint64 // how many the lane has
	// Next returns the record that follows a state. That state may be a guess, which is dropped if a proof fails.
	Next func(*State) (lane.Record, error)
	// Check is a ProofCheck for the record that ends in a word. Several may run at once. It may be nil.
	Check func(anchor.Word, anchor.Header, func() bool) bool
}

// guess is a step that was folded as if its proof held.
type guess struct {
	Step
	holds func() bool // waits for the verdict; nil if there is no proof
}

// Steps yields just what Apply makes of each record in turn, up to the first error.
//
// Proofs take every core, and the rest of a fold only one. So a reader with several cores folds on while proofs are
// checked, as if they held. It yields a step only once its proof and all earlier ones are judged.
func (s *State) Steps(feed Feed) iter.Seq2[Step, error] {
	return func(yield func(Step, error) bool) {
		var checking sync.WaitGroup
		defer checking.Wait()
		sure, mostAhead := s, 0
		if s.verifier != nil && s.verifier.Cores > 1 {
			mostAhead = proofsAhead
		}
		var guesses []guess
		for last := s; sure.Records < feed.Records; {
			var err error
			if last.Records < feed.Records {
				var g guess
				if g, err = last.guess(feed, guesses, &checking); err == nil {
					guesses, last = append(guesses, g), g.After
				} else if len(guesses) == 0 {
					yield(Step{}, err)
					return
				}
			}
			// After an error all is settled first, and the record is tried again: a wrong guess may have caused it.
			isStuck := err != nil || last.Records == feed.Records
			for len(guesses) > 0 && (isStuck || len(guesses) > mostAhead || guesses[0].holds == nil) {
				g := guesses[0]
				guesses = guesses[1:]
				if g.Proved = g.holds != nil && g.holds(); g.holds != nil && !g.Proved {
					if g.After, g.Outcome, err = sure.ApplyWith(g.Record, func(func() bool) bool { return false }); err != nil {
						yield(Step{}, err)
						return
					}
					guesses, last, mostAhead = nil, g.After, 0 // a thief of the hot key must not multiply our work
				}
				if sure = g.After; !yield(g.Step, nil) {
					return
				}
			}
		}
	}
}

// guess folds the next record, and begins the check of its proof.
func (s *State) guess(feed Feed, earlier []guess, checking *sync.WaitGroup) (g guess, err error) {
	if g.Record, err = feed.Next(s); err != nil {
		return g, err
	}
	h := g.Record.Header
	g.After, g.Outcome, err = s.ApplyWith(g.Record, func(verify func() bool) bool {
		g.holds = sync.OnceValue(func() bool {
			if feed.Check == nil {
				return verify()
			}
			// Check may remember that a proof holds, which is true only if the guesses before it were right.
			return feed.Check(s.Word.Next(h), h, func() bool { return verify() && allHold(earlier) })
		})
		holds := g.holds
		checking.Go(func() { holds() })
		return true
	})
	return g, err
}

func allHold(guesses []guess) bool {
	for _, g := range guesses {
		if g.holds != nil && !g.holds() {
			return false
		}
	}
	return true
}
