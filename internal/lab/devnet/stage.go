package devnet

import (
	"context"
	"log/slog"
	"os"
	"time"

	"github.com/splitkey/splitkey/internal/base/sockets"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/keys/sharedb"
	"github.com/splitkey/splitkey/internal/lab/chain"
	"github.com/splitkey/splitkey/internal/lab/faults"
	"github.com/splitkey/splitkey/internal/lab/record"
	"github.com/splitkey/splitkey/internal/lab/scenario"
	"github.com/splitkey/splitkey/internal/node/operator"
)

// Stage is a prepared folder whose chain, pool and operators the caller runs in its own process. Package virtual does
// that. So a run in virtual time has the same folders, keys, seams and record as a run of real processes.
type Stage struct {
	job  Job
	host *host // has no members and no journal
}

// OpenStage opens the folder that Prepare wrote for a job. Measured slot 0 is to begin at zero.
func OpenStage(job Job, zero time.Time) (*Stage, error) {
	s, err := loadSetup(job.Dir)
	if err != nil {
		return nil, err
	}
	h := &host{HostConfig: HostConfig{Dir: job.Dir, Data: job.Dir, Record: job.Dir}, setup: s, zero: zero}
	return &Stage{job, h}, os.MkdirAll(h.path(hostDir), 0o755)
}

// Network returns the network that the stage's keys are for.
func (s *Stage) Network() duty.Network { return s.host.setup.network() }

// Seams returns the seams of one process of an operator: base, with the scenario's faults and the record of partials.
// The seams call fail if they cannot write that record.
func (s *Stage) Seams(
	id uint32, syncedCopy faults.SyncedCopy, base operator.Seams, log *slog.Logger, fail func(error),
) (operator.Seams, error) {
	b := s.host.briefing(id, syncedCopy)
	b.Timetable.Start(b.Zero)
	return b.seams(base, log, fail)
}

// WallClock returns the clock of an operator's machine, with the scenario's faults.
func (s *Stage) WallClock(id uint32) func() time.Time {
	timetable := s.host.setup.timetable(id)
	timetable.Start(s.host.zero)
	return timetable.Now
}

// CreateKeys has the running operators make the scenario's validators. The node must serve the chain before genesis.
func (s *Stage) CreateKeys(ctx context.Context, over sockets.Network, nodeURL string) error {
	return createKeys(ctx, s.job, over, nodeURL)
}

// ChainConfig describes the chain of the validators that CreateKeys made.
func (s *Stage) ChainConfig() (chain.Config, error) {
	return chainConfig(s.job.Dir, s.job.Plan)
}

// ConfirmChainSpec gives the chain spec of a chain that has started to every operator, and to the pool.
func (s *Stage) ConfirmChainSpec(ctx context.Context, over sockets.Network) error {
	claim, err := readClaim(ctx, over, s.host.setup.Chain)
	if err != nil {
		return err
	}
	for id := range everyone(s.job.Plan).each {
		contents, err := s.Shares(id)
		if err != nil {
			return err
		}
		if err := operator.ConfirmChainSpec(record.OperatorDir(s.job.Dir, id), contents, claim.Spec); err != nil {
			return err
		}
	}
	return giveGenesisToPool(s.job.Dir)
}

// PoolDir returns the pool's folder.
func (s *Stage) PoolDir() string { return s.host.path(poolDir) }

// Shares returns what an operator's vault holds now.
func (s *Stage) Shares(id uint32) (*sharedb.Contents, error) {
	return readVault(record.OperatorDir(s.job.Dir, id))
}

// LookAtStore returns what the slashing store of an operator holds. The operator must be down.
func (s *Stage) LookAtStore(id uint32) (record.Store, error) {
	return lookAtStore(record.OperatorDir(s.job.Dir, id), id)
}

// Complete finishes the record once the chain and the operators have stopped. The caller gives the faults that it
// carried out itself, in Unix time. Complete adds those that keep the plan's time by themselves.
func (s *Stage) Complete(carriedOut scenario.Faults, stores []record.Store, run record.Run) error {
	lies, err := faults.ReadTally(s.host.path(liesFile))
	if err != nil {
		return err
	}
	run.LiesTold = lies
	g := &gathering{dir: s.job.Dir, setup: s.host.setup, faults: carriedOut, stores: stores, run: run}
	g.chain = &chainResult{ZeroMS: s.host.zero.UnixMilli()}
	if g.setup.stampsPartials() {
		if err := stampPartials(g.dir); err != nil {
			return err
		}
	}
	return g.save("")
}
