package poolcli

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/splitkey/splitkey/cmd/internal/cli"
	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/pool/placement"
	"github.com/splitkey/splitkey/internal/pool/report"
	"github.com/splitkey/splitkey/internal/pool/watch"
)

// mostListed is the most entries that a command lists one by one. --json lists all.
const mostListed = 20

func statusCommand(o *poolOptions) *cobra.Command {
	cmd := &cobra.Command{
		Use:   "status",
		Short: "Ask the operators and the chain which validators can sign and earn, and what to do about the others",
		Long: `Prints once what "pool serve" shows all the time.
It fails if any validator cannot sign, or cannot be shown to.
A complaint about a member counts only if more than f of its committee make it. During a resharing, the new members are judged.
Each operator's release, and the age of its backup, are its own word.`,
		Args: cobra.NoArgs,
	}
	cli.Returns[watch.Report](cmd)
	cli.Returns[report.Summary](cmd)
	cli.Returns[placement.Assessment](cmd)
	// Shows loads and the worst correlated failure from the log. Off, since it asks no member, and so says nothing of
	// health. Turn it on to judge a placement. Its gain was not measured: journal/decisions/placement-by-the-pool.md.
	load := cmd.Flags().Bool("load", false,
		"read only the log, and print the load on each operator and the worst correlated failure")
	o.readOnlyFlag(cmd)
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		o.onlyReads = true
		return o.withPool(cmd, func(ctx context.Context, p openPool) error {
			if *load {
				o.mayBeBehind = true
				return p.showLoad(ctx)
			}
			return p.showStatus(ctx, o.readOnly)
		})
	}
	return cmd
}

func (p openPool) showLoad(ctx context.Context) error {
	if _, err := p.Look(ctx); err != nil {
		return err
	}
	if behind := p.Unread().Log; behind != nil {
		p.cmd.PrintErrf("WARNING: %s.\nThese figures rest on %s.\n", cli.Printable(behind.Error()), cli.Counted(int(p.State().Records), "record"))
	}
	assessment := p.Assess()
	cli.Return(p.cmd, assessment)
	_, err := fmt.Fprint(cli.Words(p.cmd), assessment)
	return err
}

func (p openPool) showStatus(ctx context.Context, readOnly bool) error {
	roster, err := watch.ReadRoster(ctx, p.Pool)
	if err != nil {
		return err
	}
	if !roster.Log.HasHotKey && !readOnly {
		cli.Show(p.cmd, roster.Summary, func(*cobra.Command, report.Summary) {
			p.printLog(roster.Log)
		})
		return fmt.Errorf("the members were not asked about the validators: %w", p.CheckHotKey())
	}
	p.Progress("asking the operators and the chain how the validators are doing", 0, len(roster.Validators))
	facts := watch.Gather(ctx, roster, p.node, p.Timeout)
	if ctx.Err() != nil {
		return ctx.Err()
	}
	facts.OnlyTroubled = len(roster.Validators) > mostListed && !cli.AsJSON(p.cmd)
	report := watch.Judge(facts)
	cli.Show(p.cmd, report, func(*cobra.Command, *watch.Report) { p.printReport(report, !facts.OnlyTroubled) })
	return cli.Unhealthy.Wrap(report.Err())
}

type operatorNames map[cluster.OperatorID]string

func (p openPool) names() operatorNames {
	names := operatorNames{}
	for _, record := range p.Operators() {
		names[record.ID] = record.Name
	}
	return names
}

func (n operatorNames) list(ids []cluster.OperatorID) string {
	var names []string
	for _, id := range ids {
		names = append(names, n[id])
	}
	slices.Sort(names)
	return strings.Join(names, ", ")
}

func (p openPool) printLog(log report.LogSummary) {
	names := p.names()
	if old := p.Unmigrated(); old != nil {
		p.sayUnmigrated(old)
	} else {
		cli.Say(p.cmd, "The log has %s, of which %d are final. Its delay is %v.",
			cli.Counted(int(log.Height), "record"), log.FinalHeight, p.State().Delay)
	}
	if log.Unread != "" {
		cli.Say(p.cmd, "CHANGES WAIT, and A MANDATE MAY WAIT UNSEEN: %s. Duties and exits go on.", cli.Printable(log.Unread))
	}
	if len(log.Silent) > 0 {
		cli.Say(p.cmd, "These operators do not answer: %s.", names.list(log.Silent))
	}
	if len(log.Forked) > 0 {
		cli.Say(p.cmd, "These operators say that they have OTHER FINAL RECORDS than this folder: %s. "+
			"Run this again with another --execution, to see whose node is wrong.", names.list(log.Forked))
	}
	if len(log.Outdated) > 0 {
		cli.Say(p.cmd, "These operators MUST UPGRADE before this release can migrate the pool: %s.", names.list(log.Outdated))
	}
	p.sayWaiting(log.Waiting)
}

