package e2e

import (
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/splitkey/splitkey/internal/eth/beacon"
	"github.com/splitkey/splitkey/internal/eth/execution"
	"github.com/splitkey/splitkey/internal/keys/lane"
	"github.com/splitkey/splitkey/internal/keys/mandate"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/lab/devnet/machine"
	"github.com/splitkey/splitkey/internal/pool/folder"
	"github.com/splitkey/splitkey/internal/pool/logcopy"
	"github.com/splitkey/splitkey/internal/pool/store"
)

// postgres is a real server, with a folder and a port of its own.
type postgres struct {
	*testing.T
	programs, dir, port, url string
}

// nobody runs the server in root's place, since PostgreSQL refuses root.
const nobody = 65534

func startPostgres(t *testing.T) *postgres {
	found, _ := filepath.Glob("/usr/lib/postgresql/*/bin/initdb")
	if len(found) == 0 {
		t.Skip("skipped: this needs a PostgreSQL server, such as Debian's package postgresql")
	}
	ports := must(machine.ReservePorts(1))
	t.Cleanup(ports.Close)
	_, port, _ := strings.Cut(ports.Addresses[0], ":")
	// Another user must reach the folder, which rules out t.TempDir.
	p := &postgres{T: t, programs: filepath.Dir(found[0]), dir: must(os.MkdirTemp("", "postgres")), port: port}
	p.url = "postgres://tidewell@127.0.0.1:" + port + "/postgres"
	t.Cleanup(func() { check(os.RemoveAll(p.dir)) })
	if os.Geteuid() == 0 {
		check(os.Chown(p.dir, nobody, nobody))
	}
	p.run("initdb", "--username", "tidewell", "--auth", "trust", "--no-sync")
	p.start()
	t.Cleanup(p.kill)
	return p
}

func (p *postgres) run(program string, args ...string) {
	cmd := exec.Command(filepath.Join(p.programs, program), append(args, "--pgdata", "data")...)
	cmd.Dir = p.dir
	if os.Geteuid() == 0 {
		cmd.SysProcAttr = &syscall.SysProcAttr{Credential: &syscall.Credential{Uid: nobody, Gid: nobody}}
	}
	if output, err := cmd.CombinedOutput(); err != nil {
		p.Fatalf("%s %v: %v\n%s", program, args, err, output)
	}
}

func (p *postgres) start() {
	p.run("pg_ctl", "start", "--log", "log", "--options", "-h 127.0.0.1 -k '' -p "+p.port)
}

// kill ends every process of the server at once, so the next start recovers as from a crash.
func (p *postgres) kill() { p.run("pg_ctl", "stop", "--mode", "immediate") }

// sql runs statements in a session of their own, and returns how many rows the last one has.
func (p *postgres) sql(text string) int64 {
	conn := must(pgx.Connect(p.Context(), p.url))
	defer func() { check(conn.Close(p.Context())) }()
	return must(conn.Exec(p.Context(), text)).RowsAffected()
}

// sharedPool is a run whose pool has four folders and one store.
type sharedPool struct {
	*copies
	server     *postgres
	definition manifest.PoolDefinition
}

func startSharedPool(t *testing.T, slots int) *sharedPool {
	s := &sharedPool{server: startPostgres(t), copies: startCopies(t, slots)}
	s.flags = append(s.flags, "--store", s.server.url)
	for len(s.folders) < 4 {
		folder := t.TempDir()
		for _, name := range []string{"definition.json", "pool.vault", "payer.vault"} {
			s.must(os.Link(filepath.Join(s.folders[0], name), filepath.Join(folder, name)))
		}
		s.folders = append(s.folders, folder)
	}
	s.definition = must(manifest.LoadPoolDefinition(filepath.Join(s.folders[0], "definition.json")))
	// A run's pool is older than its chain, and learns the genesis from the operators' later records.
	records := must(filepath.Glob(filepath.Join(s.dir, "operators", "*", "record.json")))
	if s.command(s.folders[0], append([]string{"add"}, records...)...) != 0 {
		t.Fatal("the pool cannot begin with an empty store")
	}
	return s
}

