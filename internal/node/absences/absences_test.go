package absences

import (
	"math"
	"math/rand/v2"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/lab/allocation"
	"github.com/splitkey/splitkey/internal/lab/samples"
	"github.com/splitkey/splitkey/internal/lab/tier"
)

type id = cluster.OperatorID

func TestSampleAbsence(t *testing.T) { samples.CheckFilled(t, Format) }

// committee returns the books of so many members. carry decides what becomes of each frame.
func committee(size id, carry func(from, to id, frame []byte, deliver func([]byte))) []*Book {
	books, began := make([]*Book, size), time.Now()
	for self := range size {
		fellows := map[id]bool{}
		for other := range size {
			if other != self {
				fellows[other] = true
			}
		}
		books[self] = NewBook(Config{
			Monotonic: func() time.Duration { return time.Since(began) },
			Fellows:   func() map[id]bool { return fellows },
			Knows:     func(id) bool { return true },
			Send: func(to id, frame []byte) {
				carry(self, to, frame, func(frame []byte) { books[to].Frame(self, frame) })
			},
		})
	}
	return books
}

func fewerThan(f int) func(Words) bool {
	return func(words Words) bool {
		leaving := 0
		for _, word := range words {
			if word.MayLeave() {
				leaving++
			}
		}
		return leaving < f
	}
}

// Frames are lost, doubled and overtaken, and each member asks twice, at drawn moments.
func TestNoMoreThanFMembersEverHoldAReservation(t *testing.T) {
	for seed := range uint64(300) {
		synctest.Test(t, func(t *testing.T) {
			var mu sync.Mutex
			dice, f := rand.New(rand.NewPCG(seed, 0)), 1+int(seed%2)
			draw := func(n int) int {
				mu.Lock()
				defer mu.Unlock()
				return dice.IntN(n)
			}
			books := committee(id(3*f+1), func(_, _ id, frame []byte, deliver func([]byte)) {
				for range (draw(8) + 5) / 6 { // none, one or two
					time.AfterFunc(time.Duration(draw(700))*time.Millisecond, func() { deliver(frame) })
				}
			})
			var all sync.WaitGroup
			for _, b := range books {
				all.Go(func() {
					for range 2 {
						time.Sleep(time.Duration(draw(1500)) * time.Millisecond)
						_, _ = b.Reserve(t.Context(), time.Hour, fewerThan(f))
					}
				})
			}
			all.Wait()
			holders := 0
			for _, b := range books {
				if left, _ := b.Reserved(); left > 0 {
					holders++
				}
			}
			if holders > f {
				t.Errorf("seed %d: %d of %d members hold one", seed, holders, len(books))
			}
		})
	}
}

func TestALiarHoldsUpAnAnswerOnlyForSecondsAndIsTheOneBlamed(t *testing.T) {
	for name, lie := range map[string]message{"a claim for ever": {LeftMS: math.MaxUint32}, "asking for ever": {Draw: math.MaxUint64}} {
		synctest.Test(t, func(t *testing.T) {
			books := committee(4, func(from, _ id, frame []byte, deliver func([]byte)) {
				if m, _ := Format.Decode(frame[1:]); from == 3 {
					lie.Answers = m.Answers
					frame = lie.frame()
				}
				deliver(frame)
			})
			var last Words
			began := time.Now()
			held, err := books[0].Reserve(t.Context(), time.Hour, func(words Words) bool {
				last = words
				return fewerThan(1)(words)
			})
			if held != 0 || err != nil || time.Since(began) > 6*time.Second {
				t.Errorf("%s: held for %v after %v, with the error %v", name, held, time.Since(began), err)
			}
			if last[1].MayLeave() || last[2].MayLeave() || !last[3].MayLeave() || last[3].Left > LongestHold {
				t.Errorf("%s: the last words are %+v", name, last)
			}
		})
	}
}

func TestALaterAnswerTakesNothingFromAYes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b := committee(4, func(_, _ id, frame []byte, deliver func([]byte)) { deliver(frame) })[0]
		_, _ = b.Reserve(t.Context(), 10*time.Minute, fewerThan(1))
		_, _ = b.Reserve(t.Context(), time.Second, fewerThan(1))
		_, _ = b.Reserve(t.Context(), time.Hour, fewerThan(0))
		if left, _ := b.Reserved(); left != 10*time.Minute {
			t.Errorf("%v are left", left)
		}
	})
}

func FuzzFrame(f *testing.F) {
	tier.RealTime(f)
	f.Add(message{Question: 1}.frame())
	f.Add(message{Answers: 1, Draw: 2, LeftMS: 3}.frame())
	f.Fuzz(func(t *testing.T, frame []byte) {
		b := committee(2, func(_, _ id, _ []byte, _ func([]byte)) {})[0]
		allocation.Check(t, frame, func() { b.Frame(1, frame) })
	})
}
