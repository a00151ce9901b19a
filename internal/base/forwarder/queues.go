package forwarder

import (
	"container/list"
	"slices"
	"sync"
)

const (
	// keyRoom is for the queues of all of a key's lines. One of them may lead to a process that has died.
	keyRoom = 2 * queueRoom
	// allRoom is for all the queues of a forwarder. The budget of all keys takes four seconds to fill it.
	allRoom = 4 * allKeysFactor * workPerSecond
	// turnSize is how many bytes a lane sends before the next one does: about one long packet, or sixteen short ones.
	turnSize = 4 << 10
)

// queues bounds what some lines hold together. Beyond allRoom, the line that has been behind for longest loses its
// queue. So keys that do not read, however many, take no room from those that do.
type queues struct {
	mu      sync.Mutex
	total   int       // bytes
	waiting list.List // of *line, by when each queue was last empty
}

// lane is the part of a line's queue that one key has caused. The lanes take turns, so a key can delay only itself.
type lane struct {
	cause    Key
	messages [][]byte
	bytes    int
	sent     int // in its turn
}

func sizeOf(message []byte) int { return max(len(message), messagePrice) }

// makeRoom reports whether a message fits. In a full queue, it takes the place of messages of a longer lane.
// It needs l.mu held, as do all methods in this file.
func (l *line) makeRoom(cause Key, message []byte) bool {
	size, wanted := sizeOf(message), sizeOf(message)
	if own := l.laneOf[cause]; own != nil {
		wanted += own.bytes
	}
	if wanted > queueRoom/2 {
		return false
	}
	for l.bytes+size > queueRoom || *l.ofKey+size > keyRoom {
		if len(l.lanes) == 0 {
			return false
		}
		longest := slices.MaxFunc(l.lanes, func(a, b *lane) int { return a.bytes - b.bytes })
		if longest.bytes <= wanted {
			return false
		}
		l.takeFrom(longest)
	}
	return true
}

func (l *line) push(cause Key, message []byte) {
	if len(l.lanes) == 0 {
		l.place = l.waiting.PushBack(l)
		l.laneOf = map[Key]*lane{}
	}
	to := l.laneOf[cause]
	if to == nil {
		to = &lane{cause: cause}
		l.laneOf[cause], l.lanes = to, append(l.lanes, to)
	}
	to.messages = append(to.messages, message)
	l.count(to, sizeOf(message))
	for l.total > allRoom {
		l.waiting.Front().Value.(*line).dropQueue()
	}
}

// pop takes the next message of the lane whose turn it is.
func (l *line) pop() []byte {
	first := l.lanes[0]
	message := l.takeFrom(first)
	first.sent += sizeOf(message)
	if first.sent >= turnSize && len(first.messages) > 0 {
		first.sent = 0
		l.lanes = append(l.lanes[1:], first)
	}
	return message
}

// takeFrom takes a lane's oldest message.
func (l *line) takeFrom(from *lane) []byte {
	message := from.messages[0]
	from.messages[0] = nil
	from.messages = from.messages[1:]
	l.count(from, -sizeOf(message))
	if len(from.messages) == 0 {
		at := slices.Index(l.lanes, from)
		l.lanes = slices.Delete(l.lanes, at, at+1)
		delete(l.laneOf, from.cause)
	}
	if len(l.lanes) == 0 {
		l.waiting.Remove(l.place)
		l.lanes, l.laneOf = nil, nil
	}
	return message
}

func (l *line) dropQueue() {
	for len(l.lanes) > 0 {
		l.takeFrom(l.lanes[0])
	}
}

func (l *line) count(in *lane, bytes int) {
	in.bytes += bytes
	l.bytes += bytes
	*l.ofKey += bytes
	l.total += bytes
}
