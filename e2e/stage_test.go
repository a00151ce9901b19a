package e2e

import (
	"crypto/ed25519"
	"encoding/binary"
	"encoding/json"
	"fmt"
	"io"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/splitkey/splitkey/internal/base/disk"
	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/base/vault"
	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/eth/beacon"
	"github.com/splitkey/splitkey/internal/eth/deposit"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/eth/execution"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/keys/sharedb"
	"github.com/splitkey/splitkey/internal/lab/devnet/machine"
	"github.com/splitkey/splitkey/internal/node/monitor"
	"github.com/splitkey/splitkey/internal/node/operator"
	"github.com/splitkey/splitkey/internal/pool/coordinator"
	"github.com/splitkey/splitkey/internal/pool/folder"
)

const stagePassword = "a password for tests"

// stage is an open chain, five operators and a pool, each a real process with a folder of its own.
// Only the folders are written here, since `splitkey init` would make every restart pay for a strong password.
type stage struct {
	*testing.T
	dir, address string // the chain's
	chain        *duty.Chain
	group        *machine.Group
	running      map[string]*machine.Process
	// onTurn is called for each request of the pool to the watched operator, and each answer, before it arrives.
	onTurn atomic.Pointer[func()]
	// identities has the operators' keys. They call each other as the pool does, and those calls are no turns.
	identities sync.Map
}

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func (s *stage) ok(err error) {
	s.Helper()
	if err != nil {
		s.Fatal(err)
	}
}

func (s *stage) path(names ...string) string { return filepath.Join(s.dir, filepath.Join(names...)) }

func newStage(t *testing.T, watched string) *stage {
	takeTurn(t, stageWork)
	s := &stage{T: t, dir: t.TempDir(), group: must(machine.NewGroup()), running: map[string]*machine.Process{}}
	ports := must(machine.ReservePorts(6))
	t.Cleanup(ports.Close)
	t.Cleanup(s.group.Close)
	s.address = ports.Addresses[0]
	s.spawn("chain", "devnet", "chain", "--listen", s.address, "--slot", "1s")
	var claim beacon.Claim
	s.eventually("the chain starts", func() bool {
		var err error
		claim, err = must(beacon.New("http://" + s.address)).ReadClaims(t.Context())
		return err == nil
	})
	network := claim.Network
	s.chain = duty.NewChain(network, claim.Spec)
	password := vault.PasswordOf(stagePassword)
	var records []manifest.OperatorRecord
	s.ok(disk.Save(s.path("password"), []byte(stagePassword)))
	for id := 1; id <= 5; id++ {
		name, listen := fmt.Sprint(id), ports.Addresses[id]
		record := manifest.OperatorRecord{ID: cluster.OperatorID(id), Name: "op" + name, Network: network, ConfirmedSpec: claim.Spec, Address: listen, Capacity: 100}
		if name == watched {
			record.Address = s.eavesdrop(listen)
		}
		public, identity, _ := ed25519.GenerateKey(nil)
		s.identities.Store(string(public), true)
		record = must(record.Sign(identity))
		must(sharedb.Create(must(disk.OS(s.path(name))), password, vault.Light, sharedb.NewContents(identity, record)))
		s.ok(disk.Save(s.path(name, "password"), []byte(stagePassword)))
		s.ok(operator.Config{Listen: listen, Beacon: operator.URLs{"http://" + s.address}, PasswordFile: "password"}.Save(s.path(name, operator.ConfigFile)))
		s.ok(manifest.Save(s.path(name, operator.RecordFile), record))
		records = append(records, record)
	}
	definition := must(folder.Init(s.path("pool"), folder.InitOptions{
		Definition: manifest.PoolDefinition{
			Name: "tidewell", Network: network, ChainSpec: claim.Spec, Withdrawal: duty.Address{1},
			Operators: records, Policy: manifest.Policy{FeeRecipient: duty.Address{2}},
		},
		GuardianFile: s.path("guardian"), Password: password, GuardianPassword: password, Cost: vault.Light,
	}))
	for _, name := range stageOperators {
		s.ok(manifest.Save(s.path(name, operator.PoolsDir, "tidewell.json"), definition))
	}
	s.revive()
	return s
}

func (s *stage) withPool(do func(*coordinator.Pool) error) {
	p := must(coordinator.Open(s.path("pool"), vault.PasswordOf(stagePassword)))
	node := must(beacon.New("http://" + s.address))
	p.Execution = must(execution.New("http://"+s.address, execution.Config{Network: p.Definition().Network, ChainID: node.ChainID}))
	s.ok(do(p))
	s.ok(p.Close())
}

// spawn starts a program, which must not take the processors from scenarios that keep time.
func (s *stage) spawn(name, program string, args ...string) *machine.Process {
	cmd := exec.Command("nice", append([]string{filepath.Join(bin, program)}, args...)...)
	log := must(os.Create(s.path(name + ".log")))
	cmd.Stdout, cmd.Stderr, cmd.Env = log, log, append(os.Environ(), "GOMAXPROCS=2")
	s.running[name] = must(s.group.Start(cmd, machine.Nobody))
	s.ok(log.Close())
	return s.running[name]
}

func (s *stage) kill(names ...string) {
	for _, name := range names {
		s.running[name].Signal(syscall.SIGKILL)
	}
	for _, name := range names {
		<-s.running[name].Exited()
		delete(s.running, name)
	}
}

var stageOperators = []string{"1", "2", "3", "4", "5"}

