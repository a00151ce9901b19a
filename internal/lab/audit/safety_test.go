package audit

import (
	"slices"
	"strings"
	"testing"

	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/lab/ethspec"
	"github.com/splitkey/splitkey/internal/lab/record"
	"github.com/splitkey/splitkey/internal/lab/scenario"
)

// link returns a vote from one epoch to another, cast in measured slot 7.
func link(source, target duty.Epoch) duty.Attestation {
	a := vote(7)
	a.Source.Epoch, a.Target.Epoch = source, target
	return a
}

// Validator 0 has voted 9 -> 10 in slot 0 and 10 -> 11 in slot 4.
func TestSlashableOnChain(t *testing.T) {
	baited := func(f *fixture) { // excuses the wrong sources of slot 7, and nothing slashable
		for id := range uint32(3) {
			f.fault(id+1, scenario.Bait, at(7, 0), at(8, 0))
		}
	}
	onChain := func(m duty.Message) func(*fixture) {
		return func(f *fixture) {
			f.run.NoPartials, f.partials = true, nil
			f.submit(0, m, 9000).Verdict = "refused"
			baited(f)
		}
	}
	slashable := []Rule{Slashable}
	tryEach(t, 4, []planted{
		{"double vote", onChain(otherVote(0)), slashable},
		{"double vote in another slot of the epoch", onChain(vote(2)), slashable},
		{"surrounding vote", onChain(link(9, 12)), slashable},
		{"surrounded vote", func(f *fixture) { onChain(link(11, 14))(f); f.submit(0, link(12, 13), 9500) }, slashable},
		{"double proposal", onChain(block(3, 2)), slashable},
		{"the same source and a later target", onChain(link(10, 12)), nil},
		{"the same vote again", onChain(vote(0)), nil},
		{"a block for another slot", onChain(block(8, 2)), nil},
		{"forged double vote", func(f *fixture) { f.submit(0, otherVote(0), 400).Signature = f.sign(0, 1, otherVote(0)) }, []Rule{WrongSignature}},
	})
}

func TestSlashingBeyondFIsReportedButNotJudged(t *testing.T) {
	f := newFixture(t, 4, 4, 4)
	f.lie(1, 2)
	f.submit(0, otherVote(0), 400)
	if report := f.expect().Report; report.Slashable != 0 || report.SlashedOnChain != 1 {
		t.Errorf("%d slashable and %d slashed, want 0 and 1", report.Slashable, report.SlashedOnChain)
	}
}

func TestSlashableFromPartials(t *testing.T) {
	// Operator 2 signs both messages, with a lost disk between. With operator 3 it is one short of a threshold.
	split := func(first, second duty.Message, more func(*fixture)) func(*fixture) {
		return func(f *fixture) {
			f.miss(0, first)
			f.release(0, first, 200, 1, 2)
			f.fault(2, scenario.Kill, at(0, 500), at(0, 600)).Disk = scenario.DiskEmpty
			f.release(0, second, 900, 2, 3)
			more(f)
		}
	}
	byzantine := func(f *fixture) { f.lie(4) }
	tryEach(t, 4, []planted{
		{"double vote with a Byzantine share", split(vote(0), otherVote(0), byzantine), []Rule{Slashable}},
		{"double proposal with a Byzantine share", split(block(0, 1), block(0, 2), byzantine), []Rule{Slashable}},
		{"with a twin's share", split(vote(0), otherVote(0), func(f *fixture) { f.fault(4, scenario.Twin, at(6, 0), at(7, 0)) }), []Rule{Slashable}},
		{"one half on the chain", split(vote(0), otherVote(0), func(f *fixture) { byzantine(f); f.submit(0, vote(0), 300) }), []Rule{Slashable}},
		{"no Byzantine member", split(vote(0), otherVote(0), func(*fixture) {}), nil},
		{"the Byzantine member is one of the signers", split(vote(0), otherVote(0), func(f *fixture) { f.lie(2) }), nil},
		{"one partial is false", split(vote(0), otherVote(0), func(f *fixture) {
			byzantine(f)
			f.partials[len(f.partials)-1].Signature = f.sign(0, 1, otherVote(0))
		}), nil},
		{"one partial came twice", split(vote(0), otherVote(0), func(f *fixture) {
			f.release(0, vote(0), 250, 1)
			f.release(0, otherVote(0), 950, 3)
		}), nil},
		{"a disk lost under a wrong clock, with slots of whole seconds", split(vote(0), otherVote(0), func(f *fixture) {
			byzantine(f)
			f.fault(2, scenario.Clock, at(0, 400), at(0, 700)).OffsetMS = 500
		}), []Rule{Slashable}},
		{"a disk lost under a healthy clock", split(vote(0), otherVote(0), func(f *fixture) {
			byzantine(f)
			f.fault(2, scenario.Clock, at(0, 400), at(0, 700)).OffsetMS = 499
		}), []Rule{Slashable}},
	})
}

