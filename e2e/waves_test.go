package e2e

import (
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"testing"
)

// This is `make upgrade` on the smallest pool that has colours. The script has the checks.
func TestAPoolUpgradesInFourWavesAndMissesNoDuty(t *testing.T) {
	t.Parallel()
	if _, err := exec.LookPath("jq"); err != nil || runtime.GOOS != "linux" {
		t.Skip("it needs jq, and Linux")
	}
	takeTurnToPlay(t, "../scenarios/rebalance-small.yaml") // which has as much work
	script := exec.Command("../bench/upgrade.sh", filepath.Join(t.TempDir(), "upgrade"), "16", "24")
	script.Env = append(os.Environ(), "BIN="+bin, "SLOT_MS=2000", "SLOTS_PER_EPOCH=6", "EPOCHS=11")
	output, err := script.CombinedOutput()
	t.Logf("%s", output)
	if err != nil {
		t.Fatal(err)
	}
}
