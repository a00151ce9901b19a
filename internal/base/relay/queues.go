package relay

import (
	"container/list"
	"sync"
)

const (
	// keyRoom is for the queues of all of a key's lines. One of them may lead to a process that has died.
	keyRoom = 2 * queueRoom
	// allRoom is for all the queues of a relay. The budget of all keys takes four seconds to fill it.
	allRoom = 4 * allKeysFactor * workPerSecond
)

// queues bounds what some lines hold together. Beyond allRoom, the line that has been behind for longest loses its
// queue. So keys that do not read, however many, take no room from those that do.
type queues struct {
	mu      sync.Mutex
	total   int       // bytes
	waiting list.List // of *line, by when each queue was last empty
}

// push needs l.mu held, as do pop and dropQueue.
func (l *line) push(q queued) {
	if len(l.queue) == 0 {
		l.place = l.waiting.PushBack(l)
	}
	l.queue = append(l.queue, q)
	l.count(q.origin, q.size())
	for l.total > allRoom {
		l.waiting.Front().Value.(*line).dropQueue()
	}
}

func (l *line) pop() queued {
	q := l.queue[0]
	l.queue[0] = queued{}
	l.queue = l.queue[1:]
	l.count(q.origin, -q.size())
	if len(l.queue) == 0 {
		l.waiting.Remove(l.place)
		l.queue, l.bytesBy = nil, nil
	}
	return q
}

func (l *line) dropQueue() {
	for len(l.queue) > 0 {
		l.pop()
	}
}

func (l *line) count(origin Key, bytes int) {
	if l.bytesBy == nil {
		l.bytesBy = map[Key]int{}
	}
	l.bytesBy[origin] += bytes
	l.bytes += bytes
	*l.ofKey += bytes
	l.total += bytes
}
