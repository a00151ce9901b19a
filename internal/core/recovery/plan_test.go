package recovery_test

import (
	"errors"
	"sort"
	"testing"
	"time"

	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/core/recovery"
	"github.com/splitkey/splitkey/internal/core/slashing"
	"github.com/splitkey/splitkey/internal/core/wire"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/lab/memdisk"
)

// This file has the ownership, start-slot, found-plan and signing-limit rules, and the lowest-source rule at a start.
// catchup_test.go has the adoption rule, and lowest_test.go the rest of the lowest-source rule.

func TestAnOwnerPlansOnceInAnEpochAndVotesOnlyByThatPlan(t *testing.T) {
	o := owner(t, 50)
	o.plans(55, 3)
	for _, other := range []slashing.Plan{{Slot: 54, Source: 3}, {Slot: 56, Source: 3}, {Slot: 55, Source: 2}, {Slot: 55, Source: 4}} {
		o.sees(other.Slot, other.Source)
		o.allows(other.Slot, other.Source, slashing.ErrOffPlan)
	}
	o.allows(55, 3, nil)
	o.allowsFor(o.validator(1), 55, 3, slashing.ErrAwaitingPlan)
}

func TestAnOwnerMayPlanLateInTheEpochButNotAfterIt(t *testing.T) {
	o := owner(t, 59)
	o.plans(59, 4)
	o.runTo(70, midSlot)
	o.refuses(69, 5)
}

func TestAPlanWaitsForThisEpochsSourceAndAListThatStands(t *testing.T) {
	o := owner(t, 49)
	o.plans(49, 3)
	o.lists(55, 0)
	expect(t, "wants a source, with all planned", o.WantsSource(), false)
	o.runTo(50, midSlot)
	o.allows(55, 3, slashing.ErrAwaitingPlan) // 3 was the source of epoch 4
	expect(t, "wants a source, in a new epoch", o.WantsSource(), true)
	o.lists(55) // a reorg
	o.do(func() { o.HearSource(o.vote(50, 4)) })
	o.allows(55, 4, slashing.ErrAwaitingPlan)
	o.lists(57, 0)
	o.allows(57, 4, nil)
	expect(t, "wants a source, with all planned", o.WantsSource(), false)
}

func TestADutyOfAnotherEpochGetsNoPlan(t *testing.T) {
	o := owner(t, 50)
	o.do(func() {
		o.HearAttesters(5, []duty.Duty{{Slot: 65}})
		o.HearSource(o.vote(50, 4))
	})
	o.allows(65, 4, slashing.ErrAwaitingPlan)
}

func TestAValidatorThatIsListedTwiceGetsTheEarlierSlot(t *testing.T) {
	o := owner(t, 50)
	o.do(func() {
		o.HearAttesters(5, []duty.Duty{{Slot: 55}, {Slot: 53}, {Slot: 57}})
		o.HearSource(o.vote(50, 4))
	})
	o.allows(53, 4, nil)
}

func TestAPlanOnTheDiskCountsHoweverOldTheImage(t *testing.T) {
	o := owner(t, 50)
	o.plans(58, 1)
	image := o.image()
	o.runTo(57, midSlot)
	o.start(image)
	o.allows(58, 1, nil) // before any word from the beacon node
	o.sees(58, 1)
	expect(t, "asks", len(o.asked), 0)
	o.runTo(60, midSlot)
	o.plans(65, 1) // so a restart costs nothing, even with no finality
}

func TestTheLowestSourceFollowsThePlansUsed(t *testing.T) {
	o := owner(t, 50)
	o.plans(55, 3)
	o.confirms(55, 3, true)
	o.runTo(60, midSlot)
	o.refuses(65, 2)
	expect(t, "wants a better source", o.WantsSource(), true)
	o.plans(65, 3)
	o.start(o.image())
	o.runTo(70, midSlot)
	o.refuses(75, 2)
	o.plans(75, 3)
}

func TestWithNoPlanTheLowestSourceIsTheEpochBeforeTheStart(t *testing.T) {
	o := startedIn(t, 55)
	o.runTo(90, midSlot)
	o.refuses(95, 3)
	o.plans(95, 4)
}