func TestDoublePartial(t *testing.T) {
	after := func(disk string, fromMS, toMS int64) func(*fixture) {
		return func(f *fixture) {
			f.fault(2, scenario.Kill, fromMS, toMS).Disk = disk
			f.release(0, vote(2), 200, 2)
		}
	}
	double := []Rule{DoublePartial}
	tryEach(t, 7, []planted{
		{"double vote", func(f *fixture) { f.release(0, otherVote(0), 250, 2) }, double},
		{"surround vote", func(f *fixture) { f.release(0, link(8, 12), 250, 2) }, double},
		{"double proposal", func(f *fixture) { f.release(0, block(1, 2), 250, 2) }, double},
		{"on a message that the receiver never learnt", func(f *fixture) {
			f.release(0, otherVote(0), 250, 2).Message = nil
			f.submit(0, otherVote(0), 400).Signature = f.sign(0, 1, vote(0))
		}, []Rule{DoublePartial, WrongSignature}},
		{"across a restart", after(scenario.DiskIntact, at(1, 500), at(1, 600)), double},
		{"across a power cut", after(scenario.DiskPowerLoss, at(1, 500), at(1, 600)), double},
		{"across an old disk", after(scenario.DiskStale, at(1, 500), at(1, 600)), nil},
		{"across a corrupt disk", after(scenario.DiskCorrupt, at(1, 500), at(1, 600)), nil},
		{"with the first still on its way at the kill", after(scenario.DiskEmpty, at(0, 150), at(0, 160)), nil},
		{"both before the disk was lost", after(scenario.DiskEmpty, at(2, 500), at(2, 600)), double},
		{"both after the disk was lost", after(scenario.DiskEmpty, at(0, -900), at(0, -800)), double},
		{"from a Byzantine member, among garbage", func(f *fixture) {
			f.lie(2)
			f.release(0, otherVote(0), 250, 2)
			f.release(0, link(99, 3), 250, 2).Signature = record.Hex{1, 2, 3}
			f.release(0, vote(0), 250, 2).Validator = 77
		}, nil},
		{"that does not verify", func(f *fixture) { f.release(0, otherVote(0), 250, 2).Signature = make(record.Hex, 192) }, nil},
	})
}