func (p openPool) printReport(report *watch.Report, listsEach bool) {
	p.printLog(report.Log)
	for _, line := range report.Rule {
		cli.Say(p.cmd, "%s", line)
	}
	if listsEach {
		p.printEach(report.Validators)
	}
	able, of := report.CanSign()
	cli.Say(p.cmd, "%d of %s can sign, and %d more are planned.", able, cli.Counted(of, "validator"), report.Planned)
	if report.Mandated > 0 {
		cli.Say(p.cmd, "The log has mandates for %d of those: run `splitkey pool create` or `splitkey pool import`.",
			report.Mandated)
	}
	p.printChain(report)
	if report.Izar != nil {
		cli.Say(p.cmd, "If the Izar fork came now, it would exit %s.", cli.Counted(report.Izar.WouldExit, "validator"))
	}
	if report.MembersInOrder() {
		cli.Say(p.cmd,
			"Every member answers and holds its share, and all have confirmed that their old shares are erased.")
	}
	p.printFleet(report)
	p.printTPMs(report.Operators)
	p.printRehearsals(report.Operators)
	p.printDeparted(report.Departed)
	for _, finding := range report.Findings {
		if !finding.Repeats() {
			p.printFinding(finding)
		}
	}
	if report.Err() == nil { // otherwise the error says so
		cli.Say(p.cmd, "\n%s.", report.Headline)
	}
}

func (p openPool) printTPMs(operators []watch.Operator) {
	var with []cluster.OperatorID
	for _, operator := range operators {
		if operator.TPM {
			with = append(with, operator.ID)
		}
	}
	if len(with) > mostListed {
		cli.Say(p.cmd, "Operators with a TPM: %d of %d; --json names them.", len(with), len(operators))
	} else if len(with) > 0 {
		cli.Say(p.cmd, "Operators with a TPM: %s.", p.names().list(with))
	}
}

func (p openPool) printEach(validators []watch.Validator) {
	names := p.names()
	for _, v := range validators {
		var members []cluster.OperatorID
		for _, member := range v.Members {
			members = append(members, member.ID)
		}
		cli.Say(p.cmd, "%v (%s)\n  generation %d, from epoch %d; %d of %d members ready: %s",
			v.PublicKey, statusWords[v.Status], v.Generation, v.FromEpoch, v.Ready, len(members), names.list(members))
	}
}

var statusWords = map[watch.Status]string{
	watch.Active: "active", watch.Exiting: "exiting", watch.Pending: "waiting to start",
	watch.NotDeposited: "not deposited", watch.Exited: "exited", watch.Slashed: "SLASHED",
	watch.DepositQueued: "with a deposit in the chain's queue", watch.StatusUnknown: "status unknown",
}

func (p openPool) printChain(report *watch.Report) {
	var counts []string
	for _, status := range watch.Statuses {
		if n := report.Status[status]; n > 0 {
			counts = append(counts, fmt.Sprint(n, " ", statusWords[status]))
		}
	}
	if len(counts) > 0 {
		cli.Say(p.cmd, "On the chain: %s.", strings.Join(counts, ", "))
	}
	if v := report.Votes; v != nil && v.Owed > 0 {
		heads := fmt.Sprint(v.Head)
		if v.Leak {
			heads = "an unknown number"
		}
		cli.Say(p.cmd,
			"Of the %d votes of epoch %d, the chain has %d: %d with the right target, and %s with the right head. "+
				"They earned %d Gwei.", v.Owed, *report.VotesEpoch, v.Included, v.Target, heads, v.Gwei)
	}
}

func (p openPool) printFinding(f watch.Finding) {
	cli.Say(p.cmd, "\n%s (%s):", f.Title, f.Severity)
	for _, c := range f.Cases[:min(len(f.Cases), mostListed)] {
		if c.Validators > 0 {
			cli.Say(p.cmd, "  %s: %s", cli.Counted(c.Validators, "validator"), c.Text)
		} else {
			cli.Say(p.cmd, "  %s", c.Text)
		}
	}
	if more := len(f.Cases) - mostListed; more > 0 {
		cli.Say(p.cmd, "  and %d more; --json lists all.", more)
	}
	cli.Say(p.cmd, "  Fix: %s", f.Fix)
}
