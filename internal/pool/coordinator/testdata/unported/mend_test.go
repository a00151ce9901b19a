package coordinator_test

import (
	"context"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/splitkey/splitkey/internal/keys/keyapi"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/keys/poollog"
	"github.com/splitkey/splitkey/internal/pool/coordinator"
	"github.com/splitkey/splitkey/internal/pool/mender"
)

const (
	rulesTime  = 2 * epochLength
	rulesPause = 10 * epochLength
)

// underRule runs a test in a pool of ten, with one validator and a standing rule whose spares are 9 and 10.
// The first four operators are the witnesses.
func underRule(t *testing.T, members []id, test func(*world)) {
	inWorld(t, 10, func(w *world) {
		w.ok(w.pool.SetWitnesses(w.Context(), four))
		w.create(members)
		w.setRule(9, 10)
		w.copyFolder("service")
		test(w)
	})
}

func (w *world) setRule(spares ...id) {
	w.ok(w.pool.SetRule(w.Context(), poollog.StandingRule{Spares: spares, After: rulesTime, Pause: rulesPause}))
}

// runMender runs a mender, with no guardian, for some epochs. It returns all that the mender has said.
func (w *world) runMender(epochs time.Duration) string {
	open := func(ctx context.Context, access coordinator.Access) (*coordinator.Pool, error) {
		p, err := coordinator.OpenWith(ctx, w.path("service"), access)
		if err == nil {
			p.Beacon = w
			p.Dial = w.dial
		}
		return p, err
	}
	var said []string
	m := &mender.Mender{
		Reader: must(open(w.Context(), coordinator.Access{ReadOnly: true})),
		Open: func(ctx context.Context) (*coordinator.Pool, error) {
			return open(ctx, coordinator.Access{Password: password})
		},
		Say: func(line string) { said = append(said, line) },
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
		w.Errorf("the mender did not say %q, but:\n%s", want, said)
	}
}

