package keeper_test

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/splitkey/splitkey/internal/lab/known"
)

// hangsBeforeItsWrite has the worker stand still once, between a read of the TPM and the write that follows.
// A copy plans meanwhile.
func (m *machine) hangsBeforeItsWrite() {
	m.tpm.onWrite = func() {
		m.tpm.onWrite = nil
		time.Sleep(time.Minute)
		m.ticks(time.Minute)
		m.twin().plans(0, 65, 3)
	}
}

func TestAWriteThatWasHeldUpLeavesNoStampOverACopys(t *testing.T) {
	for name, happens := range map[string]func(*machine){
		"it plans, and wakes": func(m *machine) {
			m.plans(0, 55, 3)
			m.Starting(m.mono)
		},
		"it stops": func(m *machine) {
			m.stops()
			m.reboot()
			m.start(m.disk)
		},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				m := booted(t, new(fakeTPM))
				m.hangsBeforeItsWrite()
				happens(m)
				m.expect(noMatch, noMatch)
			})
		})
	}
}

// The TPM proves the copy's start, so the copy owns the epoch of the plan that the worker has in its memory.
func TestAPlanThatWasHeldUpIsNotWrittenBesideACopys(t *testing.T) {
	known.Bug(t, "S2201", `both disks have a plan for epoch 6`)
	m := booted(t, new(fakeTPM))
	m.plans(0, 55, 3)
	m.stages(0, 68, 3)
	twin := &machine{TB: t, tpm: m.tpm}
	twin.reboot()
	twin.start(m.disk)
	twin.expect(noMatch, matchSince(3))
	twin.Place(3)
	twin.plans(0, 62, 3)

	_ = m.guard.Commit() // a fix may refuse it
	m.start(m.disk)
	if plan, found := m.guard.Plan(validator(0), 6); found {
		t.Errorf("both disks have a plan for epoch 6: the copy's for slot 62, and ours for slot %d", plan.Slot)
	}
}
