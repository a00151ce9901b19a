package coordinator_test

import (
	"context"
	"fmt"
	"sync"
	"testing"

	"github.com/splitkey/splitkey/internal/pool/coordinator"
	"github.com/splitkey/splitkey/internal/pool/folder"
	"github.com/splitkey/splitkey/internal/pool/planner"
)

func TestCreate(t *testing.T) {
	inWorld(t, 7, func(w *world) {
		w.plan(four, seven)
		o := w.done(w.pool.Create(w.Context()))
		w.equal("done, resumed and recovered", []any{o.Done, o.Resumed, len(o.Recovered)}, []any{2, false, 0})
		deposits := w.deposits("pool")
		for i, c := range w.certificates() {
			w.equal("holders", w.holders(c), c.Members.IDs())
			w.equal("the deposit's key", deposits[i].PublicKey, c.PublicKey)
		}
		for _, record := range w.ledger.Records(w.pool.State().Lane.ID) {
			w.equal("a record is final", record.Final, true)
		}
		w.equal("records", w.laneLength(), 2)

		o = w.done(w.pool.Create(w.Context()))
		w.equal("a second run", []any{o.Done, o.Deposits, w.laneLength(), len(w.deposits("pool"))}, []any{0, "", 2, 2})
		w.equal("the earlier deposits", w.pool.EarlierDeposits(), w.path("pool", "deposits", "1", "deposit_data.json"))
		w.allCanExit(2)
	})
}

func TestCreateSurvivesAKillAtEachStep(t *testing.T) {
	for _, kill := range []struct {
		step  string
		times int
	}{
		{"sending", 1}, {"waiting for a block", 1}, {"dealing", 1}, {"storing", 1}, {"proving", 1}, {"sending", 2},
		{"waiting for finality", 1}, {"saving", 1},
	} {
		t.Run(fmt.Sprint(kill), func(t *testing.T) {
			inWorld(t, 4, func(w *world) {
				w.plan(four, four)
				w.killedAt(kill.step, kill.times, func(ctx context.Context) { _, _ = w.pool.Create(ctx) })
				o := w.done(w.pool.Create(w.Context()))
				w.equal("done, deposits and keys", []int{o.Done, len(w.deposits("pool")), len(w.certificates())}, []int{2, 2, 2})
				w.allCanExit(2)
			})
		})
	}
}

func TestAnAbsentMemberFailsOnlyItsOwnCommittees(t *testing.T) {
	inWorld(t, 5, func(w *world) {
		w.plan(four, []id{2, 3, 4, 5})
		w.nodes[5].kill()
		o := must(w.pool.Create(w.Context()))
		w.equal("done, blamed and deposits", []any{o.Done, blamed(o), len(w.deposits("pool"))}, []any{1, []id{5}, 1})
		w.nodes[5].start()
		w.pass(1)
		w.pool = w.pool.With(coordinator.Options{})
		w.equal("done", w.done(w.pool.Resume(w.Context())).Done, 1)
		w.equal("deposits", len(w.deposits("pool")), 2)
	})
}

func TestNoDepositIsWrittenUntilEveryMemberHasConfirmedItsShare(t *testing.T) {
	inWorld(t, 4, func(w *world) {
		w.plan(four)
		w.at("waiting for finality", 1, w.nodes[4].kill)
		w.fails("too few of its members have confirmed", must(w.pool.Create(w.Context())))
		w.equal("deposits", len(w.deposits("pool")), 0)
		w.nodes[4].start()
		w.pass(1)
		w.equal("resumed", w.done(w.pool.Create(w.Context())).Resumed, true)
		w.equal("deposits", len(w.deposits("pool")), 1)
	})
}

func TestAFolderThatDidNotDealAKeyNeverWritesItsDepositAsFresh(t *testing.T) {
	inWorld(t, 4, func(w *world) {
		w.create(four)
		o := w.done(w.open(w.copyFolder("copy", folder.KeyFile)).Create(w.Context()))
		w.equal("fresh and recovered", []int{len(w.deposits("copy")), len(o.Recovered)}, []int{0, 1})

		w.reopen(folder.StoreFile)
		o = w.done(w.pool.Create(w.Context()))
		w.equal("after the loss of the store", []any{o.Deposits, len(o.Recovered), len(w.deposits("pool"))}, []any{"", 1, 1})
	})
}

func TestTwoCopiesThatCreateAtOnceMakeEachKeyOnce(t *testing.T) {
	inWorld(t, 4, func(w *world) {
		w.plan(four, four)
		rival := w.open(w.copyFolder("copy", folder.KeyFile, folder.StoreFile, folder.PayerFile))
		var both sync.WaitGroup
		for _, p := range []*coordinator.Pool{w.pool, rival} {
			both.Go(func() {
				if o, err := p.Create(w.Context()); err != nil || o.Done != 2 {
					w.Errorf("%v, with the error %v", o, err)
				}
			})
		}
		both.Wait()
		w.equal("keys and fresh deposits", []int{len(w.certificates()), len(w.deposits("pool")) + len(w.deposits("copy"))}, []int{2, 2})
	})
}

func TestACheatingDealerIsBarred(t *testing.T) {
	inWorld(t, 5, func(w *world) {
		w.plan(four)
		w.nodes[4].cheats.Store(new("spoilt deals"))
		o := must(w.pool.Create(w.Context()))
		if len(o.Blamed) != 1 || o.Blamed[0].Operator.ID != 4 || o.Blamed[0].Evidence == "" {
			w.Fatalf("%v", o)
		}
		w.equal("barred for good", w.pool.FinalState().Placement.Barred(4), true)
		w.done(w.pool.Create(w.Context()))
		w.equal("members", w.certificates()[0].Members.IDs(), []id{1, 2, 3, 5})

		w.ok(w.pool.LiftBar(w.Context(), []id{4}))
		w.equal("barred", len(w.pool.Barred()), 0)
	})
}

func TestDiscard(t *testing.T) {
	inWorld(t, 5, func(w *world) {
		w.create(four)
		w.plan(four)
		w.refused("are not made yet", w.pool.Plan([][]id{four}, planner.ValidatorOptions{}))
		w.equal("a plan", []int{must(w.pool.Discard(w.Context())), w.laneLength()}, []int{1, 2})

		// One key gets no switch, and the other loses a member before its deposit.
		w.plan(four, []id{1, 2, 3, 5})
		w.nodes[5].kill()
		w.at("waiting for finality", 1, w.nodes[4].kill)
		w.equal("done", must(w.pool.Create(w.Context())).Done, 0)
		w.equal("given up", must(w.pool.Discard(w.Context())), 2)
		status := w.status()
		w.equal("validators and planned", []int{len(status.Validators), status.Planned}, []int{1, 0})
	})
}