// theValidator returns the one validator, by the operators' log.
func (w *world) theValidator() *poollog.Validator {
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
	w.status()
	c := w.pool.Validators()[0]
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

// accusation is for the seat of a leaver in the one validator, and operator 9 as its spare.
func (w *world) accusation(leaver id) poollog.Accusation {
	v := w.theValidator()
	members := append(slices.DeleteFunc(slices.Clone(v.Newest().Members), func(m id) bool { return m == leaver }), 9)
	next := uint32(len(v.Generations))
	move := poollog.Move{Ticket: v.Ticket, PublicKey: v.PublicKey, Generation: next, Members: members}
	at := poollog.MomentOf(time.Now())
	return poollog.Accusation{Rule: w.pool.State().Rule.Mandate, Leaver: leaver, At: at, Move: move}
}

// askToAccuse is a thief's request, with the hot key.
func (w *world) askToAccuse(member, leaver id) error {
	return ask(w.hotKey().connect(member), keyapi.Accuse, w.accusation(leaver))
}

func (w *world) mendEight() *coordinator.Outcome { return must(w.pool.Mend(w.Context(), 8)) }

var lastFour = []id{5, 6, 7, 8}

func TestAMenderReplacesTheDeadAfterTheRulesTime(t *testing.T) {
	underRule(t, lastFour, func(w *world) {
		w.setRule(9)
		w.nodes[8].kill()
		w.says(w.runMender(1), "op8 seems dead. In 1 of its committees, its replacement is due in")
		w.isWith(lastFour...)
		said := w.runMender(3)
		w.says(said, "The mender has replaced op8 in 1 committees")
		w.says(said, "run `splitkey pool replace op8`")
		w.isWith(5, 6, 7, 9)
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
		said := w.runMender(5)
		w.says(said, "has replaced op6")
		w.says(said, "op7 was caught cheating. In 1 of its committees, its replacement waits")
		w.says(w.runMender(10), "has replaced op7")
		w.isWith(1, 2, 3, 4, 5, 9, 10)
	})
}

func TestAMenderReplacesNobodyInAnOutageThatTheMembersCannotSee(t *testing.T) {
	underRule(t, lastFour, func(w *world) {
		w.setRule(1, 9, 10)
		for _, m := range []id{8, 9, 10} {
			w.nodes[m].kill()
		}
		w.says(w.runMender(5), "3 of 7 operators do not answer. That is an outage")
		w.isWith(lastFour...)
	})
}

func TestNoMemberAccusesInAnOutageOrRightAfterOne(t *testing.T) {
	underRule(t, seven, func(w *world) {
		w.nodes[6].kill()
		w.nodes[7].kill()
		w.pass(3)
		w.refused("accuse nobody", w.askToAccuse(1, 7))
		w.nodes[6].start()
		w.pass(1)
		w.refused("the rule asks for", w.askToAccuse(1, 7))
		w.pass(2)
		w.ok(w.askToAccuse(1, 7))
	})
}

func TestAMemberAccusesOnlyForTimeThatItHasWatched(t *testing.T) {
	underRule(t, lastFour, func(w *world) {
		w.refused("do not find op8 dead", w.askToAccuse(5, 8))
		w.nodes[8].kill()
		w.pass(1)

		// A clock that steps ahead adds no time. While it is wrong, its member takes no accusation of the true present.
		w.nodes[5].clockAhead.Store(int64(24 * time.Hour))
		w.refused("check the clocks", w.askToAccuse(5, 8))
		time.Sleep(2 * slotLength)
		ahead := w.accusation(8)
		ahead.At = poollog.MomentOf(w.nodes[5].Now())
		w.refused("the rule asks for", ask(w.hotKey().connect(5), keyapi.Accuse, ahead))
		w.nodes[5].clockAhead.Store(0)

		w.pass(2)
		w.ok(w.askToAccuse(5, 8))
		w.nodes[5].restart()
		w.pass(1)
		w.refused("the rule asks for", w.askToAccuse(5, 8))

		// The leaver is back for less than the time between two looks.
		w.ok(w.askToAccuse(6, 8))
		w.nodes[8].start()
		w.nodes[8].kill()
		w.pass(1)
		w.refused("the rule asks for", w.askToAccuse(6, 8))
	})
}

func TestAMemberAccusesOnlyWhereItCouldDeal(t *testing.T) {
	underRule(t, lastFour, func(w *world) {
		w.nodes[8].kill()
		w.pass(3)
		w.cutAt(keyapi.Prove.Name, nil, func() { w.mendEight() })
		spare := w.theValidator().Newest().Members[3]
		w.create([]id{5, 6, 7, spare}) // so that the members watch the spare
		w.nodes[8].start()
		w.nodes[spare].kill()
		w.pass(12)
		accusation := w.accusation(spare)
		accusation.Move.Members[3] = 19 - spare
		w.refused("no share of its newest generation", ask(w.hotKey().connect(5), keyapi.Accuse, accusation))
	})
}

// Operator 5 lies, and 6 is honest but has lost its link to 8. The thief has the hot key, and the identity of 5.
func TestAThiefALiarAndABrokenLinkPushNobodyOut(t *testing.T) {
	underRule(t, lastFour, func(w *world) {
		w.cutOff(5, 8)
		w.cutOff(6, 8)
		w.says(w.runMender(4), "too few members say so")
		w.fails("too few of its members accuse op8", w.mendEight())

		thief := w.hotKey()
		accusation := w.accusation(8)
		seat := poollog.MendedSeat{Move: accusation.Move, Accusers: []poollog.Accuser{
			{Member: 5, Signature: manifest.Sign(w.nodes[5].identity, accusation.Digest())},
			{Member: 6, Signature: must(put(thief.connect(6), keyapi.Accuse, accusation))},
		}}
		entry := poollog.Entry{Height: thief.state().Height + 1, Previous: thief.state().Entry}
		entry.Mending = &poollog.Mending{Leaver: 8, At: accusation.At, Seats: []poollog.MendedSeat{seat}}
		proposal := poollog.Proposal{Round: accusation.At, Entry: entry}
		w.refused("only 2 of its 4", ask(thief.connect(1), keyapi.PrepareEntry, proposal))
		w.isWith(lastFour...)

		// One liar alone does not even get a name into the report.
		w.cutOff(6)
		if said := w.runMender(1); strings.Contains(said, "op8") {
			w.Errorf("the mender believes one member:\n%s", said)
		}
	})
}

func TestLiarsThatAreOverFOfOneCommitteeGetNoNameIntoTheReport(t *testing.T) {
	underRule(t, lastFour, func(w *world) {
		w.create([]id{1, 2, 3, 8})
		w.nodes[5].caught.Store(8)
		w.nodes[6].caught.Store(8)
		if said := w.runMender(1); strings.Contains(said, "op8") {
			w.Errorf("the mender believes the liars:\n%s", said)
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
				w.hooks(nil, func(_ id, toPool bool, b []byte) error {
					if !toPool && asksFor(b, step) {
						back.Do(w.nodes[8].start)
					}
					return nil
				})
				outcome := w.mendEight()
				w.hooks(nil, nil)
				if outcome.Done > 0 || len(w.theValidator().Generations) > 1 {
					w.Fatalf("the members have dealt: %v", outcome)
				}
				w.says(w.runMender(1), "closes its open moves")
				w.isWith(lastFour...)
			})
		})
	}
}

