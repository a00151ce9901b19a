package released_test

import (
	"context"
	"errors"
	"net/http"
	"net/netip"
	"os"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/splitkey/splitkey/internal/base/disk"
	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/base/vault"
	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/core/slashing"
	"github.com/splitkey/splitkey/internal/eth/beacon"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/keys/migrate"
	"github.com/splitkey/splitkey/internal/keys/poolstate"
	"github.com/splitkey/splitkey/internal/lab/chain"
	"github.com/splitkey/splitkey/internal/lab/devnet"
	"github.com/splitkey/splitkey/internal/lab/ledger"
	"github.com/splitkey/splitkey/internal/lab/memnet"
	"github.com/splitkey/splitkey/internal/lab/released"
	"github.com/splitkey/splitkey/internal/lab/tier"
	"github.com/splitkey/splitkey/internal/node/operator"
	"github.com/splitkey/splitkey/internal/pool/coordinator"
	"github.com/splitkey/splitkey/internal/pool/migration"
)

var openChain = devnet.OpenChain{Slot: 2 * time.Second, SlotsPerEpoch: 2}

const epoch = 4 * time.Second

// revival is a fixture whose chain and operators run again, in virtual time and on a network in memory.
type revival struct {
	*testing.T
	released.Fixture
	ctx       context.Context //nolint:containedctx // the lifetime of the chain and the operators
	running   sync.WaitGroup
	host      *memnet.Host
	beaconURL string
	lab       *chain.Client
	pool      *coordinator.Pool
	load      func()             // see operator.Seams
	parent    operator.Parent    // see operator.Controls
	onListen  func(http.Handler) // with blocks, see chain.Config
	blocks    *ledger.Ledger
}

func TestEachReleasesFoldersOpenSignMigrateAndReshare(t *testing.T) {
	tier.Slow(t)
	for _, commit := range released.Commits {
		t.Run(commit, func(t *testing.T) {
			t.Parallel()
			revive(t, commit, func(r *revival) {
				r.checkHistories()
				r.startChain()
				for _, name := range released.Operators {
					r.startOperator(name)
				}
				r.expectEveryKeyToAwaitTheMigration()
				r.connect()
				r.useUnmigrated()
				r.migrate()
				r.expectEveryKeyToSign("after the migration")
				r.expectConcern("alice", "")
				r.refresh()
				r.expectEveryKeyToSign("after a resharing")
			})
		})
	}
}

func revive(t *testing.T, commit string, test func(*revival)) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithCancel(t.Context())
		r := &revival{T: t, Fixture: released.Unpack(t, commit), ctx: ctx, host: new(memnet.Network).Host(netip.MustParseAddr("127.0.0.1"))}
		defer func() {
			cancel()
			r.running.Wait()
			r.host.Close()
			time.Sleep(time.Hour) // a bubble must end with no timer's goroutine left
		}()
		time.Sleep(time.Until(r.ChainStart))
		var err error
		r.pool, err = coordinator.Open(r.Path("pool"), released.Password)
		r.must(err)
		defer func() { r.must(r.pool.Close()) }()
		r.beaconURL = r.config("alice").Beacon[0]
		test(r)
	})
}

func (r *revival) must(err error) {
	r.Helper()
	if err != nil {
		r.Fatal(err)
	}
}

func (r *revival) config(name string) operator.Config {
	config, err := operator.LoadConfig(r.Path(name, operator.ConfigFile))
	r.must(err)
	return config
}

func (r *revival) monotonic() time.Duration { return time.Since(r.ChainStart) + time.Hour }

// checkHistories holds each member's store between what the chain saw it sign and what its own release exported.
func (r *revival) checkHistories() {
	if len(r.Seen.Validators) != 5 {
		r.Fatalf("the chain had %d validators, want 5", len(r.Seen.Validators))
	}
	for _, name := range []string{"alice", "bob", "carol", "erin"} {
		data, err := disk.OS(r.Path(name, operator.DataDir))
		r.must(err)
		stored, err := slashing.Read(data)
		r.must(err)
		text, err := os.ReadFile(r.HistoryFile(name))
		r.must(err)
		exported, err := migrate.ParseInterchange(text, r.pool.Definition().Network.GenesisValidatorsRoot)
		r.must(err)
		for _, v := range r.Seen.Validators {
			got, most := stored[v.PublicKey], exported[v.PublicKey]
			if v.LastAttested == 0 || got.Target < v.LastAttested || got.Max(most) != most {
				r.Errorf("%s has %+v for validator %d, which attested in epoch %d; its release exported %+v", name, got, v.Index, v.LastAttested, most)
			}
		}
	}
}

// startChain begins the chain again, with the same genesis and validators, and lets it run to some epochs after the stop.
func (r *revival) startChain() { r.startChainAfter(5) }

func (r *revival) startChainAfter(idle duty.Epoch) {
	address := strings.TrimPrefix(r.beaconURL, "http://")
	listener, err := r.host.Listen(address)
	r.must(err)
	config := chain.Config{Plan: openChain.Plan(), Cluster: &cluster.Cluster{Network: r.pool.Definition().Network}, Dir: r.TempDir()}
	config.OnListen, config.Ledger = r.onListen, r.blocks
	r.running.Go(func() {
		if err := chain.Serve(r.ctx, listener, config); err != nil {
			r.Errorf("the chain: %v", err)
		}
	})
	r.lab = chain.NewClient(address).Over(r.host)
	_, err = r.lab.Start(r.ctx, r.ChainStart)
	r.must(err)
	var keys []tbls.PublicKey
	for _, v := range r.Seen.Validators {
		keys = append(keys, v.PublicKey)
	}
	_, err = r.lab.Add(r.ctx, keys)
	r.must(err)
	for r.overview().Epoch < r.Seen.Epoch+idle {
		time.Sleep(epoch)
	}
}

