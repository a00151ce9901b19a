package poolcli

import (
	"context"
	"errors"
	"time"

	"github.com/spf13/cobra"

	"github.com/splitkey/splitkey/cmd/internal/cli"
	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/keys/mandate"
	"github.com/splitkey/splitkey/internal/pool/autoreplace"
)

const aboutSpares = `Under this policy, whoever has the hot key chooses which spare gets a dead member's seat.
So name only spares that you would seat in any committee.
A spare that is in league with f members of a committee can get its validator slashed, but learns no key.`

func ruleCommand(o *poolOptions) *cobra.Command {
	cmd := &cobra.Command{
		Use:     "auto-replace --spares OPERATORS|--withdraw",
		Aliases: []string{"rule"}, // v0.3.1 shows that name
		Short:   "Let committees replace a dead or cheating member by themselves",
		Long: `Sign an auto-replace policy, or change what the flags name in the present one.
"pool serve --auto-replace" then carries it out, with no guardian.
A member is replaced once a threshold of its committee has found it dead, or a cheat, for the policy's time.
Nobody is replaced in an outage. The policy fills at most f seats of a committee (1 of 4, 2 of 7).
A spare counts against those until you accept it: sign the policy without it, and refresh its committees.

` + aboutSpares,
		Example: "  splitkey pool auto-replace --spares erin,frank --after 6h --guardian /media/usb/guardian.vault",
		Args:    cobra.NoArgs,
	}
	var rule mandate.AutoReplacePolicy
	names := cmd.Flags().StringSlice("spares", nil, "the admitted `OPERATORS` that may get such a member's seats")
	cmd.Flags().DurationVar(&rule.After, "after", 6*time.Hour, "how long a member must have been dead, or a cheat")
	cmd.Flags().DurationVar(&rule.Pause, "pause", 24*time.Hour, "the least time from one replaced operator to the next")
	// Takes back what the rule gave to the hot key. Off, since committees then no longer replace members by themselves. Turn it on if
	// you doubt the hot key or a spare. Its gain was not measured: journal/decisions/standing-rule.md.
	withdraw := cmd.Flags().Bool("withdraw", false, "end the present policy")
	cmd.MarkFlagsMutuallyExclusive("spares", "withdraw")
	o.mandateFlags(cmd)
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		changed := cmd.Flags().Changed
		if len(*names) == 0 && !*withdraw && (changed("spares") || !changed("after") && !changed("pause")) {
			return errNoSpares
		}
		return o.withOperators(cmd, *names, func(ctx context.Context, p openPool, spares []cluster.OperatorID) error {
			rule.Spares = spares
			if *withdraw {
				if err := p.SetRule(ctx, rule); err != nil {
					return err
				}
				cli.Return(cmd, autoreplace.Report{})
				cli.Say(cmd, "The pool has no auto-replace policy now.")
				return nil
			}
			err := p.ChangeRule(ctx, func(present *mandate.AutoReplacePolicy) (mandate.AutoReplacePolicy, error) {
				return keepRestOfRule(rule, present, changed)
			})
			if err != nil {
				return err
			}
			look, err := p.Look(ctx)
			if err != nil {
				return err
			}
			report, err := autoreplace.Assess(look)
			if err != nil {
				return err
			}
			p.printRule(report)
			cli.Return(cmd, report)
			cli.Say(cmd, "%s\nRun `splitkey pool serve --auto-replace` to have the policy carried out.", aboutSpares)
			return nil
		})
	}
	cli.Returns[autoreplace.Report](cmd)
	return cmd
}

var errNoSpares = errors.New("name the spares with --spares, or end the rule with --withdraw")

// keepRestOfRule fills in from the present rule what the flags do not name.
func keepRestOfRule(
	rule mandate.AutoReplacePolicy, present *mandate.AutoReplacePolicy, changed func(flag string) bool,
) (mandate.AutoReplacePolicy, error) {
	if present != nil {
		if !changed("spares") {
			rule.Spares = present.Spares
		}
		if !changed("after") {
			rule.After = present.After
		}
		if !changed("pause") {
			rule.Pause = present.Pause
		}
	}
	if len(rule.Spares) == 0 {
		return rule, errNoSpares
	}
	return rule, nil
}

// printRule says what the auto-replace policy calls for, if the pool has one.
func (p openPool) printRule(report autoreplace.Report) {
	for _, line := range report.Lines() {
		cli.Say(p.cmd, "%s", line)
	}
}
