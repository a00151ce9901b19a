package keeper_test

import (
	"fmt"
	"testing"

	"github.com/splitkey/splitkey/internal/base/tpm"
	"github.com/splitkey/splitkey/internal/eth/duty"
)

// hangsBefore has the worker stand still before one of its next writes of the TPM. A copy plans epoch 6 meanwhile.
// It returns what the TPM held after each of the worker's writes from then on, as a kill would leave it.
func (m *machine) hangsBefore(write int) (left *[]tpm.Contents) {
	left = new([]tpm.Contents)
	m.tpm.onWrite = func() {
		if write--; write < 0 {
			m.tpm.onWrite = nil
			m.twin().plans(0, 62, 3)
			m.tpm.onWrite = func() { *left = append(*left, m.tpm.contents) }
		}
	}
	return left
}

func (m *machine) isOvertaken() bool {
	select {
	case <-m.Overtaken():
		return true
	default:
		return false
	}
}

func TestAWriteThatWasHeldUpLeavesNoStampOverACopys(t *testing.T) {
	for write, name := range []string{"the claim", "the stamp"} {
		t.Run(name, func(t *testing.T) {
			m := booted(t, new(fakeTPM))
			m.plans(0, 55, 4)
			left := m.hangsBefore(write)
			if m.Leave() == nil {
				t.Error("the stop has not noticed the copy")
			}
			for _, contents := range append(*left, m.tpm.contents) {
				m.tpm = &fakeTPM{contents: contents}
				m.reboot()
				m.start(m.disk)
				m.expect(noMatch, noMatch)
			}
		})
	}
}

// The TPM proves the copy's start, so the copy owns the epoch of the plan that the worker has in its memory.
func TestAPlanThatWasHeldUpIsNotWrittenBesideACopys(t *testing.T) {
	for name, hangs := range map[string]func(*machine){
		"before it reads": func(m *machine) { m.twin().plans(0, 62, 3) },
		"and then goes through a start": func(m *machine) {
			m.twin().plans(0, 62, 3)
			m.expect(noMatch, noMatch)
			m.Place(6)
		},
		"before its claim": func(m *machine) { m.hangsBefore(0) },
		"before its stamp or blank": func(m *machine) {
			twin := m.twin() // which is proven before the claim, and finds that
			m.tpm.onWrite = func() {
				m.tpm.onWrite = func() {
					m.tpm.onWrite = nil
					if twin.stages(0, 62, 3); twin.guard.Commit() == nil {
						m.Error("the copy has planned after the worker's claim")
					}
				}
			}
		},
	} {
		for _, source := range []duty.Epoch{3, 5} {
			t.Run(fmt.Sprint(name, ", with source ", source), func(t *testing.T) {
				m := booted(t, new(fakeTPM))
				m.plans(0, 55, 3)
				m.stages(0, 68, source)
				hangs(m)
				for range 3 {
					if m.guard.Commit() == nil {
						t.Error("the plan was committed")
					}
				}
				if !m.isOvertaken() || m.stages(1, 75, 3) {
					t.Error("the worker goes on")
				}
				m.start(m.disk)
				if plan, found := m.guard.Plan(validator(0), 6); found {
					t.Errorf("both disks have a plan for epoch 6: the copy's for slot 62, and ours for slot %d", plan.Slot)
				}
			})
		}
	}
}

func TestAWriteThatFailsIsNoTwin(t *testing.T) {
	m := booted(t, new(fakeTPM))
	m.plans(0, 55, 3)
	m.tpm.onWrite = func() { m.tpm.fault = tpm.ErrNoCell }
	if m.stages(0, 65, 3); m.guard.Commit() == nil {
		t.Fatal("a plan that the TPM has missed was committed")
	}
	m.tpm.onWrite, m.tpm.fault = nil, nil
	if err := m.guard.Commit(); err != nil || m.isOvertaken() {
		t.Errorf("the repeat gives %v, and the worker is to end: %v", err, m.isOvertaken())
	}
}

func TestAStampOfAnEarlierReleaseProvesAStart(t *testing.T) {
	m := booted(t, new(fakeTPM))
	m.plans(0, 55, 3)
	for i, b := range m.tpm.contents[41:] { // v0.3.1 has no claim
		m.tpm.contents[9+i], m.tpm.contents[41+i] = m.tpm.contents[9+i]^b, 0
	}
	m.reboot()
	m.start(m.disk)
	m.expect(noMatch, matchSince(3))
}
