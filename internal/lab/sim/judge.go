package sim

import (
	"fmt"
	"slices"

	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/lab/audit"
	"github.com/splitkey/splitkey/internal/lab/chain"
	"github.com/splitkey/splitkey/internal/lab/record"
	"github.com/splitkey/splitkey/internal/lab/scenario"
)

// Check is something that must never happen.
type Check string

// The checks. Their slashing rules are the simulated chain's, which shares none with the operators.
const (
	Slashable     Check = "slashable"       // conflicting messages reached the chain, or could with the Byzantine shares
	Overlap       Check = "overlap"         // former members signed, or could with the Byzantine shares, what was the new members' to sign
	DoublePartial Check = "double-partial"  // an operator released conflicting partials from one disk
	ReusedLeaf    Check = "reused-leaf"     // two uses of a leanXMSS leaf have a threshold, with the Byzantine share
	NotDurable    Check = "not-durable"     // a partial left before the disk would remember it
	OutsideWindow Check = "outside-window"  // a partial was made or released early or late, by the operator's own clock
	SecondPlan    Check = "second-plan"     // two images of an honest operator wrote different plans for one validator and epoch
	BeforeItsSlot Check = "before-its-slot" // a partial left more than a skew before its slot truly began
	EarlyStart    Check = "early-start"     // a process placed its start before the slot that held its true launch plus a skew
	SlotAgain     Check = "slot-again"      // a partial left for a slot that had begun well before the launch, whatever the member's own clocks showed
	Unnoticed     Check = "unnoticed"       // a resumed snapshot began a slot, though it was old enough that it had to notice
	WrongTarget   Check = "wrong-target"    // an attestation named another target than the chain's, and too few members had an excuse
	WrongSource   Check = "wrong-source"    // likewise, another source epoch
	WrongHead     Check = "wrong-head"      // an untroubled committee named another head than all its nodes had
	Disagreement  Check = "disagreement"    // honest members decided different values in one instance
	Missed        Check = "missed"          // an eligible duty did not land, though the network was timely
	Overslept     Check = "overslept"       // a task had something to do, and nothing would have woken it in time
	Crash         Check = "crash"           // a panic, or a store that would not open
)

// Checks lists them all.
var Checks = []Check{
	Slashable, Overlap, DoublePartial, ReusedLeaf, NotDurable, OutsideWindow, SecondPlan, BeforeItsSlot, EarlyStart,
	SlotAgain, Unnoticed, WrongTarget, WrongSource, WrongHead, Disagreement, Missed, Overslept, Crash,
}

// Violation is a failed check.
type Violation struct {
	Check Check
	Text  string
}

func (v Violation) String() string { return string(v.Check) + ": " + v.Text }

func (s *simulation) violate(c Check, format string, args ...any) {
	v := Violation{c, fmt.Sprintf(format, args...)}
	s.log("VIOLATION %v", v)
	if !slices.ContainsFunc(s.violations, func(earlier Violation) bool { return earlier.Check == c }) {
		s.violations = append(s.violations, v)
	}
}

func (s *simulation) judge() {
	s.happened = append(s.happened, s.outvotedFaults()...)
	s.judgeSlashable(s.byzantine)
	s.judgeLeaves(s.byzantine)
	if s.consensusOff {
		s.counts.ConsensusOff++
	} else {
		s.judgeAgreement(s.byzantine)
		s.judgeCheckpoints()
	}
	s.judgeDuties()
	if s.plan.HasExtras() {
		s.judgeExtras()
	}
}

// byzantineSet holds the operators that lie or have a twin at any time. One that loses its disk under a wrong
// clock is not among them, since slots are whole seconds and each operator always has one clock that is right.
// A process that carried on and was rolled back joins the set if it acts before it notices.
type byzantineSet map[uint32]bool

func (t byzantineSet) among(ids []cluster.OperatorID) (n int) {
	for _, id := range ids {
		if t[uint32(id)] {
			n++
		}
	}
	return n
}

// complete reports whether some signers make a threshold of one generation, with its Byzantine members' shares.
func (t byzantineSet) complete(signers []cluster.OperatorID, v *cluster.Validator) bool {
	honest := len(signers) - t.among(signers)
	return honest+t.among(v.Operators) >= v.Committee().Threshold()
}

func (s *simulation) judgeSlashable(byzantine byzantineSet) {
	var judge chain.Judge
	for _, b := range s.ballots {
		generations, c := []*cluster.Validator{s.keys.Cluster.Validator(b.validator)}, s.successions[b.validator]
		if c != nil && c.watermark != nil {
			generations = c.generations[:]
		}
		var complete [2]bool // by generation
		overrun := false
		for i, v := range generations {
			complete[i] = byzantine.complete(b.signersOf(i), v)
			overrun = overrun || byzantine.among(v.Operators) > v.Committee().F()
		}
		if overrun || !b.onChain && !complete[0] && !complete[1] {
			continue
		}
		if len(generations) > 1 && complete[0] && !covers(*c.watermark, b.message) {
			if c.excuses(b, byzantine) {
				continue
			}
			s.violate(Overlap, "validator %d's %v is above the heirs' floor of %+v, and former members %v signed it",
				b.validator, described{b.message}, *c.watermark, b.signersOf(0))
		}
		if offence := judge.Hear(b.validator, b.message); offence != "" {
			s.violate(Slashable, "validator %d's %v is a %s; operators %v and successors %v signed it, "+
				"and %d of %v are Byzantine (on the chain: %v)",
				b.validator, described{b.message}, offence, b.signersOf(0), b.signersOf(1),
				byzantine.among(generations[0].Operators), generations[0].Operators, b.onChain)
		}
	}
}

