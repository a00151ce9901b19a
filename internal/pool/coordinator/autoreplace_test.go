package coordinator_test

import (
	"context"
	"crypto/rand"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/base/vault"
	"github.com/splitkey/splitkey/internal/base/wait"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/keys/keyapi"
	"github.com/splitkey/splitkey/internal/keys/mandate"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/keys/poolstate"
	"github.com/splitkey/splitkey/internal/keys/sharedb"
	"github.com/splitkey/splitkey/internal/lab/tier"
	"github.com/splitkey/splitkey/internal/pool/api"
	"github.com/splitkey/splitkey/internal/pool/autoreplace"
	"github.com/splitkey/splitkey/internal/pool/coordinator"
	"github.com/splitkey/splitkey/internal/pool/folder"
	"github.com/splitkey/splitkey/internal/pool/report"
)

const (
	rulesTime  = 2 * epochLength
	rulesPause = 10 * epochLength
)

// underRule runs a test in a pool of ten, with one validator and an auto-replace policy whose spares are 9 and 10.
func underRule(t *testing.T, members []id, test func(*world)) {
	inWorld(t, 10, func(w *world) {
		w.create(members)
		w.setRule(9, 10)
		w.copyFolder("service", folder.KeyFile, folder.StoreFile)
		test(w)
	})
}

func (w *world) setRule(spares ...id) {
	w.ok(w.pool.SetRule(w.Context(), mandate.AutoReplacePolicy{Spares: spares, After: rulesTime, Pause: rulesPause}))
}

func (w *world) openService(access folder.Access) func(context.Context) (*coordinator.Pool, error) {
	return func(ctx context.Context) (*coordinator.Pool, error) {
		p, err := coordinator.OpenWith(ctx, w.path("service"), access)
		if err == nil {
			p.Beacon, p.Execution, p.Dial = w, w.ledger.Connect(w.Context(), poolsNode), w.dial
			w.giveSpares(p, poolsNode+1)
		}
		return p, err
	}
}

// runReplacer runs an auto-replacer, with no guardian, for some epochs. It returns all that the auto-replacer has said.
func (w *world) runReplacer(epochs time.Duration) string { return w.runReplacerIn(nil, epochs) }

func (w *world) runReplacerIn(turns wait.Turns, epochs time.Duration) string {
	var said []string
	m := &autoreplace.Replacer{
		Reader: must(w.openService(folder.Access{ReadOnly: true})(w.Context())),
		Open:   w.openService(folder.Access{Password: password, Cost: vault.Light}),
		Turns:  turns,
		Say:    func(line string) { said = append(said, line) },
	}
	ctx, cancel := context.WithTimeout(w.Context(), epochs*epochLength)
	defer cancel()
	m.Run(ctx)
	w.ok(m.Reader.Close())
	return strings.Join(slices.Concat(said, m.Lines()), "\n")
}

func (w *world) says(said, want string) {
	w.Helper()
	if !strings.Contains(said, want) {
		w.Errorf("the auto-replacer did not say %q, but:\n%s", want, said)
	}
}

// theValidator returns the one validator, by the operators' log.
func (w *world) theValidator() *poolstate.Validator {
	w.ok(w.pool.ReadLog(w.Context()))
	return w.pool.State().InOrder()[0]
}

// isWith fails unless the one validator has no open move, and exactly these members, which all hold their shares.
func (w *world) isWith(members ...id) {
	w.Helper()
	v := w.theValidator()
	if v.Open != nil || !slices.Equal(v.Newest().Members, members) {
		w.Fatalf("it is with %v, and has the open move %+v; want %v", v.Newest().Members, v.Open, members)
	}
	c := &w.nodes[members[0]].stored().Validators.Get(v.PublicKey).Newest().Certificate
	if signers := w.signers(c); !slices.Equal(signers, members) {
		w.Fatalf("of generation %d, only %v hold shares", c.Generation, signers)
	}
}

func (w *world) cutOff(operator id, from ...id) {
	var bits uint32
	for _, other := range from {
		bits |= 1 << other
	}
	w.nodes[operator].cutFrom.Store(bits)
}

func (w *world) mendEight() *report.Outcome { return must(w.pool.Mend(w.Context(), 8)) }

var lastFour = []id{5, 6, 7, 8}

