package e2e

import (
	"os"
	"os/exec"
	"path/filepath"
	"testing"
)

// This is `make rebalance` on a small scenario. The script has the checks.
func TestAPoolInThreeRegionsIsRebalancedAfterOperatorsJoin(t *testing.T) {
	t.Parallel()
	const scenario = "../scenarios/rebalance-small.yaml"
	if _, err := exec.LookPath("jq"); err != nil {
		t.Skip("it needs jq")
	}
	takeTurnToPlay(t, scenario)
	script := exec.Command("../bench/rebalance.sh", "run", scenario, filepath.Join(t.TempDir(), "record"))
	script.Env = append(os.Environ(), "BIN="+bin)
	output, err := script.CombinedOutput()
	t.Logf("%s", output)
	if err != nil {
		t.Fatal(err)
	}
}
