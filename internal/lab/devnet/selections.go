package devnet

import (
	"context"
	"fmt"
	"slices"

	"github.com/splitkey/splitkey/internal/base/tbls"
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
	type order struct {
		record.Selection
		digest   *tbls.Digest
		partials []tbls.Partial
	}
	var orders []*order
	network, signers := public.Network(), map[uint32][]*order{}
	for _, c := range committees {
		if c.Kind == ethspec.PayloadAttestation { // it has no aggregators
			continue
		}
		root := network.Selection(c.Kind, c.Slot, c.Index)
		digest := tbls.Hash(root[:])
		for _, m := range c.Members {
			members := public.Validators[m.Validator].Operators
			members = members[:len(members)-len(members)/3] // a threshold of them
			o := &order{record.Selection{Kind: c.Kind, Slot: c.Slot, Committee: c.Index, Validator: m.Validator}, digest, make([]tbls.Partial, len(members))}
			orders = append(orders, o)
			for _, id := range members {
				signers[id] = append(signers[id], o)
			}
		}
	}
	err = inParallel(context.Background(), operators, func(id uint32) error {
		keys, err := readVault(record.OperatorDir(dir, id))
		if err != nil {
			return err
		}
		for _, o := range signers[id] {
			v := public.Validators[o.Validator]
			k, held := slices.Index(v.Operators, id), keys.Validators[v.PublicKey]
			if len(held.Generations) == 0 {
				return fmt.Errorf("it has no share of validator %d", v.Index)
			}
			o.partials[k] = tbls.Partial{X: k + 1, Point: held.Generations[0].Share.SignPartial(o.digest)}
		}
		return nil
	})
	if err != nil {
		return err
	}
	lines := make([]record.Selection, len(orders))
	for i, o := range orders {
		if o.Proof, err = tbls.Combine(o.partials); err != nil {
			return err
		}
		lines[i] = o.Selection
	}
	return record.Selections.Save(dir, lines)
}
