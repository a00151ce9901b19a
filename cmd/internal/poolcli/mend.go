package poolcli

import (
	"context"
	"errors"
	"sync"

	"github.com/spf13/cobra"

	"github.com/splitkey/splitkey/cmd/internal/cli"
	"github.com/splitkey/splitkey/internal/base/wait"
	"github.com/splitkey/splitkey/internal/eth/beacon"
	"github.com/splitkey/splitkey/internal/pool/autoreplace"
	"github.com/splitkey/splitkey/internal/pool/coordinator"
	"github.com/splitkey/splitkey/internal/pool/folder"
)

func mendFlag(cmd *cobra.Command) *bool {
	// Replaces dead members and cheats with no guardian: in one run, a dead operator in 357 committees. Off, since it
	// keeps the hot key in a process that runs unattended. Turn it on once the guardian has signed an auto-replace policy,
	// with spares that you trust. See journal/decisions/standing-rule.md.
	on := cmd.Flags().Bool("auto-replace", false,
		"carry out the auto-replace policy (see pool auto-replace). This takes the folder's password, and uses the pool's hot key and its payer")
	cmd.Flags().BoolVar(on, "mend", false, "the name that v0.3.1 shows")
	cmd.Flags().Lookup("mend").Hidden = true
	return on
}

// withMender runs an auto-replacer for as long as serve runs. It asks for the password first, and fails if that is wrong.
func (o *poolOptions) withMender(cmd *cobra.Command, turns wait.Turns, serve func(*autoreplace.Replacer) error) (err error) {
	hot, err := o.access(cmd)
	if err != nil {
		return err
	}
	node, err := o.node()
	if err != nil {
		return err
	}
	m := &autoreplace.Replacer{
		Open:  func(ctx context.Context) (*coordinator.Pool, error) { return o.openForReplacer(ctx, hot, node) },
		Turns: turns,
		Say:   func(line string) { cli.Say(cmd, "%s", cli.Printable(line)) },
	}
	ctx, stop := context.WithCancel(cmd.Context())
	defer stop()
	if err := o.tryOpening(ctx, hot, node); err != nil {
		return err
	}
	reading := folder.Access{ReadOnly: true, StoreURL: hot.StoreURL}
	m.Reader, err = o.openForReplacer(ctx, reading, node)
	if err != nil {
		return err
	}

	var running sync.WaitGroup
	running.Go(func() { m.Run(ctx) })
	err = serve(m)
	stop()
	running.Wait()
	return errors.Join(err, m.Reader.Close())
}

// openForReplacer opens the pool with no guardian, whatever the flags and the environment name.
func (o *poolOptions) openForReplacer(
	ctx context.Context, access folder.Access, node *beacon.Client,
) (*coordinator.Pool, error) {
	p, err := coordinator.OpenWith(ctx, o.dir, access)
	if err != nil {
		return nil, err
	}
	spec, err := p.ChainSpec()
	if err != nil {
		return nil, errors.Join(err, p.Close())
	}
	node.Require(p.Definition().Network, spec)
	if err := o.connect(ctx, p, node); err != nil {
		return nil, errors.Join(err, p.Close())
	}
	return p, nil
}

// tryOpening shows a wrong password at a service's start. It opens the pool as a reader, so it waits for no command.
func (o *poolOptions) tryOpening(ctx context.Context, access folder.Access, node *beacon.Client) error {
	access.Reader = true
	trial, err := o.openForReplacer(ctx, access, node)
	if err != nil {
		return err
	}
	return trial.Close()
}
