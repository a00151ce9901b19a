package adversary

import (
	"cmp"
	"crypto/ed25519"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/base/txmss"
	"github.com/splitkey/splitkey/internal/base/xmss"
	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/core/engine"
	"github.com/splitkey/splitkey/internal/core/slashing"
	"github.com/splitkey/splitkey/internal/core/wire"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/keys/izarkey"
)

// Config says which operator the adversary is, and when it lies.
type Config struct {
	Engine engine.Config
	Gang   map[cluster.OperatorID]Accomplice // all Byzantine operators, itself too
	Seed   uint64                            // the same for the whole gang, so that it draws alike

	How func(now time.Time) []string // the ways it lies at that moment; none: honest
	Lie func(how string)             // counts one lie told; what it does for a bait counts as "bait"

	// Under Izar, the gang has one member in each committee. So only our own leanXMSS keys matter.
	IzarKey func(tbls.PublicKey) *izarkey.Holding
	Tables  Tables

	FloodPause time.Duration // between a flood's bursts of about 100 frames; zero: 2 ms
}

// Accomplice is what one Byzantine operator brings to the gang.
type Accomplice struct {
	Identity ed25519.PrivateKey
	Shares   slashing.Shares
}

// Tables has the tables of our leanXMSS keys. An izarkey.Tables is one.
type Tables interface {
	Leaf(*izarkey.Certificate, uint32) (*txmss.Entry, xmss.Path, error)
}

// glancesPerDeadline is how often an idle adversary checks whether a lie has begun or ended.
const glancesPerDeadline = 16

type adversary struct {
	engine.Config
	honest     engine.Machine
	gang       map[cluster.OperatorID]Accomplice
	seed       uint64
	how        func(time.Time) []string
	count      func(string)
	floodPause time.Duration
	izarKey    func(tbls.PublicKey) *izarkey.Holding
	tables     Tables
	random     *rand.Rand // for what the gang need not agree on

	now     time.Time
	slot    duty.Slot
	lies    lies
	actions []engine.Action
	outbox  []pendingFrame // sorted by time

	head     duty.Slot
	source   duty.Epoch // in its node's latest attestation data
	rosters  map[roster][]duty.Duty
	planned  bool // the slot's own duties have their plots
	opened   bool // and the attesters' wait for the head is over
	plots    []*plot
	plotByID map[wire.Instance]*plot
	fetched  map[duty.Query]*value // nil while the beacon node is being asked
	digests  map[duty.Message]*tbls.Digest

	assemblies map[bodyName]*wire.Assembly // of this slot's block bodies
	delays     map[link]wire.Delay         // as the honest members have told each other

	nextProbe duty.Slot // the first slot in which the honest members have not been asked for their plans
	nextWords duty.Slot // likewise, for their words on leaves
	memory    memory
	badPoints []tbls.Point
	recorded  []wire.Frame
	flood     floodState
}

// roster names one list of duties from the beacon node.
type roster struct {
	kind  duty.Kind
	epoch duty.Epoch
}

var issuedKinds = []duty.Kind{
	duty.KindAttestation, duty.KindProposal, duty.KindSyncMessage, duty.KindPayloadAttestation,
}

// pendingFrame is a frame that waits for its moment.
type pendingFrame struct {
	engine.Send
	at   time.Time
	lies lies
}

// New returns a machine that is the honest one, except while cfg.How names a lie.
func New(honest engine.Machine, cfg Config) engine.Machine {
	a := &adversary{
		Config: cfg.Engine, honest: honest, gang: cfg.Gang, seed: cfg.Seed,
		how: cfg.How, count: cfg.Lie, floodPause: cfg.FloodPause, izarKey: cfg.IzarKey, tables: cfg.Tables,
		random:     rand.New(rand.NewPCG(cfg.Seed, uint64(cfg.Engine.Self))),
		rosters:    map[roster][]duty.Duty{},
		plotByID:   map[wire.Instance]*plot{},
		fetched:    map[duty.Query]*value{},
		digests:    map[duty.Message]*tbls.Digest{},
		assemblies: map[bodyName]*wire.Assembly{},
		memory:     memory{signings: map[duty.ValidatorIndex][]*signing{}},
		delays:     map[link]wire.Delay{},
	}
	if a.floodPause <= 0 {
		a.floodPause = 2 * time.Millisecond
	}
	return a
}

