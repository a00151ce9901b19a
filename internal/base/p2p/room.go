package p2p

import (
	"net/netip"
	"slices"
	"sync"
)

// room bounds a set of inbound connections: those of strangers, of one peer, or of the clients with one key.
// A connection can lose its place only to another in the same room.
type room struct {
	mu       sync.Mutex
	capacity int
	places   []place // oldest first
	byHost   map[netip.Addr]*int
}

type place struct {
	socket *socket
	ofHost *int // how many places the socket's host has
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
	r.places = append(r.places, place{s, r.byHost[host]})
	if len(r.places) > r.capacity {
		evicted := slices.MaxFunc(r.places, func(a, b place) int { return *a.ofHost - *b.ofHost }).socket
		evicted.hangUp()
		r.remove(evicted)
	}
}

// leave takes s out, if it is still there.
func (r *room) leave(s *socket) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.remove(s)
}

func (r *room) remove(s *socket) {
	i := slices.IndexFunc(r.places, func(p place) bool { return p.socket == s })
	if i < 0 {
		return
	}
	if *r.places[i].ofHost--; *r.places[i].ofHost == 0 {
		delete(r.byHost, s.remote())
	}
	r.places = slices.Delete(r.places, i, i+1)
}
