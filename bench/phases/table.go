package main

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"

	"github.com/splitkey/splitkey/internal/lab/record"
	"github.com/splitkey/splitkey/internal/lab/scenario"
	"github.com/splitkey/splitkey/internal/node/tracker"
)

// table is the account of one run. It leaves the liars' own timelines out, and counts from each slot's block.
type table struct {
	cluster  *record.Cluster
	machines []*seen
	report   record.Report
	slots    []record.Slot
	faults   map[uint32][]scenario.Fault // by operator
}

// finish is an operator's last attestation of a slot to end some phase.
type finish struct {
	shift
	machine *seen
	ms      float64
	last    tracker.Duty
}

func (t *table) write(w io.Writer) error {
	r := t.report
	fmt.Fprintf(w, "%s; landed %d of %d eligible, %d of %d possible; stressed p50 %s p99 %s; %.1f ms CPU a duty; %d stalls\n",
		r.Verdict, r.LandedEligible, r.Eligible, r.LandedPossible, r.Possible, wait(r.StressedLatency.P50), wait(r.StressedLatency.P99),
		r.CPUMSPerDuty, len(r.Stalls))
	if !slices.ContainsFunc(t.slots, func(s record.Slot) bool { return len(t.finishes(s, "sign")) > 0 }) {
		return errors.New("no operator has shown a timeline")
	}
	fmt.Fprintln(w, "phase: operators done at 50% 90% last, in the median slot | one duty's time in it: p50 p99 mean; ms")
	for _, phase := range tracker.Phases {
		t.writePhase(w, phase)
	}
	t.writeUse(w)
	t.writeLast(w)
	return nil
}

func (t *table) writePhase(w io.Writer, phase tracker.Phase) {
	var half, most, last, spent []float64
	for _, slot := range t.slots {
		if all := t.finishes(slot, phase); len(all) > 0 {
			half, most, last = append(half, at(all, 50).ms), append(most, at(all, 90).ms), append(last, at(all, 100).ms)
		}
		t.eachStep(slot, phase, func(f finish, from float64) { spent = append(spent, max(0, f.ms-max(0, from))) })
	}
	if len(spent) > 0 {
		fmt.Fprintf(w, "%-7s %4.0f %4.0f %4.0f | %5.1f %5.1f %5.1f\n", phase,
			quantile(half, 50), quantile(most, 50), quantile(last, 50), quantile(spent, 50), quantile(spent, 99), mean(spent))
	}
}

// writeUse says what the machines and the operators did until 90% of them had signed.
func (t *table) writeUse(w io.Writer) {
	var running, queued, inKernel []float64
	busy := map[*seen][]float64{}
	for _, slot := range t.slots {
		all := t.finishes(slot, "sign")
		if len(all) == 0 {
			continue
		}
		for _, m := range t.machines {
			if percent, known := m.busyShare(slot.BlockAtMS, slot.BlockAtMS+int64(at(all, 90).ms)); known {
				busy[m] = append(busy[m], percent)
			}
		}
		for _, f := range all {
			if u, has := f.machine.Usages[f.shift]; has {
				running, queued, inKernel = append(running, u.Running), append(queued, u.Queued), append(inKernel, u.InKernel)
			}
		}
	}
	cores, means := 0, []float64{}
	for m, percents := range busy {
		cores, means = cores+m.Cores, append(means, mean(percents))
	}
	fmt.Fprintf(w, "until 90%% had signed, the %d cores were %.0f%% busy\n", cores, mean(means))
	if len(means) > 1 {
		fmt.Fprintf(w, "  by machine: from %.0f%% to %.0f%%, and %.0f%% at the median\n", slices.Min(means), slices.Max(means), quantile(means, 50))
	}
	fmt.Fprintf(w, "an operator's threads in a slot: ran %.1f ms, of it %.1f in the kernel; waited %.1f ms for a core\n",
		mean(running), mean(inKernel), mean(queued))
}

