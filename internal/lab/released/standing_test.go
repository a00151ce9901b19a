package released_test

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/splitkey/splitkey/internal/keys/keyapi"
	"github.com/splitkey/splitkey/internal/keys/poollog"
	"github.com/splitkey/splitkey/internal/lab/known"
	"github.com/splitkey/splitkey/internal/lab/testpool"
	"github.com/splitkey/splitkey/internal/node/operator"
)

// standsFor reports whether a witness tells Erin, who asks as v0.2.0 does at its start, that the old log ends in a head.
func (h *history) standsFor(witness string, head poollog.Head) bool {
	caller := h.pool.Caller()
	caller.Key = h.keys[h.idsOf("erin")[0]]
	conn, _, err := caller.Call(h.ctx, testpool.Must(operator.LoadRecord(h.Path(witness))))
	h.must(err)
	defer func() { _ = conn.Close() }()
	result, err := keyapi.Standing.AskOne(conn, keyapi.None{}, time.Minute)
	return err == nil && result.Err() == nil && result.Answer.Head == head
}

func TestAnUpgradedWitnessPassesOldMembersOnlyWhileNoMoveCanBeHidden(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		runUpgrade(t, 0, func(h *history) {
			witnesses, head := committees[0][:3], h.oldLog().state.Head()
			expect := func(want bool, when string) {
				if time.Sleep(2 * epoch); h.standsFor("alice", head) != want {
					h.Errorf("%s, the witness gives its word: %v", when, !want)
				}
			}
			h.takeImages(witnesses...)
			h.setNodes(witnesses, true, 0, 1)
			h.start(witnesses...)
			expect(true, "after its upgrade")
			h.setNodes(witnesses, false, 1)
			expect(false, "with no execution node")
			h.setNodes(witnesses, true, 1)
			expect(true, "with its node back")
			h.restore(witnesses, true)
			h.start(witnesses...)
			expect(false, "on an old disk")
			h.migrateAnyhow(false)
			expect(false, "after the migration")
		})
	})
}

func TestAWitnessThatMayHaveMissedATakeoverPassesNoOldMember(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		runUpgrade(t, 0, func(h *history) {
			log := h.oldLog()
			log.admitSecondCommittee()
			h.setNodes(everybody, true, 0, 1)
			for _, away := range []int{4, 2, 1, 3} {
				h.start(everybody[:len(everybody)-away]...)
				h.stop(everybody[len(everybody)-away:]...)
				if time.Sleep(2 * epoch); h.standsFor("alice", log.state.Head()) != (away == 1) {
					h.Errorf("with %d operators away, the witness gives its word: %v", away, away != 1)
				}
			}
		})
	})
}

// The witnesses hold keys, and all answer. The operators that are away hold none.
func TestAnUpgradedWitnessPassesOldMembersWhileOtherOperatorsAreAway(t *testing.T) {
	t.Parallel()
	known.Bug(t, "M180", "beside absent operators, a witness gives no word")
	synctest.Test(t, func(t *testing.T) {
		runUpgrade(t, 0, func(h *history) {
			log := h.oldLog()
			log.admitSecondCommittee()
			h.setNodes(committees[0], true, 0, 1)
			h.start(committees[0]...)
			if time.Sleep(2 * epoch); !h.standsFor("alice", log.state.Head()) {
				h.Error("beside absent operators, a witness gives no word")
			}
		})
	})
}

func TestAnUpgradedWitnessWithNoSeatPassesOldMembers(t *testing.T) {
	t.Parallel()
	known.Bug(t, "M180", "a witness with no seat gives no word")
	synctest.Test(t, func(t *testing.T) {
		runUpgrade(t, 0, func(h *history) {
			log := h.oldLog()
			log.admitSecondCommittee()
			log.order(poollog.Order{Witnesses: h.idsOf(committees[1]...)})
			log.saveAt(everybody...)
			h.setNodes(everybody, true, 0, 1)
			h.start(everybody...)
			if time.Sleep(2 * epoch); !h.standsFor("frank", log.state.Head()) {
				h.Error("a witness with no seat gives no word")
			}
		})
	})
}

// These have the disks of the last test's witnesses, and hear the same.
func TestRestoredWitnessesWithNoSeatPassNoOldMember(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		runUpgrade(t, 0, func(h *history) {
			log := h.oldLog()
			log.admitSecondCommittee()
			log.order(poollog.Order{Witnesses: h.idsOf(committees[1]...)})
			log.saveAt(everybody...)
			h.takeImages(everybody...)
			beforeMove := log.state.Head()
			log.moveImportedKey()
			time.Sleep(4 * epoch)
			h.restore(everybody, true)
			h.setNodes(everybody, true, 0, 1)
			h.start(everybody...)
			if time.Sleep(2 * epoch); h.standsFor("frank", beforeMove) {
				h.Error("a witness stands for a log that lacks a move")
			}
		})
	})
}
