package devnet

import (
	"errors"
	"io/fs"
	"path/filepath"

	"github.com/splitkey/splitkey/internal/deed"
	"github.com/splitkey/splitkey/internal/duty"
	"github.com/splitkey/splitkey/internal/lab/record"
	"github.com/splitkey/splitkey/internal/pool"
)

// writeHeirs records the newest shares of each of the scenario's validators that the run's pool has reshared.
func writeHeirs(dir string, founders int) error {
	public, err := deed.LoadCluster(filepath.Join(dir, poolDir, pool.ClusterFile))
	if errors.Is(err, fs.ErrNotExist) {
		return nil // a dealer made the keys
	} else if err != nil {
		return err
	}
	var heirs []record.Heir
	for i, c := range public.Validators {
		if i < founders && c.Generation > 0 {
			h := record.Heir{Validator: record.Validator{Index: duty.ValidatorIndex(i), PublicKey: c.PublicKey, Shares: c.Shares}, FromEpoch: c.Floor.Target}
			for _, m := range c.Members {
				h.Operators = append(h.Operators, uint32(m.ID))
			}
			heirs = append(heirs, h)
		}
	}
	return record.Heirs.Save(dir, heirs)
}
