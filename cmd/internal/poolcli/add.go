package poolcli

import (
	"context"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/splitkey/splitkey/cmd/internal/cli"
	"github.com/splitkey/splitkey/internal/keys/manifest"
)

func addCommand(o *poolOptions) *cobra.Command {
	return &cobra.Command{
		Use:   "add RECORD.json...",
		Short: "Add operator records to the pool's registry, or replace them with newer ones",
		Args:  cli.WithUsage(cobra.MinimumNArgs(1)),
		RunE: func(cmd *cobra.Command, paths []string) (err error) {
			records := make([]manifest.OperatorRecord, len(paths))
			for i, path := range paths {
				if records[i], err = manifest.LoadOperatorRecord(path); err != nil {
					return err
				}
			}
			return o.withPool(cmd, func(_ context.Context, p openPool) error {
				before := len(p.Operators())
				if err := checkSequences(p.Operators(), records); err != nil {
					return err
				}
				if err := p.Add(records...); err != nil {
					return err
				}
				after := len(p.Operators())
				cli.Say(cmd, "Read %s. The pool has %s, %d of them new.", cli.Counted(len(records), "operator record"), cli.Counted(after, "operator"), after-before)
				return nil
			})
		},
	}
}

// checkSequences refuses a record that differs from the registry's, unless its sequence number is higher.
// The pool, or the operator's peers, would ignore such a record.
func checkSequences(held, records []manifest.OperatorRecord) error {
	for _, record := range records {
		for _, old := range held {
			if old.Member() == record.Member() && old.Sequence >= record.Sequence && old.Signature != record.Signature {
				return fmt.Errorf("this record of %s has sequence number %d, and the pool has a different one with %d, so no record was added; to replace the pool's, ask %[1]s to run `splitkey record --sequence %[4]d`",
					record.Name, record.Sequence, old.Sequence, old.Sequence+1)
			}
		}
	}
	return nil
}
