package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/splitkey/splitkey/cmd/internal/cli"
	"github.com/splitkey/splitkey/internal/base/p2p"
	"github.com/splitkey/splitkey/internal/base/typed"
	"github.com/splitkey/splitkey/internal/eth/beacon"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/node/monitor"
	"github.com/splitkey/splitkey/internal/node/operator"
	"github.com/splitkey/splitkey/internal/node/tracker"
)

// mostShown is how many of each list fit one screen.
const mostShown = 5

// answerTimeout is how long an operator may take to tell its status, before it counts as hung.
const answerTimeout = 10 * time.Second

// liveness is the result of `status --alive`.
type liveness struct {
	Alive bool `json:"alive"`
}

// cancellation is the result of `status --cancel-stop`.
type cancellation struct {
	Cancelled bool `json:"cancelled"` // no absence is reserved now
}

func statusCommand(o *options) *cobra.Command {
	cmd := &cobra.Command{
		Use:   "status",
		Short: "Show how the running operator is doing, or what became of a duty",
		Long: `Show how the running operator is doing, or what became of a duty.
The exit code is 1 if the operator does not answer, if any of its validators cannot sign, or if it has validators
and a problem that does not pass by itself.

--can-stop says no if a validator would stop without this operator, if a proposal falls in the absence, if a short absence
would span an epoch boundary, or if it is the last forwarder or carrier of a detour that somebody can count on. Validators
count that have stopped already, await a move, a check or their activation, or have exited with a sync seat. It also says no
while it cannot tell, for up to two epochs after any member's start. It counts on no peer that lacks shares, cannot read a
pool's log, has a full disk or a head two slots behind ours, or is handing over.
A reservation lasts as long as --for, from 1 to 15 minutes, or until a stop or "splitkey restart". It outlasts a crash, and
stops no duty and no command. A peer of v0.3.1 hears no meanwhile, but behind NAT it counts on forwarders that have one.
GET /v1/can-stop?for=1m on the status port reserves nothing.`,
		Args: cobra.NoArgs,
	}
	// Says whether an absence would cost a duty. Off, since its exit code then means that, and not health. Turn it on
	// before planned work. Its gain was not measured: journal/decisions/own-faults.md.
	canStop := cmd.Flags().Bool("can-stop", false,
		"say whether the operator can be stopped now, and if so reserve that with its fellows; exit 1 if it should wait")
	dryRun := cmd.Flags().Bool("dry-run", false, "with --can-stop, reserve nothing, as a monitor should")
	cancelStop := cmd.Flags().Bool("cancel-stop", false, "give up the reservation that --can-stop has made")
	absence := cmd.Flags().Duration("for", time.Minute, "with --can-stop, how long the operator would be away")
	// Spares the restarts that a check of readiness would cause while a beacon node is down. Off, since it hides every
	// other fault. Turn it on in a container's health check. Its gain was not measured: journal/decisions/release.md.
	alive := cmd.Flags().Bool("alive", false, "print nothing, and exit 1 only if the operator needs a restart")
	cli.Returns[monitor.Overview](cmd)
	cli.Returns[monitor.StopAdvice](cmd)
	cli.Returns[cli.List[tracker.Duty]](cmd)
	cli.Returns[liveness](cmd)
	cli.Returns[cancellation](cmd)
	slot := cmd.Flags().String("slot", "", "show the timelines of this slot's duties")
	validator := cmd.Flags().String("validator", "",
		"show the timelines of the duties of the validator with this `INDEX`")
	cli.Check(cmd, "slot", numberOrEmpty(slot))
	cli.Check(cmd, "validator", numberOrEmpty(validator))
	cmd.MarkFlagsMutuallyExclusive("can-stop", "cancel-stop", "alive", "slot")
	cmd.MarkFlagsMutuallyExclusive("can-stop", "cancel-stop", "alive", "validator")
	cmd.MarkFlagsMutuallyExclusive("dry-run", "cancel-stop")
	cmd.RunE = o.withOperator(func(cmd *cobra.Command, client *monitor.Client) error {
		ctx, cancel := context.WithTimeout(cmd.Context(), answerTimeout)
		defer cancel()
		if *alive {
			err := client.CheckAlive(ctx)
			cli.Return(cmd, liveness{Alive: err == nil})
			return err
		}
		if *cancelStop {
			if err := client.CancelStop(ctx); err != nil {
				return err
			}
			cli.Show(cmd, cancellation{Cancelled: true}, func(cmd *cobra.Command, _ cancellation) { cli.Say(cmd, "No absence is reserved now.") })
			return nil
		}
		if *canStop {
			ask := client.ReserveStop
			if *dryRun {
				ask = client.CanStop
			}
			advice, err := ask(ctx, *absence)
			if err != nil {
				return err
			}
			return showStopAdvice(cmd, advice, *absence)
		}
		if *slot != "" || *validator != "" {
			duties, err := client.Duties(ctx, *slot, *validator)
			if err != nil {
				return err
			}
			cli.Show(cmd, cli.List[tracker.Duty](duties), printTimelines)
			return nil
		}
		overview, err := client.Overview(ctx)
		if err != nil {
			return err
		}
		cli.Show(cmd, overview, func(cmd *cobra.Command, v monitor.Overview) {
			printOverview(cmd, v, client.URL())
		})
		return cli.Unhealthy.Wrap(checkHealth(overview))
	})
	return cmd
}

