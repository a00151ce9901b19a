package xmss

import "testing"

// A restarts beside a dead B. Or A, B and the fourth, which lies, have signed at the leaf, and A is restored.
// A and C have the same memory in both runs, and hear the same. So no rule lets them sign in the first alone.
func TestARebootBesideADeadMemberLooksLikeARestorePastAUsedLeaf(t *testing.T) {
	const a, b, c = 0, 1, 2
	r := regainRules{watermark: noMove, straggler: leaver, uses: [2]rivalUse{{former, 1}, {former, 3}}}
	play := func(isUsed bool) (seen [2]holder, completed set) {
		s := regainState{slot: 1}
		step := func(i int, wanted func(holder) bool) (isAllowed bool) {
			before := s
			r.act(&before, i, func(h holder) {
				if wanted(h) {
					s.holders[i], isAllowed = h, true
				}
			})
			return isAllowed
		}
		signs := func(use set) func(holder) bool { return func(h holder) bool { return h.record == use } }
		if isUsed {
			step(a, signs(0b01))
			step(b, signs(0b01))
		}
		step(a, func(h holder) bool { return h.since > 0 })
		s.slot = 3
		step(c, func(h holder) bool { return h.said[former] > 0 })
		if step(a, func(h holder) bool { return h.regained }) {
			t.Error("the rules give the leaf back without B")
		}
		seen = [2]holder{s.holders[a], s.holders[c]}
		seen[0].released = 0 // which only the model knows

		s.holders[a].regained = true // by any rule that would save the block
		step(a, signs(0b10))
		step(c, signs(0b10))
		return seen, s.holders[a].released & (s.holders[b].released | s.holders[c].released)
	}
	rebooted, first := play(false)
	restored, second := play(true)
	if rebooted != restored {
		t.Errorf("the members can tell %+v from %+v", rebooted, restored)
	}
	if first != 0b10 || second != 0b11 {
		t.Errorf("the reboot completes the uses %02b, and the restore %02b", first, second)
	}
}