func TestBeforeGenesisEvenTheFirstEpochIsOwned(t *testing.T) {
	o := newOperator(t, 0, -time.Minute)
	o.start(o.disk)
	expect(t, "slot 0 has begun", o.begun(0), false)
	o.runTo(0, time.Second)
	expect(t, "slot 0 has begun", o.begun(0), true)
	o.plans(0, 0)

	for _, into := range []time.Duration{-2 * maxSkew, time.Second} {
		o = newOperator(t, 0, into)
		o.start(o.disk)
		o.runTo(0, midSlot)
		o.expectStart(0)
		o.refuses(5, 0)
		o.runTo(10, midSlot)
		o.plans(15, 0)
	}
}

// Every clock had been ahead, which the rules do not allow for. The disk is then the second line of defence.
func TestAPlanFromAfterTheStartRaisesTheLowestSource(t *testing.T) {
	o := owner(t, 80)
	o.plans(85, 7)
	o.now = o.chain.Start(55)
	o.start(o.image())
	o.runTo(90, midSlot)
	o.refuses(95, 6)
	o.plans(95, 7)
}

func (o *operator) limitAt(source, target duty.Epoch) duty.Watermark {
	return duty.Watermark{Source: source, Target: target, Slot: o.chain.FirstSlot(target)}
}

// setLowestLimit has the operator accept the lowest signing limit that it will, at or over the one asked for.
func (o *operator) setLowestLimit(asked duty.Watermark) (duty.Watermark, error) {
	const farAhead = 1 << 20
	v := o.validator(0)
	at := func(source, target int) duty.Watermark {
		return asked.Max(o.limitAt(duty.Epoch(source), duty.Epoch(target)))
	}
	isHighEnough := func(limit duty.Watermark) bool { // a seal refuses only such a limit: see seal_test.go
		err := o.CheckSigningLimit(v, limit)
		return err == nil || errors.Is(err, slashing.ErrSealed)
	}
	target := sort.Search(farAhead, func(target int) bool { return isHighEnough(at(farAhead, target)) })
	source := sort.Search(farAhead, func(source int) bool { return isHighEnough(at(source, target)) })
	err := o.SetSigningLimit(v, at(source, target))
	if errors.Is(err, slashing.ErrSealed) {
		err = o.Guard.SetSigningLimit(v, at(source, target))
	}
	return at(source, target), err
}

func (o *operator) limitsAt(asked duty.Watermark, source, target duty.Epoch) {
	o.t.Helper()
	o.do(o.hearClocks)
	if tooLow := o.limitAt(source, target-1); asked.Target < target {
		err := o.SetSigningLimit(o.validator(0), tooLow)
		expect(o.t, "a limit an epoch sooner is refused", errors.Is(err, slashing.ErrLimitTooLow), true)
	}
	got, err := o.setLowestLimit(asked)
	expect(o.t, "the error", err, nil)
	expect(o.t, "the signing limit", got, o.limitAt(source, target))
}

func TestASigningLimitCoversThePlansAndThisEpoch(t *testing.T) {
	o := owner(t, 50)
	o.plans(55, 3)
	o.limitsAt(duty.Watermark{Source: 1, Target: 2}, 3, 6)
	o.allows(55, 3, nil)
	o.runTo(60, midSlot)
	o.sees(65, 3)
	expect(t, "a plan over the limit", o.hasPlan(6), false)
}

func TestNoPlanIsWrittenWithASourceOverTheSigningLimit(t *testing.T) {
	o := owner(t, 50)
	o.limitsAt(o.limitAt(3, 8), 3, 8)
	o.sees(55, 4)
	expect(t, "a plan over the limit", o.hasPlan(5), false)
	o.plans(55, 3)
}

func TestASigningLimitCoversAStartEpochThatHasNotBegun(t *testing.T) {
	o := newOperator(t, 60, -900*ms)
	o.start(o.disk)
	o.limitsAt(duty.Watermark{}, 5, 7)
}

func TestNoSigningLimitIsGivenWhileTheTimeIsInDoubt(t *testing.T) {
	for name, doubt := range map[string]func(*operator){
		"unplaced":    func(o *operator) { o.nodes[0].down = true; o.stall(time.Minute) },
		"wrong clock": func(o *operator) { o.nodes[0].ahead = -time.Minute; o.run(time.Minute) },
	} {
		o := owner(t, 50)
		doubt(o)
		if limit, err := o.setLowestLimit(duty.Watermark{}); !errors.Is(err, recovery.ErrUnplaced) {
			t.Errorf("%s: got %+v and %v", name, limit, err)
		}
	}
}

