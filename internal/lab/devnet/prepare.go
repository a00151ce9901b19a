package devnet

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net"
	"os"
	"path/filepath"
	"strconv"
	"time"

	"github.com/splitkey/splitkey/internal/base/disk"
	"github.com/splitkey/splitkey/internal/base/fanout"
	"github.com/splitkey/splitkey/internal/base/sockets"
	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/keys/sharedb"
	"github.com/splitkey/splitkey/internal/lab/builders"
	"github.com/splitkey/splitkey/internal/lab/chain"
	"github.com/splitkey/splitkey/internal/lab/dealer"
	"github.com/splitkey/splitkey/internal/lab/record"
	"github.com/splitkey/splitkey/internal/lab/scenario"
	"github.com/splitkey/splitkey/internal/node/operator"
)

// marker is the first file that a record's folder gets, and the proof that we may replace it.
const marker = ".devnet"

// Job is a scenario to run, and where its record goes.
type Job struct {
	Plan       *scenario.Plan
	Dir        string
	NoPartials bool
	DKG        bool      // the operators make the keys; else a dealer does
	Serve      bool      // Run also serves the pool's page; this takes a DKG
	Virtual    bool      // a Stage runs it, whose network can cut a route
	EarlyPool  bool      // the pool's log begins with version 1, as one that v0.3.1 has made
	Out        io.Writer // for progress

	OperatorsFrom string // the folder with the programs that Run's operators run, unless it is empty
	hosts         []Placement
}

// Placement puts a range of operators on a machine.
type Placement struct {
	Host      string `json:"host"`
	Operators Range  `json:"operators"`
}

// Prepare writes the folders for a run over several machines. Operator i listens on basePort + i.
func Prepare(ctx context.Context, job Job, chainAddress string, hosts []Placement, basePort int) error {
	if inNamespaces(job.Plan, job.Virtual) || len(job.Plan.Moves()) > 0 {
		return errors.New("only `devnet run` can make loss_percent, uplink_mbit, nat, cut, flap and move: " +
			"use that command, or remove them")
	}
	if _, _, err := net.SplitHostPort(chainAddress); err != nil {
		return fmt.Errorf("the chain's address must be HOST:PORT: %w", err)
	}
	if basePort < 0 || basePort+job.Plan.Operators >= 1<<16 {
		return fmt.Errorf("base port %d leaves no room for %d operators", basePort, job.Plan.Operators)
	}
	var ranges []Range
	for _, host := range hosts {
		ranges = append(ranges, host.Operators)
	}
	if err := coverOnce(job.Plan, ranges); err != nil {
		return err
	}
	addresses := make([]string, job.Plan.Operators)
	for _, host := range hosts {
		for id := range host.Operators.each {
			addresses[id-1] = net.JoinHostPort(host.Host, strconv.Itoa(basePort+int(id)))
		}
	}
	lock, err := lockOutput(job.Dir)
	if err != nil {
		return err
	}
	job.hosts = hosts
	return errors.Join(prepare(ctx, job, chainAddress, addresses), lock.Close())
}

// lockOutput locks dir for a new record, if it is new, empty, or holds a record that is not being written.
func lockOutput(dir string) (io.Closer, error) {
	entries, err := os.ReadDir(dir)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	if _, err := os.Stat(filepath.Join(dir, marker)); err != nil && len(entries) > 0 {
		return nil, fmt.Errorf("%s is not empty and not an earlier record: choose another --out", dir)
	}
	if err := os.MkdirAll(dir, 0o755); err != nil {
		return nil, err
	}
	return disk.Lock(filepath.Join(dir, marker))
}

