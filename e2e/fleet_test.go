package e2e

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/splitkey/splitkey/internal/base/disk"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/lab/chain"
	"github.com/splitkey/splitkey/internal/lab/devnet/machine"
	"github.com/splitkey/splitkey/internal/lab/released"
	"github.com/splitkey/splitkey/internal/lab/tier"
	"github.com/splitkey/splitkey/internal/node/monitor"
	"github.com/splitkey/splitkey/internal/node/operator"
)

const (
	thisRelease = "." // its folder, beside those of the earlier ones
	// importedKey is that of the keystore among the released folders.
	importedKey = "0xb897429f73140f5d85eee315fafe56c48c35b8c77fa843c96eb7586ca7ae98f8cbf1abdc56afe6ff069c80b821bf0889"
)

var guardianFlags = []string{"--guardian", "guardian/guardian.vault", "--guardian-password-file", "guardian.password"}

// buildEarlierReleases takes their sources from the repository's history.
var buildEarlierReleases = sync.OnceValue(func() error {
	const script = `set -eo pipefail; mkdir -p "$2/source"; git -C .. archive "$1" | tar -xC "$2/source"
		go build -C "$2/source" -trimpath -o "$2" ./cmd/splitkey ./cmd/splitkey-pool`
	for _, commit := range append(slices.Clone(released.Commits), released.Third, released.Fourth, released.Fifth) {
		if output, err := exec.Command("nice", "bash", "-c", script, "build", commit, filepath.Join(bin, commit)).CombinedOutput(); err != nil {
			return fmt.Errorf("release %s does not build, which takes a clone with the whole history: %w\n%s", commit, err, output)
		}
	}
	return nil
})

// fleet is a stage whose folders an earlier release has made, and whose operators may each run another release.
// Its pool has five operators, of which all but Erin are witnesses.
type fleet struct {
	*stage
	began       time.Time
	hasOldLog   bool // so this release starts only once its downtime is accepted
	environment []string
	steps       [][]string     // of docs/pool.md
	counted     chain.Overview // since which no attestation may be missed
	stoppedIn   duty.Epoch     // the first in which the imported key owes none, or zero
}

func newFleet(t *testing.T, release string) *fleet {
	f := newFleetWithNoKeys(t, release)
	f.addKeys(release)
	f.beginCounting()
	return f
}

func newFleetWithNoKeys(t *testing.T, release string) *fleet {
	tier.Bursts(t)
	t.Parallel()
	takeTurn(t, walkThroughWork)
	f := &fleet{stage: &stage{T: t, dir: t.TempDir(), group: must(machine.NewGroup()), running: map[string]*machine.Process{}}}
	f.ok(buildEarlierReleases())
	ports := must(machine.ReservePorts(1 + len(released.Operators)))
	t.Cleanup(ports.Close)
	t.Cleanup(f.group.Close)
	t.Cleanup(f.showLogsOfAFailure)
	f.began, f.address, f.hasOldLog = time.Now(), ports.Addresses[0], slices.Contains(released.Commits, release)
	if f.steps = stepPattern.FindAllStringSubmatch(walkThroughOf("migration"), -1); len(f.steps) != migrateStep+1 {
		t.Fatalf("the page has %d steps", len(f.steps))
	}
	f.ok(disk.Save(f.path("password"), []byte(stagePassword)))
	f.ok(disk.Save(f.path("guardian.password"), []byte("another "+stagePassword)))

	f.launch(thisRelease, "chain", "devnet", "chain", "--listen", f.address, "--all-duties")
	spec := f.awaitLine("chain", `Chain spec +(\S+)`)[1]
	f.environment = []string{"SPLITKEY_CHAIN_SPEC=" + spec, "SPLITKEY_PASSWORD_FILE=password", "guardian=" + strings.Join(guardianFlags, " ")}
	for i, name := range released.Operators {
		f.do(release, "splitkey", "init", "--dir", name, "--name", name, "--address", ports.Addresses[1+i],
			"--beacon", "http://"+f.address, "--capacity", "1000", "--label", "provider="+name)
		f.ok(disk.Save(f.path(name, "password"), []byte(stagePassword)))
	}
	f.guarded(release, "init", "--name", "tidewell", "--beacon", "http://"+f.address, "--delay", "1s",
		"--withdrawal-address", "0x"+strings.Repeat("1", 40), "--fee-recipient", "0x"+strings.Repeat("2", 40),
		"alice/record.json", "bob/record.json", "carol/record.json", "dave/record.json")
	for _, name := range released.Operators {
		f.do(release, "splitkey", "serve", "--dir", name, "tidewell/definition.json")
	}
	f.start(release, released.Operators...)
	f.guarded(release, "add", "erin/record.json")
	return f
}

