package poolcli

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/splitkey/splitkey/cmd/internal/cli"
	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/eth/deposit"
	"github.com/splitkey/splitkey/internal/pool/coordinator"
	"github.com/splitkey/splitkey/internal/pool/customers"
	"github.com/splitkey/splitkey/internal/pool/placement"
	"github.com/splitkey/splitkey/internal/pool/planner"
)

// mostPlanned is far above any pool, and keeps a typing error from filling the memory.
const mostPlanned = 1 << 20

func validatorOptionFlags(cmd *cobra.Command, w *planner.ValidatorOptions) {
	cmd.Flags().Var(addressFlag{&w.FeeRecipient}, "fee-recipient",
		"the account that gets these validators' fees (default: the pool's)")
	graffitiFlag(cmd, &w.Graffiti, "the graffiti of these validators' blocks (default: the pool's)")
	cmd.Flags().StringVar(&w.Customer, "customer", "", "the `NAME` of whom these validators are for; no operator and no chain learns it")
	cli.Check(cmd, "customer", func() error { return customers.CheckName(w.Customer) })
}

func batchFlag(cmd *cobra.Command, name *string, usage string) {
	cmd.Flags().StringVar(name, "batch", "", usage)
	cli.Check(cmd, "batch", func() error {
		if *name = strings.TrimSpace(*name); *name == "" { // an unset variable must not make validators twice
			return errors.New("give a name")
		}
		return nil
	})
}

func batchArgument(name string) string {
	if name == "" {
		return ""
	}
	return fmt.Sprintf(" --batch %q", name)
}

type planResult struct {
	Validators []coordinator.NewValidator `json:"validators"`
	New        bool                       `json:"new"`       // false if an earlier command has planned them
	Placement  placement.Assessment       `json:"placement"` // of the whole pool
}

func planCommand(o *poolOptions) *cobra.Command {
	cmd := &cobra.Command{
		Use:   "plan",
		Short: "Choose committees for new validators, and show the load and the worst correlated failure",
		Long: `Choose a committee for each new validator:
within each operator's capacity, evenly, and with no hard label on a third of a committee or more.
The members are asked to call each other, and an operator that is cut off from the others gets no seat.
Nor does one that must upgrade, or one that does not answer while the others suffice.
If this folder's delegation lists their address, they get only its operators, and its fee recipient for that address.
The plan stays in this folder until "pool create"; "pool discard" gives it up.
The same command changes nothing while its plan waits, and plans as many again once they are made.
So a script names each batch with --batch: a batch is planned once, whenever and in whichever folder that is repeated.
If a bar, a replacement or a revocation drops unmade keys of a batch, they are planned again for "pool create --batch".
A batch of which "pool discard" has given up a part fails.

Where it can, a plan or an import gives no operator over twice an even share of the new seats.
Beacon clients are spread as the last soft label, here and in "pool import", "pool replace", "pool resize" and "pool rebalance".
No operator gets over twice the mean load for its client's sake, and one with nodes of two clients counts for neither.`,
		Example: "  splitkey pool plan --validators 100\n  splitkey pool plan --validators 32000,8000 --size 4,7",
		Args:    cobra.NoArgs,
	}
	var options planner.ValidatorOptions
	counts := cmd.Flags().IntSlice("validators", nil, "how many validators; or a number for each size")
	sizes := cmd.Flags().IntSlice("size", []int{4}, "the size of their committees: 4, 7, 10 or 13")
	cli.Check(cmd, "size", func() error { return checkSizes(*sizes...) })
	ether := cmd.Flags().Uint16("amount", deposit.EtherToActivate, "each deposit, in ETH")
	// Lets one validator stake up to 2048 ETH, and so needs fewer seats. Off, since the chain has no way back to type
	// 0x01, and pays nothing out by itself below 2048 ETH. Turn it on for stakes of over 32 ETH. Its gain was not
	// measured, and it has no journal entry.
	cmd.Flags().BoolVar(&options.Compounding, "compounding", false,
		"withdrawal credentials of type 0x02, which stake up to 2048 ETH, and not 0x01")
	cmd.Flags().Var(addressFlag{&options.Withdrawal}, "withdrawal-address",
		"where these validators pay out: one that pool withdrawal-address has added (default: the pool's first)")
	validatorOptionFlags(cmd, &options)
	batchFlag(cmd, &options.Batch, "a `NAME` for these validators, such as an order's number, under which they are made only once")
	o.leaveOutFlag(cmd)
	names := committeeFlag(cmd)
	cli.RequireFlags(cmd, "validators")
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		if len(*counts) != len(*sizes) || slices.Min(*counts) < 1 || slices.Max(*counts) > mostPlanned || *ether == 0 {
			return cli.Usage.Errorf("give --validators a number from 1 to %d for each --size, and an --amount above zero",
				mostPlanned)
		}
		var wanted []int
		for i, count := range *counts {
			wanted = append(wanted, slices.Repeat([]int{(*sizes)[i]}, count)...)
		}
		options.Gwei = uint64(*ether) * deposit.GweiPerEther
		if err := deposit.CheckAmount(options.Prefix(), options.Gwei); err != nil {
			return cli.Usage.Wrap(err)
		}
		return o.withOperators(cmd, *names, func(ctx context.Context, p openPool, members []cluster.OperatorID) error {
			batch, isNew, err := p.PlanOnce(ctx, wanted, members, options)
			if err != nil {
				return err
			}
			result := planResult{batch, isNew, p.Assess()}
			if cli.Return(cmd, result); !isNew {
				cli.Say(cmd, "Nothing was changed: an earlier command has planned the same %s. "+
					"`splitkey pool create%s` makes any that are left.", cli.Counted(len(batch), "validator"), batchArgument(options.Batch))
				return nil
			}
			cli.Say(cmd, "%v\nPlanned %s of %d ETH. Make them with `splitkey pool create`.",
				result.Placement, cli.Counted(len(wanted), "validator"), *ether)
			if *ether < deposit.EtherToActivate {
				cmd.PrintErrf("WARNING: a validator never starts, and cannot exit, "+
					"until `splitkey pool top-up` has brought it to %d ETH.\n", deposit.EtherToActivate)
			}
			return nil
		})
	}
	cli.Returns[planResult](cmd)
	return cmd
}

