package report

import (
	"fmt"
	"maps"
	"math"
	"slices"

	"github.com/splitkey/splitkey/internal/lab/audit"
	"github.com/splitkey/splitkey/internal/lab/scenario"
)

// The most that a chart is cut into.
const (
	mostColumns = 128
	laneCells   = 320
	mostBins    = 80
)

// box is a rectangle of a chart, in percent from its top left corner.
type box struct {
	X, Y, Width, Height float64
	Class, Title        string
}

// bar returns a box that stands on the chart's horizontal axis, in the i-th of n columns.
func bar(i, n int, value, top float64, class, title string) box {
	width, height := 100/float64(n), 100*value/top
	return box{(float64(i) + 0.08) * width, 100 - height, 0.84 * width, height, class, title}
}

// tick is a label on an axis, at a percentage of its length.
type tick struct {
	At    float64
	Label string
}

// Down is where the tick lies on an upright axis.
func (t tick) Down() float64 { return 100 - t.At }

// roundStep returns the least of 1, 2, 5, 10, 20 and so on that covers most in so many steps.
func roundStep(most, steps int64) int64 {
	for power := int64(1); ; power *= 10 {
		for _, step := range []int64{power, 2 * power, 5 * power} {
			if step*steps >= most {
				return step
			}
		}
	}
}

// axis returns a round number above most, and the ticks up to it.
func axis(most int64) (top float64, ticks []tick) {
	step := roundStep(most+1, 5)
	end := (most/step + 1) * step
	for at := int64(0); at <= end; at += step {
		ticks = append(ticks, tick{100 * float64(at) / float64(end), count(at)})
	}
	return float64(end), ticks
}

// course is the run over time: latency above, and lanes of misses and faults below.
type course struct {
	SlotsAColumn   int
	Bars           []box
	Latency, Slots []tick
	Lanes          []lane
}

type lane struct {
	Name, Peak string
	Boxes      []box
}

// column sums up one slot, or a few.
type column struct {
	name            string
	waits           []int64 // of the eligible duties that landed
	missed, excused int
}

func newCourse(result *audit.Result) course {
	slots := result.Cluster.Slots
	c := course{SlotsAColumn: (slots + mostColumns - 1) / mostColumns}
	columns, slowest := make([]column, (slots+c.SlotsAColumn-1)/c.SlotsAColumn), int64(0)
	for _, o := range result.Outcomes {
		switch col := &columns[int(o.Slot-result.Cluster.FirstSlot)/c.SlotsAColumn]; {
		case o.Miss != nil && o.Eligible:
			col.missed++
		case o.Miss != nil:
			col.excused++
		case o.Eligible:
			col.waits, slowest = append(col.waits, o.LatencyMS), max(slowest, o.LatencyMS)
		}
	}
	top, ticks := axis(slowest)
	c.Latency = ticks
	for i := range columns {
		col := &columns[i]
		if col.name = fmt.Sprint("Slot ", i); c.SlotsAColumn > 1 {
			col.name = fmt.Sprintf("Slots %d to %d", i*c.SlotsAColumn, min((i+1)*c.SlotsAColumn, slots)-1)
		}
		c.Bars = append(c.Bars, col.bars(i, len(columns), top)...)
	}

	drawn := len(columns) * c.SlotsAColumn // the last column may be short of slots
	for at, step := 0, int(roundStep(int64(slots), 8)); at < slots; at += step {
		c.Slots = append(c.Slots, tick{100 * (float64(at) + 0.5) / float64(drawn), count(at)})
	}
	c.Lanes = slices.Concat(
		missLane("missed", "bad", columns, func(col column) int { return col.missed }),
		missLane("excused", "warn", columns, func(col column) int { return col.excused }),
		faultLanes(result.Faults, result.Cluster.StartMS(result.Cluster.FirstSlot), int64(drawn)*result.Cluster.SlotMS),
	)
	return c
}

func (col column) bars(i, n int, top float64) []box {
	if len(col.waits) == 0 {
		return nil
	}
	slices.Sort(col.waits)
	rank := func(percent int) int64 { return col.waits[(percent*len(col.waits)+99)/100-1] }
	title := fmt.Sprintf("%s: %s landed, p50 %d ms, p99 %d ms, slowest %d ms", col.name, count(len(col.waits)), rank(50), rank(99), rank(100))
	return []box{
		bar(i, n, float64(rank(100)), top, "idle", title), bar(i, n, float64(rank(99)), top, "pale", title), bar(i, n, float64(rank(50)), top, "data", title),
	}
}

