package poolcli

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/splitkey/splitkey/cmd/internal/cli"
	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/pool/placement"
	"github.com/splitkey/splitkey/internal/pool/report"
)

// noLabels is what --hard takes to make every label soft.
const noLabels = "none"

func (o *poolOptions) leaveOutFlag(cmd *cobra.Command) {
	cmd.Flags().StringSliceVar(&o.leftOut, "leave-out", nil, "`OPERATORS` to which this command gives no new seat")
}

// committeeFlag is for a command that has --size.
func committeeFlag(cmd *cobra.Command) *[]string {
	names := cmd.Flags().StringSlice("committee", nil, "give each validator exactly these `OPERATORS` as its members")
	cmd.MarkFlagsMutuallyExclusive("committee", "size")
	return names
}

type labelsResult struct {
	Hard      cli.List[string]    `json:"hard"`
	Operators []operatorResult    `json:"operators"`
	Shared    report.SharedCauses `json:"shared"` // after a change, only by the labels
}

func labelsCommand(o *poolOptions) *cobra.Command {
	cmd := &cobra.Command{
		Use:   "labels [--hard KEYS | OPERATOR KEY=VALUE...]",
		Short: "Show what the members of a committee share, choose the hard labels, or correct an operator's",
		Long: `No value of a hard label is on more than f members of a new committee. Until you choose, only provider is hard.
Every other label is soft: it is spread as thinly as the operators allow, and never makes a plan fail.
A correction overrules the operator's own word, also in its later records. KEY= ends the correction.
A change takes a mandate, and moves no seat: "pool rebalance" does that.
With no change, the command asks the operators about their beacon nodes and execution nodes.
It shows where more than f members of a committee share a label, a client or a hosted node.`,
		Example: "  splitkey pool labels --read-only\n" +
			"  splitkey pool labels --hard provider,client --guardian /media/usb/guardian.vault\n" +
			"  splitkey pool labels dave provider=acme --guardian /media/usb/guardian.vault",
	}
	hard := cmd.Flags().StringSlice("hard", nil, "make only the labels with these `KEYS` hard, or "+noLabels)
	o.mandateFlags(cmd)
	o.readOnlyFlag(cmd)
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		setsHard := cmd.Flags().Changed("hard")
		switch {
		case setsHard && len(args) > 0:
			return cli.Usage.Errorf("give either --hard or an operator with its labels")
		case o.readOnly && (setsHard || len(args) > 0):
			return cli.Usage.Errorf("--read-only changes nothing: leave it out to change a label")
		case setsHard:
			return o.setHardLabels(cmd, *hard)
		case len(args) > 0:
			return o.correctLabels(cmd, args[0], args[1:])
		}
		o.onlyReads = true
		return o.withPool(cmd, func(ctx context.Context, p openPool) error {
			look, err := p.Look(ctx)
			if err != nil {
				return err
			}
			shared, err := look.SharedCauses()
			if err != nil {
				return err
			}
			p.sayRules()
			p.sayShared(shared)
			p.returnLabels(shared)
			return nil
		})
	}
	cli.Returns[labelsResult](cmd)
	return cmd
}

func (o *poolOptions) setHardLabels(cmd *cobra.Command, keys []string) error {
	if len(keys) == 0 {
		return cli.Usage.Errorf("give --hard the keys of labels, such as provider,region; or %s", noLabels)
	}
	if slices.Equal(keys, []string{noLabels}) {
		keys = nil
	}
	return o.withPool(cmd, func(ctx context.Context, p openPool) error {
		if err := p.SetHardLabels(ctx, keys); err != nil {
			return err
		}
		p.sayChangedRules()
		return nil
	})
}

func (o *poolOptions) correctLabels(cmd *cobra.Command, name string, args []string) error {
	labels := map[string]string{}
	for _, arg := range args {
		key, value, found := strings.Cut(arg, "=")
		if !found {
			return fmt.Errorf("%.70q is no label: write KEY=VALUE, or KEY= to end a correction", arg)
		}
		labels[key] = value
	}
	if len(labels) == 0 {
		return cli.Usage.Errorf("after the operator, give the labels to correct, such as provider=acme")
	}
	return o.withOperators(cmd, []string{name}, func(ctx context.Context, p openPool, ids []cluster.OperatorID) error {
		if err := p.CorrectLabels(ctx, ids[0], labels); err != nil {
			return err
		}
		p.sayChangedRules()
		return nil
	})
}

func (p openPool) sayChangedRules() {
	p.sayRules()
	shared := p.Assess().Shared
	p.sayCauses(shared)
	p.returnLabels(report.SharedCauses{Causes: shared})
	if len(shared) > 0 {
		cli.Say(p.cmd, "No seat has moved. `splitkey pool rebalance` fixes the committees that it can.")
	}
}

