package sim

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/splitkey/splitkey/internal/lab/scenario"
)

// script is all that a seed settles before its run begins. Each seed uses only some kinds of trouble:
// a few kinds, used heavily, reach states that all of them at once would drown out.
type script struct {
	plan         *scenario.Plan // with the faults as they are intended
	faults       []fault
	nodes        map[uint32][]node // by operator
	weather      weather
	handover     *handover       // nil if there is none
	consensusOff bool            // members sign whatever they are shown
	mixedFleet   bool            // the even operators have announced no frame, as v0.3.1
	lostBlocks   []time.Duration // the starts of the slots in which our own block never becomes the head
	allBehind    uint32          // the operator that is restored with all of its clocks behind, or 0
	diskFailures float64         // share of the operations that fail on a full disk
}

// fault is a scenario's fault, with the tricks that only a simulation can play.
type fault struct {
	scenario.Fault
	ambush   ambush // the fault lies in wait from FromMS, and keeps its length
	snapshot bool   // of a kill: another process runs meanwhile, and then this one carries on as it was
	// oldTimeMS is for how long a resumed snapshot goes on from the wall time at which it was taken. Zero: its clock is set at once.
	oldTimeMS    int64
	carriesOn    bool // the process that runs meanwhile has not restarted
	slewed       bool // its clock then catches up in steps too small to notice
	sparesKeeper bool // of a kill: only the worker dies
	shift        int  // of a redraw: by how many slots the attesters move
}

// ambush is the moment that a fault waits for.
type ambush uint8

const (
	onTime ambush = iota
	inDiskOperation
	afterRelease
)

func (s *script) String() string {
	text := fmt.Sprintf("%d validators on %v, %d slots, %d an epoch, consensus off: %v, network: %+v, handover: %+v",
		len(s.plan.Committees), operatorSets(s.plan), s.plan.Slots, s.plan.SlotsPerEpoch, s.consensusOff, s.weather, s.handover)
	if s.plan.Seed >= firstTargetSeed {
		text += fmt.Sprintf(", dialects: %v, building takes %d ms, own blocks: %v, lost at %v",
			s.plan.Dialects, s.plan.BuildMS, s.plan.OwnBlocks, s.lostBlocks)
	}
	if s.plan.EthereumTimes {
		text += fmt.Sprintf(", Ethereum's times, imports spread over %d ms", s.plan.ImportSpreadMS)
	}
	if s.plan.HasGloas() {
		text += fmt.Sprintf(", Gloas from epoch %d, payloads after %v ms and spread over %d ms",
			*s.plan.GloasEpoch, *s.plan.PayloadMS, s.plan.PayloadSpreadMS)
	}
	if s.plan.HezeEpoch != nil {
		text += fmt.Sprintf(", Heze from epoch %d", *s.plan.HezeEpoch)
	}
	if s.plan.HasIzar() {
		text += fmt.Sprintf(", Izar from epoch %d", *s.plan.IzarEpoch)
	}
	return text
}

// scriptWriter draws a script.
type scriptWriter struct {
	*script
	*rand.Rand
	sets      [][]uint32
	byzantine []uint32
}

