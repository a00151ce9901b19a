package chain

import (
	"crypto/sha256"
	"encoding/binary"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/attestantio/go-eth2-client/spec/gloas"

	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/lab/ethspec"
	"github.com/splitkey/splitkey/internal/lab/record"
	"github.com/splitkey/splitkey/internal/lab/scenario"
)

// firstEpoch is the epoch that measured slot 0 begins. It leaves room for sources far in the past.
const firstEpoch duty.Epoch = 1000

// World is the chain that a plan describes. It is safe for concurrent use, and changes only when validators
// join or leave, one of our own blocks lands, or a caching node answers.
// Its times count from the start of measured slot 0, and are negative before that.
type World struct {
	plan     *scenario.Plan
	first    duty.Slot
	slot     time.Duration
	perEpoch duty.Slot

	reshuffles []time.Duration
	noFinality []span             // no_finality
	surrounds  []span             // of any operator
	faults     map[uint32][]fault // those that touch an operator's beacon node
	draws      map[shuffle]draw   // of the founders
	active     *activeSet
	own        ownBlocks
	empty      map[duty.Slot]bool // the slots in which another's block never comes
	answers    answerCache
	lateGossip bool // at any node
	handed     handings
}

// span is the time from one moment up to, but not including, another.
type span struct{ from, to time.Duration }

func (s span) holds(t time.Duration) bool { return s.from <= t && t < s.to }

// fault is a scenario's fault that touches a beacon node, in the world's time.
type fault struct {
	span
	do   scenario.Action
	with string        // of a bait
	lag  time.Duration // of a late block
	hold time.Duration // of a slow node
}

// shuffle names one draw of an epoch's duties.
type shuffle struct {
	epoch      duty.Epoch
	reshuffles int
	void       bool // Izar's upgrade will draw this epoch again
}

// draw gives each validator a place in an epoch. Places are dealt out in turn: over the slots, and then over
// each slot's beacon committees. A validator that has exited keeps its place.
type draw struct {
	first      duty.Slot
	slots      uint64
	committees uint64   // in each slot
	minLength  uint64   // length of a committee, which others fill
	places     []uint32 // by validator
}

// NewWorld returns the world of a plan, which must not be changed afterwards.
func NewWorld(plan *scenario.Plan) *World {
	w := &World{
		plan:     plan,
		first:    duty.Slot(firstEpoch) * duty.Slot(plan.SlotsPerEpoch),
		slot:     milliseconds(plan.SlotMS),
		answers:  answerCache{first: map[nodeSlot]cachedAnswer{}},
		perEpoch: duty.Slot(plan.SlotsPerEpoch),
		faults:   map[uint32][]fault{},
		draws:    map[shuffle]draw{},
		active:   &activeSet{founders: len(plan.Committees), exits: map[duty.ValidatorIndex]duty.Epoch{}},
		own:      ownBlocks{landed: map[duty.Slot]block{}, next: make(chan struct{})},
	}
	w.answers.payloads = map[nodeSlot]*gloas.PayloadAttestationData{}
	w.own.envelopes = map[duty.Slot]time.Duration{}
	for _, f := range plan.Faults {
		w.add(f)
	}
	w.empty = w.drawEmptySlots()
	for s := w.first; w.measured(s) && w.active.founders > 0; s++ {
		for _, known := range append([]time.Duration{math.MinInt64, w.Start(s)}, w.reshuffles...) {
			sh := w.shuffleOf(s, known)
			w.draws[sh] = w.draw(sh)
		}
	}
	return w
}

func (w *World) add(f scenario.Fault) {
	during := span{milliseconds(f.FromMS), milliseconds(f.ToMS)}
	switch f.Do {
	case scenario.Reshuffle:
		w.reshuffles = append(w.reshuffles, during.from)
	case scenario.NoFinality:
		w.noFinality = append(w.noFinality, during)
	case scenario.BeaconDown, scenario.ExecutionDown, scenario.LateBlock, scenario.Syncing, scenario.Optimistic, scenario.Fork, scenario.Bait,
		scenario.SlowNode, scenario.FrozenNode, scenario.LateGossip:
		w.lateGossip = w.lateGossip || f.Do == scenario.LateGossip
		w.faults[f.Operator] = append(w.faults[f.Operator], fault{during, f.Do, f.With, milliseconds(f.LagMS), milliseconds(f.DelayMS)})
	}
	if f.Do == scenario.Bait && f.With == scenario.BaitSurround && !slices.Contains(w.surrounds, during) {
		w.surrounds = append(w.surrounds, during)
	}
}

// FirstSlot returns the chain's number for measured slot 0.
func (w *World) FirstSlot() duty.Slot { return w.first }

