package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"

	"github.com/spf13/cobra"

	"github.com/splitkey/splitkey/internal/bls"
	"github.com/splitkey/splitkey/internal/deposit"
	"github.com/splitkey/splitkey/internal/duty"
	"github.com/splitkey/splitkey/internal/eip2335"
	"github.com/splitkey/splitkey/internal/keystore"
	"github.com/splitkey/splitkey/internal/pool"
)

// mostPlanned is far above any pool, and keeps a slip of the hand from filling the memory.
const mostPlanned = 1 << 20

func wishFlags(cmd *cobra.Command, w *pool.Wish) {
	cmd.Flags().Var(addressFlag{&w.FeeRecipient}, "fee-recipient", "the account that gets these validators' fees (default: the charter's)")
	cmd.Flags().StringVar(&w.Graffiti, "graffiti", "", "what their blocks say (default: the charter's)")
}

func planCommand(o *poolOptions) *cobra.Command {
	cmd := &cobra.Command{
		Use:   "plan",
		Short: "Seat new validators on committees, and show the load and the worst correlated failure",
		Long: `Choose a committee for each new validator: within each operator's capacity, evenly, and with no label on a third
of a committee or more. No operator hears of the plan before "pool create"; "pool discard" gives it up.`,
		Example: "  splitkey pool plan --validators 100\n  splitkey pool plan --validators 32000,8000 --size 4,7",
		Args:    cobra.NoArgs,
	}
	var wish pool.Wish
	counts := cmd.Flags().IntSlice("validators", nil, "how many validators; or a number for each size")
	sizes := cmd.Flags().IntSlice("size", []int{4}, "the size of their committees: 4, 7, 10 or 13")
	ether := cmd.Flags().Uint16("amount", deposit.EtherToActivate, "each deposit, in ETH")
	cmd.Flags().BoolVar(&wish.Compounding, "compounding", false, "withdrawal credentials of type 0x02, which stake up to 2048 ETH, and not 0x01")
	wishFlags(cmd, &wish)
	require(cmd, "validators")
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		if len(*counts) != len(*sizes) || slices.Min(*counts) < 1 || slices.Max(*counts) > mostPlanned || *ether == 0 {
			return fmt.Errorf("give --validators a number from 1 to %d for each --size, and an --amount above zero", mostPlanned)
		}
		var wanted []int
		for i, count := range *counts {
			wanted = append(wanted, slices.Repeat([]int{(*sizes)[i]}, count)...)
		}
		wish.Gwei = uint64(*ether) * deposit.GweiPerEther
		return o.with(cmd, func(_ context.Context, p openPool) error {
			committees, err := p.Seat(wanted)
			if err == nil {
				err = p.Plan(committees, wish)
			}
			if err != nil {
				return err
			}
			say(cmd, "%v\nPlanned %s of %d ETH. Make them with `splitkey pool create`.", p.Assess(), counted(len(wanted), "validator"), *ether)
			if *ether < deposit.EtherToActivate {
				cmd.PrintErrf("WARNING: a validator never starts, and cannot exit, until further deposits have brought it to %d ETH.\n", deposit.EtherToActivate)
			}
			return nil
		})
	}
	return cmd
}

func createCommand(o *poolOptions) *cobra.Command {
	return &cobra.Command{
		Use:   "create",
		Short: "Have the operators generate the planned keys, and write their deposits",
		Long: `Lead the running operators through a key generation for each planned validator. No machine ever has a whole key.
A deposit is written only once every member has its share on disk. After any failure, run it again: it goes on where it stopped.`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			return o.with(cmd, func(ctx context.Context, p openPool) error {
				outcome, err := p.Create(ctx)
				return p.report(outcome, err, func(validators string) { say(cmd, "Made %s.", validators) },
					"No planned validator is left to make. `splitkey pool plan` plans more.")
			})
		},
	}
}

func discardCommand(o *poolOptions) *cobra.Command {
	return &cobra.Command{
		Use:   "discard",
		Short: "Give up the planned validators that are not made yet",
		Args:  cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			return o.with(cmd, func(ctx context.Context, p openPool) error {
				count, err := p.Discard(ctx)
				if err == nil {
					say(cmd, "Gave up %s.", counted(count, "planned validator"))
				}
				return err
			})
		},
	}
}

