package poolcli

import (
	"bytes"
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math/big"
	"net/http"
	"os"
	"os/signal"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/spf13/cobra"

	"github.com/splitkey/splitkey/cmd/internal/cli"
	"github.com/splitkey/splitkey/internal/base/sockets"
	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/base/vault"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/eth/execution"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/lab/chain"
	"github.com/splitkey/splitkey/internal/lab/interop"
	"github.com/splitkey/splitkey/internal/lab/ledger"
	"github.com/splitkey/splitkey/internal/lab/testpool"
	"github.com/splitkey/splitkey/internal/lab/tier"
	"github.com/splitkey/splitkey/internal/lab/virtual"
	"github.com/splitkey/splitkey/internal/pool/coordinator"
	"github.com/splitkey/splitkey/internal/pool/folder"
	"github.com/splitkey/splitkey/internal/pool/report"
)

const (
	slotsPerEpoch = 4
	// slotsWithDuties is the length of the scenario. The chain goes on after that, and has no duties.
	slotsWithDuties = 5 * slotsPerEpoch
	// longestCommand, in epochs, is the longest wait that docs/pool.md states, and the few epochs of a command's own work.
	longestCommand = 64 + 10
	// poolsNode is the ledger's number of the pool's first execution node.
	poolsNode = 100
	token     = "whoever-may-see-the-page"
)

var funds = big.NewInt(1e18)

func TestEachCommandHasARowInTheTable(t *testing.T) {
	root, covered := Root(), map[*cobra.Command]bool{}
	for _, r := range rows {
		cmd, _, _ := root.Find(strings.Fields("pool " + r.line))
		covered[cmd] = true
	}
	for left := root.Commands(); len(left) > 0; left = slices.Concat(left[1:], left[0].Commands()) {
		if cmd := left[0]; !cmd.HasSubCommands() && !covered[cmd] {
			t.Errorf("%s has no row", cmd.CommandPath())
		}
	}
}

// Each command is interrupted or killed as its first transaction reaches the node, and repeated at once. It must end in time,
// pay once, and give the healthy answer unless it names the trouble. After the trouble, a repeat must finish its work.
func TestEveryCommandMeetsEveryTrouble(t *testing.T) {
	tier.Slow(t)
	t.Setenv("XDG_CONFIG_HOME", t.TempDir()) // where an import leaves its notes
	for _, trouble := range slices.Concat(troubles, withKills(troubles[1:])) {
		t.Run(trouble.name, func(t *testing.T) {
			withTable(t, func(t *table) {
				for _, r := range rows {
					if t.try(r, trouble); r.then != nil {
						r.then(t)
					}
				}
			})
		})
	}
}

func TestMain(m *testing.M) {
	vault.Strong = vault.Light
	_, stop := signal.NotifyContext(context.Background(), os.Interrupt) // starts the runtime's goroutines for signals outside any bubble
	stop()
	m.Run()
}

// withTable runs a test beside others, in virtual time. Its pool has two validators with four of five operators.
func withTable(t *testing.T, test func(*table)) { withTableIn(t, "", test) }

// withTableIn is withTable with some more keys of a scenario.
func withTableIn(t *testing.T, keys string, test func(*table)) {
	t.Parallel()
	options := virtual.Options{
		Scenario:  fmt.Sprintf("{validators: 2, operators: 5, slots: %d, slots_per_epoch: %d, %s}", slotsWithDuties, slotsPerEpoch, keys),
		Committee: []uint32{1, 2, 3, 4},
	}
	virtual.Run(t, options, func(n *virtual.Network) {
		table := newTable(n)
		test(table)
		table.withPool(func(*coordinator.Pool) {}) // which shows the audit the new certificates
	})
}

