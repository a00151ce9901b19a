package logkeeper

import (
	"fmt"
	"testing"

	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/keys/mandate"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/keys/poollog"
	"github.com/splitkey/splitkey/internal/keys/sharedb"
	"github.com/splitkey/splitkey/internal/lab/known"
	"github.com/splitkey/splitkey/internal/lab/ledger"
	"github.com/splitkey/splitkey/internal/lab/oldlog"
	"github.com/splitkey/splitkey/internal/lab/testpool"
)

func (w migrating) setNodes(run bool, ids ...cluster.OperatorID) {
	for _, id := range ids {
		w.ledger.SetFault(uint32(id), ledger.Fault{Down: !run})
	}
}

// upgradeWithTwoNodes starts the four members, and returns the last, which has none.
func (w migrating) upgradeWithTwoNodes() *running {
	w.setNodes(false, 3, 4)
	return w.upgrade(w.old.Entries, members...)
}

// openWith lands an opening of some branch of the old log.
func (w migrating) openWith(old *oldlog.Pool, order *mandate.OpenLane) {
	w.Pool = old.Lane()
	w.write(func() { must(w, w.Land(oldlog.Seal(w.Pool, order, testpool.GuardianKey))) })
}

func (w migrating) expectLease(k *running, want bool, when string) {
	w.Helper()
	if w.pass(3 * testpool.Epoch); k.LeaseEnd(w.State.Pool) > w.epoch() != want {
		w.Errorf("%s, the lease ends with epoch %d, and this is %d", when, k.LeaseEnd(w.State.Pool), w.epoch())
	}
}

func TestALeaseRunsFromTheReadingsOfOverFWitnesses(t *testing.T) {
	runMigrating(t, func(w migrating) {
		k := w.upgradeWithTwoNodes()
		w.expectLease(k, true, "while two witnesses read the lane")
		w.setNodes(false, 2)
		w.expectLease(k, false, "while one does")
		w.setNodes(true, 2)
		w.open()
		w.expectLease(k, true, "after an opening that keeps the key")
		w.pass(testpool.Epoch)
		w.setNodes(false, members...)
		w.expectLease(k, true, "once two witnesses have that as final")
	})
}

func TestALeaseEndsWithTheReadingOfItsHonestWitness(t *testing.T) {
	var l lease
	if l.hear(words{assents: []duty.Epoch{1000, 7, 3}}, make(manifest.Committee, 4), 20); l.until != 9 {
		t.Errorf("the lease ends with epoch %d, want 9", l.until)
	}
}

func TestAHaltThatTheWitnessesReadEndsTheLeaseOfAMemberWithNoNode(t *testing.T) {
	runMigrating(t, func(w migrating) {
		k, halting := w.upgradeWithTwoNodes(), w.old.Opening()
		halting.Halted = []uint32{0}
		w.expectLease(k, true, "with no opening")
		w.Pool = w.old.Lane()
		w.write(func() { _ = w.Land(oldlog.Seal(w.Pool, halting, testpool.HotKey)) }) // it is void
		w.expectLease(k, true, "after a halt that the guardian has not signed")
		withNoHalt := ledger.Fault{ForkAfter: w.presentSlot()}
		w.write(func() { must(w, w.Land(oldlog.Seal(w.Pool, halting, testpool.GuardianKey))) })
		w.expectLease(k, false, "after the halt")

		w.keepers[1].stop()
		w.keepers[2].stop()
		w.ledger.SetFault(1, withNoHalt)
		w.ledger.SetFault(2, withNoHalt)
		w.upgrade(w.old.Entries, 1, 2)
		w.expectLease(k, false, "after those that have read it were restored")
		w.keepers[3].stop()
		w.expectLease(w.upgrade(w.old.Entries, 3), true, "for a member that has only the restored witnesses' word")
	})
}

func TestOnlyOverFObjectionsEndALeaseForGood(t *testing.T) {
	for objections, want := range []duty.Epoch{11, 11, 0} {
		l, witnesses := lease{}, make(manifest.Committee, 4)
		l.hear(words{objections: objections}, witnesses, 8)
		if l.hear(words{assents: []duty.Epoch{9, 9}}, witnesses, 9); l.until != want {
			t.Errorf("after %d objections, the lease ends with epoch %d, want %d", objections, l.until, want)
		}
	}
}

