package poolcli

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/splitkey/splitkey/cmd/internal/cli"
	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/keys/keyapi"
	"github.com/splitkey/splitkey/internal/keys/poolstate"
	"github.com/splitkey/splitkey/internal/pool/planner"
	"github.com/splitkey/splitkey/internal/pool/report"
	"github.com/splitkey/splitkey/internal/pool/watch"
)

// This file has what a pool needs to upgrade its operators: the waves, and who runs what.

func wavesCommand(o *poolOptions) *cobra.Command {
	cmd := &cobra.Command{
		Use:   "waves",
		Short: "List the waves in which the operators can upgrade, and the release that each runs",
		Long: `No committee has more than f members in one wave, so a whole wave can restart at once.
A pool that keeps to its colours has four waves. Any other gets the fewest that a short search finds.
Former members count until their handover, so the waves change when seats move. Each operator still asks "splitkey status --can-stop",
which also knows of failed members, of proposals, and of its other pools.
Colours follow from the log too. An operator with no seat takes whichever is needed, such as that of the one it replaces.
They never put a threshold of a committee under one label.`,
		Example: "  splitkey pool waves --read-only",
		Args:    cobra.NoArgs,
	}
	cli.Returns[report.Waves](cmd)
	o.readOnlyFlag(cmd)
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		o.onlyReads = true
		return o.withPool(cmd, func(ctx context.Context, p openPool) error {
			look, err := p.Look(ctx)
			if err != nil {
				return err
			}
			waves, err := look.Waves()
			if err == nil {
				cli.Show(cmd, waves, printWaves)
			}
			return err
		})
	}
	return cmd
}

func printWaves(cmd *cobra.Command, all report.Waves) {
	for i, wave := range all.Waves {
		title := fmt.Sprint("Wave ", i+1)
		if wave.Colour != "" {
			title += fmt.Sprintf(" (%s)", wave.Colour)
		}
		cli.Say(cmd, "%s: %s", title, cli.Counted(len(wave.Operators), "operator"))
		byRelease := map[string][]string{}
		for _, operator := range wave.Operators {
			byRelease[operator.Release] = append(byRelease[operator.Release], operator.Name)
		}
		for _, release := range slices.Sorted(maps.Keys(byRelease)) {
			cli.Say(cmd, "  %s: %s", releaseInWords(release), strings.Join(byRelease[release], ", "))
		}
	}
	cli.Say(cmd, "An upgrade takes %s. Colours: %v.", cli.Counted(len(all.Waves), "wave"), all.Colours)
	if all.Moving > 0 {
		cli.Say(cmd, "The waves bear both the former and the next members of %s on the move. After the handover there may be fewer.",
			cli.Counted(all.Moving, "validator"))
	}
}

func releaseInWords(release string) string {
	if release == "" {
		return "no answer"
	}
	return release
}

// sayClashes follows each command that may have given seats. It says nothing to a pool that did without colours before.
func (p openPool) sayClashes(before *poolstate.State) {
	if before == nil || before.Records == p.State().Records {
		return
	}
	was, is := planner.Pool{Log: before, Operators: before.Operators}, planner.Pool{Log: p.State()}
	if slices.EqualFunc(was.Committees(), is.Committees(), slices.Equal) {
		return
	}
	if colouring := p.Colouring(); colouring.Clashes > 0 && (colouring.Kept || was.Colouring().Kept) {
		cli.Say(p.cmd, "Colours: %v.", colouring)
	}
}

// printFleet lists each operator of a small pool, and counts those of a large one.
func (p openPool) printFleet(r *watch.Report) {
	if len(r.Operators) <= mostListed {
		rows := []string{"OPERATOR\tRELEASE\tBACKUP"}
		for _, o := range r.Operators {
			rows = append(rows, fmt.Sprintf("%s\t%s\t%s", o.Name, releaseInWords(o.Release), backupInWords(o)))
		}
		cli.Table(p.cmd, rows)
		return
	}
	releases, backups := map[string][]cluster.OperatorID{}, map[keyapi.BackupState][]cluster.OperatorID{}
	var oldest watch.Operator
	for _, o := range r.Operators {
		release := releaseInWords(o.Release)
		releases[release], backups[o.Backup] = append(releases[release], o.ID), append(backups[o.Backup], o.ID)
		if o.BackupAge > oldest.BackupAge {
			oldest = o
		}
	}
	names := p.names()
	for _, release := range slices.Sorted(maps.Keys(releases)) {
		cli.Say(p.cmd, "Release %s, %s: %s.", release, cli.Counted(len(releases[release]), "operator"), names.someOf(releases[release]))
	}
	for _, state := range slices.Sorted(maps.Keys(backups)) {
		cli.Say(p.cmd, "Backup %s, %s: %s.", backupWords[state], cli.Counted(len(backups[state]), "operator"), names.someOf(backups[state]))
	}
	if oldest.BackupAge > 0 {
		cli.Say(p.cmd, "The oldest backup is that of %s: %s. --json has each operator's.", oldest.Name, backupInWords(oldest))
	}
}

var backupWords = map[keyapi.BackupState]string{
	"": "not told", keyapi.BackupCurrent: "current", keyapi.BackupOutdated: "OUTDATED",
	keyapi.BackupMissing: "MISSING", keyapi.BackupNeedless: "not needed yet",
}

func backupInWords(o watch.Operator) string {
	const day = 24 * time.Hour
	switch {
	case o.Backup != keyapi.BackupCurrent && o.Backup != keyapi.BackupOutdated:
		return backupWords[o.Backup]
	case o.BackupAge >= 2*day:
		return fmt.Sprintf("%s, %d days old", backupWords[o.Backup], o.BackupAge/day)
	case o.BackupAge >= 2*time.Hour:
		return fmt.Sprintf("%s, %d hours old", backupWords[o.Backup], o.BackupAge/time.Hour)
	}
	return fmt.Sprintf("%s, %s old", backupWords[o.Backup], cli.Counted(int(o.BackupAge/time.Minute), "minute"))
}