func drawScript(seed uint64) *script {
	a := &scriptWriter{script: new(script), Rand: rand.New(scenario.Stream(seed, "script"))}
	a.mixedFleet = seed%3 == 0
	a.plan = must(a.drawScenario(seed).Plan())
	a.sets, a.nodes = operatorSets(a.plan), drawNodes(a.plan)
	for _, f := range a.plan.Faults {
		a.faults = append(a.faults, fault{Fault: f})
	}
	a.consensusOff = a.oneIn(4)
	a.diskFailures = pick(a.Rand, 1, 0.5, 0.2)
	a.weather = drawWeather(a.Rand)

	// The Byzantine operators fill one committee first, and the plots aim at that one.
	target := pick(a.Rand, a.sets...)
	if aimed(seed) || !a.oneIn(4) {
		a.recruit(target)
		a.recruit(a.plan.OperatorIDs())
	}
	if aimed(seed) {
		a.consensusOff = a.oneIn(2)
		if a.oneIn(2) { // some plots need all to happen within a tenth of a second
			a.weather = weather{Timely: true, Delay: time.Millisecond}
		}
	}
	switch {
	case inRange(seed, firstUptimeSeed) && seed%2 == 0:
		a.writeRollbacks(target)
	case inRange(seed, firstFinalitySeed):
		a.writeFinality(target)
	case inRange(seed, firstKeeperSeed):
		a.writeKeepers(target)
	case inRange(seed, firstBehindSeed):
		a.writeBehind(target)
	case onlyGrey(seed):
		a.consensusOff, a.weather = false, weather{Timely: true, Delay: milliseconds(pick[int64](a.Rand, 1, 20, 60))}
		a.scatterLies()
	case drawsFrom(seed, firstClockSeed):
		a.writeClocks(target)
	case drawsFrom(seed, firstRestoreSeed):
		a.writeRestores(target)
	case drawsFrom(seed, firstTargetSeed):
		a.writeTargets(target)
	default:
		a.writeMixture(target)
	}
	if inRange(seed, firstGreySeed) {
		a.scatterGrey()
	}
	if a.plan.HasIzar() {
		a.handover = nil
	}

	a.plan.Faults = nil
	for _, f := range a.faults {
		if f.Do != doVouch {
			a.plan.Faults = append(a.plan.Faults, f.Fault)
		}
	}
	return a.script
}

// The seeds come in ranges of one length, and each range draws its own kinds of trouble.
const (
	rangeLength = 1_000_000_000
	ranges      = firstBehindSeed/rangeLength + 1
)

// inRange reports whether a seed is in the range that begins at first.
func inRange(seed, first uint64) bool { return seed >= first && seed < first+rangeLength }

// aimed reports whether a seed is in a range that attacks the recovery, with small committees and no extra duties.
func aimed(seed uint64) bool {
	return drawsFrom(seed, firstClockSeed) || drawsFrom(seed, firstRestoreSeed) ||
		inRange(seed, firstFinalitySeed) || inRange(seed, firstKeeperSeed) || inRange(seed, firstBehindSeed)
}

// writeMixture draws from every kind of trouble.
func (a *scriptWriter) writeMixture(target []uint32) {
	for range pick(a.Rand, 0, 0, 1, 2, 3) {
		pick(a.Rand, a.plotAmnesia, pick(a.Rand, a.plotAmnesia, a.plotSecondBlock, a.plotBlackout, a.plotClocksAhead))(target)
	}
	a.scatterLies()
	a.scatterTrouble()
	if seed := a.plan.Seed; seed >= firstHandoverSeed && seed%4 < 2 {
		a.handover = a.drawHandover(target)
	}
}

