package chain

import (
	"bufio"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/lab/record"
	"github.com/splitkey/splitkey/internal/lab/tier"
)

func TestOwnBlocksAreTheChain(t *testing.T) {
	w := worldOf("own_blocks: true, events: [{who: {ids: [2]}, do: late_block, lag_ms: 50}]")
	land := func(slot duty.Slot, afterMS int64, body byte) duty.Root {
		s := w.first + slot
		block := duty.Header{Slot: s, Proposer: w.Owed(s)[0].Validator, BodyRoot: duty.Root{body}}
		w.Land(block, func() time.Duration { return w.Start(s) + ms(afterMS) })
		return block.Root()
	}
	prompt, slow := land(2, 350, 1), land(3, 800, 1)
	land(2, 360, 2) // a second block for its slot
	land(4, 801, 1) // after the deadline
	w.Land(duty.Header{Slot: w.first + 5, Proposer: 99}, func() time.Duration { return ms(5000) })

	before := w.Head(w.first - 1)
	for _, c := range []struct {
		operator     uint32
		atMS         int64
		head, target duty.Root
	}{
		{1, 2349, before, before}, {1, 2350, prompt, before}, {2, 2399, before, before}, {2, 2400, prompt, before},
		{1, 3799, prompt, before}, {1, 3800, slow, before}, {1, 5900, slow, slow},
	} {
		view := w.View(c.operator, ms(c.atMS))
		if got := vote(view); got.Head != c.head || got.Target.Root != c.target || view.Head().Block != c.head {
			t.Errorf("operator %d at %d ms: %+v", c.operator, c.atMS, got)
		}
	}
	if block, _, _ := w.View(1, ms(6000)).Block(duty.Query{Slot: w.first + 6}); block.Message().(duty.Header).ParentRoot != slow {
		t.Error("the next block has another parent than our latest")
	}
	if got := w.Record(w.first+2, 0); got.BlockAtMS != 2350 || *got.Head != prompt {
		t.Errorf("a prompt block is recorded as %+v", got)
	}
	if got := w.Record(w.first+3, 0); got.BlockAtMS != 3400 || got.Head != nil {
		t.Errorf("a block that landed after half the deadline is recorded as %+v", got)
	}
	if got := w.Record(w.first+4, 0); got.Head != nil || got.Target != slow {
		t.Errorf("an epoch's empty first slot is recorded as %+v", got)
	}
}

func TestOthersBlocksComeWhereWeOweNone(t *testing.T) {
	w := worldOf("own_blocks: true, proposal_share: 0.5")
	if ours, theirs := w.Record(w.first, 0), w.Record(w.first+1, 0); ours.Head != nil || theirs.Head == nil {
		t.Errorf("recorded %+v and %+v", ours, theirs)
	}
}

func TestOnlyAValidBlockOfOursIsAnnounced(t *testing.T) {
	tier.RealTime(t)
	b := newTestbed(t, longSlots+", own_blocks: true, build_ms: 200, blobs: 1").startNow(t)
	events, err := http.Get(b.BeaconURL(3) + "/eth/v1/events?topics=head")
	if err != nil {
		t.Fatal(err)
	}
	defer func() { _ = events.Body.Close() }()
	proposal, asked := b.world.Owed(b.world.first)[0], time.Now()
	valid := b.perform(t, 1, proposal)
	if took := time.Since(asked); took < 200*time.Millisecond {
		t.Errorf("the node built its block in %v", took)
	}
	forged := b.perform(t, 2, proposal)
	forged.Signature = valid.Signature
	for _, block := range []duty.Signed{forged, valid} {
		if err := b.node(1).Submit(t.Context(), []duty.Signed{block}); err != nil {
			t.Fatal(err)
		}
	}
	lines, root := bufio.NewScanner(events.Body), valid.Value.Message().Root()
	lines.Scan() // the event's name
	if !lines.Scan() || !strings.Contains(lines.Text(), root.String()) {
		t.Errorf("announced %s, want %v", lines.Text(), root)
	}
	ok(b.Finish(t.Context()))
	slot, submissions := ok(record.Slots.Load(b.Dir))[0], ok(record.Submissions.Load(b.Dir))
	if *slot.Head != root || slot.Target != root || slot.BlockAtMS != submissions[1].AtMS {
		t.Errorf("recorded %+v for %+v", slot, submissions[1])
	}
	cluster := ok(record.ClusterFile.Load(b.Dir))
	if last := cluster.Forks[len(cluster.Forks)-1]; cluster.BlockKB != 8+128 || last.Name != "fulu" || last.DeadlineMS != 50000 {
		t.Errorf("recorded blocks of %d KiB, and the forks %+v", cluster.BlockKB, cluster.Forks)
	}
}