// Chain returns the clock and the signing domain of a chain whose measured slot 0 begins at start.
func (w *World) Chain(start time.Time, network duty.Network) *duty.Chain {
	chain := &duty.Chain{
		Genesis:               start.Add(w.Start(0)),
		SlotLength:            w.slot,
		SlotsPerEpoch:         uint64(w.perEpoch),
		Deadline:              milliseconds(w.plan.DeadlineMS),
		GenesisForkVersion:    network.GenesisForkVersion,
		CapellaVersion:        ethspec.CapellaVersion,
		GenesisValidatorsRoot: network.GenesisValidatorsRoot,
	}
	if w.plan.EthereumTimes {
		chain.ProposalDeadline = milliseconds(w.plan.ProposalDeadlineMS())
	}
	if w.plan.Aggregation {
		chain.AggregatorsPerCommittee = ethspec.TargetAggregators
	}
	if w.plan.SyncCommittee > 0 {
		chain.SyncCommitteeSize, chain.AggregatorsPerSyncSubnet = ethspec.SyncCommitteeSize, ethspec.TargetAggregators
	}
	var forks []duty.Fork
	for _, f := range w.forks() {
		if f == ethspec.Unknown(f.Epoch) {
			f.Name = ""
		}
		forks = append(forks, duty.Fork(f))
	}
	chain.SetForks(forks)
	return chain
}

// Network returns what the chain's signatures are for.
func (w *World) Network(validatorsRoot duty.Root) ethspec.Network {
	return ethspec.Network{ValidatorsRoot: validatorsRoot, SlotsPerEpoch: w.plan.SlotsPerEpoch, Forks: w.forks()}
}

// RecordedForks returns what the run record says of the forks.
func (w *World) RecordedForks() (forks []record.Fork) {
	for _, f := range w.forks() {
		times := w.plan.TimesOf(w.number(w.firstSlotOf(f.Epoch)))
		forks = append(forks, record.Fork{Fork: f, DeadlineMS: times.Deadline})
	}
	return forks
}

func (w *World) forks() []ethspec.Fork {
	forks := ethspec.Schedule(w.fulu())
	if w.plan.HasGloas() {
		forks = append(forks, ethspec.GloasFrom(firstEpoch+duty.Epoch(*w.plan.GloasEpoch)))
	}
	if w.plan.HezeEpoch != nil {
		forks = append(forks, ethspec.HezeFrom(firstEpoch+duty.Epoch(*w.plan.HezeEpoch)))
	}
	if w.plan.HasIzar() {
		forks = append(forks, ethspec.IzarFrom(w.IzarEpoch()))
	}
	if w.plan.UnknownForkEpoch > 0 {
		forks = append(forks, ethspec.Unknown(firstEpoch+duty.Epoch(w.plan.UnknownForkEpoch)))
	}
	return forks
}

func (w *World) fulu() duty.Epoch {
	if w.plan.FuluEpoch == 0 {
		return 0
	}
	return firstEpoch + duty.Epoch(w.plan.FuluEpoch)
}

// Start returns the moment at which a slot begins.
func (w *World) Start(s duty.Slot) time.Duration {
	return (time.Duration(s) - time.Duration(w.first)) * w.slot
}

// number counts a slot from measured slot 0, as a scenario does.
func (w *World) number(s duty.Slot) int { return int(s) - int(w.first) }

// slotTimes are the moments of one slot, in the world's time.
type slotTimes struct {
	waitEnd          time.Duration // for the block
	proposalDeadline time.Duration
	deadline         time.Duration // of attestations

	// Under Gloas only.
	payloadDeadline            time.Duration
	payloadAttestationDeadline time.Duration
}

func (w *World) timesOf(s duty.Slot) slotTimes {
	start := w.Start(s)
	t := w.plan.TimesOf(w.number(s))
	return slotTimes{
		waitEnd:                    start + milliseconds(t.Wait),
		proposalDeadline:           start + milliseconds(t.ProposalDeadline),
		deadline:                   start + milliseconds(t.Deadline),
		payloadDeadline:            start + milliseconds(t.PayloadDeadline),
		payloadAttestationDeadline: start + milliseconds(t.PayloadAttestationDeadline),
	}
}

// Source returns the epoch of the source checkpoint for votes in an epoch.
func (w *World) Source(e duty.Epoch) duty.Epoch {
	for e > 0 && slices.ContainsFunc(w.noFinality, func(s span) bool { return s.holds(w.Start(w.firstSlotOf(e))) }) {
		e--
	}
	return max(e, 1) - 1
}

// Owed returns the duties that the canonical chain issued for a slot and did not withdraw before it.
func (w *World) Owed(s duty.Slot) []duty.Duty {
	if !w.owes(s) {
		return nil
	}
	var owed []duty.Duty
	if d, ok := w.proposal(s, w.Start(s)); ok {
		owed = append(owed, d)
	}
	draw := w.draw(w.shuffleOf(s, w.Start(s)))
	for v := range duty.ValidatorIndex(len(draw.places)) {
		if d := draw.attestation(v); d.Slot == s && !w.active.hasLeft(v, w.epochOf(s)) {
			owed = append(owed, d)
		}
	}
	return owed
}

