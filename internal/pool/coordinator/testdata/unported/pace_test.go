package coordinator_test

import (
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/splitkey/splitkey/internal/keys/keyapi"
)

// batchesOfARefresh returns the sizes of the batches, while some operators take over a slot to deal.
func batchesOfARefresh(t *testing.T, validators int, slow ...id) (sizes []int) {
	shape{operators: 4, capacity: validators}.run(t, func(w *world) {
		w.create(slices.Repeat([][]id{four}, validators)...)
		w.hooks(nil, func(of id, toPool bool, b []byte) error {
			if !toPool && asksFor(b, keyapi.Deal.Name) && slices.Contains(slow, of) {
				time.Sleep(slotLength + time.Second)
			}
			return nil
		})
		w.pool.FirstBatch = 32
		finished := 0
		w.pool.Progress = func(_ string, done, _ int) {
			if done > finished && done < validators {
				sizes = append(sizes, done-finished)
				finished = done
			}
		}
		outcome := w.done(w.refresh(), nil)
		sizes = append(sizes, outcome.Done-finished)
	})
	return sizes
}

func TestBatchesShrinkWhileOperatorsAreSlow(t *testing.T) {
	t.Parallel()
	if sizes := batchesOfARefresh(t, 49, 1, 2); !slices.Equal(sizes, []int{32, 16, 1}) {
		t.Errorf("the batches had %v validators", sizes)
	}
}

func TestOneSlowMemberDoesNotSetThePace(t *testing.T) {
	t.Parallel()
	if sizes := batchesOfARefresh(t, 65, 1); !slices.Equal(sizes, []int{32, 33}) {
		t.Errorf("the batches had %v validators", sizes)
	}
}

func TestNobodyHandsOverOnceTooManyFormerMembersAreLost(t *testing.T) {
	inWorld(t, 7, func(w *world) {
		c := w.create(four)[0]
		var lost atomic.Bool
		w.hooks(nil, func(of id, toPool bool, b []byte) error {
			if !toPool && asksFor(b, keyapi.Prove.Name) {
				lost.Store(true)
			}
			if lost.Load() && of <= 2 {
				return errors.New("connection reset")
			}
			return nil
		})
		// Five of the seven new members prove their shares, but only two of the four former members are left.
		w.fails("too few of its former members answer", must(w.pool.Move(w.Context(), nil, seven)))
		for _, m := range four {
			if _, stops := w.nodes[m].limit(c); stops {
				w.Errorf("operator %d has a signing limit", m)
			}
		}
	})
}

func TestACertificateIsOfferedUntilItsMembersAnswerAgain(t *testing.T) {
	inWorld(t, 4, func(w *world) {
		w.create(four)
		var refusals atomic.Int32
		w.hooks(nil, func(_ id, toPool bool, b []byte) error {
			if !toPool && asksFor(b, keyapi.Commit.Name) && refusals.Add(1) <= 3*4 {
				return errors.New("connection reset")
			}
			return nil
		})
		w.done(w.refresh(), nil)
	})
}

// The operators are so slow that they answer a Handover step in time only if it has at most 8 questions.
func TestHandoversThatWereTooManyAtOnceAreFinishedInSmallerBatches(t *testing.T) {
	t.Parallel()
	shape{operators: 4, capacity: 20}.run(t, func(w *world) {
		w.losesPassedOn.Store(true) // or the members would finish for the pool
		w.create(slices.Repeat([][]id{four}, 20)...)
		w.pool.FirstBatch = 32
		w.hooks(nil, func(of id, toPool bool, b []byte) error {
			if toPool || of == 1 || !asksFor(b, keyapi.Handover.Name) {
				return nil
			}
			if len(must(keyapi.RequestFormat.Decode(b[4:])).Questions) > 8 {
				time.Sleep(2 * w.pool.Timeout)
			}
			return nil
		})
		w.done(w.refresh(), nil)
	})
}

// Every member stores its limits, and answers a Handover step in time only if it has at most 8 questions.
func TestHandoversThatNobodyAnsweredInTimeAreFinishedInSmallerBatches(t *testing.T) {
	t.Parallel()
	shape{operators: 4, capacity: 20}.run(t, func(w *world) {
		w.create(slices.Repeat([][]id{four}, 20)...)
		w.pool.FirstBatch = 32
		var late sync.Map
		w.hooks(nil, func(of id, toPool bool, b []byte) error {
			if !toPool && asksFor(b, keyapi.Handover.Name) {
				if len(must(keyapi.RequestFormat.Decode(b[4:])).Questions) > 8 {
					late.Store(of, true)
				}
			}
			if toPool {
				if _, isLate := late.LoadAndDelete(of); isLate {
					time.Sleep(2 * w.pool.Timeout)
				}
			}
			return nil
		})
		w.done(w.refresh(), nil)
	})
}
