package coordinator_test

import (
	"context"
	"strings"
	"testing"
	"time"

	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/keys/keyapi"
	"github.com/splitkey/splitkey/internal/keys/mandate"
	"github.com/splitkey/splitkey/internal/keys/poolstate"
	"github.com/splitkey/splitkey/internal/keys/sharedb"
	"github.com/splitkey/splitkey/internal/pool/folder"
)

func TestARefusedMoveDoesNotDealTheOneThatIsOpen(t *testing.T) {
	inWorld(t, 6, func(w *world) {
		w.create(four)
		w.done(w.pool.Replace(w.Context(), 6))
		w.cutAt(keyapi.Deal.Name, nil, func() { _, _ = w.pool.Replace(w.Context(), 4, 5) })
		w.equal("the open move", w.pool.State().InOrder()[0].Open.Members, []id{1, 2, 3, 5})

		if o := must(w.pool.Move(w.Context(), nil, []id{1, 2, 3, 6})); o.Err() == nil {
			w.Errorf("a move to a retired operator is done: %v", o)
		}
		if o := must(w.pool.Resize(w.Context(), nil, 7)); o.Err() == nil {
			w.Errorf("four operators make a committee of seven: %v", o)
		}
		w.equal("the members", w.pool.State().InOrder()[0].Members(), four)
	})
}

func TestAMoveThatARivalOverrulesInTheSameBlockIsNotDone(t *testing.T) {
	inWorld(t, 6, func(w *world) {
		w.create(four)
		ours, theirs := []id{1, 2, 3, 5}, []id{1, 2, 3, 6}
		state := w.pool.State()
		moveTo := func(members []id) mandate.Order {
			return mandate.Order{Reshare: []mandate.Move{state.InOrder()[0].MoveTo(members)}}
		}
		rivals := must(state.Draft(time.Now(), moveTo(ours), moveTo(theirs)))[1]
		rivals.Sign(must(folder.LoadGuardianKey(w.path("guardian"), password)))
		entry := poolstate.Entry{Expiry: state.Expiry(time.Now()), Mandate: &rivals}
		record := must(entry.Write(state.Lane, w.pool.Folder().HotKey()))
		time.AfterFunc(slotLength/2, func() { w.ledger.Submit(record.Call()) })

		w.fails("has named other members", must(w.pool.Move(w.Context(), nil, ours)))
		w.equal("the members", w.pool.State().InOrder()[0].Members(), four)
	})
}

func TestAReplacementWhoseSharesAreLostBeforeTheHandoverIsDealtAgain(t *testing.T) {
	inWorld(t, 5, func(w *world) {
		w.create(four)
		w.at("waiting for finality", 1, func() {
			for _, m := range []id{1, 5} {
				w.nodes[m].change(func(c *sharedb.Contents) { clear(c.Pending) })
			}
		})
		w.fails("have not handed it over", must(w.pool.Replace(w.Context(), 4, 5)))

		w.done(w.pool.Replace(w.Context(), 4, 5))
		w.equal("the holders", w.holders(w.validators()[0]), []id{1, 2, 3, 5})
	})
}

func TestAnOpenImportStandsForNoMove(t *testing.T) {
	inWorld(t, 5, func(w *world) {
		keys, others := w.imported(), []id{1, 2, 3, 5}
		w.cutAt(keyapi.Deal.Name, nil, func() { _, _ = w.pool.Move(w.Context(), nil, others) })
		keys[0].History.Target = w.epoch() + 3
		w.cutAt(keyapi.Store.Name, nil, func() { _, _ = w.importKeys(keys) })
		w.equal("the open import", w.pool.State().InOrder()[0].Open.Members, others)

		w.fails("its import is unfinished", must(w.pool.Move(w.Context(), nil, others)))
		w.fails("its import is unfinished", w.refresh())
	})
}

func TestAStopEndsAlthoughEveryMemberHasLostTheKey(t *testing.T) {
	inWorld(t, 4, func(w *world) {
		secret := w.imported()[0].Secret
		w.at("waiting for finality", 1, func() { w.loseShares(four...) })

		histories, o, err := w.pool.Stop(w.Context(), []*tbls.SecretKey{secret})
		w.done(o, err)
		w.equal("the history's epoch", histories[secret.PublicKey()].Target, w.pool.State().InOrder()[0].Newest().FirstEpoch)
	})
}

// Another copy logs the very switch that this command wants, after this one has surveyed the members.
func TestAMoveThatARivalHasLoggedMeanwhileIsDoneOnlyWithItsCertificate(t *testing.T) {
	for name, dead := range map[string][]id{"it is handed over": nil, "it is not": {3, 4}} {
		t.Run(name, func(t *testing.T) {
			inWorld(t, 5, func(w *world) {
				w.create(four)
				members := []id{1, 2, 3, 5}
				rival := w.open(w.copyFolder("rival", folder.KeyFile))
				w.at("sending", 1, func() {
					ctx, kill := context.WithCancel(w.Context())
					defer kill()
					rival.Progress = func(step string, _, _ int) {
						if strings.HasPrefix(step, "waiting for finality") {
							kill()
						}
					}
					_, _ = rival.Move(ctx, nil, members)
					for _, m := range dead {
						w.nodes[m].kill()
					}
				})
				o, err := w.pool.Move(w.Context(), nil, members)
				if dead != nil {
					w.fails("have not handed it over yet", must(o, err))
					return
				}
				w.done(o, err)
				w.equal("generation", w.certificates()[0].Generation, 1)
			})
		})
	}
}
