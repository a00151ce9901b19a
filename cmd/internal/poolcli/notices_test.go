package poolcli

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/splitkey/splitkey/cmd/internal/cli"
	"github.com/splitkey/splitkey/internal/eth/wallet"
	"github.com/splitkey/splitkey/internal/keys/poolstate"
	"github.com/splitkey/splitkey/internal/lab/tier"
)

const planOne = "plan --validators 1 --committee OP1,OP2,OP3,OP4"

// A notice is interrupted, and blocks pass it over, or the nodes forget it. Whatever command follows, the notice lands.
func TestAnInterruptedNoticeLandsWhateverCommandFollows(t *testing.T) {
	tier.Slow(t)
	notices := map[string]struct {
		before  []string
		line    string
		isThere func(before, after *poolstate.State) bool
	}{
		"a hot key": {nil, "hot-key GUARDIAN", func(before, after *poolstate.State) bool { return after.HotKey != before.HotKey }},
		"a revocation": {[]string{"delegate --exits 5 GUARDIAN"}, "revoke --all GUARDIAN",
			func(_, after *poolstate.State) bool { return len(after.Delegations) == 0 }},
		"a cancellation": {[]string{"delay 720h GUARDIAN", "delay 1h GUARDIAN"}, "cancel --all GUARDIAN",
			func(before, after *poolstate.State) bool { return len(before.Waiting) == 1 && len(after.Waiting) == 0 }},
	}
	for name, c := range map[string]struct {
		notice      string
		next        row
		isForgotten bool
	}{
		"a plan":            {notice: "a hot key", next: row{line: planOne}},
		"a forgetful node":  {notice: "a hot key", next: row{line: "resume"}, isForgotten: true},
		"another order":     {notice: "a revocation", next: row{line: "bar OP1 GUARDIAN"}},
		"an export":         {notice: "a revocation", next: row{line: "bar OP1 --transactions TMP/calls.json GUARDIAN", code: cli.Exported}},
		"an emptied payer":  {notice: "a revocation", next: row{line: "payer --send-to 0x1111111111111111111111111111111111111111 --yes"}},
		"a different order": {notice: "a cancellation", next: row{line: "bar OP1 GUARDIAN"}},
	} {
		t.Run(c.notice+" and "+name, func(t *testing.T) {
			withTable(t, func(t *table) {
				notice := notices[c.notice]
				for _, line := range notice.before {
					t.expect(row{line: line}, "")
				}
				before := t.Pool.Log()
				t.run(notice.line, true)
				t.Ledger.SetBaseFee(5 * wallet.Gwei)
				if c.isForgotten {
					t.Ledger.DropWaiting()
				}
				t.expect(c.next, "")
				t.Ledger.SetBaseFee(wallet.Gwei)
				t.RunFor(3 * t.Chain.SlotLength)
				if !notice.isThere(before, t.Pool.Log()) {
					t.T.Error("it has not landed")
				}
			})
		})
	}
}

func TestEachCommandSaysThatANoticeCannotLand(t *testing.T) {
	tier.Slow(t)
	withTable(t, func(t *table) {
		t.run("hot-key GUARDIAN", true)
		t.Ledger.SetBaseFee(wallet.DefaultMaxGasPrice)
		t.expect(row{line: planOne, code: cli.Failed}, "a new hot key, and THAT HAS NOT LANDED")
		t.expect(row{line: "delegations", want: []string{"unread.#=1"}}, "THAT HAS NOT LANDED")
		t.Ledger.SetBaseFee(wallet.Gwei)
		if got := t.run(planOne, false); got.code != "" || strings.Contains(got.text, "NOT LANDED") {
			t.T.Error(got.text)
		}
		must(0, os.WriteFile(filepath.Join(t.Pool.Dir, "notices.json"), []byte("damaged"), 0o600))
		t.expect(row{line: "resume", code: cli.Failed}, "MAY NOT HAVE LANDED")
	})
}

func TestANoticeThatCannotLandHoldsUpNoRequestToExit(t *testing.T) {
	tier.Slow(t)
	withTableIn(t, "gloas_epoch: 0, heze_epoch: 0, izar_epoch: 0", func(t *table) {
		t.RunTo(2 * slotsPerEpoch)
		t.run("hot-key GUARDIAN", true)
		t.Ledger.SetBaseFee(wallet.DefaultMaxGasPrice)
		t.expect(row{line: "request exit --all", want: []string{"transactions=2", "unread.#=1"}}, "THAT HAS NOT LANDED")
		t.Ledger.SetBaseFee(wallet.Gwei)
		t.RunFor(3 * t.Chain.SlotLength)
	})
}