func TestAnOpeningThatLeavesAMoveOutEndsTheLease(t *testing.T) {
	runMigrating(t, func(w migrating) {
		short := *w.old
		w.old.Reshare(w.key, testpool.Secret(100), members, 8)
		k := w.upgradeWithTwoNodes()
		w.expectLease(k, true, "with no opening")
		w.openWith(&short, short.Opening())
		w.expectLease(k, false, "after an opening with an earlier end")
	})
}

// Nobody is restored, and the new witnesses are out of reach.
func TestWitnessesThatMissedATakeoverGiveNoLeaseAfterItsOpening(t *testing.T) {
	for _, haveNodes := range []bool{true, false} {
		runMigrating(t, func(w migrating) {
			k, state := w.upgradeWithTwoNodes(), w.old.State
			w.old.Order(poollog.Order{Takeover: &poollog.Takeover{
				Number: 1, KeptHeight: state.Height, Kept: state.Entry, HotKey: state.HotKey.Key, Witnesses: testpool.IDs(5, 8),
			}})
			takeover := &w.old.Entries[len(w.old.Entries)-1]
			takeover.Quorum = oldlog.Votes(poollog.Endorse, 0, takeover.Entry, 5, 6, 7)
			halting := w.old.Opening()
			halting.Halted = []uint32{0}
			w.setNodes(haveNodes, members...)
			w.openWith(w.old, halting)
			w.expectLease(k, false, fmt.Sprint("with nodes: ", haveNodes))
		})
	}
}

var heir = testpool.Identity(101)

func (w migrating) nameHeir() {
	w.old.Order(poollog.Order{Guardian: &manifest.Guardian{Threshold: 1, Keys: []manifest.Key{manifest.KeyOf(heir)}}})
}

// haltAmongStrangers has the named guardian take over, choose witnesses that are out of reach, and halt the key.
func (w migrating) haltAmongStrangers() {
	confirm := func() { w.old.Append(poollog.Change{Confirm: new(w.old.State.LastMandate)}) }
	order := func(o poollog.Order) { w.old.Append(poollog.Change{Mandate: oldlog.Mandate(w.old.State, o, heir)}) }
	confirm()
	order(poollog.Order{Admit: []manifest.OperatorRecord{testpool.Record(21), testpool.Record(22), testpool.Record(23), testpool.Record(24)}})
	confirm()
	order(poollog.Order{Witnesses: testpool.IDs(21, 24)})
	halting := w.old.Opening()
	halting.Halted = []uint32{0}
	w.Pool = w.old.Lane()
	w.write(func() { must(w, w.Land(oldlog.Seal(w.Pool, halting, heir))) })
}

func TestAnOpeningByAGuardianWhoseNamingWeMissedEndsTheLease(t *testing.T) {
	runMigrating(t, func(w migrating) {
		k := w.upgrade(w.old.Entries, members...)
		w.nameHeir()
		w.haltAmongStrangers()
		w.expectLease(k, false, "after the halt")
	})
}

// The members have the same log as in the next test, and cannot check any signature in which the two openings differ.
func TestAnOpeningByAGuardianWhoseConfirmationWeMissedEndsTheLease(t *testing.T) {
	runMigrating(t, func(w migrating) {
		w.nameHeir()
		k := w.upgrade(w.old.Entries, members...)
		w.haltAmongStrangers()
		w.expectLease(k, false, "after the halt")
	})
}

func TestAGuardianThatNeverTookOverEndsNoLease(t *testing.T) {
	known.Bug(t, "X941", "after its record, the lease ends")
	runMigrating(t, func(w migrating) {
		w.nameHeir()
		k, madeUp := w.upgrade(w.old.Entries, members...), w.old.Opening()
		madeUp.End, madeUp.Lineage = manifest.Digest{1}, [][]byte{poollog.DecidedFormat.Encode(&w.old.Entries[len(w.old.Entries)-1])}
		w.Pool = w.old.Lane()
		w.write(func() { _ = w.Land(oldlog.Seal(w.Pool, madeUp, heir)) }) // it is void
		if w.expectLease(k, true, "after its record"); !k.Head(w.State.Pool).Unexplained() {
			w.Error("the record does not even look like an opening")
		}
	})
}

