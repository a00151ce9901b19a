package chain

import (
	"context"
	"encoding/json"
	"errors"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/base/vrf"
	"github.com/splitkey/splitkey/internal/base/wait"
	"github.com/splitkey/splitkey/internal/base/xmss"
	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/lab/ethspec"
	"github.com/splitkey/splitkey/internal/lab/ledger"
	"github.com/splitkey/splitkey/internal/lab/record"
	"github.com/splitkey/splitkey/internal/lab/scenario"
)

// parseGrace lets a submission that arrived just before the deadline reach the queue before its slot is closed.
const parseGrace = 50 * time.Millisecond

// Config describes one run of the chain.
type Config struct {
	Plan    *scenario.Plan
	Cluster *cluster.Cluster // every validator of the plan
	Dir     string           // the record's folder, which must exist
	Ready   http.Handler     // if set, hears what hosts send with Client.Ready, and answers in JSON

	// Ledger, if set, is an execution chain that has not begun, and may have records already.
	Ledger *ledger.Ledger

	// Withdrawal is the withdrawal address of the plan's validators, in a run with Izar.
	Withdrawal duty.Address
	// XMSSKeys are registered, and final, from genesis.
	XMSSKeys []record.XMSSKey

	// NewFounders shows the plan's validators as active from the first measured epoch, before which nothing is paid.
	// A pool's accounts then begin with no gap. It is off since tests need validators with a past; turn it on where
	// people see the pool's page (journal/decisions/income.md).
	NewFounders bool

	// OnListen, if set, is given the handler of all routes just before Serve accepts its first caller.
	OnListen func(http.Handler)

	Delays
	ActivationEpochs int                               // how long a new validator is pending: Lookahead at least
	WithdrawalEpochs int                               // from a validator's exit until it is withdrawable; zero is as on Ethereum
	OnSlot           func(slot SlotStats, slashed int) // if set, hears of each slot shortly after its deadline
}

type server struct {
	Config
	world       *World
	network     ethspec.Network
	registry    *registry
	prepared    preparations
	subscribed  subscriptions
	builder     builder
	proposals   *proposals
	gossip      gossip
	requests    requestLog
	waits       waits
	baits       atomic.Int64
	landed      *landings
	pruning     atomic.Bool         // see Client.Prune
	branchAfter atomic.Uint64       // see Client.Diverge
	draft       record.ClusterDraft // until the start

	starting sync.Mutex
	started  chan struct{} // closed once the fields below are set
	start    time.Time
	chain    *duty.Chain
	recorder *recorder
}

// Serve runs the chain until ctx ends: each operator's Beacon API under /operators/ID, and under /lab the
// endpoints that Client uses. It completes its files of the record before it returns, if Finish has not.
func Serve(ctx context.Context, listener net.Listener, cfg Config) error {
	s := &server{Config: cfg, world: NewWorld(cfg.Plan), started: make(chan struct{})}
	s.network = s.world.Network(cfg.Cluster.Network.GenesisValidatorsRoot)
	s.prepared.latest = map[nodeValidator]preparation{}
	s.subscribed.aggregators, s.subscribed.syncUntil = map[duty.ValidatorIndex][]duty.Slot{}, map[duty.ValidatorIndex]duty.Epoch{}
	s.builder.registrations, s.builder.payloads = map[tbls.PublicKey][]registration{}, map[duty.Root]duty.Address{}
	s.proposals, s.landed = newProposals(), newLandings()
	s.requests.places = map[duty.ValidatorIndex]int{}
	for _, k := range cfg.XMSSKeys {
		s.requests.write(pqRegistration{
			validator: k.Validator, target: k.Validator, key: xmss.PublicKey(k.Key), vrfRoot: vrf.Node(k.VRFRoot), capEther: mostIzarGwei / gweiPerEther,
		})
	}
	if s.Ledger == nil {
		s.Ledger = ledger.New(ledger.Config{})
	}
	var err error
	if s.registry, err = newRegistry(cfg, s.world.active); err != nil {
		return err
	}
	if s.draft, err = record.DraftCluster(s.clusterFile()); err != nil {
		return err
	}
	mux := http.NewServeMux()
	s.routeControl(mux)
	s.routeLaunchpad(mux)
	s.routeBeaconAPI(mux)
	s.routeExecution(mux)
	if s.OnListen != nil {
		s.OnListen(mux)
	}
	web := &http.Server{Handler: mux, ReadHeaderTimeout: time.Minute, ConnContext: withConn}

	ctx, cancel := context.WithCancel(ctx)
	var workers sync.WaitGroup
	workers.Go(func() { s.settleEachSlot(ctx) })
	workers.Go(func() {
		<-ctx.Done()
		_ = web.Close()
	})
	err = web.Serve(listener)
	cancel()
	workers.Wait()
	if errors.Is(err, http.ErrServerClosed) {
		err = nil
	}
	if s.hasStarted() {
		err = errors.Join(err, s.recorder.finish())
	}
	return err
}

