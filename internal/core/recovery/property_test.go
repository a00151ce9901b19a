package recovery_test

import (
	"math"
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"

	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/core/slashing"
	"github.com/splitkey/splitkey/internal/core/wire"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/lab/memdisk"
)

// Short epochs bring many edges into one history.
var shortChain = &duty.Chain{Genesis: decimalChain.Genesis, SlotLength: 4 * time.Second, SlotsPerEpoch: 2}

func within(t *rapid.T, bound time.Duration, label string) time.Duration {
	return time.Duration(rapid.IntRange(-10, 10).Draw(t, label)) * bound / 10
}

// drawClocks leaves one clock right, and the others wrong by up to a bound.
func (o *operator) drawClocks(t *rapid.T, bound time.Duration) {
	o.wallAhead, o.nodes = within(t, bound, "wall"), nil
	for range rapid.IntRange(1, 3).Draw(t, "nodes") {
		o.nodes = append(o.nodes, &node{ahead: within(t, bound, "node"), undated: rapid.IntRange(0, 3).Draw(t, "undated") == 3})
	}
	if right := rapid.IntRange(-1, len(o.nodes)-1).Draw(t, "right clock"); right < 0 {
		o.wallAhead = within(t, maxSkew, "wall")
	} else {
		o.nodes[right] = &node{ahead: within(t, maxSkew/2, "node")}
	}
}

// These are the two facts about time that the rules need.
func TestOneRightClockIsEnough(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		for range 20 {
			o := newOperator(t, 50, within(t, 2*time.Second, "start"))
			o.roundTrip = rapid.SampledFrom([]time.Duration{0, 30 * ms, 700 * ms}).Draw(t, "round trip")
			o.drawClocks(t, 1500*ms)
			earliest, _ := o.chain.SlotAt(o.now.Add(maxSkew))
			o.start(o.disk)
			for s := duty.Slot(50); s < 53; s++ {
				o.run(max(0, o.chain.Start(s).Add(-maxSkew-ms).Sub(o.now)))
				if o.begun(s) && o.now.Before(o.chain.Start(s).Add(-maxSkew)) {
					t.Fatalf("slot %d was taken for begun over a skew early", s)
				}
				if o.Guard.Open(earliest) {
					t.Fatalf("slot %d is open after a start that may have been in it", earliest)
				}
			}
		}
	})
}

// history is what the 2f+1 honest members of a committee have done. Consensus is no help: the f Byzantine members sign
// and confirm anything, and each beacon node says what suits them.
type history struct {
	t       *rapid.T
	f       int
	honest  []*operator
	images  map[*operator][]*memdisk.Disk
	writers map[slashing.Plan][]*operator
	signers map[duty.Attestation][]*operator
	claims  []claim                       // every confirmation ever sent, any of which may arrive at any later time
	reports []report                      // and every report
	backers map[slashing.Plan][]*operator // the writers of a plan that have signed under it or confirmed it
	signed  []duty.Attestation
	frozen  []snapshot
}

// snapshot is a process that was stopped with all its memory, while another took its place.
type snapshot struct {
	of *operator
	operator
}

type claim struct {
	from cluster.OperatorID
	slashing.Plan
}

type report struct {
	from cluster.OperatorID
	*wire.Reports
}

func newHistory(t *rapid.T) *history {
	h := &history{
		t: t, f: rapid.SampledFrom([]int{1, 1, 2}).Draw(t, "f"),
		backers: map[slashing.Plan][]*operator{},
		images:  map[*operator][]*memdisk.Disk{}, writers: map[slashing.Plan][]*operator{}, signers: map[duty.Attestation][]*operator{},
	}
	for id := range 2*h.f + 1 {
		o := newOperator(t, 0, -time.Minute)
		o.self, o.chain, o.cluster = cluster.OperatorID(id+1), shortChain, committees()[h.f]
		o.start(o.disk)
		o.runTo(4, 0)
		h.honest, h.images[o] = append(h.honest, o), []*memdisk.Disk{o.image()}
	}
	return h
}

// some returns a few of the honest members.
func (h *history) some() []*operator {
	spared := rapid.IntRange(0, 1<<len(h.honest)-2).Draw(h.t, "members left out") // mostly few
	return slices.DeleteFunc(slices.Clone(h.honest), func(o *operator) bool { return spared>>(o.self-1)&1 == 1 })
}

// slot returns the slot that a fast clock shows.
func (h *history) slot() duty.Slot {
	s, _ := shortChain.SlotAt(h.honest[0].now.Add(2 * maxSkew))
	return s
}

