package keymanager_test

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/keys/keyapi"
	"github.com/splitkey/splitkey/internal/keys/mandate"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/keys/poolstate"
	"github.com/splitkey/splitkey/internal/keys/sharedb"
)

func TestNobodyDealsWithoutAnOpenMandateAndTheHotKey(t *testing.T) {
	inWorld(t, func(p *pool) {
		old := p.create(1, 2, 3, 4)
		p.orderMove(old, 1, 2, 3, 5)
		opening := keyapi.Opening{Session: p.session(old.ValidatorID, old)}
		p.refused("EOF", refusal(ask(p.callAs(manifest.ReaderKey(p.State.Pool), 1), keyapi.Open, opening)))

		madeUp := opening
		madeUp.Members = p.State.Committee([]id{1, 2, 5, 6})
		p.refused("not what the guardian has mandated", refusal(ask(p.call(1), keyapi.Open, madeUp)))
		if p.op[1].logged("we refuse to take part") != 1 {
			p.Error("the attempt is not in the log")
		}

		dealer := p.call(1)
		must(ask(dealer, keyapi.Open, opening))
		request := must(ask(p.call(5), keyapi.Open, opening)).Requests[0]
		p.order(mandate.Order{Withdraw: []manifest.Digest{old.ValidatorID}})
		p.orderMove(old, 1, 2, 3, 5)
		p.refused("has closed its mandate", refusal(ask(dealer, keyapi.Deal, request)))
	})
}

func TestAMemberDealsOnlyWhileItsNodeFinalises(t *testing.T) {
	for why, stall := range map[string]func(*node){
		"has finalised only": func(n *node) { n.stalled = 11 },
		"head is of epoch":   func(n *node) { n.headedAt = 14 },
	} {
		t.Run(why, func(t *testing.T) {
			inWorld(t, func(p *pool) {
				old := p.create(1, 2, 3, 4)
				p.orderMove(old, 1, 2, 3, 5)
				p.setNodes(stall, 1)
				p.until(15)
				opening := keyapi.Opening{Session: p.session(old.ValidatorID, old)}
				dealer := p.call(1)
				must(ask(dealer, keyapi.Open, opening))
				request := must(ask(p.call(5), keyapi.Open, opening)).Requests[0]
				stored := p.deal(p.session(old.ValidatorID, old))
				p.nextEpoch()
				p.refused(why, refusal(ask(dealer, keyapi.Deal, request)))
				p.refused(why, refusal(ask(dealer, keyapi.Open, keyapi.Opening{Session: p.session(old.ValidatorID, old)})))
				p.refused(why, refusal(ask(dealer, keyapi.Rehearse, old.generation())))
				p.refused(why, refusal(ask(dealer, keyapi.ProveSwitch, keyapi.SwitchRequest{SharingName: stored.name(), Receipts: stored.receipts})))
			})
		})
	}
}

func TestNobodyDealsToAnOperatorWhoseAdmissionIsNotFinal(t *testing.T) {
	inWorld(t, func(p *pool) {
		old := p.create(1, 2, 3, 4)
		newcomer := p.newMember(8)
		p.order(mandate.Order{Admit: []manifest.OperatorRecord{newcomer.record}})
		p.write(poolstate.Entry{Confirm: new(p.State.LastMandate)}, p.HotKey)
		p.orderMove(old, 1, 2, 3, 8)
		p.refused("not final", refusal(ask(p.call(1), keyapi.Open, keyapi.Opening{Session: p.session(old.ValidatorID, old)})))
		p.awaitFinal()
		must(ask(p.call(1), keyapi.Open, keyapi.Opening{Session: p.session(old.ValidatorID, old)}))
	})
}

func TestASessionMustExpireSoon(t *testing.T) {
	inWorld(t, func(p *pool) {
		validatorID := p.orderKey(1, 2, 3, 4)
		for _, expiry := range []duty.Epoch{0, p.epoch() - 1, p.epoch() + 19} {
			opening := keyapi.Opening{Session: p.session(validatorID, nil)}
			opening.Expiry = expiry
			p.refused("would expire", refusal(ask(p.call(1), keyapi.Open, opening)))
		}
	})
}

