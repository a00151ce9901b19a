package poolcli

import (
	"context"
	"fmt"
	"math"

	"github.com/spf13/cobra"

	"github.com/splitkey/splitkey/cmd/internal/cli"
	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/pool/report"
)

const aboutResharing = `

This is a resharing. The public keys stay, and the new shares take over four epochs after their record has its block.
It needs a threshold of each committee, the guardian's mandate, gas, and a chain that finalises.
The command waits for the handover. Once the record is sent, the members finish without it. If it is interrupted, run it again.
Until the old shares are erased, a threshold of them could still sign.`

func (o *poolOptions) resharingFlags(cmd *cobra.Command) {
	o.mandateFlags(cmd)
	cli.Returns[outcomeResult](cmd)
	o.leaveOutFlag(cmd)
	cmd.Flags().StringSliceVar(&o.without, "without", nil,
		"`OPERATORS` that may be left with no share, though a committee then bears fewer faults")
}

func (p openPool) reportResharing(outcome *report.Outcome, err error, idle string) error {
	return p.report(outcome, err, func(validators string) {
		cli.Say(p.cmd, "Reshared %s. The new shares sign from epoch %d; after that, "+
			"`splitkey pool status` shows who has not erased an old one.", validators, outcome.Epoch)
	}, idle)
}

func replaceCommand(o *poolOptions) *cobra.Command {
	cmd := &cobra.Command{
		Use:   "replace OPERATOR",
		Short: "Take an operator out of all of its committees",
		Long: "Give an operator's seats to others. The operator may be offline. " +
			"It gets no new seats until it is admitted again." + aboutResharing,
		Example: "  splitkey pool replace dave --guardian /media/usb/guardian.vault",
		Args:    cli.WithUsage(cobra.ExactArgs(1)),
	}
	names := cmd.Flags().StringSlice("with", nil, "the `OPERATORS` that take its seats (default: whichever fit best)")
	o.resharingFlags(cmd)
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		all := append(args, *names...)
		return o.withOperators(cmd, all, func(ctx context.Context, p openPool, ids []cluster.OperatorID) error {
			leaver := ids[0]
			outcome, err := p.Replace(ctx, leaver, ids[1:]...)
			if p.State().Retired[leaver] {
				defer cli.Say(cmd, "%s gets no new seats, unless you admit it again.", args[0])
			}
			return p.reportResharing(outcome, err, args[0]+" has no seat left.")
		})
	}
	return cmd
}

func resizeCommand(o *poolOptions) *cobra.Command {
	cmd := &cobra.Command{
		Use:   "resize 0xKEY...|--all",
		Short: "Grow or shrink committees",
		Long: "Give validators a committee of another size, " +
			"with as many of its members as the labels allow." + aboutResharing,
		Example: "  splitkey pool resize --all --size 7 --guardian /media/usb/guardian.vault",
	}
	keys, size := validatorArgs(cmd), cmd.Flags().Int("size", 0, "the new size: 4, 7, 10 or 13")
	cli.Check(cmd, "size", func() error { return checkSizes(*size) })
	cli.RequireFlags(cmd, "size")
	o.resharingFlags(cmd)
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		return o.withOperators(cmd, nil, func(ctx context.Context, p openPool, _ []cluster.OperatorID) error {
			outcome, err := p.Resize(ctx, *keys, *size)
			return p.reportResharing(outcome, err, fmt.Sprintf("Each has %d members already.", *size))
		})
	}
	return cmd
}

func refreshCommand(o *poolOptions) *cobra.Command {
	cmd := &cobra.Command{
		Use:   "refresh 0xKEY...|--all",
		Short: "Give the same members new shares",
		Long: "Make new shares, with which a leaked old one does not combine. " +
			"A member that lost its share gets one again." + aboutResharing,
	}
	keys := validatorArgs(cmd)
	upTo := cmd.Flags().Uint64("up-to-record", 0, "refresh only shares from the log's records up to this `NUMBER`, "+
		"so that a script can repeat this (default: all)")
	o.resharingFlags(cmd)
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		if !cmd.Flags().Changed("up-to-record") {
			*upTo = math.MaxUint64
		}
		return o.withOperators(cmd, nil, func(ctx context.Context, p openPool, _ []cluster.OperatorID) error {
			outcome, err := p.RefreshUpTo(ctx, *keys, *upTo)
			return p.reportResharing(outcome, err,
				"Nothing to refresh: each validator already has new shares.")
		})
	}
	return cmd
}

func resumeCommand(o *poolOptions) *cobra.Command {
	cmd := &cobra.Command{
		Use:   "resume",
		Short: "Finish whatever the pool's log has open",
		Long: `Carry out each mandate to create or reshare that is in the log.
Finish what an interrupted command began.
Confirm each admission, new guardian, shorter delay and withdrawal address whose delay has passed.
That takes no guardian, unless a resharing must be dealt again. It exchanges no member.
With the guardian, it also deals again if a member was away during a move, and is back.
An import is finished by "pool import", and a stop by "pool stop": those have the whole keys.`,
		Args: cobra.NoArgs,
	}
	o.resharingFlags(cmd)
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		return o.withOperators(cmd, nil, func(ctx context.Context, p openPool, _ []cluster.OperatorID) error {
			defer p.recallDeposits()
			return p.reportResumed(p.Resume(ctx))
		})
	}
	return cmd
}

func (p openPool) reportResumed(outcome *report.Outcome, err error) error {
	if outcome != nil {
		p.sayWaiting(p.Waiting())
	}
	return p.report(outcome, err, func(validators string) { cli.Say(p.cmd, "Finished %s.", validators) },
		"No validator is left to make or to reshare.")
}
