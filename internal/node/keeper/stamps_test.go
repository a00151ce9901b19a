package keeper_test

import (
	"context"
	"crypto/ed25519"
	"encoding/binary"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/splitkey/splitkey/internal/base/tpm"
	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/core/recovery"
	"github.com/splitkey/splitkey/internal/core/slashing"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/lab/memdisk"
	"github.com/splitkey/splitkey/internal/node/keeper"
)

var (
	chain    = &duty.Chain{SlotLength: 12 * time.Second, SlotsPerEpoch: 10}
	identity = ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
	noMatch  recovery.Match
)

func matchSince(doubt duty.Epoch) recovery.Match { return recovery.Match{Matches: true, Doubt: doubt} }

type fakeTPM struct {
	contents tpm.Contents
	fault    error
	writes   int // of a stamp or a blank, each of which follows a claim
	onWrite  func()
}

func (f *fakeTPM) Read() (tpm.Contents, error) { return f.contents, f.fault }

func (f *fakeTPM) Put(offset int, part []byte) error {
	if f.onWrite != nil {
		f.onWrite()
	}
	if f.fault == nil {
		copy(f.contents[offset:], part)
		if offset == 0 {
			f.writes++
		}
	}
	return f.fault
}

// machine has a disk, a keeper, perhaps a TPM, and the last worker's store and stamps.
type machine struct {
	testing.TB
	*keeper.Stamps
	disk      *memdisk.Disk
	tpm       *fakeTPM
	mono, set time.Duration
	slewed    time.Duration
	watch     *keeper.Watch
	link      *keeper.Link
	alarms    int
	guard     *slashing.Guard
}

// booted returns a machine whose first worker has been placed in epoch 3.
func booted(t testing.TB, withTPM *fakeTPM) *machine {
	m := &machine{TB: t, disk: memdisk.New(), tpm: withTPM}
	m.reboot()
	m.start(m.disk)
	m.expect(noMatch, noMatch)
	m.Place(3)
	return m
}

func (m *machine) reboot() {
	page := new(keeper.Page)
	m.watch = keeper.NewWatch(page, func() (mono, set, parted time.Duration) { return m.mono, m.set, m.set + m.slewed })
	m.link = &keeper.Link{
		Page: page, SetAlarm: func(time.Duration) { m.alarms++ },
		Look: func(context.Context) (uint64, error) { return m.watch.Look(), nil },
	}
}

// start ends the worker, and opens the next one's store on a copy of an image.
func (m *machine) start(image *memdisk.Disk) {
	m.watch.TakeOver()
	m.disk = image.Durable()
	store, err := slashing.Open(m.disk, slashing.Owner{})
	if err != nil {
		m.Fatal(err)
	}
	var cell keeper.TPM
	if m.tpm != nil {
		cell = m.tpm
	}
	m.Stamps, m.guard = keeper.NewStamps(store, identity, m.link, cell), slashing.NewGuard(store, chain)
}

// Place ends a start, after which the committee agrees on a vote.
func (m *machine) Place(doubt duty.Epoch) {
	m.Stamps.Place(doubt)
	m.BearOut()
}

func (m *machine) expect(byKeeper, byTPM recovery.Match) {
	m.Helper()
	if k, t := m.Prove(m.Context()); k != byKeeper || t != byTPM {
		m.Fatalf("the keeper says %+v and the TPM %+v; want %+v and %+v", k, t, byKeeper, byTPM)
	}
}

func validator(number int) *cluster.Validator {
	v := &cluster.Validator{Pool: [32]byte{1}}
	binary.BigEndian.PutUint64(v.PublicKey[:], uint64(number))
	return v
}

func (m *machine) stages(number int, slot duty.Slot, source duty.Epoch) bool {
	m.guard.Clear(validator(number))
	return m.guard.WritePlan(validator(number), slashing.Plan{Slot: slot, Source: source})
}

// plans writes a plan, and returns a backup of the disk from just before.
func (m *machine) plans(number int, slot duty.Slot, source duty.Epoch) (before *memdisk.Disk) {
	m.Helper()
	before = m.disk.Durable()
	if staged, err := m.stages(number, slot, source), m.guard.Commit(); !staged || err != nil {
		m.Fatalf("the plan for slot %d: staged %v, %v", slot, staged, err)
	}
	return before
}

// ticks lets time pass with the keeper awake.
func (m *machine) ticks(d time.Duration) {
	for end := m.mono + d; m.mono < end; m.watch.Look() {
		m.mono += keeper.Tick
	}
}

// creeps adds to one of the clocks at each of some ticks.
func (m *machine) creeps(clock *time.Duration, by time.Duration, ticks int) {
	for range ticks {
		*clock += by
		m.ticks(keeper.Tick)
	}
}

