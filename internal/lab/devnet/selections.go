package devnet

import (
	"context"
	"errors"
	"fmt"
	"sync"

	"github.com/splitkey/splitkey/internal/base/fanout"
	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/lab/ethspec"
	"github.com/splitkey/splitkey/internal/lab/record"
)

// writeSelections makes every committee member's selection proof from its operators' shares, once the run is over.
// The audit needs them to know who owed an aggregate, and must not take the operators' word for it.
func writeSelections(dir string, operators Range) error {
	public, err := record.ClusterFile.Load(dir)
	if err != nil {
		return err
	}
	committees, err := record.Committees.Load(dir)
	if err != nil {
		return err
	}
	thresholds, err := collectThresholds(dir, operators)
	if err != nil {
		return err
	}
	var lines []record.Selection
	var digests []*tbls.Digest
	network := public.Network()
	for _, c := range committees {
		if c.Kind == ethspec.PayloadAttestation { // it has no aggregators
			continue
		}
		root := network.Selection(c.Kind, c.Slot, c.Index)
		digest := tbls.Hash(root[:])
		for _, m := range c.Members {
			if int(m.Validator) >= len(public.Validators) { // it joined during the run, and the audit does not judge it
				continue
			}
			if thresholds[public.Validators[m.Validator].PublicKey] == nil {
				return fmt.Errorf("no sharing of validator %d has a threshold of its shares left", m.Validator)
			}
			lines = append(lines, record.Selection{Kind: c.Kind, Slot: c.Slot, Committee: c.Index, Validator: m.Validator})
			digests = append(digests, digest)
		}
	}
	errs := make([]error, len(lines))
	fanout.Cores(len(lines), func(i int) {
		var partials []tbls.Partial
		for _, share := range thresholds[public.Validators[lines[i].Validator].PublicKey] {
			partials = append(partials, tbls.Partial{X: share.x, Point: share.secret.SignPartial(digests[i])})
		}
		lines[i].Proof, errs[i] = tbls.Combine(partials)
	})
	if err := errors.Join(errs...); err != nil {
		return err
	}
	return record.Selections.Save(dir, lines)
}

type heldShare struct {
	x      int
	secret *tbls.SecretKey
}

// collectThresholds returns a threshold of one sharing's shares for each key that still has one.
// Any sharing will do, since all make the same signatures. After a resharing, the first one's shares are erased.
func collectThresholds(dir string, operators Range) (map[tbls.PublicKey][]heldShare, error) {
	var mu sync.Mutex
	found, thresholds := map[manifest.Digest][]heldShare{}, map[tbls.PublicKey][]heldShare{}
	err := inParallel(context.Background(), operators, func(id uint32) error {
		keys, err := readVault(record.OperatorDir(dir, id))
		if err != nil {
			return err
		}
		for key, v := range keys.Validators.All {
			for _, g := range v.Generations {
				if g.Share == nil {
					continue
				}
				sharing := g.Digest()
				mu.Lock()
				found[sharing] = append(found[sharing], heldShare{g.Members.Place(cluster.OperatorID(id)) + 1, g.Share})
				if len(found[sharing]) == g.Members.Threshold() {
					thresholds[key] = found[sharing]
				}
				mu.Unlock()
			}
		}
		return nil
	})
	return thresholds, err
}
