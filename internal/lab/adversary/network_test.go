package adversary_test

import (
	"math/rand/v2"
	"slices"
	"sort"
	"testing"
	"time"

	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/core/agreement"
	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/core/engine"
	"github.com/splitkey/splitkey/internal/core/qbft"
	"github.com/splitkey/splitkey/internal/core/wire"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/lab/adversary"
	"github.com/splitkey/splitkey/internal/lab/chain"
	"github.com/splitkey/splitkey/internal/lab/dealer"
	"github.com/splitkey/splitkey/internal/lab/scenario"
)

const (
	hop         = 10 * time.Millisecond
	adversaryID = cluster.OperatorID(1)
)

// network is one committee of real drivers, engines and adversaries, on a clock of its own.
// It has validators 0 and 1.
type network struct {
	t       *testing.T
	keys    *dealer.Keys
	records map[cluster.OperatorID]manifest.OperatorRecord
	chain   *duty.Chain
	blocks  *chain.World
	nodes   []*node // of operators 1, 2, ...
	gang    map[cluster.OperatorID]adversary.Accomplice
	how     []string
	seed    uint64

	now         time.Time
	timers      []timer // in order of time
	sent        []sentFrame
	told        map[string]int
	judge       chain.Judge
	landed      map[duty.Duty]bool
	byAdversary int // signatures submitted
}

type node struct {
	*process // the latest

	id       cluster.OperatorID
	down     bool
	unfenced bool // it has no catch-up either, so it asks nobody for plans
	duties   []duty.Duty
	bait     func(*duty.Attestation)
}

type timer struct {
	at time.Time
	do func()
}

type sentFrame struct {
	at       time.Time
	from, to cluster.OperatorID
	bytes    []byte
	frame    wire.Frame // nil if the bytes are none
}

// newNetwork starts 3f+1 operators before genesis. The first f lie.
func newNetwork(t *testing.T, f int, how ...string) *network {
	t.Helper()
	order := dealer.Order{Addresses: slices.Repeat([]string{"127.0.0.1:1"}, 3*f+1)}
	var members []uint32
	for id := range uint32(3*f + 1) {
		members = append(members, id+1)
	}
	order.Committees = [][]uint32{members, members}
	keys, err := dealer.Deal(order, rand.NewChaCha8([32]byte{}))
	check(t, err)
	small, err := scenario.Parse([]byte("{validators: 1, operators: 4, committee_sizes: {4: 1}, block_kb: 2}"))
	check(t, err)
	plan, err := small.Plan()
	check(t, err)
	n := &network{
		t: t, keys: keys, blocks: chain.NewWorld(plan), how: how, now: time.Unix(1e9-3, 0),
		chain: &duty.Chain{Genesis: time.Unix(1e9, 0), SlotLength: 5 * time.Second, SlotsPerEpoch: 8, Deadline: 4 * time.Second},
		gang:  map[cluster.OperatorID]adversary.Accomplice{}, told: map[string]int{}, landed: map[duty.Duty]bool{},
	}
	n.records, err = keys.Records(len(order.Committees))
	check(t, err)
	for _, id := range members[:f] {
		n.gang[cluster.OperatorID(id)] = adversary.Accomplice(keys.Secrets[cluster.OperatorID(id)])
	}
	for _, id := range members {
		n.nodes = append(n.nodes, &node{id: cluster.OperatorID(id)})
		n.boot(n.nodes[id-1])
	}
	return n
}

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func (n *network) lying(id cluster.OperatorID) bool { return n.gang[id].Identity != nil }

// forget gives an operator an empty disk and no start rules, as a build without them would have.
func (n *network) forget(o *node) {
	o.unfenced = true
	n.boot(o)
	n.runUntil(n.now.Add(3 * hop))
	o.driver.Vouch()
	o.honest.Guard.OpenFrom(0)
}

