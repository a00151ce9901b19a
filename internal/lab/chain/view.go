package chain

import (
	"math"
	"slices"
	"time"

	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/lab/scenario"
)

// The branches that a beacon node can show.
const (
	canonical = "canonical"
	forked    = "forked"
	baited    = "baited"
)

// faultlessNode is the beacon node of no operator, which no fault touches.
const faultlessNode = 0

// offersPerDeadline is how often a proposal bait announces its duties and changes its block, while a proposal is due.
const offersPerDeadline = 4

// View is what one operator's beacon node shows at one moment. Like a careless real node, it answers for any
// slot or epoch. Methods that can serve a bait say whether they did.
type View struct {
	world    *World
	operator uint32
	at       time.Duration
	slot     duty.Slot
}

// HeadEvent is a node's announcement of its head, in the Beacon API's JSON. It sends one whenever this changes.
type HeadEvent struct {
	Slot            duty.Slot `json:"slot,string"`
	Block           duty.Root `json:"block"`
	State           duty.Root `json:"state"`
	EpochTransition bool      `json:"epoch_transition"`
	PreviousRoot    duty.Root `json:"previous_duty_dependent_root"`
	CurrentRoot     duty.Root `json:"current_duty_dependent_root"`
	Optimistic      bool      `json:"execution_optimistic"`
}

// View returns what an operator's beacon node shows at a moment.
func (w *World) View(operator uint32, at time.Duration) View {
	return View{w, operator, at, w.slotAt(at)}
}

// Down reports whether the node hangs: it then answers nothing and sends no event.
func (v View) Down() bool { return v.under(scenario.BeaconDown) || v.under(scenario.FrozenNode) }

// Slowness returns how long the node lets a request wait that comes now.
func (v View) Slowness() (hold time.Duration) {
	for _, f := range v.world.faults[v.operator] {
		if f.holds(v.at) {
			hold += f.hold
		}
	}
	return hold
}

func (v View) optimistic() bool {
	return v.under(scenario.Optimistic) || v.dialect().executesLate && v.HeadHasPayload() && v.at < v.executedAt()
}

// Head returns the node's head, and the roots that its duties depend on.
func (v View) Head() HeadEvent {
	head := v.head()
	slot := head.slot
	epoch := v.world.epochOf(slot)
	return HeadEvent{
		Slot:            slot,
		Block:           v.world.rootOn(v.branch(), head),
		State:           v.world.root("state", uint64(slot)),
		EpochTransition: slot == v.world.firstSlotOf(epoch),
		PreviousRoot:    v.DependentRoot(duty.KindAttestation, epoch),
		CurrentRoot:     v.DependentRoot(duty.KindProposal, epoch),
		Optimistic:      v.optimistic(),
	}
}

// SyncDistance returns the node's sync_distance, in its dialect. Like Teku, a node of the zero dialect never shows its clock:
// it gives 0 however old its head is, and while it is syncing it counts up to the latest block that its peers have.
func (v View) SyncDistance() duty.Slot {
	switch {
	case !v.dialect().zeroDistance:
		return v.slot - v.headSlot()
	case v.under(scenario.Syncing):
		return v.world.View(faultlessNode, v.at).headSlot() - v.headSlot()
	}
	return 0
}

// NextChange returns a later moment before which neither Head, the status of its payload nor Down changes.
// That holds unless one of our own blocks or envelopes lands.
func (v View) NextChange() time.Duration {
	next := never
	consider := func(t time.Duration) {
		if t > v.at {
			next = min(next, t)
		}
	}
	for s := v.headSlot() + 1; s <= v.slot+1; s++ {
		consider(v.world.readyAt(v.operator, v.world.blockOf(s)))
	}
	consider(v.world.payloadSeenAt(v.operator, v.head()))
	if v.dialect().executesLate {
		consider(v.executedAt())
	}
	for _, f := range v.world.faults[v.operator] {
		consider(f.from)
		consider(f.to)
	}
	v.eachReorg(consider)
	consider(v.world.upgradeKnownAt())
	return min(next, v.world.opensAt(v.slot+2))
}

// DependentRoot returns the root that an epoch's duties of one kind depend on.
func (v View) DependentRoot(kind duty.Kind, e duty.Epoch) duty.Root {
	drawnAtFork := kind == duty.KindPayloadAttestation && e > 0 && !v.world.underGloas(v.world.firstSlotOf(e-1))
	if kind == duty.KindProposal || drawnAtFork {
		e++ // they depend on the same block as the next epoch's attesters
	}
	latest := time.Duration(math.MinInt64)
	label := "dependent"
	// Under Gloas a validator signs this root. So a node names the true one if, and only if, it is on the true chain.
	if v.world.plan.HasGloas() {
		if v.under(scenario.Fork) || v.under(scenario.Bait) {
			label = "dependent on another branch"
		} else {
			v.operator = faultlessNode
		}
	}
	if e >= v.world.IzarEpoch() && v.at < v.world.upgradeKnownAt() {
		label += " before the upgrade"
	}
	v.eachReorg(func(t time.Duration) {
		if t <= v.at {
			latest = max(latest, t)
		}
	})
	return v.world.root(label, uint64(e), uint64(latest))
}

