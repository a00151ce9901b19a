package requests

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/eth/anchor"
	"github.com/splitkey/splitkey/internal/eth/deposit"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/eth/request"
	"github.com/splitkey/splitkey/internal/lab/chain"
	"github.com/splitkey/splitkey/internal/lab/known"
	"github.com/splitkey/splitkey/internal/lab/ledger"
)

func expectSays(t *testing.T, err error, words string) {
	t.Helper()
	if !strings.Contains(fmt.Sprint(err), words) {
		t.Errorf("got %v, want %q", err, words)
	}
}

// nearlyFull gives a rig of four validators two targets. The first, validator 4, has room for two sources.
func (r *rig) nearlyFull() {
	r.add(deposit.Compounding, 1980)
	r.add(deposit.Compounding, 32)
	r.runTo(2.1)
}

// expectNoRoom checks that the first target takes nothing more, in any way.
func (r *rig) expectNoRoom(c *Chain, words string) {
	r.Helper()
	_, err := c.consolidateInto(c.stake(4), c.stake(2))
	expectSays(r.T, err, words)
	_, _, err = c.TopUps([]*Stake{c.stake(4)}, 5e9)
	expectSays(r.T, err, words)
	if chosen := c.Chooser([]*Stake{c.stake(4), c.stake(5)})(c.stake(2)); chosen.Index != 5 {
		r.Errorf("the source goes into %v", chosen)
	}
}

func TestRequestsInTheContractsQueueTakeRoom(t *testing.T) {
	onChain(t, 4, "", func(r *rig) {
		r.nearlyFull()
		r.ledger.SubmitFrom(chain.BareKeysAddress, slices.Repeat([]anchor.Call{request.Consolidate(request.Name{}, request.Name{}, leastFee)}, 20)...)
		r.runTo(2.4)
		c := r.read()
		r.sendAll(must(c.consolidateInto(c.stake(4), c.stake(0), c.stake(1)))...)
		for epoch := 2.6; epoch < 6; epoch += 0.25 { // they wait, are taken, and are applied
			r.runTo(epoch)
			r.expectNoRoom(r.read(), "2048 ETH at most")
		}
	})
}

func TestWrittenRequestsTakeRoomInEachFolderUntilTheyAreMovedAway(t *testing.T) {
	onChain(t, 4, "", func(r *rig) {
		r.nearlyFull()
		folders := r.twoFolders()
		r.files = folders[0]
		c := r.read()
		dir := r.write(c, "consolidate", must(c.consolidateInto(c.stake(4), c.stake(0), c.stake(1))))
		for _, r.files = range []Files{folders[0], folders[1], {Dir: folders[0].Dir}} { // the last has lost the store
			c = r.read()
			r.expectNoRoom(c, "which the chain does not show yet")
			_, err := c.settled(c.Exit(c.stake(4)))
			expectSays(t, err, "pay those 64 ETH out")
			if chosen := c.Chooser([]*Stake{c.stake(5), c.stake(4)})(c.stake(0)); chosen.Index != 4 {
				r.Errorf("a repeat goes into %v", chosen)
			}
		}
		must(0, os.RemoveAll(dir))
		for _, r.files = range folders {
			c = r.read()
			must(c.consolidateInto(c.stake(4), c.stake(2)))
		}
	})
}

func TestAWrittenTopUpCountsOnce(t *testing.T) {
	onChainWith(t, chain.Delays{DepositEpochs: 1}, 0, 1, "", func(r *rig) {
		key := r.add(deposit.Compounding, 32)
		r.files = r.twoFolders()[0]
		r.runTo(3.1)
		c := r.read()
		must(0, r.writeTopUp(c, c.stake(1), 1000))
		for step, stage := range []string{"written", "queued", "credited"} {
			if stage == "queued" {
				r.deposit(key, deposit.Compounding, 1000)
			}
			r.runTo(3.2 + float64(step/2))
			c = r.read()
			_, _, fits := c.TopUps([]*Stake{c.stake(1)}, 1016e9)
			_, _, overflows := c.TopUps([]*Stake{c.stake(1)}, 1017e9)
			_, exit := c.settled(c.Exit(c.stake(1)))
			if fits != nil || overflows == nil || (exit == nil) != (stage == "credited") {
				r.Errorf("%s: all that fits gives %v, more gives %v, and an exit %v", stage, fits, overflows, exit)
			}
		}
	})
}

