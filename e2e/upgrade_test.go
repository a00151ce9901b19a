package e2e

import (
	"encoding/binary"
	"encoding/json"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"testing"
	"time"

	"github.com/splitkey/splitkey/internal/core/slashing"
	"github.com/splitkey/splitkey/internal/lab/record"
	"github.com/splitkey/splitkey/internal/lab/tier"
)

// edit replaces the one match of a regular expression in a file under internal/.
type edit struct{ file, pattern, replacement string }

// The next release is a real one: the compiler makes it from this code, with these edits laid over it.
// It is also the worked example of CONTRIBUTING.md.
var (
	changeAFrame = []edit{
		{"core/wire/frame.go", `tagPartials +byte = 20\n`, "tagPartials byte = 64\n"},
		{"core/wire/frame.go", `type Partials struct {`, "$0\nAttempt uint32"},
		{"core/wire/frame.go", `func \(f \*Partials\) code\(`, "func (f *Partials) codeEarlier("},
		{"core/wire/frame.go", `case tagPartials:`, "case tagEarlierPartials:\nreturn new(earlierPartials)\n$0"},
		{"core/wire/coder.go", `return f, sent, nil`, "return fromEarlierLayout(f), sent, nil"},
	}
	speakTheEarlierLayout = []edit{
		{"node/operator/links.go", `l\.Links\.Send\(p2p\.ID\(to\), frame\)`,
			"if !l.Links.Knows(p2p.ID(to), 64) { frame = wire.InEarlierLayout(frame) }; $0"},
	}
	changeTheStore = []edit{
		{"core/slashing/log.go", `StoreVersion = 5`, "StoreVersion = 6"},
		{"core/slashing/log.go", `\tentrySize += 137`, "entrySize = 141"},
		{"core/slashing/log.go", `oldestVersion += 2`, "oldestVersion = 5"},
		{"core/slashing/log.go", `oldestEntrySize = 103`, "oldestEntrySize = 137"},
		{"core/slashing/log.go", `b = order.AppendUint32\(b, uint32\(settled\)\)`, "b = order.AppendUint32(b, 0)\n$0"},
	}
)

var upgradeSeed = flag.String("upgrade-seed", "1", "the seed of the rolling upgrade")

func TestARollingUpgradeMissesNoEligibleDuty(t *testing.T) {
	tier.Toolchain(t)
	t.Parallel()
	r := startUpgrade(t, slices.Concat(changeAFrame, speakTheEarlierLayout, changeTheStore))
	report := r.held()
	x := report.Extras
	for kind, n := range map[string]record.Group{
		"attestations and proposals": {Eligible: report.Eligible, LandedEligible: report.LandedEligible},
		"sync messages":              x.SyncMessages,
		"aggregates":                 x.Aggregates,
		"contributions":              x.Contributions,
	} {
		t.Logf("%s: %d of the %d eligible landed", kind, n.LandedEligible, n.Eligible)
		if n.Eligible == 0 || n.LandedEligible < n.Eligible {
			t.Error("want every eligible one")
		}
	}
	for id, want := range map[uint32]uint32{1: 6, 2: 6, 3: 6, 4: slashing.StoreVersion} {
		store, err := os.ReadFile(filepath.Join(record.OperatorDir(r.dir, id), "data", "slashing.log"))
		r.must(err)
		if version := binary.BigEndian.Uint32(store[8:]); version != want {
			t.Errorf("the store of operator %d has version %d, want %d", id, version, want)
		}
	}
}

// This shows that the scenario needs old and new members to understand each other.
func TestAReleaseThatDoesNotSpeakToTheOneBeforeMissesDuties(t *testing.T) {
	tier.Toolchain(t)
	t.Parallel()
	r := startUpgrade(t, slices.Concat(changeAFrame, changeTheStore))
	_ = r.cmd.Wait() // the report says more than the exit code
	report, err := record.ReportFile.Load(r.dir)
	if err != nil {
		t.Fatalf("%v\n%s", err, &r.output)
	}
	t.Logf("%d of the %d eligible duties landed", report.LandedEligible, report.Eligible)
	if 100*report.LandedEligible > 99*report.Eligible || report.Slashable != 0 {
		t.Errorf("want over 1%% missed, and nothing slashable\n%s", &r.output)
	}
}

// startUpgrade starts the scenario on this release. As a package manager would, it then puts the next release in the
// programs' place. So each operator comes back from its kill as the next release.
func startUpgrade(t *testing.T, edits []edit) *run {
	next := buildNextRelease(t, edits)
	installed := t.TempDir()
	for _, program := range []string{"devnet", "splitkey"} {
		if err := os.Link(filepath.Join(bin, program), filepath.Join(installed, program)); err != nil {
			t.Fatal(err)
		}
	}
	r := startProgram(t, filepath.Join(installed, "devnet"), filepath.Join(t.TempDir(), "record"),
		"../scenarios/rolling-upgrade.yaml", "--seed", *upgradeSeed)
	r.await("cluster.json")
	clock := r.cluster()
	time.Sleep(time.Until(time.UnixMilli(clock.StartMS(clock.FirstSlot))))
	for _, program := range []string{"devnet", "splitkey"} {
		r.must(os.Rename(filepath.Join(next, program), filepath.Join(installed, program)))
	}
	return r
}

// buildNextRelease returns the folder that holds the programs.
func buildNextRelease(t *testing.T, edits []edit) string {
	r := run{T: t}
	dir := t.TempDir()
	replaced := map[string]string{"../internal/core/wire/earlier_next.go": "testdata/nextrelease/earlier.go.txt"}
	for i, e := range edits {
		path := filepath.Join("../internal", e.file)
		if replaced[path] == "" {
			replaced[path] = path
		}
		source, err := os.ReadFile(replaced[path])
		r.must(err)
		pattern := regexp.MustCompile(e.pattern)
		if matches := len(pattern.FindAll(source, -1)); matches != 1 {
			t.Fatalf("%s has %q %d times: bring the edits and testdata/nextrelease up to date", path, e.pattern, matches)
		}
		replaced[path] = filepath.Join(dir, fmt.Sprint("edit-", i))
		r.must(os.WriteFile(replaced[path], pattern.ReplaceAll(source, []byte(e.replacement)), 0o600))
	}
	overlay, err := json.Marshal(map[string]any{"Replace": replaced})
	r.must(err)
	overlayFile := filepath.Join(dir, "overlay.json")
	r.must(os.WriteFile(overlayFile, overlay, 0o600))
	// The compiler yields to the scenarios that run meanwhile.
	build := exec.CommandContext(t.Context(), "nice", "-n", "19",
		"go", "build", "-overlay", overlayFile, "-o", dir, "../cmd/devnet", "../cmd/splitkey")
	if output, err := build.CombinedOutput(); err != nil {
		t.Fatalf("the next release does not build: %v\n%s", err, output)
	}
	return dir
}
