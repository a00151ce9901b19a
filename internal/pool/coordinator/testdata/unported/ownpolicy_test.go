package coordinator_test

import (
	"context"
	"fmt"
	"slices"
	"testing"

	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/keys/poollog"
)

func TestAChangeOfOwnPolicyKeepsTheRestAndItsSchedule(t *testing.T) {
	for _, cutShort := range []bool{false, true} {
		t.Run(fmt.Sprint("cut short ", cutShort), func(t *testing.T) {
			inWorld(t, 4, func(w *world) {
				ctx := w.Context()
				made := w.create(four, four)
				payTo := func(v int, from duty.Epoch, account byte) {
					must(w.pool.ChangeOwnPolicy(ctx, []tbls.PublicKey{made[v].PublicKey}, from,
						func(own *manifest.OwnPolicy) { own.FeeRecipient = duty.Address{account} }))
				}
				soon, later := w.epoch()+20, w.epoch()+100
				payTo(0, 0, 4)
				payTo(1, 0, 5)
				payTo(1, later, 6)
				graffiti := func(own *manifest.OwnPolicy) { own.Graffiti = "x" }
				if cutShort {
					cut, interrupt := context.WithCancel(ctx)
					w.pool.Progress = func(step string, done, _ int) {
						if step == "appending the mandates" && done == 2 { // the next one brings the schedule back
							interrupt()
						}
					}
					w.refused("canceled", errorOf(w.pool.ChangeOwnPolicy(cut, nil, soon, graffiti)))
					interrupt()
					w.reopen(w.store())
				}
				must(w.pool.ChangeOwnPolicy(ctx, nil, soon, graffiti))

				due := func(from duty.Epoch, account byte) poollog.DueOwnPolicy {
					return poollog.DueOwnPolicy{From: from, Own: manifest.OwnPolicy{FeeRecipient: duty.Address{account}, Graffiti: "x"}}
				}
				for v, want := range [][]poollog.DueOwnPolicy{{due(soon, 4)}, {due(soon, 5), due(later, 6)}} {
					if got := w.pool.State().OwnPoliciesFrom(made[v].Ticket, soon); !slices.Equal(got, want) {
						w.Errorf("validator %d has %v, want %v", v, got, want)
					}
				}
				if left := manifest.Files(w.path("pool", "unfinished-own-policy")); len(left) > 0 {
					w.Errorf("%v is left", left)
				}
			})
		})
	}
}
