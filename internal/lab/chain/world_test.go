package chain

import (
	"slices"
	"testing"
	"time"

	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/lab/scenario"
)

func ok[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func planOf(text string) *scenario.Plan { return ok(ok(scenario.Parse([]byte(text))).Plan()) }

// worldOf has 42 validators, and 6 epochs of 4 slots of a second.
func worldOf(more string) *World {
	return NewWorld(planOf("{validators: 42, operators: 8, slots: 24, slot_ms: 1000, slots_per_epoch: 4, " +
		"deadline_ms: 800, block_ms: [100, 300], block_kb: 8, " + more + "}"))
}

func ms(n int64) time.Duration { return milliseconds(n) }

func attesters(v View, e duty.Epoch) ([]duty.Duty, bool) {
	everyone := make([]duty.ValidatorIndex, len(v.world.plan.Committees)+1) // and one that does not exist
	for i := range everyone {
		everyone[i] = duty.ValidatorIndex(i)
	}
	return v.AttesterDuties(e, everyone)
}

func vote(v View) duty.Attestation {
	data, _ := v.Attestation(v.slot)
	return data
}

func TestDutiesAreSpreadEvenly(t *testing.T) {
	w := worldOf("proposal_share: 0.25")
	proposals, asked := 0, map[[2]uint64]int{}
	for s := w.first - 4; s < w.first+28; s++ {
		attestations := 0
		for _, d := range w.Owed(s) {
			if d.Kind == duty.KindProposal {
				proposals++
			} else {
				attestations++
				asked[[2]uint64{uint64(w.epochOf(s)), uint64(d.Validator)}]++
			}
		}
		if w.measured(s) != (attestations == 10 || attestations == 11) {
			t.Errorf("slot %d has %d attestations", s, attestations)
		}
		if at := w.BlockAt(s) - w.Start(s); at < ms(100) || at > ms(300) {
			t.Errorf("slot %d's block comes at %v", s, at)
		}
	}
	if proposals != 6 || len(asked) != 6*42 {
		t.Errorf("%d proposals, %d validator epochs", proposals, len(asked))
	}
	for _, e := range []duty.Epoch{firstEpoch - 1, firstEpoch + 6} {
		if duties, _ := attesters(w.View(1, 0), e); len(duties) > 0 {
			t.Errorf("epoch %d has duties", e)
		}
	}
}

func TestReshuffle(t *testing.T) {
	calm, w := worldOf(""), worldOf("events: [{at: 5.05, do: reshuffle}, {at: 6, do: reshuffle}]")
	for s := w.first; w.measured(s); s++ {
		if redrawn := s == w.first+6 || s == w.first+7; redrawn == slices.Equal(w.Owed(s), calm.Owed(s)) {
			t.Errorf("slot %d: redrawn should be %v", s-w.first, redrawn)
		}
		for _, at := range []time.Duration{w.Start(s), w.Start(s) + ms(500)} {
			shown, _ := w.View(1, at).ProposerDuties(w.epochOf(s))
			more, _ := attesters(w.View(1, at), w.epochOf(s))
			shown = slices.DeleteFunc(append(shown, more...), func(d duty.Duty) bool { return d.Slot != s })
			if !slices.Equal(shown, w.Owed(s)) {
				t.Errorf("at %v the node shows %v, but %v is owed", at, shown, w.Owed(s))
			}
		}
	}
	before, _ := attesters(w.View(1, ms(5049)), firstEpoch+1)
	if unchanged, _ := attesters(calm.View(1, 0), firstEpoch+1); !slices.Equal(before, unchanged) {
		t.Error("the reshuffle shows before it happens")
	}
}

func TestNoFinality(t *testing.T) {
	w := worldOf("events: [{at: 5, for: 7.5, do: no_finality}]")
	for i, want := range []int{-1, 0, 0, 0, 3, 4} {
		if got := vote(w.View(1, ms(int64(i)*4000))).Source.Epoch; int(got) != int(firstEpoch)+want {
			t.Errorf("epoch %d has source %d", i, got)
		}
	}
}

func TestLateBlockAndFork(t *testing.T) {
	w := worldOf("events: [{at: 0, who: {ids: [1]}, do: late_block, lag_ms: 400}, {at: 0, who: {ids: [2]}, do: fork}]")
	s := w.first + 5
	for _, test := range []struct {
		operator uint32
		after    int64
		head     duty.Slot
	}{{3, -1, s - 1}, {3, 0, s}, {1, 399, s - 1}, {1, 400, s}} {
		if v := w.View(test.operator, w.BlockAt(s)+ms(test.after)); v.Head().Slot != test.head || vote(v).Head != w.Head(test.head) {
			t.Errorf("%+v: got %+v", test, v.Head())
		}
	}
	if a, b := vote(w.View(2, ms(5500))), vote(w.View(3, ms(5500))); a.Head == b.Head || a.Target == b.Target || a.Source != b.Source {
		t.Errorf("the fork shows %+v, the chain %+v", a, b)
	}
}

func TestEveryChangeIsForeseenAndAnnounced(t *testing.T) {
	w := worldOf(`events: [{at: 0.5, for: 2, who: all, do: late_block, lag_ms: 1200}, {at: 3.45, for: 1, who: all, do: fork},
		{at: 5.5, do: reshuffle}, {at: 6.7, for: 1, who: all, do: bait, with: double}, {at: 8.5, for: 1, who: all, do: beacon_down},
		{at: 10.3, for: 1, who: all, do: bait, with: proposal}, {at: 12.6, for: 1, who: all, do: bait, with: surround}]`)
	var reorgs []int64
	for at := int64(-1000); at < 15000; at++ {
		old, now := w.View(1, ms(at-1)), w.View(1, ms(at))
		if (old.Head() != now.Head() || old.Down() != now.Down()) && old.NextChange() != now.at {
			t.Errorf("the change at %d ms was foreseen for %v", at, old.NextChange())
		}
		if old.DependentRoot(duty.KindAttestation, firstEpoch) != now.DependentRoot(duty.KindAttestation, firstEpoch) {
			reorgs = append(reorgs, at)
		}
	}
	if want := []int64{3450, 4450, 5500, 6700, 7000, 7700, 10300, 10400, 10600, 11000, 11200, 11300, 12600, 13600}; !slices.Equal(reorgs, want) {
		t.Errorf("dependent roots changed at %v, want %v", reorgs, want)
	}
}

// TestBaitsWouldSlash has validators sign all that their node offers, at every announcement.
func TestBaitsWouldSlash(t *testing.T) {
	for with, want := range map[string]Offence{"double": DoubleVote, "surround": SurroundVote, "proposal": DoubleProposal} {
		w := worldOf("events: [{at: 5, for: 8, who: {ids: [1, 2]}, do: bait, with: " + with + "}, {at: 0, who: {ids: [2]}, do: fork}]")
		var judge Judge
		offences := map[Offence]int{}
		for v := w.View(1, 0); v.at < ms(13000); v = w.View(1, v.NextChange()) {
			other := w.View(2, v.at)
			duties, _ := attesters(v, w.epochOf(v.slot))
			for _, d := range duties {
				if d.Slot == v.slot && v.headSlot() == v.slot {
					offences[judge.Hear(d.Validator, vote(v))]++
				}
			}
			q := duty.Query{Slot: v.slot, Proposer: w.Owed(v.slot)[0].Validator}
			block, bait, _ := v.Block(q)
			offences[judge.Hear(q.Proposer, block.Message())]++

			otherBlock, _, _ := other.Block(q)
			if same := otherBlock.Message() == block.Message(); same != bait {
				t.Errorf("%s at %v: two nodes' blocks are the same: %v", with, v.at, same)
			}
			if data, bait := v.Attestation(v.slot); bait && data != vote(other) {
				t.Errorf("%s at %v: baited nodes differ", with, v.at)
			}
		}
		if delete(offences, ""); len(offences) != 1 || offences[want] < 8 {
			t.Errorf("%s: %v", with, offences)
		}
	}
}

func TestJudge(t *testing.T) {
	cast := func(source, target duty.Epoch, head byte) duty.Message {
		return duty.Attestation{Head: duty.Root{head}, Source: duty.Checkpoint{Epoch: source}, Target: duty.Checkpoint{Epoch: target}}
	}
	for _, test := range []struct {
		message duty.Message
		want    Offence
	}{
		{cast(2, 5, 0), ""}, {cast(2, 5, 1), DoubleVote}, {cast(3, 5, 0), DoubleVote}, {cast(3, 4, 0), SurroundVote},
		{cast(1, 6, 0), SurroundVote}, {cast(2, 6, 0), ""}, {cast(2, 4, 0), ""}, {cast(0, 0, 0), ""},
		{duty.Header{Slot: 7}, ""}, {duty.Header{Slot: 7, BodyRoot: duty.Root{1}}, DoubleProposal}, {duty.Header{Slot: 0}, ""},
	} {
		var judge Judge
		for _, m := range []duty.Message{cast(2, 5, 0), duty.Header{Slot: 7}, cast(8, 9, 0)} {
			judge.Hear(1, m)
		}
		if got := judge.Hear(1, test.message); got != test.want || (got != "") != (len(judge.Slashed()) == 1) {
			t.Errorf("%+v: got %q, want %q", test.message, got, test.want)
		}
		if got := judge.Hear(2, test.message); got != "" {
			t.Errorf("another validator was blamed for a %s", got)
		}
	}
}
