package tbls

import (
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"testing"
)

// The check builds comb.c with the flags that cgo gets, so it sees the branches that the compiler adds too.
func TestTheTableTakesConstantTime(t *testing.T) {
	if _, err := exec.LookPath("valgrind"); err != nil {
		t.Skip("skipped: this needs valgrind")
	}
	b := newBuilder(t)
	const copyOut = "memcpy(out, picked, sizeof *out);"
	for _, c := range []struct{ name, planted, finding string }{
		{"as it is", copyOut, ""},
		{"with a planted branch", "if (top) wipe(out, sizeof *out);" + copyOut, "Conditional jump"},
		{"with a planted index", "*out = block[wanted];", "Use of uninitialised value"},
	} {
		program := b.build("testdata/constanttime.c", b.plant("comb.c", copyOut, c.planted))
		findings := output(t, "valgrind", "--quiet", program)
		if c.finding == "" && findings != "" || !strings.Contains(findings, c.finding) {
			t.Errorf("comb.c %s: want the finding %q, and got:\n%s", c.name, c.finding, findings)
		}
	}
}

func TestTheLanesTakeConstantTimeAndNeverOverflow(t *testing.T) {
	if !hasLanes || runtime.GOOS != "linux" {
		t.Skip("skipped: this needs Linux, and a processor with AVX-512 IFMA")
	}
	b := newBuilder(t)
	const curve = "lanecurve_amd64.c"
	build := func(more ...string) string {
		return b.build(append(more, "testdata/lanes.c", "comb.c", "lanefield_amd64.c")...)
	}
	traces := func(more ...string) []string { return slices.Compact(strings.Fields(output(t, build(more...)))) }
	if got := traces(curve); len(got) != 1 || strings.HasPrefix(got[0], "0:") {
		t.Errorf("the secrets show in the general registers; steps and hashes: %v", got)
	}
	const load = "_mm512_loadu_si512(&block[v][i][k * LANES])"
	if got := traces("-DMOST_STEPS=10000", b.plant(curve, load, "_mm512_loadu_si512(&block[v][i][wanted[3] & 24])")); len(got) == 1 {
		t.Error("a planted index was not found")
	}

	output(t, build("-DCHECK_BOUNDS", "-O0", curve, "lanepairing_amd64.c"))
	tooTight := build("-DCHECK_BOUNDS", "-O0", b.plant(curve, "&below, 216", "&below, 215"), "lanepairing_amd64.c")
	if said, _ := exec.CommandContext(t.Context(), tooTight).CombinedOutput(); !strings.Contains(string(said), "most <= room") {
		t.Errorf("a planted bound was not found: %s", said)
	}
}

// builder makes programs of our C files and blst, with cgo's compiler and flags.
type builder struct {
	t        *testing.T
	dir      string
	compiler []string
	blst     []string
}

func newBuilder(t *testing.T) builder {
	b := builder{t: t, dir: t.TempDir(), compiler: strings.Fields(output(t, "go", "env", "CC", "CGO_CFLAGS"))}
	blst := strings.TrimSpace(output(t, "go", "list", "-m", "-f", "{{.Dir}}", "github.com/supranational/blst"))
	b.blst = []string{filepath.Join(b.dir, "server.o"), filepath.Join(b.dir, "assembly.o")}
	// blst checks its own inverse, and always finds it right. Of all that the table calls, the macro drops only that.
	b.compile("-DFUZZING_BUILD_MODE_UNSAFE_FOR_PRODUCTION", "-fno-builtin", "-c", "-o", b.blst[0], blst+"/src/server.c")
	b.compile("-c", "-o", b.blst[1], blst+"/build/assembly.S")
	return b
}

func (b builder) compile(arguments ...string) { output(b.t, slices.Concat(b.compiler, arguments)...) }

func (b builder) build(arguments ...string) (program string) {
	program = filepath.Join(b.dir, "check")
	b.compile(slices.Concat([]string{"-I.", "-o", program}, arguments, b.blst)...)
	return program
}

// plant returns a copy of a file, with one change.
func (b builder) plant(file, old, planted string) string {
	source, err := os.ReadFile(file)
	if err != nil || !strings.Contains(string(source), old) {
		b.t.Fatalf("%s lacks %q (error: %v)", file, old, err)
	}
	changed := filepath.Join(b.dir, file)
	if err := os.WriteFile(changed, []byte(strings.Replace(string(source), old, planted, 1)), 0o600); err != nil {
		b.t.Fatal(err)
	}
	return changed
}

func output(t *testing.T, command ...string) string {
	t.Helper()
	text, err := exec.CommandContext(t.Context(), command[0], command[1:]...).CombinedOutput()
	if err != nil {
		t.Fatalf("%s: %v\n%s", strings.Join(command, " "), err, text)
	}
	return string(text)
}
