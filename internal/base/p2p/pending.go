package p2p

import (
	"net/netip"
	"slices"
	"sync"
)

// pendingHandshakes bounds a set of connections: the callers that are not authenticated yet, or the guests being served.
type pendingHandshakes struct {
	mu       sync.Mutex
	capacity int
	callers  []*socket // oldest first
}

func (l *pendingHandshakes) resize(capacity int) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.capacity = capacity
}

// enter lets s in. When the lobby is full, the host with the most places loses
// its oldest, so that idle connections cannot keep peers out.
func (l *pendingHandshakes) enter(s *socket) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.callers = append(l.callers, s)
	if len(l.callers) <= l.capacity {
		return
	}
	places, most := map[netip.Addr]int{}, 0
	for _, caller := range l.callers {
		host := caller.remote()
		places[host]++
		most = max(most, places[host])
	}
	i := slices.IndexFunc(l.callers, func(caller *socket) bool { return places[caller.remote()] == most })
	l.callers[i].hangUp()
	l.callers = slices.Delete(l.callers, i, i+1)
}

func (l *pendingHandshakes) leave(s *socket) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if i := slices.Index(l.callers, s); i >= 0 {
		l.callers = slices.Delete(l.callers, i, i+1)
	}
}
