package logkeeper

import (
	"crypto/ed25519"
	"testing"

	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/keys/mandate"
	"github.com/splitkey/splitkey/internal/lab/ledger"
	"github.com/splitkey/splitkey/internal/lab/testpool"
)

// upgradeWithNoNodes starts the four members, and returns the last.
func (w migrating) upgradeWithNoNodes() *running {
	for _, id := range members {
		w.ledger.SetFault(uint32(id), ledger.Fault{Down: true})
	}
	return w.upgrade(w.old.Entries, members...)
}

func (w migrating) announce(order *mandate.OpenLane, guardian ed25519.PrivateKey, ids ...cluster.OperatorID) error {
	m := w.Mandate(mandate.Order{OpenLane: order}, guardian)
	for _, id := range ids {
		if _, err := (call{pool: w.keepers[id].pools()[w.State.Pool]}).takeAnnouncement(*m); err != nil {
			return err
		}
	}
	return nil
}

func (w migrating) expectLease(k *running, want bool, when string) {
	w.Helper()
	if w.pass(3 * testpool.Epoch); k.LeaseEnd(w.State.Pool) > w.epoch() != want {
		w.Errorf("%s, the lease ends with epoch %d, and this is %d", when, k.LeaseEnd(w.State.Pool), w.epoch())
	}
}

func TestAnAnnouncedHaltEndsTheLeaseOfAMemberWithNoNode(t *testing.T) {
	runMigrating(t, func(w migrating) {
		k, halting := w.upgradeWithNoNodes(), w.old.Opening()
		halting.Halted = []uint32{0}
		w.expectLease(k, true, "with no opening")
		if w.announce(halting, testpool.HotKey, 1) == nil {
			w.Error("a witness takes an opening that the guardian has not signed")
		}
		must(w, w.announce(w.old.Opening(), testpool.GuardianKey, members...))
		w.expectLease(k, true, "after an opening that keeps the key")
		must(w, w.announce(halting, testpool.GuardianKey, 1))
		w.expectLease(k, true, "while only one witness objects")

		w.restart(w.keepers[1])
		must(w, w.announce(halting, testpool.GuardianKey, 2))
		w.expectLease(k, false, "once two witnesses object, of which one has restarted")

		w.keepers[1].stop()
		w.keepers[2].stop()
		w.upgrade(w.old.Entries, 1, 2)
		w.expectLease(k, false, "after those were restored")
	})
}

func TestAnOpeningThatLeavesAMoveOutEndsTheLease(t *testing.T) {
	runMigrating(t, func(w migrating) {
		short := w.old.Opening()
		w.old.Reshare(w.key, testpool.Secret(100), members, 8)
		k := w.upgradeWithNoNodes()
		must(w, w.announce(short, testpool.GuardianKey, 1, 2, 3))
		w.expectLease(k, false, "after an opening with an earlier end")
	})
}

func TestAnyOpeningEndsTheLeaseOfAMemberThatHasDroppedAMove(t *testing.T) {
	runMigrating(t, func(w migrating) {
		k, opening := w.upgradeWithNoNodes(), w.old.Opening()
		w.old.Reshare(w.key, testpool.Secret(100), members, 8)
		must(w, saveEntries(k.pools()[w.State.Pool].archive.oldDropped, w.old.Entries[len(w.old.Entries)-2:]))
		w.expectLease(k, true, "with no opening")
		must(w, w.announce(opening, testpool.GuardianKey, 1, 2, 3))
		w.expectLease(k, false, "after the opening")
	})
}

func TestAMembersOwnNodeRenewsItsLeaseWithNoWitness(t *testing.T) {
	runMigrating(t, func(w migrating) {
		k := w.upgrade(w.old.Entries, 2, 1)
		w.expectLease(k, true, "with a node")
		w.ledger.SetFault(1, ledger.Fault{Down: true})
		w.expectLease(k, false, "with no node, and only two witnesses")
	})
}

func TestAnOpeningIsYoungUntilEachLeaseHasEnded(t *testing.T) {
	runMigrating(t, func(w migrating) {
		k := w.upgrade(w.old.Entries, members...)
		w.open()
		for age := range 4 {
			if view, err := w.view(k); err != nil || view.YoungOpening != (age < leaseEpochs) {
				w.Errorf("after %d epochs, the opening is young: %v, %v", age, view.YoungOpening, err)
			}
			w.pass(testpool.Epoch)
		}
	})
}
