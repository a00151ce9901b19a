package relay

import (
	"context"

	"golang.org/x/time/rate"
)

// ration is how much a key draws at once from the budget of all keys. It pays for the longest message.
const ration = 64 << 10

// budget is a bounded rate of work.
type budget interface {
	// WaitN returns nil once the budget has paid a price.
	WaitN(ctx context.Context, price int) error
}

// share is one key's part of the budget of all keys.
//
// A key waits for one ration at a time, however many lines it has. So the keys get equal parts of a budget that runs
// short, and a key that sends little seldom waits at all.
type share struct {
	all  *rate.Limiter
	turn chan struct{} // holds a value while one of the key's lines pays
	left int           // of the rations so far; guarded by turn
}

func newShare(all *rate.Limiter) *share { return &share{all: all, turn: make(chan struct{}, 1)} }

// WaitN implements budget.
func (s *share) WaitN(ctx context.Context, price int) error {
	s.turn <- struct{}{}
	defer func() { <-s.turn }()
	if s.left < price {
		if err := s.all.WaitN(ctx, ration); err != nil {
			return err
		}
		s.left += ration
	}
	s.left -= price
	return nil
}
