package tbls

import (
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/splitkey/splitkey/internal/lab/tier"
)

// The check builds comb.c with the flags that cgo gets, so it sees the branches that the compiler adds too.
func TestTheTableTakesConstantTime(t *testing.T) {
	tier.Slow(t)
	tier.Toolchain(t)
	if _, err := exec.LookPath("valgrind"); err != nil {
		t.Skip("skipped: this needs valgrind")
	}
	dir := t.TempDir()
	compiler := strings.Fields(output(t, "go", "env", "CC", "CGO_CFLAGS"))
	compile := func(arguments ...string) { output(t, slices.Concat(compiler, arguments)...) }

	blst := strings.TrimSpace(output(t, "go", "list", "-m", "-f", "{{.Dir}}", "github.com/supranational/blst"))
	server := filepath.Join(dir, "server.o")
	assembly := filepath.Join(dir, "assembly.o")
	// blst checks its own inverse, and always finds it right. Of all that the table calls, the macro drops only that.
	compile("-DFUZZING_BUILD_MODE_UNSAFE_FOR_PRODUCTION", "-fno-builtin", "-c", "-o", server, blst+"/src/server.c")
	compile("-c", "-o", assembly, blst+"/build/assembly.S")

	source, err := os.ReadFile("comb.c")
	if err != nil {
		t.Fatal(err)
	}
	const copyOut = "memcpy(out, picked, sizeof *out);"
	for _, c := range []struct{ name, planted, finding string }{
		{"as it is", copyOut, ""},
		{"with a planted branch", "if (top) wipe(out, sizeof *out);" + copyOut, "Conditional jump"},
		{"with a planted index", "*out = block[wanted];", "Use of uninitialised value"},
	} {
		comb := filepath.Join(dir, "comb.c")
		if err := os.WriteFile(comb, []byte(strings.Replace(string(source), copyOut, c.planted, 1)), 0o600); err != nil {
			t.Fatal(err)
		}
		program := filepath.Join(dir, "check")
		compile("-g", "-I.", "-o", program, "testdata/constanttime.c", comb, server, assembly)
		findings := output(t, "valgrind", "--quiet", "--log-fd=1", program)
		if c.finding == "" && findings != "" || !strings.Contains(findings, c.finding) {
			t.Errorf("comb.c %s: want the finding %q, and got:\n%s", c.name, c.finding, findings)
		}
	}
}

// output leaves out standard error, where the Go tool reports its downloads.
func output(t *testing.T, command ...string) string {
	t.Helper()
	var said strings.Builder
	process := exec.CommandContext(t.Context(), command[0], command[1:]...)
	process.Stderr = &said
	text, err := process.Output()
	if err != nil {
		t.Fatalf("%s: %v\n%s%s", strings.Join(command, " "), err, text, &said)
	}
	return string(text)
}
