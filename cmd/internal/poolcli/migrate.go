package poolcli

import (
	"cmp"
	"context"
	"fmt"
	"os"
	"path/filepath"
	"strings"

	"github.com/spf13/cobra"

	"github.com/splitkey/splitkey/cmd/internal/cli"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/keys/poollog"
	"github.com/splitkey/splitkey/internal/pool/migration"
)

func migrateCommand(o *poolOptions) *cobra.Command {
	cmd := &cobra.Command{
		Use:   "migrate",
		Short: "Move the log of a pool from its witnesses to the chain",
		Long: `Run this until it says that the pool is migrated. Each run says what is to be done next:

  1. While the witnesses run the earlier release, it drafts the mandate that closes their log.
     The earlier release's "pool apply" logs that. So keep that program until then.
  2. The operators upgrade one by one, and the witnesses last.
  3. The guardian opens the log on the chain.

The validators sign throughout. No key can be made or moved from step 1 until step 3.
A folder that has lost its store also needs one run, to find the pool's log.`,
		Args: cobra.NoArgs,
	}
	o.mandateFlags(cmd)
	// These three are the guardian's word where nobody can give evidence. Give one only when the command asks for it:
	// journal/decisions/fold.md.
	accepted := cmd.Flags().StringArray("accept", nil,
		"migrate the validator with this `KEY` although it is in doubt; a move can then get it SLASHED")
	overruled := cmd.Flags().StringArray("overrule-history", nil,
		"drop the unproved histories of the imported validator with this `KEY`; if one is true, it can get SLASHED")
	gone := cmd.Flags().StringArray("gone", nil,
		"the `NAME` of a witness that does not answer, and will never run the earlier release again")
	cmd.RunE = func(cmd *cobra.Command, _ []string) (err error) {
		var choices migration.Choices
		if choices.Accepted, err = parseKeys(*accepted); err != nil {
			return fmt.Errorf("--accept: %w", err)
		}
		if choices.Overruled, err = parseKeys(*overruled); err != nil {
			return fmt.Errorf("--overrule-history: %w", err)
		}
		o.mayBeBehind = true // the first step reads no chain, and the last checks for itself
		return o.withPool(cmd, func(ctx context.Context, p openPool) error {
			old, err := p.ReadOldLog(ctx)
			if err != nil {
				return err
			}
			if !old.Closed {
				return o.draftClosing(ctx, p, old, choices)
			}
			if choices.Gone, err = p.operatorIDs(listedIn(*gone)); err != nil {
				return err
			}
			return p.openLane(ctx, old, choices)
		})
	}
	return cmd
}

// draftClosing ends with an error even once it has written the draft, since the pool is not migrated yet.
func (o *poolOptions) draftClosing(ctx context.Context, p openPool, old *migration.OldLog, choices migration.Choices) error {
	file, missing, err := p.DraftClosing(ctx, old, choices)
	if err != nil {
		return err
	}
	digest := file.Mandates[0].Digest()
	path := cmp.Or(o.draftFile, filepath.Join(o.path("mandates"), fmt.Sprintf("closing-%x.json", digest[:6])))
	if _, err := os.Stat(path); err == nil {
		// It may hold signatures that took days to gather.
		kept, err := poollog.LoadMandateFile(path)
		if err != nil || len(kept.Mandates) != 1 || kept.Mandates[0].Digest() != digest || len(kept.Mandates[0].Signatures) > 0 && missing > 0 {
			return fmt.Errorf("%s exists already, and was left as it is: go on with that file, or name another with --draft", path)
		}
	}
	if err := manifest.Save(path, file); err != nil {
		return err
	}
	steps := fmt.Sprintf("\n  here:                           splitkey pool apply %s", path)
	if missing > 0 {
		steps = fmt.Sprintf("\n  on %d of the guardian's machines: splitkey pool sign %s --guardian FILE", missing, path) + steps
	}
	return fmt.Errorf("the pool is not migrated yet. %s closes its old log, and reads there as a correction of labels. "+
		"With the EARLIER release, run:%s\nThen run this command again", path, steps)
}

func (p openPool) openLane(ctx context.Context, old *migration.OldLog, choices migration.Choices) error {
	for _, entry := range old.Later {
		if entry.Mandate != nil {
			p.cmd.PrintErrf("WARNING: entry %d of the old log is a mandate from after its closing, and does not count. "+
				"If you want it, order it again.\n", entry.Height)
		}
	}
	outdated, silent := old.Outdated()
	if len(outdated) > 0 {
		cli.Say(p.cmd, "These operators have yet to upgrade: %s.", strings.Join(old.Names(outdated), ", "))
	}
	if len(silent) > 0 {
		cli.Say(p.cmd, "These operators do not answer: %s.", strings.Join(old.Names(silent), ", "))
	}
	if !p.State().Opened && len(outdated) > 0 {
		cli.Say(p.cmd, "The witnesses upgrade last: %s.", strings.Join(old.Names(old.State.Witnesses.IDs()), ", "))
	}
	if err := p.OpenLane(ctx, old, choices); err != nil {
		return err
	}
	cli.Say(p.cmd, "The pool is migrated. Have each operator destroy every disk image and backup that holds the earlier release.")
	return nil
}
