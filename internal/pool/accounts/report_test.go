package accounts_test

import (
	"bytes"
	"encoding/csv"
	"encoding/json"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/splitkey/splitkey/internal/base/csvtext"
	"github.com/splitkey/splitkey/internal/pool/accounts"
	"github.com/splitkey/splitkey/internal/pool/customers"
)

func TestPayoutsFollowTheFormulaAndAddUp(t *testing.T) {
	b := newBooks(t, 0, 40)
	for i := range b.Roll.Validators[:12] {
		b.Roll.Validators[i].Customers = []customers.Term{{Name: strings.Repeat("x", i)}} // one validator each, so some epochs are a loss
	}
	reports := []*accounts.Report{b.report(accounts.ByOperator, 0, 39)}
	for epoch := range b.Until {
		reports = append(reports, b.report(accounts.ByOperator, epoch, epoch))
	}
	losses := 0
	for _, r := range reports {
		for _, fees := range []accounts.Fees{{}, {Pool: 333, Operators: 777}, {Pool: 1, Operators: 9999}} {
			payouts, err := r.Payouts(fees)
			b.ok(err)
			sums := map[accounts.Role]int64{}
			var poolFees, operatorFees int64
			for _, p := range payouts.Rows {
				sums[p.Role] += p.Gwei
				poolFees, operatorFees = poolFees+p.PoolFee, operatorFees+p.OperatorFee
				gain := max(0, p.Consensus+p.Execution)
				if p.PoolFee != gain*int64(fees.Pool)/10_000 || p.OperatorFee != gain*int64(fees.Operators)/10_000 ||
					p.Gwei < 0 && p.Role != accounts.CustomerRole {
					t.Errorf("%v at %v: %+v", r.Span, fees, p)
				}
				if p.Gwei < 0 {
					losses++
				}
			}
			if sums[accounts.PoolRole] != poolFees || sums[accounts.OperatorRole] != operatorFees ||
				sums[accounts.CustomerRole]+poolFees+operatorFees != r.Total.Figures.Total() {
				t.Errorf("%v at %v: %v of %d", r.Span, fees, sums, r.Total.Figures.Total())
			}
		}
	}
	if losses == 0 {
		t.Error("no customer made a loss")
	}
	all, err := reports[0].Payouts(accounts.Fees{Operators: 10_000})
	b.ok(err)
	for _, p := range all.Rows {
		if p.Role == accounts.OperatorRole && p.Gwei != reports[0].Rows[p.OperatorID-1].Figures.Total() {
			t.Errorf("a fee of 100%% does not give an operator what it earned: %+v", p)
		}
	}
	if _, err := reports[0].Payouts(accounts.Fees{Pool: 5000, Operators: 5001}); err == nil {
		t.Error("fees of over 100% are taken")
	}
}

func TestRates(t *testing.T) {
	for text, want := range map[string]accounts.Rate{"0": 0, "5": 500, " 2.5 % ": 250, "0.07": 7, "010.500": 1050, "100": 10_000} {
		if got, err := accounts.ParseRate(text); got != want || err != nil {
			t.Errorf("%q gives %d, %v", text, got, err)
		}
	}
	for _, text := range []string{"", "-1", "2,5", "0.125", "100.01", "1e1", "five"} {
		if got, err := accounts.ParseRate(text); err == nil {
			t.Errorf("%q gives %d", text, got)
		}
	}
}

func TestEachEpochBelongsToTheDayOnWhichItBegins(t *testing.T) {
	chain := newBooks(t, 0, 1).Roll.Chain // genesis was on 2020-12-01 at 12:00:23
	for text, want := range map[string]string{
		"2020-12-01": "epochs 0 to 112", "2020-12-02": "epochs 113 to 337", " 2027-01-01 ": "epochs 499838 to 500062", "0100": "epoch 100",
	} {
		if got, err := accounts.ParseSpan(text, chain, false); got.String() != want || err != nil {
			t.Errorf("%q gives %v, %v", text, got, err)
		}
	}
	for _, text := range []string{"2020-11-30", "2027-02-30", "2027-01-01T00:00", "01/02/2027", "-1", "9999-12-31", "18446744073709551615"} {
		if got, err := accounts.ParseSpan(text, chain, false); err == nil {
			t.Errorf("%q gives %v", text, got)
		}
	}
	if got, err := accounts.ParseSpan("0001-01-01", chain, true); got.From != 0 || err != nil {
		t.Errorf("a start before genesis gives %v, %v", got, err)
	}
}

