package keeper_test

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/splitkey/splitkey/internal/node/keeper"
)

// waits lets time pass while the worker waits for its first beacon node.
func (m *machine) waits(d time.Duration) {
	for end := m.mono + d; m.mono < end; m.ticks(keeper.Tick) {
		m.Waiting(m.mono)
	}
}

func TestTheKeeperForgetsOnceItsOperatorMayHaveBeenGivenUp(t *testing.T) {
	for name, c := range map[string]struct {
		happens func(*machine)
		keeps   bool
	}{
		"the worker dies on time":      {func(m *machine) { m.ticks(2 * time.Second); m.start(m.disk) }, true},
		"it dies overdue":              {func(m *machine) { m.ticks(3 * time.Second); m.start(m.disk) }, false},
		"it is slow to restart":        {func(m *machine) { m.ticks(30 * time.Second); m.watch.TakeOver(true); m.start(m.disk) }, true},
		"the next comes in a minute":   {func(m *machine) { m.start(m.disk); m.ticks(time.Minute) }, true},
		"the next comes later":         {func(m *machine) { m.start(m.disk); m.ticks(62 * time.Second) }, false},
		"the next waits for its node":  {func(m *machine) { m.start(m.disk); m.waits(time.Hour) }, true},
		"it hangs in that wait":        {func(m *machine) { m.start(m.disk); m.waits(time.Hour); m.ticks(62 * time.Second); m.waits(time.Second) }, false},
		"it dies overdue in that wait": {func(m *machine) { m.start(m.disk); m.waits(time.Second); m.ticks(2 * time.Second); m.start(m.disk) }, false},
		"workers keep dying as they start": {func(m *machine) {
			for range 13 {
				m.start(m.disk)
				m.waits(5 * time.Second)
			}
			m.start(m.disk)
		}, false},
	} {
		t.Run(name, func(t *testing.T) {
			m := booted(t, nil)
			m.Expect(0, time.Second)
			if c.happens(m); c.keeps {
				m.expect(matchSince(3), noMatch)
				return
			}
			m.expect(noMatch, noMatch)
			m.Expect(m.mono, m.mono+time.Second)
			m.Place(6)
			m.start(m.disk)
			m.expect(matchSince(6), noMatch)
		})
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