// numberOrEmpty is a test for cli.Check. It leaves a number in plain digits.
func numberOrEmpty(text *string) func() error {
	return func() error {
		if *text == "" {
			return nil
		}
		number, err := typed.Number(*text, math.MaxUint64)
		*text = strconv.FormatUint(number, 10)
		return err
	}
}

// checkHealth goes by the problems too, since a committee can sign nothing while none of its members fails.
func checkHealth(v monitor.Overview) error {
	if v.Risk.Stopped > 0 {
		return fmt.Errorf("we cannot sign for %s", cli.Counted(v.Risk.Stopped, "validator"))
	}
	for _, problem := range v.Problems {
		if v.Validators > 0 && !problem.Passes {
			return fmt.Errorf("the operator is not ready: %s", cli.Printable(string(problem.Name)))
		}
	}
	return nil
}

func showStopAdvice(cmd *cobra.Command, advice monitor.StopAdvice, absence time.Duration) error {
	cli.Show(cmd, advice, func(cmd *cobra.Command, advice monitor.StopAdvice) {
		if advice.CanStop {
			cli.Say(cmd, "Yes: the operator can be away for %v from now.", absence)
			if advice.ReservedMS > 0 {
				cli.Say(cmd, "That is reserved with its fellows. Stop it within %v, or ask again. "+
					"If you change your mind, run `splitkey status --cancel-stop`.", inSeconds(advice.ReservedMS))
			} else {
				cli.Say(cmd, "Nothing is reserved by this answer.")
			}
		}
		for _, line := range slices.Concat(advice.Against, advice.Notes) {
			cli.Say(cmd, "%s", cli.Printable(line))
		}
	})
	if !advice.CanStop {
		return cli.Unhealthy.Errorf("do not stop the operator for %v now", absence)
	}
	return nil
}

func inSeconds(ms int64) time.Duration {
	return (time.Duration(ms) * time.Millisecond).Round(time.Second)
}

// reservationsOf returns a row, unless nobody has reserved an absence.
func reservationsOf(v monitor.Overview) (rows []string) {
	var holders []string
	if v.ReservedMS > 0 {
		holders = append(holders, fmt.Sprintf("ours for %v", inSeconds(v.ReservedMS)))
	}
	for _, p := range v.Peers {
		if p.ReservedMS > 0 && p.Linked {
			holders = append(holders, fmt.Sprintf("%s's for %v", cli.Printable(p.Name), inSeconds(p.ReservedMS)))
		}
	}
	if len(holders) == 0 {
		return nil
	}
	return []string{"Absences\treserved: " + strings.Join(holders, ", ")}
}

// withOperator returns the action of a command that speaks to the running operator.
func (o *options) withOperator(do func(*cobra.Command, *monitor.Client) error) func(*cobra.Command, []string) error {
	return func(cmd *cobra.Command, _ []string) error {
		client, err := operator.Find(o.dir)
		if err == nil {
			err = do(cmd, client)
		}
		if errors.Is(err, monitor.ErrNotRunning) && !o.has(operator.RecordFile) && !o.has(operator.ConfigFile) {
			return fmt.Errorf("%s is no operator's folder: name one with --dir. For a pool, see `splitkey pool status`",
				filepath.Clean(o.dir))
		}
		if errors.Is(err, monitor.ErrNotRunning) || errors.Is(err, monitor.ErrHung) {
			return cli.NotRunning.Wrap(operator.ExplainSilence(o.dir, err))
		}
		return operator.ExplainSilence(o.dir, err)
	}
}

