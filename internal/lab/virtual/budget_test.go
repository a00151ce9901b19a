package virtual_test

import (
	"fmt"
	"maps"
	"math"
	"net/http"
	"net/netip"
	"runtime"
	"runtime/debug"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/splitkey/splitkey/internal/base/disk"
	"github.com/splitkey/splitkey/internal/base/p2p"
	"github.com/splitkey/splitkey/internal/lab/tier"
	"github.com/splitkey/splitkey/internal/lab/virtual"
	"github.com/splitkey/splitkey/internal/node/operator"
)

// These tests count the work that an operator's CPU goes into, and fail when it grows. No count depends on the
// machine's speed. The allocations are the whole process's, the lab's included, so neither test may be parallel.

// idleBudget is for one operator and one slot. Some of the wakings are the chain's, two are for the epoch's edge, and
// one for a hail's receipt. The hail and its answer are two of the frames.
var idleBudget = counts{
	"wakings": 12.2, "requests": 2.9, "frames": 2.35, "datagrams": 3.5, "fsyncs": 0.07, "allocations": 1300, "KiB allocated": 125,
}

// dutyBudget is for one attestation, with all that its four members do meanwhile.
var dutyBudget = counts{
	"requests": 11, "frames": 33, "datagrams": 39.5, "fsyncs": 2.05, "allocations": 5650, "KiB allocated": 650,
}

// Both tests count one whole epoch, by which the operators' start is over.
const firstCounted, countedSlots = 32, 32

func TestTheBudgetOfAnIdleOperator(t *testing.T) {
	tier.Quick(t)
	var m meter
	options := virtual.Options{Scenario: "{validators: 1, proposal_share: 0, slots: 65}", Before: m.attach}
	virtual.Run(t, options, func(n *virtual.Network) {
		var wakings map[time.Duration]int
		got := m.count(n, func() { wakings = m.countWakings(n) }).per(countedSlots * len(n.Operators()))
		for _, moment := range slices.Sorted(maps.Keys(wakings)) {
			got["wakings"] += float64(wakings[moment]) / countedSlots
			if wakings[moment] > 1 {
				n.T.Logf("awake at %v into the slot, in %d of %d slots", moment, wakings[moment], countedSlots)
			}
		}
		got.holdTo(n.T, "idleBudget", idleBudget)
	})
}

func TestTheBudgetOfADuty(t *testing.T) {
	tier.Quick(t)
	const validators = 128 // each attests once in the epoch
	// How many frames share a datagram depends on how many threads run at once, so every machine counts with two.
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(2))
	var m meter
	scenario := fmt.Sprintf("{validators: %d, operators: 8, proposal_share: 0, slots: 65}", validators)
	virtual.Run(t, virtual.Options{Scenario: scenario, Before: m.attach}, func(n *virtual.Network) {
		got := m.count(n, func() { runWithoutCollections(n) })
		n.ExpectAllLanded(firstCounted, firstCounted+countedSlots)
		got.per(validators).holdTo(n.T, "dutyBudget", dutyBudget)
	})
}

// runWithoutCollections lets the counted slots pass. A collection empties each sync.Pool, and a busy machine has many more of
// those: net/http's buffers alone then added 90 KiB to a duty.
func runWithoutCollections(n *virtual.Network) {
	defer runtime.GC() // after which the operators' package sets its limit again
	defer debug.SetGCPercent(debug.SetGCPercent(-1))
	defer debug.SetMemoryLimit(debug.SetMemoryLimit(-1))
	for slot := range countedSlots {
		debug.SetMemoryLimit(math.MaxInt64)
		n.RunTo(float64(firstCounted + slot + 1))
	}
}

// counts has each sort of work by its name.
type counts map[string]float64

func (c counts) per(units int) counts {
	for name := range c {
		c[name] /= float64(units)
	}
	return c
}

func (c counts) holdTo(t *testing.T, variable string, budget counts) {
	t.Helper()
	for _, name := range slices.Sorted(maps.Keys(c)) {
		t.Logf("%s: %.2f, of %v", name, c[name], budget[name])
		if c[name] > budget[name] && (!strings.Contains(name, "alloc") || !detectsRaces()) {
			t.Errorf("%s have grown to %.2f, over the budget of %v. Find the work that was added. If it must stay, "+
				"measure its CPU as docs/performance.md says, set %s[%q] in budget_test.go to %.3g, "+
				"and give the reason and the cost in the commit", name, c[name], budget[name], variable, name, 1.1*c[name])
		}
	}
}