// writeLast compares the last tenth of the operators to sign with all of them.
func (t *table) writeLast(w io.Writer) {
	ofAll, ofLast, all, last := map[string]float64{}, map[string]float64{}, 0.0, 0.0
	lastOn := map[*seen]float64{}
	for _, slot := range t.slots {
		finishes := t.finishes(slot, "sign")
		for i, f := range finishes {
			cause := t.causeOf(slot, f)
			if ofAll[cause], all = ofAll[cause]+1, all+1; i >= len(finishes)*9/10 {
				ofLast[cause], last = ofLast[cause]+1, last+1
				lastOn[f.machine]++
			}
		}
	}
	fmt.Fprint(w, "% of the last tenth to sign (of all):")
	for _, cause := range slices.Sorted(maps.Keys(ofAll)) {
		fmt.Fprintf(w, " %s %.0f (%.0f);", cause, 100*ofLast[cause]/last, 100*ofAll[cause]/all)
	}
	fmt.Fprintln(w)
	if worst := len(t.machines) / 10; worst > 0 && len(lastOn) > worst {
		counts := slices.Sorted(maps.Values(lastOn))
		fmt.Fprintf(w, "the worst tenth of the machines had %.0f%% of them\n", 100*mean(counts[len(counts)-worst:])*float64(worst)/last)
	}
}

// causeOf returns the first reason that applies for which an operator may have been late.
func (t *table) causeOf(slot record.Slot, f finish) string {
	if own := t.faultOf(f.Operator, slot); own != "" {
		return "own " + string(own)
	}
	late, faulty := 0, 0
	for _, m := range f.last.Members {
		switch t.faultOf(uint32(m.ID), slot) {
		case "":
		case scenario.LateBlock:
			late++
		default:
			faulty++
		}
	}
	switch {
	case f.last.Round > 1:
		return "later round"
	case late+faulty > (len(f.last.Members)-1)/3:
		return "quorum needs a late or faulty fellow"
	}
	return "no fault in the way"
}

func (t *table) faultOf(id uint32, slot record.Slot) (worst scenario.Action) {
	for _, f := range t.faults[id] {
		isNow := f.Touches(slot.BlockAtMS, t.cluster.DueMS(slot.Slot))
		if isNow && (worst == "" || worst == scenario.LateBlock || f.Do == scenario.Lie) {
			worst = f.Do
		}
	}
	return worst
}

// finishes returns each operator's end of a phase, earliest first.
func (t *table) finishes(slot record.Slot, phase tracker.Phase) []finish {
	latest := map[shift]finish{}
	t.eachStep(slot, phase, func(f finish, _ float64) {
		if former, has := latest[f.shift]; !has || f.ms > former.ms {
			latest[f.shift] = f
		}
	})
	return slices.SortedFunc(maps.Values(latest), func(a, b finish) int { return cmp.Compare(a.ms, b.ms) })
}

// eachStep visits each duty of a slot that has ended a phase.
func (t *table) eachStep(slot record.Slot, phase tracker.Phase, visit func(_ finish, fromMS float64)) {
	block := float64(slot.BlockAtMS - t.cluster.StartMS(slot.Slot))
	for _, m := range t.machines {
		for s, duties := range m.Duties {
			if s.Slot != slot.Slot || t.faultOf(s.Operator, slot) == scenario.Lie {
				continue
			}
			for _, d := range duties {
				for _, step := range d.Steps {
					if step.Phase == phase && !step.Unfinished {
						visit(finish{s, m, step.ToMS - block, d}, step.FromMS-block)
					}
				}
			}
		}
	}
}

func at[T any](sorted []T, percent int) T { return sorted[(len(sorted)-1)*percent/100] }

func quantile(values []float64, percent int) float64 {
	return at(slices.Sorted(slices.Values(values)), percent)
}

func mean(values []float64) (sum float64) {
	for _, v := range values {
		sum += v
	}
	return sum / float64(len(values))
}

func wait(ms *int64) string {
	if ms == nil {
		return "none"
	}
	return fmt.Sprint(*ms)
}
