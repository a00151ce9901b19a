package poolcli

import (
	"context"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/splitkey/splitkey/internal/pool/mender"
)

func serveCommand(o *poolOptions) *cobra.Command {
	cmd := &cobra.Command{
		Use:   "serve",
		Short: "Watch the whole pool until interrupted, with no key",
		Args:  cobra.NoArgs,
	}
	mend := mendFlag(cmd)
	serve := func(*mender.Mender) error {
		o.readOnly = true
		return o.withPool(cmd, servePool)
	}
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		if *mend {
			return o.withMender(cmd, serve)
		}
		return serve(nil)
	}
	return cmd
}

// servePool runs until ctx ends. The pool is open for reading only, so other commands can use its folder meanwhile.
func servePool(ctx context.Context, p openPool) error {
	for {
		summary, err := p.Summary(ctx)
		if ctx.Err() != nil {
			return nil
		}
		if err != nil {
			return fmt.Errorf("reading the pool: %w", err)
		}
		p.printLog(summary.Log)
		select {
		case <-ctx.Done():
			return nil
		case <-time.After(time.Minute):
		}
	}
}
