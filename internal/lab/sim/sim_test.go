package sim

import (
	"bytes"
	"runtime"
	"testing"

	"github.com/splitkey/splitkey/internal/lab/tier"
)

// runSeeds runs count seeds, each a stride after the last, and fails the test for each violation.
func runSeeds(t *testing.T, first, count, stride uint64) (total Counts) {
	t.Helper()
	for seed := first; seed < first+count*stride; seed += stride {
		result := Run(seed, nil)
		total.Add(result.Counts)
		reportViolations(t, result)
	}
	return total
}

func reportViolations(t *testing.T, result Result) {
	t.Helper()
	for _, v := range result.Violations {
		t.Errorf("seed %d: %v\nreplay: bin/devnet soak --from %[1]d --trace", result.Seed, v)
	}
}

func TestPromisesHold(t *testing.T) {
	const seeds = 36
	var total Counts
	for result := range Soak(t.Context(), From(1), seeds, min(runtime.GOMAXPROCS(0), 4)) {
		total.Add(result.Counts)
		reportViolations(t, result)
	}
	t.Logf("\n%v", total)
	if total.Seeds != seeds || total.ConsensusOff == 0 || total.Required == 0 || total.Baits == 0 ||
		len(total.Faults) < 15 || len(total.Lies) < 5 || len(total.Refusals) < 2 {
		t.Error("these seeds test too little")
	}
}

func TestPromisesHoldWithEveryDuty(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	total := runSeeds(t, firstBusySeed, 4, 2)
	for _, kind := range []string{"sync message", "aggregate", "contribution", "registration"} {
		if total.Extras[kind+" required"] == 0 {
			t.Errorf("no %s had to land:\n%v", kind, total)
		}
	}
}

func TestPromisesHoldThroughHandovers(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	total := runSeeds(t, firstHandoverSeed+1, 16, 4)
	if total.RequiredOfSuccessors == 0 || total.Faults["old vault"] == 0 || len(total.Lies) == 0 {
		t.Errorf("these seeds test too little:\n%v", total)
	}
}

func TestPromisesHoldUnderWrongClocks(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	total := runSeeds(t, firstClockSeed, 16, 1)
	for _, fault := range []string{"one node's clock", "one node's beacon_down", "clock", "resumed snapshot with its old time"} {
		if total.Faults[fault] == 0 {
			t.Errorf("these seeds have no %s:\n%v", fault, total)
		}
	}
}

func TestPromisesHoldWhenARestoredMembersClocksAreAllBehind(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	if total := runSeeds(t, firstBehindSeed, 12, 1); total.Faults["clock"] == 0 || total.Baits == 0 || total.Required == 0 {
		t.Errorf("these seeds test too little:\n%v", total)
	}
}

func TestPromisesHoldWhateverIsRestored(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	total := runSeeds(t, firstRestoreSeed, 16, 1)
	for _, fault := range []string{"kill stale", "resumed snapshot", "bait redraw", "bait surround", "reshuffle", "no_finality"} {
		if total.Faults[fault] == 0 {
			t.Errorf("these seeds have no %s:\n%v", fault, total)
		}
	}
}

func TestPromisesHoldWhenNodesNameAHigherSourceWithoutFinality(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	total := runSeeds(t, firstFinalitySeed, 2, 1)
	for _, fault := range []string{"bait higher", "no_finality", "kill stale", "vouch"} {
		if total.Faults[fault] == 0 {
			t.Errorf("these seeds have no %s:\n%v", fault, total)
		}
	}
	if total.Required == 0 || total.Lies["false_history"] == 0 {
		t.Errorf("these seeds test too little:\n%v", total)
	}
}

func TestPromisesHoldBesideForksAndEmptySlots(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	total := runSeeds(t, firstTargetSeed+10, 8, 1)
	for _, fault := range []string{"fork", "late_block", "clock", "empty first slot"} {
		if total.Faults[fault] == 0 {
			t.Errorf("these seeds have no %s:\n%v", fault, total)
		}
	}
	if total.Required == 0 || total.Lies["wrong_target"] == 0 {
		t.Errorf("these seeds test too little:\n%v", total)
	}
}

func TestPromisesHoldWithEthereumsTimes(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	total := runSeeds(t, firstEthereumSeed, 10, 1)
	for _, fault := range []string{"orphaned first slot", "empty first slot", "kill stale", "clock", "no_finality"} {
		if total.Faults[fault] == 0 {
			t.Errorf("these seeds have no %s:\n%v", fault, total)
		}
	}
	if total.RightHead == 0 || total.Behind == 0 {
		t.Errorf("these seeds test too little:\n%v", total)
	}
}

func TestPromisesHoldAcrossTheGloasFork(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	total := runSeeds(t, firstGloasSeed, 6, 1)
	for _, kind := range []string{"payload attestation", "proposer preferences", "envelope"} {
		if total.Extras[kind+" required"] == 0 {
			t.Errorf("no %s had to land:\n%v", kind, total)
		}
	}
}