func TestJSONHasNoAmountAsANumberAndReadsBack(t *testing.T) {
	b := newBooks(t, 0, 8)
	r := b.report(accounts.ByValidator, 0, 7)
	payouts, err := r.Payouts(accounts.Fees{Pool: 1})
	b.ok(err)
	var read accounts.Report
	b.ok(json.Unmarshal([]byte(b.json(r)), &read))
	if found := regexp.MustCompile(`wei":[^"]|null`).FindString(b.json(r) + b.json(payouts)); found != "" || b.json(read) != b.json(r) {
		t.Errorf("found %q in %s", found, b.json(r))
	}
}

var hostileNames = []string{
	"=1+1", `=HYPERLINK("x","y")`, "+1", "-1", "@SUM(1)", "\t=1", " =1", "a,=1", "a\n=1", `a","=1`, "a;=1",
	"007", "1e5", "1/2", "2027-01-31", "12:30", "TRUE", "Mar 1", "5%", "$5", "'quoted", "Ümit",
}

// hostileCSVs returns each kind of file, with every name and graffiti one of hostileNames.
func hostileCSVs(b books) map[string][]byte {
	for i := range b.Roll.Validators {
		v := &b.Roll.Validators[i]
		v.Customers, v.Graffiti = []customers.Term{{Name: hostileNames[i%len(hostileNames)]}}, hostileNames[(i+1)%len(hostileNames)]
	}
	for id := range b.Roll.Operators {
		b.Roll.Operators[id] = hostileNames[id-1]
	}
	files := map[string][]byte{}
	for _, by := range accounts.Groupings {
		var text bytes.Buffer
		b.ok(b.report(by, 0, 1).WriteCSV(&text))
		files[string(by)] = text.Bytes()
	}
	payouts, err := b.report(accounts.ByCustomer, 0, 1).Payouts(accounts.Fees{Pool: 500, Operators: 500})
	b.ok(err)
	var text bytes.Buffer
	b.ok(payouts.WriteCSV(&text))
	files["payouts"] = text.Bytes()
	return files
}

var textColumn = regexp.MustCompile(`^(customer|graffiti|operator|name|pubkey|role|missed_by_cause)$`)

// cellsOf returns a file's texts, and counts its numbers.
func (b books) cellsOf(file []byte) (texts map[string]bool, numbers int) {
	rows, err := csv.NewReader(bytes.NewReader(file)).ReadAll()
	b.ok(err)
	texts = map[string]bool{}
	for _, row := range rows[1:] {
		for i, cell := range row {
			if textColumn.MatchString(rows[0][i]) {
				texts[cell] = true
			} else if cell != "" {
				numbers++
			}
		}
	}
	return texts, numbers
}

func TestNamesAreMarkedAsText(t *testing.T) {
	b := newBooks(t, 0, 2)
	for kind, file := range hostileCSVs(b) {
		texts, _ := b.cellsOf(file)
		for _, name := range hostileNames[:b.Operators] {
			if !texts[csvtext.Text(name)] {
				t.Errorf("%s lacks %q:\n%s", kind, name, file)
			}
		}
	}
}

func TestNamesStayTextInASpreadsheet(t *testing.T) {
	b := newBooks(t, 0, 2)
	if _, err := exec.LookPath("soffice"); err != nil {
		t.Skip("skipped: install LibreOffice Calc to run this test")
	}
	dir, files := t.TempDir(), hostileCSVs(b)
	files["unmarked"] = []byte("name\n=1+1\n007\nTRUE\n") // shows that the spreadsheet does convert
	// Commas, quotes and UTF-8; it detects dates and the like, and evaluates formulas.
	convert := exec.CommandContext(t.Context(), "soffice", "--headless", "-env:UserInstallation=file://"+dir,
		"--infilter=CSV:44,34,76,1,,1033,false,true,false,false,false,0,true", "--convert-to", "fods", "--outdir", dir)
	for kind, file := range files {
		b.ok(os.WriteFile(filepath.Join(dir, kind+".csv"), file, 0o600))
		convert.Args = append(convert.Args, filepath.Join(dir, kind+".csv"))
	}
	b.ok(convert.Run())
	for kind, file := range files {
		sheet, err := os.ReadFile(filepath.Join(dir, kind+".fods"))
		b.ok(err)
		_, want := b.cellsOf(file)
		got := 0
		for _, cell := range regexp.MustCompile(`<table:table-cell [^>]*office:value-type="[^s][^>]*>`).FindAll(sheet, -1) {
			repeats := 1
			if match := regexp.MustCompile(`columns-repeated="(\d+)"`).FindSubmatch(cell); match != nil {
				b.ok(json.Unmarshal(match[1], &repeats))
			}
			got += repeats
		}
		hasFormula := bytes.Contains(sheet, []byte("table:formula"))
		if isControl := kind == "unmarked"; hasFormula != isControl || (got != want) != isControl {
			t.Errorf("%s has %d numbers, and the spreadsheet has %d cells that are no text; a formula: %v", kind, want, got, hasFormula)
		}
	}
}