func (p openPool) returnLabels(shared report.SharedCauses) {
	cli.Return(p.cmd, labelsResult{p.State().Placement.Hard(), p.terms().Operators, shared})
}

func (p openPool) sayRules() {
	rules := p.State().Placement
	soft := slices.DeleteFunc(p.LabelKeys(), func(key string) bool { return slices.Contains(rules.Hard(), key) })
	cli.Say(p.cmd, "Hard labels: %s. Soft labels: %s.", listOrNone(rules.Hard()), listOrNone(soft))
	for _, record := range p.Operators() {
		corrected := rules.Corrected(record.ID)
		for _, key := range slices.Sorted(maps.Keys(corrected)) {
			cli.Say(p.cmd, "The pool has corrected %s to %s=%s.", record.Name, key, corrected[key])
		}
	}
	p.sayBarred()
}

func listOrNone(keys []string) string {
	if len(keys) == 0 {
		return noLabels
	}
	return strings.Join(keys, ", ")
}

func (p openPool) sayBarred() {
	if len(p.Barred()) > 0 {
		cli.Say(p.cmd, "Barred from new seats: %s.", p.names().list(p.Barred()))
	}
	for _, id := range p.Barred() {
		if !p.State().Placement.Barred(id) {
			cli.Say(p.cmd, "Only this folder knows that %s has cheated. Run `splitkey pool bar %[1]s`.", p.names()[id])
		}
	}
}

// someOf lists the first of many operators, and counts the rest.
func (n operatorNames) someOf(ids []cluster.OperatorID) string {
	if len(ids) <= mostListed {
		return n.list(ids)
	}
	return fmt.Sprintf("%s and %d more", n.list(ids[:mostListed]), len(ids)-mostListed)
}

func (p openPool) sayCauses(causes []placement.SharedCause) {
	names := p.names()
	for _, shared := range causes {
		cli.Say(p.cmd, "%v: %s", shared, names.someOf(shared.Operators))
	}
}

func (p openPool) sayShared(shared report.SharedCauses) {
	p.sayCauses(shared.Causes)
	if len(shared.Causes) == 0 {
		cli.Say(p.cmd, "By the operators' word, no committee has more than f members with one label, "+
			"beacon or execution client, or hosted node.")
	}
	if len(shared.Unknown) > 0 {
		cli.Say(p.cmd, "These members have named no beacon client, and may share more: %s.",
			p.names().someOf(shared.Unknown))
	}
}

func barCommand(o *poolOptions) *cobra.Command {
	cmd := &cobra.Command{
		Use:   "bar OPERATOR...",
		Short: "Give operators no new seats, or with --lift allow them again",
		Long: `A barred operator keeps its seats. "pool replace" takes its seats away.
Moves that are mandated and not dealt yet get another member in its place, where one fits.
Those of a delegated key are withdrawn, and a repeat of their command or job orders them again.
A bar, and lifting it, each take a mandate and no delay. A proved cheat is barred without this command.`,
		Example: "  splitkey pool bar dave --guardian /media/usb/guardian.vault",
		Args:    cli.WithUsage(cobra.MinimumNArgs(1)),
	}
	// Lets barred operators gain seats again. Off, since it also sets aside the evidence against them. Turn it on once
	// their fault is fixed. Its gain was not measured: journal/decisions/placement-by-the-pool.md.
	lift := cmd.Flags().Bool("lift", false, "let them gain seats again, and set aside any evidence against them")
	o.termsFlags(cmd)
	cmd.RunE = func(cmd *cobra.Command, names []string) error {
		return o.withOperators(cmd, listedIn(names), func(ctx context.Context, p openPool, ids []cluster.OperatorID) error {
			change := p.Bar
			if *lift {
				change = p.LiftBar
			}
			if err := change(ctx, ids); err != nil {
				return err
			}
			p.sayBarred()
			cli.Return(cmd, p.terms())
			if len(p.Barred()) == 0 {
				cli.Say(cmd, "No operator is barred.")
			}
			return nil
		})
	}
	return cmd
}

func moveCommand(o *poolOptions) *cobra.Command {
	cmd := &cobra.Command{
		Use:   "move 0xKEY...|--all --to OPERATORS",
		Short: "Give validators exactly the committee that you name",
		Long: "Name the 4, 7, 10 or 13 members. They must keep to the hard labels, " +
			"and each newcomer needs a free seat." + aboutResharing,
		Example: "  splitkey pool move 0x8f3a... --to alice,bob,carol,erin --guardian /media/usb/guardian.vault",
	}
	keys := validatorArgs(cmd)
	names := cmd.Flags().StringSlice("to", nil, "the `OPERATORS` of the new committee")
	cli.RequireFlags(cmd, "to")
	o.resharingFlags(cmd)
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		return o.withOperators(cmd, *names, func(ctx context.Context, p openPool, ids []cluster.OperatorID) error {
			outcome, err := p.Move(ctx, *keys, ids)
			return p.reportResharing(outcome, err, "Each has those members already.")
		})
	}
	return cmd
}