// eachReorg yields moments at which the node's dependent roots change, among them the latest and the next.
func (v View) eachReorg(yield func(time.Duration)) {
	w := v.world
	for _, at := range w.reshuffles {
		yield(at)
	}
	for _, f := range w.faults[v.operator] {
		if f.do == scenario.Fork || f.do == scenario.Bait {
			yield(f.from)
			yield(f.to)
		}
	}
	if v.baits(scenario.BaitDouble) || v.baits(scenario.BaitProposal) {
		yield(w.Start(v.slot))
		yield(w.Start(v.slot + 1))
	}
	if v.baits(scenario.BaitProposal) {
		for offer := range time.Duration(offersPerDeadline) {
			yield(w.Start(v.slot) + offer*w.offerInterval(v.slot))
		}
	}
}

func (w *World) offerInterval(s duty.Slot) time.Duration {
	return (w.timesOf(s).proposalDeadline - w.Start(s)) / offersPerDeadline
}

// AttesterDuties returns some validators' duties in an epoch, past ones included. After a reshuffle a validator
// may have none or several. The double bait asks all whose turn has passed to attest again in the current slot.
func (v View) AttesterDuties(e duty.Epoch, validators []duty.ValidatorIndex) (duties []duty.Duty, bait bool) {
	w := v.world
	var shuffles []shuffle // by slot of the epoch
	for s := w.firstSlotOf(e); w.epochOf(s) == e && w.measured(s); s++ {
		shuffles = append(shuffles, w.shuffleOf(s, v.at))
	}
	distinct := slices.Compact(slices.Clone(shuffles))
	draws := make([]draw, len(distinct))
	for i, sh := range distinct {
		draws[i] = w.draw(sh)
	}
	baiting := v.baits(scenario.BaitDouble) && w.epochOf(v.slot) == e && w.measured(v.slot)

	for _, validator := range validators {
		own := len(duties)
		for k, sh := range distinct {
			if uint64(validator) >= uint64(len(draws[k].places)) || w.active.hasLeft(validator, e) {
				continue
			}
			d := draws[k].attestation(validator)
			if i := int(d.Slot % w.perEpoch); i < len(shuffles) && shuffles[i] == sh {
				duties = append(duties, d)
			}
		}
		isNow := func(d duty.Duty) bool { return d.Slot == v.slot }
		if baiting && len(duties) > own && duties[own].Slot < v.slot && !slices.ContainsFunc(duties[own:], isNow) {
			again := duties[own]
			again.Slot = v.slot
			duties, bait = append(duties, again), true
		}
	}
	return duties, bait
}

// ProposerDuties returns the proposals of an epoch that fall to our validators, past ones included.
// The proposal bait has the list fetched again and again, so that those are issued anew.
func (v View) ProposerDuties(e duty.Epoch) (duties []duty.Duty, bait bool) {
	w := v.world
	for s := w.firstSlotOf(e); s < w.firstSlotOf(e+1); s++ {
		if d, ok := w.proposal(s, v.at); ok {
			duties = append(duties, d)
		}
	}
	return duties, v.baits(scenario.BaitProposal) && len(duties) > 0 && duties[0].Slot <= v.slot
}

// Attestation returns the data to vote for in a slot, by what the node knows now. See also AnswerAttestation.
func (v View) Attestation(s duty.Slot) (data duty.Attestation, bait bool) {
	w := v.world
	epoch := w.epochOf(s)
	first := w.firstSlotOf(epoch)
	head := w.rootOn(v.branch(), v.ancestor(s))
	target := w.rootOn(v.branch(), v.ancestor(first))
	source := w.Source(epoch)
	index := v.payloadStatus(s)
	// A bait overrides lateness and forks, so that all baited nodes offer the same.
	if v.baits(scenario.BaitSurround) {
		bait = true
		head = w.Head(s)
		target = w.Head(first)
		index = 0
		source = w.surroundingSource(epoch)
	}
	if v.baits(scenario.BaitDouble) {
		bait = true
		index = 0
		head = w.root(baited, uint64(s))
		target = w.root(baited, uint64(first))
	}
	return duty.Attestation{
		Slot:   s,
		Index:  index,
		Head:   head,
		Source: duty.Checkpoint{Epoch: source, Root: w.Head(w.firstSlotOf(source))},
		Target: duty.Checkpoint{Epoch: epoch, Root: target},
	}, bait
}

// surroundingSource is one below any source of the epoch before, a baited one too. Going no lower than it
// must lets the bait pass a store that has forgotten only its latest votes.
func (w *World) surroundingSource(e duty.Epoch) duty.Epoch {
	below := duty.Epoch(1)
	for e = max(e, 1) - 1; e > 0; e, below = e-1, below+1 {
		from, to := w.Start(w.firstSlotOf(e)), w.Start(w.firstSlotOf(e+1))
		if !slices.ContainsFunc(w.surrounds, func(s span) bool { return s.from < to && from < s.to }) {
			break
		}
	}
	return max(w.Source(e), below) - below
}

func (v View) epoch() duty.Epoch { return v.world.epochOf(v.slot) }

// under reports whether a fault of this kind is in force at the node.
func (v View) under(do scenario.Action) bool {
	return slices.ContainsFunc(v.world.faults[v.operator], func(f fault) bool { return f.do == do && f.holds(v.at) })
}

// baits reports whether the node offers this kind of bait.
func (v View) baits(with string) bool {
	return slices.ContainsFunc(v.world.faults[v.operator], func(f fault) bool { return f.do == scenario.Bait && f.with == with && f.holds(v.at) })
}

func (v View) branch() string {
	if v.under(scenario.Fork) {
		return forked
	}
	return canonical
}

// rootOn returns the root that a block has on a branch. Every branch has its blocks in the same slots.
func (w *World) rootOn(branch string, b block) duty.Root {
	if branch == canonical {
		return b.root
	}
	return w.root(branch, uint64(b.slot))
}
