// Package report draws the audit of a run as one HTML file, which has no script and loads nothing.
// Its size does not grow with the run's: slots, faults and latencies are all put into a fixed number of buckets.
package report

import (
	"bytes"
	_ "embed"
	"fmt"
	"html/template"
	"math"
	"os"
	"path/filepath"
	"strconv"
	"time"

	"github.com/splitkey/splitkey/internal/base/web"
	"github.com/splitkey/splitkey/internal/lab/audit"
)

// File is the report's name in a record's folder.
const File = "report.html"

var (
	//go:embed report.html
	source string
	//go:embed report.css
	style string

	layout = template.Must(template.New(File).Funcs(template.FuncMap{
		"count": count, "share": share, "wait": wait,
		"percent": func(x float64) string { return fmt.Sprintf("%.2f%%", 100*x) },
		"rounded": func(x float64) int { return int(math.Round(x)) },
		"list":    func(items ...any) []any { return items },
	}).Parse(source))
)

// view is what the template is given.
type view struct {
	*audit.Result
	Style        template.CSS
	Began        string
	ScenarioText string
	Promises     []promise
	Course       course
	Spread       spread
	Causes       []cause
	OwnReasons   []ownReason
}

// Save writes the report into a record's folder.
func Save(dir string, result *audit.Result) error {
	scenario, err := result.Scenario.Marshal()
	if err != nil {
		return err
	}
	var text bytes.Buffer
	err = layout.Execute(&text, view{
		Result: result, Style: template.CSS(web.Style + style), ScenarioText: string(scenario),
		Began:    time.UnixMilli(result.Cluster.StartMS(result.Cluster.FirstSlot)).UTC().Format("2 January 2006, 15:04 UTC"),
		Promises: promises(result), Course: newCourse(result), Spread: newSpread(result),
		Causes: causes(result.Outcomes), OwnReasons: ownReasons(result.Report.OwnReasons),
	})
	if err != nil {
		return fmt.Errorf("%s: %w", File, err)
	}
	return os.WriteFile(filepath.Join(dir, File), text.Bytes(), 0o644)
}

// count groups the digits of a number that is not negative.
func count(n any) string {
	digits := fmt.Sprint(n)
	for i := len(digits) - 3; i > 0; i -= 3 {
		digits = digits[:i] + "," + digits[i:]
	}
	return digits
}

// share rounds down, so that 100% means all.
func share(part, whole int) string {
	if whole == 0 {
		return "–"
	}
	return strconv.FormatFloat(float64(10000*part/whole)/100, 'f', -1, 64) + "%"
}

// wait words a percentile of so many duties.
func wait(ms *int64, duties int) string {
	switch {
	case duties == 0:
		return "–"
	case ms == nil:
		return "missed"
	}
	return count(*ms) + " ms"
}
