package devnet

import (
	"context"
	"fmt"
	"runtime"

	"github.com/splitkey/splitkey/internal/base/fanout"
)

// inParallel does something for each operator, on all cores, and stops at the first error.
func inParallel(ctx context.Context, operators Range, do func(id uint32) error) error {
	ctx, fail := context.WithCancelCause(ctx)
	defer fail(nil)
	workers := 2 * runtime.GOMAXPROCS(0) // twice, since they wait for the disk too
	fanout.Over(workers, operators.size(), func(i int) {
		if ctx.Err() != nil {
			return
		}
		id := operators.First + uint32(i)
		if err := do(id); err != nil {
			fail(fmt.Errorf("operator %d: %w", id, err))
		}
	})
	return context.Cause(ctx)
}

// queue runs jobs one after another, without holding up the one goroutine that adds them.
type queue struct{ last chan struct{} }

func (q *queue) add(job func()) {
	before, done := *q, make(chan struct{})
	q.last = done
	go func() {
		defer close(done)
		before.wait()
		job()
	}()
}

func (q *queue) wait() {
	if q.last != nil {
		<-q.last
	}
}
