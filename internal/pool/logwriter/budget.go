package logwriter

import (
	"context"
	"errors"
	"sync"
	"time"

	"github.com/splitkey/splitkey/internal/base/codec"
	"github.com/splitkey/splitkey/internal/base/fanout"
	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/keys/poollog"
)

// An operator chooses how many requests it takes to get in step with it, and can answer each just in time. So every
// request is put inside askEach, which asks the operators side by side, and gives each one budget for all its answers.
// Only work whose size the operator cannot choose adds to a budget: decided entries that are new to one side, and our
// own notices.
const (
	timeoutsEach = 2  // a budget begins with so many of the Writer's timeouts
	mostEarned   = 20 // and gains so many at most

	slowestRate = 128 << 10              // bytes of entries in a second
	timeForEach = 500 * time.Millisecond // for what takes a request of its own, such as a notice
)

var errOutOfTime = errors.New("its answers took too long in all; if it is only slow, raise --timeout")

// budget is the time that one operator has left in one askEach.
type budget struct {
	left     time.Duration
	earnable time.Duration
}

func (w *Writer) newBudget() budget {
	return budget{left: timeoutsEach * w.Timeout, earnable: mostEarned * w.Timeout}
}

func (b *budget) earn(more time.Duration) {
	more = min(more, b.earnable)
	b.earnable -= more
	b.left += more
}

func (b *budget) spendSince(began time.Time) { b.left -= time.Since(began) }

func timeToCarry(entry *poollog.Decided) time.Duration {
	return time.Duration(len(codec.Marshal(*entry))) * time.Second / slowestRate
}

// Once 2f+1 witnesses have answered, the others still get stragglerWait. One that takes longer counts as silent, so
// that a slow witness costs this once, and not for every entry. One that stays just within it is late by all that it
// takes over shortWait, and once that adds up to a timeout it gets only shortWait.
const (
	stragglerWait = 2 * time.Second
	shortWait     = 250 * time.Millisecond
)

func (l *link) isOftenLate() bool { return l.late >= l.writer.Timeout }

func (l *link) grace() time.Duration {
	if l.isOftenLate() {
		return shortWait
	}
	return stragglerWait
}

// askEach calls do for all of some operators at once, and returns the errors by operator. Once enough calls have
// succeeded, the rest get only their grace. If any call changes the log, all must use it through withLog.
func (w *Writer) askEach(
	ctx context.Context, ids []cluster.OperatorID, enough int, do func(context.Context, *link) error,
) map[cluster.OperatorID]error {
	links := make([]*link, len(ids))
	for i, id := range ids {
		links[i] = w.linkTo(id)
		links[i].budget = w.newBudget()
	}
	var mu sync.Mutex
	var succeeded int
	var enoughAt time.Time
	haveEnough, sayEnough := context.WithCancel(context.Background())
	defer sayEnough()
	failures := map[cluster.OperatorID]error{}
	fanout.Over(len(ids), len(ids), func(i int) {
		l := links[i]
		asking, cutOff := context.WithCancel(ctx)
		defer cutOff()
		grace := l.grace()
		defer context.AfterFunc(haveEnough, func() { time.AfterFunc(grace, cutOff) })()
		wasSilent := l.err != nil
		err := do(asking, l)
		if !wasSilent {
			l.passedOver = l.isOftenLate() && asking.Err() != nil
		}

		mu.Lock()
		defer mu.Unlock()
		if !enoughAt.IsZero() {
			l.late += max(0, time.Since(enoughAt)-shortWait)
		}
		if err != nil {
			failures[ids[i]] = err
		} else if succeeded++; succeeded == enough {
			enoughAt = time.Now()
			sayEnough()
		}
	})
	return failures
}

// withLog lets one of askEach's calls at a time use the log. It must not wait for an operator.
func (w *Writer) withLog(use func()) {
	w.logInUse.Lock()
	defer w.logInUse.Unlock()
	use()
}

// Each time that waves have taken stragglerWait, the next are so many times larger.
const waveGrowth = 8

// askInWaves is askEach for what many operators have, and one is enough to give. It asks in their order those that are
// still worth asking: one at a time, and if that is slow eight, then 64 and so on. So as a rule the data comes once, a
// forked log is read alike each time, and hundreds of operators that stall cost four budgets.
func (w *Writer) askInWaves(
	ctx context.Context, ids []cluster.OperatorID, isWorthAsking func(*link) bool, do func(context.Context, *link),
) {
	for size, grown := 1, time.Now(); len(ids) > 0; {
		var wave []cluster.OperatorID
		for ; len(ids) > 0 && len(wave) < size; ids = ids[1:] {
			if isWorthAsking(w.linkTo(ids[0])) {
				wave = append(wave, ids[0])
			}
		}
		w.askEach(ctx, wave, len(wave), func(ctx context.Context, l *link) error {
			do(ctx, l)
			return nil
		})
		if time.Since(grown) >= stragglerWait {
			size, grown = size*waveGrowth, time.Now()
		}
	}
}
