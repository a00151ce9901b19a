package p2p

import (
	"slices"
	"sync"
	"sync/atomic"
)

// room bounds a set of inbound connections: those of strangers, of one peer, or of the clients of one key or pool.
// A connection can be evicted only by another in the same room.
// The doubtful connections and the others are each sure of half the room. Of the doubtful, the repeated go first.
type room struct {
	mu        sync.Mutex
	capacity  int
	occupants []occupant // oldest first
	byGroup   map[group]*int
	doubtful  int // occupants
}

type group struct {
	name     any
	doubtful bool
}

type occupant struct {
	socket  *socket
	group   group
	ofGroup *int // how many occupants are of that group
	evict   func()

	repeated bool
}

func (r *room) resize(capacity int) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.capacity = capacity
}

// enter adds s. When the room is full, the origin with the most connections loses its oldest one.
func (r *room) enter(s *socket) { r.enterAs(s, s.origin(), s.hangUp) }

// enterAs is enter for a room that is fair to other groups than origins. It calls evict if s loses its place.
func (r *room) enterAs(s *socket, name any, evict func()) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.byGroup == nil {
		r.byGroup = map[group]*int{}
	}
	group := group{name, s.doubtful}
	if group.doubtful {
		r.doubtful++
	}
	if r.byGroup[group] == nil {
		r.byGroup[group] = new(int)
	}
	*r.byGroup[group]++
	r.occupants = append(r.occupants, occupant{s, group, r.byGroup[group], evict, s.repeated})
	if len(r.occupants) > r.capacity {
		mostAreDoubtful := 2*r.doubtful > len(r.occupants)
		weight := func(o occupant) int {
			if o.group.doubtful != mostAreDoubtful {
				return 0
			}
			if o.repeated {
				return len(r.occupants) + *o.ofGroup
			}
			return *o.ofGroup
		}
		evicted := slices.MaxFunc(r.occupants, func(a, b occupant) int { return weight(a) - weight(b) })
		evicted.evict()
		r.remove(evicted.socket)
	}
}

// poolRooms are those of all the pools that list one key.
type poolRooms []*room

// enter gives s a place in each room, and hangs up on it only once it has lost all of them.
// So a pool that lists another's operators cannot end their connections.
func (all poolRooms) enter(s *socket, key string) {
	var lost atomic.Int32
	for _, r := range all {
		r.enterAs(s, key, func() {
			if int(lost.Add(1)) == len(all) {
				s.hangUp()
			}
		})
	}
}

func (all poolRooms) leave(s *socket) {
	for _, r := range all {
		r.leave(s)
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
	if r.occupants[i].group.doubtful {
		r.doubtful--
	}
	*r.occupants[i].ofGroup--
	if *r.occupants[i].ofGroup == 0 {
		delete(r.byGroup, r.occupants[i].group)
	}
	r.occupants = slices.Delete(r.occupants, i, i+1)
}
