package poolcli

import (
	"context"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/splitkey/splitkey/cmd/internal/cli"
	"github.com/splitkey/splitkey/internal/pool/report"
)

func scorecardCommand(o *poolOptions) *cobra.Command {
	cmd := &cobra.Command{
		Use:   "scorecard",
		Short: "Rank the operators by what their peers have seen, and name the one to replace",
		Long: `The scorecard covers the last 32 to 64 epochs.
It takes the (f+1)th worst report of each seat, so liars can neither blame nor shield an operator.
It names the worst operator if that one has lied, or was absent or late in over a tenth of its duties.
A slow disk reads as about half as bad as it is, and a member that harms only f peers does not show.`,
		Args: cobra.NoArgs,
	}
	cli.Returns[report.Scorecard](cmd)
	o.readOnlyFlag(cmd)
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		o.mayBeBehind = true // the ranking rests on what the operators say
		o.onlyReads = true
		return o.withPool(cmd, func(ctx context.Context, p openPool) error {
			look, err := p.Look(ctx)
			if err != nil {
				return err
			}
			scorecard, err := look.Scorecard()
			if err != nil {
				return err
			}
			if behind := p.CheckCurrent(); behind != nil {
				cmd.PrintErrf("WARNING: %s.\nSo the newest operators and seats may be missing.\n", cli.Printable(behind.Error()))
			}
			cli.Show(cmd, scorecard, printScorecard)
			return nil
		})
	}
	return cmd
}

func printScorecard(cmd *cobra.Command, scorecard report.Scorecard) {
	rows, unknown := []string{"OPERATOR\tSEATS\tABSENT OR LATE\t"}, 0
	for i, s := range scorecard.Operators {
		failed, note := fmt.Sprintf("%.1f%%", 100*s.Failed), ""
		if s.Witnessed == 0 {
			failed, unknown = "unknown", unknown+1
		}
		if s.Byzantine {
			note = "CAUGHT LYING. "
		}
		if s.Silent {
			note += "It does not answer us."
		}
		if i < mostListed || note != "" {
			rows = append(rows, fmt.Sprintf("%s\t%d\t%s\t%s", s.Name, s.Seats, failed, note))
		}
	}
	cli.Table(cmd, rows)
	if rest := len(scorecard.Operators) + 1 - len(rows); rest > 0 {
		cli.Say(cmd, "and %d that did no worse; --json lists all.", rest)
	}
	switch {
	case scorecard.Replace != "":
		cli.Say(cmd, "\nThe one to replace is %s: `splitkey pool replace %[1]s`.", scorecard.Replace)
	case unknown > 0:
		cli.Say(cmd, "\nNo operator is shown to be faulty, but too few members have reported on %d of them.", unknown)
	default:
		cli.Say(cmd, "\nNo operator needs replacing.")
	}
}
