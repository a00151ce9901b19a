package requests

import (
	"bufio"
	"cmp"
	"context"
	"encoding/csv"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"path/filepath"
	"slices"

	"github.com/splitkey/splitkey/internal/base/csvtext"
	"github.com/splitkey/splitkey/internal/base/disk"
	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/pool/input"
)

// This file has the outside validators: another program runs them, and their stake is to come into the pool's.

// OutsideFile, within a pool's folder, lists the outside validators for Izar. Without it, a check that was not given the
// list again would pass while the fork exits them.
const OutsideFile = "outside.csv"

// LoadOutside returns the outside validators that a pool's folder lists.
func LoadOutside(poolDir string) ([]input.Listed, error) {
	listed, err := input.ReadValidators(filepath.Join(poolDir, OutsideFile))
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, input.ErrNoValidators) {
		return nil, nil
	}
	return listed, err
}

// SaveOutside lists the chain's outside validators in a pool's folder, with those that it does not have yet.
func (c *Chain) SaveOutside(poolDir string) error {
	return disk.SaveFrom(filepath.Join(poolDir, OutsideFile), func(file *bufio.Writer) error {
		rows := [][]string{{"pubkey", "customer"}}
		for _, s := range c.Outside() {
			rows = append(rows, []string{s.Key.String(), csvtext.Text(s.Customer)})
		}
		for _, l := range c.Unlisted {
			rows = append(rows, []string{l.Key.String(), csvtext.Text(l.Customer)})
		}
		return csv.NewWriter(file).WriteAll(rows)
	})
}

// Outside returns the stakes that another program runs.
func (c *Chain) Outside() []*Stake {
	return slices.DeleteFunc(slices.Clone(c.Stakes), func(s *Stake) bool { return !s.IsOutside })
}

// readOutside adds the listed validators that the pool does not run. If one is listed twice, the last customer named counts.
func (c *Chain) readOutside(ctx context.Context, node Registry, listed []input.Listed) error {
	var keys []tbls.PublicKey
	for _, l := range listed {
		if l.HasKey() {
			keys = append(keys, l.Key)
		}
	}
	found, err := node.Validators(ctx, slices.Compact(slices.SortedFunc(slices.Values(keys), tbls.PublicKey.Compare)))
	if err != nil {
		return err
	}
	isDeposited := map[tbls.PublicKey]bool{}
	for _, d := range c.deposits {
		isDeposited[d.PublicKey] = true
	}
	known, unknown, isOfChain := map[duty.ValidatorIndex]input.Listed{}, map[tbls.PublicKey]input.Listed{}, map[string]bool{}
	for _, l := range listed {
		state, isFound := found[l.Key]
		isOfChain[l.List] = isOfChain[l.List] || isFound || !l.HasKey() || isDeposited[l.Key]
		if l.HasKey() && !isFound {
			if !l.Key.IsValid() {
				return fmt.Errorf("%s: %v is no BLS key, so it has a typing error", l.List, l.Key)
			}
			l.Customer = cmp.Or(l.Customer, unknown[l.Key].Customer)
			unknown[l.Key] = l
			continue
		}
		l.Index = cmp.Or(state.Index, l.Index)
		l.Customer = cmp.Or(l.Customer, known[l.Index].Customer)
		known[l.Index] = l
	}
	for _, l := range listed {
		if !isOfChain[l.List] {
			return c.errNoneKnown(l)
		}
	}
	c.Unlisted = slices.SortedFunc(maps.Values(unknown), func(a, b input.Listed) int { return a.Key.Compare(b.Key) })
	maps.DeleteFunc(known, func(index duty.ValidatorIndex, _ input.Listed) bool { return find(c.Stakes, index) != nil })
	return c.addOutside(ctx, node, known)
}

func (c *Chain) errNoneKnown(first input.Listed) error {
	if c.Epoch >= c.Izar {
		return fmt.Errorf("%s: since Izar the chain finds no validator by its BLS key, so list their indices", first.List)
	}
	return fmt.Errorf("%s: the chain has none of its validators, such as %v. It may be of another network, "+
		"or list the keys of shares, as the keystores of a Charon node do", first.List, first.Key)
}

func (c *Chain) addOutside(ctx context.Context, node Registry, listed map[duty.ValidatorIndex]input.Listed) error {
	stakes, err := readAccounts(ctx, node, slices.Collect(maps.Keys(listed)))
	if lacking, is := errors.AsType[*lackingError](err); is {
		return fmt.Errorf("%s: the beacon node has no validator %d", listed[lacking.index].List, lacking.index)
	} else if err != nil {
		return err
	}
	for _, s := range stakes {
		l := listed[s.Index]
		s.Key, s.Customer, s.IsOutside = tbls.PublicKey(s.Name), l.Customer, true
		if l.HasKey() && l.Key != s.Key {
			return errTwoKeys(s.Index)
		}
	}
	c.Stakes = sorted(append(c.Stakes, stakes...))
	c.ownFrom = max(0, slices.IndexFunc(c.Stakes, func(s *Stake) bool { return !s.IsOutside }))
	return nil
}

// whyUnplaced says why no target takes a validator.
func whyUnplaced(s *Stake) string {
	if !s.IsOutside {
		return noTarget
	}
	whose := "no customer (--outside-customer names one)"
	if s.Customer != "" {
		whose = fmt.Sprintf("the customer %q", s.Customer)
	}
	return fmt.Sprintf("it is an outside validator, and the pool has no active one of four members with room for it, "+
		"the withdrawal address %v and %s: check the list, or make such a validator with `splitkey pool plan`", s.Credentials.Address(), whose)
}
