package known

import (
	"os"
	"os/exec"
	"strings"
	"testing"
)

const exampleVariable = "SPLITKEY_KNOWN_EXAMPLE"

var examples = []struct {
	name string
	mark func(t *testing.T, id, failure string)
	body func(t *testing.T)
	ends string
	says string
}{
	{"fails as expected (a+b/c)", Bug, func(t *testing.T) { t.Error("7 were lost") }, "SKIP", "known bug X1: it still shows"},
	{"panics as expected", Bug, func(*testing.T) { panic("7 were lost") }, "SKIP", "known bug X1: it still shows"},
	{"passes", Bug, func(t *testing.T) { t.Log("0 were lost") }, "FAIL", "remove its marks"},
	{"fails otherwise", Bug, func(t *testing.T) { t.Error("no disk") }, "FAIL", "fails in another way"},
	{"also panics", Bug, func(t *testing.T) { t.Error("7 were lost"); panic("no disk") }, "FAIL", "does not explain"},
	{"also slashes", Bug, func(t *testing.T) { t.Error("7 were lost\nSlashable: one") }, "FAIL", "does not explain"},
	{"also overlaps", Bug, func(t *testing.T) { t.Error("7 were lost\nOverlap: one") }, "FAIL", "does not explain"},
	{"also releases", BugByChance, func(t *testing.T) { t.Error("7 were lost\nUnsafe release: one") }, "FAIL", "does not explain"},
	{"skips", Bug, func(t *testing.T) { t.Skip("no root") }, "SKIP", "skips on this machine"},
	{"shows by chance", BugByChance, func(t *testing.T) { t.Error("7 were lost") }, "SKIP", "it still shows"},
	{"passes by chance", BugByChance, func(*testing.T) {}, "SKIP", "did not show this time"},
	{"fails otherwise by chance", BugByChance, func(t *testing.T) { t.Error("no disk") }, "FAIL", "fails in another way"},
}

// Some of the examples must fail, so each runs in a process of its own.
func TestHowAMarkedTestEnds(t *testing.T) {
	for _, example := range examples {
		t.Run(example.name, func(t *testing.T) {
			if chosen := os.Getenv(exampleVariable); chosen != "" {
				if chosen == example.name {
					example.mark(t, "X1", `\d were lost`)
					example.body(t)
				}
				return
			}
			process := exec.CommandContext(t.Context(), os.Args[0], "-test.v", "-test.run=^TestHowAMarkedTestEnds$")
			process.Env = append(os.Environ(), exampleVariable+"="+example.name, ShowVariable+"=")
			bytes, err := process.CombinedOutput()
			output := string(bytes)
			if (err != nil) != (example.ends == "FAIL") || !strings.Contains(output, example.says) ||
				!strings.Contains(output, "\n    --- "+example.ends+": "+t.Name()+" (") {
				t.Errorf("want %s and %q, got %v and%s", example.ends, example.says, err, quoted(output))
			}
		})
	}
}