func TestPromisesHoldAcrossTheHezeFork(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	runSeeds(t, firstHezeSeed, 2, 1)
}

func TestPromisesHoldUnderIzar(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	total := runSeeds(t, firstIzarSeed, 4, 1)
	if total.Required == 0 || total.Extras["leaf partials"] == 0 {
		t.Errorf("these seeds test too little:\n%v", total)
	}
}

func TestPromisesHoldWhenKeepersProveStarts(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	total := runSeeds(t, firstKeeperSeed, 8, 1)
	for _, fault := range []string{"proven start", "start after an absence", "start with no proof", "kill stale"} {
		if total.Faults[fault] == 0 {
			t.Errorf("these seeds have no %s:\n%v", fault, total)
		}
	}
}

func TestPromisesHoldUnderGreyFaults(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	total := runSeeds(t, firstGreySeed, 10, 1)
	for _, fault := range []string{"cut", "flap", "slow_node", "frozen_node", "late_block"} {
		if total.Faults[fault] == 0 || total.Required == 0 {
			t.Errorf("these seeds have no %s, or no duty that had to land:\n%v", fault, total)
		}
	}
}

// In these seeds a member whose clock was far ahead once asked a caching node too early. The node kept that answer.
func TestAWrongClockDoesNotSpoilACachingNode(t *testing.T) {
	t.Parallel()
	for _, seed := range []uint64{128, 138, 472} {
		runSeeds(t, firstEthereumSeed+seed, 1, 1)
	}
}

func TestTheRangesTakeTurns(t *testing.T) {
	seed := EveryRange(rangeLength - 1)
	for i, first := range []uint64{
		0, firstBusySeed, firstHandoverSeed, firstClockSeed, firstRestoreSeed, firstTargetSeed, firstEthereumSeed,
		firstFinalitySeed, firstUptimeSeed, firstGloasSeed, firstBodySeed, firstHezeSeed, firstIzarSeed, firstKeeperSeed,
		firstGreySeed,
	} {
		if last, wrapped := seed(uint64(i)), seed(uint64(i)+ranges); last != first+rangeLength-1 || wrapped != first {
			t.Errorf("the range from %d gets seeds %d and %d, not its last and then its first", first, last, wrapped)
		}
	}
}

func TestOneSeedGivesOneTrace(t *testing.T) {
	tier.Slow(t)
	var last []byte
	for _, seed := range []uint64{
		0, 1, 2, 3, firstBusySeed + 2, firstHandoverSeed + 1, firstClockSeed + 1, firstRestoreSeed + 1,
		firstTargetSeed + 1, firstEthereumSeed + 1, firstIzarSeed + 1, firstKeeperSeed + 1,
	} {
		var first, second bytes.Buffer
		Run(seed, &first)
		Run(seed, &second)
		if !bytes.Equal(first.Bytes(), second.Bytes()) {
			t.Errorf("seed %d gave two different traces", seed)
		}
		if first.Len() < 10_000 || bytes.Equal(first.Bytes(), last) {
			t.Errorf("seed %d's trace is nearly empty, or the same as another's", seed)
		}
		last = first.Bytes()
	}
}

// Each of these seeds once lost an eligible duty: to a clock that stepped back over a slot's start, to a step that was
// noticed only in the next epoch, or to a list of attesters that no head had checked.
func TestSeedsThatOnceFailed(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	for _, seed := range []uint64{83, firstClockSeed + 6275, firstClockSeed + 9441, firstRestoreSeed + 4542, firstRestoreSeed + 32502} {
		for _, v := range Run(seed, nil).Violations {
			t.Errorf("seed %d: %v", seed, v)
		}
	}
}

// In these seeds a snapshot is resumed with its old time. The first two are away for under two seconds, and once planned an epoch twice.
// The other two are asked for a signing limit at once, and once gave one that was too low.
func TestSnapshotsThatOnceWentUnnoticed(t *testing.T) {
	t.Parallel()
	for _, seed := range []uint64{144, 229, 156, 345} {
		runSeeds(t, firstClockSeed+seed, 1, 1)
	}
}

// Clocks that were 950 and 1,600 ms ahead once ended the wait for the block too soon, and voted for an orphaned target.
func TestTheWaitRunsFromTheNodesSecondHoweverFarAheadWeAre(t *testing.T) {
	t.Parallel()
	for _, seed := range []uint64{2258, 123} {
		runSeeds(t, firstEthereumSeed+seed, 1, 1)
	}
}

func TestASnapshotOfAProcessThatCarriedOnIsNoticed(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	total := runSeeds(t, firstUptimeSeed, 1, 1)
	if total.Faults["snapshot noticed"] == 0 {
		t.Errorf("this seed tests too little:\n%v", total)
	}
}

// In the first seed, a healthy clock and a cached Date header once stopped the signing.
// In the second, a clock that caught up in small steps once had every later slot wait for too long.
// In the third, a second start once forgot a block from the future.
func TestSeedsThatTheClockOnceFailed(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	for _, seed := range []uint64{9001, 174, 3091} {
		runSeeds(t, firstClockSeed+seed, 1, 1)
	}
}

