package coordinator_test

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/keys/keyapi"
	"github.com/splitkey/splitkey/internal/keys/mandate"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/keys/poolstate"
	"github.com/splitkey/splitkey/internal/keys/sharedb"
	"github.com/splitkey/splitkey/internal/lab/known"
	"github.com/splitkey/splitkey/internal/lab/tier"
	"github.com/splitkey/splitkey/internal/pool/folder"
	"github.com/splitkey/splitkey/internal/pool/planner"
	"github.com/splitkey/splitkey/internal/pool/report"
)

func TestALifeFromPlanToExit(t *testing.T) {
	tier.Quick(t)
	inWorld(t, 8, func(w *world) {
		ctx := w.Context()
		w.ok(w.pool.Plan([][]id{four, seven}, planner.ValidatorOptions{Compounding: true, Gwei: 64e9}))
		w.refused("not made yet", w.pool.Plan([][]id{four}, planner.ValidatorOptions{}))
		w.done(w.pool.Create(ctx))
		if again := w.done(w.pool.Create(ctx)); again.Done != 0 || again.Deposits != "" {
			w.Fatalf("a second create did %+v", again)
		}
		d := w.deposits("pool")
		if len(d) != 2 || d[0].Gwei != 64e9 || d[0].Credentials[0] != 2 ||
			d[0].Credentials.Address() != w.pool.Definition().Withdrawal {
			w.Fatalf("deposits: %+v", d)
		}
		first := w.validators()

		changes := []struct {
			do      func() (*report.Outcome, error)
			members []int
		}{
			{func() (*report.Outcome, error) { return w.pool.Replace(ctx, 2, 8) }, []int{4, 7}},
			{func() (*report.Outcome, error) { return w.pool.Resize(ctx, nil, 7) }, []int{7, 7}},
			{func() (*report.Outcome, error) { return w.pool.Refresh(ctx, nil) }, []int{7, 7}},
			{func() (*report.Outcome, error) { return w.pool.Resize(ctx, nil, 4) }, []int{4, 4}},
		}
		for step, change := range changes {
			if o := w.done(change.do()); o.Epoch != w.epoch()+1 {
				w.Fatalf("step %d hands over in epoch %d", step, o.Epoch)
			}
			height := w.pool.State().Records
			if again := w.done(change.do()); again.Done != 0 || w.pool.State().Records != height {
				w.Fatalf("step %d was done twice", step)
			}
			for i, c := range w.clusterFile().Validators {
				if c.PublicKey != first[i].PublicKey || len(w.signers(c)) != change.members[i] || c.Members.Has(2) {
					w.Fatalf("step %d left validator %d with %v of %v", step, i, w.signers(c), c.Members.IDs())
				}
			}
			w.pass(1)
		}
		w.allCanExit(2)
		if len(w.deposits("pool")) != 2 {
			w.Errorf("%d deposits", len(w.deposits("pool")))
		}
	})
}

// Newcomers that refuse their seats stay the least loaded, and so would be chosen every time.
func TestAReplacementPassesOverNewcomersThatFail(t *testing.T) {
	inWorld(t, 10, func(w *world) {
		w.create(four, []id{7, 8, 9, 10})
		for _, dead := range []id{4, 5, 6} {
			w.nodes[dead].kill()
		}
		w.done(w.pool.Replace(w.Context(), 4))
		if c := w.validators()[0]; c.Generation != 1 || len(w.signers(c)) != 4 {
			w.Fatalf("generation %d is on %v, and %v hold it", c.Generation, c.Members.IDs(), w.signers(c))
		}
	})
}

func TestARefreshMendsAKeyThatLostAMemberBeforeItsDeposit(t *testing.T) {
	inWorld(t, 7, func(w *world) {
		w.plan(seven)
		w.at("waiting for finality", 1, w.nodes[3].kill)
		must(w.pool.Create(w.Context()))
		w.fails("--without op3", w.refresh())
		w.without(3)
		w.refresh()
		w.without()
		if c := w.validators()[0]; c.Generation != 1 || slices.Contains(w.signers(c), 3) ||
			len(w.deposits("pool")) != 0 {
			w.Fatalf("%v hold generation %d, and %d deposits are out", w.signers(c), c.Generation, len(w.deposits("pool")))
		}
		w.nodes[3].start()
		w.pass(1)
		w.at("waiting for finality", 1, w.nodes[3].kill)
		w.equal("with no deposit", w.refresh().NoDeposit, 1)
		w.nodes[3].start()
		w.pass(1)
		w.fails("until every member holds a share", must(w.pool.Create(w.Context())))
		w.done(w.refresh(), nil)
		if got := w.signers(w.validators()[0]); len(got) != 7 || len(w.deposits("pool")) != 1 {
			w.Fatalf("%v hold it, and %d deposits are out", got, len(w.deposits("pool")))
		}
	})
}

