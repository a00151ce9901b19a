package coordinator_test

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"errors"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/splitkey/splitkey/internal/base/disk"
	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/base/vault"
	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/eth/beacon"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/keys/keyapi"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/lab/ledger"
	"github.com/splitkey/splitkey/internal/pool/coordinator"
	"github.com/splitkey/splitkey/internal/pool/folder"
)

type id = cluster.OperatorID

var (
	network  = duty.Network{GenesisValidatorsRoot: duty.Root{7}, GenesisForkVersion: duty.Version{1}}
	password = vault.PasswordOf("a password for tests")

	four  = []id{1, 2, 3, 4}
	seven = []id{1, 2, 3, 4, 5, 6, 7}
)

const (
	slotLength    = 12 * time.Second
	slotsPerEpoch = 4
	epochLength   = slotsPerEpoch * slotLength
	firstEpoch    = 10
	// intoEpoch is where in an epoch a test acts.
	intoEpoch = slotLength * 5 / 4
	poolDelay = 10 * time.Minute
	// poolsNode is the number of the pool's execution node. An operator's has the operator's id.
	poolsNode = 100
)

// world is a pool, a ledger, and real key managers and log keepers, in virtual time. Links and vaults are in memory.
// It has no engine: package lab/virtual tests commands beside duties.
type world struct {
	*testing.T
	dir    string
	spec   duty.ChainSpec
	chain  *duty.Chain
	ledger *ledger.Ledger
	pool   *coordinator.Pool
	nodes  map[id]*node // fixed before any starts

	mu      sync.Mutex
	onBytes func(of id, toPool bool, b []byte) error
	onHeard func(to id, b []byte)
	onChain map[tbls.PublicKey]beacon.ValidatorState // where a key is not simply known
	paidOut []tbls.PublicKey
}

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// shape says how many operators a world has. Its pool begins with all but the strangers, which have the highest ids.
type shape struct {
	operators, strangers int
	capacity             int           // 10 by default
	providers            map[id]string // the labels with which the pool admits some operators
	undeployed           bool
	stateDepth           uint64 // how many blocks' state an execution node keeps; the ledger's default if zero
}

// inWorld runs a test beside others, in a world of some operators.
func inWorld(t *testing.T, operators int, test func(*world)) {
	shape{operators: operators}.run(t, test)
}

func (s shape) run(t *testing.T, test func(*world)) {
	t.Parallel()
	s.runAlone(t, test)
}

func (s shape) runAlone(t *testing.T, test func(*world)) {
	synctest.Test(t, func(t *testing.T) {
		w := &world{T: t, dir: t.TempDir(), nodes: map[id]*node{}, onChain: map[tbls.PublicKey]beacon.ValidatorState{}}
		w.spec = duty.ChainSpec{
			GenesisTime:    uint32(time.Now().Add(-firstEpoch*epochLength - intoEpoch).Unix()),
			SlotMS:         uint32(slotLength.Milliseconds()),
			SlotsPerEpoch:  slotsPerEpoch,
			AttestationDue: duty.UsualAttestationDue,
			AggregateDue:   duty.UsualAggregateDue,
		}
		w.chain = duty.NewChain(network, w.spec)
		w.ledger = ledger.New(ledger.Config{Undeployed: s.undeployed, StateDepth: s.stateDepth})
		w.ledger.Begin(w.spec, ledger.Steady(w.spec))
		for m := id(1); int(m) <= s.operators+s.strangers; m++ {
			w.nodes[m] = w.newNode(m, cmp.Or(s.capacity, 10), s.providers[m])
		}
		definition := w.initPool("pool", "guardian", w.everyone()[:s.operators])
		for _, n := range w.nodes {
			w.ok(manifest.Save(filepath.Join(n.folder, "pool.json"), definition))
			n.start()
		}
		w.pool = w.open("pool")
		defer func() {
			for _, n := range w.nodes {
				n.kill()
			}
			for _, n := range w.nodes {
				n.last.running.Wait()
			}
		}()
		synctest.Wait()
		test(w)
	})
}

func (w *world) initPool(name, guardian string, founders []id) manifest.PoolDefinition {
	return must(folder.Init(w.path(name), folder.InitOptions{
		Definition: manifest.PoolDefinition{
			Name: name, Network: network, ChainSpec: w.spec, Withdrawal: duty.Address{1}, Delay: poolDelay,
			Operators: w.records(founders...), Policy: manifest.Policy{FeeRecipient: duty.Address{2}},
		},
		GuardianFile: w.path(guardian), Password: password, GuardianPassword: password, Cost: vault.Light,
	}))
}

func (w *world) path(names ...string) string { return filepath.Join(w.dir, filepath.Join(names...)) }

func (w *world) everyone() []id { return slices.Sorted(maps.Keys(w.nodes)) }

func (w *world) records(ids ...id) (records []manifest.OperatorRecord) {
	for _, m := range ids {
		records = append(records, w.nodes[m].record)
	}
	return records
}

