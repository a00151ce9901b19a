package keeper_test

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/splitkey/splitkey/internal/core/recovery"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/node/keeper"
)

// waits lets time pass while the worker waits for its first beacon node.
func (m *machine) waits(d time.Duration) {
	for end := m.mono + d; m.mono < end; m.ticks(keeper.Tick) {
		m.Starting(m.mono)
	}
}

func TestAfterAnAbsenceTheStampHoldsOnlyUpToAnEpochAndKeepsNoPass(t *testing.T) {
	const second = time.Second
	for name, c := range map[string]struct {
		happens func(*machine)
		away    bool
	}{
		"the worker stalls briefly":      {happens: func(m *machine) { m.ticks(11 * second) }},
		"it hangs":                       {func(m *machine) { m.ticks(13 * second) }, true},
		"it hangs, and is killed":        {func(m *machine) { m.ticks(13 * second); m.start(m.disk) }, true},
		"the next comes soon":            {happens: func(m *machine) { m.ticks(second); m.start(m.disk); m.ticks(2 * second) }},
		"the next comes later":           {func(m *machine) { m.ticks(second); m.start(m.disk); m.ticks(3 * second) }, true},
		"the next waits for its node":    {happens: func(m *machine) { m.start(m.disk); m.waits(time.Hour) }},
		"it runs unheard":                {func(m *machine) { m.NoteAbsence() }, true},
		"it is unheard, and is replaced": {func(m *machine) { m.NoteAbsence(); m.start(m.disk) }, true},
		"it comes late, and waits":       {func(m *machine) { m.start(m.disk); m.ticks(3 * second); m.waits(second) }, true},
		"it hangs in that wait":          {func(m *machine) { m.start(m.disk); m.waits(time.Hour); m.ticks(3 * second); m.waits(second) }, true},
		"it dies in that wait":           {func(m *machine) { m.start(m.disk); m.waits(3 * second); m.start(m.disk) }, true},
		"it comes late, waits, and dies": {func(m *machine) { m.start(m.disk); m.ticks(3 * second); m.waits(second); m.start(m.disk) }, true},
	} {
		t.Run(name, func(t *testing.T) {
			m := booted(t, nil)
			m.Revoke(3)
			m.Expect(0, 10*second)
			m.Hold(4)
			c.happens(m)
			m.Starting(m.mono)
			want, revoked := matchSince(3), recovery.AllRevoked
			if want.Away = c.away; c.away {
				want.Held = 4
			} else {
				revoked = 3
			}
			if m.expect(want, noMatch); m.Revoked() != revoked {
				t.Errorf("passes are revoked through epoch %d, want %d", m.Revoked(), revoked)
			}
			m.Expect(m.mono, m.mono+second)
			m.Place(6)
			m.start(m.disk)
			m.Starting(m.mono)
			m.expect(matchSince(6), noMatch)
		})
	}
}

func TestAWorkerThatEndsBeforeItsStartIsPlacedHidesNoAbsence(t *testing.T) {
	m := booted(t, nil)
	m.ticks(time.Minute)
	m.Starting(m.mono)
	m.Prove(t.Context())
	m.Expect(m.mono, m.mono+time.Second)
	m.start(m.disk)
	m.Starting(m.mono)
	m.expect(noMatch, noMatch)
}

// The copy's plan has a fresh source, so it leaves the TPM blank.
func TestAfterAnAbsenceOnlyTheTPMTellsWhetherItHasProvenACopy(t *testing.T) {
	for source, want := range map[duty.Epoch]recovery.Match{3: noMatch, 4: {Matches: true, Doubt: 3, Away: true, Held: 6}} {
		m := booted(t, new(fakeTPM))
		m.plans(0, 55, source) // only an old source puts a stamp in the TPM
		m.Hold(6)
		m.watch.TakeOver()
		if source == 3 {
			m.twin().plans(0, 65, 5)
		}
		m.ticks(time.Minute)
		m.start(m.disk)
		m.Starting(m.mono)
		m.expect(want, noMatch)
	}
}

// twin starts a copy of the folder under a keeper of its own, with the same TPM, in epoch 5.
func (m *machine) twin() *machine {
	twin := &machine{TB: m.TB, tpm: m.tpm}
	twin.reboot()
	twin.start(m.disk)
	twin.Prove(m.Context())
	twin.Place(5)
	return twin
}

func (m *machine) stops() {
	m.Helper()
	if err := m.Leave(); err != nil {
		m.Fatal(err)
	}
}

// Each case returns the one of the two whose disk lacks a plan.
func TestATPMProvesNoDiskThatLacksATwinsPlan(t *testing.T) {
	for name, happens := range map[string]func(*machine) *machine{
		"peers report the twin, and we stop": func(m *machine) *machine {
			m.twin().plans(0, 65, 5)
			m.NoteTwin()
			m.stops()
			return m
		},
		"peers report the twin, and the power fails": func(m *machine) *machine {
			go m.Run(m.Context())
			m.plans(0, 55, 3)
			m.NoteTwin()
			time.Sleep(time.Second)
			synctest.Wait()
			return m
		},
		"the twin plans with finality and is killed, and we stop": func(m *machine) *machine {
			m.plans(0, 55, 4)
			m.twin().plans(0, 65, 5)
			m.stops()
			return m
		},
		"the twin stops, and we plan": func(m *machine) *machine {
			twin := m.twin()
			twin.stops()
			m.plans(0, 65, 5)
			return twin
		},
		"the twin plans and stops, and we stop": func(m *machine) *machine {
			twin := m.twin()
			twin.plans(0, 65, 5)
			twin.stops()
			m.stops()
			return m
		},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				stale := happens(booted(t, new(fakeTPM)))
				stale.reboot()
				stale.start(stale.disk)
				stale.expect(noMatch, noMatch)
				stale.Place(7)
				stale.stops()
				stale.start(stale.disk)
				stale.expect(matchSince(7), matchSince(7))
			})
		})
	}
}

func TestATwinsStampInTheTPMEndsTheKeepersToo(t *testing.T) {
	m := booted(t, new(fakeTPM))
	m.twin().plans(0, 65, 3)
	m.expect(noMatch, noMatch)
}
