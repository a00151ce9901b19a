package coordinator_test

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"testing"

	"github.com/splitkey/splitkey/internal/keys/keyapi"
	"github.com/splitkey/splitkey/internal/pool/coordinator"
	"github.com/splitkey/splitkey/internal/pool/folder"
	"github.com/splitkey/splitkey/internal/pool/logcopy"
	"github.com/splitkey/splitkey/internal/pool/report"
)

// label has the pool give operators 1, 2 and so on a label, with one value for each.
func (w *world) label(key string, values ...string) {
	w.Helper()
	for i, value := range values {
		w.ok(w.pool.CorrectLabels(w.Context(), id(i+1), map[string]string{key: value}))
	}
}

func (w *world) rebalance() (*report.Outcome, error) {
	outcome, _, err := w.pool.Rebalance(w.Context())
	return outcome, err
}

func (w *world) expectMembers(validator int, want ...id) {
	w.Helper()
	c := w.validators()[validator]
	if got := w.signers(c); !slices.Equal(got, want) || len(c.Members) != len(want) {
		w.Errorf("the members are %v, and %v hold a share; want %v", c.Members.IDs(), got, want)
	}
}

func TestThePoolChoosesWhichLabelsAreHard(t *testing.T) {
	inWorld(t, 4, func(w *world) {
		w.label("region", "eu", "eu", "us", "asia")
		must(w.pool.ChooseCommittees(w.Context(), []int{4}, nil))
		w.refused("no operator has a label", w.pool.SetHardLabels(w.Context(), []string{"regoin"}))
		w.ok(w.pool.SetHardLabels(w.Context(), []string{"Region"}))

		w.restore(nil) // the log has it, and not only the store
		w.ok(w.pool.ReadLog(w.Context()))
		_, err := w.pool.ChooseCommittees(w.Context(), []int{4}, nil)
		w.refused("pool labels --hard", err)
		_, err = w.pool.ChooseCommittees(w.Context(), []int{4}, four)
		w.refused("hard label region=eu", err)
	})
}

func TestEachChangeOfPlacementTakesAMandate(t *testing.T) {
	inWorld(t, 6, func(w *world) {
		w.create(four, four)
		w.label("region", "eu")
		w.ok(w.pool.Bar(w.Context(), []id{6}))
		w.reopenOffline()
		_, errMove := w.pool.Move(w.Context(), nil, []id{1, 2, 3, 5})
		_, errRebalance := w.rebalance()
		for name, err := range map[string]error{
			"hard":      w.pool.SetHardLabels(w.Context(), []string{"region"}),
			"correct":   w.pool.CorrectLabels(w.Context(), 1, map[string]string{"region": "us"}),
			"bar":       w.pool.Bar(w.Context(), []id{5}),
			"lift":      w.pool.LiftBar(w.Context(), []id{6}),
			"move":      errMove,
			"rebalance": errRebalance,
		} {
			if _, unsigned := errors.AsType[*coordinator.UnsignedError](err); !unsigned {
				t.Errorf("%s, with no guardian: %v", name, err)
			}
		}
	})
}

func TestABarredOperatorLosesItsPlaceInPlansAndOpenMoves(t *testing.T) {
	inWorld(t, 6, func(w *world) {
		w.create(four)
		w.plan([]id{1, 2, 3, 5})
		w.cutAt(keyapi.Open.Name, nil, func() {
			must(w.pool.Create(w.Context()))
			must(w.pool.Move(w.Context(), nil, []id{1, 2, 3, 5}))
		})
		w.ok(w.pool.Bar(w.Context(), []id{4, 5}))
		w.done(w.pool.Resume(w.Context()))
		w.done(w.pool.Create(w.Context()))
		w.expectMembers(0, 1, 2, 3, 6)
		w.expectMembers(1, 1, 2, 3, 6)

		w.pool = w.pool.With(coordinator.Options{LeftOut: []id{6}})
		_, err := w.pool.ChooseCommittees(w.Context(), []int{4}, nil)
		w.refused("add operators", err)
		w.ok(w.pool.LiftBar(w.Context(), []id{5}))
		if got := must(w.pool.ChooseCommittees(w.Context(), []int{4}, nil))[0]; !slices.Equal(got, []id{1, 2, 3, 5}) {
			t.Errorf("the plan has %v", got)
		}
	})
}

