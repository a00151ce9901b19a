package poolcli

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/splitkey/splitkey/cmd/internal/cli"
	"github.com/splitkey/splitkey/internal/base/vault"
	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/keys/poollog"
	"github.com/splitkey/splitkey/internal/pool/coordinator"
)

func (p openPool) sayWaiting(all []coordinator.WaitingMandate) {
	for _, w := range all {
		if len(w.Doubtful) > 0 {
			p.sayCancelled(w)
			continue
		}
		when := fmt.Sprintf("its delay ends in %v", w.Left.Round(time.Second))
		if w.Left == 0 {
			when = "its delay has passed"
		}
		cli.Say(p.cmd, "WAITING: mandate %s, to %s; %s.", w.ID, cli.Printable(w.Order), when)
		if w.Left-w.Soonest > poollog.MaxLead {
			cli.Say(p.cmd, "  Its witnesses disagree, or are silent. If some of them lie, IT CAN HOLD IN %v.",
				w.Soonest.Round(time.Second))
		}
		if len(w.Elsewhere) > 0 {
			cli.Say(p.cmd, "  It waits at %s, and NOT IN THIS FOLDER'S LOG. Cancel it, whoever has ordered it.",
				p.names().list(w.Elsewhere))
		}
		for _, record := range w.Mandate.Admit {
			cli.Say(p.cmd, "  %s has the identity %v", record.Name, record.Identity)
		}
	}
	if slices.ContainsFunc(all, func(w coordinator.WaitingMandate) bool { return len(w.Doubtful) == 0 }) {
		cli.Say(p.cmd, "After the delay, `splitkey pool resume` puts it in force. If it is not yours, "+
			"run `splitkey pool cancel` now.")
	}
}

func (p openPool) sayCancelled(w coordinator.WaitingMandate) {
	if len(w.Doubtful) == 0 {
		cli.Say(p.cmd, "Mandate %s, to %s, is cancelled for good.", w.ID, cli.Printable(w.Order))
		return
	}
	cli.Say(p.cmd, "Mandate %s, to %s, is cancelled, but THESE WITNESSES COULD STILL VOTE FOR IT: %s. "+
		"Run `splitkey pool cancel %[1]s` again once they answer.",
		w.ID, cli.Printable(w.Order), p.names().list(w.Doubtful))
}

func delayCommand(o *poolOptions) *cobra.Command {
	cmd := &cobra.Command{
		Use:   "delay DURATION",
		Short: "Change how long a new operator, a new guardian or a takeover waits",
		Long: `The delay is your time to see, in "pool status", what a thief of the guardian's keys has ordered, and to
cancel it.
A longer delay holds at once. A shorter one waits for the present delay.`,
		Example: "  splitkey pool delay 168h --guardian /media/usb/guardian.vault",
		Args:    cli.WithUsage(cobra.ExactArgs(1)),
	}
	o.mandateFlags(cmd)
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		delay, err := cli.ParseDuration(args[0])
		if err != nil {
			return fmt.Errorf("the delay: %w", err)
		}
		return o.withPool(cmd, func(ctx context.Context, p openPool) error {
			if err := p.SetDelay(ctx, delay); err != nil {
				return err
			}
			cli.Say(cmd, "The delay is %v.", p.State().Delay)
			p.sayWaiting(p.Waiting())
			return nil
		})
	}
	return cmd
}

func cancelCommand(o *poolOptions) *cobra.Command {
	cmd := &cobra.Command{
		Use:   "cancel ID...|--all",
		Short: "Cancel mandates that wait for the delay",
		Long: `Cancel an admission, a new guardian, a shorter delay or a takeover.
"pool status" lists them with their ids.
This takes the guardian, but no vote and no hot key. It succeeds once enough witnesses hold the cancellation.`,
	}
	// Cancels without ids. Off, since it cancels your own mandates too. Turn it on if a thief has the guardian. Its
	// gain was not measured: journal/decisions/pool-log.md.
	all := cmd.Flags().Bool("all", false, "every mandate that waits")
	o.mandateFlags(cmd)
	cmd.RunE = func(cmd *cobra.Command, ids []string) error {
		if *all == (len(ids) > 0) {
			return errors.New("give either the ids of mandates or --all")
		}
		o.needsNoWitness = !*all // a cancellation fails by itself if too few hear it
		return o.withPool(cmd, func(ctx context.Context, p openPool) error {
			cancelled, err := p.Cancel(ctx, listedIn(ids))
			for _, w := range cancelled {
				p.sayCancelled(w)
			}
			if err == nil && len(cancelled) == 0 && p.CheckCurrent() == nil {
				cli.Say(cmd, "No mandate waits.")
			}
			return err
		})
	}
	return cmd
}

const aboutDroppedEntries = `WARNING: A takeover drops every entry after the one that it keeps,
also at operators that do not answer now. It also closes every open move, and voids every signed file.
Run "pool apply --dropped" afterwards, since a dropped resharing can stall. Then order again what was open.
A dropped import lets its key be imported to a second committee, and so be SLASHED.
Do not import a key again whose import was dropped, unless it goes to the same members.
Until two thirds of the present witnesses have said what was dropped, each import takes --risk-slashing.
So does a move or a stop of a key whose members cannot rule out that they are back from old disks.`

func takeoverCommand(o *poolOptions) *cobra.Command {
	cmd := &cobra.Command{
		Use:   "takeover",
		Short: "Go on with other witnesses after a fork, a jam or the loss of too many, at the risk of a slashing",
		Long: `Gather every log in reach, and have the guardian name the last entry to keep,
a hot key and new witnesses.
Each operator then stops voting, and waits for the pool's delay. After that, run this again, or "pool resume".
Changes wait meanwhile, and duties go on. Exits need no witness, and go on too.
Until the epoch after the takeover, a member that restarts needs 2f+1 other members of its committee.

` + aboutDroppedEntries,
		Args: cobra.NoArgs,
	}
	keep := cmd.Flags().Uint64("keep", 0, "the `NUMBER` of the last entry to keep (default: all that this folder has)")
	names := cmd.Flags().StringSlice("witnesses", nil,
		"the new witnesses (default: as many as possible of the `OPERATORS` that answer)")
	// Lets a script run this. Off, since a takeover drops entries, and a person should see which. Turn it on once you
	// have seen what it would drop. Its gain was not measured: journal/decisions/dropped-entries.md.
	yes := cmd.Flags().Bool("yes", false, "do not ask")
	o.mandateFlags(cmd)
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		o.mayMakeKey = true
		o.needsNoWitness = true
		options := coordinator.TakeoverOptions{Cost: vault.Strong}
		if cmd.Flags().Changed("keep") {
			options.Keep = keep
		}
		options.Confirm = func(dropped []poollog.Decided) error {
			for _, entry := range dropped {
				cmd.PrintErrf("This drops entry %d: %s\n", entry.Height, cli.Printable(entry.Summary()))
			}
			cmd.PrintErrln(aboutDroppedEntries)
			if *yes {
				return nil
			}
			return cli.Confirm(cmd, "take the log over", "take over")
		}
		return o.withOperators(cmd, *names, func(ctx context.Context, p openPool, ids []cluster.OperatorID) error {
			options.Witnesses = ids
			finished, err := p.TakeOver(ctx, options)
			if err != nil {
				return err
			}
			if finished {
				cli.Say(cmd, "The log goes on from entry %d. Its witnesses are %s.",
					p.State().Height, p.names().list(p.State().Witnesses.IDs()))
			}
			p.sayWaiting(p.Waiting())
			return nil
		})
	}
	return cmd
}
