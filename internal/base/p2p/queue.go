package p2p

import "time"

// A queue has separate room for small frames, and for those of more than one record, such as the pieces of a block.
// So a block cannot crowd out the votes.
const (
	smallRoom = 2 << 20
	largeRoom = 32 << 20 // two of the largest blocks
	entrySize = 64       // what a queued frame costs beyond its bytes
)

type entry struct {
	frame []byte
	sent  time.Time // when Send was called
}

// queue holds frames on their way to one peer, oldest first.
type queue struct {
	entries      []entry
	small, large int // bytes in use
}

func (q *queue) empty() bool { return len(q.entries) == 0 }

// usage returns the counter that a frame counts in, and that counter's limit.
func (q *queue) usage(frame []byte) (used *int, room int) {
	if len(frame) > recordSize {
		return &q.large, largeRoom
	}
	return &q.small, smallRoom
}

// push reports false if there is no room.
func (q *queue) push(e entry) bool {
	used, room := q.usage(e.frame)
	if *used+len(e.frame)+entrySize > room {
		return false
	}
	*used += len(e.frame) + entrySize
	q.entries = append(q.entries, e)
	return true
}

func (q *queue) pop() entry {
	e := q.entries[0]
	used, _ := q.usage(e.frame)
	*used -= len(e.frame) + entrySize
	q.entries[0] = entry{}
	q.entries = q.entries[1:]
	if q.empty() {
		q.entries = nil // an idle link keeps no array
	}
	return e
}

// expire drops the frames sent before the cutoff, and counts them.
func (q *queue) expire(cutoff time.Time) (dropped uint64) {
	for ; !q.empty() && q.entries[0].sent.Before(cutoff); dropped++ {
		q.pop()
	}
	return dropped
}

// moveTo empties q into next, and counts the frames that did not fit.
func (q *queue) moveTo(next *queue) (dropped uint64) {
	for !q.empty() {
		if !next.push(q.pop()) {
			dropped++
		}
	}
	return dropped
}
