package main

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/splitkey/splitkey/internal/lab/catalog"
)

func TestTheQuickAndTheSlowSuiteRunEachTestOnceWhateverIsRecorded(t *testing.T) {
	tests, err := catalog.Read("../../..")
	if err != nil {
		t.Fatal(err)
	}
	inflated := map[string]float64{}
	for _, j := range plan(tests, "all", nil, 1) {
		inflated[j.key] = 200
	}
	for _, times := range []map[string]float64{nil, recordedTimes(), inflated} {
		runs := map[string]int{}
		for _, j := range append(plan(tests, "quick", times, 32), plan(tests, "slow", times, 2)...) {
			for _, name := range j.tests {
				if j.only[name] == nil { // else the slow suite has the other subtests
					runs[j.dir+" "+name]++
				}
			}
		}
		for _, test := range tests {
			if n := runs[test.Dir+" "+test.Name]; n != 1 {
				t.Errorf("%s %s runs %d times", test.Dir, test.Name, n)
			}
		}
	}
}

func TestASuitesProcesses(t *testing.T) {
	t.Setenv("PART", "3/64")
	tests := []catalog.Test{
		{Dir: "e2e", Name: "TestSome", Slow: true, QuickSubtests: []string{"^a$", "b"}, Lane: catalog.RealTime},
		{Dir: "e2e", Name: "TestWhole", Slow: true, Lane: catalog.RealTime},
		{Dir: "p", Name: "TestA", Lane: catalog.Busy, Race: true},
		{Dir: "p", Name: "TestB", Lane: catalog.Busy, Deeds: catalog.Deeds{Bubble: true}},
		{Dir: "p", Name: "TestNew", Slow: true, Lane: catalog.Busy},
		{Dir: "p", Name: "TestLong", Slow: true, Lane: catalog.Busy, Also: []catalog.Variant{{Target: "sweep", Flags: []string{"-part=$PART"}}}},
	}
	for suite, want := range map[string][]string{
		"quick": {"2 [-test.run=^(TestA|TestB)$]", "8 [-test.run=^TestSome$/(^a$|b)]"},
		"slow": {
			"4 [-test.run=^(TestLong)$]", "2 [-test.run=^(TestNew)$]",
			"8 [-test.run=^(TestSome|TestWhole)$ -test.skip=^TestSome$/(^a$|b)]",
		},
		"race":  {"1 [-test.run=^(TestA)$]"},
		"sweep": {"8 [-test.run=^(TestLong)$ -part=3/64]"},
	} {
		var got []string
		for _, j := range plan(tests, suite, parseTimes("100 p TestLong\n50 p TestLong\n"), 8) {
			got = append(got, fmt.Sprint(j.threads, j.arguments()))
		}
		if !slices.Equal(got, want) {
			t.Errorf("%s: got the threads and arguments %q, want %q", suite, got, want)
		}
	}
}

func TestAnEditChoosesTheTestsThatCanSeeIt(t *testing.T) {
	g := parseGraph("base ;\ncore base;\ncmd/a core;\nlab ;\nuser ; lab\ndocs ;\ne2e ;\n")
	var tests []catalog.Test
	for _, dir := range []string{"base", "core", "cmd/a", "lab", "user", "docs", "e2e"} {
		quick := catalog.Test{Dir: dir, Name: dir, Deeds: catalog.Deeds{Abroad: dir == "docs"}}
		slow := catalog.Test{Dir: dir, Name: dir + "-slow", Slow: true}
		slow.Position.Filename = dir + "/slow_test.go"
		tests = append(tests, quick, slow)
	}
	for files, want := range map[string]string{
		"":                      "",
		"README.md":             "docs",
		"base/a.go":             "base core cmd/a docs e2e",
		"core/testdata/a/b.txt": "core cmd/a docs e2e",
		"base/slow_test.go":     "base base-slow docs",
		"lab/a.go":              "lab user docs",
		"go.mod":                "base core cmd/a lab user docs e2e",
	} {
		var got []string
		for _, test := range g.affected(tests, strings.Fields(files)) {
			got = append(got, test.Name)
		}
		if strings.Join(got, " ") != want {
			t.Errorf("an edit of %q chose %v, want %s", files, got, want)
		}
	}
}