func (s *sharedPool) resume() {
	if s.command(s.folders[0], "resume") != 0 {
		s.Fatal("the pool cannot go on with its store")
	}
}

// beforeEachWrite has the server run some PL/pgSQL before each statement that changes these tables.
func (s *sharedPool) beforeEachWrite(body string, tables ...string) {
	id := s.definition.ID()
	script := `DROP FUNCTION IF EXISTS hook CASCADE; DROP SEQUENCE IF EXISTS writes; CREATE SEQUENCE writes;
		CREATE FUNCTION hook() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN ` + body + ` RETURN NULL; END $$;`
	for _, table := range tables {
		script += fmt.Sprintf(`CREATE TRIGGER hook BEFORE INSERT ON splitkey_%x.%s EXECUTE FUNCTION hook();`, id[:8], table)
	}
	s.server.sql(script)
}

// countMandates counts in the chain's log, once the transactions that were sent have had their blocks.
func (s *sharedPool) countMandates(matches func(*mandate.Mandate) bool) (count int) {
	time.Sleep(2 * time.Duration(s.definition.ChainSpec.SlotMS) * time.Millisecond)
	f := must(folder.Open(s.Context(), s.folders[0], folder.Access{ReadOnly: true, StoreURL: s.server.url}))
	defer func() { check(f.Close()) }()
	url := s.flags[slices.Index(s.flags, "--beacon")+1]
	node := must(execution.New(url, execution.Config{Network: s.definition.Network, ChainID: must(beacon.New(url)).ChainID}))
	log := must(logcopy.Open(f))
	check(log.Sync(s.Context(), node, func() []lane.Source { return nil }))
	for _, m := range must(log.Mandates()) {
		if matches(m) {
			count++
		}
	}
	return count
}

// claim runs a command, and returns how many of its mandates are in the log, by its own account.
func (s *sharedPool) claim(folder string, args ...string) (mandates int, failed bool) {
	output, code := splitkey(s.T, "", slices.Concat([]string{"pool"}, args, s.flags, []string{"--dir", folder})...)
	s.Logf("pool %.40s: exit %d\n%.1500s", strings.Join(args, " "), code, output)
	switch {
	case code == 0 || strings.Contains(output, "MAY BE IN THE LOG"):
		return 1, code != 0
	case !strings.Contains(output, "nothing was changed") && !strings.Contains(output, "NO MANDATE"):
		s.Error("the command does not say whether its change is in the log")
	}
	return 0, true
}

func TestFourCommandsRaceOnAStoreThatIsKilled(t *testing.T) {
	t.Parallel()
	s := startSharedPool(t, 30)
	// The second command to append hangs as it saves its record. The last two still wait for their turns.
	s.beforeEachWrite(`IF nextval('public.writes') = 2 THEN PERFORM pg_sleep(60); END IF;`, "headers")
	claims := make([]int, len(s.folders))
	failures := make([]bool, len(s.folders))
	var running sync.WaitGroup
	for i, folder := range s.folders {
		running.Go(func() { claims[i], failures[i] = s.claim(folder, "policy", "--graffiti", fmt.Sprint("folder-", i)) })
	}
	const hanging = `SELECT FROM pg_stat_activity WHERE wait_event = 'PgSleep'`
	for limit := time.Now().Add(time.Minute); s.server.sql(hanging) == 0; time.Sleep(20 * time.Millisecond) {
		if time.Now().After(limit) {
			t.Fatal("no second command came to save an entry")
		}
	}
	s.server.kill()
	running.Wait()
	s.server.start()
	s.beforeEachWrite("")
	s.resume()

	var loggedButFailed int
	for i, claim := range claims {
		logged := s.countMandates(func(m *mandate.Mandate) bool {
			return m.Policy != nil && m.Policy.Policy.Graffiti == fmt.Sprint("folder-", i)
		})
		if logged != claim {
			t.Errorf("the log has the change of folder %d %d times, and its command said %d", i, logged, claim)
		}
		if failures[i] {
			loggedButFailed += logged
		}
	}
	if loggedButFailed != 1 {
		t.Errorf("%d commands were cut off after their records were sent, want 1", loggedButFailed)
	}
	s.held()
}

