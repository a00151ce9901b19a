package catalog

import (
	"fmt"
	"os"
	"strings"
	"testing"
	"testing/fstest"
)

const header = `package p
import (
	"os/exec"
	"testing"
	"time"
	"github.com/splitkey/splitkey/internal/lab/rig"
	"github.com/splitkey/splitkey/internal/lab/tier"
)
`

func readSource(t *testing.T, source string) ([]Test, error) {
	dir := t.TempDir()
	err := os.CopyFS(dir, fstest.MapFS{
		"p/p_test.go":             {Data: []byte(header + source)},
		"p/p_plan9_test.go":       {Data: []byte(header + "func TestOfAnotherSystem(t *testing.T) {}")},
		"p/testdata/a_test.go":    {Data: []byte("not Go")},
		"other/go.mod":            {},
		"other/a_test.go":         {Data: []byte(header + "func TestOfAnotherModule(t *testing.T) {}")},
		"internal/lab/rig/rig.go": {Data: []byte(`package rig; import "testing/synctest"; func Run(t, f any) { synctest.Test(t, f) }`)},
	})
	if err != nil {
		t.Fatal(err)
	}
	return Read(dir)
}

func TestEachTestGetsItsOwnMarksItsHelpersAndItsPackages(t *testing.T) {
	tests, err := readSource(t, `
var _ = tier.Default(tier.Slow, tier.RealTime, tier.Race)
func TestMain(m *testing.M) {}
func Testimony() {}
func ExampleUnchecked() {}
func Example() {
	// Output: 1
}
func FuzzA(f *testing.F) { tier.Quick(f) }
func TestSome(t *testing.T) { tier.Quick(t, "a", "b") }
func TestScript(t *testing.T) { script(t) }
func TestHidden(t *testing.T) { script := 1; _ = script }
func TestLong(t *testing.T) { tier.Slow(t); tier.Alone(t); tier.Also(t, "day", "-epochs=225"); script(t) }
func script(t *testing.T) { tier.Bursts(t) }
`)
	if err != nil {
		t.Fatal(err)
	}
	var got strings.Builder
	for _, test := range tests {
		fmt.Fprintln(&got, test.Name, test.Slow, test.QuickSubtests, test.Lane, test.Race, test.Also)
	}
	const want = `Example true [] real-time true []
FuzzA false [] real-time true []
TestSome true [a b] real-time true []
TestScript true [] bursts true []
TestHidden true [] real-time true []
TestLong true [] alone false [{day [-epochs=225]}]
`
	if got.String() != want {
		t.Errorf("got:\n%swant:\n%s", &got, want)
	}
}

func TestAMarkThatWouldNotCountIsRefused(t *testing.T) {
	for _, source := range []string{
		`func TestA(t *testing.T) { t.Run("", func(t *testing.T) { tier.Slow(t) }) }`,
		`func TestA(t *testing.T) { if long { tier.Slow(t) } }`,
		`func TestA(t *testing.T) { tier.Also(t, target) }`,
		`func (r rig) start(t *testing.T) { tier.Slow(t) }`,
	} {
		if _, err := readSource(t, source); err == nil {
			t.Errorf("this passed: %s", source)
		}
	}
}

func TestTheClockAndTheGoToolAreFoundBehindHelpers(t *testing.T) {
	const helpers = `
type waiter struct{}
func (waiter) await() { time.Sleep(1) }
type other struct{}
func (other) await() {}
var cases = []func(){func() { <-time.After(1) }}
func build() { exec.Command("nice", "go", "build") }
`
	for body, want := range map[string]string{
		`waiter{}.await()`:                   "uses time.Sleep",
		`cases[0]()`:                         "uses time.After",
		`build()`:                            "runs the Go tool",
		`other{}.await()`:                    "",
		`_ = time.Second`:                    "",
		`rig.Run(t, waiter{}.await)`:         "",
		`rig.Run(t, cases[0])`:               "",
		`tier.RealTime(t); waiter{}.await()`: "",
		`tier.Toolchain(t); build()`:         "",
	} {
		tests, err := readSource(t, helpers+"func TestA(t *testing.T) { "+body+" }")
		if err != nil {
			t.Fatal(err)
		}
		if got := tests[0].Complaint(); !strings.HasPrefix(got, want) || want == "" && got != "" {
			t.Errorf("%s: got %q, want %q", body, got, want)
		}
	}
}
