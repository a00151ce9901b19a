package tracker

import (
	"slices"
	"testing"
	"time"

	"github.com/splitkey/splitkey/internal/core/engine"
	"github.com/splitkey/splitkey/internal/eth/duty"
)

// The reasons are tested with whole committees, in package engine and in e2e.

const ms = time.Millisecond

var chain = &duty.Chain{Genesis: time.Unix(0, 0), SlotLength: 12 * time.Second, SlotsPerEpoch: 32, Deadline: 4 * time.Second}

// signed is an attestation that operator 1 did its part in, with operator 4 as given.
func signed(s duty.Slot, fourth engine.MemberTrace) engine.DutyTrace {
	fourth.ID = 4
	members := []engine.MemberTrace{{ID: 1}, {ID: 2, Heard: ms, Partial: ms}, {ID: 3, Heard: ms, Partial: ms}, fourth}
	return engine.DutyTrace{
		Duty: duty.Duty{Kind: duty.KindAttestation, Slot: s}, Done: true, Released: 30 * ms,
		Trace: &engine.TaskTrace{Members: members, Round: 1, Opened: 5 * ms, Fetched: 10 * ms, Decided: 20 * ms},
	}
}

func TestMemoryIsBoundedAndAnOldMissOutlastsTheRest(t *testing.T) {
	tracker := New(1, chain)
	miss := engine.DutyTrace{Duty: duty.Duty{Kind: duty.KindProposal}, Trace: new(engine.TaskTrace), Failure: &engine.Failure{Closed: true}}
	tracker.Settle([]engine.DutyTrace{miss})
	for s := range duty.Slot(3000) {
		tracker.Delivered([]duty.Signed{{Duty: duty.Duty{Slot: s}}}, chain.Start(s), nil)
		tracker.Settle(slices.Repeat([]engine.DutyTrace{signed(s, engine.MemberTrace{})}, 100))
	}
	if len(tracker.slots) != keptSlots || len(tracker.recent) != keptDuties || len(tracker.deliveries) > 1 || tracker.Totals().Signed != 300_000 {
		t.Errorf("%d slots, %d duties, %d deliveries, %+v", len(tracker.slots), len(tracker.recent), len(tracker.deliveries), tracker.Totals().Tally)
	}
	if all := tracker.Duties(2, func(duty.Duty, Outcome) bool { return true }); all[0].Reason != Starting || all[1].Slot != 2999 {
		t.Errorf("%+v", all)
	}
	if counts := tracker.Peers(nil)[4]; counts.Absent != 100*(3000-1024) {
		t.Errorf("the counts are not those of the last two periods: %+v", counts)
	}
	tracker.Settle(slices.Repeat([]engine.DutyTrace{miss}, 1000)) // and the clock has gone back
	if len(tracker.misses) != keptMisses || len(tracker.slots) != 1 {
		t.Errorf("%d misses, %d slots", len(tracker.misses), len(tracker.slots))
	}
}

func TestAPhaseThatOthersCarriedUsPastEndsWithTheNext(t *testing.T) {
	tracker, a := New(1, chain), signed(0, engine.MemberTrace{})
	a.Trace.Opened, a.Trace.Fetched = 2*time.Second, 0
	tracker.Settle([]engine.DutyTrace{a})
	want := []Step{{"wait", 0, 20, false}, {"fetch", 20, 20, false}, {"agree", 20, 20, false}, {"sign", 20, 30, false}}
	if got := tracker.recent[0].view().Steps; !slices.Equal(got, want) || tracker.Latency()[3] != (Latency{"sign", 1, 10, 10, 10}) {
		t.Errorf("%v\n%v", got, tracker.Latency())
	}
}

func TestOnlyWhatAnHonestMemberCannotBeMadeToDoCountsAgainstIt(t *testing.T) {
	tracker := New(1, chain)
	expect := func(why string, a engine.DutyTrace, want PeerConduct) {
		t.Helper()
		if tracker.Settle([]engine.DutyTrace{a}); tracker.Peers(new([32]byte))[4] != want {
			t.Errorf("%s: %+v, want %+v", why, tracker.Peers(new([32]byte))[4], want)
		}
	}
	led, foreign, alone := signed(0, engine.MemberTrace{}), signed(0, engine.MemberTrace{}), signed(0, engine.MemberTrace{})
	led.Duty.Kind, foreign.Pool[0], alone.Trace.Members[1].Heard, alone.Trace.Members[2].Heard = duty.KindProposal, 1, 0, 0
	expect("a duty with a leader", led, PeerConduct{})
	expect("another pool's", foreign, PeerConduct{})
	expect("we heard nobody", alone, PeerConduct{})

	voted, collected := signed(2, engine.MemberTrace{Heard: ms}), signed(1, engine.MemberTrace{Heard: ms})
	collected.Trace.Collecting = true
	expect("its partial never came", collected, PeerConduct{Late, ConductCounts{Duties: 1, Late: 1}})
	expect("we could not see its partial", voted, PeerConduct{Late, ConductCounts{Duties: 2, Late: 1}})
	collected = signed(3, engine.MemberTrace{Heard: ms, Partial: ms})
	collected.Trace.Collecting = true
	expect("its partial came", collected, PeerConduct{Present, ConductCounts{Duties: 3, Late: 1}})
}
