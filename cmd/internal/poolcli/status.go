package poolcli

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/splitkey/splitkey/cmd/internal/cli"
	"github.com/splitkey/splitkey/internal/base/buildinfo"
	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/pool/coordinator"
	"github.com/splitkey/splitkey/internal/pool/mender"
)

// mostListed is the most entries that a command lists one by one. --json lists all.
const mostListed = 20

func statusCommand(o *poolOptions) *cobra.Command {
	cmd := &cobra.Command{
		Use: "status",
		Short: "Ask the operators what the log has open, which validators can sign, " +
			"and who has not erased an old share",
		Args: cobra.NoArgs,
	}
	asJSON := cmd.Flags().Bool("json", false, "print every validator, as JSON")
	load := cmd.Flags().Bool("load", false,
		"ask nobody, and print the load on each operator and the worst correlated failure")
	cmd.MarkFlagsMutuallyExclusive("json", "load")
	o.readOnlyFlag(cmd)
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		return o.withPool(cmd, func(ctx context.Context, p openPool) error {
			if *load {
				_, err := fmt.Fprint(cmd.OutOrStdout(), p.Assess())
				return err
			}
			status, err := p.Summary(ctx)
			if err != nil {
				return err
			}
			asked := status.Log.HasHotKey || o.readOnly
			rule, err := mender.Look(ctx, p.Pool)
			if err != nil {
				return err
			}
			err = cli.Show(cmd, *asJSON, statusWithRule{status, rule}, func(*cobra.Command, statusWithRule) {
				p.printLog(status.Log)
				p.printRule(rule)
				if asked {
					p.printValidators(status)
					p.printDeparted(status.Departed)
				}
			})
			if err != nil || asked {
				return err
			}
			return fmt.Errorf("the members were not asked about the validators: %w", p.CheckHotKey())
		})
	}
	return cmd
}

