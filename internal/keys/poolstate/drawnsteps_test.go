package poolstate_test

import (
	"bytes"
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"runtime"
	"sync"
	"testing"

	"github.com/splitkey/splitkey/internal/eth/anchor"
	"github.com/splitkey/splitkey/internal/keys/lane"
	. "github.com/splitkey/splitkey/internal/keys/poolstate"
	"github.com/splitkey/splitkey/internal/lab/testpool"
	"github.com/splitkey/splitkey/internal/lab/tier"
)

var drawnLanes = flag.Int("lanes", 3, "how many drawn lanes to read in steps")

// drawLane mixes sound switches, bad proofs, and records that would count if those proofs held.
func drawLane(t *testing.T, random *rand.Rand) (first *State, records []lane.Record) {
	p := newPool(t)
	first = p.State
	p.Import(theSecret, firstFour, testpool.Watermark(0))
	for generation := uint32(1); generation < 5; generation++ {
		for range random.IntN(3) {
			p.Create(firstFour, 1+random.IntN(9))
		}
		p.orders(reshare(generation, firstFour), nil)
		good := p.proved()
		for attempt := range random.IntN(3) {
			bad, supposed := p.proved(), p.fork()
			bad.Switches.List[0].Sharing[attempt]++
			supposed.writes(good, nil)
			next := Entry{Mandate: supposed.Mandate(reshare(generation+1, otherFour))}
			supposed.writes(next, nil)
			for _, entry := range []Entry{bad, next, supposed.proved()}[:1+random.IntN(3)] {
				_ = p.Land(p.Seal(p.HotKey, entry)) // void, for one reason or another
			}
		}
		p.writes(good, nil)
	}
	return first, p.Records
}

// The reader remembers proofs as an operator does, loses its source now and then, and goes on from its last step.
func TestDrawnLanesGiveAnInterruptedReaderTheStatesOfAPlainFold(t *testing.T) {
	tier.Race(t)
	lost := errors.New("lost")
	for seed := range uint64(*drawnLanes) {
		random := rand.New(rand.NewPCG(seed, 1))
		want, records := drawLane(t, random)
		var held sync.Map
		feed := Feed{
			Records: uint64(len(records)),
			Next: func(s *State) (lane.Record, error) {
				if random.IntN(15) == 0 {
					return lane.Record{}, lost
				}
				return records[s.Records], nil
			},
			Check: func(word anchor.Word, _ anchor.Header, verify func() bool) bool {
				for range word[0] % 2 * 100 { // so that verdicts come out of order
					runtime.Gosched()
				}
				if _, known := held.Load(word); !known && !verify() {
					return false
				}
				held.Store(word, nil)
				return true
			},
		}
		for got := want.VerifiedBy(&Verifier{Cores: 4, Remembers: true}); got.Records < feed.Records; {
			for step, err := range got.Steps(feed) {
				if errors.Is(err, lost) || random.IntN(15) == 0 {
					break
				}
				next, outcome, _ := want.Apply(records[want.Records])
				if err != nil || !bytes.Equal(step.After.Snapshot(), next.Snapshot()) || fmt.Sprint(step.Void) != fmt.Sprint(outcome.Void) {
					t.Fatalf("seed %d, record %d: got %v and %v, want %v and the same state", seed, next.Records, err, step.Void, outcome.Void)
				}
				got, want = step.After, next
			}
		}
	}
}
