package coordinator

import (
	"cmp"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"

	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/eth/deposit"
	"github.com/splitkey/splitkey/internal/keys/manifest"
)

// depositFiles has the paths of the deposit batches that one command wrote. An empty path means no such batch.
type depositFiles struct {
	fresh     string
	resumed   bool   // an earlier command made some of the keys in fresh
	recovered string // these deposits may have been sent already
}

// publish writes the new deposit batches, saves the registry, and writes the cluster file.
func (p *Pool) publish() (depositFiles, error) {
	files, err := p.writeDeposits()
	if err != nil {
		return depositFiles{}, err
	}
	return files, p.saveWithCluster()
}

func (p *Pool) saveWithCluster() error {
	if err := p.save(); err != nil {
		return err
	}
	// A validator that the inventory found may have a member whose record the registry lacks. The cluster file would not
	// verify with that validator.
	lacksRecords := func(c *manifest.Certificate) bool { return !p.hasRecords(c) }
	file := manifest.ClusterFile{Definition: p.definition, Operators: p.Operators(), Validators: slices.DeleteFunc(p.Validators(), lacksRecords)}
	file.Sign(p.key)
	return manifest.Save(p.path(ClusterFile), file)
}

// writeDeposits writes the deposits that are in no batch yet to new batches. No batch is ever extended or written again,
// because its deposits could then be sent to the launchpad twice.
func (p *Pool) writeDeposits() (files depositFiles, err error) {
	for err == nil {
		waiting := p.entries(func(e *entry) bool { return e.Deposit != tbls.Signature{} && e.DepositBatch == 0 })
		if len(waiting) == 0 {
			break
		}
		p.registry.DepositBatches++
		folder := p.path(DepositsDir, strconv.Itoa(p.registry.DepositBatches))
		existing := manifest.Files(folder)
		switch fresh := filter(waiting, func(e *entry) bool { return !e.Recovered }); {
		case len(existing) > 0: // from an interrupted command, or from after the registry's backup: either way it may have been sent
			files.recovered = existing[0]
			err = p.noteDepositBatch(files.recovered)
		case len(fresh) > 0:
			files.fresh = filepath.Join(folder, "deposit_data.json")
			files.resumed = slices.ContainsFunc(fresh, func(e *entry) bool { return !e.madeNow })
			err = p.writeDepositBatch(files.fresh, fresh)
		default:
			files.recovered = filepath.Join(folder, "perhaps_sent_already.json")
			err = p.writeDepositBatch(files.recovered, waiting)
		}
	}
	return files, err
}

// writeDepositBatch writes these validators' deposits as the latest batch.
func (p *Pool) writeDepositBatch(path string, entries []*entry) error {
	deposits := make([]deposit.Data, len(entries))
	for i, e := range entries {
		e.DepositBatch = p.registry.DepositBatches
		deposits[i] = deposit.Data{Message: e.Certificate.Deposit(), Signature: e.Deposit, GenesisForkVersion: p.definition.Network.GenesisForkVersion}
	}
	return manifest.Save(path, deposits)
}

// noteDepositBatch records an existing file as the latest batch.
func (p *Pool) noteDepositBatch(path string) error {
	var deposits []deposit.Data
	written, err := os.ReadFile(path)
	if err = cmp.Or(err, json.Unmarshal(written, &deposits)); err != nil {
		return fmt.Errorf("%s is damaged; move it away if it was never sent: %w", path, err)
	}
	listed := map[tbls.PublicKey]bool{}
	for _, d := range deposits {
		listed[d.PublicKey] = true
	}
	for _, e := range p.entries(func(e *entry) bool { return certified(e) && e.DepositBatch == 0 && listed[e.Certificate.PublicKey] }) {
		e.DepositBatch = p.registry.DepositBatches
	}
	return nil
}