// drawScenario draws the committees and the chain's own troubles, which fix who owes what and when.
func (a *scriptWriter) drawScenario(seed uint64) *scenario.Scenario {
	s := scenario.Default()
	s.Seed, s.BlockKB = seed, 2
	largest := pick(a.Rand, 4, 4, 4, 4, 4, 4, 4, 4, 7, 7, 7, 7, 7, 7, 10, 13)
	if aimed(seed) {
		largest = pick(a.Rand, 4, 4, 4, 7)
	}
	s.CommitteeSizes = map[int]float64{largest: 1}
	s.CommitteeSizes[4]++
	s.Operators = largest + a.IntN(4)
	s.OperatorSets = 1 + a.IntN(3)
	s.Validators = 12 + a.IntN(20)
	s.SlotsPerEpoch = pick(a.Rand, 2, 3, 4, 4, 6, 8)
	s.Slots = s.SlotsPerEpoch * (4 + a.IntN(3))
	if inRange(seed, firstUptimeSeed) {
		s.Slots *= uptimeFactor
	}
	s.SlotMS = pick[int64](a.Rand, 12000, 12000, 6000, s.DeadlineMS)
	s.BlockMS[1] = pick(a.Rand, 0, s.DeadlineMS/8, s.DeadlineMS/2)
	s.ProposalShare = pick(a.Rand, 0.1, 0.25, 0.5)
	for range pick(a.Rand, 0, 0, 1, 3) {
		s.Events = append(s.Events, scenario.Event{At: a.Float64() * float64(s.Slots-1), Do: scenario.Reshuffle})
	}
	for range pick(a.Rand, 0, 0, 1, 2) {
		length := float64(s.SlotsPerEpoch * (1 + a.IntN(3)))
		s.Events = append(s.Events, scenario.Event{At: float64(a.IntN(s.Slots)), For: &length, Do: scenario.NoFinality})
	}
	if inRange(seed, firstFinalitySeed) {
		addLongOutages(s)
	} else if inRange(seed, firstEthereumSeed) {
		addEthereum(s)
	} else if inRange(seed, firstGloasSeed) {
		addEthereum(s)
		addGloas(s)
	} else if inRange(seed, firstHezeSeed) {
		addEthereum(s)
		addGloas(s)
		addHeze(s)
	} else if inRange(seed, firstIzarSeed) {
		addEthereum(s)
		addGloas(s)
		addIzar(s)
	} else if inRange(seed, firstGreySeed) {
		addGrey(s)
	} else if inRange(seed, firstBodySeed) {
		addBody(s)
	} else if inRange(seed, firstTargetSeed) {
		addOwnBlocks(s)
	} else if seed >= firstBusySeed && seed%2 == 0 && !aimed(seed) {
		addExtras(s)
	}
	s.OrphanOldParents = s.OwnBlocks
	return s
}

// recruit makes candidates Byzantine, as long as no committee has more than f.
func (a *scriptWriter) recruit(candidates []uint32) {
	for _, id := range shuffled(a.Rand, candidates) {
		full := func(set []uint32) bool { return slices.Contains(set, id) && len(set)-len(a.honest(set)) >= len(set)/3 }
		if !slices.Contains(a.byzantine, id) && !slices.ContainsFunc(a.sets, full) {
			a.byzantine = append(a.byzantine, id)
		}
	}
}

// scatterLies gives a part to each Byzantine operator that has none in a plot.
func (a *scriptWriter) scatterLies() {
	shared := pick(a.Rand, scenario.Lies...)
	for _, id := range a.byzantine {
		if a.isByzantine(id) {
			continue
		}
		f := a.during(scenario.Lie, 0, a.plan.EndMS())
		if a.oneIn(3) {
			f = a.during(scenario.Lie, a.moment(), 4*a.length())
		}
		if a.oneIn(5) {
			f.Do = scenario.Twin
		} else if f.How = pick(a.Rand, shared, shared, "mixed", pick(a.Rand, scenario.Lies...)); f.How == "flood" {
			f = a.during(scenario.Lie, a.moment(), a.plan.SlotMS) // it is dear to simulate
			f.How = "flood"
		}
		a.add(f, id)
	}
}

var troubles = []scenario.Action{
	scenario.Kill, scenario.Kill, scenario.Kill, scenario.Pause, scenario.Isolate, scenario.Partition, scenario.Slow,
	scenario.SlowDisk, scenario.FullDisk, scenario.Clock, scenario.BeaconDown, scenario.LateBlock, scenario.Fork, scenario.Bait,
}

// scatterTrouble strikes one operator, a few or all of them, with no regard for f.
func (a *scriptWriter) scatterTrouble() {
	kinds := shuffled(a.Rand, troubles)[:1+a.IntN(5)]
	for range pick(a.Rand, 0, 2, 4, 8, 12) {
		who := shuffled(a.Rand, a.plan.OperatorIDs())
		who = who[:pick(a.Rand, 1, 1, 1, 1, 2, 1+a.IntN(len(who)), len(who))]
		f := a.during(pick(a.Rand, kinds...), a.moment(), a.length())
		a.detail(&f)
		if f.Do == scenario.Partition {
			f.Side = who
		}
		a.add(f, who...)
	}
}