// issue gives a duty to some operators or, if none is named, to all.
func (n *network) issue(d duty.Duty, to ...*node) {
	if len(to) == 0 {
		to = n.nodes
	}
	for _, o := range to {
		o.duties = append(o.duties, d)
		epoch := n.chain.EpochOf(d.Slot)
		same := slices.DeleteFunc(slices.Clone(o.duties), func(other duty.Duty) bool {
			return other.Kind != d.Kind || n.chain.EpochOf(other.Slot) != epoch
		})
		o.listener.Duties(d.Kind, epoch, same)
	}
}

// runSlot runs until a slot's deadline has just passed.
func (n *network) runSlot(s duty.Slot) {
	n.runUntil(n.chain.Start(s))
	for _, o := range n.nodes {
		o.listener.Head(s, duty.Root{})
	}
	n.runUntil(n.chain.Due(s).Add(100 * time.Millisecond))
}

// after sets a timer. Timers of the same moment ring in the order in which they were set.
func (n *network) after(d time.Duration, do func()) {
	at := n.now.Add(max(d, 0))
	place := sort.Search(len(n.timers), func(i int) bool { return n.timers[i].at.After(at) })
	n.timers = slices.Insert(n.timers, place, timer{at, do})
}

func (n *network) runNext() {
	next := n.timers[0]
	n.timers = n.timers[1:]
	n.now = next.at
	next.do()
}

func (n *network) runUntil(end time.Time) {
	for len(n.timers) > 0 && n.timers[0].at.Before(end) {
		n.runNext()
	}
	if end.After(n.now) {
		n.now = end
	}
}

func (n *network) valueFor(o *node, q duty.Query) duty.Value {
	if q.Kind == duty.KindProposal {
		block, _, err := n.blocks.View(uint32(o.id), n.now.Sub(n.chain.Genesis)).Block(q)
		check(n.t, err)
		return block
	}
	epoch := n.chain.EpochOf(q.Slot)
	data := duty.Attestation{Slot: q.Slot, Source: duty.Checkpoint{Epoch: max(epoch, 1) - 1}, Target: duty.Checkpoint{Epoch: epoch}}
	if o.bait != nil {
		o.bait(&data)
	}
	return data
}

func (n *network) verifies(key tbls.PublicKey, m duty.Message, signature tbls.Signature) bool {
	root := n.chain.SigningRoot(m)
	return tbls.Verify(key, tbls.Hash(root[:]), signature)
}

func (n *network) submit(o *node, s duty.Signed) {
	if n.lying(o.id) {
		n.byAdversary++
	} else if n.landed[s.Duty] && s.Duty.Kind == duty.KindAttestation {
		return // spares a pairing
	}
	if !n.verifies(n.keys.Cluster.Validator(s.Duty.Validator).PublicKey, s.Value.Message(), s.Signature) {
		n.t.Fatalf("operator %d submitted a bad signature", o.id)
	}
	n.landed[s.Duty] = true
	n.judge.Hear(s.Duty.Validator, s.Value.Message())
}

// leader returns who leads a round of a slot's instances.
func (n *network) leader(s duty.Slot, r qbft.Round) cluster.OperatorID {
	committee := n.keys.Cluster.Committees()[0]
	voters := agreement.Voters(n.keys.Cluster, wire.Instance{Committee: committee.ID, Slot: s})
	return committee.Members[voters.Leader(r)]
}

// slotLedBy returns the first slot from s on in which an operator leads round 1.
func (n *network) slotLedBy(id cluster.OperatorID, s duty.Slot) duty.Slot {
	for n.leader(s, 1) != id {
		s++
	}
	return s
}

// honestCounters adds up one counter of the honest engines.
func (n *network) honestCounters(counter func(engine.Counters) uint64) (sum uint64) {
	for _, o := range n.nodes[len(n.gang):] {
		sum += counter(o.honest.State().Counters)
	}
	return sum
}

// fromAdversary returns the frames of one type that the first Byzantine member sent to honest members.
func fromAdversary[F wire.Frame](n *network) (frames []F, sent []sentFrame) {
	for _, s := range n.sent {
		if f, ok := s.frame.(F); ok && s.from == adversaryID && !n.lying(s.to) {
			frames, sent = append(frames, f), append(sent, s)
		}
	}
	return frames, sent
}
