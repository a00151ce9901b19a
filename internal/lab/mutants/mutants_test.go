package main

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func TestEveryMutantAppliesAndItsTestExists(t *testing.T) {
	t.Chdir("../../..")
	if _, err := load(nil); err != nil {
		t.Error(err)
	}
}

const subjectCode = `package sum

const limit = 10

type adder[T int] struct{ total T }

func (a *adder[T]) add(_ string, values ...T) {
	for _, v := range values {
		a.total += v
	}
}

func sum(values ...int) (total int) {
	defer func() { total = min(total, limit) }()
	a, total := &adder[int]{}, 0
	a.add("", values...)
	return a.total
}

type parity int

func isEven(parity parity) bool { return parity%2 == 0 }
`

const subjectTests = `package sum

import "testing"

func TestSum(t *testing.T) {
	if sum(1, 2) != 3 || sum(9, 9) != 10 || !isEven(2) {
		t.Fail()
	}
}

func TestAlwaysFails(t *testing.T) { t.Fail() }
`

// inRepository moves to a small repository with the given mutants of sum.go.
func inRepository(t *testing.T, mutants map[string]string) {
	t.Chdir(t.TempDir())
	files := map[string]string{
		"go.mod": "module github.com/splitkey/splitkey\n\ngo 1.26\n", "sum/sum.go": subjectCode, "sum/sum_test.go": subjectTests,
	}
	for name, fields := range mutants {
		files["mutants/"+name+".mutant"] = "# A bug.\nfile=sum/sum.go\npackage=./sum\ntest=TestSum\n" + fields + "\n"
	}
	for name, text := range files {
		if err := os.MkdirAll(filepath.Dir(name), 0o700); err != nil {
			t.Fatal(err)
		}
		if err := os.WriteFile(name, []byte(text), 0o600); err != nil {
			t.Fatal(err)
		}
	}
}

func TestOnlyCaughtMutantsPass(t *testing.T) {
	inRepository(t, map[string]string{
		"method":        `old='+= v' new='-= v'`,
		"deferred":      `old='min(total, limit)' new='total + 0'`,
		"constant":      `old='= 10' new='= 11'`,
		"hidden-type":   `old='%2 == 0' new='%2 == 1'`,
		"harmless":      `old=('a.total += v' 'return a.total') new=('a.total += v + 0' 'return 0 + a.total')`,
		"unsound-judge": `old='+= v' new='-= v' test=TestAlwaysFails`,
		"stale":         `old='no such text' new=''`,
		"ambiguous":     `old='total' new='sum'`,
		"no-test":       `old='+= v' new='-= v' test=TestGone`,
	})
	t.Setenv("CORES", "1") // so that the survivors come in order
	err := run(nil)
	if err == nil {
		t.Fatal("all passed")
	}
	for _, want := range []string{
		"these were not caught: harmless unsound-judge", "stale: it no longer applies", "ambiguous: it no longer applies", "has no TestGone",
	} {
		if !strings.Contains(err.Error(), want) {
			t.Errorf("no %q in: %v", want, err)
		}
	}
	for _, caught := range []string{"method", "deferred", "constant", "hidden-type"} {
		if strings.Contains(err.Error(), caught) {
			t.Errorf("%s was not caught: %v", caught, err)
		}
	}
}

func TestTheCompilerNamesAMutantThatDoesNotBuild(t *testing.T) {
	inRepository(t, map[string]string{"typo": `old='+= v' new='+= w'`})
	if err := run(nil); err == nil || !strings.Contains(err.Error(), "typo.mutant:9: undefined: w") {
		t.Errorf("got %v", err)
	}
}
