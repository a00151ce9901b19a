package p2p

import (
	"net/netip"
	"slices"
	"sync"
)

// room bounds a set of inbound connections: those of strangers, of one peer, or of the clients with one key.
// A connection can be evicted only by another in the same room.
type room struct {
	mu        sync.Mutex
	capacity  int
	occupants []occupant // oldest first
	byHost    map[netip.Addr]*int
}

type occupant struct {
	socket *socket
	ofHost *int // how many occupants come from the socket's host
}

func (r *room) resize(capacity int) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.capacity = capacity
}

// enter adds s. When the room is full, the host with the most connections loses its oldest one.
func (r *room) enter(s *socket) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.byHost == nil {
		r.byHost = map[netip.Addr]*int{}
	}
	host := s.remote()
	if r.byHost[host] == nil {
		r.byHost[host] = new(int)
	}
	*r.byHost[host]++
	r.occupants = append(r.occupants, occupant{s, r.byHost[host]})
	if len(r.occupants) > r.capacity {
		evicted := slices.MaxFunc(r.occupants, func(a, b occupant) int { return *a.ofHost - *b.ofHost }).socket
		evicted.hangUp()
		r.remove(evicted)
	}
}

// close hangs up on every occupant, and on all that enter later.
func (r *room) close() {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.capacity = 0
	for _, o := range r.occupants {
		o.socket.hangUp()
	}
}

// leave takes s out, if it is still there.
func (r *room) leave(s *socket) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.remove(s)
}

func (r *room) remove(s *socket) {
	i := slices.IndexFunc(r.occupants, func(o occupant) bool { return o.socket == s })
	if i < 0 {
		return
	}
	*r.occupants[i].ofHost--
	if *r.occupants[i].ofHost == 0 {
		delete(r.byHost, s.remote())
	}
	r.occupants = slices.Delete(r.occupants, i, i+1)
}
