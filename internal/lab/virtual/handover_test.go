package virtual_test

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/lab/audit"
	"github.com/splitkey/splitkey/internal/lab/ledger"
	"github.com/splitkey/splitkey/internal/lab/virtual"
	"github.com/splitkey/splitkey/internal/pool/coordinator"
	"github.com/splitkey/splitkey/internal/pool/report"
)

// In each test of this file the pool's machine is gone once a block has the switch. So the members do all the rest.

// oneSpare has the validators at operators 1 to 4, and leaves time for a switch that is several epochs late.
func oneSpare(allow ...audit.Rule) virtual.Options {
	return virtual.Options{Scenario: "{operators: 5, validators: 4, slots_per_epoch: 4, slots: 48}", Committee: firstFour, Allow: allow}
}

// runInto runs to a moment that is so many slots after an epoch's start.
func runInto(n *virtual.Network, epoch duty.Epoch, slots float64) {
	n.RunTo(float64(n.StartOf(epoch)) + slots)
}

// justifying has a node name an epoch as the source of its votes.
func justifying(epoch duty.Epoch) virtual.Middleware {
	return virtual.Edit("/attestation_data", func(answer virtual.Object) {
		answer["data"].(virtual.Object)["source"].(virtual.Object)["epoch"] = fmt.Sprint(epoch)
	})
}

// expectLimits says of how many validators each of some operators has stored a signing limit.
func expectLimits(n *virtual.Network, want int, ids ...uint32) {
	n.T.Helper()
	for _, o := range n.Operators(ids...) {
		if limits := len(o.Shares().Limits); limits != want {
			n.T.Errorf("in slot %.1f operator %d has handed %d validators over, want %d", n.Now(), o.ID, limits, want)
		}
	}
}

// expectWatermark says from which epoch an operator's newest generation of each validator signs.
func expectWatermark(n *virtual.Network, o *virtual.Operator, generation uint32, from duty.Epoch) {
	n.T.Helper()
	for _, key := range n.Pool.Keys() {
		v, known := o.Shares().Validators.Find(key)
		if !known {
			n.T.Fatalf("operator %d lacks a validator", o.ID)
		}
		if held := v.Newest(); held.Generation != generation || held.LowWatermark.Target != from {
			n.T.Errorf("operator %d has generation %d from epoch %d, want %d from %d",
				o.ID, held.Generation, held.LowWatermark.Target, generation, from)
		}
	}
}

// handOverByTwoOfFour runs a refresh that operators 1 and 2 hand over, and that so gets no certificate. Operator 3's beacon
// node has justified too little, and operator 4's execution node is stuck. It returns halfway through the handover's epoch.
func handOverByTwoOfFour(n *virtual.Network) (first duty.Epoch, mend func()) {
	n.RunTo(1)
	first = n.Pool.DieAtSwitch(refreshAll)
	n.Ledger.SetFault(4, ledger.Fault{StuckAt: n.Slot(int(n.Now()))})
	runInto(n, first-1, -0.1)
	mendSource := n.Operator(3).Nodes[0].Use(justifying(first - 5))
	runInto(n, first-1, 2)
	expectLimits(n, n.Plan.Validators, 1, 2)
	expectLimits(n, 0, 3, 4)
	return first, func() {
		mendSource()
		n.Ledger.SetFault(4, ledger.Fault{})
	}
}

// Every duty needs the three members that are left, and after the death of one of those, the newcomer.
func TestMembersReplaceADeadOneAfterThePoolHasDied(t *testing.T) {
	t.Parallel()
	for name, restarted := range map[string][]uint32{"they run on": nil, "one restarts": {1}, "all restart": {1, 2, 3, 5}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			virtual.Run(t, oneSpare(), func(n *virtual.Network) {
				n.Operator(4).Kill()
				n.RunTo(1)
				first := n.Pool.DieAtSwitch(replaceFour(5))
				if restarted != nil {
					killAll(n, restarted...)
					startAll(n, restarted...)
				}
				n.ExpectAllLanded(n.StartOf(first-2), n.StartOf(first+1))
				expectWatermark(n, n.Operator(5), 1, first)
				n.Operator(1).Kill()
				n.ExpectAllLanded(n.StartOf(first+1)+1, 48)
			})
		})
	}
}

// Two members restart with their disks, in each slot from the switch's block to its first epoch. Nobody is faulty afterwards.
func TestTwoRestartsStopNoCommitteeWhoseSwitchIsOpen(t *testing.T) {
	t.Parallel()
	for _, before := range []float64{12, 9, 5, 4.1, 3.99, 3.9, 3, 1, 0.05, -0.05} {
		t.Run(fmt.Sprint(before, " slots before"), func(t *testing.T) {
			t.Parallel()
			options := virtual.Options{Scenario: "{validators: 4, slots_per_epoch: 4, slots: 32}"}
			virtual.Run(t, options, func(n *virtual.Network) {
				n.RunTo(1)
				first := n.Pool.DieAtSwitch(refreshAll)
				runInto(n, first, -before)
				killAll(n, 1, 2)
				startAll(n, 1, 2)
				n.ExpectAllLanded(n.StartOf(first+1), 32)
				expectWatermark(n, n.Operator(1), 1, first)
			})
		})
	}
}

