package e2e

import (
	"flag"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/splitkey/splitkey/internal/lab/record"
)

var endurance = flag.String("endurance", "", "run the tests that are too long or large for `make test`, and keep their records in this folder")

// startLong is start for `make endurance`.
func startLong(t *testing.T, name string) *run {
	if *endurance == "" {
		t.Skip("skipped: `make endurance` runs this")
	}
	return startIn(t, filepath.Join(*endurance, name), "../scenarios/"+name+".yaml", "--keys", "ceremony")
}

func TestEnduranceOfARollingRestart(t *testing.T) {
	r := startLong(t, "rolling-restart-under-load")
	report := r.held()
	x := report.Extras
	all := record.Group{Owed: report.Duties, Eligible: report.Eligible, Landed: report.Landed, LandedEligible: report.LandedEligible}
	for kind, n := range map[string]record.Group{"attestations and proposals": all, "sync messages": x.SyncMessages, "aggregates": x.Aggregates, "contributions": x.Contributions} {
		t.Logf("%s: %d of %d landed, and %d of the %d eligible", kind, n.Landed, n.Owed, n.LandedEligible, n.Eligible)
		if n.Eligible == 0 || n.LandedEligible < n.Eligible || 100*n.Landed < 99*n.Owed {
			t.Error("want every eligible one, and 99% of all")
		}
	}
	for id := uint32(1); id <= 20; id++ {
		if starts := strings.Count(r.log(id), "msg=started"); starts != 2 {
			t.Errorf("operator %d started %d times", id, starts)
		}
	}
}

// A gauge is flat if its level in the run's last quarter is no higher than in its second, give or take the slack.
// The first quarter is left for buffers to reach their size.
type gauge struct {
	metric   string
	quantile float64 // of the samples: what counts as the level
	slack    float64
}

var gauges = []gauge{
	{"process_resident_memory_bytes", 0.5, 2 << 20},
	{"go_memstats_heap_alloc_bytes", 0.05, 512 << 10}, // the troughs, which are what outlives a collection
	{"go_goroutines", 0.5, 3},
	{"process_open_fds", 0.5, 3},
	{"splitkey_store_bytes", 1, 16 << 10}, // the peaks, just before it is rewritten
}

func (g gauge) judge(samples []float64) (early, late float64, flat bool) {
	level := func(part []float64) float64 {
		return slices.Sorted(slices.Values(part))[int(g.quantile*float64(len(part)-1))]
	}
	quarter := len(samples) / 4
	early, late = level(samples[quarter:2*quarter]), level(samples[3*quarter:])
	return early, late, late <= early+g.slack
}

func TestALeakIsNotFlat(t *testing.T) {
	for _, g := range gauges {
		var saw, leaking []float64
		for slot := range 2048 {
			tooth := 10 * g.slack * float64(slot%128) / 128
			saw, leaking = append(saw, tooth), append(leaking, tooth+g.slack*float64(slot)/900)
		}
		if _, _, flat := g.judge(saw); !flat {
			t.Errorf("%s: a saw is flat", g.metric)
		}
		if _, _, flat := g.judge(leaking); flat {
			t.Errorf("%s: a rising saw is not flat", g.metric)
		}
	}
}

func TestEnduranceOf2000Slots(t *testing.T) {
	const watched = 6 // the operators that the scenario never restarts
	r := startLong(t, "endurance")
	r.await("cluster.json")
	time.Sleep(time.Second) // for the rest of that file
	clock, samples, table := r.cluster(), map[string][]float64{}, "slot,operator,metric,value\n"
	name := func(id uint32, g gauge) string { return fmt.Sprintf("%d,%s", id, g.metric) }
	var rows strings.Builder
	for slot := range clock.Slots {
		time.Sleep(time.Until(time.UnixMilli(clock.StartMS(clock.FirstSlot) + int64(slot)*clock.SlotMS + clock.SlotMS*9/10)))
		for id := uint32(1); id <= watched; id++ {
			metrics := r.scrape(id, time.Duration(clock.SlotMS)*time.Millisecond/4)
			for _, g := range gauges {
				if value, found := metrics[g.metric]; found {
					samples[name(id, g)] = append(samples[name(id, g)], value)
					fmt.Fprintf(&rows, "%d,%s,%.0f\n", slot, name(id, g), value)
				}
			}
		}
		if slot%128 == 0 {
			t.Logf("slot %d of %d", slot, clock.Slots)
		}
	}
	r.must(os.WriteFile(filepath.Join(r.dir, "samples.csv"), []byte(table+rows.String()), 0o644))

	for _, g := range gauges {
		for id := uint32(1); id <= watched; id++ {
			series := samples[name(id, g)]
			if len(series) < clock.Slots*3/4 {
				t.Errorf("operator %s: only %d samples", name(id, g), len(series))
			} else if early, late, flat := g.judge(series); flat {
				t.Logf("operator %s: %.0f, then %.0f", name(id, g), early, late)
			} else {
				t.Errorf("operator %s: GROWS from %.0f to %.0f", name(id, g), early, late)
			}
		}
	}
	report := r.held()
	t.Logf("%d of %d eligible duties landed, %d of %d in all; %d lies; stalls of the machine: %v",
		report.LandedEligible, report.Eligible, report.Landed, report.Duties, report.LiesTold, report.Stalls)
	for id := uint32(1); id <= watched; id++ {
		if starts := strings.Count(r.log(id), "msg=started"); starts != 1 {
			t.Errorf("operator %d started %d times, which would hide a leak", id, starts)
		}
	}
}

// scrape returns an operator's metrics by series, or none if it does not answer in time.
func (r *run) scrape(id uint32, patience time.Duration) map[string]float64 {
	client := http.Client{Timeout: patience}
	response, err := client.Get(r.await(fmt.Sprintf("operators/%d/url", id)) + "/metrics")
	if err != nil {
		return nil
	}
	defer func() { _ = response.Body.Close() }()
	text, err := io.ReadAll(response.Body)
	if err != nil {
		return nil
	}
	metrics := map[string]float64{}
	for line := range strings.Lines(string(text)) {
		if end := strings.LastIndexByte(line, ' '); end > 0 && line[0] != '#' {
			metrics[line[:end]], err = strconv.ParseFloat(strings.TrimSpace(line[end:]), 64)
			r.must(err)
		}
	}
	return metrics
}
