package audit

import (
	"fmt"
	"slices"

	"github.com/splitkey/splitkey/internal/lab/ethspec"
	"github.com/splitkey/splitkey/internal/lab/scenario"
)

// Bites show that a run's liars and old disks did real harm, so that a good verdict means something.
// They have no say in the verdict.
type Bites struct {
	// Duties that had a lying member, and how many of those landed.
	WithLiar, LandedWithLiar int
	// Forgotten counts the partials that operators had released, and that their restored stores lacked.
	// AfterRestore counts those that they released later.
	Forgotten, AfterRestore int
}

func (r *run) countLiarsDuty(members []uint32, startMS int64, landed bool) {
	lies := func(f scenario.Fault) bool { return f.Do == scenario.Lie && f.Active(startMS) }
	if !slices.ContainsFunc(members, func(id uint32) bool { return slices.ContainsFunc(r.faults[id], lies) }) {
		return
	}
	r.result.Bites.WithLiar++
	if landed {
		r.result.Bites.LandedWithLiar++
	}
}

// countForgotten goes by a partial's slot, so it leaves out a few that were signed just after the copy was taken.
func (r *run) countForgotten(p *signed) {
	var forgotten, later bool
	for _, f := range r.faults[p.from] {
		if f.Do != scenario.Kill || f.Disk != scenario.DiskStale {
			continue
		}
		copiedMS := f.FromMS - r.plan.MS(f.StaleSlots)
		forgotten = forgotten || copiedMS < r.cluster.StartMS(ethspec.SlotOf(p.message)) && p.firstMS() < f.FromMS
		later = later || p.firstMS() > f.ToMS
	}
	if forgotten {
		r.result.Bites.Forgotten++
	}
	if later {
		r.result.Bites.AfterRestore++
	}
}

func (r *Result) biteLines() (lines []string) {
	b := r.Bites
	if b.WithLiar > 0 {
		lines = append(lines, fmt.Sprintf("Liars       sat in the committees of %d duties, of which %d landed all the same",
			b.WithLiar, b.LandedWithLiar))
	}
	if b.Forgotten > 0 {
		lines = append(lines, fmt.Sprintf(
			"Old disks   had forgotten %d partials that were already out; their operators then released %d more",
			b.Forgotten, b.AfterRestore))
	}
	return lines
}