func TestWorstCaseCoversTheSlotTwoSkewsOn(t *testing.T) {
	edge := decimalChain.Start(60).Add(-2 * maxSkew)
	expect(t, "before the margin", recovery.WorstCase(decimalChain, edge.Add(-1), maxSkew), duty.Watermark{Source: 4, Target: 6, Slot: 60})
	expect(t, "within it", recovery.WorstCase(decimalChain, edge, maxSkew), duty.Watermark{Source: 5, Target: 7, Slot: 61})
	expect(t, "at genesis", recovery.WorstCase(decimalChain, decimalChain.Genesis, maxSkew), duty.Watermark{Target: 1, Slot: 1})
}

// handOver gives validator 0 a second generation with the same members, and returns the first.
func (o *operator) handOver(source, target duty.Epoch) *cluster.Validator {
	before, after := *o.validator(0), *o.validator(0)
	before.SigningLimit = duty.Watermark{Source: source, Target: target, Slot: o.chain.FirstSlot(target)}
	after.Generation, after.LowWatermark = before.Generation+1, before.SigningLimit
	after.FirstEpoch = target
	c, err := cluster.New(o.cluster.Network, o.cluster.Operators(), []cluster.Validator{before, after})
	expect(o.t, "the error", err, nil)
	o.cluster = c
	o.do(func() { o.SetCluster(c) })
	return c.Generations(0)[0]
}

func TestEachGenerationPlansItsOwnEpochs(t *testing.T) {
	o := owner(t, 50)
	old := o.handOver(3, 6)
	o.sees(55, 3)
	o.allowsFor(old, 55, 3, nil)
	o.runTo(60, midSlot)
	o.sees(65, 2)
	o.plans(65, 3)
	o.allowsFor(old, 65, 3, slashing.ErrOutsideGeneration)
}

func TestOnlyAGenerationThatBeganAfterTheStartIsFreeOfItsFence(t *testing.T) {
	for begins, want := range map[duty.Epoch]error{5: slashing.ErrAwaitingPlan, 6: nil} {
		o := startedIn(t, 55)
		o.handOver(1, begins)
		o.runTo(60, midSlot)
		o.sees(65, 1)
		o.allows(65, 1, want)
	}
}

func TestAnotherGenerationsPlanDoesNotLowerTheFence(t *testing.T) {
	o := owner(t, 50)
	o.plans(55, 1)
	image := o.image()
	o.handOver(1, 5)
	o.start(image)
	o.refuses(55, 1)
	o.runTo(60, midSlot)
	o.refuses(65, 1)
}

