package coordinator_test

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/keys/mandate"
	"github.com/splitkey/splitkey/internal/keys/poolstate"
	"github.com/splitkey/splitkey/internal/pool/autoreplace"
	"github.com/splitkey/splitkey/internal/pool/coordinator"
	"github.com/splitkey/splitkey/internal/pool/report"
)

func TestReplace(t *testing.T) {
	inWorld(t, 5, func(w *world) {
		before := w.create(four, []id{1, 2, 3, 5})
		w.nodes[4].kill()
		began := w.epoch()
		o := w.done(w.pool.Replace(w.Context(), 4))
		after := w.certificates()
		w.equal("done and epoch", []any{o.Done, o.Epoch}, []any{1, began + poolstate.Lead})
		w.equal("the key", after[0].PublicKey, before[0].PublicKey)
		w.equal("holders", w.holders(after[0]), []id{1, 2, 3, 5})
		w.equal("the other's generation", after[1].Generation, 0)
		w.equal("retired", w.pool.FinalState().Retired[4], true)

		records := w.laneLength()
		w.equal("a second run", []int{w.done(w.pool.Replace(w.Context(), 4)).Done, w.laneLength()}, []int{0, records})
		w.pass(2)
		w.equal("unerased", w.status().Validators[0].Unerased, four)
		w.eraseOldShares()
		w.equal("unerased", w.status().Validators[0].Unerased, []id{4})
		w.allCanExit(2)
	})
}

func TestReplaceSurvivesAKillAtEachStep(t *testing.T) {
	for _, kill := range []struct {
		step  string
		times int
	}{
		{"sending", 2}, {"waiting for a block", 1}, {"storing", 1}, {"sending", 3}, {"waiting for finality", 1},
		{"waiting for the handover", 1}, {"saving", 1},
	} {
		t.Run(fmt.Sprint(kill), func(t *testing.T) {
			inWorld(t, 5, func(w *world) {
				w.create(four)
				w.killedAt(kill.step, kill.times, func(ctx context.Context) { _, _ = w.pool.Replace(ctx, 4) })
				w.done(w.pool.Replace(w.Context(), 4))
				c := w.certificates()[0]
				w.equal("generation and holders", []any{c.Generation, w.holders(c)}, []any{1, []id{1, 2, 3, 5}})
			})
		})
	}
}

func TestTheMembersFinishASwitchWithNoCommand(t *testing.T) {
	inWorld(t, 5, func(w *world) {
		w.create(four)
		w.killedAt("waiting for finality", 1, func(ctx context.Context) { _, _ = w.pool.Replace(ctx, 4) })
		v := w.status().Validators[0]
		w.equal("under way", []any{v.Generation, v.Needs, v.SwitchesAt}, []any{0, report.NeedsHandover, w.epoch() + poolstate.Lead})
		w.pass(poolstate.Lead)
		v = w.status().Validators[0]
		w.equal("afterwards", []any{v.Generation, v.Needs, v.FromEpoch, v.Signing}, []any{1, "", w.epoch(), 4})
	})
}

func TestResizeMoveAndRefresh(t *testing.T) {
	inWorld(t, 7, func(w *world) {
		w.create(four)
		w.done(w.pool.Resize(w.Context(), nil, 7))
		w.equal("holders", w.holders(w.certificates()[0]), seven)
		w.equal("a refresh before that takes effect", w.done(w.pool.Refresh(w.Context(), nil)).Done, 0)
		w.pass(1)
		w.done(w.pool.Refresh(w.Context(), nil))
		w.done(w.pool.Move(w.Context(), nil, []id{7, 6, 5, 4}))
		c := w.certificates()[0]
		w.equal("generation and holders", []any{c.Generation, w.holders(c)}, []any{3, []id{4, 5, 6, 7}})
		w.allCanExit(1)
	})
}

func TestAMoveWaitsForTheOneBefore(t *testing.T) {
	inWorld(t, 6, func(w *world) {
		w.create(four)
		w.killedAt("waiting for finality", 1, func(ctx context.Context) { _, _ = w.pool.Replace(ctx, 4, 5) })
		w.done(w.pool.Replace(w.Context(), 3, 6))
		c := w.certificates()[0]
		w.equal("generation and holders", []any{c.Generation, w.holders(c)}, []any{2, []id{1, 2, 5, 6}})
	})
}

func TestANewcomerThatFailsIsExchanged(t *testing.T) {
	inWorld(t, 6, func(w *world) {
		w.create(four, []id{1, 2, 3, 6}) // so that 5 is the least loaded
		w.nodes[5].kill()
		w.done(w.pool.Replace(w.Context(), 4))
		w.equal("holders", w.holders(w.certificates()[0]), []id{1, 2, 3, 6})
	})
}

