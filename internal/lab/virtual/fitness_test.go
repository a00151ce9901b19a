package virtual_test

import (
	"testing"
	"time"

	"github.com/splitkey/splitkey/internal/lab/virtual"
)

// An operator looks at itself once in a slot. Each setback here comes just after that look.
func TestAnOperatorTakesItsWordBackSoonAfterASetback(t *testing.T) {
	t.Parallel()
	for name, setback := range map[string]func(*virtual.Network){
		"its clock is set": func(n *virtual.Network) { n.Operator(1).SetClock(time.Minute) },
		"its node stops":   func(n *virtual.Network) { n.Operator(1).Nodes[0].Stop() },
		"its links end": func(n *virtual.Network) {
			for _, o := range n.Operators(2, 3, 4) {
				o.Kill()
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			virtual.Run(t, virtual.Options{Scenario: "{slots: 4, validators: 1, proposal_share: 0}"}, func(n *virtual.Network) {
				o := n.Operator(1)
				n.RunTo(3.7)
				if !o.Status().Profile.Sound {
					n.T.Fatal("a healthy operator does not say that it is sound")
				}
				setback(n)
				n.RunTo(3.95)
				if o.Status().Profile.Sound {
					n.T.Error("three seconds later, it still says that it is sound")
				}
			})
		})
	}
}
