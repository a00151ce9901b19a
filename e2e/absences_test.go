package e2e

import (
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/lab/audit"
	"github.com/splitkey/splitkey/internal/lab/record"
	"github.com/splitkey/splitkey/internal/lab/scenario"
	"github.com/splitkey/splitkey/internal/lab/tier"
)

// Tries every length and phase. Off, since that takes eight minutes of a large machine. Turn it on, by `make absences`,
// after changing recovery. The figures are in journal/evidence/short-absences.md.
var everyAbsence = flag.Bool("every-absence", false, "sweep the lengths and phases of short absences")

// The signals that take an operator away, as the keys of a scenario's event.
const (
	sigstop = "do: pause"
	sigterm = "do: kill, graceful: true"
	sigkill = "do: kill"
)

// survivors are the members that are left once operator 4 is dead. No duty lands without all of them.
var survivors = []uint32{1, 2, 3}

// absence takes all the survivors away.
type absence struct {
	signal  string
	seconds float64 // for how long each is away
	phase   float64 // the share of its slot that has passed when the first one goes
	stagger float64 // the share of a slot between one member's going and the next one's
}

// absenceRun is one chain, and the absences that follow each other on it.
type absenceRun struct {
	slotMS, slotsPerEpoch int
	absences              []absence
}

// compactAbsences has each signal once, and the longest pause.
var compactAbsences = []absenceRun{{slotMS: 2000, slotsPerEpoch: 20, absences: []absence{
	{signal: sigstop, seconds: 5, phase: 0.02},
	{signal: sigterm, seconds: 0.3, phase: 0.2, stagger: 0.3},
	{signal: sigkill, seconds: 0.3, phase: 0.8},
	{signal: sigstop, seconds: 0.3, phase: 0.9},
	{signal: sigstop, seconds: 1.3, phase: 0.3},
}}}

// sweptAbsences has every length at every phase on a fast chain, and a sample of them with Ethereum's slots and settings.
func sweptAbsences() (runs []absenceRun) {
	var fast, slow []absence
	for _, phase := range []float64{0, 0.01, 0.15, 0.35, 0.5, 0.7, 0.85, 0.98} {
		for _, seconds := range []float64{0.3, 0.7, 1, 1.3, 2, 3, 5} {
			fast = append(fast, absence{sigstop, seconds, phase, 0})
		}
		for _, signal := range []string{sigterm, sigkill} {
			fast = append(fast, absence{signal, 0.3, phase, 0}, absence{signal, 1.9, phase, 0}, absence{signal, 0.3, phase, 0.3})
		}
	}
	for _, phase := range []float64{0, 0.3, 0.55, 0.92} {
		slow = append(slow, absence{sigstop, 1.3, phase, 0}, absence{sigstop, 5, phase, 0}, absence{sigterm, 0.3, phase, 0.3}, absence{sigkill, 5, phase, 0})
	}
	for absences := range slices.Chunk(fast, 13) {
		runs = append(runs, absenceRun{2000, 32, absences})
	}
	for absences := range slices.Chunk(slow, 4) {
		runs = append(runs, absenceRun{12_000, 17, absences})
	}
	return runs
}

// scenario lays the absences out so that each is short, and is followed by a slot in which every duty must land.
// They begin in the second epoch, since in the first the source is recent even without finality. The run ends in an epoch that has none.
func (a absenceRun) scenario(finality bool) string {
	events := "  - {at: 0, who: {ids: [4]}, do: kill}\n"
	if !finality {
		events += "  - {at: 0, do: no_finality}\n"
	}
	slots := func(seconds float64) float64 { return seconds * 1000 / float64(a.slotMS) }
	const spareSeconds = 1 + 0.2 // the format's second, and a start that comes late
	epoch, slot := 1, 2
	for _, away := range a.absences {
		end := away.phase + away.stagger*float64(len(survivors)-1) + slots(away.seconds)
		if slot+int(end+slots(spareSeconds)) >= a.slotsPerEpoch-1 {
			epoch, slot = epoch+1, 2
		}
		for i, id := range survivors {
			at := float64(epoch*a.slotsPerEpoch+slot) + away.phase + away.stagger*float64(i)
			events += fmt.Sprintf("  - {at: %.3f, for: %.3f, who: {ids: [%d]}, %s}\n", at, slots(away.seconds), id, away.signal)
		}
		slot += int(end) + 3 // past the last slot away, the next one, and one that must land
	}
	return fmt.Sprintf("validators: %d\noperators: 4\ncommittee_sizes: {4: 1}\nblock_kb: 16\nslots: %d\nslot_ms: %d\nslots_per_epoch: %d\ndeadline_ms: %d\nevents:\n%s",
		2*a.slotsPerEpoch, (epoch+1)*a.slotsPerEpoch+2, a.slotMS, a.slotsPerEpoch, min(4000, a.slotMS*3/4), events)
}

