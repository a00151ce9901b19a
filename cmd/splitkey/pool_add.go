package main

import (
	"context"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/splitkey/splitkey/internal/keys/manifest"
)

func addCommand(o *poolOptions) *cobra.Command {
	return &cobra.Command{
		Use:   "add CARD.json...",
		Short: "Take in operators' cards, or newer editions of them",
		Args:  withUsage(cobra.MinimumNArgs(1)),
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
				say(cmd, "Read %s. The pool has %s, %d of them new.", counted(len(records), "card"), counted(after, "operator"), after-before)
				return nil
			})
		},
	}
}

// checkSequences refuses a card that would change nothing at the pool, or nothing at its operator's peers.
func checkSequences(held, records []manifest.OperatorRecord) error {
	for _, record := range records {
		for _, old := range held {
			if old.Member() == record.Member() && old.Sequence >= record.Sequence && old.Signature != record.Signature {
				return fmt.Errorf("this card of %s is edition %d, and the pool has another of edition %d, so no card was added; if this one is to count, ask %[1]s to run `splitkey card --edition %[4]d`",
					record.Name, record.Sequence, old.Sequence, old.Sequence+1)
			}
		}
	}
	return nil
}
