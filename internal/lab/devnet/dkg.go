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
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/lab/dealer"
	"github.com/splitkey/splitkey/internal/lab/record"
	"github.com/splitkey/splitkey/internal/node/operator"
	"github.com/splitkey/splitkey/internal/pool/coordinator"
)

// The pool of a run lives in its record, with all that `splitkey pool` needs to carry on with it.
const (
	poolDir      = "pool"
	guardianFile = "guardian.vault"
	// poolTimeout is long, since hundreds of operators may share a few processors.
	poolTimeout = time.Minute
)

// createPool makes a pool, has every prepared operator serve it, and plans the scenario's committees.
func createPool(ctx context.Context, job Job, network duty.Network) (_ *coordinator.Pool, err error) {
	dir, password := filepath.Join(job.Dir, poolDir), rand.Text()
	if err := writePassword(dir, password); err != nil {
		return nil, err
	}
	definition, err := coordinator.Init(dir, coordinator.InitOptions{
		Definition:   manifest.PoolDefinition{Name: "devnet", Network: network, Withdrawal: duty.Address{0xde, 1}, FeeRecipient: duty.Address{0xde, 2}},
		GuardianFile: filepath.Join(dir, guardianFile),
		Password:     vault.PasswordOf(password), GuardianPassword: vault.PasswordOf(password), Cost: vault.Light,
	})
	if err != nil {
		return nil, err
	}
	records := make([]manifest.OperatorRecord, job.Plan.Operators)
	err = inParallel(ctx, everyone(job.Plan), func(id uint32) (err error) {
		folder := record.OperatorDir(job.Dir, id)
		records[id-1], err = manifest.LoadOperatorRecord(filepath.Join(folder, operator.RecordFile))
		return errors.Join(err, manifest.Save(filepath.Join(folder, operator.PoolsDir, definition.Name+".json"), definition))
	})
	if err != nil {
		return nil, err
	}
	committees := make([][]cluster.OperatorID, len(job.Plan.Committees))
	for i, members := range job.Plan.Committees {
		for _, id := range members {
			committees[i] = append(committees[i], cluster.OperatorID(id))
		}
	}
	p, err := coordinator.Open(dir, vault.PasswordOf(password))
	if err != nil {
		return nil, err
	}
	if err = p.Add(records...); err == nil {
		err = p.Plan(committees, coordinator.ValidatorOptions{})
	}
	if err != nil {
		return nil, errors.Join(err, p.Close())
	}
	return p, nil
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

// createKeys has the running operators make the scenario's validators, and writes the chain's file of them.
func createKeys(ctx context.Context, job Job, network duty.Network, over sockets.Network) (err error) {
	began := time.Now()
	p, err := createPool(ctx, job, network)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, p.Close()) }()
	say(job.Out, "The operators are making %d validators together", job.Plan.Validators)
	p.Sockets = over
	p.Timeout = poolTimeout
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
	say(job.Out, "%d validators were made in %.1f s, and no key was ever whole", outcome.Done, time.Since(began).Seconds())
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
	for i, c := range p.Validators() {
		validators = append(validators, c.Validator(duty.ValidatorIndex(i)))
	}
	return cluster.New(p.Definition().Network, operators, validators)
}
