package devnet

import (
	"math"

	"github.com/splitkey/splitkey/internal/lab/devnet/machine"
	"github.com/splitkey/splitkey/internal/lab/scenario"
)

// Rough costs, on the generous side of what runs have taken.
const (
	memoryOfProcess = 17 << 20 // with its keeper
	memoryOfLink    = 32 << 10
	memoryOfSeat    = 4 << 10
	diskOfSeat      = 2 << 10 // its folder holds the whole committee's keys
	diskOfPartial   = 700
	spareFiles      = 32

	// filesOfNamespace are the launcher's for one operator: mostly the sockets and pipes on the way to its beacon node.
	filesOfNamespace = 40
)

// workload is what the plan asks of each operator, by id.
type workload struct {
	plan         *scenario.Plan
	seats, peers []int64
	partials     []int64 // that it receives in an epoch
}

func workloadOf(plan *scenario.Plan) workload {
	n := plan.Operators + 1
	l := workload{plan, make([]int64, n), make([]int64, n), make([]int64, n)}
	linked := map[[2]uint32]bool{}
	for _, members := range plan.Committees {
		for _, id := range members {
			l.seats[id]++
			l.partials[id] += int64(len(members) - 1)
			for _, peer := range members {
				if link := [2]uint32{id, peer}; peer != id && !linked[link] {
					linked[link] = true
					l.peers[id]++
				}
			}
		}
	}
	return l
}

// needs returns what a range of operators takes of its machine.
func (l workload) needs(operators Range, noPartials bool) machine.Needs {
	faults := faultsOf(l.plan, operators)
	needs := machine.Needs{
		OpenFilesEach: spareFiles + 6*int64(operators.size()), // the launcher's, or the chain's
		ReservedCores: mostCoresPinned(faults),
	}
	if l.plan.InNamespaces() {
		needs.OpenFilesEach += filesOfNamespace * int64(operators.size())
	}
	epochs := int64(l.plan.Slots/l.plan.SlotsPerEpoch + 1)
	for id := range operators.each {
		processes := min(2, 1+int64(len(faults.Of(id).Doing(scenario.Twin))))
		needs.Processes += 2 * processes // a keeper and a worker
		needs.OpenFilesEach = max(needs.OpenFilesEach, spareFiles+2*l.peers[id])
		needs.OpenFiles += processes * (spareFiles + l.peers[id])
		needs.Memory += processes * (memoryOfProcess + l.peers[id]*memoryOfLink + l.seats[id]*memoryOfSeat)
		needs.Disk += processes * l.seats[id] * diskOfSeat
		if !noPartials {
			needs.Disk += processes * epochs * l.partials[id] * diskOfPartial
		}
	}
	return needs
}

func faultsOf(plan *scenario.Plan, operators Range) scenario.Faults {
	return plan.Faults.Where(func(f scenario.Fault) bool { return operators.holds(f.Operator) })
}

// coresPinned returns the cores that each pinned operator has at a moment. Of two pins the tighter holds.
func coresPinned(pins scenario.Faults, ms int64) map[machine.Owner]int {
	cores := map[machine.Owner]int{}
	for _, f := range pins.At(ms) {
		if owner := machine.Owner(f.Operator); cores[owner] == 0 || f.Cores < cores[owner] {
			cores[owner] = f.Cores
		}
	}
	return cores
}

func mostCoresPinned(faults scenario.Faults) (most int) {
	pins := faults.Doing(scenario.Pin)
	for _, f := range pins {
		for _, ms := range []int64{f.FromMS, f.ToMS} {
			sum := 0
			for _, n := range coresPinned(pins, ms) {
				sum += n
			}
			most = max(most, sum)
		}
	}
	return most
}

// threads returns each operator's GOMAXPROCS: its share of the cores, by seats. Spare threads
// cost CPU, but an operator far busier than the rest must not queue behind a single one.
func (l workload) threads(operators Range, cores int) map[uint32]int {
	const farBusier, useful = 4, 8
	var all int64
	for id := range operators.each {
		all += l.seats[id]
	}
	threads := map[uint32]int{}
	for id := range operators.each {
		share := float64(l.seats[id]) / float64(max(all, 1))
		n := int(math.Round(share * float64(cores)))
		if share*float64(operators.size()) > farBusier {
			n = max(n, 2)
		}
		threads[id] = max(1, min(n, cores, useful))
	}
	for _, pin := range faultsOf(l.plan, operators).Doing(scenario.Pin) {
		threads[pin.Operator] = pin.Cores
	}
	return threads
}