func importCommand(o *poolOptions) *cobra.Command {
	cmd := &cobra.Command{
		Use:   "import KEYSTORE.json...",
		Short: "Split existing EIP-2335 keys on this machine, and hand the shares to operators",
		Long: `Stop the client that runs these keys, for good, and export its history first: a key that runs in two places gets slashed.
The operators watch the chain before they sign, and refuse a key that they see live. That is a last defence, not a sure one.
If they have refused, stop the other client and import the key again.`,
		Example: "  splitkey pool import validator_keys/keystore-*.json --history history.json",
		Args:    withUsage(cobra.MinimumNArgs(1)),
	}
	var wish pool.Wish
	passwordFile := cmd.Flags().String("keystore-password-file", "", "a private `FILE` with the keystores' password (default: ask)")
	history := cmd.Flags().String("history", "", "the `FILE` with all that the keys have signed, in the format of EIP-3076")
	cmd.Flags().Bool("no-history", false, "the keys have never signed, or their history is lost")
	first := cmd.Flags().Uint64("first-epoch", 0, "the first epoch in which they may sign (default: as soon as they have been watched)")
	size := cmd.Flags().Int("size", 4, "the size of their committees: 4, 7, 10 or 13")
	wishFlags(cmd, &wish)
	cmd.MarkFlagsOneRequired("history", "no-history")
	cmd.MarkFlagsMutuallyExclusive("history", "no-history")
	firstTime := cmd.Flags().Bool("first-time", false, "go on though operators do not answer: no copy of this pool has ever begun to import these keys")
	cmd.RunE = func(cmd *cobra.Command, paths []string) error {
		if noHistory, _ := cmd.Flags().GetBool("no-history"); *history == "" && !noHistory {
			return errors.New("name the keys' history with --history")
		}
		return o.with(cmd, func(ctx context.Context, p openPool) error {
			password, err := askPassword(keystore.ReadPassword, *passwordFile, "keystores' password", "keystore-password-file")
			if err != nil {
				return err
			}
			keys, err := p.decrypt(ctx, paths, password, *history)
			if err != nil {
				return err
			}
			p.FirstTime = *firstTime
			outcome, err := p.Import(ctx, keys, *size, duty.Epoch(*first), wish)
			return p.report(outcome, err, func(validators string) {
				say(cmd, "Imported %s, to sign from epoch %d unless seen live elsewhere; `splitkey pool status` tells.", validators, outcome.Epoch)
				p.sayMembers(keys)
				say(cmd, "The keystores still hold the whole keys: take them offline, or destroy them.")
			}, "")
		})
	}
	return cmd
}

// sayMembers shows who got the shares. The book chose them, and whoever can write the folder can change that.
func (p openPool) sayMembers(keys []pool.Whole) {
	if len(keys) > mostListed {
		say(p.cmd, "Check who has the shares: `splitkey pool status --load` names the operators, and `--json` each key's members.")
		return
	}
	given := map[bls.PublicKey]bool{}
	for _, key := range keys {
		given[key.Secret.PublicKey()] = true
	}
	names := p.names()
	for _, v := range p.Validators() {
		if given[v.PublicKey] {
			say(p.cmd, "%v\n  its shares are with %s", v.PublicKey, names.list(v.Members.IDs()))
		}
	}
}

func (p openPool) decrypt(ctx context.Context, paths []string, password keystore.Password, historyFile string) (_ []pool.Whole, err error) {
	var history floors
	if historyFile != "" {
		if history, err = readHistory(historyFile, p.Charter().Network); err != nil {
			return nil, err
		}
	}
	keys := make([]pool.Whole, len(paths))
	const atOnce = 4 // each takes 256 MiB
	return keys, inParallel(p.cmd, "opening keystores", atOnce, len(paths), func(i int) error {
		data, err := os.ReadFile(paths[i])
		if err = errors.Join(err, ctx.Err()); err != nil {
			return err
		}
		secret, err := eip2335.Decrypt(data, password)
		if err != nil {
			return fmt.Errorf("%s: %w", paths[i], err)
		}
		floor, listed := history[secret.PublicKey()]
		if historyFile != "" && !listed {
			return fmt.Errorf("%s says nothing of the key in %s: export it from the client that ran that key, or import the key apart with --no-history", historyFile, paths[i])
		}
		keys[i] = pool.Whole{Secret: secret, History: floor}
		return nil
	})
}
