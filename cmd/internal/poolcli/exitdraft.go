package poolcli

import (
	"cmp"
	"context"
	"errors"
	"os"
	"path/filepath"

	"github.com/spf13/cobra"

	"github.com/splitkey/splitkey/cmd/internal/cli"
	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/keys/mandatefile"
	"github.com/splitkey/splitkey/internal/pool/coordinator"
)

// An exit's mandate only lets the members sign. Its draft also says whether the exits are then saved or sent.

// noteInDraft writes the options into the draft that an error may carry.
func (options *exitOptions) noteInDraft(err error, all bool) error {
	unsigned, isUnsigned := errors.AsType[*coordinator.UnsignedError](err)
	if !isUnsigned {
		return err
	}
	use := &mandatefile.ExitUse{Early: options.early, FirstIndex: options.firstIndex, All: all, Extends: options.files.extends}
	var unresolved error
	switch {
	case options.files.list != "":
		use.File, unresolved = filepath.Abs(options.files.list)
	case options.files.folder != "":
		use.Folder, unresolved = filepath.Abs(options.files.folder)
	}
	unsigned.File.Exits = use
	return cmp.Or(unresolved, err)
}

// takeFromDraft fills in what the flags of `pool apply` leave open.
func (options *exitOptions) takeFromDraft(cmd *cobra.Command, use *mandatefile.ExitUse) error {
	flags := cmd.Flags()
	isTold := options.send || flags.Changed("save") || flags.Changed("save-each")
	switch {
	case use == nil && !isTold:
		return cli.Usage.Errorf("this draft does not say whether its exits are to be sent or saved: give --send, --save or --save-each")
	case use == nil || options.send:
		return nil
	case use.All && flags.Changed("first-index"):
		return cli.Usage.Errorf("--first-index needs a draft that names the keys in the order of their deposits, and this one is for --all")
	}
	if !isTold {
		options.files = exitFiles{list: use.File, folder: use.Folder}
	}
	options.files.extends = use.Extends && isSameFile(options.files.list, use.File)
	if !flags.Changed("first-index") {
		options.early, options.firstIndex = use.Early, use.FirstIndex
	}
	return nil
}

func isSameFile(a, b string) bool {
	first, _ := os.Stat(a) // a missing file is the same as no other
	second, _ := os.Stat(b)
	return os.SameFile(first, second)
}

func (o *poolOptions) applyExits(cmd *cobra.Command, file *mandatefile.File, options *exitOptions) error {
	var keys []tbls.PublicKey
	for _, m := range file.Mandates {
		for _, named := range m.Exit.Validators {
			keys = append(keys, named.Key.BLS)
		}
	}
	if err := options.takeFromDraft(cmd, file.Exits); err != nil {
		return err
	}
	if err := options.check(cmd, keys); err != nil {
		return err
	}
	options.all = file.Exits != nil && file.Exits.All
	o.mayBeBehind = !options.all
	return o.withPool(cmd, func(ctx context.Context, p openPool) error {
		return p.exit(ctx, keys, options, file.Mandates)
	})
}
