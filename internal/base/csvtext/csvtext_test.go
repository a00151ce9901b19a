package csvtext

import (
	"regexp"
	"testing"

	"pgregory.net/rapid"
)

func TestCells(t *testing.T) {
	for _, text := range []string{"", "alice", "Ümit & Söhne", "0x1e5", "op1", "marble", "a; b"} {
		if got := Text(text); got != text {
			t.Errorf("%q became %q", text, got)
		}
	}
	for _, text := range []string{"=1+1", "+1", "-2", "@A1", " =1", "＝1", "007", "1e5", "2027-01-31", "TRUE", "Mar 1", "SEPT2", "$5", "'x", "#N/A"} {
		if got := Text(text); got != "'"+text {
			t.Errorf("%q became %q", text, got)
		}
	}
	for n, want := range map[int64]string{-5: "-5", 1e15 - 1: "999999999999999", 1e15: "'1000000000000000", -1e15: "'-1000000000000000"} {
		if got := Number(n); got != want {
			t.Errorf("%d became %q", n, got)
		}
	}
}

func TestNoTextBecomesAFormulaAndEachComesBack(t *testing.T) {
	formula := regexp.MustCompile(`(^|[;\t\r\n])[ "]*[=+@-]`)
	rapid.Check(t, func(t *rapid.T) {
		for _, text := range rapid.SliceOfN(rapid.StringMatching(`[a1=+@;,'" \t\r\n-]{0,8}`), 50, 50).Draw(t, "texts") {
			if cell := Text(text); formula.MatchString(cell) || Unmark(cell) != text {
				t.Fatalf("%q became %q, and then %q", text, cell, Unmark(cell))
			}
		}
	})
}