func TestAMenderReplacesTheDeadAfterTheRulesTime(t *testing.T) {
	tier.Quick(t)
	underRule(t, lastFour, func(w *world) {
		w.setRule(9)
		w.nodes[8].kill()
		w.says(w.runReplacer(1), "op8 seems dead. In 1 of its committees, its replacement is due in")
		w.isWith(lastFour...)
		said := w.runReplacer(3 + poolstate.Lead)
		w.says(said, "The auto-replacer has replaced op8 in 1 committees")
		w.says(said, "run `splitkey pool replace op8`")
		w.isWith(5, 6, 7, 9)
	})
}

func TestAQueueOfJobsDoesNotStarveTheAutoReplacer(t *testing.T) {
	inWorld(t, 10, func(w *world) {
		w.create(lastFour)
		w.setRule(9)
		terms := delegation(100, 0)
		terms.Operators = four
		w.copyFolder("service", folder.KeyFile, folder.StoreFile, folder.DelegatedKeyFile(w.delegate(terms)))
		worker := api.Worker{Open: w.openService(folder.Access{Password: password, Cost: vault.Light}), Turns: wait.NewTurns()}
		ctx, stop := context.WithCancel(w.Context())
		var jobs sync.WaitGroup
		jobs.Go(func() {
			for ctx.Err() == nil {
				order := api.Order{Name: time.Now().String(), Create: &api.CreateRequest{Count: 1}}
				if err := lastError(worker.Do(ctx, order, func(string) {})); err != nil && ctx.Err() == nil {
					w.Error(err)
					return
				}
			}
		})
		w.nodes[8].kill()
		w.pass(1)
		said := w.runReplacerIn(worker.Turns, 4*poolstate.Lead)
		stop()
		jobs.Wait()
		w.says(said, "The auto-replacer is replacing op8")
		w.equal("members", w.theValidator().Members(), []id{5, 6, 7, 9})
	})
}

func TestAMenderReplacesAProvedCheatOneLeaverInAPause(t *testing.T) {
	underRule(t, seven, func(w *world) {
		for _, n := range w.nodes {
			n.caught.Store(6)
		}
		w.pass(1)
		for _, n := range w.nodes {
			n.caught.Store(7) // the host has forgotten 6
		}
		said := w.runReplacer(5)
		w.says(said, "has replaced op6")
		w.says(said, "op7 was caught cheating. In 1 of its committees, its replacement waits")
		w.says(w.runReplacer(10+poolstate.Lead), "has replaced op7")
		w.isWith(1, 2, 3, 4, 5, 9, 10)
	})
}

func TestAMenderReplacesNobodyInAnOutageThatTheMembersCannotSee(t *testing.T) {
	underRule(t, lastFour, func(w *world) {
		w.setRule(1, 9, 10)
		for _, m := range []id{8, 9, 10} {
			w.nodes[m].kill()
		}
		w.says(w.runReplacer(5), "3 of 7 operators do not answer. That is an outage")
		w.isWith(lastFour...)
	})
}

// Operator 5 lies, and 6 is honest but has lost its link to 8.
func TestALiarAndABrokenLinkPushNobodyOut(t *testing.T) {
	underRule(t, lastFour, func(w *world) {
		w.cutOff(5, 8)
		w.cutOff(6, 8)
		w.says(w.runReplacer(4), "too few members say so")
		w.fails("too few of its members accuse op8", w.mendEight())

		w.isWith(lastFour...)

		// One liar alone does not even get a name into the report.
		w.cutOff(6)
		if said := w.runReplacer(1); strings.Contains(said, "op8") {
			w.Errorf("the auto-replacer believes one member:\n%s", said)
		}
	})
}

func TestLiarsThatAreOverFOfOneCommitteeGetNoNameIntoTheReport(t *testing.T) {
	underRule(t, lastFour, func(w *world) {
		w.create([]id{1, 2, 3, 8})
		w.nodes[5].caught.Store(8)
		w.nodes[6].caught.Store(8)
		if said := w.runReplacer(1); strings.Contains(said, "op8") {
			w.Errorf("the auto-replacer believes the liars:\n%s", said)
		}
	})
}

func TestNobodyDealsOnceTheLeaverIsBack(t *testing.T) {
	for _, step := range []string{keyapi.Open.Name, keyapi.Deal.Name} {
		t.Run(step, func(t *testing.T) {
			underRule(t, lastFour, func(w *world) {
				w.nodes[8].kill()
				w.pass(3)
				var back sync.Once
				w.hook(func(_ id, toPool bool, b []byte) error {
					if !toPool && asksFor(b, step) {
						back.Do(w.nodes[8].start)
					}
					return nil
				})
				outcome := w.mendEight()
				w.hook(nil)
				if outcome.Done > 0 || len(w.theValidator().Generations) > 1 {
					w.Fatalf("the members have dealt: %v", outcome)
				}
				w.says(w.runReplacer(1), "closes its open moves")
				w.isWith(lastFour...)
			})
		})
	}
}

