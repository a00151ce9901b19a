package e2e

import (
	"crypto/ed25519"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/splitkey/splitkey/internal/base/disk"
	"github.com/splitkey/splitkey/internal/base/vault"
	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/keys/sharedb"
	"github.com/splitkey/splitkey/internal/lab/devnet/machine"
	"github.com/splitkey/splitkey/internal/node/monitor"
	"github.com/splitkey/splitkey/internal/node/operator"
	"github.com/splitkey/splitkey/internal/pool/folder"
)

// The NAT of this file is the kernel's own, where that of the scenarios is the lab's. Every machine is a namespace:
//
//	op1 ── router1 ──┐
//	 …        …      ├── internet: a bridge, the chain and the pool
//	op4 ── router4 ──┤
//	op5, op6 ────────┘

const (
	internet      = "internet"
	streetChain   = "198.18.0.254:5052"
	streetSlot    = 2 * time.Second
	homeRouterNAT = `
table ip home {
	chain out { type nat hook postrouting priority srcnat; oifname "wan" masquerade fully-random; }
	chain through { type filter hook forward priority filter; iifname "wan" ct state != established drop; }
	chain in { type filter hook input priority filter; iifname "wan" drop; }
}`
)

var atHome = []string{"op1", "op2", "op3", "op4"}

// street is a stage whose processes live on machines of their own.
type street struct {
	*stage
	machines map[string]string // the id of the process that holds each namespace
}

func needRouters(t *testing.T) {
	for _, program := range []string{"ip", "nft", "nsenter", "unshare"} {
		if _, err := exec.LookPath(program); err != nil {
			t.Skip("home routers need iproute2, nftables and util-linux:", err)
		}
	}
	trial := exec.Command("unshare", "--net", "sh", "-ec", "ip link add type veth; ip link add type bridge; nft -f -")
	trial.Stdin = strings.NewReader(homeRouterNAT)
	if output, err := trial.CombinedOutput(); err != nil {
		t.Skipf("home routers need root, and a kernel with veth, bridges and nftables: %v: %.80s", err, output)
	}
}

// addMachine makes a namespace that has no name, and so ends with the test however that ends.
func (s *street) addMachine(name string) {
	cmd := exec.Command("sleep", "infinity")
	cmd.SysProcAttr = &syscall.SysProcAttr{Cloneflags: syscall.CLONE_NEWNET, Pdeathsig: syscall.SIGKILL}
	s.ok(cmd.Start())
	s.Cleanup(func() {
		_ = cmd.Process.Kill()
		_ = cmd.Wait()
	})
	s.machines[name] = strconv.Itoa(cmd.Process.Pid)
	s.shell(name, "ip link set lo up")
}

func (s *street) commandOn(name string, args ...string) *exec.Cmd {
	cmd := exec.Command("nsenter", slices.Concat([]string{"--net", "--target", s.machines[name]}, args)...)
	cmd.Env = append(os.Environ(), "GOMAXPROCS=2", "PATH="+bin+":"+os.Getenv("PATH"))
	return cmd
}

// on runs a command on a machine, and returns what it has printed. The command must succeed.
func (s *street) on(name string, args ...string) string {
	s.Helper()
	output, err := s.commandOn(name, args...).CombinedOutput()
	if err != nil {
		s.Fatalf("%s: %v: %v\n%s", name, args, err, output)
	}
	return string(output)
}

func (s *street) shell(name, format string, args ...any) {
	s.Helper()
	s.on(name, "sh", "-ec", fmt.Sprintf(format, args...))
}

func (s *street) start(name, on string, args ...string) {
	cmd := s.commandOn(on, args...)
	log := must(os.OpenFile(s.path(name+".log"), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600))
	cmd.Stdout = log
	cmd.Stderr = log
	s.running[name] = must(s.group.Start(cmd, machine.Nobody))
	s.ok(log.Close())
}

func (s *street) startOperator(name string) {
	s.start(name, name, "splitkey", "run", "--dir", s.path(name))
}

func publicAddress(host int) string { return fmt.Sprintf("198.18.0.%d:%s", host, manifest.DefaultPort) }

// plugIn connects a new machine to the internet.
func (s *street) plugIn(name string, host int) {
	s.addMachine(name)
	s.shell(internet, "ip link add %s master street up type veth peer wan netns %s", name, s.machines[name])
	s.renumber(name, host)
}

func (s *street) renumber(name string, host int) {
	s.shell(name, "ip address flush dev wan; ip address add 198.18.0.%d/24 dev wan; ip link set wan up", host)
}

