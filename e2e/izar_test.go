package e2e

import (
	"strings"
	"testing"
)

func TestAPoolMakesItsKeysRegistersConsolidatesAndCrossesToIzar(t *testing.T) {
	t.Parallel()
	const path = "../scenarios/izar-short.yaml"
	r := start(t, path, "--keys", "dkg")
	report := r.held()
	hadTeeth(r, path, report)
	izar := report.Izar
	if izar.Keys != 4 || izar.StakedGwei != 24*32e9 || min(izar.Attestations.LandedEligible, izar.Proposals.LandedEligible) == 0 ||
		!strings.Contains(r.output.String(), "20 validators would be consolidated into a validator of the pool") {
		t.Errorf("the pool did not cross as planned:\n%s", &r.output)
	}
}

func TestScriptAWithdrawalAddressSendsWhatThePoolWrites(t *testing.T) {
	s := awaitScript(t, "requests-and-izar.sh")
	s.run()
}