func TestAnyOpeningEndsTheLeaseOfAMemberThatHasDroppedAMove(t *testing.T) {
	runMigrating(t, func(w migrating) {
		k, short := w.upgradeWithTwoNodes(), *w.old
		w.old.Reshare(w.key, testpool.Secret(100), members, 8)
		must(w, saveEntries(k.pools()[w.State.Pool].archive.oldDropped, w.old.Entries[len(w.old.Entries)-2:]))
		w.expectLease(k, true, "with no opening")
		w.openWith(&short, short.Opening())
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

func TestAHaltOfAnotherCommitteesKeyEndsNoLease(t *testing.T) {
	runMigrating(t, func(w migrating) {
		w.old.Order(poollog.Order{Admit: []manifest.OperatorRecord{testpool.Record(21)}})
		w.old.Append(poollog.Change{Confirm: new(w.old.State.LastMandate)})
		other := w.old.Create(testpool.ValidatorID(77), testpool.Secret(77), []cluster.OperatorID{1, 2, 3, 21})
		k, halting := w.upgradeWithTwoNodes(), w.old.Opening()
		halting.Halted = []uint32{uint32(w.old.State.Validators[other.ValidatorID].Position)}
		w.expectLease(k, true, "with no opening")
		w.openWith(w.old, halting)
		w.expectLease(k, true, "after the halt")
	})
}

// The file of dropped entries is lost, or a takeover has left none.
func TestAnyOpeningEndsTheLeaseOfAShareThatOnlyTheVaultShows(t *testing.T) {
	runMigrating(t, func(w migrating) {
		short, vault := *w.old, sharedb.NewContents(testpool.Identity(5), testpool.Record(5))
		moved := w.old.Reshare(w.key, testpool.Secret(100), testpool.IDs(5, 8), 8)
		vault.Validators[moved.PublicKey] = sharedb.ValidatorShares{
			Generations: []sharedb.CertifiedShare{{Certificate: *moved, Share: testpool.Secret(9)}},
		}
		w.setNodes(false, 5)
		w.upgrade(short.Entries, members...)
		k := w.start(5, w.folderWith(short.Entries), func(c *Config) { c.HasUnloggedShare = vault.HasUnloggedShare })
		w.expectLease(k, true, "with no opening")
		halting := short.Opening()
		halting.Halted = []uint32{0}
		w.openWith(&short, halting)
		w.expectLease(k, false, "after the halt")
	})
}

func TestWitnessesRenewALeaseUntilTheOpeningIsFinal(t *testing.T) {
	for _, isReplaced := range []bool{false, true} {
		runMigrating(t, func(w migrating) {
			k := w.upgrade(w.old.Entries, members...)
			w.open()
			if w.setNodes(false, 4); isReplaced {
				halting := w.old.Opening()
				halting.Halted = []uint32{0}
				w.ledger.Reorg(3, true)
				w.ledger.Submit(oldlog.Seal(w.old.Lane(), halting, testpool.GuardianKey).Call())
			}
			w.expectLease(k, !isReplaced, fmt.Sprint("a halt has replaced the opening: ", isReplaced))
			if !k.Head(w.State.Pool).Opened || k.HasFinalOpening(w.State.Pool) {
				w.Error("the member's node has not failed between the opening's block and its finality")
			}
		})
	}
}

// The chain gets its next block only once the members have a lease.
func TestAnUnmigratedPoolGetsALeaseOnAChainThatStandsStill(t *testing.T) {
	known.Bug(t, "M1702", "with no blocks, the lease ends")
	runMigrating(t, func(w migrating) {
		k := w.upgrade(w.old.Entries, members...)
		w.expectLease(k, true, "with blocks")
		w.ledger.Miss(true)
		w.expectLease(k, true, "with no blocks")
	})
}