func TestAnUnsentExitOfASourceDoesNotFreeItsTarget(t *testing.T) {
	c := registered(MostCap, 32, 32)
	c.written = []unsentFile{{Transfers: []Transfer{c.Stakes[1].transfer(Exit, c.Stakes[1], 0)}}}
	_, err := c.settled(c.Exit(c.Stakes[0]))
	expectSays(t, err, "would be exited instead")
}

func TestAnOutsideConsolidationCountsAtTheForkWithNoList(t *testing.T) {
	for capEther, want := range map[uint16][]int{MostCap: {32, 96, 0, 0}, 64: {32, 64, 0, -32}} {
		onChainWith(t, chain.Delays{ChurnEther: 6}, 0, 4, "", func(r *rig) {
			r.isOutside[2], r.isOutside[3] = true, true
			r.giveKeys(0)
			for source := range 3 {
				r.send(request.Consolidate(r.name(source+1), r.name(1), leastFee))
			}
			r.runTo(7)
			r.expectFates(capEther, Unregistered, Unregistered, Leaving, Dropped)
			if unplaced := r.read().Plan(capEther).Unplaced; (len(unplaced) > 0) != (capEther == 64) {
				r.Errorf("with a cap of %d, the plan leaves out %v", capEther, unplaced)
			}
			r.register(capEther)
			r.runTo(izarEpoch - 0.5)
			r.expectFates(capEther, Crosses, Crosses, map[uint16]Fate{MostCap: Leaving, 64: NoRoom}[capEther])
			if ether := r.cross(); !slices.Equal(ether, want) {
				r.Errorf("after the fork: %v, want %v", ether, want)
			}
		})
	}
}

func TestWhatTheSweepMayNotReachTakesRoom(t *testing.T) {
	onChainWith(t, chain.Delays{SweepEpochs: 9}, 0, 2, "", func(r *rig) {
		key := r.add(deposit.Execution, 32)
		r.runTo(2.1)
		r.giveKeys(2)
		r.register(96)
		r.runTo(7)
		c := r.read()
		if _, caution, err := c.TopUps([]*Stake{c.stake(2)}, 32e9); caution == nil || err != nil {
			r.Errorf("while the plan can be made again, a top-up gives %v and %v", caution, err)
		}
		r.deposit(key, deposit.Execution, 32)
		r.expectFates(96, Consolidated, NoRoom, Crosses)
		r.runTo(9.5)
		r.expectFates(96, Consolidated, Consolidated, Crosses)
	})
	c := registered(96, 32, 32, 32)
	c.Contract = Closed
	_, _, err := c.TopUps(c.Stakes[:1], 32e9)
	expectSays(t, err, "no room for validator 2")
	_, err = c.consolidateInto(c.Stakes[0], c.Stakes[1]) // which only comes sooner
	expectSays(t, err, "<nil>")
}

func TestAConsolidationCrowdsNoRegisteredSourceOut(t *testing.T) {
	c := registered(64, 32, 32, 32)
	c.Registrations = c.Registrations[:2]
	_, err := c.consolidateInto(c.Stakes[0], c.Stakes[2])
	expectSays(t, err, "no room for validator 1")
}

func TestANewTargetTakesOverAStoppedSource(t *testing.T) {
	onChain(t, 3, "", func(r *rig) {
		r.giveKeys(0)
		r.register(MostCap)
		r.runTo(4)
		r.validators[0].XMSSLost, r.validators[2].Stopped = true, true
		r.register(MostCap)
		if ether := r.cross(); !slices.Equal(ether, []int{0, 96, 0}) {
			r.Errorf("after the fork: %v", ether)
		}
	})
}

func TestAStoppedValidatorWithAPendingWithdrawalGetsNoExitRequest(t *testing.T) {
	onChain(t, 1, "", func(r *rig) {
		r.add(deposit.Compounding, 40)
		r.giveKeys(1)
		r.validators[1].Stopped = true
		r.runTo(2.1)
		r.send(request.Withdraw(r.name(1), 1e9, leastFee))
		r.runTo(3)
		c := r.read()
		_, err := c.Exit(c.Stopped[0])
		expectSays(t, err, "is pending")
	})
}