// Step implements engine.Machine. The adversary listens even while it behaves honestly, to learn what was signed.
func (a *adversary) Step(now engine.Instant, event engine.Event) []engine.Action {
	a.actions = a.actions[:0]
	a.keepTime(now.Wall)
	var frame wire.Frame
	switch event := event.(type) {
	case engine.Received:
		frame = a.onFrame(event)
	case engine.Head:
		a.head = max(a.head, event.Slot)
	case engine.Duties:
		a.rosters[roster{event.Kind, event.Epoch}], a.planned = event.Duties, false
	case engine.Reseat:
		a.Cluster, a.planned = event.Cluster, false
		a.dropPlots(func(p *plot) bool { return a.Cluster.Committee(p.id.Committee) == nil })
	case engine.Fetched:
		if data, ok := event.Value.(duty.Attestation); ok {
			a.source = data.Source.Epoch
		}
		a.onFetched(event)
	}
	if a.lies == 0 {
		return a.stepHonestly(now, event)
	}
	a.stepMuted(now, event, frame)
	a.plan()
	a.probePlans()
	a.pressWords()
	a.floodIfDue()
	a.postDue()
	return a.actions
}

// stepHonestly is the honest engine, but remembers what it decides.
func (a *adversary) stepHonestly(now engine.Instant, event engine.Event) []engine.Action {
	actions := a.honest.Step(now, event)
	for _, action := range actions {
		if sign, ok := action.(engine.Sign); ok {
			for _, r := range sign.Requests {
				a.memory.note(r.Duty.Validator, r.Duty.Slot, r.Message)
			}
		}
	}
	return actions
}

// stepMuted steps the honest engine, so that the engine can take over when the lie ends.
// The engine receives no votes or partials, and none of its frames are sent.
func (a *adversary) stepMuted(now engine.Instant, event engine.Event, frame wire.Frame) {
	switch frame.(type) {
	case *wire.Consensus, *wire.Votes, *wire.Partials, *wire.Piece, *wire.Receipt, *wire.GoAhead, *wire.Padding, *wire.Shortfall, *wire.Offer,
		*wire.Coins, *wire.LeafPartials:
		event = engine.Tick{}
	}
	for _, action := range a.honest.Step(now, event) {
		switch action.(type) {
		case engine.ReadClocks, engine.SavePlans, engine.LimitAnswer:
			a.actions = append(a.actions, action)
		}
	}
}

// Wake implements engine.Machine.
func (a *adversary) Wake() time.Time {
	wake := a.honest.Wake()
	consider := func(t time.Time) {
		if t.After(a.now) && t.Before(wake) {
			wake = t
		}
	}
	if !a.now.IsZero() && !a.now.Before(a.Chain.Genesis) {
		consider(a.now.Add(a.Chain.Deadline / glancesPerDeadline))
	}
	if a.lies != 0 {
		consider(a.Chain.Start(a.slot + 1))
		consider(a.waitEnd())
	}
	if a.lies.has(flood) {
		consider(a.flood.next)
	}
	if len(a.outbox) > 0 {
		consider(a.outbox[0].at)
	}
	return wake
}

// waitEnd returns the moment at which this slot's attesters stop waiting for its block.
func (a *adversary) waitEnd() time.Time {
	return a.Chain.Start(a.slot).Add(a.Chain.Hasten(a.AttestationWait, a.slot))
}

