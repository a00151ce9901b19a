package poolcli

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/splitkey/splitkey/cmd/internal/cli"
	"github.com/splitkey/splitkey/internal/base/disk"
	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/keys/mandate"
	"github.com/splitkey/splitkey/internal/pool/coordinator"
	"github.com/splitkey/splitkey/internal/pool/deposits"
	"github.com/splitkey/splitkey/internal/pool/report"
)

func exitCommand(o *poolOptions) *cobra.Command {
	cmd := &cobra.Command{
		Use:   "exit 0xKEY...|--all",
		Short: "Have the members sign voluntary exits, and send them or save them",
		Long: `End validators for good. The guardian mandates the exits, and a threshold of each committee signs them.
That takes no record and no gas. If our execution node fails, --all exits those that this folder knows, and then fails.
It fails too if a stop is unfinished.
The operators must keep running until the validators have exited.
A saved exit never expires, outlives any resharing, and can be sent by whoever has it.`,
		Example: "  splitkey pool exit 0x8f3a...\n  splitkey pool exit --all --save exits.json",
	}
	keys := validatorArgs(cmd)
	options := exitFlags(cmd)
	o.draftFlags(cmd)
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		if err := options.check(cmd, *keys); err != nil {
			return err
		}
		o.mayBeBehind = len(*keys) > 0
		return o.withPool(cmd, func(ctx context.Context, p openPool) error {
			if len(*keys) == 0 {
				return p.exitAll(ctx, options)
			}
			return p.exit(ctx, *keys, options, p.SignExits)
		})
	}
	return cmd
}

// exitOptions say what becomes of signed exits.
type exitOptions struct {
	save string
	yes  bool
}

func exitFlags(cmd *cobra.Command) *exitOptions {
	options := new(exitOptions)
	cmd.Flags().StringVar(&options.save, "save", "",
		"send no exit, and write them to this new `FILE` for pool broadcast")
	// Lets a script run this. Off, since an exit cannot be undone. Turn it on once somebody has checked the list of
	// validators. Its gain was not measured, and it has no journal entry.
	cmd.Flags().BoolVar(&options.yes, "yes", false, "do not ask before sending exits")
	return options
}

// check asks before exits are sent. No keys stands for all validators.
func (options *exitOptions) check(cmd *cobra.Command, keys []tbls.PublicKey) error {
	if err := checkIsNew(options.save); err != nil {
		return err
	}
	switch {
	case options.save != "" || options.yes:
		return nil
	case len(keys) == 0:
		return confirmExits(cmd, "ALL of the pool's validators")
	}
	return confirmExits(cmd, cli.Counted(len(keys), "validator"))
}

func checkIsNew(path string) error {
	if _, err := os.Lstat(path); err == nil {
		return fmt.Errorf("%s exists already, and was left as it is: name another file", path)
	}
	return nil
}

// saveExits looks once more, since another command may have made the file while the members signed.
func saveExits(path string, exits []deposits.Exit) error {
	return disk.Update(path, func() ([]byte, error) {
		text, err := json.MarshalIndent(exits, "", "\t")
		return append(text, '\n'), errors.Join(err, checkIsNew(path))
	})
}

// sayExitsLimit tells the guardian until when the last of some exits' mandates counts.
func sayExitsLimit(cmd *cobra.Command, mandates []mandate.Mandate) {
	if mandates[0].Exit == nil {
		return
	}
	last := slices.MaxFunc(mandates, func(a, b mandate.Mandate) int { return cmp.Compare(a.Exit.Until, b.Exit.Until) })
	cli.Say(cmd, "Until %s, whoever has the pool's hot key can have these exits signed.",
		last.Exit.Until.Time().UTC().Format(time.RFC3339))
}

// exitSigner has the members sign the exits of some validators.
type exitSigner func(context.Context, []tbls.PublicKey) ([]deposits.Exit, *report.Outcome, error)

func (p openPool) exit(ctx context.Context, keys []tbls.PublicKey, options *exitOptions, sign exitSigner) error {
	staying, err := p.staying(ctx, keys)
	if err != nil || len(staying) == 0 {
		return err
	}
	exits, outcome, err := sign(ctx, staying)
	if len(exits) > 0 && options.save == "" {
		err = errors.Join(err, broadcast(ctx, p.cmd, p.node, exits))
	} else if len(exits) > 0 {
		if err := saveExits(options.save, exits); err != nil {
			return err
		}
		cli.Say(p.cmd, "Saved %s in %s. Keep it private: whoever has it can send them.",
			cli.Counted(len(exits), "exit"), options.save)
	}
	return p.report(outcome, err, func(string) {}, "")
}

// exitAll exits what it can before it looks for more, since it may be needed in a hurry.
func (p openPool) exitAll(ctx context.Context, options *exitOptions) error {
	err := p.exit(ctx, nil, options, p.SignExits)
	_, drafted := errors.AsType[*coordinator.UnsignedError](err)
	if err != nil && !drafted {
		return err
	}
	others := p.CheckNoOthersSign(ctx)
	switch {
	case others == nil:
		return err
	case drafted:
		p.cmd.PrintErrf("WARNING: The draft may leave validators out: %s.\n", cli.Printable(others.Error()))
		return err
	}
	return fmt.Errorf("OTHER VALIDATORS MAY BE STILL ACTIVE, so let no operator shut down: %w", others)
}

func confirmExits(cmd *cobra.Command, which string) error {
	return cli.Confirm(cmd, "end "+which+", which cannot be undone", "exit for good")
}

// staying returns the given validators that have not begun to exit.
// With no keys, it looks at all of the pool's validators.
func (p openPool) staying(ctx context.Context, keys []tbls.PublicKey) ([]tbls.PublicKey, error) {
	if len(keys) == 0 {
		var err error
		if keys, err = p.ExitableKeys(ctx); err != nil {
			return nil, err
		}
	}
	onChain, err := p.OnChain(ctx, keys)
	if err != nil {
		return nil, err
	}
	staying := slices.DeleteFunc(slices.Clone(keys), func(key tbls.PublicKey) bool {
		return onChain[key].Status.Leaving()
	})
	if leaving := len(keys) - len(staying); leaving > 0 || len(keys) == 0 {
		cli.Say(p.cmd, "Passed over %s that the chain shows as leaving or gone.", cli.Counted(leaving, "validator"))
	}
	return staying, nil
}
