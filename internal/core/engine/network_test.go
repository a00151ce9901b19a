package engine_test

import (
	"crypto/rand"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/splitkey/splitkey/internal/core/agreement"
	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/core/engine"
	"github.com/splitkey/splitkey/internal/core/qbft"
	"github.com/splitkey/splitkey/internal/core/signing"
	"github.com/splitkey/splitkey/internal/core/slashing"
	"github.com/splitkey/splitkey/internal/core/wire"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/lab/dealer"
	"github.com/splitkey/splitkey/internal/lab/memdisk"
	"github.com/splitkey/splitkey/internal/node/driver"
	"github.com/splitkey/splitkey/internal/node/tracker"
)

const (
	slotsPerEpoch = 8
	firstSlot     = 10 * slotsPerEpoch
	step          = 10 * time.Millisecond
	maxSkew       = 500 * time.Millisecond
	grace         = 50 * time.Millisecond // the engine's wait for what would save it work
)

var chain = &duty.Chain{
	Genesis: time.Unix(1_700_000_000, 0), SlotLength: 12 * time.Second, SlotsPerEpoch: slotsPerEpoch,
	Deadline: 4 * time.Second, GenesisValidatorsRoot: duty.Root{1},
}

// network is one committee of drivers and engines, with no delay between them.
// Validator v attests in slot v of each epoch.
type network struct {
	t       testing.TB
	keys    *dealer.Keys
	records map[cluster.OperatorID]manifest.OperatorRecord
	now     time.Time
	members map[cluster.OperatorID]*member
	queue   []func()
	delayed map[time.Time][]func()

	// These are for the members that start from now on.
	chain           *duty.Chain
	attestationWait time.Duration
	policies        []duty.PolicyChange            // of every validator; nil leaves the dealer's
	prepare         func(*process, *driver.Folder) // may be nil

	wholeBodies bool // no member knows that another lets envelopes trail

	intercept func(*member, engine.Action) (handled bool)
	watch     func(from, to cluster.OperatorID, f wire.Frame)
	earlier   cluster.OperatorID // has announced no frame, as a member of v0.3.1

	source func(duty.Epoch) duty.Epoch
	tamper func(from, to cluster.OperatorID, f wire.Frame) wire.Frame // nil drops the frame
	landed map[duty.Slot]time.Duration                                // into the slot
	votes  map[duty.Slot]duty.Attestation                             // the first that landed

	heads        map[turn]duty.Root
	submitters   map[duty.Slot][]cluster.OperatorID
	pairings     int
	highestRound qbft.Round
}

type member struct {
	*engine.Engine
	process    *process
	disk       *memdisk.Disk
	signer     *slashing.Signer
	offset     time.Duration
	lag        time.Duration // of all that it sends
	stood      time.Duration // for how long both of its clocks have stood still, as in a snapshot
	paused     bool
	headless   bool               // its beacon node announces no block
	blockLag   time.Duration      // how late its beacon node announces each block
	spareAhead duty.Slot          // the clock of a second beacon node, which has blocks as early
	nodeOffset time.Duration      // of its beacon node's clock
	syncing    bool               // its beacon node is not in sync
	nodeDown   bool               // its beacon node answers nothing
	builtOn    map[duty.Root]bool // whether its beacon node's chain builds on each past block's payload
	answer     func(duty.Attestation) duty.Attestation
	released   map[duty.Slot]bool
	announced  duty.Slot
	notices    string
	duties     *tracker.Tracker
}

// newNetwork starts operators 1 to size. If there are successors, each validator has a second sharing among them.
func newNetwork(t testing.TB, size int, successors ...uint32) *network {
	var ids []uint32
	for id := range uint32(size) {
		ids = append(ids, id+1)
	}
	return newNetworkOf(t, slices.Max(append([]uint32{uint32(size)}, successors...)), [][]uint32{ids}, successors...)
}

// newNetworkOf starts so many operators. The validators take the committees in turn.
func newNetworkOf(t testing.TB, operators uint32, committees [][]uint32, successors ...uint32) *network {
	order := dealer.Order{Network: duty.Network{GenesisValidatorsRoot: chain.GenesisValidatorsRoot}, Successors: map[int][]uint32{}}
	var ids []uint32
	for id := range operators {
		ids, order.Addresses = append(ids, id+1), append(order.Addresses, fmt.Sprint("127.0.0.1:", id+1))
	}
	for v := range slotsPerEpoch {
		order.Committees, order.Successors[v] = append(order.Committees, committees[v%len(committees)]), successors
	}
	keys, err := dealer.Deal(order, rand.Reader)
	if err != nil {
		t.Fatal(err)
	}
	records, err := keys.Records(len(order.Committees))
	if err != nil {
		t.Fatal(err)
	}
	n := &network{
		records: records, chain: chain, attestationWait: 2 * time.Second, votes: map[duty.Slot]duty.Attestation{},
		t: t, keys: keys, now: chain.Start(firstSlot - 1), members: map[cluster.OperatorID]*member{},
		source: func(e duty.Epoch) duty.Epoch { return e - 1 }, landed: map[duty.Slot]time.Duration{},
		delayed: map[time.Time][]func(){}, submitters: map[duty.Slot][]cluster.OperatorID{}, heads: map[turn]duty.Root{},
	}
	for _, id := range ids {
		n.start(cluster.OperatorID(id), memdisk.New())
	}
	n.runTo(firstSlot, -step)
	return n
}

