package main

import (
	"context"

	"github.com/spf13/cobra"

	"github.com/splitkey/splitkey/cmd/internal/cli"
	"github.com/splitkey/splitkey/internal/node/monitor"
)

const (
	vouchWarning = `WARNING: this can get validators slashed.

After every start an operator assumes that its disk may be old. For that epoch it follows only
a plan that is on the disk, or that 2f+1 other members confirm. While the chain does not
finalise, it also waits for 2f+1 other members to report the chain's source. Vouching has it
go by its disk alone: by the highest source that the disk shows as signed or confirmed.
It still writes no plan for the epoch of its start, or before its start check has passed.
Do it only if no part of this folder, keys.vault least of all, was ever restored from a backup
or a snapshot, emptied, or used by a second process. Waiting costs some rewards; being wrong
costs stake.
The operator refuses your word for a validator whose share is older than its slashing store,
until it has voted for that validator. It cannot tell a restored store from a current one.
Your word holds until the next start, pause or jump of the clock.
`
	vouchPhrase = "my disk is current"
)

type vouchResult struct {
	Vouched bool `json:"vouched"`
}

func vouchCommand(o *options) *cobra.Command {
	cmd := &cobra.Command{
		Use:   "vouch",
		Short: "Tell the running operator that its disk is current, so that it may plan without the other members",
		Long:  vouchWarning,
		Args:  cobra.NoArgs,
		RunE: o.withOperator(func(cmd *cobra.Command, client *monitor.Client) error {
			report, err := statusToVouchFor(cmd.Context(), client)
			if err != nil {
				return err
			}
			cmd.Print(vouchWarning, "\n")
			if report.SetAside != "" {
				cmd.Printf("This operator's store was corrupt at its start (see %s). Its disk is NOT current.\n\n",
					report.SetAside)
			}
			cmd.Printf("Operator %d has %d of %d validators that await an epoch plan. ",
				report.Operator, report.Fenced, report.Validators)
			if err := cli.Confirm(cmd, "vouch", vouchPhrase); err != nil {
				return err
			}
			if err := client.Vouch(cmd.Context()); err != nil {
				return err
			}
			cli.Return(cmd, vouchResult{Vouched: true})
			cmd.Println("Vouched. The operator now takes its sources from its disk alone, from the epoch after its start. " +
				"`splitkey status` shows whether its validators have a plan.")
			return nil
		}),
	}
	cli.Returns[vouchResult](cmd)
	return cmd
}

func statusToVouchFor(ctx context.Context, client *monitor.Client) (monitor.Status, error) {
	ctx, cancel := context.WithTimeout(ctx, answerTimeout)
	defer cancel()
	report, err := client.Status(ctx)
	if err != nil {
		return report, err
	}
	return report, monitor.CheckVouch(report.State.State)
}