type statusWithRule struct {
	coordinator.Summary
	Rule mender.Report `json:"standing_rule"`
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

// sayReleases says nothing while every operator that answers runs this command's own release.
func (p openPool) sayReleases(releases map[string][]cluster.OperatorID) {
	others := slices.Sorted(maps.Keys(releases))
	others = slices.DeleteFunc(others, func(release string) bool { return release == buildinfo.Version() })
	for _, release := range others[:min(len(others), mostListed)] {
		ids := releases[release]
		named := p.names().list(ids[:min(len(ids), mostListed)])
		if len(ids) > mostListed {
			named += fmt.Sprintf(" and %d more", len(ids)-mostListed)
		}
		cli.Say(p.cmd, "Release %s, which is not this command's, runs at %s.", release, named)
	}
}

func (p openPool) printLog(log coordinator.LogSummary) {
	names := p.names()
	state := p.State()
	cli.Say(p.cmd, "The log ends with entry %d. Its delay is %v, and its witnesses are %s.",
		log.Height, state.Delay, names.list(log.Witnesses))
	if len(log.Silent) > 0 {
		cli.Say(p.cmd, "These operators do not answer: %s.", names.list(log.Silent))
	}
	if len(log.Silent) > 0 && !log.CanDecide {
		cli.Say(p.cmd, "%s", aboutFloods)
	}
	p.sayReleases(log.Releases)
	if len(log.Forked) > 0 {
		cli.Say(p.cmd, "These operators say that they have OTHER ENTRIES than this folder: %s. "+
			"If they are over a third of the witnesses, see `splitkey pool takeover --help`.", names.list(log.Forked))
	}
	if len(log.Strange) > 0 {
		cli.Say(p.cmd, "These operators say that A MANDATE WAITS, and cannot show it: %s. "+
			"They may be lying, or a thief of the guardian's keys may have forked the log.", names.list(log.Strange))
	}
	if !log.CanDecide {
		cli.Say(p.cmd,
			"The witnesses cannot decide an entry now, so CHANGES WAIT, and this folder's log may be behind. "+
				"Duties and exits go on.")
	}
	p.sayWaiting(log.Waiting)
	for _, dropped := range log.Dropped[:min(len(log.Dropped), mostListed)] {
		cli.Say(p.cmd, "A takeover has dropped %s.", cli.Printable(dropped))
	}
	if len(log.Dropped) > 0 {
		cli.Say(p.cmd, "The dropped entries are %d in all. `splitkey pool apply --dropped` appends them again.",
			len(log.Dropped))
	}
}

// advice says what to do about each need of a validator.
var advice = map[string]string{
	coordinator.NeedsDealing:     "a mandate for it is open: run `splitkey pool resume`, or `splitkey pool discard`",
	coordinator.NeedsCertificate: "its new shares have no certificate yet: run `splitkey pool resume`",
	coordinator.NeedsNewShares:   "its newest shares are lost: run `splitkey pool resume` with the guardian",
	coordinator.NeedsCommit:      "a member lacks its certificate: run `splitkey pool resume`",
	coordinator.NeedsDeposit: "this folder has written no deposit for it; if it needs one, " +
		"run `splitkey pool create`",
	coordinator.NeedsImport:  "its import is unfinished: run `splitkey pool import` again",
	coordinator.NeedsDiscard: "its first shares are lost, so it must get no deposit: run `splitkey pool discard`",
}

// notesOn returns what is amiss with a validator, in words that validators with the same trouble share.
func notesOn(v coordinator.ValidatorSummary, names operatorNames) (notes []string) {
	stops := fmt.Sprintf("%%s has handed it over, and STOPS SIGNING in epoch %d until the resharing is finished",
		v.StopsAt)
	for note, ids := range map[string][]cluster.OperatorID{
		"%s does not answer":                             v.Silent,
		"%s has no share, which a refresh would give it": v.Shareless,
		"%s waits behind its fence, and does not attest": v.Fenced,
		stops: v.Stopping,
		"%s is still running the doppelganger check":                                v.DoppelgangerChecking,
		"%s cannot run the doppelganger check":                                      v.DoppelgangerBlocked,
		"%s FOUND A DOPPELGANGER: THE KEY IS LIVE ELSEWHERE, so it refuses to sign": v.DoppelgangerDetected,
		"%s is retired, but still has a seat: run `splitkey pool replace` again":    v.Retired,
		"%s has not confirmed that its old share is erased":                         v.Unerased,
	} {
		for _, id := range ids {
			notes = append(notes, fmt.Sprintf(note, names[id]))
		}
	}
	if v.Needs != "" {
		notes = append(notes, advice[v.Needs])
	}
	return notes
}

func (p openPool) printValidators(status coordinator.Summary) {
	names := p.names()
	notes := map[string]int{}
	ready := 0
	var blocked, fenced bool
	for _, v := range status.Validators {
		for _, note := range notesOn(v, names) {
			notes[note]++
		}
		if v.CanSign() {
			ready++
		}
		blocked = blocked || len(v.DoppelgangerBlocked) > 0
		fenced = fenced || len(v.Fenced) > 0 && !v.CanSign()
		if len(status.Validators) <= mostListed {
			cli.Say(p.cmd, "%v\n  generation %d, from epoch %d; %d of %d members ready: %s",
				v.PublicKey, v.Generation, v.FromEpoch, v.Signing, len(v.Members), names.list(v.Members))
		}
	}
	cli.Say(p.cmd, "%d of %s can sign, and %d more are planned.",
		ready, cli.Counted(len(status.Validators), "validator"), status.Planned)
	if status.Mandated > 0 {
		cli.Say(p.cmd, "The log has mandates for %d of those: run `splitkey pool create` or `splitkey pool import`.",
			status.Mandated)
	}
	for _, note := range slices.Sorted(maps.Keys(notes)) {
		cli.Say(p.cmd, "%s: %s", cli.Counted(notes[note], "validator"), note)
	}
	if blocked {
		cli.Say(p.cmd, "%s", aboutBlockedChecks)
	}
	if fenced {
		cli.Say(p.cmd, "A fence ends when the chain finalises. If it does not, see `splitkey pool vouch --help`.")
	}
	if len(notes) == 0 && len(status.Validators) > 0 {
		cli.Say(p.cmd,
			"Every member answers and holds its share, and all have confirmed that their old shares are erased.")
	}
}
