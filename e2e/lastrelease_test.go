package e2e

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/splitkey/splitkey/internal/lab/released"
)

// install replaces the program that an operator runs from its own folder.
func (f *fleet) install(release, name string) {
	f.do(thisRelease, "install", filepath.Join(bin, release, "splitkey"), filepath.Join(name, "splitkey"))
}

// restartService stops an operator in order, and starts a release from the operator's own folder.
func (f *fleet) restartService(release, name string) {
	f.Helper()
	f.stopService(name)
	f.install(release, name)
	f.launch(thisRelease, name, filepath.Join(name, "splitkey"), "run", "--dir", name)
	f.awaitReady(name)
}

func (f *fleet) stopService(name string) {
	f.running[name].Signal(syscall.SIGTERM)
	<-f.running[name].Exited()
}

// restartWorker installs this release, and has some release's command ask the running worker for a restart.
func (f *fleet) restartWorker(asking, name string, flags ...string) {
	f.Helper()
	f.install(thisRelease, name)
	f.note(f.do(asking, append([]string{"splitkey", "restart", "--dir", name}, flags...)...))
	f.awaitReady(name)
}

func (f *fleet) awaitReady(name string) {
	f.Helper()
	f.eventually(name+" is ready", func() bool { return f.isReady(name) })
	f.note(name + " is ready")
}

func (f *fleet) expectFailure(want, release string, line ...string) {
	f.Helper()
	if out, err := f.try(release, append([]string{"splitkey"}, line...)...); err == nil || !strings.Contains(out, want) {
		f.Errorf("%q of release %s gives %v, want %q:\n%s", line, release, err, want, out)
	}
}

// The changelog's steps. Each operator upgrades in another way, and keys are reshared while the members run both releases.
func TestScriptAFleetOfTheLastReleaseUpgradesOneByOne(t *testing.T) {
	last := released.Fourth
	f := newFleet(t, last)
	f.restartService(last, "alice")
	f.restartService(last, "bob")
	f.do(thisRelease, "cp", "-a", "tidewell", "backup")
	f.pool(thisRelease, "status")
	f.expectRefusal(last)

	f.restartWorker(thisRelease, "alice")
	f.restartWorker(last, "bob") // as from a container's image
	f.guarded(thisRelease, "refresh", "--all")
	f.restartService(thisRelease, "carol")
	f.upgrade("dave", "erin")
	f.expectNoneMissed()

	f.expectFailure("", last, slices.Concat([]string{"pool", "exit", "--all", "--save", "exits.json", "--dir", "backup"}, guardianFlags)...)
	if exits, _ := os.ReadFile(f.path("exits.json")); strings.Contains(string(exits), "signature") {
		f.Errorf("the operators have signed for the last release's pool program:\n%s", exits)
	}
	f.replaceAndStop()
}

// Either release's pool program reshares the keys while the members run both releases.
func TestScriptAFleetOfV040UpgradesOneByOne(t *testing.T) {
	last := released.Fifth
	f := newFleet(t, last)
	f.restartService(last, "alice")
	f.restartWorker(thisRelease, "alice")
	f.guarded(last, "refresh", "--all")
	f.restartService(thisRelease, "bob")
	f.guarded(thisRelease, "refresh", "--all")
	f.upgrade("carol", "dave", "erin")
	f.expectNoneMissed()
	f.replaceAndStop()
}

// The pool that wants no downtime migrates on the last release, and its operators cannot upgrade by mistake before that.
func TestScriptAPoolMigratesOnTheLastReleaseAndThenUpgrades(t *testing.T) {
	last := released.Fourth
	f := newFleet(t, released.Commits[1])
	f.follow(prepareStep)
	for _, name := range slices.Backward(released.Operators) {
		f.restartService(last, name)
	}

	worker := f.path("alice", "run", "worker.pid")
	before := must(os.ReadFile(worker))
	f.install(thisRelease, "alice")
	f.expectFailure("must stay on v0.3.1", thisRelease, "restart", "--dir", "alice")
	f.expectFailure("does not run", last, "restart", "--dir", "alice")
	if !slices.Equal(before, must(os.ReadFile(worker))) {
		f.Error("a refused upgrade has ended the worker")
	}
	f.stopService("bob")
	f.expectFailure("must stay on v0.3.1", thisRelease, "run", "--dir", "bob")
	f.restartService(last, "bob")

	f.guarded(last, "migrate")
	f.pool(thisRelease, "status")
	f.restartWorker(thisRelease, "alice")
	for _, name := range released.Operators[1:] {
		f.restartService(thisRelease, name)
	}
	f.replaceAndStop()
}

// The worker of the last release has the new program check itself, with no flag of the command's.
func TestScriptAPoolsOperatorAcceptsTheDowntimeInARestart(t *testing.T) {
	f := newFleetWithNoKeys(t, released.Commits[1])
	f.restartService(released.Fourth, "erin")
	f.restartWorker(thisRelease, "erin", "--accept-downtime")
}