func createCommand(o *poolOptions) *cobra.Command {
	cmd := &cobra.Command{
		Use:   "create",
		Short: "Have the operators generate the planned keys by DKG, and write their deposits",
		Long: `Have the guardian mandate the plan, and lead the running operators through a distributed key generation
(DKG) for each validator in it. No machine ever has a whole key.
With no --guardian or --draft, a key from "pool delegate" orders them instead.
A deposit is written only once its record is final, and every member has its share on disk.
After any failure, run it again: it goes on where it stopped, and needs no guardian once the mandate is in the log.
No deposit is written for a key that the chain or its queue has.

Each plan, and each mandate of an interrupted command, is checked again before its shares are dealt.
If a new member no longer meets the flags, labels or bars:
  create           exchanges it, and keeps to the plan's --leave-out; one from --committee only if it is retired or barred
  import           orders the key anew, unless it has shares
  replace, resize  exchange it, in a move that the same command could have ordered
  move             orders its own members instead
Any other case fails, as does a refresh beside an open move. "pool discard" then gives the order up.
A repeat of create, import, replace or resize also exchanges a silent member that nobody has named.
An exchange takes the guardian. A validator that a delegated key has ordered is ordered anew instead.`,
		Args: cobra.NoArgs,
	}
	var batch string
	batchFlag(cmd, &batch, "make only the batch with this `NAME`, and name its keys and deposits also if it is made already")
	o.mandateFlags(cmd)
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		return o.withPool(cmd, func(ctx context.Context, p openPool) error {
			if batch != "" {
				return p.createBatch(ctx, batch)
			}
			defer p.recallDeposits()
			outcome, err := p.Create(ctx)
			return p.reportCreated(outcome, err, "No planned validator is left to make. `splitkey pool plan` plans more.")
		})
	}
	cli.Returns[createdResult](cmd)
	return cmd
}

type discardResult struct {
	Discarded int `json:"discarded"`
}

func discardCommand(o *poolOptions) *cobra.Command {
	cmd := &cobra.Command{
		Use:   "discard",
		Short: "Give up the plan, and whatever is mandated but not dealt yet",
		Long: `Give up the planned validators.
Withdraw every mandate to create, import, reshare or stop that has no switch in the log yet.
Give up each new key that a lost share or a silent member leaves with no deposit.
An import that has its switch stays, and signs: if one is unfinished, the command names it and fails.
No share is erased. Only what the log has takes the guardian.
Unmade keys that a bar, a replacement or a revocation has dropped are given up too. That takes a record, which binds
every folder and backup. A plan that was never ordered is given up only in the folders that share the store.
Give the guardian if a folder with another store has ordered the keys.`,
		Args: cobra.NoArgs,
	}
	o.mandateFlags(cmd)
	// Frees the seats that a thief of a delegated key has filled. Off, since another folder may have handed out the deposits
	// of such keys. Turn it on in the folder that has written all deposits. Its gain was not measured:
	// journal/decisions/delegation.md.
	revoked := cmd.Flags().Bool("revoked", false,
		"also give up each key that a revoked delegated key has created, unless this folder or the chain has its deposit")
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		return o.withPool(cmd, func(ctx context.Context, p openPool) error {
			count, err := p.With(coordinator.Options{Revoked: *revoked}).Discard(ctx)
			if err == nil {
				cli.Return(cmd, discardResult{count})
				cli.Say(cmd, "Gave up what was planned for %s.", cli.Counted(count, "validator"))
			}
			return errors.Join(err, p.checkKeptImports())
		})
	}
	cli.Returns[discardResult](cmd)
	return cmd
}
