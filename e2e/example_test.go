package e2e

import "testing"

// poolsLife is the example that users get, by its path from testdata/scripts.
const poolsLife = "../../../deploy/examples/pool-life.sh"

func TestScriptAPoolLivesByJSONAndTheAPIAlone(t *testing.T) {
	s := awaitScript(t, poolsLife, "curl", "jq")
	s.run()
}