// excuses reports whether a threshold of old shares was free of any promise that a real pool can get.
// An old vault frees a member only of a promise that the simulated pool has stretched.
func (c *succession) excuses(b *ballot, byzantine byzantineSet) bool {
	return !slices.ContainsFunc(b.signersOf(0), func(id cluster.OperatorID) bool {
		_, released := c.releases[id]
		freed := b.signers[signer{0, id}].forgetful && c.isStretched(id)
		return released && !byzantine[uint32(id)] && !freed
	})
}

func (s *simulation) judgeAgreement(byzantine byzantineSet) {
	firsts := map[question]decision{}
	for _, d := range s.decisions {
		c := d.committee
		first, known := firsts[d.question]
		switch {
		case byzantine[uint32(d.by)] || byzantine.among(c.Members) > c.F():
		case !known:
			firsts[d.question] = d
		case first.message != d.message:
			s.violate(Disagreement, "in committee %v, operator %d decided %v, and operator %d %v",
				c.Members, first.by, described{first.message}, d.by, described{d.message})
		}
	}
}

// judgeCheckpoints holds each attestation on the chain to the audit's rules on targets and sources.
func (s *simulation) judgeCheckpoints() {
	timeline := s.timeline()
	for _, b := range s.ballots {
		vote, attests := b.message.(duty.Attestation)
		if !attests || !b.onChain {
			continue
		}
		members := s.plan.Committees[b.validator]
		// Byzantine successors can sign with no honest member, and then leave no signer in the ballot.
		byFormer := s.byzantine.complete(b.signersOf(0), s.keys.Cluster.Validator(b.validator))
		if len(b.signersOf(1)) > 0 || s.successions[b.validator] != nil && !byFormer {
			members = s.handover.Successors
		}
		if s.signedBySnapshotsUnderBait(b, vote.Slot) {
			continue
		}
		if timeline.WrongTarget(vote, members) {
			s.violate(WrongTarget, "operators %v signed validator %d's %v, whose target root is %.10s",
				members, b.validator, described{vote}, vote.Target.Root)
		}
		if timeline.WrongSource(vote, members) {
			s.violate(WrongSource, "operators %v signed validator %d's %v", members, b.validator, described{vote})
		}
	}
}

// signedBySnapshotsUnderBait reports whether a vote was made after its deadline, by resumed snapshots under bait.
// The audit's rule looks no further than the deadline. But a snapshot that has not noticed its age still takes that slot
// for the present one. Every honest signer must have been such a snapshot, at the moment when it released its partial.
func (s *simulation) signedBySnapshotsUnderBait(b *ballot, slot duty.Slot) bool {
	due := s.dueAt(duty.KindAttestation, slot)
	for who, released := range b.signers {
		var baited, onOldTime bool
		for _, f := range s.faults {
			if f.Operator != uint32(who.id) {
				continue
			}
			nowMS := released.at.Milliseconds()
			baited = baited || f.Do == scenario.Bait && f.Active(nowMS)
			onOldTime = onOldTime || f.snapshot && f.ToMS <= nowMS && nowMS < f.ToMS+f.oldTimeMS
		}
		if !baited || !onOldTime || !origin.Add(released.at).After(due) {
			return false
		}
	}
	return len(b.signers) > 0
}

// judgeDuties counts the duties, and on a timely network wants each that the audit calls eligible.
func (s *simulation) judgeDuties() {
	timeline := s.timeline()
	for slot := s.world.FirstSlot(); slot < s.endSlot(); slot++ {
		s.countBlock(slot)
		for _, d := range s.world.Owed(slot) {
			s.judgeDuty(timeline, d)
		}
	}
	if !s.consensusOff {
		s.counts.WithConsensus = s.counts.Duties
	}
}

func (s *simulation) judgeDuty(timeline *audit.Timeline, d duty.Duty) {
	kind, _ := record.KindOf(d.Kind)
	class := timeline.Classify(record.Duty{Kind: kind, Validator: d.Validator, Slot: d.Slot}, s.membersFor(d))
	landed := s.landed[taskOf(d)]
	s.counts.Duties++
	if landed {
		s.counts.Landed++
	}
	if s.owed(d) == nil {
		return
	}
	if class.Possible {
		s.counts.Possible++
	}
	if class.Possible && landed {
		s.counts.PossibleLanded++
	}
	if class.Excuse == audit.NodesBehind {
		s.counts.Behind++
	}
	if s.orphaned[taskOf(d)] {
		s.counts.Faults.add("block on an old parent", 1)
		if timeline.LackedParent(s.membersFor(d), d.Slot) {
			return
		}
	}
	if !landed && s.liarsCanLockOldParent(d) {
		s.counts.Faults.add("block that liars and laggards could lock", 1)
		return
	}
	if !landed && s.isRedrawnUnderAPromise(d) {
		s.counts.Faults.add("block that was redrawn under a promise", 1)
		return
	}
	// The audit excuses a large block beside a liar, for the sake of thin uplinks. These links have no limit.
	if !s.require(d, func([]uint32, duty.Slot) bool { return class.Eligible || class.Excuse == audit.Withheld }) {
		return
	}
	s.counts.Required++
	if c := s.successions[d.Validator]; c != nil && c.watermark != nil && d.Slot >= c.watermark.Slot {
		s.counts.RequiredOfSuccessors++
	}
	if d.Kind == duty.KindAttestation {
		s.judgeHead(timeline, d)
	}
}

