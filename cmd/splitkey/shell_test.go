package main

import (
	"bufio"
	"bytes"
	"context"
	"fmt"
	"io"
	"os"
	"runtime"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/spf13/cobra"

	"github.com/splitkey/splitkey/cmd/internal/cli"
	"github.com/splitkey/splitkey/cmd/internal/poolcli"
	"github.com/splitkey/splitkey/internal/base/tpm"
	"github.com/splitkey/splitkey/internal/base/vault"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/lab/devnet"
)

const (
	secret     = "hunter2-hunter2"
	withdrawal = "0x5aAeb6053F3E94C9b9A09f33669435E7Ef1BeAed" // an example of EIP-55
)

func TestMain(m *testing.M) {
	// With one thread, `splitkey run` would start this program afresh in the middle of a test.
	runtime.GOMAXPROCS(max(2, runtime.GOMAXPROCS(0)))
	m.Run()
}

// testMachine is the one whose TPM `init --tpm` takes.
var testMachine = tpm.ThisMachine()

// newCommand returns the program's command, to be run in the test's own process.
func newCommand() *cobra.Command { return commandWith(&options{machine: testMachine}) }

// shell is an empty folder with password files, beside a chain.
type shell struct {
	*testing.T
	beacon string
}

// newShell has short slots, since most of a pool's commands wait for finality.
func newShell(t *testing.T) *shell { return newShellWithSlots(t, 250*time.Millisecond) }

func newShellWithSlots(t *testing.T, slot time.Duration) *shell {
	t.Chdir(t.TempDir())
	t.Setenv(cli.PasswordVariable, "password")
	strong := vault.Strong
	vault.Strong = vault.Light
	s := &shell{T: t}
	for _, name := range []string{"password", "second"} {
		s.write(name, name+secret)
	}

	said, out := io.Pipe()
	ctx, stop := context.WithCancel(t.Context())
	go func() {
		_, err := devnet.OpenChain{Listen: "127.0.0.1:0", Slot: slot, SlotsPerEpoch: 2, ActivationEpochs: 2, Out: out}.Serve(ctx)
		out.CloseWithError(err)
	}()
	t.Cleanup(func() {
		stop()
		_, _ = io.Copy(io.Discard, said)
		vault.Strong = strong
	})
	line, err := bufio.NewReader(said).ReadString('\n')
	s.must(err)
	go func() { _, _ = io.Copy(io.Discard, said) }() // a chain with validators prints each slot, and waits until that is read
	s.beacon = strings.TrimSpace(strings.TrimPrefix(line, "Beacon API at"))
	return s
}

func (s *shell) must(err error) {
	s.Helper()
	if err != nil {
		s.Fatal(err)
	}
}

func (s *shell) write(path, text string) { s.must(os.WriteFile(path, []byte(text), 0o600)) }

func (s *shell) read(path string) string {
	data, err := os.ReadFile(path)
	s.must(err)
	return string(data)
}

// terminal takes both of a command's outputs. The lines of its progress come from another goroutine than its result.
type terminal struct {
	mu   sync.Mutex
	text bytes.Buffer
}

func (t *terminal) Write(text []byte) (int, error) {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.text.Write(text)
}

func (t *terminal) String() string {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.text.String()
}

func (s *shell) run(line, want string, fails bool) (output string) {
	s.Helper()
	var out terminal
	cmd := newCommand()
	if strings.HasPrefix(strings.TrimPrefix(line, "__complete "), "pool ") {
		cmd = poolcli.Root()
	}
	cmd.SetIn(strings.NewReader("yes\n"))
	cmd.SetOut(&out)
	cmd.SetErr(&out)
	err := cli.Execute(s.Context(), cmd, strings.Fields(strings.ReplaceAll(line, "BEACON", s.beacon)))
	if fmt.Fprint(&out, err); (err != nil) != fails || !strings.Contains(out.String(), want) || strings.Contains(out.String(), secret) {
		s.Errorf("splitkey %s\nwant %q, and failure %v; got:\n%s", line, want, fails, &out)
	}
	return out.String()
}

func (s *shell) ok(line, want string) { s.Helper(); s.run(line, want, false) }

func (s *shell) fails(line, want string) (output string) {
	s.Helper()
	return s.run(line, want, true)
}

// mistake is a command's last arguments, and what it must say as it fails.
type mistake struct{ args, want string }

func (s *shell) refuses(command string, mistakes []mistake) {
	s.Helper()
	for _, m := range mistakes {
		s.fails(command+" "+m.args, m.want)
	}
}

func initOperator(name string) string {
	return "init --address 127.0.0.1:1 --capacity 5 --beacon BEACON --dir " + name + " --name " + name
}

func (s *shell) newOperator(name string) manifest.OperatorRecord {
	s.Helper()
	s.ok(initOperator(name), "")
	record, err := manifest.LoadOperatorRecord(name + "/record.json")
	s.must(err)
	return record
}

// initPoolOf returns the command that makes a pool of the operators in some folders, less its guardian.
func initPoolOf(dir string, operators ...string) string {
	return "pool init --name tidewell --beacon BEACON --withdrawal-address " + withdrawal + " --fee-recipient " + withdrawal +
		" --dir " + dir + " " + strings.Join(operators, "/record.json ") + "/record.json"
}

// guardianOf returns the flags that name a pool's guardian.
func guardianOf(dir string) string {
	return " --guardian " + dir + ".guardian --guardian-password-file second"
}

// founders returns the folders of four operators that never run, and makes them the first time.
func (s *shell) founders() []string {
	names := []string{"f1", "f2", "f3", "f4"}
	for _, name := range names {
		if _, err := os.Stat(name); err != nil {
			s.newOperator(name)
		}
	}
	return names
}

// initPool returns the command that makes a pool of the founders.
func (s *shell) initPool(dir string) string {
	return initPoolOf(dir, s.founders()...) + guardianOf(dir)
}
