package e2e

import (
	"flag"
	"fmt"
	"io"
	"maps"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/splitkey/splitkey/internal/lab/record"
	"github.com/splitkey/splitkey/internal/lab/tier"
)

var endurance = flag.String("endurance", "", "run the tests that are too long or large for `make test`, and keep their records in this folder")

// startLong is start for `make endurance`.
func startLong(t *testing.T, name string) *run {
	if *endurance == "" {
		t.Skip("skipped: `make endurance` runs this")
	}
	return startIn(t, filepath.Join(*endurance, name), "../scenarios/"+name+".yaml", "--keys", "dkg")
}

func TestEnduranceOfARollingRestart(t *testing.T) {
	tier.Also(t, "endurance", "-endurance=$RUNS")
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

// judge says how a metric's samples went, and whether that is flat.
type judge func(samples []float64) (how string, flat bool)

var judges = map[string]judge{
	"process_resident_memory_bytes": level(0.5, 2<<20),
	"go_memstats_heap_alloc_bytes":  level(0.05, 512<<10), // the troughs, which are what outlives a collection
	"go_goroutines":                 level(0.5, 3),
	"process_open_fds":              level(0.5, 3),
	"splitkey_store_bytes":          sawtooth,
}

// level wants a quantile of the run's last quarter no higher than that of its second, give or take
// the slack. The first quarter is left for buffers to reach their size.
func level(quantile, slack float64) judge {
	of := func(part []float64) float64 {
		return slices.Sorted(slices.Values(part))[int(quantile*float64(len(part)-1))]
	}
	return func(samples []float64) (string, bool) {
		quarter := len(samples) / 4
		early, late := of(samples[quarter:2*quarter]), of(samples[3*quarter:])
		return fmt.Sprintf("%.0f, then %.0f", early, late), late <= early+slack
	}
}

// sawtooth judges the store, which fills up and is rewritten, and takes more than a quarter of the run over that.
// It must never pass the size at which a rewrite is due, and must come down to one entry a validator in the second half.
func sawtooth(samples []float64) (string, bool) {
	const header, entry, validators, spare = 84, 82, 120, 4096
	peak, trough := slices.Max(samples), slices.Min(samples[len(samples)/2:])
	return fmt.Sprintf("at most %.0f, and late in the run down to %.0f", peak, trough),
		peak <= header+entry*(2*validators+spare) && trough <= header+entry*validators
}

func TestALeakIsNotFlat(t *testing.T) {
	for metric, c := range map[string]struct {
		period      int
		tooth, leak float64 // what each slot adds
	}{
		"process_resident_memory_bytes": {128, 1000, 4096},
		"go_memstats_heap_alloc_bytes":  {128, 1000, 1024},
		"go_goroutines":                 {1, 0, 0.01},
		"process_open_fds":              {1, 0, 0.01},
		"splitkey_store_bytes":          {750, 450, 10},
	} {
		var steady, leaking []float64
		for slot := range 2048 {
			tooth := c.tooth * float64(slot%c.period)
			steady, leaking = append(steady, tooth), append(leaking, tooth+c.leak*float64(slot))
		}
		if how, flat := judges[metric](steady); !flat {
			t.Errorf("%s: %s is flat", metric, how)
		}
		if how, flat := judges[metric](leaking); flat {
			t.Errorf("%s: %s is not flat", metric, how)
		}
	}
}

func TestEnduranceOf2000Slots(t *testing.T) {
	tier.Also(t, "endurance", "-endurance=$RUNS")
	const watched = 6 // the operators that the scenario never restarts
	r := startLong(t, "endurance")
	r.await("cluster.json")
	clock, samples, table := r.cluster(), map[string][]float64{}, "slot,operator,metric,value\n"
	name := func(id uint32, metric string) string { return fmt.Sprintf("%d,%s", id, metric) }
	watchedMetrics := slices.Sorted(maps.Keys(judges))
	var rows strings.Builder
	for slot := range clock.Slots {
		time.Sleep(time.Until(time.UnixMilli(clock.StartMS(clock.FirstSlot) + int64(slot)*clock.SlotMS + clock.SlotMS*9/10)))
		for id := uint32(1); id <= watched; id++ {
			metrics := r.scrape(id, time.Duration(clock.SlotMS)*time.Millisecond/4)
			for _, metric := range watchedMetrics {
				if value, found := metrics[metric]; found {
					samples[name(id, metric)] = append(samples[name(id, metric)], value)
					fmt.Fprintf(&rows, "%d,%s,%.0f\n", slot, name(id, metric), value)
				}
			}
		}
		if slot%128 == 0 {
			t.Logf("slot %d of %d", slot, clock.Slots)
		}
	}
	r.must(os.WriteFile(filepath.Join(r.dir, "samples.csv"), []byte(table+rows.String()), 0o644))

	for _, metric := range watchedMetrics {
		for id := uint32(1); id <= watched; id++ {
			series := samples[name(id, metric)]
			if len(series) < clock.Slots*3/4 {
				t.Errorf("operator %s: only %d samples", name(id, metric), len(series))
			} else if how, flat := judges[metric](series); flat {
				t.Logf("operator %s: %s", name(id, metric), how)
			} else {
				t.Errorf("operator %s: GROWS: %s", name(id, metric), how)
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
func (r *run) scrape(id uint32, timeout time.Duration) map[string]float64 {
	client := http.Client{Timeout: timeout}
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