func TestNoStakeGoesUnderAWornKeyOrAThiefsValidator(t *testing.T) {
	c := registered(MostCap, 32, 32, 32)
	c.Stakes[0].Renewal, c.Registrations = &Renewal{From: Undated, Worn: "members have left"}, c.Registrations[:2]
	for _, target := range c.Stakes[:2] { // the second is its source
		_, err := c.consolidateInto(target, c.Stakes[2])
		expectSays(t, err, "members have left")
		_, _, err = c.TopUps([]*Stake{target}, 1e9)
		expectSays(t, err, "members have left")
	}
	if targets := c.Plan(MostCap).Targets; len(targets) != 2 || len(targets[0].Sources) != 1 {
		t.Errorf("beside a worn key, the plan has %v", targets)
	}

	c = compounding(32, 32, 32, 32, 32)
	thiefs := c.Stakes[4]
	thiefs.MayBeAThiefs, thiefs.XMSSBegun = true, true // its members are the thief's, and can say so
	if plan := c.Plan(96); len(plan.Unplaced) > 0 || slices.Contains(plan.Keyless(), thiefs.Key) {
		t.Errorf("the plan has %v, and leaves out %v", plan.Targets, plan.Unplaced)
	}
	_, err := c.Consolidate(c.Stakes[0], thiefs)
	expectSays(t, err, "may be a thief's")
}

func TestNoDepositIsWrittenThatTheQueueKeepsUntilItIsTooLate(t *testing.T) {
	onChainWith(t, chain.Delays{DepositEpochs: 8}, 0, 1, "", func(r *rig) {
		check := func() error { return r.reader().CheckTimeToCreate(r.Context(), must(r.node.Chain(r.Context()))) }
		must(0, check())
		r.add(deposit.Compounding, 2048)
		if err := check(); !errors.Is(err, ErrNoTimeToDeposit) {
			r.Errorf("a new validator gives %v", err)
		}
		r.runTo(2)
		c := r.read()
		if _, _, err := c.TopUps(c.Stakes, 1e9); !errors.Is(err, ErrNoTimeToDeposit) {
			r.Errorf("a top-up gives %v", err)
		}
	})
}

func TestOnlyWhatCanBeNoTargetExitsWhileTheForecastIsUnreadable(t *testing.T) {
	onChain(t, 2, "", func(r *rig) {
		r.add(deposit.Compounding, 32)
		r.runTo(2.1)
		keys := []tbls.PublicKey{r.validators[0].Key, r.validators[1].Key, r.validators[2].Key}
		exits := Exits{Ending: keys, MayHaveKeys: func(error) []tbls.PublicKey { return keys[1:2] }}
		must(0, r.reader().CheckExits(r.Context(), exits))
		r.ledger.SetFault(7, ledger.Fault{Down: true})
		r.execution = r.ledger.Connect(r.Context(), 7)
		err := r.reader().CheckExits(r.Context(), exits)
		if hindered, is := errors.AsType[*HinderedError](err); !is || !slices.Equal(hindered.Keys, keys[1:]) {
			r.Errorf("got %v", err)
		}
	})
}

func TestAValidatorThatMustStayKeepsItsOwnTarget(t *testing.T) {
	c := registered(MostCap, 32, 32, 32)
	c.pendInto(c.Stakes[1], 32e9)
	c.Izar = Undated
	if kept, _ := c.Hindered(c.Stakes); !slices.Equal(kept, []*Stake{c.Stakes[1], c.Stakes[0]}) {
		t.Errorf("these stay: %v", kept)
	}
}

func TestNoRegistrationLowersACapUnderAPendingConsolidation(t *testing.T) {
	c := registered(96, 32)
	c.Stakes[0].XMSS = newRegistration(c.Stakes[0].Key)
	c.pendInto(c.Stakes[0], 64e9)
	c.Others[0].withdrawable = c.Izar
	for capEther, says := range map[uint16]string{96: "<nil>", 64: "raise --cap"} {
		_, err := c.Register(c.Plan(capEther), ledger.ChainID, Timing{})
		expectSays(t, err, says)
	}
}

