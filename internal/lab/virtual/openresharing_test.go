//go:build unported

package virtual_test

import (
	"errors"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/keys/keyapi"
	"github.com/splitkey/splitkey/internal/lab/known"
	"github.com/splitkey/splitkey/internal/lab/virtual"
)

// The pool's machine is cut off for good once the new sharings are in the log, before any member has handed over.
// Two members then restart with their disks. No member is faulty afterwards, and every witness answers.
func TestTwoRestartsStopNoCommitteeWhoseResharingWasLeftOpen(t *testing.T) {
	t.Parallel()
	virtual.Run(t, virtual.Options{Scenario: shortEpochs}, func(n *virtual.Network) {
		n.RunTo(10)
		dead := func(cluster.OperatorID) error { return errors.New("the pool's machine is gone") }
		if try(n, n.Pool, virtual.Before(keyapi.Handover.Name, dead, refreshAll)) {
			n.T.Fatal("the command was to fail")
		}
		killAll(n, 1, 2)
		startAll(n, 1, 2)
		n.ExpectAllLanded(32, 48)
	})
}

// leaveOpen runs a command whose machine is gone once its sharings are in the log.
func leaveOpen(n *virtual.Network, command virtual.Command) {
	n.T.Helper()
	if try(n, n.Pool, virtual.Before(keyapi.Handover.Name, hangUp, command)) {
		n.T.Fatal("the command was to fail")
	}
}

// The member needs the newcomer's proof. After the death of another, every duty needs the newcomer.
func TestOneRestartBesideADeadMemberFinishesItsReplacement(t *testing.T) {
	t.Parallel()
	options := virtual.Options{Scenario: "{operators: 5, slots_per_epoch: 8, slots: 32}", Committee: firstFour}
	virtual.Run(t, options, func(n *virtual.Network) {
		n.Operator(4).Kill()
		n.RunTo(1)
		leaveOpen(n, replaceFour(5))
		killAll(n, 1)
		startAll(n, 1)
		n.ExpectAllLanded(8, 16)
		n.Operator(2).Kill()
		n.ExpectAllLanded(17, 32)
	})
}

func TestAMemberBeginsNoHandoverThatTooFewCouldFollow(t *testing.T) {
	t.Parallel()
	options := virtual.Options{Scenario: "{operators: 7, slots_per_epoch: 8, slots: 16}", Committee: firstFour, Allow: mayMissDuties}
	virtual.Run(t, options, func(n *virtual.Network) {
		n.Operator(4).Kill()
		n.RunTo(1)
		leaveOpen(n, replaceFour(5))
		killAll(n, 1, 2)
		startAll(n, 1)
		n.RunTo(12)
		if limits := n.Operator(1).Shares().Limits; len(limits) > 0 {
			n.T.Errorf("it has stopped %d validators", len(limits))
		}
	})
}

// All have handed over, and are down from then until the watermark's epoch has begun. The pool is gone.
func TestMembersThatHaveHandedOverFinishAfterARestartAcrossTheWatermark(t *testing.T) {
	t.Parallel()
	virtual.Run(t, virtual.Options{Scenario: "{slots_per_epoch: 8, slots: 24}", Allow: mayMissDuties}, func(n *virtual.Network) {
		n.RunTo(2)
		goDown := sync.OnceFunc(func() { killAll(n, firstFour...) })
		if try(n, n.Pool, virtual.Before(keyapi.Commit.Name, func(cluster.OperatorID) error { goDown(); return nil }, refreshAll)) {
			n.T.Fatal("the command was to fail")
		}
		n.RunTo(9)
		startAll(n, firstFour...)
		n.ExpectAllLanded(16, 24)
	})
}

// Two members are away until the watermark's epoch has begun. No member is faulty afterwards.
func TestTwoMembersThatAreAwayOverAnOpenWatermarkStopNoCommittee(t *testing.T) {
	t.Parallel()
	known.Bug(t, "M63", `0 of the \d+ duties of slots 32 to`)
	virtual.Run(t, virtual.Options{Scenario: shortEpochs, Allow: mayMissDuties}, func(n *virtual.Network) {
		n.RunTo(10)
		leaveOpen(n, refreshAll)
		killAll(n, 1, 2)
		n.RunTo(17)
		startAll(n, 1, 2)
		n.ExpectAllLanded(32, 48)
	})
}

// The members cannot tell this watermark from a lost one: see journal/bugs/S120.md.
func TestTwoRestartsInTheEpochOfAFailedResharingStopNoCommittee(t *testing.T) {
	t.Parallel()
	known.Bug(t, "M63", `0 of the \d+ duties of slots 32 to`)
	virtual.Run(t, virtual.Options{Scenario: shortEpochs, Allow: mayMissDuties}, func(n *virtual.Network) {
		n.RunTo(9.5)
		killAll(n, 1, 2)
		startAll(n, 1, 2)
		n.RunTo(11)
		leaveOpen(n, refreshAll)
		n.ExpectAllLanded(32, 48)
	})
}

// The witnesses have locked the sharings, and no log gets them. So no plan counts that watermark: see journal/bugs/S121.md.
func TestTwoRestartsLongAfterAWatermarkWasLockedStopNoCommittee(t *testing.T) {
	t.Parallel()
	known.Bug(t, "M63", `0 of the \d+ duties of slots 40 to`)
	virtual.Run(t, virtual.Options{Scenario: shortEpochs, Allow: mayMissDuties}, func(n *virtual.Network) {
		n.RunTo(10)
		var dealt atomic.Bool
		noteDealing := func(cluster.OperatorID) error { dealt.Store(true); return nil }
		dieOnceDealt := func(to cluster.OperatorID) error {
			if dealt.Load() {
				return hangUp(to)
			}
			return nil
		}
		if try(n, n.Pool, virtual.Before(keyapi.Store.Name, noteDealing, virtual.Before(keyapi.Offer.Name, dieOnceDealt, refreshAll))) {
			n.T.Fatal("the command was to fail")
		}
		n.ExpectAllLanded(16, 26)
		killAll(n, 1, 2)
		startAll(n, 1, 2)
		n.ExpectAllLanded(40, 48)
	})
}