// addHome gives every home the same private network, as real ones have.
func (s *street) addHome(name string, host int) {
	router := fmt.Sprint("router", host)
	s.plugIn(router, host)
	s.addMachine(name)
	s.shell(router, `ip link add lan up type veth peer lan netns %s; ip address add 192.168.1.1/24 dev lan
		echo 1 > /proc/sys/net/ipv4/ip_forward; echo '%s' | nft -f -`, s.machines[name], homeRouterNAT)
	s.shell(name, "ip address add 192.168.1.2/24 dev lan; ip link set lan up; ip route add default via 192.168.1.1")
}

func newStreet(t *testing.T) *street {
	needRouters(t)
	takeTurn(t, stageWork)
	s := &street{machines: map[string]string{}}
	s.stage = &stage{T: t, dir: t.TempDir(), group: must(machine.NewGroup()), running: map[string]*machine.Process{}}
	t.Cleanup(s.group.Close)
	s.addMachine(internet)
	s.shell(internet, "ip link add street up type bridge; ip address add 198.18.0.254/24 dev street")
	for i, name := range atHome {
		s.addHome(name, i+1)
	}
	s.plugIn("op5", 5)
	s.plugIn("op6", 6)
	s.start("chain", internet, "devnet", "chain", "--listen", streetChain, "--slot", streetSlot.String())
	s.foundPool()
	for id := 1; id <= 6; id++ {
		s.startOperator(fmt.Sprint("op", id))
	}
	return s
}

// foundPool writes the folders, with light passwords. Only the operators at home have room for a seat.
func (s *street) foundPool() {
	s.ok(disk.Save(s.path("password"), []byte(stagePassword)))
	var fingerprint []string
	s.eventually("the chain starts", func() bool {
		fingerprint = regexp.MustCompile(`Chain spec (\S+)`).FindStringSubmatch(s.logOf("chain"))
		return fingerprint != nil
	})
	s.on(internet, "splitkey", "init", "--dir", s.path("model"), "--name", "model", "--address", publicAddress(9),
		"--capacity", "0", "--beacon", "http://"+streetChain, "--chain-spec", fingerprint[1],
		"--password-file", s.path("password"))
	model := must(operator.LoadRecord(s.path("model")))

	password := vault.PasswordOf(stagePassword)
	config := operator.Config{
		Listen: ":" + manifest.DefaultPort, Beacon: operator.URLs{"http://" + streetChain},
		PasswordFile: s.path("password"),
	}
	var records []manifest.OperatorRecord
	for id := 1; id <= 6; id++ {
		record := model
		record.ID = cluster.OperatorID(id)
		record.Name = fmt.Sprint("op", id)
		record.Address = publicAddress(id)
		if slices.Contains(atHome, record.Name) {
			record.Capacity = 100
		}
		_, identity, _ := ed25519.GenerateKey(nil)
		record = must(record.Sign(identity))
		folder := must(disk.OS(s.path(record.Name)))
		must(sharedb.Create(folder, password, vault.Light, sharedb.NewContents(identity, record)))
		s.ok(config.Save(s.path(record.Name, operator.ConfigFile)))
		s.ok(manifest.Save(s.path(record.Name, operator.RecordFile), record))
		records = append(records, record)
	}
	definition := must(folder.Init(s.path("pool"), folder.InitOptions{
		Definition: manifest.PoolDefinition{
			Name: "tidewell", Network: model.Network, ChainSpec: model.ChainSpec(), Withdrawal: duty.Address{1},
			Operators: records,
			Policy:    manifest.Policy{FeeRecipient: duty.Address{2}},
		},
		GuardianFile: s.path("guardian"), Password: password, GuardianPassword: password, Cost: vault.Light,
	}))
	for _, record := range records {
		s.ok(manifest.Save(s.path(record.Name, operator.PoolsDir, "tidewell.json"), definition))
	}
}

func (s *street) logOf(name string) string { return string(must(os.ReadFile(s.path(name + ".log")))) }

func (s *street) pool(args ...string) {
	s.Helper()
	args = append(args, "--dir", s.path("pool"), "--password-file", s.path("password"))
	args = append(args, "--beacon", "http://"+streetChain)
	if args[0] != "plan" {
		args = append(args, "--guardian", s.path("guardian"), "--guardian-password-file", s.path("password"))
	}
	began := time.Now()
	output := s.on(internet, append([]string{"splitkey", "pool"}, args...)...)
	s.Logf("pool %s took %.1f s:\n%s", args[0], time.Since(began).Seconds(), output)
}

