package fanout

import "context"

// Await does a long computation, and stops waiting for it when ctx ends.
func Await[T any](ctx context.Context, compute func() (T, error)) (none T, _ error) {
	var value T
	done := make(chan error, 1)
	go func() {
		var err error
		value, err = compute()
		done <- err
	}()
	select {
	case err := <-done:
		return value, err
	case <-ctx.Done():
		return none, context.Cause(ctx)
	}
}