// addKeys imports one key, and generates the others.
func (f *fleet) addKeys(release string) {
	fixture := released.Unpack(f, release)
	for _, name := range []string{"keystore.json", "keystore.password", "history.json"} {
		f.ok(disk.Save(f.path("owner", name), must(os.ReadFile(fixture.Path("owner", name)))))
	}
	root := regexp.MustCompile(`"genesis_validators_root": "\w+"`)
	ours, history := root.Find(must(os.ReadFile(f.path("tidewell", "definition.json")))), f.path("owner", "history.json")
	f.ok(disk.Save(history, root.ReplaceAll(must(os.ReadFile(history)), ours)))
	f.devnet("deposit", importedKey)
	f.pool(release, "plan", "--validators", map[bool]string{false: "31", true: "255"}[*longMigration])
	f.guarded(release, "create")
	f.devnet("deposit", f.path("tidewell", "deposits", "1", "deposit_data.json"))
	f.guarded(release, "import", "owner/keystore.json", "--keystore-password-file", "owner/keystore.password", "--history", "owner/history.json")
	f.eventually("every key attests", func() bool {
		return !slices.ContainsFunc(f.overview().Validators, func(v chain.ValidatorResult) bool { return v.LastAttested == 0 })
	})
}

func (f *fleet) note(what string) { f.Logf("%3.0f s: %s", time.Since(f.began).Seconds(), what) }

func (f *fleet) showLogsOfAFailure() {
	for _, name := range released.Operators {
		if log, _ := os.ReadFile(f.path(name + ".log")); f.Failed() {
			end := max(0, len(log)-3000)
			warnings := regexp.MustCompile(`.*level=(WARN|ERROR).*`).FindAllString(string(log[:end]), 20)
			f.Logf("the log of %s warns:\n%s\nand ends:\n%s", name, strings.Join(warnings, "\n"), log[end:])
		}
	}
}

// commandOf returns a command line that finds one release's programs first.
func (f *fleet) commandOf(release string, line ...string) *exec.Cmd {
	cmd := exec.Command("env", append([]string{"PATH=" + filepath.Join(bin, release) + ":" + os.Getenv("PATH")}, line...)...)
	cmd.Dir, cmd.Env = f.dir, slices.Concat(os.Environ(), f.environment, []string{"GOMAXPROCS=2"})
	return cmd
}

func (f *fleet) launch(release, name string, line ...string) *machine.Process {
	cmd, log := f.commandOf(release, line...), must(os.Create(f.path(name+".log")))
	cmd.Stdout, cmd.Stderr = log, log
	f.running[name] = must(f.group.Start(cmd, machine.Nobody))
	f.ok(log.Close())
	return f.running[name]
}

// try runs a command, which must not take the processors from the operators while it derives its keys.
func (f *fleet) try(release string, line ...string) (string, error) {
	output, err := f.commandOf(release, append([]string{"nice", "timeout", "5m"}, line...)...).CombinedOutput()
	return string(output), err
}

func (f *fleet) do(release string, line ...string) string {
	f.Helper()
	output, err := f.try(release, line...)
	if err != nil {
		f.Fatalf("%q of release %s: %v\n%s", line, release, err, output)
	}
	return output
}

func (f *fleet) pool(release string, args ...string) {
	f.Helper()
	f.do(release, slices.Concat([]string{"splitkey", "pool"}, args, []string{"--dir", "tidewell"})...)
	f.note("pool " + args[0] + " has ended")
}