func (r *revival) overview() chain.Overview {
	o, err := r.lab.Overview(r.ctx)
	r.must(err)
	return o
}

func (r *revival) startOperator(name string) {
	config, logPath := r.config(name), r.Path(name+".log")
	logFile, err := os.Create(logPath)
	r.must(err)
	r.Cleanup(func() {
		if text, _ := os.ReadFile(logPath); r.Failed() {
			r.Logf("%s logged:\n%s", name, text)
		}
	})
	r.running.Go(func() {
		log := config.OpenLog(logFile)
		unlock := func(string) (vault.Password, error) { return released.Password, nil }
		err := operator.Run(r.ctx, r.Path(name), config, unlock, log, operator.Controls{Parent: r.parent}, operator.Seams{Sockets: r.host, Monotonic: r.monotonic, Load: r.load})
		log.Close()
		if err = errors.Join(err, logFile.Close()); err != nil || r.ctx.Err() == nil {
			r.Errorf("%s has stopped: %v", name, err)
		}
	})
}

// expectEveryKeyToSign allows some epochs for a start or a handover, and then wants every duty of the next ones.
func (r *revival) expectEveryKeyToSign(when string, butFor ...int) {
	const epochs = 5
	// A validator's slot differs from epoch to epoch, so the count begins just before an epoch does.
	time.Sleep(4*epoch - (time.Since(r.ChainStart)+time.Millisecond)%epoch)
	before := r.overview()
	time.Sleep(epochs * epoch)
	for i, v := range r.overview().Validators {
		if slices.Contains(butFor, i) {
			continue
		}
		was := before.Validators[i]
		votes, blocks := v.Attestations.Landed-was.Attestations.Landed, v.Proposals.Landed-was.Proposals.Landed
		if owed := v.Proposals.Owed - was.Proposals.Owed; votes != epochs || blocks != owed || v.Slashed {
			r.Errorf("%s, validator %d landed %d of %d votes and %d of %d blocks; slashed: %v", when, v.Index, votes, epochs, blocks, owed, v.Slashed)
		}
	}
}

// connect gives the pool its guardian and its nodes.
func (r *revival) connect() {
	r.must(r.pool.UnlockGuardian(r.Path("guardian", "guardian.vault"), released.GuardianPassword))
	r.connectNodes()
}

func (r *revival) connectNodes() {
	node, err := beacon.NewWith(beacon.Seams{Sockets: r.host, Monotonic: r.monotonic}, r.beaconURL)
	r.must(err)
	spec, err := r.pool.ChainSpec()
	r.must(err)
	node.Require(r.pool.Definition().Network, spec)
	r.pool.Sockets, r.pool.Beacon = r.host, node
	r.must(devnet.ConnectExecution(r.pool, r.host, r.beaconURL))
}

// useUnmigrated holds the commands to what they can do while the witnesses' log is the pool's.
func (r *revival) useUnmigrated() {
	if _, err := r.pool.Refresh(r.ctx, nil); !errors.Is(err, poolstate.ErrLaneClosed) {
		r.Errorf("before the migration, a resharing gives %v", err)
	}
	summary, err := r.pool.Summary(r.ctx)
	r.must(errors.Join(err, r.pool.CheckCurrent()))
	if len(summary.Validators) != len(r.Seen.Validators) || len(summary.Log.Witnesses) != 4 || len(summary.Log.Silent) > 0 {
		r.Errorf("before the migration, the status is %+v", summary)
	}
	for _, v := range summary.Validators {
		if v.Signing > 0 || !v.Seats[0].Uncarried {
			r.Errorf("before the migration, the status has the seats %+v", v.Seats)
		}
	}
	exits, outcome, err := r.pool.SignExits(r.ctx, []tbls.PublicKey{r.Seen.Validators[0].PublicKey})
	r.must(err)
	if r.must(outcome.Err()); len(exits) != 1 {
		r.Errorf("before the migration, it has signed %d exits", len(exits))
	}
}

// migrate uses the pool's own store, hot key and guardian.
func (r *revival) migrate(owned ...tbls.PublicKey) { r.migrateTo(2, owned) } // the opening, and the epilogue

func (r *revival) migrateTo(want uint64, owned []tbls.PublicKey) {
	for range 2 {
		r.must(r.pool.Migrate(r.ctx, migration.Choices{NamesAllStops: true, Owned: owned}, vault.Light, func(*migration.OldLog) {}))
	}
	if records := r.pool.State().Records; records != want || !r.pool.FinalState().Opened {
		r.Errorf("the migration has taken %d records", records)
	}
}

// refresh gives every key new shares.
func (r *revival) refresh() {
	outcome, err := r.pool.Refresh(r.ctx, nil)
	r.must(err)
	r.must(outcome.Err())
	shares, err := operator.OpenShareDB(r.Path("erin"), released.Password)
	r.must(err)
	for i, want := range []uint32{2, 2, 2, 2, 1} { // the last key came after Dave had left
		if got := shares.Contents().Validators.Get(r.Seen.Validators[i].PublicKey).Newest().Generation; got != want {
			r.Errorf("validator %d is in generation %d, want %d", i, got, want)
		}
	}
}