// detectsRaces reports whether the race detector is on. It empties each sync.Pool at random, and so adds allocations.
func detectsRaces() bool {
	info, _ := debug.ReadBuildInfo()
	return slices.Contains(info.Settings, debug.BuildSetting{Key: "-race", Value: "true"})
}

// meter counts what all operators do.
type meter struct {
	requests, datagrams, frames, fsyncs atomic.Int64
	clockReadings                       atomic.Uint64 // by which countWakings sees a waking that allocates nothing
}

func (m *meter) attach(n *virtual.Network) {
	n.DropDatagrams(func(_, _ netip.AddrPort) bool {
		m.datagrams.Add(1)
		return false
	})
	for _, o := range n.Operators() {
		o.Seams = m.wrap
		o.Nodes[0].Use(virtual.On("/", func(w http.ResponseWriter, r *http.Request, next http.Handler) {
			m.requests.Add(1)
			next.ServeHTTP(w, r)
		}))
	}
}

func (m *meter) wrap(s *operator.Seams) {
	plain := *s
	s.Now = func() time.Time {
		m.clockReadings.Add(1)
		return plain.Now()
	}
	s.Links = func(cfg p2p.Config, handler p2p.Handler) (p2p.Links, error) {
		links, err := plain.Links(cfg, handler)
		return meteredLinks{links, m}, err
	}
	s.FS = func(dir string) (disk.FS, error) {
		folder, err := plain.FS(dir)
		return meteredFolder{folder, m}, err
	}
}

// count returns what was done while run let the counted slots pass.
func (m *meter) count(n *virtual.Network, run func()) counts {
	n.RunTo(firstCounted)
	before := m.read()
	run()
	done := m.read()
	for name := range done {
		done[name] -= before[name]
	}
	return done
}

func (m *meter) read() counts {
	var memory runtime.MemStats
	runtime.ReadMemStats(&memory)
	return counts{
		"requests": float64(m.requests.Load()), "datagrams": float64(m.datagrams.Load()),
		"frames": float64(m.frames.Load()), "fsyncs": float64(m.fsyncs.Load()),
		"allocations": float64(memory.Mallocs), "KiB allocated": float64(memory.TotalAlloc >> 10),
	}
}

// countWakings lets the counted slots pass in small steps. It returns, for each moment of a slot, in how many slots
// anything was allocated then, or the clock was read. The operators have started together, and so wake together.
func (m *meter) countWakings(n *virtual.Network) map[time.Duration]int {
	const step = 40 * time.Millisecond // shorter than any pause of an idle operator
	var memory runtime.MemStats
	activity := func() uint64 {
		debug.SetMemoryLimit(math.MaxInt64) // a collection would look like a waking
		runtime.ReadMemStats(&memory)
		return memory.Mallocs + m.clockReadings.Load()
	}
	defer runtime.GC() // after which the operators' package sets its limit again
	defer debug.SetGCPercent(debug.SetGCPercent(-1))
	defer debug.SetMemoryLimit(debug.SetMemoryLimit(-1))
	timer := time.NewTimer(step)
	wakings := map[time.Duration]int{}
	for passed := time.Duration(0); passed < countedSlots*n.Chain.SlotLength; passed += step {
		before := activity()
		timer.Reset(step)
		<-timer.C
		synctest.Wait()
		if activity() != before {
			wakings[(passed+step)%n.Chain.SlotLength]++
		}
	}
	return wakings
}

type meteredLinks struct {
	p2p.Links
	meter *meter
}

func (l meteredLinks) Send(to p2p.ID, frame []byte) {
	l.meter.frames.Add(1)
	l.Links.Send(to, frame)
}

type meteredFolder struct {
	disk.FS
	meter *meter
}

func (f meteredFolder) Create(name string) (disk.File, error) { return f.metered(f.FS.Create(name)) }
func (f meteredFolder) Append(name string) (disk.File, error) { return f.metered(f.FS.Append(name)) }

func (f meteredFolder) metered(file disk.File, err error) (disk.File, error) {
	return meteredFile{file, f.meter}, err
}

func (f meteredFolder) SyncDir() error {
	f.meter.fsyncs.Add(1)
	return f.FS.SyncDir()
}

type meteredFile struct {
	disk.File
	meter *meter
}

func (f meteredFile) Sync() error {
	f.meter.fsyncs.Add(1)
	return f.File.Sync()
}
