package poolcli

import (
	"context"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/splitkey/splitkey/cmd/internal/cli"
	"github.com/splitkey/splitkey/internal/pool/report"
)

func (p openPool) sayWaiting(all []report.WaitingMandate) {
	for _, w := range all {
		when := fmt.Sprintf("its delay ends in %v", w.Left.Round(time.Second))
		if w.Left == 0 {
			when = "its delay has passed"
		}
		cli.Say(p.cmd, "WAITING: mandate %s, to %s; %s.", w.ID, cli.Printable(w.Order), when)
		for _, record := range w.Mandate.Admit {
			cli.Say(p.cmd, "  %s has the identity %v", record.Name, record.Identity)
		}
	}
	if len(all) > 0 {
		cli.Say(p.cmd, "After the delay, `splitkey pool resume` puts it in force. If it is not yours, "+
			"run `splitkey pool cancel` now.")
	}
}

func delayCommand(o *poolOptions) *cobra.Command {
	cmd := &cobra.Command{
		Use:   "delay DURATION",
		Short: "Change how long a new operator, guardian or withdrawal address waits",
		Long: `The delay is your time to see, in "pool status", what a thief of the guardian's keys has ordered, and to
cancel it.
A longer delay holds at once. A shorter one waits for the present delay.`,
		Example: "  splitkey pool delay 168h --guardian /media/usb/guardian.vault",
		Args:    cli.WithUsage(cobra.ExactArgs(1)),
	}
	o.termsFlags(cmd)
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		delay, err := cli.ParseDuration(args[0])
		if err != nil {
			return cli.Usage.Errorf("the delay: %w", err)
		}
		return o.withPool(cmd, func(ctx context.Context, p openPool) error {
			if err := p.SetDelay(ctx, delay); err != nil {
				return err
			}
			cli.Say(cmd, "The delay is %v.", p.State().Delay)
			p.returnTerms()
			return nil
		})
	}
	return cmd
}

func upgradeCommand(o *poolOptions) *cobra.Command {
	cmd := &cobra.Command{
		Use:   "upgrade",
		Short: "Raise the pool's log to this release's version, once every operator runs this release",
		Long: `Operators of v0.3.1 can read the log no further, and so no restored image of that release can take part.
Members can then restart on a chain that does not finalise, and keep their leanXMSS leaves through a stall.
The mandate waits for the pool's delay. Run the command again after that.
A pool needs this only if one of its first operators was made by v0.3.1 or earlier.
Afterwards, "pool add" takes an operator that an earlier release has made only while it answers on this one.`,
		Example: "  splitkey pool upgrade --guardian /media/usb/guardian.vault",
		Args:    cobra.NoArgs,
	}
	o.termsFlags(cmd)
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		return o.withPool(cmd, func(ctx context.Context, p openPool) error {
			if err := p.Upgrade(ctx); err != nil {
				return err
			}
			cli.Say(cmd, "The log has version %d.", p.State().Version)
			p.returnTerms()
			return nil
		})
	}
	return cmd
}

func cancelCommand(o *poolOptions) *cobra.Command {
	cmd := &cobra.Command{
		Use:   "cancel ID...|--all",
		Short: "Cancel mandates that wait for the delay",
		Long: `Cancel an admission, a new guardian, a shorter delay or a withdrawal address.
"pool status" lists them with their ids.
This takes the guardian, and no hot key. A cancellation holds as soon as a block has it.`,
	}
	// Cancels without ids. Off, since it cancels your own mandates too. Turn it on if a thief has the guardian. Its
	// gain was not measured: journal/decisions/pool-log.md.
	all := cmd.Flags().Bool("all", false, "every mandate that waits")
	o.termsFlags(cmd)
	cmd.RunE = func(cmd *cobra.Command, ids []string) error {
		if *all == (len(ids) > 0) {
			return cli.Usage.Errorf("give either the ids of mandates or --all")
		}
		return o.withPool(cmd, func(ctx context.Context, p openPool) error {
			cancelled, err := p.Cancel(ctx, listedIn(ids))
			for _, w := range cancelled {
				cli.Say(cmd, "Mandate %s, to %s, is cancelled for good.", w.ID, cli.Printable(w.Order))
			}
			if err == nil && len(cancelled) == 0 && p.CheckCurrent() == nil {
				if *all {
					cli.Say(cmd, "No mandate waits.")
				} else {
					cli.Say(cmd, "Each is cancelled already.")
				}
			}
			cli.Return(cmd, p.terms())
			return err
		})
	}
	return cmd
}
