package poolcli

import (
	"context"

	"github.com/spf13/cobra"

	"github.com/splitkey/splitkey/cmd/internal/cli"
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
	o.termsFlags(cmd)
	cmd.RunE = func(cmd *cobra.Command, paths []string) error {
		records, err := loadRecords(paths)
		if err != nil {
			return err
		}
		return o.withPool(cmd, func(ctx context.Context, p openPool) error {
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
			p.returnTerms()
			return nil
		})
	}
	return cmd
}
