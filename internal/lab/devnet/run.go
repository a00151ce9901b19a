package devnet

import (
	"context"
	"errors"
	"fmt"
	"os/exec"
	"path/filepath"
	"runtime/debug"
	"time"

	"github.com/splitkey/splitkey/internal/lab/chain"
	"github.com/splitkey/splitkey/internal/lab/devnet/machine"
	"github.com/splitkey/splitkey/internal/lab/packets"
	"github.com/splitkey/splitkey/internal/lab/record"
	"github.com/splitkey/splitkey/internal/node/monitor"
	"github.com/splitkey/splitkey/internal/node/operator"
)

// runTimeout is how long a run on one machine may go without a new link before it gives up.
const runTimeout = 2 * time.Minute

// Run prepares a job, runs it on this machine, and gathers its record.
func Run(ctx context.Context, job Job, programs Programs) (err error) {
	lock, err := lockOutput(job.Dir)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, lock.Close()) }()
	if err := workloadOf(job.Plan).needs(everyone(job.Plan), job.NoPartials).Check(job.Dir); err != nil {
		return err
	}
	ports, err := machine.ReservePorts(1 + job.Plan.Operators + len(job.Plan.Moves()))
	if err != nil {
		return err
	}
	defer ports.Close()
	chainAddress := ports.Addresses[0]
	over, addresses, err := openFabric(job.Plan, chainAddress, ports.Addresses[1:])
	if err != nil {
		return err
	}
	defer over.close()
	if err := prepare(ctx, job, chainAddress, addresses); err != nil {
		return err
	}
	debug.FreeOSMemory() // the dealer's is of more use to the operators
	stopWatching := watchGenerations(job.Dir, job.Plan.Validators)
	err = launch(ctx, job, programs, over)
	if err := errors.Join(err, stopWatching()); err != nil {
		return err
	}
	over.report(job.Out)
	return Gather(job.Dir, []string{job.Dir}, "")
}

// launch runs the chain as a child, and is itself the host of every operator.
func launch(ctx context.Context, job Job, programs Programs, over fabric) error {
	s, err := loadSetup(job.Dir)
	if err != nil {
		return err
	}
	group, err := machine.NewGroup()
	if err != nil {
		return err
	}
	defer group.Close()
	ctx, stop := context.WithCancelCause(ctx)
	defer stop(nil)
	finished := make(chan struct{})
	startChain := func() error {
		cmd := exec.Command(programs.Devnet, "chain", "--", job.Dir)
		cmd.Stdout, cmd.Stderr = job.Out, job.Out
		chain, err := group.Start(cmd, machine.Nobody)
		if err != nil {
			return fmt.Errorf("starting the chain: %w", err)
		}
		go func() {
			if <-chain.Exited(); chain.State().Success() {
				close(finished)
			} else {
				stop(fmt.Errorf("the chain stopped: %v", chain.State()))
			}
		}()
		return nil
	}
	cfg := HostConfig{Dir: job.Dir, Operators: everyone(s.Plan), Data: job.Dir, Record: job.Dir, Timeout: runTimeout, Programs: programs, Out: job.Out}
	if job.OperatorsFrom != "" {
		cfg.Programs = Programs{Devnet: filepath.Join(job.OperatorsFrom, "devnet"), Splitkey: filepath.Join(job.OperatorsFrom, "splitkey")}
	}
	if job.DKG {
		cfg.whenChainKnown = func() error {
			err := giveGenesisToPool(job.Dir)
			if err == nil && s.Plan.IzarCapEther > 0 {
				go crossing{job, programs, group, chain.NewClient(s.Chain)}.run(ctx)
			}
			if err != nil || !job.Serve {
				return err
			}
			_, err = group.Start(servePool(job, programs, s.Chain), machine.Nobody)
			return err
		}
		cfg.whenAllUp = func(ctx context.Context, h *host) error {
			if err := createKeysBeforeGenesis(ctx, job, s.Chain, over.socketsOf(packets.Pool)); err != nil {
				return err
			}
			if DealsXMSSKeys(s.Plan) {
				if err := h.whileAllDown(ctx, func() error { return dealXMSSKeys(ctx, job) }); err != nil {
					return err
				}
			}
			debug.FreeOSMemory()
			first, err := monitor.Find(filepath.Join(record.OperatorDir(job.Dir, 1), operator.StatusFile))
			if err == nil && !s.Plan.InNamespaces() { // no browser can reach into a namespace
				say(job.Out, "Operator 1's status page, while this runs: %s", first.URL())
			}
			return startChain()
		}
	} else if err := startChain(); err != nil {
		return err
	}
	if err := runHost(ctx, cfg, s, group, over); err != nil {
		return err
	}
	select {
	case <-finished:
		return nil
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}

// servePool returns `splitkey pool serve` for a run's pool. The command prints the address of its page.
func servePool(job Job, programs Programs, chainAddress string) *exec.Cmd {
	cmd := exec.Command(programs.Splitkey, "pool", "serve", "--dir", filepath.Join(job.Dir, poolDir),
		"--beacon", chain.NewClient(chainAddress).BeaconURL(0), "--listen", anyLoopbackPort)
	cmd.Stdout = job.Out
	cmd.Stderr = job.Out
	return cmd
}
