package main

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/splitkey/splitkey/internal/lab/vectors"
)

const events = `
{"Action":"pass","Package":"x/good","Test":"TestA"}
{"Action":"output","Package":"x/good","Test":"TestB","Output":"    b_test.go:9: skipped: install strace\n"}
{"Action":"output","Package":"x/good","Test":"TestB","Output":"--- SKIP: TestB (0.00s)\n"}
{"Action":"skip","Package":"x/good","Test":"TestB"}
{"Action":"output","Package":"x/good","Output":"ok  \tx/good\t1s\n"}
{"Action":"pass","Package":"x/good"}
{"Action":"skip","Package":"x/untested"}
{"Action":"output","Package":"x/bad","Test":"TestC","Output":"    c_test.go:3: got 1\n"}
{"Action":"fail","Package":"x/bad","Test":"TestC"}
{"Action":"output","Package":"x/bad","Test":"TestD","Output":"panic: test timed out\n"}
{"Action":"fail","Package":"x/bad"}
{"Action":"build-output","ImportPath":"x/broken","Output":"a.go:1: undefined: b\n"}
{"Action":"fail","Package":"x/broken"}
`

func expect(t *testing.T, files []string, wanted ...string) {
	t.Helper()
	var out strings.Builder
	if err := run(files, strings.NewReader(events), &out); err != nil {
		t.Fatal(err)
	}
	for _, want := range wanted {
		if !strings.Contains(out.String(), want) {
			t.Errorf("no %q in:\n%s", want, &out)
		}
	}
}

func TestFollowingShowsResultsAndEveryKindOfFailure(t *testing.T) {
	expect(t, nil, "ok  \tx/good", "got 1", "test timed out", "undefined: b")
}

func TestSummaryCountsAndGivesReasons(t *testing.T) {
	file := filepath.Join(t.TempDir(), "events.json")
	if err := os.WriteFile(file, []byte(events), 0o600); err != nil {
		t.Fatal(err)
	}
	expect(t, []string{file}, "Skipped 1, such as good TestB: install strace\n", "Failed: bad TestD\n", "Failed: broken\n", "ethereum/beacon-APIs", "\n1 passed, 3 failed, 1 skipped\n")
}

func TestASkipForWantOfVectorsThatAreThereFails(t *testing.T) {
	skips := tally{skipped: map[string][]string{vectors.SkipReason + "/bls to run this test": {"tbls TestSign"}}}
	if err := skips.checkVectorSkips(false); err != nil {
		t.Errorf("without the vectors: %v", err)
	}
	if skips.checkVectorSkips(true) == nil {
		t.Error("the skip passed, although the vectors are there")
	}
}
