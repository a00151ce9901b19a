package mpc

import (
	"bytes"
	"crypto/rand"
	"crypto/subtle"
	"errors"
	"slices"
	"sync"
	"testing"

	"github.com/splitkey/splitkey/internal/base/txmss"
	"github.com/splitkey/splitkey/internal/base/xmss"
	"github.com/splitkey/splitkey/internal/lab/tier"
)

const allRounds = xmss.Top * rounds

// meddler has a party act each time that it is about to send or to receive.
type meddler struct {
	anyProcessor
	meddle func()
}

func (m *meddler) Release() { m.meddle() }

// cheat makes a batch in which the liar flips a bit of its own state at its nth wait. It then goes on by the rules, so all of
// its later messages and tags fit its lie. It adds forged to its report. The result has the sum that the checker has found.
func cheat(runs [4]*Run, leaf uint32, liar role, nth int, forged *report) (sum report, entries [4][]byte, errs [4]error) {
	entries, errs = together(func(from, _ txmss.Seat, _ int, message []byte) {
		if role(from) == liar && len(message) == len(forged) {
			addBytes(message, forged[:])
		}
	}, func(g Group) ([]byte, error) {
		m, waits := new(meddler), 0
		party := runs[g.Seat].Party(g, 0, m)
		m.meddle = func() {
			if waits++; party.role == liar && waits == nth {
				party.x[0] ^= 1
				party.crossed[0] ^= 2
			}
		}
		made, err := party.Make(leaf, 1)
		if party.role == checker {
			sum = party.tags
		}
		return made, err
	})
	return sum, entries, errs
}

// The liar is told more than it could find out: what the checks under its own keys will add up to, and what the others
// added up to for the same lie in another batch.
func TestALiarThatCoversItsTracksIsCaught(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	runs := honestly(t, nil, newRun)
	for _, liar := range []role{first, second, supplier} {
		for _, nth := range []int{1, 2, 3, 4, 23, 24, 45, 46, 47, 48, 71, 72} {
			sum, _, _ := cheat(runs, 0, liar, nth, new(report))
			if sum == (report{}) {
				t.Fatalf("role %d, wait %d: the lie has changed no check", liar, nth)
			}
			if left, _, _ := cheat(runs, 0, liar, nth, &sum); left != (report{}) {
				t.Fatalf("role %d, wait %d: even a liar with all keys could not pass, so this test shows nothing", liar, nth)
			}
			elsewhere, _, _ := cheat(runs, 1, liar, nth, new(report))
			for c, sender := range senderOf {
				if sender == liar {
					copy(sum[c*checkSize:][:checkSize], elsewhere[c*checkSize:])
				}
			}
			_, entries, errs := cheat(runs, 0, liar, nth, &sum)
			for _, honest := range holders(1 << liar) {
				if entries[honest] != nil || !errors.Is(errs[honest], ErrLie) {
					t.Errorf("role %d, wait %d: seat %d ends with %v", liar, nth, honest, errs[honest])
				}
			}
		}
	}
}

// tape is a stream of pads that a test has chosen.
type tape []byte

func (t *tape) XORKeyStream(to, from []byte) { *t = (*t)[subtle.XORBytes(to, from, *t):] }

// spyOn runs one leaf up to the verdict, with pads in the place of the stream that the spy lacks. It returns all that the
// spy has received, by sender.
func spyOn(runs [4]*Run, spy role, lies bool, pads tape) (view [roles][][]byte) {
	var mu sync.Mutex
	together(func(from, to txmss.Seat, nth int, message []byte) {
		mu.Lock()
		defer mu.Unlock()
		if role(from) == spy && lies {
			message[nth%len(message)] ^= 0x55
		} else if role(to) == spy {
			view[from] = append(view[from], message)
		}
	}, func(g Group) (any, error) {
		p := runs[g.Seat].Party(g, 0, anyProcessor{})
		if p.begin(0, xmss.Chains); p.role != spy {
			p.pads[spy] = new(pads)
		}
		for _, lacks := range p.others() {
			p.draw(lacks, p.terms[lacks])
		}
		for position := range xmss.Top {
			p.step(0, position)
		}
		p.judge()
		return nil, p.err
	})
	return view
}

// For other starts of the chains, there are pads that give the spy just the same view. Each of its messages takes a part of
// the stream that no other does, so its view says nothing of the chains while that stream looks random. That holds if it lies, too.
func TestAViewFitsAnyChains(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	runs := honestly(t, nil, newRun)
	sendersTo := [roles][]role{checker: {second}, first: {second}, second: {first, supplier}} // in the order of their pads
	for spy := range roles {
		for _, lies := range []bool{false, true} {
			pads, at := make(tape, 3<<20), xmss.Chains*valueWords*8
			_, _ = rand.Read(pads)
			want := spyOn(runs, spy, lies, pads)
			_, _ = rand.Read(pads[:at]) // the spy's missing term of each start
			if spy != supplier && sameView(spyOn(runs, spy, lies, pads), want) {
				t.Fatalf("role %d: the starts change nothing, so this test shows nothing", spy)
			}
			fit := func(sender role, nth, size int) {
				addBytes(pads[at:], spyOn(runs, spy, lies, pads)[sender][nth][:size])
				addBytes(pads[at:], want[sender][nth][:size])
				at += size
			}
			for round := range allRounds {
				for _, sender := range sendersTo[spy] {
					fit(sender, round, len(want[sender][round]))
				}
			}
			if spy == checker {
				fit(supplier, 0, 2*checkSize)
			}
			if !sameView(spyOn(runs, spy, lies, pads), want) {
				t.Errorf("role %d can tell two sets of chains apart (it lies: %v)", spy, lies)
			}
		}
	}
}

func sameView(a, b [roles][][]byte) bool {
	return slices.EqualFunc(slices.Concat(a[:]...), slices.Concat(b[:]...), bytes.Equal)
}
