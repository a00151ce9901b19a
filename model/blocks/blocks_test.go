// Package blocks_test searches every state of one block's agreement, for three honest members and a liar.
// Each honest member's node is fresh, lagging or silent.
//
// The state is what the honest members have said, as in rounds.pml. A rule may fire once its messages exist, and never has
// to, which covers any delay and order. The liar adds one to any count at will, signs any report, and may lead any round.
//
// There is no clock, and the rules on fees never loosen. Any member may leave a round at any time, so the safety holds for
// every timer. "deadlock" is about a patient timer that was not taken: see journal/decisions/grey-blocks.md.
package blocks_test

import (
	"flag"
	"testing"

	"github.com/splitkey/splitkey/internal/lab/tier"
)

var deep = flag.Bool("deep", false, "search three rounds: 48 million states")

func (w world) search() (states int, flaw string) {
	seen, todo := map[[honest]uint32]bool{}, []state{{}}
	for len(todo) > 0 {
		s := todo[0]
		todo = todo[1:]
		forced := w.moves(&s, func(next state) {
			if key := w.key(&next); !seen[key] {
				seen[key] = true
				todo = append(todo, next)
			}
		})
		if flaw := w.flaw(&s, forced); flaw != "" {
			return len(seen), flaw
		}
	}
	return len(seen), ""
}

func TestTheRulesHoldWithEveryMixOfNodes(t *testing.T) {
	tier.Also(t, "deep-blocks", "-deep")
	w, total := world{rounds: 2}, 0
	if *deep {
		w.rounds = mostRounds
	}
	for _, w.begun = range []bool{false, true} {
		for mix := range 27 {
			if w.nodes = [honest]int{mix / 9, mix / 3 % 3, mix % 3}; w.nodes[0] > w.nodes[1] || w.nodes[1] > w.nodes[2] {
				continue // the members are alike
			}
			states, flaw := w.search()
			if total += states; flaw != "" {
				t.Errorf("%q breaks in %+v", flaw, w)
			}
		}
	}
	t.Logf("%d states", total)
}

func TestEachControlBreaksAProperty(t *testing.T) {
	for off, c := range map[string]struct {
		breaks string
		nodes  [honest]int
	}{
		"reports":          {breaks: "agreement"},
		"no-late-commit":   {breaks: "agreement"},
		"sign-on-decision": {breaks: "split-partials"},
		"barred":           {"stale-parent", [honest]int{fresh, fresh, lagging}},
		"floor":            {breaks: "fees"},
		"lender-follows":   {"fees", [honest]int{fresh, fresh, silent}},
		"block-held":       {breaks: "nobody-holds-it"},
		"word-of-f+1":      {breaks: "before-the-slot"},
		"unvoted-leave":    {breaks: "deadlock"},
		"leavers-answer":   {breaks: "deadlock"},
		"signers-answer":   {breaks: "deadlock"},
		"commits-answer":   {breaks: "deadlock"},
	} {
		t.Run(off, func(t *testing.T) {
			t.Parallel()
			w := world{rounds: 2, nodes: c.nodes, begun: c.breaks != "before-the-slot", off: off}
			if _, flaw := w.search(); flaw != c.breaks {
				t.Errorf("it breaks %q, want %q", flaw, c.breaks)
			}
		})
	}
}