func (s *server) settleEachSlot(ctx context.Context) {
	select {
	case <-s.started:
	case <-ctx.Done():
		return
	}
	for slot := s.world.first; s.sleepUntil(ctx, s.world.timesOf(slot).deadline+parseGrace); slot++ {
		s.catchUp()
		s.recorder.settle(slot)
	}
}

// now returns the world's time. It follows the wall clock, as the operators and the record do.
func (s *server) now() time.Duration { return time.Since(s.start) }

// sleepUntil reports false if ctx ended first.
func (s *server) sleepUntil(ctx context.Context, t time.Duration) bool {
	return wait.Sleep(ctx, t-s.now())
}

func (s *server) hasStarted() bool {
	select {
	case <-s.started:
		return true
	default:
		return false
	}
}

func (s *server) routeControl(mux *http.ServeMux) {
	if s.Ready != nil {
		mux.Handle("POST /lab/ready", s.Ready)
	}
	mux.Handle("GET /lab/start", handler(func(w http.ResponseWriter, _ *http.Request) error { return s.sendStart(w) }))
	mux.Handle("POST /lab/start", handler(func(w http.ResponseWriter, r *http.Request) error {
		var at startTime
		if err := json.NewDecoder(r.Body).Decode(&at); err != nil || at.UnixMS <= 0 {
			return badRequest(errors.New("give start_ms, in Unix milliseconds"))
		}
		if err := s.begin(time.UnixMilli(at.UnixMS)); err != nil {
			return err
		}
		return s.sendStart(w)
	}))
	mux.Handle("GET /lab/stats", handler(func(w http.ResponseWriter, _ *http.Request) error { return s.sendStats(w) }))
	mux.Handle("POST /lab/finish", handler(func(w http.ResponseWriter, _ *http.Request) error {
		if s.hasStarted() {
			if err := s.recorder.finish(); err != nil {
				return err
			}
		}
		return s.sendStats(w)
	}))
}

// begin puts genesis on the first whole second that lets measured slot 0 begin no sooner than at.
func (s *server) begin(at time.Time) error {
	s.starting.Lock()
	defer s.starting.Unlock()
	if s.hasStarted() {
		return nil
	}
	genesis := at.Add(s.world.Start(0) + time.Second - 1).Truncate(time.Second)
	start := genesis.Add(-s.world.Start(0))
	chain := s.world.Chain(start, s.Cluster.Network)
	if err := s.draft.Save(s.Dir, chain.Genesis); err != nil {
		return err
	}
	recorder, err := s.openRecorder(chain)
	if err != nil {
		return err
	}
	s.start, s.chain, s.recorder, s.draft = start, chain, recorder, nil
	spec := SpecOf(s.Plan)
	spec.GenesisTime = uint32(genesis.Unix())
	s.Ledger.SetCalendar(s.world.calendar())
	s.Ledger.Begin(spec, consensus{s})
	close(s.started)
	return nil
}

func (s *server) sendStart(w http.ResponseWriter) error {
	if !s.hasStarted() {
		return sendJSON(w, startTime{})
	}
	return sendJSON(w, startTime{s.start.UnixMilli()})
}

func (s *server) sendStats(w http.ResponseWriter) error {
	var stats Stats
	if s.hasStarted() {
		stats = s.recorder.stats()
	}
	stats.BaitsServed = s.baits.Load()
	return sendJSON(w, stats)
}

// clusterFile returns all of cluster.json but the genesis.
func (s *server) clusterFile() record.Cluster {
	cfg := s.Config
	c := record.Cluster{
		FirstSlot:             s.world.first,
		Slots:                 cfg.Plan.Slots,
		SlotMS:                cfg.Plan.SlotMS,
		SlotsPerEpoch:         cfg.Plan.SlotsPerEpoch,
		DeadlineMS:            cfg.Plan.DeadlineMS,
		EthereumTimes:         cfg.Plan.EthereumTimes,
		MaxRTTMS:              cfg.Plan.Network.MaxRTTMS(),
		ForkVersion:           ethspec.FuluVersion,
		GenesisValidatorsRoot: cfg.Cluster.Network.GenesisValidatorsRoot,
		BlockKB:               cfg.Plan.BlockWithBlobsKB(),
		Forks:                 s.world.RecordedForks(),
	}
	for _, v := range cfg.Cluster.Validators() {
		operators := make([]uint32, len(v.Operators))
		for k, id := range v.Operators {
			operators[k] = uint32(id)
		}
		c.Validators = append(c.Validators, record.Validator{Index: v.Index, PublicKey: v.PublicKey, Operators: operators, Shares: v.Shares})
		if cfg.Plan.HasExtras() {
			c.Validators[len(c.Validators)-1].FeeRecipient = v.PolicyAt(0).Policy.FeeRecipient
		}
	}
	return c
}
