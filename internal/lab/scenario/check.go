package scenario

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
)

// These bounds are far beyond any run. They keep a slip of the pen from overflowing or exhausting memory.
const (
	maxValidators = 10_000_000
	maxOperators  = 100_000
	maxSlots      = 1_000_000
	maxSlotMS     = 3_600_000
	maxMS         = 1_000_000_000_000
	maxBlockKB    = 10_240 // the most that Ethereum gossips
	maxSkew       = 1000
	maxWeight     = 1e12
	maxFaults     = 1_000_000

	leastUplinkMbit = 0.001
	maxUplinkMbit   = 1_000_000
)

func (s *Scenario) check() error {
	err := cmp.Or(
		within("validators", s.Validators, 1, maxValidators),
		within("operators", s.Operators, 4, maxOperators),
		s.checkCommitteeSizes(),
		within("operator_skew", s.OperatorSkew, 0, maxSkew),
		within("committees", s.OperatorSets, 0, maxValidators),
		within("committee_skew", s.CommitteeSkew, 0, maxSkew),
		within("slots", s.Slots, 1, maxSlots),
		within("slot_ms", s.SlotMS, 1, maxSlotMS),
		within("slots_per_epoch", s.SlotsPerEpoch, 1, maxSlots),
		s.checkDeadline(),
		s.checkBlockRange("block_ms", &s.BlockMS),
		s.checkBlockRange("first_block_ms", s.FirstBlockMS),
		within("import_spread_ms (at most an eighth of slot_ms)", s.ImportSpreadMS, 0, s.SlotMS/8),
		within("empty_share", s.EmptyShare, 0, 1),
		within("tpm_share", s.TPMShare, 0, 1),
		within("proposal_share", s.ProposalShare, 0, 1),
		within("block_kb", s.BlockKB, 0, maxBlockKB),
		within("build_ms", s.BuildMS, 0, maxSlotMS),
		s.checkDialects(),
		s.checkJoiners(),
		s.Network.check(),
		s.checkExtras(),
	)
	if err != nil {
		return err
	}
	for i, e := range s.Events {
		if err := cmp.Or(e.checkDetails(), e.checkOnly(), s.checkTimes(e), s.checkWho(e), s.checkGrey(e)); err != nil {
			return fmt.Errorf("event %d: %w", i+1, err)
		}
	}
	return nil
}

// checkJoiners refuses what depends on the scenario's own committees, since with joiners the pool chooses those.
func (s *Scenario) checkJoiners() error {
	needsCommittees := func(e Event) bool { return e.Who != nil && (e.Who.Tolerated || e.Who.Busiest != nil) }
	if s.Joiners > 0 && (s.OperatorSkew > 0 || s.OperatorSets > 0 || slices.ContainsFunc(s.Events, needsCommittees)) {
		return errors.New("with joiners the pool chooses the committees: remove operator_skew, committees, " +
			"and events for the tolerated or the busiest")
	}
	return within("joiners", s.Joiners, 0, max(s.Operators-4, 0))
}

func (s *Scenario) checkDeadline() error {
	if s.EthereumTimes && s.SlotMS%1000 != 0 {
		return fmt.Errorf("slot_ms is %d: with ethereum_times, make it whole seconds, such as 12000", s.SlotMS)
	}
	return within("deadline_ms (at most slot_ms)", s.DeadlineMS, 1, s.SlotMS)
}

// checkBlockRange checks the earliest and the latest moment at which blocks come, if they are given.
func (s *Scenario) checkBlockRange(key string, moments *[2]int64) error {
	if moments == nil {
		return nil
	}
	limit, limitName := s.WaitMS(), "deadline_ms / 2"
	if s.EthereumTimes {
		limit = s.SlotMS / 2
		limitName = "half of slot_ms"
	}
	return cmp.Or(
		within(fmt.Sprintf("the end of %s (at most %s)", key, limitName), moments[1], 0, limit),
		within("the start of "+key, moments[0], 0, moments[1]),
	)
}

func (s *Scenario) checkCommitteeSizes() error {
	total := 0.0
	for _, size := range slices.Sorted(maps.Keys(s.CommitteeSizes)) {
		weight := s.CommitteeSizes[size]
		if !slices.Contains([]int{4, 7, 10, 13}, size) {
			return fmt.Errorf("committee_sizes has the size %d: use 4, 7, 10 or 13", size)
		}
		if err := within("a weight in committee_sizes", weight, 0, maxWeight); err != nil {
			return err
		}
		if weight > 0 && size > s.Operators {
			return fmt.Errorf("%d operators cannot fill a committee of %d: raise operators, or set committee_sizes: {4: 1}", s.Operators, size)
		}
		total += weight
	}
	if total == 0 {
		return errors.New("committee_sizes needs a size with a weight above 0, such as {4: 1}")
	}
	return nil
}

func (s *Scenario) checkDialects() error {
	if len(s.Dialects) == 0 {
		return errors.New("dialects is empty: give at least one, such as [distance, zero]")
	}
	for _, dialect := range s.Dialects {
		if err := oneOf("an entry of dialects", dialect, dialects); err != nil {
			return err
		}
	}
	return nil
}