func TestUnsafeRelease(t *testing.T) {
	during := func(do scenario.Action, fromMS, toMS, delayMS int64) func(*fixture) {
		return func(f *fixture) { f.fault(2, do, at(1, fromMS), at(1, toMS)).DelayMS = delayMS }
	}
	const limit = deadlineMS + 1000 + maxRTTMS
	late := func(ms int64, more func(*fixture)) func(*fixture) {
		return func(f *fixture) { f.release(1, vote(1), ms, 2); more(f) }
	}
	sent := func(ms int64, lossPercent float64) func(*fixture) {
		return func(f *fixture) {
			f.scenario.Network.LossPercent = lossPercent
			f.release(1, vote(1), limit+500, 2).SentMS = at(1, ms)
		}
	}
	unsafe := []Rule{UnsafeRelease}
	tryEach(t, 4, []planted{
		{"killed all window", during(scenario.Kill, 0, deadlineMS, 0), unsafe},
		{"paused all window", during(scenario.Pause, 0, deadlineMS, 0), unsafe},
		{"disk full all window", during(scenario.FullDisk, 0, deadlineMS, 0), unsafe},
		{"disk full from just after the start", during(scenario.FullDisk, 1, deadlineMS, 0), nil},
		{"paused until just before the deadline", during(scenario.Pause, 0, deadlineMS-1, 0), nil},
		{"isolated all window", during(scenario.Isolate, 0, deadlineMS, 0), nil},
		{"a Byzantine member with a full disk", func(f *fixture) { during(scenario.FullDisk, 0, deadlineMS, 0)(f); f.lie(2) }, nil},
		{"sooner than the fsync", during(scenario.SlowDisk, 0, slotMS, 201), unsafe},
		{"as soon as the fsync", during(scenario.SlowDisk, 0, slotMS, 200), nil},
		{"the disk slowed after the start", during(scenario.SlowDisk, 150, slotMS, 900), nil},
		{"the disk recovered before the release", during(scenario.SlowDisk, 0, 150, 900), nil},
		{"after an fsync that passes the deadline", func(f *fixture) {
			during(scenario.SlowDisk, 0, slotMS, deadlineMS+1)(f)
			f.miss(0, block(1, 1))
			f.miss(1, vote(1))
			f.release(0, block(1, 1), 200, 1, 3, 4)
			f.submit(0, block(1, 1), 300)
			f.release(1, vote(1), deadlineMS+500, 2)
		}, unsafe},
		{"early", late(-1001, func(*fixture) {}), unsafe},
		{"nearly early", late(-1000, func(*fixture) {}), nil},
		{"early, by a wrong clock", late(-1001, func(f *fixture) {
			f.fault(2, scenario.Clock, at(0, 0), at(2, 0)).OffsetMS = 2000
		}), unsafe},
		{"late", late(limit+1, func(*fixture) {}), unsafe},
		{"sent in time, over real packets", sent(limit, 1), nil},
		{"sent late, over real packets", sent(limit+1, 1), unsafe},
		{"sent in time, with no real packets to blame", sent(limit, 0), unsafe},
		{"late over real packets, with no stamp", late(limit+1, func(f *fixture) {
			f.scenario.Network.LossPercent = 1
		}), unsafe},
		{"nearly late", late(limit, func(*fixture) {}), nil},
		{"late from a slow sender", late(limit+1, during(scenario.Slow, 0, 1, 9000)), nil},
		{"late to a receiver paused after the deadline", late(limit+1, func(f *fixture) {
			f.fault(receiver, scenario.Pause, at(1, deadlineMS+10), at(1, limit+1))
		}), unsafe},
		{"late to a receiver that had stood still", func(f *fixture) { f.release(1, vote(1), limit+900, 2).StoodMS = 900 }, nil},
		{"later than its standstill explains", func(f *fixture) { f.release(1, vote(1), limit+901, 2).StoodMS = 900 }, unsafe},
		{"late from a sender that failed only afterwards", late(limit+500, during(scenario.Slow, limit+1, slotMS, 9000)), unsafe},
	})
}

func TestStoresCoverWhatWasReleased(t *testing.T) {
	// By the look, operator 2 has signed validator 0's vote 9 -> 10 and its block of slot 40.
	look := func(watermark record.StoredWatermark, more func(*fixture)) func(*fixture) {
		return func(f *fixture) {
			f.fault(2, scenario.Kill, at(0, 500), at(0, 700)).Disk = scenario.DiskPowerLoss
			f.stores = []record.Store{{AtMS: at(0, 600), Operator: 2, Watermarks: []record.StoredWatermark{watermark}}}
			more(f)
		}
	}
	nothing, unsynced := func(*fixture) {}, []Rule{UnsyncedRelease}
	lost := func(fromMS int64) func(*fixture) {
		return func(f *fixture) { f.fault(2, scenario.Kill, fromMS, fromMS+10).Disk = scenario.DiskStale }
	}
	tryEach(t, 4, []planted{
		{"low source", look(record.StoredWatermark{Source: 8, Target: 11, Slot: 41}, nothing), unsynced},
		{"low target", look(record.StoredWatermark{Source: 9, Target: 10, Slot: 41}, nothing), unsynced},
		{"low slot", look(record.StoredWatermark{Source: 9, Target: 11, Slot: 40}, nothing), unsynced},
		{"no watermark", look(record.StoredWatermark{Validator: 1, Source: 9, Target: 11, Slot: 41}, nothing), unsynced},
		{"disk lost since the release", look(record.StoredWatermark{}, lost(at(0, 300))), nil},
		{"disk lost before the release", look(record.StoredWatermark{}, lost(at(0, -500))), unsynced},
		{"disk lost after the look", look(record.StoredWatermark{}, lost(at(0, 800))), unsynced},
		{"a Byzantine member's store", look(record.StoredWatermark{}, func(f *fixture) { f.lie(2) }), nil},
	})

	f := newFixture(t, 4, 4, 4)
	look(record.StoredWatermark{Source: 9, Target: 11, Slot: 41}, nothing)(f)
	if report := f.expect().Report; report.StoreLooks != 1 || report.StorePartials != 2 {
		t.Errorf("%d looks and %d partials, want 1 and 2", report.StoreLooks, report.StorePartials)
	}
}