// With one member of four dead, the other three are all stopped or restarted at once. They may lose the slots that they were away, and the next.
func TestShortAbsencesCostOnlyTheirSlotsAndTheNext(t *testing.T) {
	tier.Also(t, "absences", "-every-absence")
	t.Parallel()
	runs := compactAbsences
	if *everyAbsence {
		runs = sweptAbsences()
	}
	for i, a := range runs {
		for _, dialect := range []string{scenario.DialectDistance, scenario.DialectZero} {
			for _, finality := range []bool{true, false} {
				t.Run(fmt.Sprintf("%d-%s-finality=%v", i, dialect, finality), func(t *testing.T) {
					t.Parallel()
					r := play(t, a.scenario(finality), "--no-partials", "--dialects", dialect)
					programs := r.watchPrograms()
					if err := r.cmd.Wait(); err != nil {
						t.Errorf("%v\n%s", err, &r.output)
					}
					a.judgeProcesses(r, programs())
					judgeLosses(r, finality)
				})
			}
		}
	}
}

// watchPrograms notes what the kernel says that each of the survivors' processes runs, until the returned function is called.
func (r *run) watchPrograms() (stop func() []string) {
	var programs []string
	lastPID, done := map[uint32]string{}, make(chan struct{}) // only the last, since a busy machine uses a pid again within minutes
	go func() {
		for {
			for _, id := range survivors {
				text, _ := os.ReadFile(filepath.Join(record.OperatorDir(r.dir, id), "pid"))
				pid := strings.TrimSpace(string(text))
				if program, err := os.Readlink("/proc/" + pid + "/exe"); pid != "" && pid != lastPID[id] && err == nil {
					programs, lastPID[id] = append(programs, program), pid
				}
			}
			select {
			case <-done:
				return
			case <-r.Context().Done():
				return
			case <-time.After(250 * time.Millisecond):
			}
		}
	}()
	return func() []string {
		done <- struct{}{}
		return programs
	}
}

// judgeProcesses wants each restart to have made a process of the production program, and each SIGTERM a clean stop.
func (a absenceRun) judgeProcesses(r *run, programs []string) {
	signals := map[string]int{}
	for _, away := range a.absences {
		signals[away.signal]++
	}
	for _, id := range survivors {
		if stops := strings.Count(r.log(id), "msg=stopped"); stops != signals[sigterm]+1 {
			r.Errorf("operator %d stopped cleanly %d times, want %d and once at the end", id, stops, signals[sigterm])
		}
	}
	if _, err := os.Stat("/proc/self/exe"); err != nil {
		return // only Linux tells
	}
	if want := len(survivors) * (1 + signals[sigterm] + signals[sigkill]); len(programs) != want {
		r.Errorf("%d processes were seen, want %d", len(programs), want)
	}
	for _, program := range programs {
		if filepath.Base(program) != "splitkey" {
			r.Errorf("an operator ran %s", program)
		}
	}
}

// judgeLosses holds what the chain accepted against the moments at which the signals were really sent.
func judgeLosses(r *run, finality bool) {
	c, slots, faults := r.cluster(), must(record.Slots.Load(r.dir)), scenario.Faults(must(record.Faults.Load(r.dir)))
	able, lost := must(audit.Able(&c, slots, faults)), lostDuties(r)
	away := faults.Where(func(f scenario.Fault) bool { return slices.Contains(survivors, f.Operator) })
	var course strings.Builder
	for _, s := range slots {
		touched := func(fromMS int64) bool {
			return slices.ContainsFunc(away, func(f scenario.Fault) bool { return f.Touches(fromMS, c.DueMS(s.Slot)) })
		}
		marks := ".!" // without a loss, and with one
		switch {
		case touched(c.StartMS(s.Slot)):
			marks = "aA"
		case touched(c.StartMS(s.Slot - 1)):
			marks = "nN"
		case !able([]uint32{1, 2, 3, 4}, s.Slot):
			r.Errorf("slot %d follows an absence that was not short", s.Slot)
		case lost[s.Slot] > 0:
			r.Errorf("slot %d lost %d duties, though nobody was away in it or in the one before", s.Slot, lost[s.Slot])
		}
		course.WriteByte(marks[min(lost[s.Slot], 1)])
	}
	r.Logf("from slot %d (a: away, n: the next, a capital or !: with a loss): %s", c.FirstSlot, &course)
	if last := slots[len(slots)-1]; (last.SourceEpoch+1 == c.Chain().EpochOf(last.Slot)) != finality {
		r.Errorf("slot %d has the source %d", last.Slot, last.SourceEpoch)
	}
	if r.Failed() {
		r.Logf("the absences: %+v\nthe machine: %q", away, must(record.RunFile.Load(r.dir)).Stalls)
		for _, id := range survivors {
			r.Logf("operator %d:\n%s", id, r.log(id))
		}
	}
}

// lostDuties counts, by slot, the duties for which the chain accepted nothing. It accepts only a valid signature, and only by the deadline.
func lostDuties(r *run) map[duty.Slot]int {
	lost := map[duty.Slot]int{}
	r.must(record.Duties.Each(r.dir, func(d record.Duty) { lost[d.Slot]++ }))
	if len(lost) != r.cluster().Slots {
		r.Errorf("only %d slots had a duty", len(lost))
	}
	r.must(record.Submissions.Each(r.dir, func(s record.Submission) {
		if s.Verdict != "accepted" {
			return
		}
		switch m := s.Message.(type) {
		case duty.Attestation:
			lost[m.Slot]--
		case duty.Header:
			lost[m.Slot]--
		}
	}))
	return lost
}