// table runs command lines on the pool of a network.
type table struct {
	*virtual.Network
	tmp   string
	payer duty.Address
	chain *execution.Client // with no fault
	words []string          // pairs of a word in capitals, and what it stands for
	flags []string

	spared        int32 // how many of a command's transactions pass before its interrupt
	kills         bool  // the interrupt is a SIGKILL
	arrived       atomic.Int32
	onTransaction atomic.Pointer[context.CancelFunc]
}

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func newTable(n *virtual.Network) *table {
	n.RunTo(slotsPerEpoch)
	t := &table{Network: n, tmp: n.T.TempDir(), chain: n.Ledger.Connect(n.T.Context(), ledger.Faultless)}
	t.withPool(func(p *coordinator.Pool) { t.payer, _, _ = p.Payer(n.T.Context()) })
	n.Ledger.SetFunds(t.payer, funds)
	first := n.Pool.AddSpare()
	first.Use(func(http.Handler) http.Handler { return http.HandlerFunc(t.serve) })

	password, keys := filepath.Join(n.Pool.Dir, "password"), n.Pool.Keys()
	t.flags = []string{"--json", "--dir", n.Pool.Dir, "--password-file", password, "--beacon", n.Pool.Node.URL, "--execution", first.URL}
	free := must(n.Pool.Seams().Sockets.Listen(":9190"))
	must(0, free.Close())
	claim := must(cli.ReadClaims(n.T.Context(), n.Pool.Seams(), []string{n.Pool.Node.URL}))
	t.words = []string{
		"PORT", free.Addr().String(), "TOKEN", token, "SPEC", manifest.Fingerprint(claim.Network, claim.Spec),
		"GUARDIAN", "--guardian " + filepath.Join(n.Pool.Dir, "guardian.vault") + " --guardian-password-file " + password,
		"PASSWORD", password, "TMP", t.tmp, "PAYER", t.payer.String(), "KEY1", keys[0].String(), "KEY2", keys[1].String(),
		"RECORD", filepath.Join(n.Operator(5).Dir, "record.json"), "ADDRESS", "0x5aAeb6053F3E94C9b9A09f33669435E7Ef1BeAed",
		"STRANGER", must(tbls.GenerateKey(rand.Reader)).PublicKey().String(),
		"HOTKEY", n.Pool.Log().HotKey.Key.String(), "OTHERKEY", withChecksum(manifest.KeyOf(testpool.Key("other"))),
	}
	for id, record := range n.Pool.Log().Operators {
		t.words = append(t.words, fmt.Sprint("OP", id), record.Name, fmt.Sprint("DIR", id), n.Operator(uint32(id)).Dir)
	}
	for name, text := range map[string][]byte{
		"settings.csv":      fmt.Appendf(nil, "pubkey,gas_limit\n%v,45000000\n", keys[1]),
		"keystore.json":     must(json.Marshal(must(interop.KeystoreOf(must(tbls.GenerateKey(rand.Reader)), "the keystore's")))),
		"token":             []byte(token),
		"keystore.password": []byte("the keystore's"),
	} {
		must(0, os.WriteFile(filepath.Join(t.tmp, name), text, 0o600))
	}
	return t
}

func (t *table) expand(line string) string { return strings.NewReplacer(t.words...).Replace(line) }

// depositNewest sends the deposit of the validator that was made last, which then is NEWKEY.
func (t *table) depositNewest() {
	files := must(filepath.Glob(filepath.Join(t.Pool.Dir, folder.DepositsDir, "*", "deposit_data.json")))
	var deposits []chain.Deposit
	must(0, json.Unmarshal(must(os.ReadFile(files[len(files)-1])), &deposits))
	must(t.Lab.Deposit(t.T.Context(), deposits))
	t.words = append(t.words, "NEWKEY", t.Pool.Log().InOrder()[2].PublicKey.String())
}

func (t *table) withPool(use func(*coordinator.Pool)) {
	t.Pool.Do(func(_ context.Context, p *coordinator.Pool) (*report.Outcome, error) {
		use(p)
		return nil, nil
	})
}

// serve is the pool's first execution node.
func (t *table) serve(w http.ResponseWriter, r *http.Request) {
	body, _ := io.ReadAll(r.Body) // the node refuses one that is cut short
	r.Body = io.NopCloser(bytes.NewReader(body))
	isTransaction := bytes.Contains(body, []byte("eth_sendRawTransaction"))
	if interrupt := t.onTransaction.Load(); interrupt != nil && isTransaction && t.arrived.Add(1) > t.spared {
		defer (*interrupt)()
	}
	t.Ledger.Node(poolsNode).ServeHTTP(w, r)
}

func (t *table) setFault(fault ledger.Fault) (heal func()) {
	t.Ledger.SetFault(poolsNode, fault)
	return func() { t.Ledger.SetFault(poolsNode, ledger.Fault{}) }
}

func (t *table) addFlags(flags ...string) (drop func()) {
	before := t.flags
	t.flags = slices.Concat(before, flags)
	return func() { t.flags = before }
}

func (t *table) balance() *big.Int { return must(t.chain.Balance(t.T.Context(), t.payer)) }

// spent returns how many transactions the payer has sent, and how many records the log has.
func (t *table) spent() (transactions, records int) {
	return int(must(t.chain.PendingNonce(t.T.Context(), t.payer))), int(t.Pool.Log().Records)
}

// answer is all that one run of a command has said.
type answer struct {
	document any
	text     string
	code     cli.Code // empty after a success
}

func (t *table) run(line string, interrupts bool) answer {
	return t.runUntil(t.T.Context(), line, interrupts)
}