// cheatWithinOneCommand has op3 caught as the first key's dealer, when the second key's move to it has passed the gate.
func cheatWithinOneCommand(w *world) {
	w.create(four, []id{1, 2, 4, 5})
	w.pool.FirstBatch = 1
	w.spoilDeals(3)
	outcome := must(w.pool.Move(w.Context(), nil, withFive))
	w.expectMembers(1, 1, 2, 4, 5)
	w.fails("op3 is barred", outcome)
}

func TestAProvedCheatGetsNoNewSeat(t *testing.T) {
	t.Run("in the command that catches it", func(t *testing.T) { inWorld(t, 5, cheatWithinOneCommand) })
	inWorld(t, 5, func(w *world) {
		w.plan(four)
		w.cutAt(keyapi.Open.Name, nil, func() { must(w.pool.Create(w.Context())) })

		// With no guardian at hand, only the folder knows. The cheat is honest from now on.
		w.reopenOffline()
		w.spoilDeals(1)
		w.fails("it cheated", must(w.pool.Create(w.Context())))
		w.reopenOffline()
		w.fails("op1 is barred", must(w.pool.Create(w.Context())))

		w.reopen()
		w.done(w.pool.Create(w.Context()))
		w.expectMembers(0, 2, 3, 4, 5)
		other := w.open(w.copyFolder("other", folder.KeyFile, folder.StoreFile))
		if got := other.Barred(); !slices.Equal(got, []id{1}) {
			t.Errorf("a folder with no evidence bars %v", got)
		}

		w.ok(w.pool.LiftBar(w.Context(), []id{1}))
		w.reopen()
		if got := w.pool.Barred(); len(got) > 0 {
			t.Errorf("%v are barred after the lift", got)
		}
	})
}

func TestACommandThatHasTheGuardianBarsTheCheatThatItCatches(t *testing.T) {
	inWorld(t, 4, func(w *world) {
		w.plan(four)
		w.spoilDeals(1)
		w.fails("it cheated", must(w.pool.Create(w.Context())))
		if !w.pool.State().Placement.Barred(1) {
			t.Error("the log does not bar the cheat")
		}
	})
}

func TestANamedMemberIsNeverExchanged(t *testing.T) {
	inWorld(t, 6, func(w *world) {
		w.create(four)
		w.nodes[5].kill()
		w.fails("op5", must(w.pool.Move(w.Context(), nil, []id{1, 2, 3, 5})))
		w.expectMembers(0, four...)
		w.nodes[5].start()
		w.done(w.pool.Move(w.Context(), nil, []id{5, 3, 2, 1}))
		w.expectMembers(0, 1, 2, 3, 5)
	})
}

func TestARebalanceMendsACorrectedLabelAndWaitsForASilentMember(t *testing.T) {
	inWorld(t, 6, func(w *world) {
		w.create(four)
		w.label("provider", "a", "b", "c", "c", "a")
		w.ok(w.pool.Bar(w.Context(), []id{3}))
		w.nodes[2].kill()
		outcome, passedOver, err := w.pool.Rebalance(w.Context())
		if w.done(outcome, err).Done != 0 || passedOver != 1 {
			t.Errorf("%d were reshared, and %d passed over", outcome.Done, passedOver)
		}
		w.nodes[2].start()
		w.done(w.rebalance())
		if shared := w.pool.Assess().Shared; len(shared) > 0 || !w.validators()[0].Members.Has(6) {
			t.Errorf("the members are %v, and share %v", w.validators()[0].Members.IDs(), shared)
		}
	})
}

