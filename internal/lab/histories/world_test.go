package histories

import (
	"context"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/splitkey/splitkey/internal/lab/ledger"
	poolfolder "github.com/splitkey/splitkey/internal/pool/folder"

	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/base/vault"
	"github.com/splitkey/splitkey/internal/base/wait"
	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/eth/execution"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/keys/poolstate"
	"github.com/splitkey/splitkey/internal/pool/coordinator"
)

type id = cluster.OperatorID

const (
	slotLength    = 12 * time.Second
	slotsPerEpoch = 4
	epochLength   = slotsPerEpoch * slotLength
	firstEpoch    = 10
	poolDelay     = 30 * time.Second // short enough for a command to wait it out
)

var (
	network  = duty.Network{GenesisValidatorsRoot: duty.Root{7}, GenesisForkVersion: duty.Version{1}}
	password = vault.PasswordOf("a password for tests")
)

// world is one history's operators, pool and chain.
type world struct {
	site
	t       *testing.T
	seed    uint64
	dir     string
	chain   *duty.Chain
	ctx     context.Context
	running sync.WaitGroup
	// planning is set while a fence writes to a disk, under the lock that a trap would need.
	planning atomic.Bool

	operators []*operator // operator i has id i+1
	sizes     []int       // the sizes that committees may have
	wholeKeys []coordinator.WholeKey
	copies    []*poolCopy

	// mu guards the fields below, and all that changes in an operator or a command. Nobody sleeps with it.
	mu          sync.Mutex
	calm        bool // the faults have ended
	truce       bool // the cheats follow the rules, to strike later
	linksCut    bool // no operator hears another
	noFinality  bool
	sources     map[duty.Epoch]duty.Epoch // the source of each epoch's votes
	indices     map[tbls.PublicKey]duty.ValidatorIndex
	poolBackups []files
	folders     int
	log         logWatch
	keys        keyWatch
	leaving     leavingWatch
	rule        ruleWatch
	thief       thiefWatch
	delegate    delegateWatch
	doneImports []doneImport
	straggler   id // the member that is cut off from all news, or zero
	victim      id // the operator that was last made to look dead

	story    []string
	cases    map[string]bool
	failures []string
}

// dice draws the choices of one part of a history. Each part has dice of its own, so that it does not depend on when
// the others draw.
type dice struct{ *rand.Rand }

func (d dice) split() dice { return dice{rand.New(rand.NewPCG(d.Uint64(), d.Uint64()))} }

func (d dice) oneIn(n int) bool { return d.IntN(n) == 0 }

func (d dice) upTo(longest time.Duration) time.Duration {
	return time.Duration(d.Int64N(int64(longest)))
}

func pick[T any](d dice, choices ...T) T { return choices[d.IntN(len(choices))] }

// some returns n different choices.
func some[T any](d dice, n int, choices []T) (chosen []T) {
	for _, i := range d.Perm(len(choices))[:n] {
		chosen = append(chosen, choices[i])
	}
	return chosen
}

func must[T any](v T, err error) T {
	check(err)
	return v
}

func check(err error) {
	if err != nil {
		panic(err)
	}
}

// newWorld draws a chain, and a pool on it.
func newWorld(ctx context.Context, t *testing.T, seed uint64, d dice) *world {
	spec := duty.ChainSpec{
		GenesisTime:    uint32(time.Now().Add(-firstEpoch*epochLength - d.upTo(epochLength)).Unix()),
		SlotMS:         uint32(slotLength.Milliseconds()),
		SlotsPerEpoch:  slotsPerEpoch,
		AttestationDue: duty.UsualAttestationDue,
		AggregateDue:   duty.UsualAggregateDue,
	}
	chain := ledger.New(ledger.Config{})
	chain.Begin(spec, ledger.Steady(spec))
	return newWorldOn(ctx, t, seed, d, site{chain, spec, 0})
}

// site is a world's place on a chain, which it may share with another world.
type site struct {
	ledger    *ledger.Ledger
	spec      duty.ChainSpec
	firstNode uint32 // what is added to the numbers of its execution nodes
}

func (s site) setFault(node id, fault ledger.Fault) {
	s.ledger.SetFault(s.firstNode+uint32(node), fault)
}

func (s site) connect(ctx context.Context, node id) *execution.Client {
	return s.ledger.Connect(ctx, s.firstNode+uint32(node))
}

