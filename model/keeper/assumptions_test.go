package keeper

import "testing"

// Each of these breaks an assumption, and no rule.
const (
	wrongVouch flaw = "a person vouches for any disk"
	unnoticed  flaw = "one member is resumed from a snapshot, and does not notice"
	allBehind  flaw = "one member starts with all of its clocks in the last epoch"
	newGenesis flaw = "one member is given a later genesis than its pool's"

	anyGenesis     flaw = "one member starts by a later genesis than its pool's"
	fewClocks      flaw = "one member's clocks are all behind, and those of 2f-1 others bear a start out"
	vouchOwnsEpoch flaw = "a person vouches for any disk, and that gives the start epoch"
)

func TestWhatEachBrokenAssumptionAllows(t *testing.T) {
	oneEpoch := func(f flaw) rules {
		return rules{flaw: f, epochs: 2, sources: 1, slots: 2, vouches: true, moves: true, bare: 2}
	}
	search(t, "wrong vouches, and two slots", oneEpoch(wrongVouch), safe)
	search(t, "wrong vouches, and two sources", rules{flaw: wrongVouch, epochs: 2, vouches: true}, safe)
	search(t, "wrong vouches, and two epochs", rules{flaw: wrongVouch, vouches: true, bare: 3}, surroundVote)
	for _, f := range []flaw{vouchOwnsEpoch, unnoticed, fewClocks, anyGenesis} {
		search(t, string(f), oneEpoch(f), doubleVote)
	}
	search(t, string(newGenesis), oneEpoch(newGenesis), safe)
	behind := oneEpoch(allBehind)
	search(t, string(allBehind), behind, safe)
	behind.behindToo = 1
	search(t, string(allBehind)+", as another's are", behind, doubleVote)
}

func (r *rules) vouchesWrongly() bool { return r.flaw == wrongVouch || r.flaw == vouchOwnsEpoch }

// goBack takes a member back with no start that it could place in slot c.
func (r *rules) goBack(c int8, try attempt) {
	if r.flaw == unnoticed {
		try("is resumed from just before its vote", none, func(n *member) { n.stored = 0 })
	}
	if r.flaw == anyGenesis { // with newGenesis that start is refused. Every wall clock is right, so no peer's holds it back
		try("starts by a genesis that puts it in the last epoch", none, func(n *member) { r.start(n, c, none); n.owns = c / r.slots })
	}
	if r.flaw != allBehind && r.flaw != fewClocks {
		return
	}
	agreeing, needed := r.f+r.behindToo, 2*r.f // each liar agrees
	if r.flaw == fewClocks {
		needed--
	}
	try("starts as if in the last epoch", none, func(n *member) {
		if r.start(n, c, none); agreeing >= needed {
			n.owns = c / r.slots
		}
	})
}
