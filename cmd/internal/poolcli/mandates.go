package poolcli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"

	"github.com/spf13/cobra"

	"github.com/splitkey/splitkey/cmd/internal/cli"
	"github.com/splitkey/splitkey/internal/base/disk"
	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/base/vault"
	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/keys/poollog"
	"github.com/splitkey/splitkey/internal/pool/coordinator"
)

func (o *poolOptions) guardianFlags(cmd *cobra.Command) {
	cmd.Flags().StringArrayVar(&o.guardians, "guardian", nil,
		"the `FILE` with a guardian key, which is kept apart from the pool's folder; repeat it for several")
	cmd.Flags().StringArrayVar(&o.guardianPasswordFiles, "guardian-password-file", nil,
		"a private `FILE` with its password; repeat it for each key (default: ask)")
}

// mandateFlags are for a command that may need a mandate.
func (o *poolOptions) mandateFlags(cmd *cobra.Command) {
	o.guardianFlags(cmd)
	cmd.Flags().StringVar(&o.draftFile, "draft", "",
		"the new `FILE` for the mandate, if too few guardian keys are at hand (default: in the folder's mandates/)")
}

// eachGuardianFile calls use with each file that --guardian names, and its password.
func (o *poolOptions) eachGuardianFile(read cli.PasswordReader, use func(string, vault.Password) error) error {
	if len(o.guardianPasswordFiles) > 0 && len(o.guardianPasswordFiles) != len(o.guardians) {
		return errors.New("give one --guardian-password-file for each --guardian, in the same order")
	}
	for i, path := range o.guardians {
		var passwordFile string
		if len(o.guardianPasswordFiles) > 0 {
			passwordFile = o.guardianPasswordFiles[i]
		}
		password, err := o.passwords.Ask(read, passwordFile, "password of "+path, "guardian-password-file")
		if err != nil {
			return err
		}
		if err := use(path, password); err != nil {
			return err
		}
	}
	return nil
}

// saveIfUnsigned writes the mandates of a command that lacked the guardian's quorum, and says how to go on.
// It returns any other error as it is.
func (o *poolOptions) saveIfUnsigned(err error) error {
	unsigned, isUnsigned := errors.AsType[*coordinator.UnsignedError](err)
	if !isUnsigned {
		return err
	}
	path := o.draftFile
	if path == "" {
		digest := unsigned.Mandates[len(unsigned.Mandates)-1].Digest()
		path = filepath.Join(o.path("mandates"), fmt.Sprintf("%x.json", digest[:6]))
	}
	if _, statErr := os.Stat(path); statErr == nil {
		// It may hold signatures that took days to gather.
		return fmt.Errorf("%w. %s exists already, and was left as it is: "+
			"go on with that file, or name another with --draft", err, path)
	}
	draft := poollog.MandateFile{
		Mandates: unsigned.Mandates, Log: unsigned.Log, Takeovers: unsigned.Takeovers, Risked: unsigned.Risked,
		Witnesses: unsigned.Witnesses,
	}
	if saveErr := manifest.Save(path, draft); saveErr != nil {
		return errors.Join(err, saveErr)
	}
	return fmt.Errorf("%w. Run this again with --guardian, or:\n"+
		"  1. on each guardian's machine:  splitkey pool sign %s --guardian FILE\n"+
		"  2. here, with the signed file:  splitkey pool apply %[2]s", err, path)
}

// saveIfUnheard writes the notices that have reached too few witnesses, and says how to go on.
// It returns any other error as it is.
func (o *poolOptions) saveIfUnheard(err error) error {
	unheard, isUnheard := errors.AsType[*coordinator.UnheardError](err)
	if !isUnheard {
		return err
	}
	digest := unheard.Notices[0].Digest()
	name := fmt.Sprintf("notice-%x.json", digest[:6])
	path := filepath.Join(o.path("mandates"), name)
	if saveErr := manifest.Save(path, poollog.MandateFile{Mandates: unheard.Notices}); saveErr != nil {
		return errors.Join(err, saveErr)
	}
	return fmt.Errorf("%w\nIf a flood keeps this folder out, see `splitkey pool pass --help`.\n"+
		"Send %s to any one operator, who runs:  splitkey hear %s\n"+
		"The file is signed, and holds no secret. That operator passes it on to those that it shares validators with, "+
		"and they to theirs. If in doubt, send it to each witness", err, path, name)
}

