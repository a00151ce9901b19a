package devnet

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"path/filepath"
	"time"

	"github.com/splitkey/splitkey/internal/base/sockets"
	"github.com/splitkey/splitkey/internal/base/vault"
	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/eth/execution"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/lab/builders"
	"github.com/splitkey/splitkey/internal/lab/chain"
	"github.com/splitkey/splitkey/internal/lab/dealer"
	"github.com/splitkey/splitkey/internal/lab/ledger"
	"github.com/splitkey/splitkey/internal/lab/record"
	"github.com/splitkey/splitkey/internal/lab/scenario"
	"github.com/splitkey/splitkey/internal/node/operator"
	"github.com/splitkey/splitkey/internal/pool/coordinator"
	"github.com/splitkey/splitkey/internal/pool/folder"
)

// The pool of a run lives in its record, with all that `splitkey pool` needs to carry on with it.
const (
	poolDir      = "pool"
	guardianFile = "guardian.vault"
	// poolTimeout is long, since hundreds of operators may share a few processors.
	poolTimeout = time.Minute
)

// withdrawalAddress is that of every run's pool.
var withdrawalAddress = duty.Address{0xde, 1}

// createPool makes a pool of a run's first operators. The pool has no delay.
func createPool(job Job, network duty.Network, all manifest.Roster) (manifest.PoolDefinition, error) {
	dir := filepath.Join(job.Dir, poolDir)
	password := rand.Text()
	if err := writePassword(dir, password); err != nil {
		return manifest.PoolDefinition{}, err
	}
	var records []manifest.OperatorRecord
	for _, id := range firstOperators(job.Plan) {
		records = append(records, all[cluster.OperatorID(id)])
	}
	return folder.Init(dir, folder.InitOptions{
		FirstFold: job.EarlyPool || job.OperatorsFrom != "", // those may be of v0.3.1
		Definition: manifest.PoolDefinition{
			Name:       "devnet",
			Network:    network,
			ChainSpec:  chain.SpecOf(job.Plan),
			Withdrawal: withdrawalAddress,
			Operators:  records,
			Policy: manifest.Policy{
				FeeRecipient: duty.Address{0xde, 2},
				Builder:      job.Plan.BuilderShare > 0,
				Builders:     builders.Listed(&job.Plan.Scenario),
				MinBidGwei:   uint64(job.Plan.MinBidGwei),
				BlockDelay:   time.Duration(job.Plan.BlockDelayMS) * time.Millisecond,
			},
		},
		GuardianFile:     filepath.Join(dir, guardianFile),
		Password:         vault.PasswordOf(password),
		GuardianPassword: vault.PasswordOf(password),
		Cost:             vault.Light,
	})
}

func loadRecords(recordDir string, ids []uint32) (records []manifest.OperatorRecord, _ error) {
	for _, id := range ids {
		one, err := manifest.LoadOperatorRecord(filepath.Join(record.OperatorDir(recordDir, id), operator.RecordFile))
		if err != nil {
			return nil, err
		}
		records = append(records, one)
	}
	return records, nil
}

func plannedCommittees(plan *scenario.Plan) [][]cluster.OperatorID {
	committees := make([][]cluster.OperatorID, len(plan.Committees))
	for i, members := range plan.Committees {
		for _, id := range members {
			committees[i] = append(committees[i], cluster.OperatorID(id))
		}
	}
	return committees
}

// OpenPool unlocks the pool of a run, and its guardian's key.
func OpenPool(dir string) (*coordinator.Pool, error) {
	password, err := readPassword(filepath.Join(dir, passwordFile))
	if err != nil {
		return nil, err
	}
	p, err := coordinator.Open(dir, password)
	if err != nil {
		return nil, err
	}
	if err := p.UnlockGuardian(filepath.Join(dir, guardianFile), password); err != nil {
		return nil, errors.Join(err, p.Close())
	}
	return p, nil
}

// ConnectExecution gives an open pool the execution node that the simulated chain serves at a beacon node's URL.
func ConnectExecution(p *coordinator.Pool, over sockets.Network, url string) (err error) {
	p.Execution, err = execution.New(url, execution.Config{
		Network: p.Definition().Network, Sockets: over,
		ChainID: func(context.Context, duty.Network) (uint64, error) { return ledger.ChainID, nil },
	})
	return err
}

// createKeys has the running operators make the scenario's validators, and writes the chain's file of them.
func createKeys(ctx context.Context, job Job, over sockets.Network, nodeURL string) (err error) {
	began := time.Now()
	p, err := OpenPool(filepath.Join(job.Dir, poolDir))
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, p.Close()) }()
	p.Sockets = over
	p.Timeout = poolTimeout
	if err := ConnectExecution(p, over, nodeURL); err != nil {
		return err
	}
	if err := planValidators(ctx, job, p); err != nil {
		return err
	}
	say(job.Out, "The operators are making %d validators together", job.Plan.Validators)
	p.Progress = showProgress(job.Out)
	outcome, err := p.Create(ctx)
	switch {
	case ctx.Err() != nil:
		return context.Cause(ctx)
	case err != nil:
		return err
	case outcome.Err() != nil:
		return fmt.Errorf("the DKG failed; see %s\n%v", filepath.Join(job.Dir, logsDir), outcome)
	}
	say(job.Out, "%d validators were made in %.1f s, and no key was ever whole",
		outcome.Done, time.Since(began).Seconds())
	public, err := indexedCluster(p)
	if err != nil {
		return err
	}
	return dealer.SaveCluster(filepath.Join(job.Dir, clusterFile), public)
}

func showProgress(out io.Writer) func(step string, done, total int) {
	shown := time.Now()
	return func(step string, done, total int) {
		if time.Since(shown) > progressInterval {
			say(out, "Keys: %d of %d made; %s", done, total, step)
			shown = time.Now()
		}
	}
}

// indexedCluster gives the pool's validators the indices that the scenario's plan has for them.
func indexedCluster(p *coordinator.Pool) (*cluster.Cluster, error) {
	var operators []cluster.Operator
	for _, operatorRecord := range p.Operators() {
		operators = append(operators, operatorRecord.Operator())
	}
	var validators []cluster.Validator
	certificates, err := p.Validators()
	if err != nil {
		return nil, err
	}
	for i, c := range certificates {
		v := c.Validator(duty.ValidatorIndex(i))
		v.Policies = []duty.PolicyChange{{Policy: duty.Policy(p.State().PolicyAt(c.ValidatorID, 0))}}
		validators = append(validators, v)
	}
	return cluster.New(p.Definition().Network, operators, validators)
}