func (a *scriptWriter) detail(f *fault) {
	slot, deadline := a.plan.SlotMS, a.plan.DeadlineMS
	switch f.Do {
	case scenario.Kill:
		f.ambush = pick(a.Rand, onTime, onTime, inDiskOperation, afterRelease)
		if f.Disk = pick(a.Rand, scenario.DiskIntact, scenario.DiskPowerLoss, scenario.DiskPowerLoss, ""); f.Disk == "" {
			a.loseDisk(f)
		}
	case scenario.Pause:
		f.ambush = pick(a.Rand, onTime, onTime, inDiskOperation)
	case scenario.Isolate:
		f.Direction = pick(a.Rand, scenario.DirectionBoth, scenario.DirectionIn, scenario.DirectionOut)
	case scenario.Slow, scenario.SlowDisk:
		f.DelayMS = 1 + a.Int64N(pick(a.Rand, deadline/4, deadline, 2*deadline, 2*slot))
	case scenario.Clock:
		size := pick(a.Rand, 400, 2000, slot, slot*int64(a.plan.SlotsPerEpoch), a.plan.EndMS())
		f.OffsetMS = pick[int64](a.Rand, 1, -1) * pick(a.Rand, size, 1+a.Int64N(size))
	case scenario.LateBlock:
		f.LagMS = 1 + a.Int64N(deadline)
	case scenario.Bait:
		f.With = pick(a.Rand, scenario.BaitDouble, scenario.BaitSurround, scenario.BaitProposal)
	}
}

// loseDisk makes a kill one after which the operator has forgotten something.
func (a *scriptWriter) loseDisk(f *fault) {
	f.Disk = pick(a.Rand, scenario.DiskStale, scenario.DiskStale, scenario.DiskStale, scenario.DiskEmpty, scenario.DiskCorrupt)
	if f.Disk == scenario.DiskStale {
		f.StaleSlots = pick(a.Rand, 1, 2, a.Float64()*float64(a.plan.Slots))
		f.snapshot = a.oneIn(4)
	}
}

func (a *scriptWriter) during(do scenario.Action, fromMS, lengthMS int64) fault {
	return fault{Fault: scenario.Fault{Do: do, FromMS: fromMS, ToMS: fromMS + max(lengthMS, 1)}}
}

func (a *scriptWriter) add(f fault, who ...uint32) {
	for _, f.Operator = range who {
		a.faults = append(a.faults, f)
	}
}

// moment favours the busy part of a slot.
func (a *scriptWriter) moment() int64 {
	return a.Int64N(int64(a.plan.Slots))*a.plan.SlotMS + a.Int64N(pick(a.Rand, 200, a.plan.DeadlineMS, a.plan.SlotMS))
}

func (a *scriptWriter) length() int64 {
	return 1 + a.Int64N(pick(a.Rand, 1500, a.plan.SlotMS, 3*a.plan.SlotMS, 6*a.plan.SlotMS))
}

func (a *scriptWriter) honest(set []uint32) []uint32 {
	return slices.DeleteFunc(slices.Clone(set), func(id uint32) bool { return slices.Contains(a.byzantine, id) })
}

func (a *scriptWriter) oneIn(n int) bool { return a.IntN(n) == 0 }

func operatorSets(plan *scenario.Plan) [][]uint32 {
	return slices.CompactFunc(slices.SortedFunc(slices.Values(plan.Committees), slices.Compare), slices.Equal)
}

func pick[T any](random *rand.Rand, choices ...T) T { return choices[random.IntN(len(choices))] }

func shuffled[T any](random *rand.Rand, items []T) []T {
	items = slices.Clone(items)
	random.Shuffle(len(items), func(i, j int) { items[i], items[j] = items[j], items[i] })
	return items
}
