package forwarder

import (
	"context"
	"slices"
	"sync/atomic"

	"golang.org/x/time/rate"
)

// ration is how much a key draws at once from the budget of all keys. It pays for the longest message.
const ration = 64 << 10

// budget is a bounded rate of work.
type budget interface {
	// WaitN returns nil once the budget has paid a price.
	WaitN(ctx context.Context, price int) error
}

// turn lets one line or key pay at a time. It holds a value meanwhile.
type turn chan struct{}

func (t turn) take(ctx context.Context) error {
	select {
	case t <- struct{}{}:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

func (t turn) release() { <-t }

// inTurn is a budget that lends to one borrower at a time. A limiter takes back only its last loan, so lines that waited
// together, and ended, would leave a debt for the key's honest holders to wait out.
type inTurn struct {
	limiter *rate.Limiter
	turn    turn
	waiting atomic.Int32
}

func newInTurn(limiter *rate.Limiter) *inTurn { return &inTurn{limiter: limiter, turn: make(turn, 1)} }

// WaitN implements budget.
func (b *inTurn) WaitN(ctx context.Context, price int) error {
	b.waiting.Add(1)
	defer b.waiting.Add(-1)
	if err := b.turn.take(ctx); err != nil {
		return err
	}
	defer b.turn.release()
	return b.limiter.WaitN(ctx, price)
}

// share is one key's part of the budget of all keys.
//
// A key waits for one ration at a time, however many lines it has. So the keys get equal parts of a budget that runs
// short, and a key that sends little seldom waits at all.
type share struct {
	all  func() budget // that of all keys, by way of the key's pool
	turn turn
	left int // of the rations so far; guarded by turn
}

func newShare(all func() budget) *share { return &share{all: all, turn: make(turn, 1)} }

// WaitN implements budget.
func (s *share) WaitN(ctx context.Context, price int) error {
	if err := s.turn.take(ctx); err != nil {
		return err
	}
	defer s.turn.release()
	if s.left < price {
		// This wait is for all the key's lines, and outlasts ours, so that the budget of all keys runs into no debt.
		if err := s.all().WaitN(context.WithoutCancel(ctx), ration); err != nil {
			return err
		}
		s.left += ration
	}
	s.left -= price
	return nil
}

// budgetOf returns the shortest of some pools' queues for the budget of all keys. One key of each pool waits at a
// time, so the pools get equal parts, however many keys one has made up.
func (s *server) budgetOf(pools [][32]byte) budget {
	var budgets []*inTurn
	for _, pool := range pools {
		b, _ := s.byPool.LoadOrStore(pool, newInTurn(s.work))
		budgets = append(budgets, b.(*inTurn))
	}
	return slices.MinFunc(budgets, func(a, b *inTurn) int { return int(a.waiting.Load() - b.waiting.Load()) })
}