// prepare replaces all that a locked folder holds.
func prepare(ctx context.Context, job Job, chainAddress string, addresses []string) error {
	began, plan := time.Now(), job.Plan
	if plan.Joiners > 0 && !job.DKG {
		return errors.New("a scenario with joiners needs a pool that makes its keys: give --keys dkg")
	}
	if plan.IzarCapEther > 0 && (!job.DKG || inNamespaces(plan, job.Virtual)) {
		return errors.New("a scenario with izar_cap_eth runs the pool's own commands: it needs --keys dkg, and no real packets")
	}
	if err := wipe(job.Dir); err != nil {
		return err
	}
	s := setup{Plan: plan, Chain: chainAddress, NoPartials: job.NoPartials, DKG: job.DKG, Virtual: job.Virtual, BeganMS: began.UnixMilli()}
	s.Hosts = job.hosts
	s.OtherPrograms = job.OperatorsFrom != ""
	_, _ = rand.Read(s.ID[:]) // never fails
	order := dealer.Order{Network: s.network(), Addresses: addresses, Builder: s.Plan.BuilderShare > 0}
	order.Builders = builders.Listed(&plan.Scenario)
	order.MinBidGwei = uint64(plan.MinBidGwei)
	order.BlockDelay = time.Duration(plan.BlockDelayMS) * time.Millisecond
	if !job.DKG {
		say(job.Out, "Dealing keys for %d validators to %d operators", plan.Validators, plan.Operators)
		order.Committees = plan.Committees
	}
	keys, err := fanout.Await(ctx, func() (*dealer.Keys, error) { return dealer.Deal(order, rand.Reader) })
	if err != nil {
		return err
	}
	records, err := keys.Records(2 * plan.Validators) // with room for what a pool adds during the run
	if err != nil {
		return err
	}
	if err := errors.Join(addLabels(plan, keys, records), pinTPMs(plan, keys, records)); err != nil {
		return err
	}
	// A dealer's keys belong to the pool too, so that they pass the same start rules as any other.
	definition, err := createPool(job, s.network(), records)
	if err != nil {
		return err
	}
	keys.Pool = definition.ID()
	definitionText := definition.Text()
	err = inParallel(ctx, everyone(plan), func(id uint32) error {
		dir := record.OperatorDir(job.Dir, id)
		if err := s.writeOperator(dir, id, keys.ShareDB(cluster.OperatorID(id), records)); err != nil {
			return err
		}
		return disk.Save(filepath.Join(dir, operator.PoolsDir, definition.Name+".json"), definitionText)
	})
	if err != nil {
		return err
	}
	text, err := plan.Marshal()
	if err != nil {
		return err
	}
	err = errors.Join(
		os.WriteFile(filepath.Join(job.Dir, record.ScenarioFile), text, 0o644),
		dealer.SaveCluster(filepath.Join(job.Dir, clusterFile), keys.Cluster),
		setupFile.Save(job.Dir, s),
	)
	if err != nil || job.DKG || !DealsXMSSKeys(plan) {
		return err
	}
	return dealXMSSKeys(ctx, job)
}

func wipe(dir string) error {
	entries, err := os.ReadDir(dir)
	for _, entry := range entries {
		if entry.Name() != marker {
			err = errors.Join(err, os.RemoveAll(filepath.Join(dir, entry.Name())))
		}
	}
	return err
}

func (s *setup) writeOperator(dir string, id uint32, contents *sharedb.Contents) error {
	config := operator.Config{
		Listen:       sockets.ListenFor(contents.Record.Address),
		Beacon:       operator.URLs{chain.NewClient(s.Chain).BeaconURL(id)},
		PasswordFile: passwordFile,
		StatusListen: anyLoopbackPort,
		MaxClockSkew: maxClockSkew(s.Plan),
	}
	if !s.Plan.EthereumTimes { // with them, the operator takes its times from the chain, as it does by default
		config.Deadline = millis(s.Plan.DeadlineMS)
		config.AttestationWait = config.Deadline / 2
	}
	if s.Plan.Graffiti != "" {
		config.Graffiti = new(duty.Graffiti)
		copy(config.Graffiti[:], s.Plan.Graffiti)
	}
	return errors.Join(writeVault(dir, contents), config.Save(filepath.Join(dir, operator.ConfigFile)))
}

const anyLoopbackPort = "127.0.0.1:0"

func maxClockSkew(plan *scenario.Plan) time.Duration {
	return min(500*time.Millisecond, millis(plan.SlotMS)/8)
}
