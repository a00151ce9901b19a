package poolcli

import (
	"context"

	"github.com/spf13/cobra"

	"github.com/splitkey/splitkey/cmd/internal/cli"
	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/keys/manifest"
)

func loadRecords(paths []string) (records []manifest.OperatorRecord, _ error) {
	for _, path := range paths {
		record, err := manifest.LoadOperatorRecord(path)
		if err != nil {
			return nil, err
		}
		records = append(records, record)
	}
	return records, nil
}

func addCommand(o *poolOptions) *cobra.Command {
	cmd := &cobra.Command{
		Use:   "add RECORD.json...",
		Short: "Admit operators after the pool's delay, or take the later records of admitted ones",
		Long: `An operator that is new to the pool, or was replaced, needs the guardian's mandate.
It can get seats once that mandate has waited for the pool's delay, and any later command has confirmed it.
So admit spares early.
An admitted operator's later record holds at once, and needs no guardian.`,
		Args: cli.WithUsage(cobra.MinimumNArgs(1)),
	}
	o.mandateFlags(cmd)
	cmd.RunE = func(cmd *cobra.Command, paths []string) error {
		records, err := loadRecords(paths)
		if err != nil {
			return err
		}
		return o.withPool(cmd, func(ctx context.Context, p openPool) error {
			o.needsNoWitness = p.AreLater(records) // they may hold the very addresses at which the witnesses are
			if err := p.Add(ctx, records...); err != nil {
				return err
			}
			admitted := 0
			for _, record := range p.Operators() {
				if p.State().Admitted(record.ID) {
					admitted++
				}
			}
			cli.Say(cmd, "Read %s. The pool has %s.",
				cli.Counted(len(records), "operator record"), cli.Counted(admitted, "operator"))
			p.sayWaiting(p.Waiting())
			return nil
		})
	}
	return cmd
}

func goneCommand(o *poolOptions) *cobra.Command {
	cmd := &cobra.Command{
		Use:   "gone WITNESS...",
		Short: "Let witnesses that have restarted vote without hearing from a dead one",
		Long: `After a start, a witness hears the others before it votes, since its disk may be old. If it waits for a dead one,
this gives it the guardian's word that that one is gone. It holds until the next start, so replace the dead one soon.
A witness that answers the pool, and gives the others no answer that counts, can be named too.
If several witnesses have lost their files of the log, name those, once all operators answer "pool status".

Do not say it of a witness that can come back, if other witnesses have lost their disks: it may have the only copy of
an entry, and the log would fork. The mandate changes nothing in the log, and counts for no start after its draft.`,
		Args: cobra.MinimumNArgs(1),
	}
	o.mandateFlags(cmd)
	cmd.RunE = func(cmd *cobra.Command, names []string) error {
		return o.withOperators(cmd, listedIn(names), func(ctx context.Context, p openPool, ids []cluster.OperatorID) error {
			if err := p.SayGone(ctx, ids); err != nil {
				return err
			}
			cli.Say(cmd, "The witnesses can decide without %s. Now run `splitkey pool replace`.", p.names().list(ids))
			return nil
		})
	}
	return cmd
}

func witnessesCommand(o *poolOptions) *cobra.Command {
	cmd := &cobra.Command{
		Use:   "witnesses [OPERATOR...]",
		Short: "Name the 4, 7, 10 or 13 operators that decide the entries of the pool's log",
		Long: `Name the witnesses. With no name given, choose as many as possible of the operators that answer, placed
like a committee. The present witnesses decide the change. If over a third of them are lost, see "pool takeover".`,
	}
	o.mandateFlags(cmd)
	cmd.RunE = func(cmd *cobra.Command, names []string) error {
		return o.withOperators(cmd, listedIn(names), func(ctx context.Context, p openPool, ids []cluster.OperatorID) error {
			if err := p.SetWitnesses(ctx, ids); err != nil {
				return err
			}
			cli.Say(cmd, "The witnesses are %s.", p.names().list(p.State().Witnesses.IDs()))
			return nil
		})
	}
	return cmd
}