func TestAResharingSurvivesTheLossOfItsStoreAtEveryWrite(t *testing.T) {
	t.Parallel()
	s := startSharedPool(t, 110) // each write's resharing takes four epochs
	validators := s.cluster().Validators
	isResharing := func(m *mandate.Mandate) bool { return m.Reshare != nil }
	claimed := 0
	for write, failed := 1, true; failed && !t.Failed(); write++ {
		cut := fmt.Sprintf(`IF nextval('public.writes') = %d THEN PERFORM pg_terminate_backend(pg_backend_pid()); END IF;`, write)
		s.beforeEachWrite(cut, "headers", "bodies", "documents", "certificates", "erasures")
		var mandates int
		mandates, failed = s.claim(s.folders[write%4], "refresh", validators[write].PublicKey.String())
		claimed += mandates
		s.beforeEachWrite("")
		s.resume()
		if logged := s.countMandates(isResharing); logged != claimed {
			t.Fatalf("after a cut at write %d the log has %d resharings, and the commands said %d", write, logged, claimed)
		}
		if !failed && write < 4 {
			t.Errorf("a resharing wrote only %d times: a mandate, a sharing and a certificate are three", write-1)
		}
	}
	s.held()
}

// cutAfter returns the URL of the server behind a proxy, which ends one session once its client has written so often.
func (p *postgres) cutAfter(writes int) (url string, wasCut func() bool) {
	listener := must(net.Listen("tcp", "127.0.0.1:0"))
	p.Cleanup(func() { _ = listener.Close() })
	var cut atomic.Bool
	go func() {
		client, err := listener.Accept()
		if err != nil {
			return
		}
		server := must(net.Dial("tcp", "127.0.0.1:"+p.port))
		defer func() { _, _ = client.Close(), server.Close() }()
		go func() { _, _ = io.Copy(client, server) }()
		data := make([]byte, 1<<16)
		for range writes {
			n, err := client.Read(data)
			if err != nil {
				return
			}
			_, _ = server.Write(data[:n])
		}
		_, err = client.Read(data)
		cut.Store(err == nil)
	}()
	return "postgres://tidewell@" + listener.Addr().String() + "/postgres?sslmode=disable", cut.Load
}

func TestALostConnectionIsNotTakenForADamagedStore(t *testing.T) {
	server := startPostgres(t)
	for writes := 1; ; writes++ {
		url, wasCut := server.cutAfter(writes)
		opened, err := store.Open(t.Context(), url, manifest.Digest{byte(writes)}, func() {})
		if err == nil {
			check(opened.Close())
			return
		}
		if !wasCut() || !errors.Is(err, store.ErrDisconnected) && !strings.Contains(err.Error(), "nothing was changed") {
			t.Fatalf("after %d writes: %v", writes, err)
		}
	}
}

func TestReadersRunWhileAWriterHasTheSharedStore(t *testing.T) {
	t.Parallel()
	s := startSharedPool(t, 20)
	key, file := s.cluster().Validators[0].PublicKey, filepath.Join(t.TempDir(), "validators.csv")
	check(os.WriteFile(file, fmt.Appendf(nil, "pubkey,customer\n%v,Acme\n", key), 0o600))
	if s.command(s.folders[0], "settings", "apply", file, "--yes") != 0 {
		t.Fatal("the customer was not saved")
	}
	writer := must(store.Open(t.Context(), s.server.url, s.definition.ID(), func() {}))
	defer func() { check(writer.Close()) }()
	flags := []string{"--dir", s.folders[3], "--store", s.server.url, "--beacon", s.flags[slices.Index(s.flags, "--beacon")+1]}
	flags = append(flags, "--password-file", s.flags[slices.Index(s.flags, "--password-file")+1], "--json")
	for reader, want := range map[string]string{"status": key.String(), "policy": `"fee_recipient"`, "settings list": `"Acme"`, "log": `"create"`} {
		output, _ := splitkey(t, "", slices.Concat([]string{"pool"}, strings.Fields(reader), flags)...)
		if !strings.Contains(output, want) || strings.Contains(output, "Waiting") {
			t.Errorf("pool %s: %.2000s", reader, output)
		}
	}
}
