package datagram

// mostIdleCouriers is enough for a burst of frames, while the engine takes them one by one.
const mostIdleCouriers = 3

// couriers are the goroutines that hand frames to the links. One does for many flows, unless a link keeps it waiting.
// They are kept, since a new goroutine must first grow its stack. Port.mu guards the fields.
type couriers struct {
	flows  []*Flow // that have frames, and no courier yet
	called bool    // a courier is on its way to those
	idle   int
	call   chan struct{}
}

// callCourier sees to it that no flow waits for another flow's link. It needs p.mu held.
func (p *Port) callCourier() {
	c := &p.couriers
	if c.called || len(c.flows) == 0 {
		return
	}
	c.called = true
	if c.idle == 0 {
		go p.courier()
		return
	}
	c.idle--
	c.call <- struct{}{} // which has room for the one call that can be open
}

func (p *Port) courier() {
	c := &p.couriers
	p.mu.Lock()
	defer p.mu.Unlock()
	for again := true; again; again = p.awaitCall() {
		c.called = false
		for len(c.flows) > 0 {
			f := c.flows[0]
			c.flows = dropFirst(c.flows)
			p.callCourier()
			f.deliver()
		}
	}
}

// awaitCall reports false if the courier should end. It needs p.mu held, and releases that meanwhile.
func (p *Port) awaitCall() (called bool) {
	c := &p.couriers
	if c.idle == mostIdleCouriers || c.call == nil {
		return false
	}
	c.idle++
	call := c.call
	p.mu.Unlock()
	defer p.mu.Lock()
	_, called = <-call
	return called
}

func (p *Port) dismissCouriers() {
	p.mu.Lock()
	defer p.mu.Unlock()
	close(p.couriers.call)
	p.couriers.call, p.couriers.idle = nil, 0
}

// dropFirst keeps the room of a queue's last item, since most queues hold one item at a time.
func dropFirst[T any](queue []T) []T {
	clear(queue[:1])
	if len(queue) == 1 {
		return queue[:0]
	}
	return queue[1:]
}