// Each of these seeds once showed one fault, of the product or of the judge.
func TestSeedsThatEachShowedOneFault(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	for name, seed := range map[string]uint64{
		// Two nodes lag, and one is frozen. The laggards once waited for votes that only one member could cast first.
		"laggards whose block has failed vote for a parent that they lack": 14_000_000_443,

		// A payload never comes, in the slot of a handover. The judge once looked at no member's node, and called the vote late.
		"a vote on an absent payload is in time just before a handover": 9_000_001_317,

		// A member's clock steps back while it waits for the payload's deadline by its node's clock.
		"a clock's step leaves no payload vote asleep": 9_000_002_009,

		// The epoch's first block comes just after two members have stopped waiting for it. A liar then leads.
		"a block that comes after the wait still counts": firstTargetSeed + 5785,

		// Two members decide in an epoch's second slot, a moment before their nodes repeat the source that their plans
		// wait for. The signer once refused, and was never asked again.
		"a plan that comes after the decision still counts": firstFinalitySeed + 304,

		// A member restarts, and the next block is an epoch's first. Only that member has the block in time.
		// The member once refused the others' target, since no event had named the block before.
		"a member that has seen no block since its start knows the head before": firstFinalitySeed + 6081,

		// The three healthy members have the slot's block, its parent, and an orphan.
		"three heads in an epoch's first slot": 6_405_517_529,

		// Two members of seven are misled, and the others' heads are split three against two.
		// One member once left the first round without a vote, and the reports then proved neither head.
		"a member that joins after the split still votes": 7_000_005_288,

		// One member's node is on a fork, and another member asks too early for the payload.
		// The last member once left the first round before it had asked its own node.
		"a member that opens late still votes on the payload": 9_000_000_409,

		// Three Byzantine successors sign a wrong source by themselves. The judge once blamed the former members.
		"a vote is held against the generation that signed it": 2_233_439_229,

		// A node on a member's machine falls silent while that machine's clock is far ahead, and keeps its veto.
		"a silent node on a machine with a wrong clock counts as a wrong clock": 3_734_772_404,

		// Two snapshots of 3.3 s are resumed near an epoch's edge. Their clocks are put right while they sleep.
		"a snapshot's clock that is put right before the edge costs no epoch": 8_000_000_420,

		// Three snapshots of 5.9 s are resumed after a slot's deadline, and sign the bait that all their nodes offer.
		"snapshots sign bait after the deadline": 8_462_882_762,

		// For four slots, every node names a lower source than in the epoch before. The members once planned with it.
		"a source that has fallen does not spoil the plan of a later slot": 6_311_000_555,

		// Two nodes name too high a source for an epoch. Their members' next plans once waited, and were lost to restarts.
		"a source that is back at the one last signed is planned with": 7_068_870_782,

		// The same with four nodes of seven, and a true source that nobody has signed yet.
		"a fallen source that f+1 others have planned with does not wait": 7_400_001_370,

		// Three snapshots of 1.08 s have no veto. Their clocks are put right 17 ms before that would cost the next epoch.
		"a clock that is barely a second behind is watched at the edge": 8_000_000_026,

		// A reorg gives a proposal to another validator of the committee, while its preferences are being signed.
		"a new proposer signs its own preferences": 9_867_771_805,

		// After two empty epochs, the first head that two restarted members hear is a reorg, which draws the attesters again.
		"a reorg is noticed in the first head since a start": 7_001_422_801,

		// All of a member's clocks are ahead, so it asks just before a block orphans the target.
		// It once kept that answer.
		"a target that the node has abandoned is not signed": 9_077_359_438,

		// A clock and its machine's node catch up in small steps, of which one passes a slot's start.
		// The steps were once forgotten there, and showed as the node's jump in the next epoch.
		"steps over a slot's start still add up": 8_407_970_550,

		// All former members are down in the slot before a handover. The judge once blamed the successors.
		"preferences are held against the generation that signs them": 9_023_288_517,

		// A member restarts 194 ms before that would cost the next epoch, and each reading of a clock takes 250 ms.
		"slow readings place a start with no pause between them": 6_407_970_628,

		// Three snapshots of 5.4 s slept through the step that put their clocks right, and woke in the next epoch.
		"a snapshot does not sleep through its correction": 8_907_400_478,

		// An epoch's first block has the nodes list the attesters again. Coin shares that came meanwhile were once dropped.
		"coin shares outlast a withdrawn list of duties": firstIzarSeed + 7,

		// A member adopts a plan for the next slot, which also allows this slot's sync message. No task was once woken for that.
		"a plan for a later slot wakes a sync message": firstGloasSeed + 32,

		// A wrong clock is put right 19 ms before a start would fall in the next epoch.
		"a clock that is put right just in time costs no epoch": firstFinalitySeed + 5532,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			reportViolations(t, Run(seed, nil))
		})
	}
}

func TestBlocksWhoseBodiesTakeManyPieces(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	runSeeds(t, firstBodySeed, 2, 1)
}
