package poolcli

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/splitkey/splitkey/cmd/internal/cli"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/keys/izarkey"
	"github.com/splitkey/splitkey/internal/lab/audit"
	"github.com/splitkey/splitkey/internal/lab/ledger"
	"github.com/splitkey/splitkey/internal/lab/tier"
	"github.com/splitkey/splitkey/internal/lab/virtual"
)

// beforeIzar runs a test on a pool of two validators, and ends before the fork.
func beforeIzar(t *testing.T, hezeEpoch int, test func(*table)) {
	tier.Slow(t)
	t.Parallel()
	options := virtual.Options{
		Scenario: fmt.Sprintf("{validators: 2, operators: 5, slots: %d, slots_per_epoch: %d, proposal_share: 0, gloas_epoch: 0, "+
			"heze_epoch: %d, izar_epoch: 400, izar_cap_eth: 8192}",
			slotsWithDuties, slotsPerEpoch, hezeEpoch),
		Committee: []uint32{1, 2, 3, 4}, Allow: []audit.Rule{audit.Liveness},
	}
	virtual.Run(t, options, func(n *virtual.Network) { test(newTable(n)) })
}

func TestNoFolderExitsAQueuedTargetOfOutsideSourcesButOnAnExplicitWord(t *testing.T) {
	beforeIzar(t, 300, func(t *table) {
		var address duty.Address
		must(0, address.UnmarshalText([]byte(t.expand("ADDRESS"))))
		t.depositOutside(2, address, "theirs.json", "[%s]", `"%v"`)
		t.expect(row{line: "withdrawal-address ADDRESS GUARDIAN"}, "")
		t.runEpochs(3)
		t.expect(row{line: "plan --validators 1 --withdrawal-address ADDRESS --committee OP1,OP2,OP3,OP5"}, "")
		t.expect(row{line: "create GUARDIAN"}, "")
		t.depositNewest()
		t.runEpochs(3)
		t.expect(row{line: "exit --all --save-each TMP/exits GUARDIAN"}, "")
		t.expect(row{line: "izar create --planned --leaves 1024 --width 1 --outside TMP/theirs.json GUARDIAN"}, "")
		t.send("izar register", 5)
		t.runEpochs(1)
		for _, name := range []string{izarkey.Dir, "outside.csv", "requests"} { // as in a second folder
			must(0, os.RemoveAll(filepath.Join(t.Pool.Dir, name)))
		}
		t.expect(row{line: "exit NEWKEY --yes GUARDIAN", code: cli.Failed}, "would be exited instead")
		t.expect(row{line: "request exit NEWKEY", code: cli.Failed}, "would be exited instead")
		t.expect(row{line: "broadcast TMP/exits --yes", code: cli.Incomplete, want: []string{"exits.0.state=refused", "exits.1.state=sent", "exits.#=3"}},
			"would be exited instead")
		t.setFault(ledger.Fault{Down: true})
		t.expect(row{line: "exit NEWKEY --yes GUARDIAN", code: cli.Behind}, "cannot tell whether other stake counts on it")
		t.expect(row{line: "exit NEWKEY --yes --regardless GUARDIAN", want: []string{"exits.0.state=sent"}}, "")
	})
}

func TestAValidatorThatAnotherFolderHasFundedIsNoTarget(t *testing.T) {
	beforeIzar(t, 0, func(t *table) {
		t.expect(row{line: "delegate --validators 5 GUARDIAN"}, "")
		t.expect(row{line: "plan --validators 1 --compounding --committee OP1,OP2,OP3,OP5"}, "")
		t.expect(row{line: "create"}, "")
		t.depositNewest()
		t.runEpochs(3)
		t.expect(row{line: "izar plan --cap 32", want: []string{"targets.#=3"}}, "")
		t.expect(row{line: "top-up NEWKEY --amount 2017 GUARDIAN", code: cli.Failed}, "2048 ETH at most")
		t.expect(row{line: "top-up KEY1 NEWKEY --amount 2 GUARDIAN"}, "")
		t.expect(row{line: "top-up KEY2 NEWKEY --amount 2 GUARDIAN", code: cli.Conflict}, "already")
		must(0, os.RemoveAll(filepath.Join(t.Pool.Dir, "deposits"))) // as if a copy had written them
		t.expect(row{line: "izar plan --cap 32", code: cli.Failed, want: []string{"targets.#=2"}}, "a delegated key has ordered")
		t.expect(row{line: "izar create --all GUARDIAN", code: cli.Failed}, "may be a thief's")
		t.expect(row{line: "request consolidate KEY1 --into NEWKEY", code: cli.Failed}, "may be a thief's")
	})
}
