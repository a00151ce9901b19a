package poolcli

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/splitkey/splitkey/cmd/internal/cli"
	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/pool/coordinator"
)

// mostListed is the most entries that a command lists one by one. --json lists all.
const mostListed = 20

func poolStatusCommand(o *poolOptions) *cobra.Command {
	cmd := &cobra.Command{
		Use:   "status",
		Short: "Ask the operators which validators can sign, and who has not erased an old share",
		Args:  cobra.NoArgs,
	}
	asJSON := cmd.Flags().Bool("json", false, "print every validator, as JSON")
	load := cmd.Flags().Bool("load", false, "ask nobody, and print the load on each operator and the worst correlated failure")
	cmd.MarkFlagsMutuallyExclusive("json", "load")
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		return o.withPool(cmd, func(ctx context.Context, p openPool) error {
			if *load {
				_, err := fmt.Fprint(cmd.OutOrStdout(), p.Assess())
				return err
			}
			p.Progress("asking the operators", 0, len(p.Validators()))
			status, err := p.Summary(ctx)
			if err = errors.Join(err, ctx.Err()); err != nil {
				return err
			}
			return cli.Show(cmd, *asJSON, status, p.printStatus)
		})
	}
	return cmd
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

func (p openPool) printStatus(cmd *cobra.Command, status coordinator.Summary) {
	names, notes, ready := p.names(), map[string]int{}, 0
	for _, v := range status.Validators {
		for note, ids := range map[string][]cluster.OperatorID{
			"%s does not answer":                                                        v.Silent,
			"%s has no share, which a refresh would give it":                            v.Shareless,
			"%s is still running the doppelganger check":                                v.DoppelgangerChecking,
			"%s cannot run the doppelganger check":                                      v.DoppelgangerBlocked,
			"%s FOUND A DOPPELGANGER: THE KEY IS LIVE ELSEWHERE, so it refuses to sign": v.DoppelgangerDetected,
			"%s has not confirmed that its old share is erased":                         v.Unerased,
		} {
			for _, id := range ids {
				notes[fmt.Sprintf(note, names[id])]++
			}
		}
		if v.Unfinished {
			notes["the last command is unfinished, and must be run again"]++
		}
		if v.Signing > 2*cluster.Tolerated(len(v.Members)) {
			ready++
		}
		if len(status.Validators) <= mostListed {
			cli.Say(cmd, "%v\n  generation %d, from epoch %d; %d of %d members ready: %s", v.PublicKey, v.Generation, v.FromEpoch, v.Signing, len(v.Members), names.list(v.Members))
		}
	}
	cli.Say(cmd, "%d of %s can sign, and %d more are planned.", ready, cli.Counted(len(status.Validators), "validator"), status.Planned)
	for _, note := range slices.Sorted(maps.Keys(notes)) {
		cli.Say(cmd, "%s: %s", cli.Counted(notes[note], "validator"), note)
	}
	if slices.ContainsFunc(status.Validators, func(v coordinator.ValidatorSummary) bool { return len(v.DoppelgangerBlocked) > 0 }) {
		cli.Say(cmd, "%s", aboutBlockedChecks)
	}
	if len(notes) == 0 && len(status.Validators) > 0 {
		cli.Say(cmd, "Every member answers and holds its share, and all have confirmed that their old shares are erased.")
	}
}