func (t *table) runUntil(ctx context.Context, line string, interrupts bool) (a answer) {
	ctx, cancel := context.WithTimeout(ctx, longestCommand*slotsPerEpoch*t.Chain.SlotLength)
	defer cancel()
	seams := t.Pool.Seams()
	p := newProcess(seams.Sockets, t.Pool.Dir, t.tmp)
	seams.Sockets = p
	if interrupts {
		interrupt := cancel
		if t.kills {
			interrupt = func() { p.kill(); cancel() }
		}
		t.arrived.Store(0)
		t.onTransaction.Store(&interrupt)
		defer t.onTransaction.Store(nil)
	}
	var document, words lockedBuffer
	root := rootWith(seams, p.Listen)
	root.SetIn(strings.NewReader(""))
	root.SetOut(&document)
	root.SetErr(&words)
	if err := cli.Execute(ctx, root, slices.Concat(strings.Fields("pool "+t.expand(line)), t.flags)); err != nil {
		a.code = cli.CodeOf(err)
	}
	if p.isDead.Load() {
		p.bury()
		return answer{code: cli.Interrupted}
	}
	a.text = document.text.String() + words.text.String()
	if errors.Is(ctx.Err(), context.DeadlineExceeded) || json.Unmarshal(document.text.Bytes(), &a.document) != nil {
		t.T.Fatalf("pool %s has not ended by itself, with one document:\n%.3000s", line, a.text)
	}
	return a
}

// ask runs a row's command once.
func (t *table) ask(r row, interrupts bool) answer {
	defer t.addFlags(strings.Fields(t.expand(r.lastFlags))...)()
	if r.page != "" {
		return t.visit(r)
	}
	return t.run(r.line, interrupts)
}

// visit lets a command serve for three epochs, and stops it. Its page then is its whole answer.
func (t *table) visit(r row) answer {
	ctx, stop := context.WithCancel(t.T.Context())
	page := make(chan []byte)
	go func() {
		time.Sleep(3 * slotsPerEpoch * t.Chain.SlotLength)
		text := t.fetch(t.expand(r.page))
		stop()
		page <- text
	}()
	a := t.runUntil(ctx, r.line, false)
	if text := <-page; a.code == "" {
		a.text = string(text)
		_ = json.Unmarshal(text, &a.document) // any other page lacks the values that the row wants
	}
	return a
}

// fetch returns a page, or the error in its place.
func (t *table) fetch(url string) []byte {
	client := http.Client{Transport: sockets.Transport(t.Pool.Seams().Sockets), Timeout: time.Minute}
	defer client.CloseIdleConnections()
	response, err := client.Do(must(http.NewRequestWithContext(t.T.Context(), http.MethodGet, url, nil)))
	if err != nil {
		return []byte(err.Error())
	}
	defer func() { _ = response.Body.Close() }()
	return must(io.ReadAll(response.Body))
}

func (t *table) try(r row, trouble trouble) {
	paidBefore, recordsBefore := t.spent()
	end := trouble.begin(t)
	got := t.ask(r, !r.once && trouble.name != healthy.name)
	if got.code == cli.Interrupted {
		got = t.ask(r, false)
	}
	end()
	isExcused := regexp.MustCompile(trouble.source).MatchString(got.text)
	if paid, _ := t.spent(); isExcused && r.once && paid > paidBefore {
		got.code = r.code
	} else if isExcused && (!t.isHealthy(r, got) || paid-paidBefore < r.pays) {
		t.RunFor(t.Chain.SlotLength)
		got = t.ask(r, false)
	}
	if !t.isHealthy(r, got) {
		t.T.Errorf("pool %s: want the code %q and %q, or a word of the trouble; got:\n%.2000s", r.line, r.code, r.want, got.text)
	}
	time.Sleep(t.Chain.SlotLength)
	paid, records := t.spent()
	if paid-paidBefore != r.pays || records-recordsBefore != r.pays-r.others {
		t.T.Errorf("pool %s has paid for %d transactions and added %d records; want %d and %d",
			r.line, paid-paidBefore, records-recordsBefore, r.pays, r.pays-r.others)
	}
}

func (t *table) isHealthy(r row, got answer) bool {
	return got.code == r.code && !slices.ContainsFunc(r.want, func(want string) bool {
		path, value, _ := strings.Cut(t.expand(want), "=")
		return valueAt(got.document, path) != value
	})
}

// valueAt returns, as text, what a path such as "entries.0.kind" leads to. A last step of # counts a list.
func valueAt(value any, path string) string {
	for step := range strings.SplitSeq(path, ".") {
		switch container := value.(type) {
		case map[string]any:
			value = container[step]
		case []any:
			if i, err := strconv.Atoi(step); err == nil && i < len(container) {
				value = container[i]
			} else {
				value = len(container)
			}
		}
	}
	return fmt.Sprint(value)
}

// lockedBuffer takes a command's output. The lines of its progress come from a goroutine of their own.
type lockedBuffer struct {
	mu   sync.Mutex
	text bytes.Buffer
}

func (b *lockedBuffer) Write(text []byte) (int, error) {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.text.Write(text)
}
