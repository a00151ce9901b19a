package adversary_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/splitkey/splitkey/internal/eth/duty"
)

// amnesia stages the attack. In a first slot f members are down, and the Byzantine members behave honestly. Then one
// signer loses its disk, and the f come back. It returns those f+1, which know nothing of that slot.
func (n *network) amnesia(first duty.Duty, restart func(*node)) []*node {
	how, f := n.how, len(n.gang)
	ignorant := n.nodes[f : 2*f+1]
	for _, o := range ignorant[1:] {
		o.down = true
	}
	n.how = nil
	n.issue(first)
	n.runSlot(first.Slot)
	n.how = how
	for _, o := range ignorant {
		restart(o)
	}
	return ignorant
}

func TestBaitSlashesOnlyWithoutTheFence(t *testing.T) {
	baits := map[string]func(n *network, ignorant []*node, s duty.Slot){
		"double": func(n *network, ignorant []*node, s duty.Slot) {
			n.issue(attestation(s), ignorant...)
		},
		"surround": func(n *network, ignorant []*node, s duty.Slot) {
			for _, o := range ignorant {
				o.bait = func(a *duty.Attestation) { a.Source.Epoch = 0 }
			}
			n.issue(attestation(s))
		},
	}
	for name, lay := range baits {
		for f := 1; f <= 2; f++ {
			for lead := range duty.Slot(3*f + 1) {
				for _, fenced := range []bool{false, true} {
					how := []string{"silent", "bad_signature", "false_history", "equivocate"}[lead%4]
					if name == "surround" && how == "bad_signature" {
						how = "withhold" // a surround shows only once it is proposed, and by then a forger is no longer heard
					}
					t.Run(fmt.Sprintf("%s f=%d lead=%d %s fenced=%v", name, f, lead, how, fenced), func(t *testing.T) {
						t.Parallel()
						n := newNetwork(t, f, how)
						restart := n.forget
						if fenced {
							restart = n.boot
						}
						ignorant, second := n.amnesia(attestation(16), restart), 17+lead
						if name == "surround" {
							second = 24 + lead
						}
						lay(n, ignorant, second)
						n.runSlot(second)
						if slashed := len(n.judge.Slashed()) > 0; slashed == fenced {
							t.Errorf("slashed: %v; lies told: %v", slashed, n.told)
						}
					})
				}
			}
		}
	}
}

func TestSecondBlockIsSlashed(t *testing.T) {
	n := newNetwork(t, 1)
	s, restored, missed := n.slotLedBy(adversaryID, 8), n.nodes[1], n.nodes[2]
	missed.down = true
	n.issue(proposal(s))
	n.runUntil(n.chain.Start(s).Add(500 * time.Millisecond))
	if !n.landed[proposal(s)] {
		t.Fatal("the first block did not land")
	}
	n.how, n.nodes[3].down = []string{"silent"}, true
	for _, o := range []*node{restored, missed} {
		n.forget(o)
	}
	n.issue(proposal(s), restored, missed)
	n.runSlot(s)
	if len(n.judge.Slashed()) == 0 {
		t.Errorf("not slashed; lies told: %v", n.told)
	}
}

// The first vote never reaches the chain by honest hands: the adversary collects the honest partials, and keeps them
// for later. It completes the second vote too if it collects again, and otherwise has an honest collector do that.
func TestBothHalvesAreSubmitted(t *testing.T) {
	for lead := range duty.Slot(4) {
		n := newNetwork(t, 1, "false_history")
		restored, missed := n.nodes[1], n.nodes[2]
		missed.down = true
		first := n.slotLedBy(adversaryID, 16)
		n.issue(attestation(first))
		n.runSlot(first)
		if len(n.landed) > 0 {
			t.Fatal("two honest members made a signature")
		}
		n.forget(restored)
		n.forget(missed)
		second, want := first+1+lead, 1
		if n.leader(second, 1) == adversaryID || n.leader(second, 2) == adversaryID { // the first f+1 leaders collect
			want = 2
		}
		n.issue(attestation(second), restored, missed)
		n.runSlot(second)
		if n.byAdversary != want || len(n.judge.Slashed()) == 0 {
			t.Errorf("in slot %d the adversary submitted %d signatures, want %d, and slashed %v", second, n.byAdversary, want, n.judge.Slashed())
		}
	}
}

func TestAnotherValidatorsTurnIsNoBait(t *testing.T) {
	n := newNetwork(t, 1, "silent")
	n.issue(attestation(16))
	n.issue(duty.Duty{Kind: duty.KindAttestation, Slot: 17, Validator: 1})
	n.runSlot(16)
	n.runSlot(17)
	if len(n.landed) != 2 || slices.ContainsFunc(n.sent, func(s sentFrame) bool { return s.from == adversaryID }) {
		t.Errorf("%d duties landed; lies told: %v", len(n.landed), n.told)
	}
}