func TestOnlyADiskWithEveryPlanIsProven(t *testing.T) {
	m := booted(t, nil)
	m.plans(0, 45, 3)
	m.plans(1, 46, 3)
	stale := m.plans(0, 55, 4)
	m.guard.Adopt(validator(1), slashing.Plan{Slot: 56, Source: 4}) // which is never committed
	for range 2 {                                                   // the first of these workers is never placed
		m.start(m.disk)
		m.ticks(25 * time.Second)
		m.expect(matchSince(3), noMatch)
	}
	current := m.disk
	m.start(stale)
	m.expect(noMatch, noMatch)
	m.Place(5)
	m.start(current)
	m.expect(noMatch, noMatch)
	m.Place(5)
	m.start(memdisk.New())
	m.expect(noMatch, noMatch)
}

// Somebody tries a machine with a new operator, and then puts the files of one that has run elsewhere in its folder.
func TestAStampProvesNoOtherOperatorsStore(t *testing.T) {
	m := booted(t, nil)
	store, err := slashing.Open(memdisk.New(), slashing.Owner{})
	if err != nil {
		t.Fatal(err)
	}
	m.Stamps = keeper.NewStamps(store, ed25519.NewKeyFromSeed(identity[ed25519.SeedSize:]), m.link, nil)
	m.expect(noMatch, noMatch)
}

func TestAnUnprovenStartStampsItsDoubt(t *testing.T) {
	m := booted(t, nil)
	m.start(m.plans(0, 45, 3))
	m.expect(noMatch, noMatch)
	m.Place(7)
	m.plans(1, 85, 7)
	m.start(m.disk)
	m.expect(matchSince(7), noMatch)
}

func TestAPlanIsStampedBeforeItIsOnTheDisk(t *testing.T) {
	m := booted(t, new(fakeTPM))
	size := func() int {
		log, _ := m.disk.ReadFile(slashing.File)
		return len(log)
	}
	before := size()
	m.tpm.onWrite = func() {
		if size() != before {
			t.Error("the plan is on the disk before its stamp is kept")
		}
	}
	if m.plans(0, 55, 3); m.tpm.writes != 1 || size() == before {
		t.Errorf("the TPM was written %d times, and the store has grown by %d", m.tpm.writes, size()-before)
	}
}

func TestTheKeeperForgetsAtEachSignOfASnapshot(t *testing.T) {
	for name, c := range map[string]struct {
		happens func(*machine)
		keeps   bool
	}{
		"the worker sleeps as it said":   {func(m *machine) { m.Expect(0, 12*time.Second); m.mono += 13 * time.Second }, true},
		"the clock takes a small step":   {func(m *machine) { m.set += time.Second }, true},
		"both stall":                     {func(m *machine) { m.Expect(0, 12*time.Second); m.mono += 13001 * time.Millisecond }, false},
		"both stall, and then it wakes":  {func(m *machine) { m.mono += time.Minute; m.ticks(time.Minute) }, false},
		"the clock is put forward":       {func(m *machine) { m.set += 1001 * time.Millisecond }, false},
		"it is put forward bit by bit":   {func(m *machine) { m.creeps(&m.set, 300*time.Millisecond, 4) }, false},
		"it is slewed forward":           {func(m *machine) { m.creeps(&m.slewed, keeper.Tick/12, 60) }, false},
		"it drifts for two hours":        {func(m *machine) { m.creeps(&m.slewed, keeper.Tick/2000, 28_800) }, true},
		"the clock is put back":          {func(m *machine) { m.set -= time.Minute }, false},
		"the worker sees a sign":         {func(m *machine) { m.Forget() }, false},
		"it stalls while it has no work": {func(m *machine) { m.Expect(0, time.Minute); m.watch.TakeOver(); m.mono += 2 * time.Second }, false},
	} {
		t.Run(name, func(t *testing.T) {
			m := booted(t, nil)
			c.happens(m)
			m.plans(0, 45, 3) // a keeper that has forgotten takes no stamp before a start
			if c.keeps {
				m.expect(matchSince(3), noMatch)
				return
			}
			m.expect(noMatch, noMatch)
			m.expect(noMatch, noMatch)
			m.Expect(m.mono, m.mono+time.Second) // as the driver does before each Place
			m.Place(6)
			m.start(m.disk)
			m.expect(matchSince(6), noMatch)
		})
	}
}

func TestAKeeperThatDidNotAnswerProvesNoLaterStart(t *testing.T) {
	m := booted(t, nil)
	look := m.link.Look
	m.link.Look = func(context.Context) (uint64, error) { return 0, context.DeadlineExceeded }
	m.expect(noMatch, noMatch)
	m.Place(4)
	stale := m.plans(0, 55, 4)
	m.link.Look = look
	m.start(stale)
	m.expect(noMatch, noMatch)
}