// missOnce breaks one operator's connection at the first request for a step.
func (w *world) missOnce(m id, step string) {
	var missed atomic.Bool
	w.hook(func(of id, _ bool, b []byte) error {
		if of == m && asksFor(b, step) && !missed.Swap(true) {
			return errors.New("connection reset")
		}
		return nil
	})
}

func TestAMemberThatMissesOneAttemptGetsAnother(t *testing.T) {
	for _, members := range [][]id{four, seven} {
		for _, step := range []string{keyapi.Greet.Name, keyapi.Meet.Name, keyapi.Deal.Name} {
			t.Run(fmt.Sprint(len(members), " at ", step), func(t *testing.T) {
				inWorld(t, 7, func(w *world) {
					w.create(members)
					w.missOnce(1, step)
					w.done(w.refresh(), nil)
					if c := w.validators()[0]; c.Generation != 1 || len(w.signers(c)) != len(members) {
						w.Errorf("shares are with %v", w.signers(c))
					}
				})
			})
		}
	}
}

func TestARefreshLeavesNoShareToSpareOnlyIfAsked(t *testing.T) {
	inWorld(t, 4, func(w *world) {
		w.create(four)
		w.missOnce(1, keyapi.Greet.Name)
		w.refresh()
		w.pass(1)
		w.nodes[4].kill() // the one faulty member
		w.allCanExit(1)
		w.fails("--without op4", w.refresh())
		w.without(4)
		w.done(w.refresh(), nil)
	})
}

func TestAReplacedOperatorLosesItsPlannedAndItsMandatedSeats(t *testing.T) {
	for _, mandated := range []bool{false, true} {
		t.Run(fmt.Sprint("mandated ", mandated), func(t *testing.T) {
			inWorld(t, 5, func(w *world) {
				w.create(four)
				own := manifest.OwnPolicy{Graffiti: "its own"}
				w.ok(w.pool.Plan([][]id{four}, planner.ValidatorOptions{OwnPolicy: own}))
				if mandated {
					w.cutAt(keyapi.Open.Name, nil, func() { must(w.pool.Create(w.Context())) })
				}
				w.done(w.pool.Replace(w.Context(), 4, 5))
				w.done(w.pool.Create(w.Context()))
				c := w.validators()[1]
				if c.Members.Has(4) || w.pool.State().PolicyAt(c.ValidatorID, w.epoch()).Graffiti != own.Graffiti {
					w.Errorf("the new key is with %v, under %+v",
						c.Members.IDs(), w.pool.State().PolicyAt(c.ValidatorID, w.epoch()))
				}
			})
		})
	}
}

func TestAResharingOfSevenLeavesNobodyOutUnasked(t *testing.T) {
	inWorld(t, 8, func(w *world) {
		w.create(seven)
		w.nodes[6].kill()
		w.fails("--without op6", must(w.pool.Replace(w.Context(), 7, 8))) // the leaver is well
		w.nodes[6].start()
		w.done(w.pool.Resume(w.Context()))
		if got := w.signers(w.validators()[0]); len(got) != 7 {
			w.Errorf("%v hold a share", got)
		}
	})
}

func TestTheReplacementOfADeadMemberNamesWhomItLeavesOut(t *testing.T) {
	inWorld(t, 8, func(w *world) {
		w.create(seven)
		w.nodes[6].kill()
		w.nodes[7].kill()
		if o := w.done(w.pool.Replace(w.Context(), 7, 8)); !strings.Contains(o.String(), "op6 HAS GOT NO SHARE") {
			w.Errorf("the command says:\n%v", o)
		}
	})
}

// The replacement may refuse, or wait, or the member may get its share later.
func TestAMemberThatIsAwayWhileADeadOneIsReplacedGetsAShare(t *testing.T) {
	resumeAfterAnAbsence(t, func(*world) {})
}

func TestAMemberThatWasAwayGetsAShareWithNoGuardian(t *testing.T) {
	known.Bug(t, "M25", `hold a share, want all seven`)
	resumeAfterAnAbsence(t, (*world).sendGuardianAway)
}