// keepTime follows the clock: lies begin and end, and a new slot drops what is stale.
func (a *adversary) keepTime(now time.Time) {
	a.now = now
	if current := parseLies(a.how(now)); current != a.lies {
		a.lies, a.planned = current, false
		if current == 0 {
			a.outbox = nil
			a.dropPlots(func(*plot) bool { return true })
		}
	}
	slot, _ := a.Chain.SlotAt(now)
	if slot == a.slot {
		return
	}
	a.slot, a.planned, a.opened, a.flood.blockBody = slot, false, false, nil
	a.dropPlots(func(p *plot) bool { return p.id.Slot != slot && p.born+1 != slot })
	clear(a.digests)
	clear(a.assemblies)
	if epoch := a.Chain.EpochOf(slot); epoch >= 2 {
		for _, kind := range issuedKinds {
			delete(a.rosters, roster{kind, epoch - 2})
		}
	}
}

// onFrame handles received bytes. It returns the decoded frame, or nil if the bytes do not decode.
func (a *adversary) onFrame(r engine.Received) wire.Frame {
	frame, _, err := wire.Decode(r.Frame)
	if err != nil {
		return nil
	}
	switch frame := frame.(type) {
	case *wire.Consensus:
		a.noteDelays(r.From, frame)
		a.onConsensus(r.From, frame)
	case *wire.Votes:
		for vote := range frame.Each() {
			a.onConsensus(r.From, vote)
			a.record(r, vote)
		}
	case *wire.Partials:
		a.onPartials(r.From, frame)
	case *wire.Coins:
		a.onCoins(r.From, frame)
	case *wire.LeafPartials:
		a.onLeafPartials(r.From, frame)
	case *wire.Piece:
		a.onPiece(r.From, frame)
	case *wire.Padding:
		a.onPadding(r.From, frame)
	case wire.PlanFrame:
		a.falsifyHistory(r.From, frame)
	}
	a.answerFalsely(r.From, frame)
	a.record(r, frame)
	return frame
}

// record keeps an honest member's frame, to be replayed or mangled.
func (a *adversary) record(r engine.Received, frame wire.Frame) {
	if a.lies.has(replay|garbage|mixed) && !a.inGang(r.From) && len(r.Frame) <= wire.SmallFrame {
		a.recorded = keepLast(a.recorded, frame, framesRecorded)
	}
}

// validator returns the generation that is in force, or else the newest: the adversary ignores signing limits.
func (a *adversary) validator(index duty.ValidatorIndex) *cluster.Validator {
	return cmp.Or(a.Cluster.During(index, a.Chain.EpochOf(a.slot)), a.Cluster.Validator(index))
}

func (a *adversary) inGang(id cluster.OperatorID) bool {
	_, in := a.gang[id]
	return in
}

// post sends bytes at a given moment, which may be now, and counts the lies that they tell.
func (a *adversary) post(l lies, at time.Time, to cluster.OperatorID, frame []byte) {
	place := len(a.outbox)
	for place > 0 && a.outbox[place-1].at.After(at) {
		place--
	}
	a.outbox = slices.Insert(a.outbox, place, pendingFrame{engine.Send{To: to, Frame: frame}, at, l})
}

func (a *adversary) postDue() {
	due := 0
	for ; due < len(a.outbox) && !a.outbox[due].at.After(a.now); due++ {
		a.actions = append(a.actions, a.outbox[due].Send)
		a.countLies(a.outbox[due].lies)
	}
	a.outbox = slices.Delete(a.outbox, 0, due)
}

// countLies counts one lie of each kind in l.
func (a *adversary) countLies(l lies) {
	for bit, name := range lieNames {
		if l.has(1<<bit) && a.count != nil {
			a.count(name)
		}
	}
}

// keepLast appends an item, and forgets the oldest to stay within a limit.
func keepLast[T any](items []T, item T, limit int) []T {
	if len(items) >= limit {
		items = slices.Delete(items, 0, 1)
	}
	return append(items, item)
}