func TestAMemberHelpsWithAProofOnlyOnTheReceiptsOfItsMembers(t *testing.T) {
	inWorld(t, func(p *pool) {
		prove := func(d *dealt, missing ...int) error {
			receipts := slices.Clone(d.receipts)
			for _, place := range missing {
				receipts[place] = manifest.Signature{}
			}
			return refusal(ask(p.call(1), keyapi.ProveSwitch, keyapi.SwitchRequest{SharingName: d.name(), Receipts: receipts}))
		}
		old := p.deal(p.session(p.orderKey(1, 2, 3, 4), nil))
		p.refused("every member", prove(old, 3))
		p.log(old)
		p.awaitFinal()

		p.orderMove(old, 1, 2, 3, 5)
		next := p.deal(p.session(old.ValidatorID, old))
		p.refused("2 members have not signed", prove(next, 2, 3))
		p.ok(prove(next, 3))
		forged := *next
		forged.receipts = slices.Repeat(next.receipts[:1], 4)
		p.refused("did not sign this sharing", prove(&forged))
		p.orderMove(old, 1, 2, 3, 5)
		p.refused("has closed its mandate", prove(next))
	})
}

// With the members' help, a thief of the hot key could log an import with no history.
func TestNoMemberHelpsToProveAnImport(t *testing.T) {
	inWorld(t, func(p *pool) {
		whole := newSecret()
		for range 2 {
			d := must(p.tryDeal(p.orderImport(whole, 1, 2, 3, 4), whole))
			request := keyapi.SwitchRequest{SharingName: d.name(), Receipts: d.receipts}
			p.refused("only the whole key", refusal(ask(p.call(1), keyapi.ProveSwitch, request)))
			p.log(d)
		}
	})
}

func TestANewKeyGoesIntoServiceAndGetsItsDepositOnlyOnceItsSwitchIsFinal(t *testing.T) {
	inWorld(t, func(p *pool) {
		d := p.log(p.deal(p.session(p.orderKey(1, 2, 3, 4), nil)))
		p.restart(1, 2, 3, 4)
		p.until(d.first - 2)
		p.refused("may not be final", refusal(ask(p.call(1), keyapi.SignDeposit, keyapi.SwitchRequest{SharingName: d.name()})))
		if p.op[1].inService(d) != nil {
			p.Fatal("its share is in service")
		}
		p.nextEpoch()
		for number := id(1); number <= 4; number++ { // operator 4 has seen no receipt
			if !p.op[number].signs(d) || len(must(ask(p.call(number), keyapi.SignDeposit, keyapi.SwitchRequest{SharingName: d.name()}))) == 0 {
				p.Errorf("operator %d signs no duty, or no deposit", number)
			}
		}
		p.order(mandate.Order{GiveUp: []manifest.Digest{d.ValidatorID}})
		p.refused("given it up", refusal(ask(p.call(1), keyapi.SignDeposit, keyapi.SwitchRequest{SharingName: d.name()})))
	})
}

func TestNoAttemptPushesOutAPendingShare(t *testing.T) {
	inWorld(t, func(p *pool) {
		old := p.create(1, 2, 3, 4)
		p.orderMove(old, 1, 2, 3, 5)
		oldest := p.deal(p.session(old.ValidatorID, old))
		for range 7 {
			p.deal(p.session(old.ValidatorID, old))
		}
		p.refused("have yet to expire", refusal(p.tryDeal(p.session(old.ValidatorID, old), nil)))
		p.newHotKey()
		p.deal(p.session(old.ValidatorID, old))
		p.until(p.log(oldest).first)
		if !p.op[5].signs(oldest) {
			p.Error("the first attempt's share does not sign")
		}
	})
}