// newWorldOn draws the operators, and makes their pool.
// No committee can have over f cheats: with two, all have seven seats.
func newWorldOn(ctx context.Context, t *testing.T, seed uint64, d dice, on site) *world {
	spec := on.spec
	w := &world{
		t: t, seed: seed, dir: t.TempDir(), ctx: ctx, chain: duty.NewChain(network, spec),
		sources: map[duty.Epoch]duty.Epoch{}, indices: map[tbls.PublicKey]duty.ValidatorIndex{},
		keys: newKeyWatch(), rule: newRuleWatch(), cases: map[string]bool{}, site: on,
		thief:   thiefWatch{forged: map[string]string{}, copied: map[string]bool{}},
		leaving: leavingWatch{exported: map[tbls.PublicKey][]export{}, paidOut: map[tbls.PublicKey]bool{}},
	}
	count := pick(d, 5, 5, 6, 6, 6, 7, 8, 9)
	cheats := d.IntN(2)
	w.sizes = []int{4}
	if count >= 7 {
		w.sizes = []int{4, 4, 7}
	}
	if count >= 8 && d.oneIn(3) {
		w.sizes = []int{7}
		cheats = 2
	}
	var records []manifest.OperatorRecord
	for i := range count {
		o := w.newOperator(id(i+1), spec, d.split())
		w.operators = append(w.operators, o)
		records = append(records, o.record)
	}
	for _, o := range some(d, cheats, w.operators) {
		o.cheat = true
		w.tell("%v is a cheat", o)
	}
	w.tell("%d operators", count)
	w.chooseDeceived(d.split())

	first := w.newFolder(nil)
	definition := must(poolfolder.Init(first, poolfolder.InitOptions{
		Definition: manifest.PoolDefinition{
			Name: "pool", Network: network, ChainSpec: spec, Withdrawal: duty.Address{1}, Delay: poolDelay,
			Operators: records, Policy: manifest.Policy{FeeRecipient: duty.Address{2}},
		},
		GuardianFile: w.guardianFile(), Password: password, GuardianPassword: password, Cost: vault.Light,
	}))
	w.log = newLogWatch(must(poolstate.New(definition, spec.GenesisTime)))
	w.poolBackups = []files{readFiles(first)}
	for _, name := range []string{"A", "B", "C"} {
		w.copies = append(w.copies, &poolCopy{name: name, folder: w.newFolder(w.poolBackups[0])})
	}
	for range 1 + d.IntN(2) {
		secret := must(tbls.GenerateKey(rand.NewChaCha8([32]byte{byte(len(w.wholeKeys)), byte(d.Uint64())})))
		w.wholeKeys = append(w.wholeKeys, coordinator.WholeKey{Secret: secret})
	}

	w.mu.Lock()
	defer w.mu.Unlock()
	for _, o := range w.operators {
		check(manifest.Save(filepath.Join(o.folder, "pool.json"), definition))
		o.backUp()
		o.start()
	}
	w.running.Go(w.lookInEachEpoch)
	return w
}

func (w *world) guardianFile() string { return filepath.Join(w.dir, "guardian") }

func (w *world) ids() (ids []id) {
	for _, o := range w.operators {
		ids = append(ids, o.record.ID)
	}
	return ids
}

func (w *world) operator(of id) *operator { return w.operators[of-1] }

func (w *world) locked(do func()) {
	w.mu.Lock()
	defer w.mu.Unlock()
	do()
}

func (w *world) sleep(d time.Duration) { wait.Sleep(w.ctx, d) }

func (w *world) slotAt(t time.Time) duty.Slot {
	slot, _ := w.chain.SlotAt(t)
	return slot
}

func (w *world) epochAt(t time.Time) duty.Epoch { return w.chain.EpochOf(w.slotAt(t)) }

func (w *world) epoch() duty.Epoch { return w.epochAt(time.Now()) }

func (w *world) sleepToNextEpoch() {
	w.sleep(time.Until(w.chain.Start(w.chain.FirstSlot(w.epoch() + 1))))
}

func (w *world) lookInEachEpoch() {
	for w.ctx.Err() == nil {
		w.locked(w.look)
		w.checkReaders()
		w.sleepToNextEpoch()
	}
}

// source returns the source of this epoch's votes.
func (w *world) source() duty.Epoch {
	epoch := w.epoch()
	if w.sources[epoch] == 0 {
		w.sources[epoch] = epoch - 1
		if w.noFinality && w.sources[epoch-1] != 0 {
			w.sources[epoch] = w.sources[epoch-1]
		}
	}
	return w.sources[epoch]
}

// tell adds a line to the story. It gives the time as the epoch, and the seconds since that began.
func (w *world) tell(format string, args ...any) {
	epoch := w.epoch()
	into := time.Since(w.chain.Start(w.chain.FirstSlot(epoch)))
	line := strings.TrimSpace(fmt.Sprintf(format, args...))
	line = strings.ReplaceAll(line, "\n", "\n\t\t")
	w.story = append(w.story, fmt.Sprintf("%d+%05.2f %s", epoch, into.Seconds(), line))
}

// cameUp notes that a case has come up in this history.
func (w *world) cameUp(name string) { w.cases[name] = true }

func (w *world) fail(format string, args ...any) {
	failure := fmt.Sprintf(format, args...)
	if !slices.Contains(w.failures, failure) {
		w.failures = append(w.failures, failure)
		w.tell("FAILURE: %s", failure)
	}
}

// files is the contents of a folder, by path.
type files map[string][]byte

// readFiles copies a folder in which a process may still write.
func readFiles(dir string) files {
	read := files{}
	for _, entry := range must(os.ReadDir(dir)) {
		path := filepath.Join(dir, entry.Name())
		if entry.IsDir() {
			for name, data := range readFiles(path) {
				read[filepath.Join(entry.Name(), name)] = data
			}
		} else if data, err := os.ReadFile(path); err == nil {
			read[entry.Name()] = data
		}
	}
	return read
}

// newFolder makes a folder. A machine gets a new one with each crash, so that nothing is seen of what the crashed
// process goes on to write.
func (w *world) newFolder(contents files) string {
	w.folders++
	dir := filepath.Join(w.dir, fmt.Sprint(w.folders))
	check(os.Mkdir(dir, 0o700))
	for name, data := range contents {
		check(os.MkdirAll(filepath.Dir(filepath.Join(dir, name)), 0o700))
		check(os.WriteFile(filepath.Join(dir, name), data, 0o600))
	}
	return dir
}