func printOverview(cmd *cobra.Command, v monitor.Overview, url string) {
	cli.Say(cmd, "%s (operator %d), slot %d: %s", v.Name, v.Operator, v.Slot, v.Verdict)
	for _, line := range v.ConcernLines() {
		cli.Say(cmd, "  %s", cli.Printable(line))
	}
	cli.Say(cmd, "")
	var phases []string
	for _, l := range v.Latency {
		phases = append(phases, fmt.Sprintf("%s %.0f/%.0f", l.Phase, l.P50MS, l.P99MS))
	}
	rows := []string{"Validators\t" + riskOf(v)}
	if v.Undeposited+v.DoppelgangerChecking+v.DoppelgangerDetected > 0 {
		rows = append(rows, fmt.Sprintf("\t%d not on the chain yet, %d in their doppelganger check, %d live elsewhere",
			v.Undeposited, v.DoppelgangerChecking, v.DoppelgangerDetected))
	}
	rows = append(rows,
		fmt.Sprintf("Duties\t%d submitted, %d signed for others to submit, %d missed",
			v.Total.Submitted, v.Total.Signed, v.Total.Missed),
		"Votes\t"+votesOf(v.OnChain.Votes),
		"Proposals\t"+proposalsOf(v.OnChain.Proposals)+sourcesOf(v.BlockSources),
		"p50/p99 ms\t"+strings.Join(phases, ", "))
	rows = append(rows, "Finality\t"+v.Finality.Text)
	for i, node := range v.Beacons {
		rows = append(rows, fmt.Sprintf("Beacon node\t%s, head %d: %s",
			node.Address, node.Head, cmp.Or(cli.Printable(node.Cause()), "in sync")))
		if i < len(v.ClockTexts) { // an operator of an earlier build sends none
			rows = append(rows, "\t"+v.ClockTexts[i])
		}
		if node.NoLiveness {
			rows = append(rows, "\t"+beacon.ErrNoLiveness.Error())
		}
	}
	for _, log := range v.Logs {
		rows = append(rows, fmt.Sprintf("Pool's log\t%s, %d records, %d of them final: %s", cli.Printable(log.Pool),
			log.HeadRecords, log.FinalRecords, cmp.Or(cli.Printable(log.Problem), "read from "+cmp.Or(log.Node, "its disk"))))
	}
	for _, c := range v.Ceremonies {
		rows = append(rows, fmt.Sprintf("Ceremony\t%.10s: %v", c.Validator, c))
		if c.Problem != "" {
			rows = append(rows, "\t"+cli.Printable(c.Problem))
		}
	}
	rows = append(rows, "Reached\t"+v.Reached)
	rows = append(rows, fmt.Sprintf("Peers\t%d of %d linked", v.Links.Linked, v.Links.Peers))
	for _, p := range v.Peers[:min(len(v.Peers), mostShown)] {
		if p.Failing() {
			rows = append(rows, "\t"+cli.Printable(p.String()))
		}
	}
	rows = append(rows, reservationsOf(v)...)
	rows = append(rows, "Datagrams\t"+datagramsOf(v.Links))
	rows = append(rows, "Restarts\t"+describeStamps(v.Status))
	rows = append(rows, startCheckRows(v.StartCheck)...)
	rows = append(rows, "Releases\t"+v.Releases)
	cli.Table(cmd, append(rows, "More\t"+url))

	var explained []tracker.Reason
	for _, d := range v.Misses[:min(len(v.Misses), mostShown)] {
		if explained == nil {
			cli.Say(cmd, "\nThe last misses:")
		}
		cli.Say(cmd, "%s", headline(d))
		if advice := d.Reason.Advice(); !slices.Contains(explained, d.Reason) {
			explained = append(explained, d.Reason)
			cli.Say(cmd, "    %s. %s", advice.Meaning, advice.Fix)
		}
	}
}