func (n *network) instant(m *member) engine.Instant {
	return engine.Instant{Wall: n.now.Add(m.offset - m.stood), Mono: n.now.Sub(chain.Genesis) - m.stood}
}

func (n *network) start(id cluster.OperatorID, disk *memdisk.Disk) *member {
	m := &member{disk: disk, released: map[duty.Slot]bool{}}
	n.boot(id, m, disk)
	n.members[id] = m
	for epoch := chain.EpochOf(firstSlot); epoch < chain.EpochOf(firstSlot)+6; epoch++ {
		update := engine.Duties{Kind: duty.KindAttestation, Epoch: epoch}
		for v := range duty.Slot(slotsPerEpoch) {
			update.Duties = append(update.Duties, duty.Duty{Kind: update.Kind, Slot: chain.FirstSlot(epoch) + v, Validator: duty.ValidatorIndex(v)})
		}
		n.post(id, update)
	}
	return m
}

// setClocks puts the member's clock and its beacon node's off alike, as on one machine.
func (m *member) setClocks(offset time.Duration) { m.offset, m.nodeOffset = offset, offset }

func (n *network) kill(id cluster.OperatorID) { delete(n.members, id) }

func (n *network) committee() *cluster.Committee { return n.keys.Cluster.Committees()[0] }

func (n *network) instance(s duty.Slot) wire.Instance {
	return wire.Instance{Committee: n.committee().ID, Slot: s, Kind: duty.KindAttestation}
}

func (n *network) collectors(s duty.Slot) []cluster.OperatorID {
	return signing.Collectors(n.committee(), n.instance(s))
}

func (n *network) leader(s duty.Slot, r qbft.Round) cluster.OperatorID {
	voters := agreement.Voters(n.keys.Cluster, n.instance(s))
	return n.committee().Members[voters.Leader(r)]
}

// runTo runs until a moment into a slot.
func (n *network) runTo(s duty.Slot, into time.Duration) {
	for end := chain.Start(s).Add(into); ; n.now = n.now.Add(step) {
		for _, op := range n.keys.Cluster.Operators() {
			if m := n.members[op.ID]; m != nil {
				n.announceBlock(m)
				m.process.ring()
			}
		}
		n.queue = append(n.queue, n.delayed[n.now]...)
		delete(n.delayed, n.now)
		n.drain()
		if !n.now.Before(end) {
			return
		}
	}
}

// announceBlock has a member's node announce the newest block, unless it has done so.
func (n *network) announceBlock(m *member) {
	slot, _ := chain.SlotAt(n.now.Add(-m.blockLag))
	if m.announced < slot+m.spareAhead && !m.headless && !m.nodeDown {
		m.announced = slot + m.spareAhead
		n.post(m.Self, engine.Head{Slot: m.announced, Root: blockOf(m.announced)})
	}
}

func blockOf(s duty.Slot) duty.Root { return duty.Root{byte(s), 31: 1} }

func (n *network) drain() {
	for len(n.queue) > 0 {
		next := n.queue[0]
		n.queue = n.queue[1:]
		next()
	}
}

// post queues an event for a member.
func (n *network) post(id cluster.OperatorID, event engine.Event) {
	n.queue = append(n.queue, func() {
		if m := n.members[id]; m != nil && !m.paused {
			m.process.take(event)
		}
	})
}

// expectLanded takes one letter a slot, from firstSlot: x for landed, a dot for not.
func (n *network) expectLanded(want string) {
	n.t.Helper()
	n.expect("landed", want, func(s duty.Slot) bool { _, ok := n.landed[s]; return ok })
}

func (n *network) expectLandedWithin(limit time.Duration) {
	n.t.Helper()
	for s, into := range n.landed {
		if into > limit {
			n.t.Errorf("slot %d landed after %v, want at most %v", s, into, limit)
		}
	}
}

func (n *network) expectReleased(m *member, want string) {
	n.t.Helper()
	n.expect(fmt.Sprint("released by ", m.Self), want, func(s duty.Slot) bool { return m.released[s] })
}

func (n *network) expect(what, want string, happened func(duty.Slot) bool) {
	n.t.Helper()
	n.runTo(firstSlot+duty.Slot(len(want)), -step)
	got := []byte(strings.Repeat(".", len(want)))
	for i := range got {
		if happened(firstSlot + duty.Slot(i)) {
			got[i] = 'x'
		}
	}
	if string(got) != want {
		n.t.Fatalf("%s: %s, want %s", what, got, want)
	}
}

func (n *network) expectNotice(m *member, want string) {
	n.t.Helper()
	if !strings.Contains(m.notices, want) {
		n.t.Fatalf("operator %d never said %q, only:\n%s", m.Self, want, m.notices)
	}
}
