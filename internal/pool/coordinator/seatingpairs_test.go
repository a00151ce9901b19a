package coordinator_test

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/splitkey/splitkey/internal/keys/poolstate"
	"github.com/splitkey/splitkey/internal/pool/coordinator"
	"github.com/splitkey/splitkey/internal/pool/planner"
)

// seater is a command that seats members, in a pool of eight that has one validator with the members 1 to 4.
type seater struct {
	// first orders a seat for operator 5. It is nil for a command that chooses no newcomer.
	first func(context.Context, *world, []coordinator.WholeKey)
	// second names neither operator 5 nor its committee.
	second func(context.Context, *coordinator.Pool, []coordinator.WholeKey)
	// allows says whether second may deal to some members.
	allows func(members []id) bool
}

func anyMembers([]id) bool { return true }

var seaters = map[string]seater{
	"create": {
		first: func(ctx context.Context, w *world, _ []coordinator.WholeKey) {
			w.plan(withFive)
			_, _ = w.pool.Create(ctx)
		},
		second: func(ctx context.Context, p *coordinator.Pool, _ []coordinator.WholeKey) { _, _ = p.Create(ctx) },
		allows: anyMembers,
	},
	"import": {
		first: func(ctx context.Context, w *world, keys []coordinator.WholeKey) {
			_, _ = w.pool.Import(ctx, keys, 4, 0, planner.ValidatorOptions{Committee: withFive})
		},
		second: func(ctx context.Context, p *coordinator.Pool, keys []coordinator.WholeKey) {
			_, _ = p.Import(ctx, keys, 4, 0, planner.ValidatorOptions{})
		},
		allows: func(members []id) bool { return len(members) == 4 },
	},
	"replace": {
		first:  func(ctx context.Context, w *world, _ []coordinator.WholeKey) { _, _ = w.pool.Replace(ctx, 4, 5) },
		second: func(ctx context.Context, p *coordinator.Pool, _ []coordinator.WholeKey) { _, _ = p.Replace(ctx, 4) },
		allows: func(members []id) bool { return !slices.Contains(members, 4) },
	},
	"move": {
		first: func(ctx context.Context, w *world, _ []coordinator.WholeKey) {
			_, _ = w.pool.Move(ctx, nil, []id{1, 2, 5, 6})
		},
		second: func(ctx context.Context, p *coordinator.Pool, _ []coordinator.WholeKey) {
			_, _ = p.Move(ctx, nil, []id{1, 3, 6, 7})
		},
		allows: func(members []id) bool { return slices.Equal(members, []id{1, 3, 6, 7}) },
	},
	"resize": {
		first: func(ctx context.Context, w *world, _ []coordinator.WholeKey) {
			_, _ = w.leavingOut(8).Resize(ctx, nil, 7)
		},
		second: func(ctx context.Context, p *coordinator.Pool, _ []coordinator.WholeKey) { _, _ = p.Resize(ctx, nil, 7) },
		allows: func(members []id) bool { return len(members) == 7 && slices.Equal(members[:4], four) },
	},
	"rebalance": {
		first: func(ctx context.Context, w *world, _ []coordinator.WholeKey) {
			w.label("provider", "a", "b", "c", "c")
			_, _, _ = w.leavingOut(6, 7, 8).Rebalance(ctx)
		},
		second: func(ctx context.Context, p *coordinator.Pool, _ []coordinator.WholeKey) { _, _, _ = p.Rebalance(ctx) },
		allows: anyMembers,
	},
	"refresh": {
		second: func(ctx context.Context, p *coordinator.Pool, _ []coordinator.WholeKey) { _, _ = p.Refresh(ctx, nil) },
		allows: func(members []id) bool { return slices.Equal(members, four) },
	},
	"resume": {
		second: func(ctx context.Context, p *coordinator.Pool, _ []coordinator.WholeKey) { _, _ = p.Resume(ctx) },
		allows: anyMembers,
	},
}

// seatChange is a fact or a flag that changes between two commands, and the committees that it forbids.
type seatChange struct {
	apply   func(*world)
	forbids func(members []id) bool
}

func hasFive(members []id) bool { return slices.Contains(members, 5) }

var seatChanges = map[string]seatChange{
	"left out": {func(w *world) { w.pool = w.leavingOut(5) }, hasFive},
	"dead":     {func(w *world) { w.nodes[5].kill() }, hasFive},
	"barred":   {func(w *world) { w.ok(w.pool.Bar(w.Context(), []id{5})) }, hasFive},
	"label": {
		func(w *world) { w.label("provider", "acme", "acme", "c", "d", "acme") },
		func(members []id) bool {
			sharing := slices.DeleteFunc(slices.Clone(members), func(m id) bool { return m != 1 && m != 2 && m != 5 })
			return hasFive(members) && len(sharing) > len(members)/3
		},
	},
}

func TestEachPairOfSeatingCommandsKeepsToTheLastFlagsAndRules(t *testing.T) {
	t.Parallel()
	for firstName, first := range seaters {
		for changeName, change := range seatChanges {
			for secondName, second := range seaters {
				if first.first != nil {
					t.Run(fmt.Sprintf("%s, %s, %s", firstName, changeName, secondName), func(t *testing.T) {
						inWorld(t, 8, func(w *world) { w.runPair(first, change, second) })
					})
				}
			}
		}
	}
}

func (w *world) runPair(first seater, change seatChange, second seater) {
	w.create(four)
	keys := wholeKeys(1)
	w.beforeDealing(func(ctx context.Context) { first.first(ctx, w, keys) })
	w.ok(w.pool.ReadLog(w.Context()))
	before := w.pool.State()
	if !slices.ContainsFunc(before.InOrder(), func(v *poolstate.Validator) bool { return v.Open != nil && change.forbids(v.Open.Members) }) {
		w.Fatal("the first command has left no open move that the change forbids")
	}
	change.apply(w)
	printed := w.reseated()
	second.second(w.Context(), w.pool, keys)
	printed += w.reseated()
	for _, v := range w.pool.State().InOrder() {
		was := before.Validator(v.ValidatorID)
		if v.NextGeneration() == was.NextGeneration() {
			continue
		}
		members := v.Members()
		w.equal("holders", w.holders(w.certificateOf(v.PublicKey)), members)
		if change.forbids(members) || !second.allows(members) {
			w.Errorf("shares were dealt to %v", members)
		}
		names := "op" + strings.ReplaceAll(strings.Trim(fmt.Sprint(members), "[]"), " ", ", op")
		if was != nil && was.Open != nil && !strings.Contains(printed, "ordered for "+names+",") {
			w.Errorf("the mandate was for %v, and %v were dealt without a word:\n%s", was.Open.Members, members, printed)
		}
	}
}
