package vectors

import (
	"os"
	"path/filepath"
	"runtime"
	"testing"
)

// outcome is a test that only notes how it would have ended.
type outcome struct {
	testing.TB
	skipped, failed bool
	cleanup         func()
}

func (o *outcome) Skipped() bool    { return o.skipped }
func (o *outcome) Cleanup(f func()) { o.cleanup = f }
func (o *outcome) Error(...any)     { o.failed = true }

func (o *outcome) Skipf(string, ...any) {
	o.skipped = true
	runtime.Goexit()
}

func (o *outcome) Fatalf(string, ...any) {
	o.failed = true
	runtime.Goexit()
}

func outcomeOf(t *testing.T, test func(testing.TB)) string {
	o := &outcome{TB: t, cleanup: func() {}}
	ended := make(chan struct{})
	go func() {
		defer close(ended)
		test(o)
	}()
	<-ended
	o.cleanup()
	switch {
	case o.failed:
		return "fails"
	case o.skipped:
		return "skips"
	}
	return "passes"
}

func TestATestSkipsOnlyWhereThereAreNoVectorsAtAll(t *testing.T) {
	root := t.TempDir()
	for _, dir := range []string{"empty", "bls/sign"} {
		if err := os.MkdirAll(filepath.Join(root, dir), 0o700); err != nil {
			t.Fatal(err)
		}
	}
	for _, c := range []struct {
		name, want string
		test       func(testing.TB)
	}{
		{"no vectors", "skips", func(t testing.TB) { dirIn(t, filepath.Join(root, "absent"), "bls") }},
		{"its set", "passes", func(t testing.TB) { dirIn(t, root, "bls") }},
		{"other sets only", "fails", func(t testing.TB) { dirIn(t, root, "eip2335") }},
		{"an empty set", "fails", func(t testing.TB) { dirIn(t, root, "empty") }},
		{"its set, and a later skip", "fails", func(t testing.TB) { t.Skipf("%s", dirIn(t, root, "bls")) }},
	} {
		if got := outcomeOf(t, c.test); got != c.want {
			t.Errorf("with %s the test %s; want: it %s", c.name, got, c.want)
		}
	}
}