func votesOf(v tracker.Votes) string {
	text := "none judged by the chain yet"
	if v.Judged > 0 {
		percent := func(right int) float64 { return 100 * float64(right) / float64(v.Judged) }
		text = fmt.Sprintf("of %d, %d had the right head (%.1f%%) and %d the right target (%.1f%%)",
			v.Judged, v.RightHead, percent(v.RightHead), v.RightTarget, percent(v.RightTarget))
	}
	return text + unjudged(v.Unjudged)
}

func proposalsOf(p tracker.Proposals) string {
	text := "none judged by the chain yet"
	if p.Included+p.Missed > 0 {
		text = fmt.Sprintf("%d in the chain, %d missed", p.Included, p.Missed)
	}
	text += unjudged(p.Unjudged)
	if p.UnseenSlots > 0 {
		text += fmt.Sprintf("; the proposers of %s are not known", cli.Counted(p.UnseenSlots, "slot"))
	}
	return text
}

func sourcesOf(totals map[duty.PayloadSource]tracker.SourceTotal) (text string) {
	for _, source := range duty.PayloadSources {
		if total := totals[source]; total.Valued > 0 {
			text += fmt.Sprintf("; %d %s (%d valued here, at %d gwei in all)", total.Blocks, source, total.Valued, total.Gwei)
		} else if total.Blocks > 0 {
			text += fmt.Sprintf("; %d %s", total.Blocks, source)
		}
	}
	return text
}

func unjudged(n int) string {
	if n == 0 {
		return ""
	}
	return fmt.Sprintf("; %d could not be judged", n)
}

// riskOf leaves out each count of 0, which would read as an assurance.
func riskOf(v monitor.Overview) string {
	var counts []string
	add := func(n int, what string) {
		if n > 0 {
			counts = append(counts, fmt.Sprint(n, " ", what))
		}
	}
	add(v.Risk.Stopped-v.Risk.StoppedHere, "stopped")
	add(v.Risk.StoppedHere, "stopped here (we cannot see whether the other members sign)")
	add(v.Risk.Brink, "one failure from stopping")
	add(v.Fenced, "fenced")
	add(v.Ended, "exited or slashed")
	if len(counts) == 0 {
		return fmt.Sprint(v.Validators)
	}
	return fmt.Sprintf("%d: %s", v.Validators, strings.Join(counts, ", "))
}

func headline(d tracker.Duty) string {
	line := fmt.Sprintf("slot %d, validator %d's %s: %s", d.Slot, d.Validator, d.Kind, d.Outcome)
	if d.Reason != "" {
		line += ", " + string(d.Reason)
	}
	if d.Payload != nil {
		line += "; " + d.Payload.String()
	}
	for _, conduct := range tracker.Faults {
		if ids := d.Culprits(conduct); ids != nil {
			line += fmt.Sprint("; ", conduct, " ", ids)
		}
	}
	return line
}

func printTimelines(cmd *cobra.Command, duties cli.List[tracker.Duty]) {
	if len(duties) == 0 {
		cli.Say(cmd, "No such duty is remembered. Each is shown from its deadline on, "+
			"and only the latest ones and the latest misses are kept.")
	}
	for _, d := range duties {
		cli.Say(cmd, "%s", headline(d))
		if advice := d.Reason.Advice(); d.Reason != "" {
			cli.Say(cmd, "  %s. %s", advice.Meaning, advice.Fix)
		}
		if d.Detail != "" {
			cli.Say(cmd, "  %s", cli.Printable(d.Detail))
		}
		for _, s := range d.Steps {
			if s.Unfinished {
				cli.Say(cmd, "  %-8s %7.1f ms, and unfinished when it was due at %.0f ms", s.Phase, s.FromMS, d.DueMS)
			} else {
				cli.Say(cmd, "  %-8s %7.1f to %.1f ms", s.Phase, s.FromMS, s.ToMS)
			}
		}
	}
}

// datagramsOf says which way the links carry short frames.
func datagramsOf(links p2p.Stats) string {
	text := fmt.Sprintf("with %d of %d linked peers", links.Linked-len(links.StreamOnly), links.Linked)
	direct := links.Linked - len(links.Relayed) // a forwarded link has no datagrams
	if direct > 0 && len(links.StreamOnly) == links.Linked {
		return text + "; open the port for UDP too, or each lost packet delays a duty"
	}
	if links.Datagrams.Copies > 1 {
		text += fmt.Sprintf("; packets were lost lately, so each frame is sent %d times", links.Datagrams.Copies)
	}
	return text
}