// Two members are away until the first epoch has begun. Nobody is faulty afterwards.
func TestTwoMembersThatAreAwayOverAnOpenWatermarkStopNoCommittee(t *testing.T) {
	t.Parallel()
	// Where plans are sealed, other images of the two may have sealed the epoch of their return.
	for early, wait := range map[bool]duty.Epoch{true: 1, false: 2} {
		options := oneSpare(mayMissDuties...)
		options.EarlyPool = early
		virtual.Run(t, options, func(n *virtual.Network) {
			n.RunTo(1)
			first := n.Pool.DieAtSwitch(refreshAll)
			killAll(n, 1, 2)
			runInto(n, first, 1)
			startAll(n, 1, 2)
			n.ExpectAllLanded(n.StartOf(first+2), 48)
			expectWatermark(n, n.Operator(1), 1, first+wait)
		})
	}
}

// Two members have restarted in the very epoch of the switch's block, before it.
func TestTwoRestartsInTheEpochOfAFailedResharingStopNoCommittee(t *testing.T) {
	t.Parallel()
	virtual.Run(t, oneSpare(mayMissDuties...), func(n *virtual.Network) {
		n.RunTo(4.2)
		restartAll(n, 1, 2)
		n.RunTo(5)
		first := n.Pool.DieAtSwitch(refreshAll)
		n.ExpectAllLanded(8, 48)
		expectWatermark(n, n.Operator(1), 1, first)
	})
}

// The members have proved a switch that no block ever gets. Two restart while it could still land.
func TestTwoRestartsLongAfterASwitchWasLostStopNoCommittee(t *testing.T) {
	t.Parallel()
	virtual.Run(t, oneSpare(mayMissDuties...), func(n *virtual.Network) {
		n.RunTo(1)
		n.Pool.DieAtSwitch(refreshAll)
		n.Ledger.Reorg(1, true)
		n.ExpectAllLanded(0, 26)
		restartAll(n, 1, 2)
		n.ExpectAllLanded(28, 48)
		expectWatermark(n, n.Operator(1), 0, 0)
	})
}

func TestAMemberBeginsNoHandoverThatTooFewCouldFollow(t *testing.T) {
	t.Parallel()
	virtual.Run(t, oneSpare(mayMissDuties...), func(n *virtual.Network) {
		n.Operator(4).Kill()
		n.RunTo(1)
		first := n.Pool.DieAtSwitch(replaceFour(5))
		killAll(n, 1, 2)
		startAll(n, 1)
		runInto(n, first+2, 0)
		expectLimits(n, 0, 1, 3)
	})
}

// All have stored their limits, and are down from then until the watermark's epoch has begun. None has the certificate.
func TestMembersThatHaveHandedOverFinishAfterARestartAcrossTheWatermark(t *testing.T) {
	t.Parallel()
	virtual.Run(t, oneSpare(mayMissDuties...), func(n *virtual.Network) {
		n.RunTo(1)
		first := n.Pool.DieAtSwitch(refreshAll)
		runInto(n, first-1, 0)
		for running := n.Operators(firstFour...); len(running) > 1; n.RunFor(time.Millisecond) {
			running = slices.DeleteFunc(running, func(o *virtual.Operator) bool {
				if len(o.Shares().Limits) > 0 {
					o.Kill()
				}
				return !o.Running()
			})
			if n.Epoch() >= first {
				n.T.Fatal("too few have handed over")
			}
		}
		expectWatermark(n, n.Operator(1), 0, 0)
		runInto(n, first, 1)
		for _, o := range n.Operators(firstFour...) {
			if !o.Running() {
				o.Start()
			}
		}
		n.ExpectAllLanded(n.StartOf(first+2), 48)
	})
}

// The new members could never sign over a watermark whose source is not justified.
func TestNoMemberHandsOverAtASourceThatItsNodeHasNotJustified(t *testing.T) {
	t.Parallel()
	virtual.Run(t, oneSpare(mayMissDuties...), func(n *virtual.Network) {
		n.RunTo(1)
		first := n.Pool.DieAtSwitch(refreshAll)
		runInto(n, first-1, -0.1)
		var mends []func()
		for _, o := range n.Operators(firstFour...) {
			mends = append(mends, o.Nodes[0].Use(justifying(first-5)))
		}
		runInto(n, first, 0.5)
		expectLimits(n, 0, firstFour...)
		for _, mend := range mends {
			mend()
		}
		n.ExpectAllLanded(n.StartOf(first+1), 48)
		expectWatermark(n, n.Operator(1), 1, first+1)
	})
}