func TestAnUnregisteredValidatorGetsNoTopUpOnceAPublicContractMayHaveClosed(t *testing.T) {
	c := compounding(32)
	c.Public = true
	_, _, err := c.TopUps(c.Stakes, 1e9)
	expectSays(t, err, "would exit validator 0 with the deposit")
}

func TestASecondFolderKnowsOfAWrittenRegistration(t *testing.T) {
	onChain(t, 2, "", func(r *rig) {
		folders := r.twoFolders()
		r.files = folders[0]
		r.giveKeys(0)
		c := r.read()
		r.write(c, "izar", must(c.Register(c.Plan(MostCap), ledger.ChainID, Timing{})))
		r.files, r.validators[0].XMSS = folders[1], nil
		c = r.read()
		if c.FileThatRegisters(r.validators[0].Key) == "" || c.FileThatRegisters(r.validators[1].Key) != "" {
			r.Error("only the target has a file that registers its key")
		}
		_, err := c.settled(c.Exit(c.Stakes[0]))
		expectSays(t, err, "would be exited instead")
	})
}

func TestNeitherAConsolidationNorAWithdrawalHidesWhetherATopUpWasSent(t *testing.T) {
	for _, isTopUpFirst := range []bool{false, true} {
		onChain(t, 2, "", func(r *rig) {
			key := r.add(deposit.Compounding, 1900)
			r.files = r.twoFolders()[0]
			r.runTo(2.1)
			r.send(request.Withdraw(r.name(2), 10e9, leastFee))
			r.runTo(2.7)
			var all []Request
			steps := []func(*Chain){
				func(c *Chain) {
					all = must(c.consolidateInto(c.stake(2), c.stake(0), c.stake(1)))
					r.write(c, "consolidate", all)
				},
				func(c *Chain) { must(0, r.writeTopUp(c, c.stake(2), 60)) },
			}
			if isTopUpFirst {
				slices.Reverse(steps)
			}
			steps[0](r.read())
			steps[1](r.read())
			r.sendAll(all...)
			for _, epoch := range []float64{3.5, 8.5} { // pending, and done
				r.runTo(epoch)
				c := r.read()
				_, _, err := c.TopUps([]*Stake{c.stake(2)}, 80e9)
				expectSays(t, err, "top-ups/")
				r.write(c, "compound", []Request{{Transfer: c.stake(2).transfer(Compounding, c.stake(2), 0)}}) // which forgets the consolidation
			}
			r.files.Store = nil // as for `pool broadcast`
			for _, says := range []string{"those 60 ETH", "<nil>"} {
				c := r.read()
				_, err := c.settled(c.Exit(c.stake(2)))
				expectSays(t, err, says)
				r.deposit(key, deposit.Compounding, 60)
			}
		})
	}
}

func TestATopUpIsToldFromAWithdrawalThatWasOnlyWritten(t *testing.T) {
	for _, withdrawn := range []uint64{4e9, 10e9} {
		for sent := range 4 { // a bit for each of the two
			c := compounding(100)
			s := c.Stakes[0]
			topUps, _, _ := c.TopUps(c.Stakes, 8e9)
			s.Gwei = s.Gwei + 8e9*uint64(sent&1) - withdrawn*uint64(sent>>1) + 1e8 // with rewards
			c.keepUnsent([]unsentFile{{Transfers: []Transfer{s.transfer(Withdrawal, s, withdrawn)}}, {Transfers: topUps}})
			if _, err := c.settled(c.Exit(s)); (err == nil) != (sent&1 == 1) {
				t.Errorf("with %d Gwei to withdraw, and %02b sent, an exit gives %v", withdrawn, sent, err)
			}
		}
	}
}

