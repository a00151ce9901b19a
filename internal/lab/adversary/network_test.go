package adversary_test

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/core/engine"
	"github.com/splitkey/splitkey/internal/core/qbft"
	"github.com/splitkey/splitkey/internal/core/recovery"
	"github.com/splitkey/splitkey/internal/core/slashing"
	"github.com/splitkey/splitkey/internal/core/wire"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/lab/adversary"
	"github.com/splitkey/splitkey/internal/lab/chain"
	"github.com/splitkey/splitkey/internal/lab/dealer"
	"github.com/splitkey/splitkey/internal/lab/memdisk"
	"github.com/splitkey/splitkey/internal/lab/scenario"
)

const (
	hop         = 10 * time.Millisecond
	adversaryID = cluster.OperatorID(1)
)

// network is one committee of real engines and adversaries, on a clock of its own. It has validators 0 and 1.
type network struct {
	t      *testing.T
	keys   *dealer.Keys
	chain  *duty.Chain
	blocks *chain.World
	nodes  []*node // of operators 1, 2, ...
	gang   map[cluster.OperatorID]adversary.Accomplice
	how    []string
	seed   uint64

	now         time.Time
	pending     []delivery
	sent        []sentFrame
	told        map[string]int
	judge       chain.Judge
	landed      map[duty.Duty]bool
	byAdversary int // signatures submitted
}

type node struct {
	id      cluster.OperatorID
	honest  *engine.Engine
	machine engine.Machine
	signer  *slashing.Signer
	down    bool
	duties  []duty.Duty
	bait    func(*duty.Attestation)
}

type delivery struct {
	at    time.Time
	to    *node
	event engine.Event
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

func (n *network) instant() engine.Instant {
	return engine.Instant{Wall: n.now, Mono: time.Hour + n.now.Sub(n.chain.Genesis)}
}

func (n *network) lying(id cluster.OperatorID) bool { return n.gang[id].Identity != nil }

// boot starts an operator from an empty disk, beside a beacon node that has named no duty yet.
func (n *network) boot(o *node) {
	store, err := slashing.Open(memdisk.New(), slashing.Owner{})
	check(n.t, err)
	secrets := n.keys.Secrets[o.id]
	cfg := engine.Config{
		Self: o.id, Identity: secrets.Identity, Cluster: n.keys.Cluster, Chain: n.chain,
		Guard: slashing.NewGuard(store, n.chain), AttestationWait: 2 * time.Second,
	}
	o.honest = engine.New(cfg, recovery.NewClock(n.instant(), 500*time.Millisecond))
	o.machine, o.down, o.duties = o.honest, false, nil
	o.signer = slashing.NewSigner(cfg.Cluster, secrets.Shares, cfg.Guard, n.chain, func() time.Time { return n.now })
	if n.lying(o.id) {
		o.machine = adversary.New(o.honest, adversary.Config{
			Engine: cfg, Gang: n.gang, Seed: n.seed, FloodPause: 500 * time.Millisecond,
			How: func(time.Time) []string { return n.how },
			Lie: func(how string) { n.told[how]++ },
		})
	}
}

// forget gives an operator an empty disk and no fence, as a build without one would have.
func (n *network) forget(o *node) {
	n.boot(o)
	n.runUntil(n.now.Add(3 * hop))
	n.step(o, engine.Vouch{})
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
		n.step(o, engine.Duties{Kind: d.Kind, Epoch: epoch, Duties: same})
	}
}

// runSlot runs until a slot's deadline has just passed.
func (n *network) runSlot(s duty.Slot) {
	n.runUntil(n.chain.Start(s))
	for _, o := range n.nodes {
		n.step(o, engine.Head{Slot: s})
	}
	n.runUntil(n.chain.Due(s).Add(100 * time.Millisecond))
}

func (n *network) runUntil(end time.Time) {
	for {
		next, place := delivery{at: end}, -1
		for i, d := range n.pending {
			if d.at.Before(next.at) {
				next, place = d, i
			}
		}
		for _, o := range n.nodes {
			if wake := o.machine.Wake(); !o.down && wake.Before(next.at) {
				next, place = delivery{wake, o, engine.Tick{}}, -1
			}
		}
		if next.at.After(n.now) {
			n.now = next.at
		}
		if next.to == nil {
			return
		}
		if place >= 0 {
			n.pending = slices.Delete(n.pending, place, place+1)
		}
		n.step(next.to, next.event)
	}
}

func (n *network) step(o *node, event engine.Event) {
	if o.down {
		return
	}
	later := func(to *node, e engine.Event) { n.pending = append(n.pending, delivery{n.now.Add(hop), to, e}) }
	for _, action := range o.machine.Step(n.instant(), event) {
		switch a := action.(type) {
		case engine.Send:
			frame, _, _ := wire.Decode(a.Frame)
			n.sent = append(n.sent, sentFrame{n.now, o.id, a.To, a.Frame, frame})
			later(n.nodes[a.To-1], engine.Received{From: o.id, Frame: a.Frame})
		case engine.ReadClocks:
			now := n.instant().Mono
			later(o, engine.ClocksRead{Readings: []recovery.Reading{{Date: n.now.Truncate(time.Second), Asked: now, Answered: now}}, InSync: true})
		case engine.SavePlans:
			later(o, engine.PlansSaved{SavePlans: a, Err: o.signer.Commit()})
		case engine.Fetch:
			later(o, engine.Fetched{Query: a.Query, Value: n.valueFor(o, a.Query)})
		case engine.Sign:
			if n.lying(o.id) && len(n.how) > 0 {
				n.t.Error("the adversary used its slashing store")
			}
			later(o, engine.Signed{Results: o.signer.Sign(a.Requests)})
		case engine.Combine:
			later(o, new(engine.Combiner).Run([]engine.Combine{a})[0])
		case engine.ParseBlock:
			later(o, a.Run())
		case engine.Submit:
			n.submit(o, a.Signed)
		}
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
	voters := engine.Voters(n.keys.Cluster, wire.Instance{Committee: committee.ID, Slot: s})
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