// The two that have refused are sound again a moment later.
func TestDutiesGoOnIfTooFewMembersHandOverAtFirst(t *testing.T) {
	t.Parallel()
	virtual.Run(t, oneSpare(mayMissDuties...), func(n *virtual.Network) {
		first, mend := handOverByTwoOfFour(n)
		mend()
		n.ExpectAllLanded(n.StartOf(first), 48)
		expectWatermark(n, n.Operator(3), 1, first)
	})
}

func TestASigningLimitHoldsAfterARestartUntilTheOthersHandOver(t *testing.T) {
	t.Parallel()
	virtual.Run(t, oneSpare(mayMissDuties...), func(n *virtual.Network) {
		first, mend := handOverByTwoOfFour(n)
		killAll(n, 1, 2)
		startAll(n, 1, 2)
		n.ExpectAllLanded(n.StartOf(first)-1, n.StartOf(first)) // so the committee does not stop for another reason
		n.ExpectNoneLanded(n.StartOf(first), n.StartOf(first+2))

		said := strings.Join(n.Operator(1).Status().ConcernLines(), "\n")
		if !strings.Contains(said, "handover_open") {
			n.T.Errorf("a member that has stopped says:\n%s", said)
		}
		for _, v := range summary(n).Validators {
			if v.CanSign() || len(v.In(report.SeatStopping)) != 2 || v.StopsAt != first || v.Needs != report.NeedsCertificate || v.HandoverWaits == "" {
				n.T.Errorf("two members have stopped, and the pool's status says %+v", v)
			}
		}
		mend()
		n.ExpectNoneLanded(n.StartOf(first+2), n.StartOf(first+3))
		n.ExpectAllLanded(n.StartOf(first+3), 48)
	})
}

// Operator 4 is dead, and operator 3 is down just as the handover is due. So the other two wait for it.
// If it is back too late for that epoch, the validators miss one.
func TestARestartDuringAHandoverStopsNoValidator(t *testing.T) {
	t.Parallel()
	for _, down := range []struct {
		from, until float64
		missed      duty.Epoch
	}{{-0.1, 1, 0}, {0.001, 1, 0}, {0.02, 1, 0}, {0.15, 1, 0}, {-0.1, 3.1, 0}, {-0.1, 3.5, 1}} {
		t.Run(fmt.Sprint(down), func(t *testing.T) {
			t.Parallel()
			options := oneSpare()
			if down.missed > 0 {
				options.Allow = mayMissDuties
			}
			virtual.Run(t, options, func(n *virtual.Network) {
				n.Operator(4).Kill()
				n.RunTo(1)
				first := n.Pool.DieAtSwitch(replaceFour(5))
				runInto(n, first-1, down.from)
				n.Operator(3).Kill()
				runInto(n, first-1, down.until)
				n.Operator(3).Start()
				n.ExpectAllLanded(n.StartOf(first+down.missed), 48)
				expectWatermark(n, n.Operator(5), 1, first+down.missed)
			})
		})
	}
}

// The former members sign on, and keep their shares, since only two of the four new shares are left.
func TestASwitchWhoseNewSharesAreLostErasesNoOldOne(t *testing.T) {
	t.Parallel()
	options := oneSpare()
	options.Scenario = "{operators: 5, validators: 4, slots_per_epoch: 4, slots: 64}"
	virtual.Run(t, options, func(n *virtual.Network) {
		n.RunTo(1)
		restored := n.Operator(1)
		backup := restored.BackUp()
		first := n.Pool.DieAtSwitch(replaceFour(5))
		n.Operator(5).Kill()
		restored.Kill()
		restored.RestoreAll(backup)
		restored.Start()

		n.ExpectAllLanded(n.StartOf(first-2), n.StartOf(first+1))
		if try(n, n.Pool, replaceFour(5)) {
			n.T.Error("the command succeeded with two new shares of four")
		}
		n.ExpectAllLanded(n.StartOf(first+1), 60)
		expectLimits(n, 0, firstFour...)
		n.Pool.Do(func(ctx context.Context, p *coordinator.Pool) (*report.Outcome, error) {
			_, outcome, err := p.SignExits(ctx, nil)
			return outcome, err
		})
	})
}

// The chain never has that switch again, though every member had stored its share and seen the block.
func TestNobodyHandsOverForASwitchThatAReorgHasDropped(t *testing.T) {
	t.Parallel()
	options := oneSpare()
	options.Scenario = "{operators: 5, validators: 4, slots_per_epoch: 4, slots: 64}"
	virtual.Run(t, options, func(n *virtual.Network) {
		n.RunTo(1)
		first := n.Pool.DieAtSwitch(replaceFour(5))
		n.RunTo(n.Now() + 2)
		records := n.Pool.Log().Records
		if n.Ledger.Reorg(3, true); n.Pool.Log().Records >= records {
			n.T.Fatal("the reorg has dropped nothing")
		}
		runInto(n, first+1, 0)
		expectLimits(n, 0, firstFour...)

		n.Pool.Do(replaceFour(5))
		runEpochs(n, 1)
		n.Operator(1).Kill() // from here on, every signature needs the newcomer
		n.ExpectAllLanded(0, 64)
	})
}
