package wait

import "context"

// Turns lets goroutines do something one at a time, in the order in which they came. With nil, nobody waits.
type Turns chan struct{}

// NewTurns returns turns that nobody has taken.
func NewTurns() Turns { return make(Turns, 1) }

// Take waits for the caller's turn, which lasts until End. It fails only if ctx ends first.
func (t Turns) Take(ctx context.Context) error {
	if t == nil {
		return nil
	}
	select {
	case t <- struct{}{}:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

// End gives the turn to whoever has waited longest.
func (t Turns) End() {
	if t != nil {
		<-t
	}
}