// Some members have stopped for the new shares, so the mending must go on: in an outage, and under a later rule.
func TestAMenderFinishesWhatItHasHandedOver(t *testing.T) {
	underRule(t, lastFour, func(w *world) {
		w.nodes[8].kill()
		w.pass(3)
		w.losesPassedOn.Store(true)
		w.cutAt(keyapi.Handover.Name, []id{7}, func() { w.fails("handed it over", w.mendEight()) })
		spare := w.theValidator().Newest().Members[3]
		w.nodes[8].start()
		w.setRule(1, 19-spare)
		w.nodes[1].kill()
		w.nodes[19-spare].kill()
		said := w.runMender(3)
		w.says(said, "finished the new shares of 1 validators")
		w.says(said, "That is an outage")
		w.isWith(5, 6, 7, spare)
	})
}

func TestASpareThatDiesIsPassedOverOrReplaced(t *testing.T) {
	underRule(t, lastFour, func(w *world) {
		w.nodes[8].kill()
		w.pass(3)
		var first id
		var dies sync.Once
		w.hooks(nil, func(of id, toPool bool, b []byte) error {
			if of >= 9 && !toPool && asksFor(b, keyapi.Open.Name) {
				dies.Do(func() {
					first = of
					w.nodes[of].kill()
				})
			}
			return nil
		})
		w.done(w.mendEight(), nil)
		w.hooks(nil, nil)
		w.isWith(5, 6, 7, 19-first)

		w.nodes[first].start()
		w.nodes[19-first].kill()
		w.runMender(13)
		w.isWith(5, 6, 7, first)

		w.nodes[7].kill()
		w.says(w.runMender(13), "op7 seems dead. In 1 of its committees, the rule has filled as many seats as it may")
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
			running.Go(func() { w.runMender(3) })
			_, _ = w.pool.Replace(w.Context(), 8, 1) // the loser of the race may fail, and is then run again
			running.Wait()
			w.done(w.pool.Replace(w.Context(), 8, 1))
			v := w.theValidator()
			w.oneCommittee(v.PublicKey)
			w.isWith(v.Generations[1].Members...)
		})
	})
}

func TestADroppedMendingIsAppendedAgain(t *testing.T) {
	underRule(t, lastFour, func(w *world) {
		kept := w.pool.State().Height
		w.nodes[8].kill()
		w.pass(3)
		w.done(w.mendEight(), nil)
		members := w.theValidator().Newest().Members
		w.takeOver(coordinator.TakeoverOptions{Keep: &kept})
		_, err := w.pool.Refresh(w.Context(), nil)
		w.refused("apply --dropped", err)
		w.ok(w.pool.AppendDropped(w.Context()))
		w.isWith(members...)
	})
}

// A partial does not name its sharing. So members that take up a refresh a moment apart catch each other, all honest.
func TestABadPartialBesideAResharingProvesNothing(t *testing.T) {
	for name, slotsBefore := range map[string]time.Duration{"just before it": 1, "just after it": 0} {
		t.Run(name, func(t *testing.T) {
			underRule(t, lastFour, func(w *world) {
				catch := func() { w.nodes[5].caught.Store(8) }
				w.pass(1)
				if slotsBefore > 0 {
					catch()
					time.Sleep(slotsBefore * slotLength)
				}
				w.done(w.refresh(), nil)
				time.Sleep(slotLength)
				catch()
				w.pass(4)
				w.refused("do not find op8 dead, or a cheat", w.askToAccuse(5, 8))

				w.nodes[6].caught.Store(8)
				w.pass(3)
				w.ok(w.askToAccuse(6, 8))
			})
		})
	}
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
		said := w.runMender(1)
		w.says(said, "op9 was caught cheating")
		w.says(said, "no spare")
		w.isWith(lastFour...)
	})
}

// This is a cost that docs/safety.md names: the old members have stopped, although only one of them is still faulty.
func TestAMendingThatALiarHoldsUpStopsTheValidatorUntilItIsFinished(t *testing.T) {
	underRule(t, lastFour, func(w *world) {
		old := w.pool.Validators()[0]
		w.nodes[8].kill()
		w.pass(3)
		w.losesPassedOn.Store(true)
		w.cutAt(keyapi.Handover.Name, []id{7}, func() { w.fails("handed it over", w.mendEight()) })
		members := w.theValidator().Newest().Members
		w.nodes[8].start()
		w.ok(w.pool.SetRule(w.Context(), poollog.StandingRule{}))
		w.pass(3)
		for _, m := range []id{5, 6} {
			if limit, stored := w.nodes[m].limit(old); !stored || limit.Target > w.epoch() {
				w.Errorf("operator %d has not stopped: its limit is %+v", m, limit)
			}
		}
		w.cutAt(keyapi.Handover.Name, []id{7}, func() { w.says(w.runMender(1), "finished the new shares") })
		w.isWith(members...)
	})
}