func TestAWorkerSeldomSetsTheAlarm(t *testing.T) {
	m := booted(t, nil)
	for now := time.Duration(0); now < 4*time.Second; now += time.Millisecond {
		m.Expect(now, now+50*time.Millisecond)
	}
	if m.alarms != 10 {
		t.Errorf("4,000 steps have set the alarm %d times", m.alarms)
	}
}

func TestTheTPMHasAStampOnlyWithoutFinalityAndAfterAStop(t *testing.T) {
	m := booted(t, new(fakeTPM))
	powerCut := func(image *memdisk.Disk, want recovery.Match, placed duty.Epoch) {
		t.Helper()
		m.reboot()
		m.start(image)
		m.expect(noMatch, want)
		m.Place(placed)
	}
	m.plans(0, 45, 3)
	if m.plans(0, 55, 4); m.tpm.writes != 1 { // this worker's blank
		t.Errorf("with finality, the TPM was written %d times", m.tpm.writes)
	}
	powerCut(m.disk, noMatch, 5)
	m.plans(0, 65, 4)
	powerCut(m.disk, matchSince(5), 5)
	powerCut(m.plans(0, 75, 4), noMatch, 7) // the TPM is up to date
	if err := m.Leave(); err != nil {
		t.Fatal(err)
	}
	powerCut(m.disk, matchSince(7), 7)
	powerCut(m.plans(0, 85, 7), noMatch, 8) // it is blank
}

func TestTheTPMTakesNoDoubtEpochThatOnlyOurClocksHaveGiven(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m := booted(t, new(fakeTPM))
		m.plans(0, 55, 3)
		m.reboot()
		m.start(m.disk)
		go m.Run(t.Context())
		m.expect(noMatch, matchSince(3))
		m.Stamps.Place(1)
		m.plans(1, 25, 0)
		time.Sleep(time.Minute)
		if err := m.Leave(); err != nil || m.tpm.contents[0] != 0 {
			t.Fatalf("the TPM holds %x: %v", m.tpm.contents, err)
		}
		m.BearOut()
		time.Sleep(time.Second)
		synctest.Wait()
		m.reboot()
		m.start(m.disk)
		m.expect(noMatch, matchSince(1))
	})
}

func TestNoPlanIsWrittenWhereTheTPMIsOutOfReach(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m := booted(t, &fakeTPM{fault: tpm.ErrNoCell})
		if m.stages(0, 45, 3) || m.Status().TPMFault == "" {
			t.Fatalf("a plan was staged, or the status is silent: %+v", m.Status())
		}
		m.guard.Adopt(validator(0), slashing.Plan{Slot: 45, Source: 3})
		if err := m.guard.Commit(); err != nil {
			t.Fatalf("an adopted plan needs no TPM: %v", err)
		}
		m.tpm.fault = nil
		go m.Run(t.Context())
		time.Sleep(time.Minute)
		m.plans(0, 55, 3)

		m.tpm.fault = errors.New("it hangs")
		time.Sleep(time.Minute)
		if staged, err := m.stages(0, 65, 3), m.guard.Commit(); !staged || err == nil || !m.IsStuck() {
			t.Fatalf("a plan that the TPM has missed: staged %v, %v", staged, err)
		}
		m.tpm = &fakeTPM{contents: m.tpm.contents}
		m.start(m.disk)
		m.expect(noMatch, matchSince(3)) // so that plan is not on the disk
	})
}

func TestABurstOfPlansWritesTheTPMThreeTimes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m := booted(t, new(fakeTPM))
		go m.Run(t.Context())
		for number := range 100 {
			m.plans(number, 55, 3)
			time.Sleep(50 * time.Millisecond)
		}
		time.Sleep(2 * time.Second)
		synctest.Wait()
		if m.tpm.writes != 3 {
			t.Errorf("the TPM was written %d times", m.tpm.writes)
		}
		m.reboot()
		m.start(m.disk)
		m.expect(noMatch, matchSince(3))
	})
}

// BenchmarkAnEpochsPlans gives the time of one plan among 500,000, with its share of a commit.
func BenchmarkAnEpochsPlans(b *testing.B) {
	for name, stamped := range map[string]bool{"plain": false, "stamped": true} {
		b.Run(name, func(b *testing.B) {
			m := booted(b, nil)
			if !stamped {
				store, _ := slashing.Open(memdisk.New(), slashing.Owner{})
				m.guard = slashing.NewGuard(store, chain)
			}
			const seats = 500_000
			for i := 0; b.Loop(); i++ {
				epoch := duty.Epoch(4 + i/seats)
				if m.stages(i%seats, chain.FirstSlot(epoch), epoch-1); i%8192 == 0 {
					_ = m.guard.Commit()
				}
			}
		})
	}
}