// pass moves to a moment near the next slot's start, or well into that slot. One member may stand still meanwhile.
func (h *history) pass() {
	into := rapid.SampledFrom([]time.Duration{1500 * ms, 1500 * ms, 0, -480 * ms, -990 * ms}).Draw(h.t, "into")
	end, stalled := shortChain.Start(h.slot()+1).Add(into), rapid.IntRange(-3*len(h.honest), len(h.honest)).Draw(h.t, "stalled")
	for _, o := range h.honest {
		if int(o.self) == stalled {
			o.stall(end.Sub(o.now))
		} else {
			o.run(end.Sub(o.now))
		}
		h.notePlan(o)
	}
}

// restore replaces some members' processes: by a snapshot that has overslept, or by a new process on any image of the disk.
func (h *history) restore() {
	for _, o := range h.some() {
		i := slices.IndexFunc(h.frozen, func(s snapshot) bool { return s.of == o && o.now.Sub(s.wakeAt) > time.Second })
		if i >= 0 && rapid.Bool().Draw(h.t, "resume a snapshot") {
			away := o.now.Sub(h.frozen[i].now)
			*o = h.frozen[i].operator
			h.frozen = slices.Delete(h.frozen, i, i+1)
			o.stall(away)
			continue
		}
		h.frozen = append(h.frozen, snapshot{o, *o})
		if rapid.Bool().Draw(h.t, "other clocks") {
			o.drawClocks(h.t, 900*ms)
		}
		images := h.images[o]
		o.start(images[len(images)-1-rapid.IntRange(0, len(images)-1).Draw(h.t, "age of the image")])
	}
}

// bait has some members' nodes name a slot and a source, and has the Byzantine members confirm that plan.
func (h *history) bait() {
	epoch := shortChain.EpochOf(h.slot())
	s := shortChain.FirstSlot(epoch) + duty.Slot(rapid.IntRange(0, 1).Draw(h.t, "slot"))
	source := duty.Epoch(rapid.SampledFrom([]int{int(epoch) - 1, 0, int(epoch) - 2}).Draw(h.t, "source"))
	for _, o := range h.some() {
		o.sees(s, source)
		h.notePlan(o)
	}
	for id := range h.f {
		h.claims = append(h.claims, claim{cluster.OperatorID(len(h.honest) + id + 1), slashing.Plan{Slot: s, Source: source}})
	}
}

// report gathers the honest members' reports. Some members then hear the Byzantine members report source 0 for every
// epoch, and hear the reports that were sent since some moment in the past.
func (h *history) report() {
	for _, o := range h.honest {
		if reports := o.report(); reports != nil {
			h.reports = append(h.reports, report{o.self, reports})
		}
	}
	since := max(0, len(h.reports)-rapid.IntRange(0, 8*len(h.honest)).Draw(h.t, "age of the reports"))
	for _, o := range h.some() {
		for id := range h.f {
			o.hearsReports(math.MaxUint64, 0, noPlan, cluster.OperatorID(len(h.honest)+id+1))
		}
		for _, r := range h.reports[since:] {
			o.receives(r.Reports, r.from)
		}
		h.notePlan(o)
	}
}

// confirm asks some members to confirm their plans of this epoch and the last, and delivers all the confirmations that
// were ever sent for one plan.
func (h *history) confirm() {
	epoch := shortChain.EpochOf(h.slot())
	for _, o := range h.some() {
		for _, e := range []duty.Epoch{epoch - 1, epoch} {
			plan, planned := o.Guard.Plan(o.validator(0), e)
			if planned && o.confirm(plan.Slot, plan.Source) {
				h.claims = append(h.claims, claim{o.self, plan})
				h.noteBacker(o, plan)
			}
		}
	}
	if len(h.claims) == 0 {
		return
	}
	plan := h.claims[len(h.claims)-1-rapid.IntRange(0, len(h.claims)-1).Draw(h.t, "age of the plan")].Plan
	for _, o := range h.some() {
		for _, c := range h.claims {
			if c.Plan == plan {
				o.hears(c.Slot, c.Source, c.from)
			}
		}
		if followed, ok := o.Guard.Plan(o.validator(0), shortChain.EpochOf(plan.Slot)); ok && !slices.Contains(h.writers[followed], o) && !h.chosen(followed) {
			h.t.Fatalf("operator %d adopted %+v, which too few honest members wrote", o.self, followed)
		}
	}
}

