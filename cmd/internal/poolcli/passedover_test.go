package poolcli

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/splitkey/splitkey/cmd/internal/cli"
	"github.com/splitkey/splitkey/internal/eth/wallet"
	"github.com/splitkey/splitkey/internal/lab/tier"
)

// An order is interrupted, and gas gets too dear for it. Another command follows, and gas then gets cheap again.
func TestAnOrderThatBlocksPassedOverDoesNotLandAfterTheNextCommand(t *testing.T) {
	tier.Slow(t)
	for name, c := range map[string]struct {
		first        string
		next         row
		words        string
		laterRecords int
	}{
		"a revocation": {first: "delegate --exits 5000 GUARDIAN", next: row{line: "revoke --all GUARDIAN"}, words: "is cancelled"},
		"a correction": {first: "bar OP1 GUARDIAN", next: row{line: "bar OP1 --lift GUARDIAN"}, words: "is cancelled"},
		"an export":    {first: "bar OP1 GUARDIAN", next: row{line: "bar OP1 --transactions TMP/calls.json GUARDIAN", code: cli.Exported}, words: "is cancelled"},
		"a listing":    {first: "bar OP1 GUARDIAN", next: row{line: "policy"}, laterRecords: 1},
	} {
		t.Run(name, func(t *testing.T) {
			withTable(t, func(t *table) {
				paid, records := t.spent()
				t.run(c.first, true)
				t.Ledger.SetBaseFee(5 * wallet.Gwei)
				t.expect(c.next, c.words)
				t.Ledger.SetBaseFee(wallet.Gwei)
				t.RunFor(3 * t.Chain.SlotLength)
				if nowPaid, nowRecords := t.spent(); nowPaid != paid+1 || nowRecords != records+c.laterRecords {
					t.T.Errorf("%d transactions have added %d records; want 1 and %d", nowPaid-paid, nowRecords-records, c.laterRecords)
				}
			})
		})
	}
}

func TestACommandFailsIfItCannotCancelAnEarlierOrder(t *testing.T) {
	withTable(t, func(t *table) {
		t.run("delegate --exits 5000 GUARDIAN", true)
		t.Ledger.SetBaseFee(wallet.DefaultMaxGasPrice)
		t.expect(row{line: "revoke --all GUARDIAN", code: cli.Failed}, "MAY STILL LAND")
	})
}

func TestACommandThatSendsNothingNeedsNoPayer(t *testing.T) {
	withTable(t, func(t *table) {
		must(0, os.WriteFile(filepath.Join(t.Pool.Dir, "payer.vault"), []byte("damaged"), 0o600))
		t.expect(row{line: "plan --validators 1 --committee OP1,OP2,OP3,OP4", want: []string{"unread.#=1"}}, "without the payer's key")
	})
}
