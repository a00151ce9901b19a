package devnet

import (
	"errors"
	"io/fs"
	"path/filepath"

	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/keys/clusterfile"
	"github.com/splitkey/splitkey/internal/lab/record"
	"github.com/splitkey/splitkey/internal/pool/coordinator"
)

// writeSuccessors records the newest shares of each of the scenario's validators that the run's pool has reshared.
func writeSuccessors(dir string, founders int) error {
	successors, err := Successors(filepath.Join(dir, poolDir), founders)
	if errors.Is(err, fs.ErrNotExist) {
		return nil // a dealer made the keys
	} else if err != nil {
		return err
	}
	return record.Successors.Save(dir, successors)
}

// Successors returns the newest shares of each of a pool's first validators that was reshared.
func Successors(dir string, founders int) ([]record.Successor, error) {
	public, err := clusterfile.Load(filepath.Join(dir, coordinator.ClusterFile))
	if err != nil {
		return nil, err
	}
	var successors []record.Successor
	for i, c := range public.Validators {
		if i < founders && c.Generation > 0 {
			successor := record.Successor{Validator: record.Validator{Index: duty.ValidatorIndex(i), PublicKey: c.PublicKey, Shares: c.Shares}, FromEpoch: c.LowWatermark.Target}
			for _, m := range c.Members {
				successor.Operators = append(successor.Operators, uint32(m.ID))
			}
			successors = append(successors, successor)
		}
	}
	return successors, nil
}