func signCommand(o *poolOptions) *cobra.Command {
	cmd := &cobra.Command{
		Use:   "sign MANDATES.json",
		Short: "Read a file of mandates, and sign it with a guardian key; it needs no network and no folder",
		Long: `Show what the mandates order, and add the signature of each guardian key to the file.
Whoever has the pool's folder can write such a file.
Compare the pool's id, and the operators' ids, with your own notes.
Every committee is listed. For a resharing, the file's copy of the pool's log proves how many of the members are new.
A resharing without that proof is refused.`,
		Args: cli.WithUsage(cobra.ExactArgs(1)),
	}
	o.guardianFlags(cmd)
	cli.RequireFlags(cmd, "guardian")
	// Lets a script run this. Off, since the guardian must read what it signs: a thief of the hot key can write the
	// draft. Turn it on only for a draft that you have read. Its gain was not measured:
	// journal/decisions/pool-commands.md.
	yes := cmd.Flags().Bool("yes", false, "do not ask before signing")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		if err := disk.CheckReplaceable(args[0]); err != nil {
			return err
		}
		file, err := loadMandates(args[0])
		if err != nil {
			return err
		}
		log, err := file.StateBefore()
		if err != nil {
			return fmt.Errorf("nothing was signed, since the pool's log in %s is damaged or forged: %w", args[0], err)
		}
		if unproved := describeMandates(cmd, file.Mandates, log); unproved > 0 {
			return errors.New("nothing was signed, since a thief's draft can look like this one: " +
				"ask for a new draft, made with this release")
		}
		for _, path := range o.guardians {
			if err := cmp.Or(checkGuardianExists(path), coordinator.CheckDraftFollowsTakeovers(path, file)); err != nil {
				return err
			}
		}
		sayExitsLimit(cmd, file.Mandates)
		sayRisked(cmd, file.Risked)
		if !*yes {
			if err := cli.Confirm(cmd, "sign "+cli.Counted(len(file.Mandates), "mandate"), "yes"); err != nil {
				return err
			}
		}
		err = o.eachGuardianFile(vault.ReadPassword, func(path string, password vault.Password) error {
			key, err := coordinator.LoadGuardianKey(path, password)
			if err == nil {
				err = coordinator.NoteTakeovers(path, file)
			}
			if err == nil {
				poollog.SignAll(file.Mandates, key)
			}
			return err
		})
		if err != nil {
			return err
		}
		if err := manifest.Save(args[0], file); err != nil {
			return err
		}
		cli.Say(cmd, "%s now has %s.", args[0], cli.Counted(file.Mandates[0].GuardianSignatures(), "signature"))
		return nil
	}
	return cmd
}

// loadMandates reads a file that holds mandates for one pool. They are all exits, or none is.
func loadMandates(path string) (*poollog.MandateFile, error) {
	file, err := poollog.LoadMandateFile(path)
	if err != nil {
		return nil, err
	}
	if len(file.Mandates) == 0 {
		return nil, fmt.Errorf("%s holds no mandate", path)
	}
	first := file.Mandates[0]
	for _, mandate := range file.Mandates {
		if mandate.Pool != first.Pool || (len(mandate.Exit) > 0) != (len(first.Exit) > 0) {
			return nil, fmt.Errorf("%s mixes two pools, or exits and other orders; no command writes such a file",
				path)
		}
	}
	return file, nil
}

func applyCommand(o *poolOptions) *cobra.Command {
	cmd := &cobra.Command{
		Use:   "apply MANDATES.json|--dropped",
		Short: "Put signed mandates in force, and carry them out",
		Long: `Hand mandates that "pool sign" has signed to the operators, and then do what "pool resume" does.
An open stop is left for "pool stop".
This signs nothing in the file, even with --guardian: only "pool sign" shows what a file orders.
A file can be applied any number of times: each mandate is carried out once.
A file is stale once another mandate has entered the log since its draft. Then run the first command again.
With --dropped, the guardian signs again the moves of the dropped sharings, and the dropped retirements, bars and labels.
Run that until it succeeds: a dropped admission waits for the delay again.`,
		Args: cli.WithUsage(cobra.MaximumNArgs(1)),
	}
	// Brings back validators that a takeover has stopped. Off, since a takeover may have been meant to drop those
	// entries. Turn it on when a command asks for it, after a takeover. Its gain was not measured:
	// journal/decisions/dropped-entries.md.
	dropped := cmd.Flags().Bool("dropped", false, "bring back the sharings, retirements, bars and labels that a takeover has dropped")
	exits := exitFlags(cmd)
	o.resharingFlags(cmd)
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		if *dropped == (len(args) > 0) {
			return errors.New("give either a file of mandates or --dropped")
		}
		if *dropped {
			return o.applyDropped(cmd)
		}
		file, err := loadMandates(args[0])
		if err != nil {
			return err
		}
		if len(file.Mandates[0].Exit) > 0 {
			return o.applyExits(cmd, file.Mandates, exits)
		}
		return o.withOperators(cmd, nil, func(ctx context.Context, p openPool, _ []cluster.OperatorID) error {
			return p.apply(ctx, file.Mandates)
		})
	}
	return cmd
}