func resumeAfterAnAbsence(t *testing.T, before func(*world)) {
	inWorld(t, 8, func(w *world) {
		w.create(seven)
		w.nodes[6].kill()
		w.nodes[7].kill()
		must(w.pool.Replace(w.Context(), 7, 8))
		w.nodes[6].start()
		w.pass(3)
		before(w)
		w.done(w.pool.Resume(w.Context()))
		if got := w.signers(w.validators()[0]); len(got) != 7 {
			w.Errorf("%v hold a share, want all seven", got)
		}
	})
}

// loseNewestShare stands for an old disk, whose owner has heard of the certificate again.
func (w *world) loseNewestShare(key tbls.PublicKey, operators ...id) {
	for _, m := range operators {
		w.nodes[m].change(func(c *sharedb.Contents) {
			c.Change(key, func(v *sharedb.ValidatorShares) { v.Newest().Share = nil })
		})
	}
}

func TestARetiredNewcomerGetsNoShareByAnEarlierMandate(t *testing.T) {
	inWorld(t, 6, func(w *world) {
		ctx := w.Context()
		key := w.create(four)[0].PublicKey
		w.cutAt(keyapi.Open.Name, nil, func() { must(w.pool.Replace(ctx, 4, 5)) })
		w.ok(w.pool.Apply(ctx, w.signed(mandate.Order{Retire: []id{5}})))
		_, _ = w.pool.Resume(ctx)
		if len(w.nodes[5].shares(key)) > 0 {
			w.Error("the retired operator has got a share")
		}
	})
}

func TestAnOpenReplacementOutlastsDealingLostSharesAgain(t *testing.T) {
	inWorld(t, 5, func(w *world) {
		ctx := w.Context()
		key := w.create(four)[0].PublicKey
		w.done(w.refresh(), nil)
		w.pass(1)
		w.cutAt(keyapi.Open.Name, nil, func() { must(w.pool.Replace(ctx, 4, 5)) })
		w.loseNewestShare(key, 1, 2)
		for range 3 {
			must(w.pool.Resume(ctx))
			w.pass(1)
		}
		if got := w.signers(w.validators()[0]); !slices.Equal(got, []id{1, 2, 3, 5}) {
			w.Errorf("%v hold the key", got)
		}
	})
}

// One member holds up the proofs until the epoch has ended, in each attempt that asks it. The third does not.
func TestOneStallingMemberDoesNotUseUpAJobsAttempts(t *testing.T) {
	inWorld(t, 4, func(w *world) {
		w.create(four)
		w.pool.Timeout = epochLength
		w.hook(func(of id, toPool bool, b []byte) error {
			if of == 4 && !toPool && asksFor(b, keyapi.ProveSwitch.Name) {
				time.Sleep(epochLength + time.Second)
			}
			return nil
		})
		w.done(w.refresh(), nil)
	})
}

// batchesOfARefresh returns the sizes of the batches, while some operators take over a slot to deal.
func batchesOfARefresh(t *testing.T, validators int, slow ...id) (sizes []int) {
	shape{operators: 4, capacity: validators}.runAlone(t, func(w *world) {
		w.create(slices.Repeat([][]id{four}, validators)...)
		w.hook(func(of id, toPool bool, b []byte) error {
			if !toPool && asksFor(b, keyapi.Deal.Name) && slices.Contains(slow, of) {
				time.Sleep(slotLength + time.Second)
			}
			return nil
		})
		w.pool.FirstBatch = 32
		finished := 0
		w.pool.Progress = func(_ string, done, _ int) {
			if done > finished && done < validators {
				sizes = append(sizes, done-finished)
				finished = done
			}
		}
		outcome := w.done(w.refresh(), nil)
		sizes = append(sizes, outcome.Done-finished)
	})
	return sizes
}

func TestBatchesShrinkWhileOperatorsAreSlow(t *testing.T) {
	t.Parallel()
	if sizes := batchesOfARefresh(t, 49, 1, 2); !slices.Equal(sizes, []int{32, 16, 1}) {
		t.Errorf("the batches had %v validators", sizes)
	}
}

func TestOneSlowMemberDoesNotSetThePace(t *testing.T) {
	t.Parallel()
	if sizes := batchesOfARefresh(t, 65, 1); !slices.Equal(sizes, []int{32, 33}) {
		t.Errorf("the batches had %v validators", sizes)
	}
}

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
