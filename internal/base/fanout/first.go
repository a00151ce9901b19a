package fanout

import (
	"context"
	"errors"
	"time"
)

// Briefly calls ask for 0 to count-1 side by side, and returns each one's error. Once one has succeeded, the others have
// only a grace before their context ends, so that a server that hangs holds up no other's answer. If enough is set, it
// also ends them as soon as that says so of the errors so far, in which an unfinished call has ErrUnfinished.
func Briefly(ctx context.Context, count int, grace time.Duration, ask func(context.Context, int) error, enough func([]error) bool) []error {
	ctx, end := context.WithCancel(ctx)
	defer end()
	type answer struct {
		i   int
		err error
	}
	answers, errs := make(chan answer), make([]error, count)
	for i := range count {
		errs[i] = ErrUnfinished
		go func() { answers <- answer{i, ask(ctx, i)} }()
	}
	for range count {
		a := <-answers
		if errs[a.i] = a.err; a.err == nil {
			defer time.AfterFunc(grace, end).Stop()
		}
		if enough != nil && enough(errs) {
			end()
		}
	}
	return errs
}

// ErrUnfinished stands for a call of Briefly that has not returned yet.
var ErrUnfinished = errors.New("it has not answered yet")

// First is Briefly for a list of fallbacks. It returns the first that has succeeded, or else -1 and all errors.
func First(ctx context.Context, count int, grace time.Duration, ask func(context.Context, int) error) (int, error) {
	first := func(errs []error) int {
		for i, err := range errs {
			if err == nil {
				return i
			} else if errors.Is(err, ErrUnfinished) {
				break
			}
		}
		return -1
	}
	errs := Briefly(ctx, count, grace, ask, func(errs []error) bool { return first(errs) >= 0 })
	if i := first(errs); i >= 0 {
		return i, nil
	}
	return -1, errors.Join(errs...)
}
