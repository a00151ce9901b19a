package e2e

import (
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"
)

// A series that a query asks for: a metric's name, and perhaps the value of a label that the metric itself has.
var seriesPattern = regexp.MustCompile(`\b((?:splitkey|process|go)_\w+)(?:\{((?:outcome|conduct|phase|problem|warning)="\w+")\})?`)

func deployFile(name string) string {
	text, err := os.ReadFile(filepath.Join("../deploy", name))
	check(err)
	return string(text)
}

func TestAHealthyOperatorIsQuietAndServesWhatAlertsAndDashboardAskFor(t *testing.T) {
	t.Parallel()
	r := committee(t, "validators: 4\nslots: 4\n", "--no-partials", "--keys", "dkg")
	r.await("cluster.json")
	clock := r.cluster()
	time.Sleep(time.Until(time.UnixMilli(clock.StartMS(clock.FirstSlot))))
	atStart := r.log(1)
	time.Sleep(time.Until(time.UnixMilli(clock.StartMS(clock.FirstSlot + 3))))
	served := fmt.Sprint(r.scrape(1, 10*time.Second))
	if log := r.log(1); log != atStart || strings.Contains(log, "refused a caller") {
		t.Errorf("want no complaint of the DKG, and no line after %d bytes:\n%s", len(atStart), log)
	}
	r.held()
	for _, file := range []string{"alerts.yaml", "alerts-committees.yaml", "dashboard.json"} {
		for _, series := range seriesPattern.FindAllStringSubmatch(deployFile(file), -1) {
			want := `[\[ ]` + series[1] + `[:{]`
			if series[2] != "" {
				want += `[^}]*` + series[2]
			}
			if !regexp.MustCompile(want).MatchString(served) {
				t.Errorf("%s asks for %s, which no operator serves", file, series[0])
			}
		}
	}
}

func TestAlertsFireAndDashboardQueriesParse(t *testing.T) {
	t.Parallel()
	if _, err := exec.LookPath("promtool"); err != nil {
		t.Skip("skipped: install promtool to run this test")
	}
	var rules strings.Builder
	rules.WriteString("groups:\n")
	for _, file := range []string{"dashboard.json", "dashboard-pool.json"} {
		var dashboard struct {
			Panels []struct{ Targets []struct{ Expr string } }
		}
		if err := json.Unmarshal([]byte(deployFile(file)), &dashboard); err != nil || len(dashboard.Panels) == 0 {
			t.Fatal(file, "has no panels", err)
		}
		fmt.Fprintf(&rules, "- name: %s\n  rules:\n", file)
		for _, panel := range dashboard.Panels {
			for _, target := range panel.Targets {
				fmt.Fprintf(&rules, "  - {record: query%d, expr: %q}\n", rules.Len(), target.Expr)
			}
		}
	}
	queries := filepath.Join(t.TempDir(), "queries.yaml")
	check(os.WriteFile(queries, []byte(rules.String()), 0o600))
	for _, args := range [][]string{{"check", "rules", queries}, {"test", "rules", "../deploy/alerts_test.yaml"}} {
		if output, err := exec.CommandContext(t.Context(), "promtool", args...).CombinedOutput(); err != nil {
			t.Errorf("promtool %v: %v\n%s", args, err, output)
		}
	}
}