// chosen reports whether a plan has the f+1 honest backers that a signature or an adoption takes.
func (h *history) chosen(p slashing.Plan) bool { return len(h.backers[p]) > h.f }

// noteBacker follows a signature or a confirmation. It checks that the sources of chosen plans never fall.
func (h *history) noteBacker(o *operator, plan slashing.Plan) {
	h.notePlan(o)
	if !slices.Contains(h.writers[plan], o) || slices.Contains(h.backers[plan], o) {
		return
	}
	h.backers[plan] = append(h.backers[plan], o)
	for other := range h.backers {
		falls := other.Slot < plan.Slot && other.Source > plan.Source ||
			plan.Slot < other.Slot && plan.Source > other.Source
		if falls && h.chosen(plan) && h.chosen(other) {
			h.t.Fatalf("both %+v and %+v are chosen", plan, other)
		}
	}
}

// notePlan checks the two claims on which the argument rests.
func (h *history) notePlan(o *operator) {
	plan, written := o.Guard.Written(o.validator(0))
	if !written || slices.Contains(h.writers[plan], o) {
		return
	}
	h.writers[plan], h.images[o] = append(h.writers[plan], o), append(h.images[o], o.image())
	for other, writers := range h.writers {
		switch epoch, otherEpoch := shortChain.EpochOf(plan.Slot), shortChain.EpochOf(other.Slot); {
		case other == plan || !slices.Contains(writers, o):
		case otherEpoch == epoch:
			h.t.Fatalf("operator %d wrote both %+v and %+v", o.self, other, plan)
		case !h.chosen(other) || !slices.Contains(h.backers[other], o):
		case otherEpoch < epoch && other.Source > plan.Source:
			h.t.Fatalf("operator %d wrote %+v after the chosen %+v", o.self, plan, other)
		}
	}
}

// sign has some members sign whatever their guards allow, however late.
func (h *history) sign() {
	head := duty.Root{rapid.ByteRange(0, 1).Draw(h.t, "head")}
	for _, o := range h.some() {
		plan, _ := o.Guard.Plan(o.validator(0), shortChain.EpochOf(h.slot()))
		vote := o.vote(plan.Slot, plan.Source)
		vote.Head = head
		if !o.begun(vote.Slot) || o.Guard.Record(o.validator(0), vote.Slot, vote) != nil || o.Guard.Commit() != nil || slices.Contains(h.signers[vote], o) {
			continue
		}
		h.noteBacker(o, plan)
		h.signers[vote] = append(h.signers[vote], o)
		h.images[o] = append(h.images[o], o.image())
		if len(h.signers[vote]) == h.f+1 {
			h.complete(vote)
		}
	}
}

func (h *history) complete(vote duty.Attestation) {
	surrounds := func(a, b duty.Attestation) bool {
		return a.Source.Epoch < b.Source.Epoch && b.Target.Epoch < a.Target.Epoch
	}
	for _, earlier := range h.signed {
		if earlier.Target == vote.Target || surrounds(earlier, vote) || surrounds(vote, earlier) {
			h.t.Fatalf("slashed for %+v and %+v", earlier, vote)
		}
	}
	h.signed = append(h.signed, vote)
}

// limit checks that a member's signing limit covers each chosen plan that it backed.
func (h *history) limit(o *operator) {
	o.do(o.hearClocks)
	limit, err := o.setLowestLimit(duty.Watermark{})
	for plan, backers := range h.backers {
		if err == nil && h.chosen(plan) && slices.Contains(backers, o) && (plan.Source > limit.Source || plan.Slot >= limit.Slot) {
			h.t.Fatalf("operator %d gave the limit %+v after it wrote %+v", o.self, limit, plan)
		}
	}
}

func TestNoHistoryEndsInASlashing(t *testing.T) {
	signed := 0
	rapid.Check(t, func(t *rapid.T) {
		h := newHistory(t)
		for range 40 {
			h.pass()
			for range rapid.IntRange(1, 3).Draw(t, "tries in this slot") {
				h.bait()
				h.report()
				h.confirm()
				h.sign()
				if rapid.IntRange(0, 5).Draw(t, "restore") == 3 {
					h.restore()
				}
			}
		}
		for _, o := range h.honest {
			h.limit(o)
		}
		signed += len(h.signed)
	})
	if signed == 0 {
		t.Error("no history had a signature, so none could have had a slashing")
	}
	t.Logf("%d signatures", signed)
}