// Each of these histories ends in a slashing if one rule is bent as its name says. The comment names the signature that may exist.
func TestEachWeakeningOfTheRulesIsRefused(t *testing.T) {
	// votedEarly has a process with a fast clock plan epoch 6 one skew early, and be replaced at once by one with a slow clock.
	votedEarly := func(t *testing.T, slow time.Duration) {
		o := newOperator(t, 55, 0)
		o.wallAhead, o.nodes[0].undated = maxSkew, true
		o.start(o.disk)
		o.runTo(60, -maxSkew+20*ms)
		o.plans(60, 5)
		o.wallAhead = -slow
		o.start(memdisk.New())
		o.expectStart(60)
		o.runTo(61, 0)
		o.refuses(65, 5)
	}
	// restored has planned source 1 in epoch 4, and source 4 in epoch 5. It is back in epoch 5 with an image of epoch 4.
	restored := func(t *testing.T) *operator {
		o := owner(t, 40)
		o.plans(45, 1)
		image := o.image()
		o.runTo(50, midSlot)
		o.plans(51, 4)
		o.runTo(53, midSlot)
		o.start(image)
		return o
	}
	for name, history := range map[string]func(t *testing.T){
		"a late starter writes a plan": func(t *testing.T) {
			restored(t).refuses(55, 4) // a vote in slot 51
		},
		"a plan is written before its epoch": func(t *testing.T) {
			o := owner(t, 59)
			o.runTo(60, -ms)
			o.refuses(65, 5)
			expect(t, "a plan for epoch 6", o.hasPlan(6), false)
		},
		"the margin is one skew":                      func(t *testing.T) { votedEarly(t, maxSkew) },
		"the start epoch is read from the bare clock": func(t *testing.T) { votedEarly(t, 0) },
		"a woken process keeps what it owned": func(t *testing.T) {
			o := owner(t, 59)
			o.stall(time.Minute) // a snapshot, whose original has voted in epoch 6
			o.refuses(68, 5)
		},
		"a member signs in its start slot": func(t *testing.T) {
			o := owner(t, 50)
			o.plans(55, 4)
			image := o.image()
			o.runTo(55, time.Second) // a vote and a block in this slot
			o.start(image)
			o.allows(55, 4, slashing.ErrClosed)
			expect(t, "a block", o.Guard.Allows(o.validator(0), 55, duty.Header{Slot: 55}), slashing.ErrClosed)
		},
		"f+1 confirmations are enough": func(t *testing.T) {
			o := restored(t)
			o.sees(55, 4)
			o.hears(55, 4, 2, 3) // one lies, and one alone planned this
			o.allows(55, 4, slashing.ErrAwaitingPlan)
		},
		"an answer about an earlier epoch is adopted": func(t *testing.T) {
			o := restored(t)
			o.sees(55, 4)
			o.hears(45, 1, 2, 3, 4) // true, but old
			o.runTo(60, midSlot)
			o.refuses(65, 1) // it would surround the vote from 4 to 5
		},
		"all validators share one lowest source": func(t *testing.T) {
			o := restored(t)
			o.lists(55, 0, 1)
			o.hears(55, 1, 2, 3, 4)
			o.runTo(60, midSlot)
			o.lists(65, 0, 1)
			o.plans(65, 1)
			o.allowsFor(o.validator(1), 65, 1, slashing.ErrAwaitingPlan) // its vote from 4 to 5
		},
		"the lowest source comes from whatever disk is there": func(t *testing.T) {
			o := restored(t)
			o.start(memdisk.New())
			o.runTo(60, midSlot)
			o.refuses(65, 1)
		},
		"the lowest source comes from the last epoch's plan": func(t *testing.T) {
			o := restored(t)
			o.runTo(60, midSlot)
			o.refuses(65, 3)
		},
		"a signing limit comes from the store alone": func(t *testing.T) {
			restored(t).limitsAt(duty.Watermark{}, 4, 6)
		},
	} {
		t.Run(name, history)
	}
}

func TestADoubtfulSourceWaitsForASecondSlotAndForTheOthersWord(t *testing.T) {
	names := func(o *operator, s duty.Slot, source duty.Epoch) {
		o.runTo(s, time.Second)
		o.do(func() { o.HearSource(o.vote(s, source)) })
	}
	lagging := func() *operator {
		o := owner(t, 49)
		o.lists(58, 0)
		names(o, 50, 3)
		o.allows(58, 3, slashing.ErrAwaitingPlan)
		expect(t, "fenced", o.State().Fenced, 0)
		return o
	}

	o := lagging()
	names(o, 51, 4)
	o.allows(58, 4, nil)

	o = lagging()
	o.hearsPlan(58, 4, 2, 3)
	names(o, 51, 3)
	o.allows(58, 3, slashing.ErrAwaitingPlan)
	names(o, 52, 4)
	o.allows(58, 4, nil)

	o = lagging() // the others' plans wait too, but their nodes name a later source
	o.receives(&wire.Reports{Epoch: 5, NodeSource: 4}, 2, 3)
	names(o, 51, 3)
	o.allows(58, 3, slashing.ErrAwaitingPlan)

	o = lagging() // the others' nodes follow a bad chain, so the plan waits only as long as waiting can help
	o.hearsPlan(58, 4, 2, 3)
	names(o, 58, 3)
	o.allows(58, 3, slashing.ErrAwaitingPlan)
	names(o, 59, 3)
	o.expectSaidOnce("Compare the nodes")
	expect(t, "a plan", o.hasPlan(5), true)

	o = lagging() // the chain has really stopped finalising, whatever one member says
	o.hearsPlan(58, 4, 2)
	o.receives(&wire.Reports{Epoch: 5, NodeSource: 3}, 3, 4)
	names(o, 51, 3)
	o.allows(58, 3, nil)
	o.lists(68, 0)
	names(o, 60, 3)
	o.allows(68, 3, nil)
}
