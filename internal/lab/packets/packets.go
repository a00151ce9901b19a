package packets

import (
	"errors"
	"fmt"
	"net/netip"
	"sync"
	"sync/atomic"
	"time"

	"github.com/splitkey/splitkey/internal/lab/faults"
	"github.com/splitkey/splitkey/internal/lab/scenario"
)

// MTU is the size of the largest packet, headers included.
const MTU = 1500

// Pool is the number of the pool's host. Operators' hosts have their operators' ids.
// Only NAT touches the pool's packets: the scenario's other conditions hold between operators.
const Pool = 0

// All addresses come from 198.18.0.0/15, which RFC 2544 sets aside for tests.
// The lower half is the lab's internet. The upper half is routed nowhere, like the inside of a home.
const (
	prefixBits      = 15
	publicAddresses = 1<<16 - 1
)

var addressBehindNAT = netip.AddrFrom4([4]byte{198, 19, 0, 2})

// Network is the hosts of one run, and the paths between them.
type Network struct {
	conditions scenario.Network
	hosts      []*Host
	closed     chan struct{}
	workers    sync.WaitGroup
	counts     counts

	mu        sync.RWMutex
	byAddress map[netip.Addr]*Host
	issued    int // public addresses
}

// Open makes a host for the pool and for each operator of a plan. The plan's events wait for Start, except for `nat`.
func Open(plan *scenario.Plan) (*Network, error) {
	n := &Network{conditions: plan.Network, closed: make(chan struct{}), byAddress: map[netip.Addr]*Host{}}
	for id := range uint32(plan.Operators + 1) {
		own := plan.Faults.Of(id)
		timetable := &faults.Timetable{Operator: id, Faults: own.Where(faults.OnNetwork), SlotMS: plan.SlotMS}
		if err := n.addHost(timetable, len(own.Doing(scenario.NAT)) > 0); err != nil {
			n.Close()
			return nil, fmt.Errorf("cannot make a network namespace: %w. "+
				"loss_percent, uplink_mbit and nat need Linux with /dev/net/tun, and root "+
				"(in a container: --cap-add SYS_ADMIN --cap-add NET_ADMIN --device /dev/net/tun)", err)
		}
	}
	for _, h := range n.hosts {
		n.workers.Go(h.send)
		n.workers.Go(h.receive)
	}
	return n, nil
}

// Host returns an operator's host, or the pool's.
func (n *Network) Host(id uint32) *Host { return n.hosts[id] }

// Start says when measured slot 0 begins, from which the plan's events count.
// Start also clears the counts, since a set-up takes all the cores that it can get.
func (n *Network) Start(zero time.Time) {
	c := &n.counts
	for _, count := range []*atomic.Int64{&c.delivered, &c.late, &c.lost, &c.overflowed, &c.cutOff, &c.unasked} {
		count.Store(0)
	}
	for _, h := range n.hosts {
		h.timetable.Start(zero)
	}
}

// Close drops the packets under way, and lets go of the namespaces.
func (n *Network) Close() {
	close(n.closed)
	for _, h := range n.hosts {
		h.close()
	}
	n.workers.Wait()
}

// assignAddress gives a host a public address that nobody has had. The host's old address then leads nowhere.
func (n *Network) assignAddress(h *Host) (netip.Addr, error) {
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.issued == publicAddresses {
		return netip.Addr{}, errors.New("the lab has run out of addresses")
	}
	n.issued++
	delete(n.byAddress, h.address)
	h.address = netip.AddrFrom4([4]byte{198, 18, byte(n.issued >> 8), byte(n.issued)})
	n.byAddress[h.address] = h
	return h.address, nil
}

// hostAt returns nil for an address that nobody has.
func (n *Network) hostAt(address netip.Addr) *Host {
	n.mu.RLock()
	defer n.mu.RUnlock()
	return n.byAddress[address]
}

// LateAfter is how long after its time a packet must be delivered to count as late.
const LateAfter = 10 * time.Millisecond

// Counts says what became of the packets.
type Counts struct {
	Delivered  int64
	Late       int64 // of those delivered: the machine was too busy to keep the scenario's time
	Lost       int64 // by loss_percent
	Overflowed int64 // the queue of an uplink was full
	CutOff     int64 // by isolate or partition
	Unasked    int64 // they came to a NAT that had not called the sender
	Largest    int64 // bytes in one packet
}

type counts struct {
	delivered, late, lost, overflowed, cutOff, unasked, largest atomic.Int64
}

// Counts returns the counts so far.
func (n *Network) Counts() Counts {
	c := &n.counts
	return Counts{
		Delivered:  c.delivered.Load(),
		Late:       c.late.Load(),
		Lost:       c.lost.Load(),
		Overflowed: c.overflowed.Load(),
		CutOff:     c.cutOff.Load(),
		Unasked:    c.unasked.Load(),
		Largest:    c.largest.Load(),
	}
}

func (c *counts) noteSize(bytes int64) {
	for seen := c.largest.Load(); seen < bytes; seen = c.largest.Load() {
		c.largest.CompareAndSwap(seen, bytes)
	}
}

func (c Counts) String() string {
	return fmt.Sprintf("%d delivered, %d of them over %v late; %d lost, %d beyond an uplink's queue, %d cut off, "+
		"%d stopped by NAT", c.Delivered, c.Late, LateAfter, c.Lost, c.Overflowed, c.CutOff, c.Unasked)
}