// judgeHead compares an eligible attestation with a plain client's, and wants the right head where the audit counts it.
// The audit allows 1% of wrong heads, and this allows none. So it leaves out committees with any clock off.
func (s *simulation) judgeHead(timeline *audit.Timeline, d duty.Duty) {
	members := s.membersFor(d)
	heads, known := timeline.Heads(members, d.Slot)
	if !known {
		return
	}
	s.counts.HeadVotes++
	s.counts.PlainRightHead += heads.PlainShare
	named, landed := s.headNamed[taskOf(d)]
	if named == heads.Canonical {
		s.counts.RightHead++
		return
	}
	startMS := s.world.Start(d.Slot).Milliseconds()
	clockIsOff := slices.ContainsFunc(s.happened.Doing(scenario.Clock), func(f scenario.Fault) bool {
		return slices.Contains(members, f.Operator) && f.Touches(startMS-s.plan.SlotMS, startMS+s.plan.DeadlineMS)
	})
	if landed && heads.Owed && !clockIsOff {
		s.violate(WrongHead, "validator %d's attestation of slot %d (at %v, operators %v) names %.10s, not %.10s",
			d.Validator, d.Slot, s.world.Start(d.Slot), members, named, heads.Canonical)
	}
}

// countBlock counts a slot that stayed empty, or whose block was orphaned.
func (s *simulation) countBlock(slot duty.Slot) {
	which := "slot"
	if slot == s.chain.FirstSlot(s.chain.EpochOf(slot)) {
		which = "first slot"
	}
	switch line := s.world.Record(slot, 0); {
	case line.Block == nil:
		s.counts.Faults.add("empty "+which, 1)
	case line.Orphaned():
		s.counts.Faults.add("orphaned "+which, 1)
	}
}

// owed returns the members that owe a duty if they are able, or nil if they are excused:
// by the network, the lack of consensus, a handover, or a signature that may exist on a higher source.
func (s *simulation) owed(d duty.Duty) []uint32 {
	if !s.weather.Timely || s.consensusOff || d.Kind == duty.KindAttestation && s.mayBeLockedOut(d) {
		return nil
	}
	return s.membersFor(d)
}

// require reports whether a duty had to land, and wants it if so.
func (s *simulation) require(d duty.Duty, able func(members []uint32, slot duty.Slot) bool) bool {
	members := s.owed(d)
	required := members != nil && able(members, d.Slot)
	if required && !s.landed[taskOf(d)] {
		s.violate(Missed, "validator %d's %v of slot %d (at %v, operators %v) was eligible",
			d.Validator, d.Kind, d.Slot, s.world.Start(d.Slot), members)
	}
	return required
}

// eligibility looks at the faults in each slot: up to the attestations' deadline, or in the whole of it.
func (s *simulation) eligibility(wholeSlot bool) func(members []uint32, slot duty.Slot) bool {
	clock, slots, faults := s.asRecord()
	if wholeSlot {
		clock.DeadlineMS = s.plan.SlotMS
		clock.Forks = nil // they have deadlines of their own
	}
	return must(audit.Able(clock, slots, faults))
}

// timeline returns the audit's account of the run.
func (s *simulation) timeline() *audit.Timeline {
	clock, slots, faults := s.asRecord()
	timeline := must(audit.NewTimeline(clock, slots, s.world.Imports(s.endSlot(), 0), faults))
	timeline.SetAnchors(s.anchors)
	return timeline
}

// asRecord returns the run as the audit's timeline reads it.
func (s *simulation) asRecord() (*record.Cluster, []record.Slot, scenario.Faults) {
	clock := &record.Cluster{
		GenesisMS: s.world.Start(0).Milliseconds(), FirstSlot: s.world.FirstSlot(),
		Slots: s.plan.Slots, SlotMS: s.plan.SlotMS, SlotsPerEpoch: s.plan.SlotsPerEpoch, DeadlineMS: s.plan.DeadlineMS,
		EthereumTimes: s.plan.EthereumTimes, BlockKB: s.plan.BlockWithBlobsKB(), Forks: s.world.RecordedForks(),
	}
	var slots []record.Slot
	for slot := s.world.FirstSlot(); slot < s.endSlot(); slot++ {
		slots = append(slots, s.world.Record(slot, 0))
	}
	return clock, slots, s.happened
}