func TestAConsolidationWhoseSourceHasExitedInsteadRevivesNoTopUp(t *testing.T) {
	for _, sourcesGwei := range []uint64{32e9, 0} { // before and after it is paid out
		c := compounding(32, 32)
		target, source := c.Stakes[0], c.Stakes[1]
		consolidation := must(c.Consolidate(source, target)).Transfer
		topUps, _, _ := c.TopUps(c.Stakes[:1], 8e9)
		target.Gwei, source.Gwei, source.Status = 40e9, sourcesGwei, exiting
		c.keepUnsent([]unsentFile{{Transfers: []Transfer{consolidation}}, {Transfers: topUps}})
		_, err := c.settled(c.Exit(target))
		expectSays(t, err, "<nil>")
	}
}

func TestAnOldWithdrawalHidesNoUnsentTopUp(t *testing.T) {
	topUp := Transfer{Kind: TopUp, Gwei: 300e9, Total: 430e9} // with an earlier one of 30 ETH, whose file is gone
	if lacking := topUp.lacking(100e9, 500e9); lacking != topUp.Gwei {
		t.Errorf("%d Gwei are to come", lacking)
	}
}

func TestAnExitRequestNamesAWithdrawalThatWouldVoidIt(t *testing.T) {
	c := compounding(100, 100)
	c.keepUnsent([]unsentFile{{Path: "withdraw-1", Transfers: []Transfer{c.Stakes[0].transfer(Withdrawal, c.Stakes[0], 8e9)}}})
	expectSays(t, c.MayBeVoided([]Request{must(c.Exit(c.Stakes[0]))}), "withdraw-1")
	expectSays(t, c.MayBeVoided([]Request{must(c.Exit(c.Stakes[1]))}), "<nil>")
}

func TestNoExitIsRequestedThatAnUnsentWithdrawalWouldVoid(t *testing.T) {
	known.Bug(t, "W3218", "the exit is written")
	c := compounding(100)
	s := c.Stakes[0]
	c.keepUnsent([]unsentFile{{Path: "withdraw-1", Transfers: []Transfer{must(c.Withdraw(s, 8e9)).Transfer}}})
	if _, err := c.settled(c.Exit(s)); err == nil {
		t.Error("the exit is written")
	}
}

func TestAPendingWithdrawalMakesNoRoom(t *testing.T) {
	c := compounding(2000)
	c.Stakes[0].LeavingGwei = 500e9
	_, _, err := c.TopUps(c.Stakes, 400e9)
	expectSays(t, err, "352 ETH out")
}

func TestASecondFileForASourceDoesNotFreeTheFirstTarget(t *testing.T) {
	onChain(t, 4, "", func(r *rig) {
		r.nearlyFull()
		r.files = r.twoFolders()[0]
		c := r.read()
		r.write(c, "consolidate", must(c.consolidateInto(c.stake(4), c.stake(0))))
		c = r.read()
		_, err := c.consolidateInto(c.stake(5), c.stake(0))
		expectSays(t, err, "whichever is sent first")
		r.write(c, "exit", []Request{must(c.settled(c.Exit(c.stake(0))))})
		c = r.read()
		_, err = c.settled(c.Exit(c.stake(4)))
		expectSays(t, err, "pay those 32 ETH out")
	})
}

// holdingNode has an exit of validator 4 that no block has taken.
type holdingNode struct{ Node }

func (holdingNode) PooledExits(context.Context) (map[duty.ValidatorIndex]bool, error) {
	return map[duty.ValidatorIndex]bool{4: true}, nil
}

func TestNoStakeGoesToAValidatorWhoseExitWaitsInTheNodesPool(t *testing.T) {
	onChain(t, 4, "", func(r *rig) {
		r.nearlyFull()
		c := must(Reader{Beacon: holdingNode{r.node}, Files: r.twoFolders()[0]}.Read(r.Context(), r.validators))
		r.expectNoRoom(c, "waits in the beacon node's pool")
	})
}

func BenchmarkJudgeFortyThousandConsolidations(b *testing.B) {
	c := madeUp(40_000)
	for _, s := range c.Stakes {
		s.Credentials[0] = deposit.Compounding
	}
	for b.Loop() {
		choose, all := c.Chooser(c.Stakes[:640]), []Request(nil)
		for _, source := range c.Stakes[640:] {
			all = append(all, must(c.Consolidate(source, choose(source))))
		}
		must(c.Settle(all))
	}
}
