package virtual_test

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/splitkey/splitkey/internal/keys/izarkey"
	"github.com/splitkey/splitkey/internal/lab/virtual"
	"github.com/splitkey/splitkey/internal/pool/izarkeys"
	"github.com/splitkey/splitkey/internal/pool/watch"
)

func TestALostIzarKeyHoldsUpNoMove(t *testing.T) {
	t.Parallel()
	for name, lose := range map[string]func(*virtual.Network){
		"every table": func(n *virtual.Network) {
			must(0, os.Remove(must(filepath.Glob(filepath.Join(n.Pool.Dir, izarkey.Dir, "*.table")))[0]))
			for _, o := range n.Operators(1, 2, 3, 4) {
				must(0, os.Remove(tablesOf(o)[0]))
			}
		},
		"two that stay":          func(n *virtual.Network) { loseIzarKeys(n, 1, 2) },
		"the leaver and another": func(n *virtual.Network) { loseIzarKeys(n, 3, 4) },
		"all but one":            func(n *virtual.Network) { loseIzarKeys(n, 2, 3, 4) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			const scenario = "{operators: 5, validators: 1, slots: 72, slots_per_epoch: 4, gloas_epoch: 0, heze_epoch: 0, proposal_share: 0}"
			virtual.Run(t, virtual.Options{Scenario: scenario, Committee: firstFour, Allow: mayMissDuties}, func(n *virtual.Network) {
				n.RunTo(1)
				n.Pool.Do(makeIzarKeys(32, time.Minute, n.Pool.Keys()...))
				lose(n)
				runEpochs(n, 2)
				n.Pool.Do(replaceFourWithFive)
				n.Pool.Do(refreshAll)
			})
		})
	}
}

// The key was never registered, so the fork exits its validator.
func TestTheLostIzarKeyOfAnExitedValidatorTroublesNobody(t *testing.T) {
	t.Parallel()
	virtual.Run(t, beforeIzar(8, 72), func(n *virtual.Network) {
		n.RunTo(1)
		n.Pool.Do(makeIzarKeys(32, time.Minute, n.Pool.Keys()...))
		for _, o := range n.Operators() {
			must(0, os.Remove(tablesOf(o)[0]))
		}
		n.RunTo(31)
		expectIzarConcern(n, 1, "izar_key_lacking")
		n.RunTo(68)
		if troubles := n.Operator(1).Status().IzarKeys; len(troubles) > 0 {
			n.T.Errorf("after the exit, the status has %+v", troubles)
		}
	})
}

func TestTheLostIzarKeyOfASourceTroublesNobodyAsTheForkNears(t *testing.T) {
	t.Parallel()
	virtual.Run(t, threeBeforeIzar(24, 84), func(n *virtual.Network) {
		n.RunTo(1)
		c := &crossingPool{Network: n, capEther: 96, keys: n.Pool.Keys()}
		c.prepare()
		lost := must(izarkeys.Load(n.Pool.Dir))[0]
		must(0, os.Remove(lost.TablePath(n.Pool.Dir)))
		for _, o := range n.Operators() {
			must(0, os.Remove(lost.TablePath(o.Dir)))
		}
		runEpochs(n, 1)
		if finding, _ := poolsFinding(n, "izar_key_lost"); finding.Validators != 3 {
			n.T.Errorf("a lost target with two sources gives %+v", finding)
		}
		expectPoolsCases(n, "izar_unread", 0)

		c.prepare()
		n.RunTo(58)
		expectIzarConcern(n, 1, "izar_key_lacking")
		n.RunTo(78)
		if status := poolStatus(n); status.Verdict != watch.VerdictWell {
			n.T.Errorf("with another target, the findings are %+v", status.Findings)
		}
		if advice := must(n.Operator(1).Monitor().CanStop(n.T.Context(), time.Second)); !advice.CanStop {
			n.T.Errorf("%+v", advice)
		}
	})
}
