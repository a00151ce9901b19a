package main

import (
	"github.com/spf13/cobra"

	"github.com/splitkey/splitkey/internal/node/monitor"
	"github.com/splitkey/splitkey/internal/node/operator"
)

const (
	vouchWarning = `WARNING: this can get validators slashed.

After every start an operator assumes that its disk may be old, and signs nothing that could
conflict with what it may have forgotten until the other members have shown that to be safe.
Vouching skips that check. Do it only if the data folder was never restored from a backup or
a snapshot, emptied, or used by a second process. Waiting costs some rewards; being wrong
costs stake. Your word holds until the next start or jump of the clock.
`
	vouchPhrase = "my disk is current"
)

func vouchCommand(o *options) *cobra.Command {
	return &cobra.Command{
		Use:   "vouch",
		Short: "Tell the running operator to trust its disk without catching up",
		Long:  vouchWarning,
		Args:  cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			client, err := monitor.Find(o.path(operator.StatusFile))
			if err != nil {
				return err
			}
			report, err := client.Status(cmd.Context())
			if err != nil {
				return err
			}
			cmd.Print(vouchWarning, "\n")
			if report.SetAside != "" {
				cmd.Printf("This operator's store was corrupt at its start (see %s). Its disk is NOT current.\n\n", report.SetAside)
			}
			cmd.Printf("Operator %d has %d of %d validators waiting. ", report.Operator, report.Fenced, report.Validators)
			if err := confirm(cmd, "vouch", vouchPhrase); err != nil {
				return err
			}
			if err := client.Vouch(cmd.Context()); err != nil {
				return err
			}
			cmd.Println("Vouched. The operator now goes by its disk alone.")
			return nil
		},
	}
}