func TestAnImportsPendingShareIsDroppedOnceItsStopIsFinal(t *testing.T) {
	inWorld(t, func(p *pool) {
		whole := newSecret()
		cutOff := must(p.tryDeal(p.orderImport(whole, 1, 2, 3, 4), whole))
		p.nextEpoch()
		p.setNodes(func(n *node) { n.stalled = p.epoch() })
		p.logStop(cutOff)
		p.until(p.epoch() + 4)
		if !p.op[1].holds(cutOff) {
			p.Fatal("the share was dropped for a stop that a reorg may undo")
		}
		p.setNodes(func(n *node) { n.stalled = 0 })
		p.until(p.epoch() + 2)
		if p.op[1].holds(cutOff) || p.epoch() > cutOff.expiry {
			p.Error("the share waits for its expiry")
		}
	})
}

func TestAPendingShareIsDroppedOnlyOnceItsSwitchHasExpiredUnused(t *testing.T) {
	inWorld(t, func(p *pool) {
		validatorID := p.orderKey(1, 2, 3, 4)
		unused, late := p.deal(p.session(validatorID, nil)), p.deal(p.session(validatorID, nil))
		p.op[4].setDeaf(true) // so it gets no certificate, having seen no receipt
		p.until(late.expiry)
		p.log(late)
		p.setNodes(func(n *node) { n.stalled = late.expiry })
		p.until(late.expiry + 8)
		if !p.op[1].holds(unused) || !p.op[1].holds(late) {
			p.Fatal("a share was dropped by the clock")
		}
		p.stop(1, 2, 3)
		p.setNodes(func(n *node) { n.stalled = 0 })
		for number := id(1); number <= 3; number++ {
			p.op[number].update(func(c *sharedb.Contents) { clear(c.Pending) })
		}
		p.restart(1, 2, 3)
		p.op[4].setDeaf(false)
		p.nextEpoch()
		if p.op[4].holds(unused) || !p.op[4].holds(late) {
			p.Error("it must drop the share whose switch has expired, and only that")
		}
	})
}

// The member's node hides the switch, and calls a later block final.
func TestAPendingShareIsNotDroppedOnOneNodesWord(t *testing.T) {
	for name, test := range map[string]struct {
		deceived []id
		kept     bool
	}{"one other agrees": {[]id{3, 4}, true}, "control: two others agree": {[]id{2, 3, 4}, false}} {
		t.Run(name, func(t *testing.T) {
			inWorld(t, func(p *pool) {
				whole := newSecret()
				d := must(p.tryDeal(p.orderImport(whole, 1, 2, 3, 4), whole))
				p.fork(test.deceived...)
				p.until(p.log(d).expiry + 4)
				if p.op[4].holds(d) != test.kept {
					p.Errorf("it holds its share: %v", !test.kept)
				}
			})
		})
	}
}

// One open move allows any number of sessions. Those of an import are the quickest to open.
func TestAHotKeysConnectionsTogetherHoldBoundedSessions(t *testing.T) {
	inWorld(t, func(p *pool) {
		validatorID := p.orderImport(newSecret(), 1, 2, 3, 4).ValidatorID
		var calls []*call
		for range 5 {
			openings := make([]keyapi.Opening, keyapi.MaxQuestions/2)
			for i := range openings {
				openings[i].Session = p.session(validatorID, nil)
			}
			c := p.call(1)
			calls = append(calls, c)
			for _, result := range must(keyapi.Open.Ask(c.Conn, openings, time.Minute)) {
				p.ok(result.Err()) // no earlier connection keeps a later one out
			}
			synctest.Wait()
		}
		held := 0
		for _, c := range calls {
			if _, err := ask(c, keyapi.ListNodes, keyapi.None{}); err == nil {
				held += keyapi.MaxQuestions / 2
			}
		}
		if held != keyapi.MaxQuestions {
			p.Errorf("the open connections hold %d sessions, want %d", held, keyapi.MaxQuestions)
		}
	})
}
