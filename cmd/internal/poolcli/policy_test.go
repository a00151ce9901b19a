package poolcli

import (
	"strings"
	"testing"
	"time"

	"github.com/splitkey/splitkey/internal/eth/duty"
)

// Members follow a policy only once it is final.
func TestAPolicyThatIsFinalLateNamesNoEpochThatItHasMissed(t *testing.T) {
	for fork, keys := range map[string]string{"fulu": "", "gloas": "gloas_epoch: 0"} {
		t.Run(fork, func(t *testing.T) {
			withTableIn(t, keys, func(t *table) {
				t.RunTo(slotsWithDuties)
				if timely := t.run("policy --graffiti timely GUARDIAN", false); timely.code != "" || strings.Contains(timely.text, "WARNING") {
					t.T.Errorf("with no stall it says:\n%s", timely.text)
				}
				t.Ledger.StallFinality(true)
				time.AfterFunc(10*slotsPerEpoch*t.Chain.SlotLength, func() { t.Ledger.StallFinality(false) })
				late := t.run("policy --fee-recipient ADDRESS GUARDIAN", false)
				if late.code != "" || !strings.Contains(late.text, "became final only in epoch") {
					t.T.Fatalf("after a stall it says:\n%s", late.text)
				}
				named := late.document.(map[string]any)["pool"].([]any)[0].(map[string]any)["from_epoch"].(float64)
				if soonest := t.Epoch() + map[string]duty.Epoch{"fulu": 1, "gloas": 2}[fork]; duty.Epoch(named) < soonest {
					t.T.Errorf("in epoch %d it names epoch %v", t.Epoch(), named)
				}
			})
		})
	}
}