// laneHeight keeps the least count in sight beside the greatest.
func laneHeight(n, peak int) float64 { return 20 + 80*float64(n)/float64(peak) }

// missLane returns one lane, or none if there is nothing to show.
func missLane(name, class string, columns []column, misses func(column) int) []lane {
	peak, l := 0, lane{Name: name}
	for _, col := range columns {
		peak = max(peak, misses(col))
	}
	if peak == 0 {
		return nil
	}
	for i, col := range columns {
		if n := misses(col); n > 0 {
			l.Boxes = append(l.Boxes, bar(i, len(columns), laneHeight(n, peak), 100, class, fmt.Sprintf("%s: %s %s", col.name, count(n), name)))
		}
	}
	l.Peak = count(peak)
	return []lane{l}
}

// faultLanes returns a lane for each kind of fault, as high as the number of operators that have it.
func faultLanes(faults scenario.Faults, startMS, lengthMS int64) (lanes []lane) {
	cell := func(ms int64) float64 { return min(max(float64(ms-startMS)*laneCells/float64(lengthMS), 0), laneCells) }
	touched := map[scenario.Action][]map[uint32]bool{}
	for _, f := range faults {
		if touched[f.Do] == nil {
			touched[f.Do] = make([]map[uint32]bool, laneCells)
		}
		first := int(cell(f.FromMS))
		for i := first; i < min(max(int(math.Ceil(cell(f.ToMS))), first+1), laneCells); i++ {
			if touched[f.Do][i] == nil {
				touched[f.Do][i] = map[uint32]bool{}
			}
			touched[f.Do][i][f.Operator] = true
		}
	}
	for _, do := range slices.Sorted(maps.Keys(touched)) {
		lanes = append(lanes, faultLane(do, touched[do]))
	}
	return lanes
}

func faultLane(do scenario.Action, cells []map[uint32]bool) lane {
	peak := 0
	for _, operators := range cells {
		peak = max(peak, len(operators))
	}
	l := lane{Name: string(do), Peak: count(peak)}
	for from, to := 0, 0; from < len(cells); from = to {
		n := len(cells[from])
		for to < len(cells) && len(cells[to]) == n {
			to++
		}
		if n == 0 {
			continue
		}
		title := fmt.Sprintf("%s: %s operators", do, count(n))
		if cells[from][0] {
			title, l.Peak = fmt.Sprintf("%s: the whole chain", do), "chain"
		} else if ids := slices.Sorted(maps.Keys(cells[from])); n <= 6 && maps.Equal(cells[from], cells[to-1]) {
			title = fmt.Sprintf("%s: operators %v", do, ids)
		}
		height := laneHeight(n, peak)
		l.Boxes = append(l.Boxes, box{100 * float64(from) / laneCells, 100 - height, 100 * float64(to-from) / laneCells, height, "fault", title})
	}
	return l
}

// spread is the histogram of the eligible duties that landed.
type spread struct {
	Bars            []box
	Duties, Latency []tick
}

func newSpread(result *audit.Result) (s spread) {
	landed := func(o audit.Outcome) bool { return o.Eligible && o.Miss == nil }
	var slowest int64
	for _, o := range result.Outcomes {
		if landed(o) {
			slowest = max(slowest, o.LatencyMS)
		}
	}
	end, ticks := axis(slowest)
	width := roundStep(int64(end), mostBins) // a tenth of the axis's step at most, or 1, and so divides end
	all := make([]int64, int64(end)/width)
	stressed := make([]int64, len(all))
	for _, o := range result.Outcomes {
		if landed(o) {
			all[o.LatencyMS/width]++
			if o.Stressed {
				stressed[o.LatencyMS/width]++
			}
		}
	}
	top, heights := axis(slices.Max(all))
	s.Latency, s.Duties = ticks, heights
	for i, n := range all {
		from := int64(i) * width
		title := fmt.Sprintf("%d to %d ms: %s duties, %s of them stressed", from, from+width-1, count(n), count(stressed[i]))
		// A lone duty in the tail must still show.
		if n > 0 {
			s.Bars = append(s.Bars, bar(i, len(all), max(float64(n), top/100), top, "pale", title))
		}
		if stressed[i] > 0 {
			s.Bars = append(s.Bars, bar(i, len(all), max(float64(stressed[i]), top/100), top, "data", title))
		}
	}
	return s
}