func (n Network) check() error {
	ragged := func(row []float64) bool { return len(row) != len(n.RTTMS) }
	if len(n.RTTMS) == 0 || slices.ContainsFunc(n.RTTMS, ragged) {
		return errors.New("rtt_ms needs one row and one column for each region, such as [[10, 90], [90, 10]]")
	}
	for _, rtt := range slices.Concat(n.RTTMS...) {
		if err := within("a round trip in rtt_ms", rtt, 0, maxSlotMS); err != nil {
			return err
		}
	}
	if n.UplinkMbit != 0 {
		if err := within("uplink_mbit (0 for no limit)", n.UplinkMbit, leastUplinkMbit, maxUplinkMbit); err != nil {
			return err
		}
	}
	return cmp.Or(within("jitter_ms", n.JitterMS, 0, maxSlotMS), within("loss_percent", n.LossPercent, 0, 100))
}

func (s *Scenario) checkTimes(e Event) error {
	if e.Do == NAT && (e.At != 0 || e.For != nil || e.Every != nil) {
		return errors.New("nat lasts the whole run: give it `at: 0`, and neither for nor every")
	}
	if err := within("at", e.At, 0, maxSlots); err != nil { // one past the last slot never happens
		return err
	}
	return cmp.Or(
		withinIfGiven("for", e.For, 0, maxSlots),
		withinIfGiven("every", e.Every, 1/float64(s.SlotMS), maxSlots),
	)
}

func (s *Scenario) checkWho(e Event) error {
	w := e.Who
	if actions[e.Do].wholeChain {
		if w != nil {
			return fmt.Errorf("%s happens to the whole chain: remove the key \"who\"", e.Do)
		}
		return nil
	}
	if w == nil || !exactlyOne(len(w.IDs) > 0, w.Count != nil, w.Share != nil, w.Busiest != nil, w.Region != nil, w.All, w.Tolerated) {
		return errors.New("who must be one of {ids: [3, 9]}, {count: 30}, {share: 0.1}, {busiest: 3}, {region: 1}, all or tolerated")
	}
	return s.checkPick("who", w)
}

func (s *Scenario) checkPick(key string, w *Who) error {
	for i, id := range w.IDs {
		if err := within("an id in "+key, int(id), 1, s.Operators); err != nil {
			return err
		}
		if slices.Contains(w.IDs[:i], id) {
			return fmt.Errorf("%s has the id %d twice: remove one", key, id)
		}
	}
	return cmp.Or(
		withinIfGiven("count", w.Count, 0, s.Operators),
		withinIfGiven("share", w.Share, 0, 1),
		withinIfGiven("busiest", w.Busiest, 0, s.Operators),
		withinIfGiven("region", w.Region, 0, len(s.Network.RTTMS)-1),
	)
}

func (e Event) checkOnly() error {
	switch {
	case e.Only == "":
		return nil
	case e.Only == OnlyWorker && e.Do == Kill && e.Disk != DiskIntact:
		return errors.New("`only: worker` goes only with `disk: intact`: remove one of the two keys")
	case e.Only == OnlyWorker && (e.Move || e.Graceful):
		return errors.New("move and graceful end the keeper too: remove `only: worker`")
	}
	return oneOf("only", e.Only, []string{OnlyWorker})
}

func (e Event) checkDetails() error {
	switch e.Do {
	case Kill:
		if e.Disk == DiskStale {
			return within("stale_slots", e.StaleSlots, 0.001, maxSlots)
		}
		if e.StaleSlots != 0 {
			return errors.New("stale_slots goes only with `disk: stale`: add that, or remove it")
		}
		return oneOf("disk", e.Disk, disks)
	case Isolate:
		return oneOf("direction", e.Direction, directions)
	case Slow, SlowDisk:
		return within("delay_ms", e.DelayMS, 1, maxMS)
	case Clock:
		return within("the size of offset_ms", max(e.OffsetMS, -e.OffsetMS), 1, maxMS)
	case Lie:
		return oneOf("how", e.How, append(slices.Clone(Lies), LieRepeatPackets, LieWrongTarget, LieTakeFees, LieFalseWords))
	case LateBlock, LateGossip:
		return within("lag_ms", e.LagMS, 1, maxMS)
	case Pin:
		return within("cores", e.Cores, 1, 4096)
	case Bait:
		return oneOf("with", e.With, baits)
	}
	if !e.Do.Known() {
		return fmt.Errorf("do is %q: make it one of %s", e.Do, names(actions))
	}
	return nil
}

// within is written so that NaN fails.
func within[T int | int64 | float64](what string, value, least, most T) error {
	if value >= least && value <= most {
		return nil
	}
	return fmt.Errorf("%s is %v: make it from %v to %v", what, value, least, most)
}

func withinIfGiven[T int | float64](what string, value *T, least, most T) error {
	if value == nil {
		return nil
	}
	return within(what, *value, least, most)
}

func oneOf(key, value string, allowed []string) error {
	if slices.Contains(allowed, value) {
		return nil
	}
	return fmt.Errorf("%s is %q: make it one of %s", key, value, strings.Join(allowed, ", "))
}

func exactlyOne(set ...bool) bool {
	first := slices.Index(set, true)
	return first >= 0 && !slices.Contains(set[first+1:], true)
}