func TestAMemberIsLeftWithNoShareOnlyIfTheStakerSaysSo(t *testing.T) {
	inWorld(t, 4, func(w *world) {
		w.create(four)
		w.nodes[4].kill()
		w.fails("--without op4", must(w.pool.Refresh(w.Context(), nil)))
		w.equal("generations", len(w.pool.State().InOrder()[0].Generations), 1)
		w.done(w.pool.With(coordinator.Options{Without: []id{4}}).Refresh(w.Context(), nil))
		w.equal("holders", w.holders(w.certificates()[0]), []id{1, 2, 3})
	})
}

func TestAStalledHandoverFailsTheCommandAndEndsByItself(t *testing.T) {
	inWorld(t, 5, func(w *world) {
		w.create(four)
		fence := func(is bool) { w.nodes[1].fenced.Store(is); w.nodes[2].fenced.Store(is) }
		w.at("waiting for finality", 1, func() { fence(true) })
		w.fails("cannot rule out a vote", must(w.pool.Replace(w.Context(), 4)))
		w.equal("needs", w.status().Validators[0].Needs, report.NeedsCertificate)
		fence(false)
		w.equal("done", w.done(w.pool.Resume(w.Context())).Done, 1)
		w.equal("generation", w.certificates()[0].Generation, 1)
	})
}

func TestLostSharesAreDealtAgainByTheGenerationBefore(t *testing.T) {
	inWorld(t, 6, func(w *world) {
		w.create(four)
		restores := []func(){w.nodes[5].backup(), w.nodes[6].backup()}
		w.done(w.pool.Move(w.Context(), nil, []id{1, 2, 5, 6}))
		for _, restore := range restores {
			restore()
		}
		w.pass(2)
		w.equal("needs", w.status().Validators[0].Needs, report.NeedsNewShares)
		w.done(w.pool.Resume(w.Context()))
		c := w.certificates()[0]
		w.equal("generation and holders", []any{c.Generation, w.holders(c)}, []any{2, []id{1, 2, 5, 6}})
	})
}

func TestSharesThatARefreshHasLostAreDealtAgain(t *testing.T) {
	inWorld(t, 4, func(w *world) {
		w.create(four)
		restores := []func(){w.nodes[3].backup(), w.nodes[4].backup()}
		w.done(w.pool.Refresh(w.Context(), nil))
		for _, restore := range restores {
			restore()
		}
		w.pass(2)
		w.done(w.pool.Resume(w.Context()))
		c := w.certificates()[0]
		w.equal("generation and holders", []any{c.Generation, w.holders(c)}, []any{2, four})
	})
}

func TestRebalance(t *testing.T) {
	inWorld(t, 5, func(w *world) {
		w.create(four, four, four, four, four)
		w.equal("the preview", []int{must(w.pool.PreviewRebalance(w.Context())).Validators, w.laneLength()}, []int{4, 2})
		o, passedOver, err := w.pool.Rebalance(w.Context())
		w.equal("done and passed over", []int{w.done(o, err).Done, passedOver}, []int{4, 0})
		for _, operator := range w.pool.Assess().Load {
			w.equal("seats", operator.Seats, 4)
		}
	})
}

func TestACommandAsksOnlyTheMembersOfWhatItChanges(t *testing.T) {
	inWorld(t, 8, func(w *world) {
		keys := []tbls.PublicKey{w.create(four, []id{5, 6, 7, 8})[0].PublicKey}
		w.reopen()
		w.hook(func(of id, _ bool, _ []byte) error {
			if of > 4 {
				w.Errorf("operator %d is called", of)
			}
			return nil
		})
		w.done(w.pool.Refresh(w.Context(), keys))
		w.ok(w.pool.SetDelay(w.Context(), 2*poolDelay))
	})
}

func TestTheStandingRuleReplacesADeadMember(t *testing.T) {
	inWorld(t, 6, func(w *world) {
		w.create(four)
		w.ok(w.pool.SetRule(w.Context(), mandate.AutoReplacePolicy{Spares: []id{5}, After: 2 * epochLength, Pause: time.Hour}))
		w.ok(w.pool.Close())
		w.pool = w.openOffline("pool")
		w.nodes[4].kill()
		w.fails("too few of its members accuse op4", must(w.pool.Mend(w.Context(), 4)))
		w.pass(4)
		calledFor := must(autoreplace.Assess(must(w.pool.Look(w.Context()))))
		w.ok(autoreplace.Mend(w.Context(), w.pool, calledFor, func(string) {}))
		w.equal("holders", w.holders(w.certificates()[0]), []id{1, 2, 3, 5})
	})
}
