package main

import (
	"bufio"
	"crypto/rand"
	"encoding/json"
	"fmt"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/splitkey/splitkey/cmd/internal/cli"
	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/base/vault"
	"github.com/splitkey/splitkey/internal/eth/beacon"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/keys/sharedb"
	"github.com/splitkey/splitkey/internal/lab/testpool"
	"github.com/splitkey/splitkey/internal/lab/tier"
	"github.com/splitkey/splitkey/internal/node/keeper"
	"github.com/splitkey/splitkey/internal/node/logkeeper"
	"github.com/splitkey/splitkey/internal/node/monitor"
	"github.com/splitkey/splitkey/internal/node/operator"
)

const workerWasAsked = "the old worker was asked to stop"

var workersPID = filepath.Join("a", operator.RunDir, keeper.PIDFile)

// answerAsOldWorker gives the folder "a" the status port of a healthy worker that checks nothing.
func (s *shell) answerAsOldWorker() {
	const recent = 1 << 20 // past the slot at which the chain begins
	s.answerAsOldWorkerWith(monitor.Status{Beacons: []beacon.Health{{Head: recent}}, Logs: []logkeeper.Health{{HeadEpoch: new(duty.Epoch(recent))}}})
}

func (s *shell) answerAsOldWorkerWith(status monitor.Status) {
	status.Stamps.Keeper, status.Profile.Release = true, "an earlier one"
	port := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Method == http.MethodPost {
			http.Error(w, workerWasAsked, http.StatusConflict)
		} else {
			_ = json.NewEncoder(w).Encode(status)
		}
	}))
	lock := testpool.Must(operator.Lock("a"))
	s.Cleanup(func() { port.Close(); s.must(lock.Close()) })
	s.write(filepath.Join("a", operator.StatusFile), fmt.Sprintf(`{"url": %q}`, port.URL))
}

// poseAsOldWorker starts a process with a worker's command line, environment and port.
func (s *shell) poseAsOldWorker(flags, variables string, port *os.File) {
	s.write("run", "echo; read end\n")
	worker := exec.CommandContext(s.Context(), "sh", strings.Fields("run "+flags)...)
	worker.Env, worker.ExtraFiles = strings.Fields("_SPLITKEY_KEEPER=1 "+variables), []*os.File{port}
	testpool.Must(worker.StdinPipe())
	output := testpool.Must(worker.StdoutPipe())
	s.must(worker.Start())
	s.Cleanup(func() { _ = worker.Wait() })
	testpool.Must(bufio.NewReader(output).ReadByte())
	s.write(workersPID, fmt.Sprintln(worker.Process.Pid))
}

func TestAnUpgradeIsCheckedByTheNewProgramsRules(t *testing.T) {
	tier.RealTime(t)
	s := newShellWithSlots(t, 12*time.Second)
	s.newOperator("a")
	t.Setenv(cli.PasswordVariable, "")
	s.answerAsOldWorker()
	listener := testpool.Must(net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)}))
	held := testpool.Must(listener.File())
	noNode := httptest.NewServer(http.NotFoundHandler())
	t.Cleanup(func() { noNode.Close(); s.must(held.Close()); s.must(listener.Close()) })
	listen, node := fmt.Sprintln("listen:", listener.Addr()), fmt.Sprintln("beacon:", s.beacon)
	sound, taken := listen+node, noNode.Listener.Addr().String()

	for _, c := range []struct{ config, flags, variables, want string }{
		{config: sound, want: workerWasAsked},
		{config: sound, want: "has not tried to open the vault"},
		{config: sound, flags: "--password-file password", want: workerWasAsked},
		{config: sound, flags: "--password-file /dev/fd/63", want: workerWasAsked},
		{config: listen + "deadline: 40s", flags: "--beacon " + s.beacon, variables: "SPLITKEY_DEADLINE=8s", want: workerWasAsked},
		{config: listen, want: "set beacon"},
		{config: sound + "deadline: 40s", want: "slots last only 12s"},
		{config: sound, flags: "--attestation-wait 20s", want: "attestation_wait is 20s"},
		{config: sound, variables: "SPLITKEY_DEADLINE=40s", want: "slots last only 12s"},
		{config: sound, flags: "--former-flag", want: "refuses the flags"},
		{config: node + "listen: " + taken, want: "another listen"},
		{config: sound + "status_listen: " + taken, want: "another status_listen"},
		{config: listen + "beacon: " + noNode.URL, want: "no node of the new list can serve"},
		{config: sound + "execution: " + noNode.URL, want: "no execution node of the new list can serve"},
	} {
		s.write("a/config.yaml", c.config)
		s.poseAsOldWorker(c.flags, c.variables, held)
		s.fails("restart --dir a", c.want)
	}

	s.must(os.Remove(workersPID)) // as with no /proc
	s.write("a/config.yaml", sound+"deadline: 40s")
	s.fails("restart --dir a", "slots last only 12s")
	s.write("a/config.yaml", sound)
	s.fails("restart --dir a", workerWasAsked)

	s.poseAsOldWorker("", cli.PasswordVariable+"=password", held)
	s.must(os.MkdirAll("a/pools", 0o700))
	s.write("a/pools/cut.json", "{")
	s.fails("restart --dir a", "would not serve each pool")
	s.must(os.Truncate("a/keys.vault", 200))
	s.fails("restart --dir a", "keys.vault: it is damaged")
}

