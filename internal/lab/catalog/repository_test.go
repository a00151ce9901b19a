package catalog

import (
	"os"
	"regexp"
	"slices"
	"strings"
	"sync"
	"testing"
)

// These tests hold the repository's own tests to their tiers.

const root = "../../.."

var readOurs = sync.OnceValues(func() ([]Test, error) { return Read(root) })

func ours(t *testing.T) []Test {
	tests, err := readOurs()
	if err != nil || len(tests) < 1000 {
		t.Fatalf("found %d tests: %v", len(tests), err)
	}
	return tests
}

func TestNoTestDependsOnTheClockOrTheGoToolOutsideItsTier(t *testing.T) {
	for _, test := range ours(t) {
		if complaint := test.Complaint(); complaint != "" {
			t.Errorf("%s: %s %s", test.Position, test.Name, complaint)
		}
	}
}

func TestTheMakefileAndCINameNoTest(t *testing.T) {
	for _, file := range []string{"Makefile", ".ci/run"} {
		for _, found := range regexp.MustCompile(`\bTest[A-Z(]\w*|go test.* -(run|skip) [^ ]*\w`).FindAllString(read(t, file), -1) {
			t.Errorf("%s picks tests by %q: give them a mark of lab/tier instead", file, found)
		}
	}
}

func TestEachTargetThatATestNamesRunsItAndHasATest(t *testing.T) {
	var targets, named []string
	rule := regexp.MustCompile(`(?m)^([a-z-]+):.*\n\t@.*(\$\(long\)|\$\(tests\).* \$@)$`)
	for _, match := range rule.FindAllStringSubmatch(read(t, "Makefile"), -1) {
		targets = append(targets, match[1])
	}
	for _, test := range ours(t) {
		for _, variant := range test.Also {
			named = append(named, variant.Target)
			if !slices.Contains(targets, variant.Target) {
				t.Errorf("%s: the Makefile has no target %s that runs its tests", test.Position, variant.Target)
			}
		}
	}
	for _, target := range targets {
		if !slices.Contains(named, target) {
			t.Errorf("no test names `make %s` in a tier.Also", target)
		}
	}
}

func read(t *testing.T, file string) string {
	text, err := os.ReadFile(root + "/" + file)
	if err != nil {
		t.Fatal(err)
	}
	return strings.ReplaceAll(string(text), "\\\n", " ")
}
