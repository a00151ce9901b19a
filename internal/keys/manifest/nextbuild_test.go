package manifest

import (
	"encoding/json"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/splitkey/splitkey/internal/lab/tier"
)

// nextBuildEdits turn sharing.go into that of a build which writes version 3 of the sharing, with one more required
// field. testdata/nextbuild holds the rest of that build, and its test.
var nextBuildEdits = map[string]string{
	`Define[Sharing]("sharing", 2)`: `Define("sharing", 3, codec.Earlier(2, sharingFromV2))`,
	"type Sharing struct {":         "type Sharing struct {\nMandate Digest `codec:\"9,mandate\"`",
}

// The next build is a real one: the compiler makes it from this package, with the edits laid over it.
func TestCertificatesOfThisBuildVerifyInTheNextBuild(t *testing.T) {
	tier.Slow(t)
	tier.Toolchain(t)
	source := string(must(os.ReadFile("sharing.go")))
	for old, edited := range nextBuildEdits {
		if !strings.Contains(source, old) {
			t.Fatalf("sharing.go no longer has %q: bring nextBuildEdits and testdata/nextbuild up to date", old)
		}
		source = strings.Replace(source, old, edited, 1)
	}
	edited := filepath.Join(t.TempDir(), "sharing.go")
	overlay := filepath.Join(t.TempDir(), "overlay.json")
	replaced := map[string]string{
		"sharing.go":        edited,
		"earlier_next.go":   "testdata/nextbuild/earlier.go.txt",
		"nextbuild_test.go": "testdata/nextbuild/next_test.go.txt",
	}
	for path, contents := range map[string][]byte{
		edited:  []byte(source),
		overlay: must(json.Marshal(map[string]any{"Replace": replaced})),
	} {
		if err := os.WriteFile(path, contents, 0o600); err != nil {
			t.Fatal(err)
		}
	}

	const tests = "TestNextBuild|TestEveryStoredStatementStillVerifies"
	command := exec.CommandContext(t.Context(), "go", "test", "-overlay", overlay, "-vet=off", "-count=1", "-v", "-run", tests, ".")
	var said strings.Builder
	command.Stderr = &said
	output, err := command.Output()
	if err != nil {
		t.Fatalf("the next build fails: %v\n%s%s", err, output, &said)
	}
	for name := range strings.SplitSeq(tests, "|") {
		if !strings.Contains(string(output), "--- PASS: "+name) {
			t.Errorf("the next build did not run %s:\n%s", name, output)
		}
	}
}