func TestAnUpgradeGoesByTheWorkersPasswordAndNotTheShells(t *testing.T) {
	tier.RealTime(t)
	s := newShellWithSlots(t, 12*time.Second)
	s.newOperator("a")
	s.write("another", "the pool's own password")
	t.Setenv(cli.PasswordVariable, "another")
	s.answerAsOldWorker()
	listener := testpool.Must(net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)}))
	held := testpool.Must(listener.File())
	t.Cleanup(func() { s.must(held.Close()); s.must(listener.Close()) })
	s.write("a/config.yaml", fmt.Sprintln("listen:", listener.Addr())+fmt.Sprintln("beacon:", s.beacon))
	s.poseAsOldWorker("--password-file password", "", held)
	s.fails("restart --dir a", workerWasAsked)
}

// besideOldWorker returns a shell whose folder "a" has sound settings, and a worker that has these flags.
func besideOldWorker(t *testing.T, flags string) *shell {
	s := newShellWithSlots(t, 12*time.Second)
	s.newOperator("a")
	t.Setenv(cli.PasswordVariable, "")
	s.answerAsOldWorker()
	listener := testpool.Must(net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)}))
	held := testpool.Must(listener.File())
	t.Cleanup(func() { s.must(held.Close()); s.must(listener.Close()) })
	s.write("a/config.yaml", fmt.Sprintln("listen:", listener.Addr())+fmt.Sprintln("beacon:", s.beacon))
	s.poseAsOldWorker(flags, "", held)
	return s
}

func TestTheNextProgramChecksItselfForAWorker(t *testing.T) {
	tier.RealTime(t)
	for flags, want := range map[string]string{"": "<nil>", "--deadline 40s": "slots last only 12s", "--former-flag": "refuses the flags"} {
		t.Run(flags, func(t *testing.T) {
			besideOldWorker(t, "--dir a "+flags)
			worker := testpool.Must(keeper.FindWorker(filepath.Dir(workersPID)))
			if err := checkAsSuccessor(t.Context(), worker); !strings.Contains(fmt.Sprint(err), want) {
				t.Errorf("got %v, want %s", err, want)
			}
		})
	}
}

func TestARestartIsRefusedForAnotherProgramsSocketOnItsOwnPort(t *testing.T) {
	tier.RealTime(t)
	s := besideOldWorker(t, "")
	sound := s.read("a/config.yaml")
	_, port, _ := strings.Cut(strings.Fields(sound)[1], ":")
	stream, datagrams := testpool.Must(net.Listen("tcp", "127.0.0.2:"+port)), testpool.Must(net.ListenPacket("udp", "127.0.0.3:"+port))
	t.Cleanup(func() { s.must(stream.Close()); s.must(datagrams.Close()) })
	for host, want := range map[string]string{
		"127.0.0.1": workerWasAsked, "127.0.0.4": workerWasAsked,
		"127.0.0.2": "another program has", "127.0.0.3": "another program has", "0.0.0.0": "another program has",
	} {
		s.write("a/config.yaml", strings.Replace(sound, "127.0.0.1", host, 1))
		s.fails("restart --dir a", want)
	}
	s.write("a/config.yaml", sound+"status_listen: localhost:"+port)
	s.fails("restart --dir a", "the same port")
}

func TestAnUpgradeIsRefusedOnceASharesDefinitionIsGone(t *testing.T) {
	tier.RealTime(t)
	s := besideOldWorker(t, "--password-file password")
	db := testpool.Must(operator.OpenShareDB("a", testpool.Must(vault.ReadPassword("password", "password"))))
	s.must(db.Update(func(c *sharedb.Contents) bool {
		held := sharedb.CertifiedShare{Share: testpool.Must(tbls.GenerateKey(rand.Reader))}
		c.Validators.Set(held.PublicKey, sharedb.ValidatorShares{Generations: []sharedb.CertifiedShare{held}})
		return true
	}))
	s.fails("restart --dir a", "whose definition is gone")
}