func (o *poolOptions) applyDropped(cmd *cobra.Command) error {
	return o.withOperators(cmd, nil, func(ctx context.Context, p openPool, _ []cluster.OperatorID) error {
		if err := p.ReadLog(ctx); err != nil {
			return err
		}
		dropped, err := p.Dropped(ctx)
		if err != nil {
			return err
		}
		for _, entry := range dropped {
			cli.Say(cmd, "Entry %d was %s.", entry.Height, cli.Printable(entry.Summary()))
		}
		p.ConfirmDropped = func(orders []poollog.Order) error {
			var mandates []poollog.Mandate
			for _, order := range orders {
				mandates = append(mandates, poollog.Mandate{Pool: p.State().Pool, Order: order})
			}
			cli.Say(cmd, "To bring them back, the guardian may have to order all of this again. Check the members.")
			describeMandates(cmd, mandates, p.State())
			return cli.Confirm(cmd, "order this again, and append the dropped sharings", "yes")
		}
		height := p.State().Height
		err = p.AppendDropped(ctx)
		if err != nil && !errors.Is(err, coordinator.ErrStillDropped) {
			return err
		}
		if err == nil && len(dropped) == 0 && p.State().Height == height {
			cli.Say(cmd, "Neither this folder nor an operator that answers knows a dropped entry.")
			return nil
		}
		cli.Say(cmd, "Only sharings, watermarks, retirements, bars and labels come back. "+
			"`splitkey pool status` lists the other dropped mandates: order again those that you still want.")
		return errors.Join(err, p.reportResumed(p.ResumeExceptStops(ctx)))
	})
}

func (o *poolOptions) applyExits(cmd *cobra.Command, mandates []poollog.Mandate, options *exitOptions) error {
	var keys []tbls.PublicKey
	for _, mandate := range mandates {
		keys = append(keys, mandate.Exit...)
	}
	if err := options.check(cmd, keys); err != nil {
		return err
	}
	o.needsNoWitness = true
	return o.withPool(cmd, func(ctx context.Context, p openPool) error {
		sign := func(ctx context.Context, staying []tbls.PublicKey) ([]coordinator.Exit, *coordinator.Outcome, error) {
			return p.SignMandatedExits(ctx, staying, mandates)
		}
		return p.exit(ctx, keys, options, sign)
	})
}

func (p openPool) apply(ctx context.Context, mandates []poollog.Mandate) error {
	if err := p.Apply(ctx, mandates); err != nil {
		return err
	}
	cli.Say(p.cmd, "The operators have %s.", cli.Counted(len(mandates), "mandate"))
	if mandates[0].Policy != nil {
		if err := errors.Join(p.sayOwedPolicies(), p.CheckPolicyReachesAll(ctx)); err != nil {
			return err
		}
	}
	if slices.ContainsFunc(mandates, func(m poollog.Mandate) bool { return m.Import != nil }) {
		cli.Say(p.cmd, "To deal the imported keys, run `splitkey pool import` again. It needs no guardian now.")
	}
	if len(mandates[0].Stop) > 0 {
		cli.Say(p.cmd, "To stop the validators and export their history, run `splitkey pool stop` again. "+
			"It needs no guardian now.")
		return nil
	}
	if len(mandates[0].TopUp) > 0 {
		cli.Say(p.cmd, "To get the deposits, run `splitkey pool top-up` again. It needs no guardian now.")
	}
	if len(mandates[0].Cancel) > 0 {
		return nil // the folder need not have the hot key
	}
	return p.reportResumed(p.ResumeExceptStops(ctx))
}