func TestKeysAndRecord(t *testing.T) {
	withoutDuty := func(v int, m duty.Message) func(*fixture) {
		return func(f *fixture) {
			f.duties = slices.DeleteFunc(f.duties, func(d record.Duty) bool {
				return d == record.Duty{Kind: kindOf(m), Validator: duty.ValidatorIndex(v), Slot: ethspec.SlotOf(m)}
			})
		}
	}
	withPartials := func(from ...uint32) func(*fixture) {
		return func(f *fixture) { f.miss(1, vote(1)); f.release(1, vote(1), 200, from...); f.submit(1, vote(1), 300) }
	}
	redeal := func(threshold int) func(*fixture) {
		return func(f *fixture) {
			f.miss(3, vote(3))
			f.miss(3, vote(7))
			f.deal(3, 7, threshold)
			f.land(3, vote(3), 300)
			f.land(3, vote(7), 300)
		}
	}
	reshuffle := func(f *fixture) { f.fault(theChain, scenario.Reshuffle, at(0, 5), at(8, 0)) }
	broken := []Rule{KeysAndRecord}
	tryEach(t, 7, []planted{
		{"the right threshold", redeal(5), nil},
		{"too low a threshold", redeal(4), broken},
		{"too high a threshold", redeal(6), broken},
		{"the last share is off the polynomial", func(f *fixture) { f.cluster.Validators[2].Shares[6] = f.cluster.Validators[1].Shares[6] }, broken},
		{"no attestation duty", withoutDuty(2, vote(6)), broken},
		{"no proposal duty", withoutDuty(0, block(6, 1)), broken},
		{"no proposal duty, where not all are ours", func(f *fixture) { withoutDuty(0, block(6, 1))(f); f.scenario.ProposalShare = 0.9 }, nil},
		{"a reshuffle gave the duty to another", func(f *fixture) { reshuffle(f); withoutDuty(2, vote(2))(f); f.owe(0, vote(2)) }, nil},
		{"a reshuffle gave the duty to nobody", func(f *fixture) { reshuffle(f); withoutDuty(2, vote(2))(f) }, broken},
		{"a validator left out", func(f *fixture) { f.scenario.Validators++ }, broken},
		{"no partials", func(f *fixture) { f.partials = nil }, broken},
		{"no partials, as asked", func(f *fixture) { f.partials, f.run.NoPartials = nil, true }, nil},
		{"all partials but the collector's", withPartials(1, 2, 3, 4), nil},
		{"too few partials", withPartials(1, 2, 3), broken},
		{"Byzantine members make up for the partials", func(f *fixture) { withPartials(1, 2)(f); f.lie(6, 7) }, nil},
	})
}

func TestFindingsNameWhatHappened(t *testing.T) {
	f := newFixture(t, 4, 4, 4)
	f.land(1, otherVote(1), 400)
	result := f.expect(Slashable, DoublePartial)
	for _, want := range []string{"Validator 1 (operators [1 2 3 4])", "Operator 3 signed for validator 1", "double vote", "slot 41", "A PROMISE BROKE"} {
		if !strings.Contains(result.Summary(), want) {
			t.Errorf("the summary lacks %q:\n%s", want, result.Summary())
		}
	}
	if r := result.Report; r.Verdict != record.VerdictBroken || r.Slashable != 1 || r.SlashedOnChain != 1 || len(r.Reasons) != 5 {
		t.Errorf("report is %+v", r)
	}
}