func TestAReaderSeesWhoSharesAClientOrAHostedNode(t *testing.T) {
	inWorld(t, 4, func(w *world) {
		w.create(four)
		w.label("provider", "acme", "acme")
		reader := w.openReadOnly()
		w.pool = reader
		falsify(w, four, keyapi.ListNodes, func(m id, _ keyapi.None, nodes *[]keyapi.BeaconNode) {
			*nodes = map[id][]keyapi.BeaconNode{
				1: {{Client: "prysm", Host: "infura.io"}, {Client: "teku"}, {Client: "geth", Execution: true}},
				2: {{Client: "prysm"}, {Client: "prysm", Host: "\x1b[2J"}, {Client: "geth", Host: "infura.io", Execution: true}},
				3: {{Client: "prysm", Host: "infura.io"}},
				4: {{Client: "\x1b[2J", Host: "\x1b[2J"}, {Client: "besu", Host: "infura.io", Execution: true}},
			}[m]
		})
		w.ok(reader.ReadLog(w.Context()))
		shared := must(must(reader.Look(w.Context())).SharedCauses())
		var got []string
		for _, cause := range shared.Causes {
			got = append(got, fmt.Sprint(cause.Cause, cause.Operators))
		}
		want := []string{
			"beacon client=prysm[1 2 3]", "execution client=geth[1 2]", "hosted execution node=infura.io[2 4]",
			"hosted node=infura.io[1 3]", "provider=acme[1 2]",
		}
		if !slices.Equal(got, want) || !slices.Equal(shared.Unknown, []id{4}) {
			t.Errorf("got %q, and %v are unknown", got, shared.Unknown)
		}
	})
}

func TestNoCrashLosesOrDoublesAChangeOfPlacement(t *testing.T) {
	everyCrashOfFew(t, []id{0}, func(w *world, c crash) bool {
		w.ok(w.pool.Bar(w.Context(), []id{4}))
		changes := []func(context.Context) error{
			func(ctx context.Context) error {
				return w.pool.CorrectLabels(ctx, 1, map[string]string{"region": "eu"})
			},
			func(ctx context.Context) error { return w.pool.SetHardLabels(ctx, []string{"region"}) },
			func(ctx context.Context) error { return w.pool.Bar(ctx, []id{3}) },
			func(ctx context.Context) error { return w.pool.LiftBar(ctx, []id{4}) },
		}
		confirmed := w.pool.State().Records
		happened := c.during(w, func(ctx context.Context) {
			for _, change := range changes {
				if change(ctx) == nil {
					confirmed++
				}
			}
		})
		// Repeating a change would hide its loss.
		w.ok(w.pool.ReadAndConfirm(w.Context()))
		if height := w.pool.State().Records; height < confirmed {
			w.Errorf("%d entries were confirmed, and the log has %d", confirmed, height)
		}
		for _, change := range changes {
			w.ok(change(w.Context()))
		}
		w.restore(nil)
		w.ok(w.pool.ReadLog(w.Context()))
		rules := w.pool.State().Placement
		got := fmt.Sprint(len(must(must(logcopy.Open(w.pool.Folder())).Mandates())), rules.Hard(), rules.Corrected(1), w.pool.Barred())
		if got != "5 [region] map[region:eu] [3]" {
			w.Errorf("the log's mandates, hard labels, correction and bars are %s", got)
		}
		return happened
	})
}

func TestNoCrashLosesAShareInAMoveOrARebalance(t *testing.T) {
	for name, command := range map[string]func(context.Context, *world) (*report.Outcome, error){
		"move": func(ctx context.Context, w *world) (*report.Outcome, error) {
			return w.pool.Move(ctx, nil, []id{1, 2, 3, 5})
		},
		"rebalance": func(ctx context.Context, w *world) (*report.Outcome, error) {
			outcome, _, err := w.pool.Rebalance(ctx)
			return outcome, err
		},
	} {
		t.Run(name, func(t *testing.T) {
			everyCrash(t, 5, []id{0, 2, 4, 5}, func(w *world, c crash) bool {
				old := w.create(four)[0]
				w.label("provider", "a", "b", "c", "c")
				happened := c.during(w, func(ctx context.Context) { _, _ = command(ctx, w) })
				if got := w.signers(old); len(got) != 4 {
					w.Fatalf("before the handover only %v hold the old shares", got)
				}
				w.done(command(w.Context(), w))
				next := w.validators()[0]
				if got := w.signers(next); next.Generation != 1 || !next.Members.Has(5) || len(got) < 3 {
					w.Fatalf("%v hold generation %d, of %v", got, next.Generation, next.Members.IDs())
				}
				w.oneCommittee(old.PublicKey)
				w.pass(1)
				w.allCanExit(1)
				return happened
			})
		})
	}
}