func (f *fleet) guarded(release string, args ...string) {
	f.Helper()
	f.pool(release, append(args, guardianFlags...)...)
}

// follow runs a step of the page.
func (f *fleet) follow(step int) {
	f.Helper()
	printed := f.do(thisRelease, "bash", "-ec", f.steps[step][1])
	f.note(f.steps[step][1] + "--- printed:\n" + printed)
	expectLines(f.T, printed, f.steps[step][2])
}

func (f *fleet) awaitLine(name, pattern string) (match []string) {
	f.Helper()
	f.eventually(name+" logs "+pattern, func() bool {
		match = regexp.MustCompile(pattern).FindStringSubmatch(string(must(os.ReadFile(f.path(name + ".log")))))
		return match != nil
	})
	return match
}

func (f *fleet) start(release string, names ...string) {
	for _, name := range names {
		line := []string{"splitkey", "run", "--dir", name}
		if release == thisRelease && f.hasOldLog {
			line = append(line, "--accept-downtime")
		}
		f.launch(release, name, line...)
	}
	for _, name := range names {
		f.awaitLine(name, "started")
	}
}

// restart kills some operators, and waits until they are ready again, as docs/operator.md says.
func (f *fleet) restart(release string, names ...string) {
	f.Helper()
	f.kill(names...)
	f.start(release, names...)
	for _, name := range names {
		f.eventually(name+" is ready", func() bool { return f.isReady(name) })
	}
	f.note(fmt.Sprintf("%v ready with release %s", names, release))
}

func (f *fleet) overview() chain.Overview {
	return must(chain.NewClient(f.address).Overview(f.Context()))
}

// beginCounting waits until every key attests.
func (f *fleet) beginCounting() {
	f.devnet("validators", "--wait", "2m")
	f.counted = f.overview()
	f.note("every key attests")
}

// expectNoVotes watches some epochs after the present one.
func (f *fleet) expectNoVotes(signers string, epochs duty.Epoch) {
	f.Helper()
	from := f.overview().Epoch
	f.eventually("those epochs have passed", func() bool { return f.overview().Epoch > from+epochs })
	if voted := slices.DeleteFunc(f.overview().Validators, func(v chain.ValidatorResult) bool { return v.LastAttested <= from }); len(voted) > 0 {
		f.Errorf("%s have signed for %d keys", signers, len(voted))
	}
}

func (f *fleet) expectNoneMissed() {
	f.Helper()
	var votes, blocks chain.Tally
	var short []string
	for i, v := range f.overview().Validators {
		was := f.counted.Validators[i]
		if f.stoppedIn != 0 && v.PublicKey.String() == importedKey {
			v.Attestations.Owed = was.Attestations.Owed + int(f.stoppedIn-1-was.LastAttested)
		}
		if v.Attestations.Owed-was.Attestations.Owed != v.Attestations.Landed-was.Attestations.Landed && len(short) < 8 {
			short = append(short, fmt.Sprintf("validator %d (%v) went from %+v to %+v", v.Index, v.PublicKey, was.Score, v.Score))
		}
		votes.Owed, votes.Landed = votes.Owed+v.Attestations.Owed-was.Attestations.Owed, votes.Landed+v.Attestations.Landed-was.Attestations.Landed
		blocks.Owed, blocks.Landed = blocks.Owed+v.Proposals.Owed-was.Proposals.Owed, blocks.Landed+v.Proposals.Landed-was.Proposals.Landed
	}
	f.note(fmt.Sprintf("%d of %d attestations have landed, and %d of %d blocks", votes.Landed, votes.Owed, blocks.Landed, blocks.Owed))
	if votes.Owed == 0 || votes.Landed != votes.Owed {
		f.Errorf("want every attestation since epoch %d, but\n%s", f.counted.Epoch, strings.Join(short, "\n"))
	}
}

// isReady also holds for an operator that awaits its pool's migration.
func (f *fleet) isReady(name string) bool {
	client, err := monitor.Find(f.path(name, operator.StatusFile))
	if err != nil {
		return false
	}
	status, _ := client.Status(f.Context())
	return status.Ready || len(status.Unmigrated) > 0
}
