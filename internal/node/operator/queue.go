package operator

import (
	"context"
	"slices"
	"sync"

	"github.com/splitkey/splitkey/internal/base/wait"
)

// queue passes work from the engine, which must never wait, to workers that may.
// It stays short without a bound of its own, since the engine asks for each piece of a slot's work once.
type queue[T any] struct {
	mu    sync.Mutex
	items []T
	ready chan struct{}
}

func newQueue[T any]() *queue[T] { return &queue[T]{ready: make(chan struct{}, 1)} }

func (q *queue[T]) push(items ...T) {
	q.mu.Lock()
	defer q.mu.Unlock()
	q.items = append(q.items, items...)
	wait.Signal(q.ready)
}

// drop takes back items that no worker has begun.
func (q *queue[T]) drop(needless func(T) bool) {
	q.mu.Lock()
	defer q.mu.Unlock()
	q.items = slices.DeleteFunc(q.items, needless)
}

// serve hands work all that has piled up, at most so many items at a time, until ctx ends.
func (q *queue[T]) serve(ctx context.Context, most int, work func([]T)) {
	for wait.ForSignal(ctx, q.ready) {
		if batch := q.take(most); len(batch) > 0 {
			work(batch)
		}
	}
}

func (q *queue[T]) take(most int) []T {
	q.mu.Lock()
	defer q.mu.Unlock()
	batch := q.items
	q.items = nil
	if len(batch) > most {
		batch, q.items = batch[:most], batch[most:]
		wait.Signal(q.ready)
	}
	return batch
}