func TestASpareThatDiesIsPassedOverOrReplaced(t *testing.T) {
	underRule(t, lastFour, func(w *world) {
		w.nodes[8].kill()
		w.pass(3)
		var first id
		var dies sync.Once
		w.hook(func(of id, toPool bool, b []byte) error {
			if of >= 9 && !toPool && asksFor(b, keyapi.Open.Name) {
				dies.Do(func() {
					first = of
					w.nodes[of].kill()
				})
			}
			return nil
		})
		w.done(w.mendEight(), nil)
		w.hook(nil)
		w.isWith(5, 6, 7, 19-first)

		w.nodes[first].start()
		w.nodes[19-first].kill()
		w.runReplacer(13 + poolstate.Lead)
		w.isWith(5, 6, 7, first)

		w.nodes[7].kill()
		w.says(w.runReplacer(13), "op7 seems dead. In 1 of its committees, the rule has filled as many seats as it may")
	})
}

func TestAPersonsReplaceWinsOrFollowsAMending(t *testing.T) {
	t.Run("the rule's move is open", func(t *testing.T) {
		underRule(t, lastFour, func(w *world) {
			w.nodes[8].kill()
			w.pass(3)
			w.cutAt(keyapi.Open.Name, []id{5}, func() { w.mendEight() })
			w.nodes[8].start()
			w.done(w.pool.Replace(w.Context(), 8, 1))
			w.isWith(1, 5, 6, 7)
		})
	})
	t.Run("both run at once", func(t *testing.T) {
		underRule(t, lastFour, func(w *world) {
			w.nodes[8].kill()
			w.pass(3)
			var running sync.WaitGroup
			running.Go(func() { w.runReplacer(3) })
			_, _ = w.pool.Replace(w.Context(), 8, 1) // the loser of the race may fail, and is then run again
			running.Wait()
			w.done(w.pool.Replace(w.Context(), 8, 1))
			v := w.theValidator()
			w.oneCommittee(v.PublicKey)
			w.isWith(v.Generations[1].Members...)
		})
	})
}

func TestAMenderSeatsNoSpareThatItsMembersHaveCaughtCheating(t *testing.T) {
	underRule(t, lastFour, func(w *world) {
		w.create([]id{1, 2, 3, 9})
		w.setRule(9)
		w.nodes[8].kill()
		w.pass(2)
		for _, m := range []id{1, 2, 3} {
			w.nodes[m].caught.Store(9)
		}
		time.Sleep(2 * slotLength)
		said := w.runReplacer(1)
		w.says(said, "op9 was caught cheating")
		w.says(said, "no spare")
		w.isWith(lastFour...)
	})
}

// Another member restarts before the rule's time is up.
func TestAMenderReplacesADeadMemberAfterAnotherHasRestarted(t *testing.T) {
	underRule(t, four, func(w *world) {
		w.setRule(9)
		w.nodes[4].kill()
		w.nodes[1].kill()
		w.nodes[1].start()
		w.Log(w.runReplacer(4 + poolstate.Lead)) // as long as with no restart
		w.isWith(1, 2, 3, 9)
	})
}

// Member 2 is two seconds late once, and is waited for. Member 4 lies, and is silent from then on.
func TestAMemberThatWasLateOnceStopsNoChangeBesideALiar(t *testing.T) {
	inWorld(t, 5, func(w *world) {
		w.create(four)
		var once sync.Once
		w.hook(func(of id, toPool bool, _ []byte) error {
			late := false
			if of == 2 && toPool {
				once.Do(func() { late = true })
			}
			if late {
				time.Sleep(2 * time.Second)
			}
			return nil
		})
		w.done(w.refresh(), nil)
		w.nodes[4].kill()
		w.ok(w.pool.SetDelay(w.Context(), 2*poolDelay))
		w.done(w.pool.Replace(w.Context(), 4, 5))
		w.isWith(1, 2, 3, 5)
	})
}