// revive starts the operators that are down, and waits until all have reached the chain.
func (s *stage) revive() {
	for _, name := range stageOperators {
		if s.running[name] == nil {
			s.spawn(name, "splitkey", "run", "--dir", s.path(name))
		}
	}
	for _, name := range stageOperators {
		s.eventually("operator "+name+" has reached the chain", func() bool {
			client, err := monitor.Find(s.path(name, operator.StatusFile))
			if err != nil {
				return false
			}
			report, _ := client.Status(s.Context())
			return report.Running && report.Operator == cluster.OperatorID(name[0]-'0')
		})
	}
}

func (s *stage) command(args ...string) *machine.Process {
	flags := []string{
		"--dir", s.path("pool"), "--password-file", s.path("password"), "--beacon", "http://" + s.address,
		"--guardian", s.path("guardian"), "--guardian-password-file", s.path("password"),
	}
	return s.spawn("pool", "splitkey", slices.Concat([]string{"pool"}, args, flags)...)
}

// succeed waits for a process, which must exit 0.
func (s *stage) succeed(name string, p *machine.Process) {
	s.Helper()
	if <-p.Exited(); !p.State().Success() {
		s.Fatalf("%s: %v\n%s", name, p.State(), must(os.ReadFile(s.path(name+".log"))))
	}
}

func (s *stage) devnet(args ...string) {
	s.Helper()
	s.succeed("devnet", s.spawn("devnet", "devnet", append(args, "--chain", s.address)...))
}

func (s *stage) eventually(what string, holds func() bool) {
	s.Helper()
	for limit := time.Now().Add(2 * time.Minute); !holds(); time.Sleep(20 * time.Millisecond) {
		if time.Now().After(limit) {
			s.Fatalf("never came true: %s", what)
		}
	}
}

// eavesdrop returns an address that leads to an operator's. It cannot read what passes, but sees who speaks.
func (s *stage) eavesdrop(address string) string {
	listener := must(net.Listen("tcp", "127.0.0.1:0"))
	s.Cleanup(func() { _ = listener.Close() })
	go func() {
		for {
			caller, err := listener.Accept()
			if err != nil {
				return
			}
			go s.connect(caller, address)
		}
	}()
	return listener.Addr().String()
}

func (s *stage) connect(caller net.Conn, address string) {
	defer func() { _ = caller.Close() }()
	called, err := net.Dial("tcp", address)
	if err != nil {
		return
	}
	// Each side says hello and proves its key in the clear, and goes on in TLS records.
	// A call's hello has no id and no incarnation. The pool is admitted once both sides have repeated their hellos. A farewell has two bytes.
	const helloSize, header, repeatedHello, farewell = 86, 5, 17 + 86, 17 + 2
	inTheClear := map[net.Conn]int64{caller: 80 + 64, called: helloSize + 1 + 80} // that are left after the caller's hello
	hello := make([]byte, helloSize)
	_, _ = io.ReadFull(io.TeeReader(caller, called), hello) // after a failure, pass ends at once
	isCall := [12]byte(hello[42:]) == [12]byte{}
	_, isOperator := s.identities.Load(string(hello[54:]))
	isPool := isCall && !isOperator
	if isCall {
		var passLength [1]byte
		_, _ = io.ReadFull(io.TeeReader(caller, called), passLength[:])
		inTheClear[caller] += int64(passLength[0])
	}
	onTurn := s.onTurn.Load()
	var repeated atomic.Int32
	var callerSpoke atomic.Bool
	pass := func(to, from net.Conn) {
		defer func() { _ = to.Close() }()
		record := make([]byte, header+1<<16)
		for _, err := io.CopyN(to, from, inTheClear[from]); err == nil; {
			if _, err := io.ReadFull(from, record[:header]); err != nil {
				return
			}
			size := int(binary.BigEndian.Uint16(record[header-2:]))
			if _, err := io.ReadFull(from, record[header:header+size]); err != nil {
				return
			}
			if repeated.Load() < 2 {
				if size == repeatedHello {
					repeated.Add(1)
				}
			} else if ours := from == caller; isPool && size > farewell && callerSpoke.Swap(ours) != ours && onTurn != nil {
				(*onTurn)()
			}
			_, err = to.Write(record[:header+size])
		}
	}
	go pass(called, caller)
	pass(caller, called)
}

// readVault returns what an operator's disk holds now.
func readVault(t *testing.T, dir string) *sharedb.Contents {
	l, err := operator.OpenShareDB(dir, must(vault.ReadPassword(filepath.Join(dir, "password"), "password")))
	if err != nil {
		t.Fatal(err)
	}
	return l.Contents()
}

// holds reports whether a vault has, in force or pending, the secret behind one of a validator's share keys.
func holds(vault *sharedb.Contents, key tbls.PublicKey, shareKeys []tbls.PublicKey) bool {
	var shares []*tbls.SecretKey
	for _, held := range vault.Validators.Get(key).Generations {
		shares = append(shares, held.Share)
	}
	for _, p := range vault.Pending {
		shares = append(shares, p.Share)
	}
	return slices.ContainsFunc(shares, func(s *tbls.SecretKey) bool { return s != nil && slices.Contains(shareKeys, s.PublicKey()) })
}

// readDeposits returns all that a pool has written, in the order of the files' names.
func readDeposits(t *testing.T, poolDir string) (all []deposit.Data) {
	for _, path := range depositFiles(poolDir) {
		var batch []deposit.Data
		if err := json.Unmarshal(must(os.ReadFile(path)), &batch); err != nil {
			t.Fatalf("%s: %v", path, err)
		}
		all = append(all, batch...)
	}
	return all
}