type previewResult struct {
	Validators int                  `json:"would_reshare"`
	PassedOver int                  `json:"passed_over"`
	After      placement.Assessment `json:"placement"`
}

func rebalanceCommand(o *poolOptions) *cobra.Command {
	cmd := &cobra.Command{
		Use:   "rebalance",
		Short: "Move seats until the committees keep to the labels, and the operators' loads are even",
		Long: `Fix each committee in which too many members share a label or a colour. Take seats from operators that are
over their capacity. Then move seats from the most loaded operators to the least loaded, such as new ones.
A validator with a silent member, or with a change under way, is passed over.` + aboutResharing,
		Example: "  splitkey pool rebalance --dry-run\n  splitkey pool rebalance --guardian /media/usb/guardian.vault",
		Args:    cobra.NoArgs,
	}
	// Shows the result before any share moves. Off, since it then rebalances nothing. Turn it on before a large
	// rebalancing. Its gain was not measured: journal/decisions/placement-by-the-pool.md.
	dryRun := cmd.Flags().Bool("dry-run", false, "show the loads that would result, and change nothing")
	// Brings an upgrade from about a hundred waves to four. Off, since it reshares most validators of a pool that has no
	// colours yet. Turn it on once, well before an upgrade: journal/decisions/colours.md.
	cmd.Flags().BoolVar(&o.toColours, "colours", false,
		"bring a pool that has no colours to four, which reshares most of its validators")
	o.resharingFlags(cmd)
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		o.onlyReads = *dryRun
		return o.withOperators(cmd, nil, func(ctx context.Context, p openPool, _ []cluster.OperatorID) error {
			if o.toColours && p.ReadLog(ctx) == nil && p.Colouring().TooFew { // the rebalance itself says what is wrong with the log
				return fmt.Errorf("nothing was changed: %v", p.Colouring())
			}
			if *dryRun {
				return p.previewRebalance(ctx)
			}
			outcome, passedOver, err := p.Rebalance(ctx)
			if outcome != nil && err == nil {
				defer p.sayBalance(passedOver)
				err = p.checkAllWereWeighed(passedOver)
			}
			return p.reportResharing(outcome, err, "No move would make the placement better.")
		})
	}
	cli.Returns[previewResult](cmd)
	return cmd
}

func (p openPool) previewRebalance(ctx context.Context) error {
	preview, err := p.PreviewRebalance(ctx)
	if err != nil {
		return err
	}
	cli.Return(p.cmd, previewResult{preview.Validators, preview.PassedOver, preview.After})
	cli.Say(p.cmd, "%v\nA rebalance would reshare %s. Nothing was changed.",
		preview.After, cli.Counted(preview.Validators, "validator"))
	p.sayPassedOver(preview.PassedOver)
	if err := p.checkAllWereWeighed(preview.PassedOver); err != nil {
		p.cmd.PrintErrf("WARNING: %s.\n", cli.Printable(err.Error()))
	}
	return nil
}

// checkAllWereWeighed fails if a silent operator could have gained a seat, or has kept a validator from moving.
func (p openPool) checkAllWereWeighed(passedOver int) error {
	seats, barred := map[cluster.OperatorID]int{}, p.Barred()
	for _, operator := range p.Assess().Load {
		seats[operator.ID] = operator.Seats
	}
	silent := slices.DeleteFunc(p.Unread().Operators, func(id cluster.OperatorID) bool {
		mayGainSeat := p.State().Admitted(id) && !slices.Contains(barred, id)
		return !mayGainSeat && (passedOver == 0 || seats[id] == 0)
	})
	if len(silent) == 0 {
		return nil
	}
	return cli.Incomplete.Errorf("a rebalance leaves out the operators that do not answer, and their validators: %s. "+
		"Run it again once they are back, or replace or bar them", p.names().list(silent))
}

func (p openPool) sayBalance(passedOver int) {
	p.sayPassedOver(passedOver)
	assessment := p.Assess()
	var seats []int
	for _, operator := range assessment.Load {
		if operator.Capacity > 0 {
			seats = append(seats, operator.Seats)
		}
	}
	if len(seats) > 0 {
		cli.Say(p.cmd, "Once all moves are done, the operators that may gain seats have from %d to %d.",
			slices.Min(seats), slices.Max(seats))
	}
	p.sayCauses(assessment.Shared)
}

func (p openPool) sayPassedOver(count int) {
	if count > 0 {
		cli.Say(p.cmd, "Passed over %s with a silent member or a change under way: run this again later.",
			cli.Counted(count, "validator"))
	}
}