// The owner's second import is open, and a thief of the hot key logs its switch with a history that lies far ahead.
// Members 1 and 2 need that import for a new doppelganger check, and member 4 is dead.
func TestAThiefsHistoryStrandsNoMember(t *testing.T) {
	inWorld(t, 4, func(w *world) {
		keys := w.imported()
		key := keys[0].Secret.PublicKey()
		w.setChecks(sharedb.DoppelgangerCheck{State: sharedb.DoppelgangerDetected}, 1, 2)
		w.cutAt(keyapi.Store.Name, nil, func() { must(w.importKeys(keys)) })
		w.forgeSwitch(duty.Watermark{Source: 999, Target: 1000})
		w.pass(5)
		w.nodes[4].kill()

		w.without(4)
		said := must(w.importKeys(keys))
		w.pass(1)
		for _, m := range four[:3] {
			held := w.nodes[m].stored().Validators.Get(key)
			check := held.Newest().Doppelganger
			if check.State != sharedb.DoppelgangerChecking || check.Epoch > w.epoch()+2 || held.History.Target > w.epoch() {
				w.Errorf("in epoch %d operator %d has the check %+v and the history %+v. The import says: %v",
					w.epoch(), m, check, held.History, said)
			}
		}
	})
}

// forgeSwitch has a thief of the hot key close the one validator's open move, with a proof by some other key.
func (w *world) forgeSwitch(history duty.Watermark) {
	v, state := w.theValidator(), w.pool.State()
	junk := poolstate.Switch{
		ValidatorID: v.ValidatorID, Key: mandate.BLS(v.PublicKey), Generation: v.Open.Generation, Sharing: manifest.Digest{1},
		History: history,
	}
	if v.Stopping() {
		stop := state.StopSharing(v)
		junk.Sharing = stop.Digest()
	}
	expiry := state.Expiry(time.Now())
	proof := must(tbls.GenerateKey(rand.Reader)).Sign(must(state.ProofMessage(junk, expiry)))
	entry := must(poolstate.NewSwitches([]poolstate.Switch{junk}, []tbls.Signature{proof}, expiry))
	w.ledger.Submit(must(entry.Write(state.Lane, w.pool.Folder().HotKey())).Call())
}

func TestAThiefOfTheHotKeyCannotKeepAnOwnerFromLeaving(t *testing.T) {
	inWorld(t, 4, func(w *world) {
		keys := w.imported()
		old := w.certificates()[0]
		w.ok(w.order(mandate.Order{Stop: []mandate.Move{w.theValidator().MoveTo(nil)}}))
		w.forgeSwitch(duty.Watermark{})
		w.pass(4)
		w.fails("pool stop", must(w.pool.Resume(w.Context())))
		histories, o, err := w.stop(keys)
		w.done(o, err)
		w.stoppedUnder(old, histories[old.PublicKey])
	})
}

// Members sign only with the newest generation, whatever they hold of an earlier one.
func TestAnImportIsDealtAgainIfOnlyAnEarlierDealingHasItsShares(t *testing.T) {
	inWorld(t, 4, func(w *world) {
		keys := w.imported()
		restore := w.imageMachines(1, 2)
		w.loseShares(1, 2)
		w.done(w.importKeys(keys))
		restore()
		w.onlyRun(four...)
		w.pass(2)
		w.done(w.importKeys(keys))
		for m, n := range w.nodes {
			if n.stored().Validators.Get(keys[0].Secret.PublicKey()).Newest().Share == nil {
				w.Errorf("operator %d has no share to sign with", m)
			}
		}
	})
}

// Member 7 lies, and falls silent once the switch has its block. The leaver then comes back, and the rule is withdrawn.
func TestAMendingThatALiarHoldsUpEndsWithNoRuleAndNoMender(t *testing.T) {
	underRule(t, lastFour, func(w *world) {
		w.setRule(9)
		w.nodes[8].kill()
		w.pass(3)
		w.at("waiting for finality", 1, w.nodes[7].kill)
		w.fails("have not handed it over yet", w.mendEight())
		w.ok(w.pool.SetRule(w.Context(), mandate.AutoReplacePolicy{}))
		w.onlyRun(5, 6, 8, 9)
		w.pass(3)
		w.isWith(5, 6, 7, 9)
	})
}

func TestAMendingThatAReorgDropsIsSentAgain(t *testing.T) {
	underRule(t, lastFour, func(w *world) {
		w.setRule(9)
		w.nodes[8].kill()
		w.pass(3)
		before := w.laneLength()
		w.at("waiting for finality", 1, func() {
			w.ledger.Reorg(slotsPerEpoch, true)
			w.equal("records after the reorg", w.laneLength(), before)
		})
		w.done(w.mendEight(), nil)
		w.isWith(5, 6, 7, 9)
	})
}