// openWith opens a folder, with no key of the guardian at hand.
func (w *world) openWith(name string, access folder.Access) *coordinator.Pool {
	p := must(coordinator.OpenWith(w.Context(), w.path(name), access))
	w.Cleanup(func() { _ = p.Close() })
	p.Beacon, p.Execution = w, w.ledger.Connect(w.Context(), poolsNode)
	p.Dial = w.dial
	return p
}

func (w *world) dial(_ context.Context, record manifest.OperatorRecord, key ed25519.PrivateKey) (*keyapi.Conn, error) {
	conn, err := w.nodeOf(record.Identity).call(manifest.KeyOf(key), true)
	return &keyapi.Conn{Conn: conn}, err
}

// nodeOf goes by an identity, since two pools may give one id to two operators.
func (w *world) nodeOf(identity manifest.Key) *node {
	for _, n := range w.nodes {
		if manifest.KeyOf(n.identity) == identity {
			return n
		}
	}
	return nil
}

func (w *world) openOffline(name string) *coordinator.Pool {
	return w.openWith(name, folder.Access{Password: password, Cost: vault.Light})
}

func (w *world) open(name string) *coordinator.Pool {
	p := w.openOffline(name)
	w.ok(p.UnlockGuardian(w.path("guardian"), password))
	return p
}

// copyFolder copies some files of the pool's folder into a new one, and returns its name.
func (w *world) copyFolder(name string, files ...string) string {
	for _, file := range append(files, folder.DefinitionFile) {
		w.ok(disk.Save(w.path(name, file), must(os.ReadFile(w.path("pool", file)))))
	}
	return name
}

// reopen closes the pool, loses some of its files, and opens it again.
func (w *world) reopen(lost ...string) {
	w.ok(w.pool.Close())
	for _, name := range lost {
		w.ok(os.RemoveAll(w.path("pool", name)))
	}
	w.pool = w.open("pool")
}

func (w *world) hook(onBytes func(of id, toPool bool, b []byte) error) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.onBytes = onBytes
}

// overhear shows all that operators send each other.
func (w *world) overhear(onHeard func(to id, b []byte)) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.onHeard = onHeard
}

func (w *world) heard(to id, b []byte) {
	w.mu.Lock()
	onHeard := w.onHeard
	w.mu.Unlock()
	if onHeard != nil {
		onHeard(to, b)
	}
}

func (w *world) slot() duty.Slot {
	slot, _ := w.chain.SlotAt(time.Now())
	return slot
}

func (w *world) epoch() duty.Epoch { return w.chain.EpochOf(w.slot()) }

// pass lets time pass until some epochs on.
func (w *world) pass(epochs duty.Epoch) {
	time.Sleep(time.Until(w.chain.Start(w.chain.FirstSlot(w.epoch() + epochs)).Add(intoEpoch)))
	synctest.Wait()
}

// The world is also the pool's beacon node.

func (w *world) Chain(context.Context) (*duty.Chain, error) { return w.chain, nil }

func (w *world) CurrentSlot(context.Context) (beacon.Slots, error) {
	return beacon.Slots{Earliest: w.slot(), Latest: w.slot()}, nil
}

func (w *world) Witnesses() []beacon.Witness { return w.ledger.Witnesses(ledger.Faultless)(w.spec) }

func (w *world) HeadSlot() duty.Slot { return w.slot() }

func (w *world) Justified(context.Context, duty.Epoch) (duty.Epoch, error) { return w.epoch() - 1, nil }

func (w *world) Validators(_ context.Context, keys []tbls.PublicKey) (map[tbls.PublicKey]beacon.ValidatorState, error) {
	known := map[tbls.PublicKey]beacon.ValidatorState{}
	for _, key := range keys {
		state := w.onChain[key]
		state.Index = duty.ValidatorIndex(key[9])
		known[key] = state
	}
	return known, nil
}

func (*world) Accounts(context.Context, []duty.ValidatorIndex, ...beacon.ValidatorStatus) ([]beacon.Account, error) {
	return nil, nil
}

func (w *world) Withdrawn(_ context.Context, keys []tbls.PublicKey) ([]tbls.PublicKey, error) {
	return slices.DeleteFunc(slices.Clone(keys), func(key tbls.PublicKey) bool { return !slices.Contains(w.paidOut, key) }), nil
}

func (*world) PQRegistrations(context.Context) ([]beacon.PQRegistration, error) { return nil, nil }

func (*world) RequestState(context.Context) (beacon.RequestState, error) {
	return beacon.RequestState{}, nil
}

func (*world) QueuedDeposits(context.Context) (beacon.DepositQueue, error) { return nil, nil }

func (*world) PooledExits(context.Context) (map[duty.ValidatorIndex]bool, error) { return nil, nil }

func (*world) SignedDeposits(context.Context, []tbls.PublicKey, duty.Version) (map[tbls.PublicKey]bool, error) {
	return nil, nil
}

func (*world) Liveness(context.Context, duty.Epoch, []duty.ValidatorIndex) (map[duty.ValidatorIndex]bool, error) {
	return nil, nil
}

func (*world) Rewards(context.Context, duty.Epoch, []duty.ValidatorIndex) ([]beacon.Reward, error) {
	return nil, errors.ErrUnsupported
}
