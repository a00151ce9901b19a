package main

import (
	"fmt"
	"net"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/splitkey/splitkey/cmd/internal/cli"
	"github.com/splitkey/splitkey/internal/keys/sharedb"
	"github.com/splitkey/splitkey/internal/lab/released"
	"github.com/splitkey/splitkey/internal/lab/testpool"
	"github.com/splitkey/splitkey/internal/lab/tier"
	"github.com/splitkey/splitkey/internal/node/keeper"
	"github.com/splitkey/splitkey/internal/node/monitor"
	"github.com/splitkey/splitkey/internal/node/operator"
)

const staysOnV031 = "must stay on v0.3.1"

// withReleasedFolder returns a shell whose folder "a" is as a release has left it. No node answers there.
func withReleasedFolder(t *testing.T, release, name string) *shell {
	s := &shell{T: t}
	fixture := released.Unpack(t, release)
	t.Chdir(t.TempDir())
	t.Setenv(cli.PasswordVariable, "")
	s.must(os.Rename(fixture.Path(name), "a"))
	return s
}

// besideReleasedWorker adds a worker that checks nothing, and has no node.
func besideReleasedWorker(t *testing.T, release string) *shell {
	s := withReleasedFolder(t, release, "alice")
	s.answerAsOldWorkerWith(monitor.Status{})
	listener := testpool.Must(net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)}))
	held := testpool.Must(listener.File())
	t.Cleanup(func() { s.must(held.Close()); s.must(listener.Close()) })
	s.write("a/config.yaml", fmt.Sprintf("listen: %v\nbeacon: http://%[1]v", listener.Addr()))
	s.poseAsOldWorker("--dir a", "", held)
	return s
}

func TestARestartIntoThisReleaseIsRefusedForAnUnmigratedPool(t *testing.T) {
	tier.RealTime(t)
	s := besideReleasedWorker(t, "943b0e31")
	askAsWorker := func() string {
		return fmt.Sprint(checkAsSuccessor(t.Context(), testpool.Must(keeper.FindWorker(filepath.Dir(workersPID)))))
	}
	s.fails("restart --dir a", staysOnV031)
	if got := askAsWorker(); !strings.Contains(got, staysOnV031) {
		t.Errorf("the worker's own check gives %s", got)
	}
	s.fails("restart --dir a --accept-downtime", workerWasAsked)
	s.fails("restart --dir a", staysOnV031) // the restart that accepted it did not happen
}

func TestAnUpgradeWithNoPasswordIsRefusedOnceADefinitionIsGone(t *testing.T) {
	tier.RealTime(t)
	s := besideReleasedWorker(t, released.Fourth)
	s.fails("restart --dir a", workerWasAsked)
	s.must(os.Remove(testpool.Must(filepath.Glob("a/pools/*.json"))[0]))
	s.fails("restart --dir a", "whose definition is gone")
}

func TestAStartIsRefusedOnlyWhereTheUpgradeWouldStopAPool(t *testing.T) {
	stopServing := func(s *shell) {
		path := testpool.Must(filepath.Glob("a/pools/*.json"))[0]
		s.must(os.Rename(path, path+".stopped"))
	}
	loseTheLog := func(s *shell) { s.must(os.Remove(testpool.Must(filepath.Glob("a/pools/*.records"))[0])) }
	const goesOn = "the password: its file cannot be opened" // the start has come so far
	start := "run --dir a --beacon http://127.0.0.1:0 --password-file none"
	for name, c := range map[string]struct {
		release, operator string
		prepare           func(*shell)
		want              string
	}{
		"v0.1.0":                        {"c99aaf23", "alice", nil, staysOnV031},
		"v0.2.0":                        {"943b0e31", "alice", nil, staysOnV031},
		"a stopped pool with our seats": {"943b0e31", "alice", stopServing, staysOnV031},
		"a stopped pool with none":      {"943b0e31", "dave", stopServing, goesOn},
		"a migrated pool":               {"943b0e31+" + released.Fourth, "alice", nil, goesOn},
		"its log is lost":               {"943b0e31+" + released.Fourth, "alice", loseTheLog, staysOnV031},
		"a pool with no old log":        {released.Fourth, "alice", loseTheLog, goesOn},
		"it is lost after the upgrade":  {"943b0e31+" + released.Fourth, "alice", func(s *shell) { s.fails(start, goesOn); loseTheLog(s) }, goesOn},
		"the downtime was accepted":     {"943b0e31", "alice", func(s *shell) { s.fails(start+" --accept-downtime", goesOn) }, goesOn},
		"a backup is restored":          {"943b0e31", "alice", func(s *shell) { s.must(os.RemoveAll(filepath.Join("a", operator.DataDir))) }, goesOn},
	} {
		t.Run(name, func(t *testing.T) {
			s := withReleasedFolder(t, c.release, c.operator)
			if c.prepare != nil {
				c.prepare(s)
			}
			s.fails(start, c.want)
			s.fails(start, c.want)
		})
	}
}

func TestAnUpgradeIsRefusedForAKeyThatTheMigrationHasLeftOut(t *testing.T) {
	tier.RealTime(t)
	s := besideReleasedWorker(t, "943b0e31+"+released.Fourth)
	s.write("password", "not for real stake, only for tests")
	const restart = "restart --dir a --password-file password"
	s.fails(restart, workerWasAsked)
	s.must(testpool.Must(operator.OpenShareDB("a", released.Password)).Update(func(c *sharedb.Contents) bool {
		for key, v := range c.Validators.All {
			if !v.Newest().Imported() {
				c.Change(key, func(v *sharedb.ValidatorShares) { v.Newest().ValidatorID[0]++ })
			}
		}
		return true
	}))
	s.fails(restart, "has left out 4 of our keys")
	s.fails(restart+" --accept-downtime", workerWasAsked)
}
