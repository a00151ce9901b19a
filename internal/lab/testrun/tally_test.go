package main

import (
	"errors"
	"strings"
	"testing"
)

const events = `
{"Action":"pass","Package":"x/good","Test":"TestA"}
{"Action":"output","Package":"x/good","Test":"TestB","Output":"    b_test.go:9: skipped: get the test vectors\n"}
{"Action":"output","Package":"x/good","Test":"TestB","Output":"--- SKIP: TestB (0.00s)\n"}
{"Action":"skip","Package":"x/good","Test":"TestB"}
{"Action":"output","Package":"x/good","Output":"ok  \tx/good\t1s\n"}
{"Action":"pass","Package":"x/good"}
{"Action":"output","Package":"x/bad","Test":"TestC","Output":"    c_test.go:3: got 1\n"}
{"Action":"fail","Package":"x/bad","Test":"TestC"}
{"Action":"output","Package":"x/bad","Test":"TestD","Output":"panic: test timed out\n"}
{"Action":"fail","Package":"x/bad"}
`

func expect(t *testing.T, text string, wanted ...string) {
	t.Helper()
	for _, want := range wanted {
		if !strings.Contains(text, want) {
			t.Errorf("no %q in:\n%s", want, text)
		}
	}
}

func TestTheSummaryShowsEveryKindOfFailureAndGivesReasons(t *testing.T) {
	var out strings.Builder
	one, total := newTally(), newTally()
	if err := one.read(strings.NewReader(events), &out); err != nil {
		t.Fatal(err)
	}
	total.add(one)
	total.print(&out)
	expect(t, out.String(), "got 1", "test timed out", "Skipped 1, such as good TestB: get the test vectors\n", "Failed: bad TestD\n",
		"ethereum/beacon-APIs", "\n1 passed, 2 failed, 1 skipped\n")
}

func TestAProcessFailsIfItEndsBadlyOrLeavesATestOut(t *testing.T) {
	for _, c := range []struct {
		tests  []string
		err    error
		failed int
	}{
		{[]string{"TestA"}, nil, 0},
		{[]string{"TestA", "TestB"}, nil, 1},
		{[]string{"TestA"}, errors.New("killed"), 1},
	} {
		var out strings.Builder
		one := newTally()
		if err := one.read(strings.NewReader(`{"Action":"pass","Package":"p","Test":"TestA"}`), &out); err != nil {
			t.Fatal(err)
		}
		if one.conclude("p", c.tests, c.err, &out); len(one.failed) != c.failed {
			t.Errorf("%+v: these failed: %v", c, one.failed)
		}
	}
}