// shuffleOf returns the draw that a slot's duties follow, as far as is known at a moment.
func (w *World) shuffleOf(s duty.Slot, known time.Duration) shuffle {
	sh := shuffle{epoch: w.epochOf(s), void: w.underIzar(s) && known < w.upgradeKnownAt()}
	earlierInEpoch := span{w.Start(w.firstSlotOf(sh.epoch)), w.Start(s)}
	for _, at := range w.reshuffles {
		if at <= known && earlierInEpoch.holds(at) {
			sh.reshuffles++
		}
	}
	return sh
}

func (w *World) draw(sh shuffle) draw {
	n := w.active.activated(sh.epoch)
	if d, ready := w.draws[sh]; ready && len(d.places) == n {
		return d
	}
	places := make([]uint32, n)
	for i := range places {
		places[i] = uint32(i)
	}
	w.random("attesters", uint64(sh.epoch), uint64(sh.reshuffles)).Shuffle(n, func(i, j int) {
		places[i], places[j] = places[j], places[i]
	})
	if sh.void {
		slices.Reverse(places)
	}
	return draw{w.firstSlotOf(sh.epoch), uint64(w.perEpoch), w.committeesPerSlot(sh.epoch), uint64(w.plan.CommitteeLength), places}
}

func (d draw) attestation(v duty.ValidatorIndex) duty.Duty {
	place, all := uint64(d.places[v]), d.slots*d.committees
	return duty.Duty{
		Kind: duty.KindAttestation, Slot: d.first + duty.Slot(place%d.slots), Validator: v,
		CommitteeIndex: place / d.slots % d.committees, CommitteesAtSlot: d.committees,
		CommitteeLength: max((uint64(len(d.places))-place%all+all-1)/all, d.minLength),
	}
}

// position returns a validator's place within its committee.
func (d draw) position(v duty.ValidatorIndex) int {
	return int(uint64(d.places[v]) / (d.slots * d.committees))
}

// committeesPerSlot is the specification's get_committee_count_per_slot.
func (w *World) committeesPerSlot(e duty.Epoch) uint64 {
	return min(max(uint64(w.active.activated(e))/uint64(w.perEpoch)/128, 1), 64)
}

// hasShare spreads a share of the slots evenly, so that even a short run has that share.
func (w *World) hasShare(s duty.Slot, share float64) bool {
	before := func(s duty.Slot) float64 { return math.Ceil(float64(s-w.first)*share - 1e-9) }
	return w.measured(s) && before(s+1) != before(s)
}

func (w *World) builderBidsMost(s duty.Slot) bool { return w.hasShare(s, w.plan.BuilderShare) }

// proposal returns a slot's proposal as far as is known at a moment, and whether it falls to one of our validators.
func (w *World) proposal(s duty.Slot, known time.Duration) (duty.Duty, bool) {
	n := w.active.activated(w.epochOf(s))
	if !w.hasShare(s, w.plan.ProposalShare) || n == 0 {
		return duty.Duty{}, false
	}
	if w.underIzar(s) {
		proposer, found := w.izarProposer(s, known)
		return duty.Duty{Kind: duty.KindProposal, Slot: s, Validator: proposer}, found && !w.active.hasLeft(proposer, w.epochOf(s))
	}
	proposer := duty.ValidatorIndex(w.random("proposer", uint64(s), uint64(w.shuffleOf(s, known).reshuffles)).IntN(n))
	return duty.Duty{Kind: duty.KindProposal, Slot: s, Validator: proposer}, !w.active.hasLeft(proposer, w.epochOf(s))
}

// owes reports whether anything is owed in a slot. Nodes go on asking under an unknown fork, but must get nothing.
func (w *World) owes(s duty.Slot) bool {
	return w.measured(s) && (w.plan.UnknownForkEpoch == 0 || w.epochOf(s) < firstEpoch+duty.Epoch(w.plan.UnknownForkEpoch))
}

func (w *World) measured(s duty.Slot) bool {
	return s >= w.first && s-w.first < duty.Slot(w.plan.Slots)
}

func (w *World) slotAt(t time.Duration) duty.Slot { return duty.Slot(max(t-w.Start(0), 0) / w.slot) }

func (w *World) epochOf(s duty.Slot) duty.Epoch { return duty.Epoch(s / w.perEpoch) }

func (w *World) firstSlotOf(e duty.Epoch) duty.Slot { return duty.Slot(e) * w.perEpoch }

// root makes up a root that depends on the seed, a label and some numbers, and on nothing else.
func (w *World) root(label string, numbers ...uint64) duty.Root {
	b := binary.LittleEndian.AppendUint64([]byte(label), w.plan.Seed)
	for _, n := range numbers {
		b = binary.LittleEndian.AppendUint64(b, n)
	}
	return sha256.Sum256(b)
}

func (w *World) random(label string, numbers ...uint64) *rand.Rand {
	return rand.New(rand.NewChaCha8(w.root(label, numbers...)))
}

func milliseconds(n int64) time.Duration { return time.Duration(n) * time.Millisecond }
