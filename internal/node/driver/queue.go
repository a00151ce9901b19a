package driver

import (
	"context"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/splitkey/splitkey/internal/eth/duty"
)

// wholeQueue is the size of a batch that takes all there is.
const wholeQueue = math.MaxInt32

// priority orders the work, for when there is more than fits before the deadline.
type priority int

const (
	forBlock priority = iota // a block is worth thousands of attestations
	onlyOurs                 // no other member is likely to do it
	ordinary
	wellCovered // the others can do without it, even if one of them fails
	priorities
)

// smallBatch is how many other items may share a batch with the work for a block, and so make that wait.
const smallBatch = 16

// worker does a batch beside the loop, and returns what the loop must then do.
type worker[T any] func(batch []T) (done func())

// queue passes work from the loop, which must never wait, to workers that may.
// It stays short without a bound of its own, since the engine asks for each piece of a slot's work once.
// A worker takes its batch only when it gets a processor, so a busy machine makes larger batches.
type queue[T any] struct {
	platform Platform
	most     int // items in a batch
	idle     []worker[T]
	// yields, if set, reports whether all but the work for a block must wait. Whoever ends that must call callWorker.
	yields func() bool

	mu     sync.Mutex
	lanes  [priorities][]T
	called int // workers that are on their way to take a batch
}

func newQueue[T any](p Platform, most int, workers ...worker[T]) *queue[T] {
	return &queue[T]{platform: p, most: most, idle: workers}
}

func (q *queue[T]) push(item T) { q.pushAs(ordinary, item) }

func (q *queue[T]) pushAs(p priority, item T) {
	q.mu.Lock()
	q.lanes[p] = append(q.lanes[p], item)
	q.mu.Unlock()
	q.callWorker()
}

// drop takes back items that no worker has begun.
func (q *queue[T]) drop(needless func(T) bool) {
	q.mu.Lock()
	defer q.mu.Unlock()
	for p := range q.lanes {
		q.lanes[p] = slices.DeleteFunc(q.lanes[p], needless)
	}
}

// size counts the items that no worker has begun.
func (q *queue[T]) size() int {
	q.mu.Lock()
	defer q.mu.Unlock()
	return q.waiting()
}

// backlog is size without the items that must yield. It may be called anywhere.
func (q *queue[T]) backlog() int {
	q.mu.Lock()
	defer q.mu.Unlock()
	return q.ready()
}

// ready counts the items that a worker may take now. The caller holds the lock.
func (q *queue[T]) ready() int {
	if q.yields != nil && q.yields() {
		return len(q.lanes[forBlock])
	}
	return q.waiting()
}

func (q *queue[T]) waiting() (count int) {
	for _, lane := range q.lanes {
		count += len(lane)
	}
	return count
}

// callWorker sets an idle worker going, unless those that are on their way will empty the queue.
func (q *queue[T]) callWorker() {
	if len(q.idle) == 0 || !q.reserveBatch() {
		return
	}
	work, done := q.idle[len(q.idle)-1], func() {} // the last to finish has the freshest cache
	q.idle = q.idle[:len(q.idle)-1]
	q.platform.Go(Forever, func(context.Context) {
		if batch := q.take(); len(batch) > 0 {
			done = work(batch)
		}
	}, func() {
		q.idle = append(q.idle, work)
		q.callWorker()
		done()
	})
}

func (q *queue[T]) reserveBatch() bool {
	q.mu.Lock()
	defer q.mu.Unlock()
	unreserved := q.ready() > q.called*q.most
	if unreserved {
		q.called++
	}
	return unreserved
}

func (q *queue[T]) take() (batch []T) {
	q.mu.Lock()
	defer q.mu.Unlock()
	q.called--
	ready := q.ready()
	most := min(q.most, ready)
	forBlocks := len(q.lanes[forBlock])
	if forBlocks > 0 && ready > forBlocks+smallBatch {
		most = min(most, forBlocks)
	}
	for p, lane := range q.lanes {
		count := min(len(lane), most-len(batch))
		batch = append(batch, lane[:count]...)
		q.lanes[p] = lane[count:]
		if count == len(lane) {
			q.lanes[p] = nil // so that its memory goes
		}
	}
	return batch
}

// outbox sends batches to the beacon nodes. It sends each at least once, and retries until the batch is due:
// we may be the committee's only healthy collector.
type outbox[T any] struct {
	driver *Driver
	due    func([]T) time.Time
	send   func(context.Context, []T) error

	items   []T
	holding bool // the items wait for the last batch's first try
	// limitHold, if set, has that wait end in time. It is called only once an item waits, since a timer costs a waking.
	limitHold func()
	sending   int // batches that are being tried, or will be tried again
}

// busy reports whether an item has yet to be delivered, or given up.
func (o *outbox[T]) busy() bool { return len(o.items) > 0 || o.sending > 0 }

func (o *outbox[T]) add(item T) { o.items = append(o.items, item) }

// flush sends the items. Later ones wait until that try has ended or a moment has passed, so that they make one batch.
// A longer wait would not do: a node may hang, or be busy with a block or a builder.
func (o *outbox[T]) flush() {
	switch {
	case len(o.items) == 0:
	case !o.holding:
		o.holding = true
		o.driver.platform.Soon(o.sendItems)
	case o.limitHold != nil:
		o.limitHold()
		o.limitHold = nil
	}
}

func (o *outbox[T]) sendItems() {
	release := sync.OnceFunc(func() {
		o.holding, o.limitHold = false, nil
		o.flush()
	})
	batch := o.items
	o.items = nil
	p, longest := o.driver.platform, o.driver.chain.Span(duty.BatchWait)
	until := p.Wall().Add(longest)
	o.limitHold = func() { p.After(min(max(0, until.Sub(p.Wall())), longest), release) }
	o.sending++
	o.try(batch, release)
}

func (o *outbox[T]) try(batch []T, tried func()) {
	d := o.driver
	var err error
	d.platform.Go(d.chain.Deadline, func(ctx context.Context) {
		err = o.send(ctx, batch)
		d.complain(ctx, err)
	}, func() {
		tried()
		pause := d.chain.Span(duty.SubmitPause)
		if err != nil && d.platform.Wall().Add(pause).Before(o.due(batch)) {
			d.platform.After(pause, func() { o.try(batch, tried) })
		} else {
			o.sending--
		}
	})
}
