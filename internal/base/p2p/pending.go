package p2p

import (
	"net/netip"
	"slices"
	"sync"
)

// pendingHandshakes bounds the connections whose callers are not authenticated yet.
// A second instance bounds the clients that are being served.
type pendingHandshakes struct {
	mu       sync.Mutex
	capacity int
	callers  []*socket // oldest first
}

func (h *pendingHandshakes) resize(capacity int) {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.capacity = capacity
}

// enter adds s to the set. When the set is full, the host with the most connections loses its oldest one.
// Idle connections therefore cannot keep peers out.
func (h *pendingHandshakes) enter(s *socket) {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.callers = append(h.callers, s)
	if len(h.callers) <= h.capacity {
		return
	}
	places, most := map[netip.Addr]int{}, 0
	for _, caller := range h.callers {
		host := caller.remote()
		places[host]++
		most = max(most, places[host])
	}
	i := slices.IndexFunc(h.callers, func(caller *socket) bool { return places[caller.remote()] == most })
	h.callers[i].hangUp()
	h.callers = slices.Delete(h.callers, i, i+1)
}

func (h *pendingHandshakes) leave(s *socket) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if i := slices.Index(h.callers, s); i >= 0 {
		h.callers = slices.Delete(h.callers, i, i+1)
	}
}