// status is zero while the operator does not answer.
func (s *street) status(name string) (status monitor.Status) {
	output, _ := s.commandOn(name, "splitkey", "status", "--json", "--dir", s.path(name)).Output()
	_ = json.Unmarshal(output, &status)
	return status
}

// awaitRelayedLinks returns how long it took until these operators had three links each, all of them forwarded.
func (s *street) awaitRelayedLinks(names ...string) time.Duration {
	began := time.Now()
	for _, name := range names {
		s.eventually(name+" has three forwarded links", func() bool { return len(s.status(name).Links.Relayed) == 3 })
	}
	return time.Since(began)
}

var chainLine = regexp.MustCompile(`attestations +(\d+)/(\d+) +proposals +(\d+)/(\d+)`)

// expectDuties lets the slot under way pass. Every duty of the slots after it must land, proposals among them.
func (s *street) expectDuties(when string) {
	s.Helper()
	const slots = 4
	lines := func() [][]string { return chainLine.FindAllStringSubmatch(s.logOf("chain"), -1) }
	first := len(lines()) + 1
	s.eventually("the chain goes on", func() bool { return len(lines()) >= first+slots })
	proposed := false
	for _, line := range lines()[first : first+slots] {
		if line[1] != line[2] || line[3] != line[4] {
			s.Errorf("%s: %s", when, line[0])
		}
		proposed = proposed || line[3] != "0"
	}
	if !proposed {
		s.Errorf("%s, nothing was proposed:\n%s", when, s.logOf("chain"))
	}
}

func TestACommitteeBehindHomeRoutersFromCreationToExit(t *testing.T) {
	t.Parallel()
	s := newStreet(t)
	const validators = 8
	for _, name := range atHome {
		s.eventually(name+" has its forwarders", func() bool { return len(s.status(name).Reach.Relays) == 2 })
	}
	// Until it has placed its start, an operator has a problem, and doctor may rightly fail.
	s.eventually("op1 is ready", func() bool { return s.status("op1").Ready })
	said := s.on("op1", "splitkey", "doctor", "--quick", "--dir", s.path("op1"))
	if !strings.Contains(said, "is shut") {
		t.Errorf("doctor misses the router:\n%s", said)
	}

	s.pool("plan", "--validators", fmt.Sprint(validators))
	s.pool("create")
	s.on(internet, "devnet", "deposit", "--chain", streetChain, depositFiles(s.path("pool"))[0])
	s.awaitRelayedLinks(atHome...)
	s.on(internet, "devnet", "validators", "--chain", streetChain, "--wait", "2m")
	s.expectDuties("after the creation")

	movers := atHome[:2]
	s.kill(movers...)
	for i, name := range movers {
		s.renumber(fmt.Sprint("router", i+1), 101+i)
		s.on(name, "splitkey", "record", "--dir", s.path(name), "--address", publicAddress(101+i))
	}
	for _, name := range movers {
		s.startOperator(name)
	}
	took := s.awaitRelayedLinks(movers...)
	t.Logf("the two that moved were linked again after %v", took)
	if took > streetSlot {
		t.Error("that is more than a slot")
	}
	for _, name := range movers {
		s.eventually(name+" signs again", func() bool { return s.status(name).Ready })
	}

	s.kill("op4")
	s.expectDuties("with a member dead")
	s.kill("op5")
	s.expectDuties("with a member and a forwarder dead")

	s.pool("refresh", "--all", "--without", "op4", "--timeout", "5s")
	key := readDeposits(t, s.path("pool"))[0].PublicKey
	db := must(operator.OpenShareDB(s.path("op1"), vault.PasswordOf(stagePassword)))
	newest := db.Contents().Validators.Get(key).Newest()
	if newest.Generation != 1 {
		t.Fatalf("op1 has generation %d after the refresh", newest.Generation)
	}
	s.eventually("the new shares sign", func() bool { return s.status("op1").Slot >= newest.LowWatermark.Slot })
	s.expectDuties("after the refresh")

	s.pool("exit", "--all", "--yes", "--timeout", "5s")
	s.eventually("all have exited", func() bool {
		return strings.Count(s.on(internet, "devnet", "validators", "--chain", streetChain), "exited") == validators
	})
	said = s.on(internet, "devnet", "validators", "--chain", streetChain)
	if !strings.Contains(said, " 0 slashed") {
		t.Error(said)
	}
}
