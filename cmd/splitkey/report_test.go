package main

import (
	"encoding/json"
	"fmt"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/splitkey/splitkey/internal/lab/chain"
	"github.com/splitkey/splitkey/internal/lab/tier"
	"github.com/splitkey/splitkey/internal/pool/accounts"
)

func TestAReportCatchesUpAndWritesPayoutsOnce(t *testing.T) {
	tier.RealTime(t)
	s := newShell(t)
	s.runOperators("a", "b", "c", "d")
	s.formPool("p", "a", "b", "c", "d")
	s.ok("pool plan --dir p --validators 2 --customer =Acme", "")
	s.ok("pool create --dir p"+guardianOf("p"), "Made 2 validators")
	const report = "pool report --dir p"
	s.ok(report+" --json", `"rows":[]`)

	var deposits []chain.Deposit
	s.must(json.Unmarshal([]byte(s.read("p/deposits/1/deposit_data.json")), &deposits))
	_, err := chain.NewClient(strings.TrimPrefix(s.beacon, "http://")).Deposit(t.Context(), deposits)
	s.must(err)
	var r accounts.Report
	for limit := time.Now().Add(time.Minute); len(r.Rows) == 0 && time.Now().Before(limit); time.Sleep(200 * time.Millisecond) {
		said := s.run(report+" --json", `"gaps":[]`, false)
		s.must(json.NewDecoder(strings.NewReader(said[max(0, strings.Index(said, "{")):])).Decode(&r))
	}
	span := fmt.Sprintf("%s --from 2020-01-01 --to %d", report, r.To)
	s.ok(span, fmt.Sprintf("\n'=Acme,0,%d,0,%d,", r.To, 2*r.Len()))

	const payouts = " --payouts out.csv --pool-fee 5% --operator-fee 2.5"
	s.refuses(report, []mistake{
		{"--from=", "it is empty"},
		{"--to=", "it is empty"},
		{"--accounts=", "it is empty"},
		{"--payouts=", "it is empty"},
		{"--by week", "operator, validator or customer"},
		{"--from 31.01.2027", "a date like 2027-01-31"},
		{"--from 9 --to 8", "ends before"},
		{"--from 999999", "final only up to"},
		{"--to 2020-01-01", "the chain began"},
		{"--payouts out.csv --pool-fee 5", "go together"},
		{"--payouts out.csv --pool-fee 2,5 --operator-fee 0", "with a point"},
		{"--payouts out.csv --pool-fee 60 --operator-fee 60", "100 percent"},
		{"--to 999999" + payouts, "No payouts were written"},
		{"--to 999999 --json", `"code":"gaps"`},
	})
	if _, err := os.Stat("out.csv"); err == nil {
		t.Error("a refused command has written payouts")
	}
	s.ok(span+payouts, "")
	written := s.read("out.csv")
	s.ok(span+payouts+" --json", `"operator_fee_bps":250`)
	s.fails(span+strings.Replace(payouts, "5%", "6", 1), "exists, and differs")
	if s.read("out.csv") != written || strings.Count(written, "\noperator,") != 4 || !strings.Contains(written, "\ncustomer,,'=Acme,") {
		t.Errorf("the payouts were\n%s\nand are\n%s", written, s.read("out.csv"))
	}
}
