package poolcli

import (
	"fmt"
	"math"
	"testing"
	"time"

	"github.com/splitkey/splitkey/internal/keys/ceremony"
	"github.com/splitkey/splitkey/internal/keys/mandate"
	"github.com/splitkey/splitkey/internal/lab/tier"
	"github.com/splitkey/splitkey/internal/node/operator"
)

// One member caps its ceremonies while it runs. The key has a batch for each party.
func TestAPlanPredictsTheHoursOfACappedCeremony(t *testing.T) {
	tier.Slow(t)
	withTableIn(t, "gloas_epoch: 0, heze_epoch: 0, izar_epoch: 40, izar_cap_eth: 8192", func(t *table) {
		t.Operator(3).Configure(func(c *operator.Config) { c.CeremonyMbit = 20 })
		must(t.Operator(3).Reload())
		plan := t.run("izar plan", false)
		hours, _ := plan.document.(map[string]any)["hours"].(float64)
		began := time.Now()
		t.expect(row{line: fmt.Sprint("izar create --planned --width 1 GUARDIAN --leaves ", ceremony.DeepLeaves)}, "")
		took := time.Since(began).Hours() * mandate.UsualLeaves / ceremony.DeepLeaves
		if t.T.Logf("%.1f hours were predicted, and it would take %.1f", hours, took); math.Abs(hours/took-1) > 0.25 || took < 30 {
			t.T.Error(plan.text)
		}
	})
}
