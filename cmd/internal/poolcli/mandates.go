package poolcli

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"reflect"
	"slices"

	"github.com/spf13/cobra"

	"github.com/splitkey/splitkey/cmd/internal/cli"
	"github.com/splitkey/splitkey/internal/base/disk"
	"github.com/splitkey/splitkey/internal/base/vault"
	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/keys/mandate"
	"github.com/splitkey/splitkey/internal/keys/mandatefile"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/pool/coordinator"
	"github.com/splitkey/splitkey/internal/pool/folder"
)

func (o *poolOptions) guardianFlags(cmd *cobra.Command) {
	cmd.Flags().StringArrayVar(&o.guardians, "guardian", nil,
		"the `FILE` with a guardian key, which is kept apart from the pool's folder; repeat it for several")
	cmd.Flags().StringArrayVar(&o.guardianPasswordFiles, "guardian-password-file", nil,
		"a private `FILE` with its password; repeat it for each key (default: ask)")
}

// mandateFlags are for a command that may send a mandate to the log.
func (o *poolOptions) mandateFlags(cmd *cobra.Command) {
	o.draftFlags(cmd)
	o.paymentFlags(cmd)
}

// draftFlags are for a command that may need a mandate.
func (o *poolOptions) draftFlags(cmd *cobra.Command) {
	o.guardianFlags(cmd)
	cmd.Flags().StringVar(&o.draftFile, "draft", "",
		"the new `FILE` for the mandate, if too few guardian keys are at hand (default: in the folder's mandates/)")
}

// eachGuardianFile calls use with each file that --guardian names, and its password.
func (o *poolOptions) eachGuardianFile(read cli.PasswordReader, use func(string, vault.Password) error) error {
	if len(o.guardianPasswordFiles) > 0 && len(o.guardianPasswordFiles) != len(o.guardians) {
		return cli.Usage.Errorf("give one --guardian-password-file for each --guardian, in the same order")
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
		digest := unsigned.File.Mandates[len(unsigned.File.Mandates)-1].Digest()
		path = filepath.Join(o.path("mandates"), fmt.Sprintf("%x.json", digest[:6]))
	}
	if _, statErr := os.Stat(path); statErr == nil {
		// It may hold signatures that took days to gather.
		code, advice := cli.Conflict, "go on with that file, or name another with --draft"
		earlier, unread := mandatefile.Load(path)
		switch {
		case unread != nil || !reflect.DeepEqual(earlier.Exits, unsigned.File.Exits):
			advice = "it is for something else, so name another with --draft"
		case slices.EqualFunc(earlier.Mandates, unsigned.File.Mandates, func(a, b mandate.Mandate) bool { return a.Digest() == b.Digest() }):
			code = cli.Unsigned
		}
		return code.WrapFile(fmt.Errorf("%w. %s exists already, and was left as it is: %s", err, path, advice), path)
	}
	if saveErr := manifest.Save(path, unsigned.File); saveErr != nil {
		return errors.Join(err, saveErr)
	}
	return cli.Unsigned.WrapFile(fmt.Errorf("%w. Run this again with --guardian, or:\n"+
		"  1. on each guardian's machine:  splitkey pool sign %s --guardian FILE\n"+
		"  2. here, with the signed file:  splitkey pool apply %[2]s", err, path), path)
}

type signResult struct {
	File       string `json:"file"`
	Mandates   int    `json:"mandates"`
	Signatures int    `json:"signatures"` // on each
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
		file, err := mandatefile.Load(args[0])
		if err != nil {
			return err
		}
		log, err := file.StateBefore()
		if err != nil {
			return fmt.Errorf("nothing was signed, since the pool's log in %s is damaged or forged: %w", args[0], err)
		}
		if unproved := describeMandates(cmd, file.Mandates, log); unproved > 0 {
			return errors.New("nothing was signed, since a thief's draft can look like this one: " +
				"ask for a new draft")
		}
		for _, path := range o.guardians {
			if err := checkGuardianExists(path); err != nil {
				return err
			}
		}
		sayExitsLimit(cmd, file.Mandates)
		if !*yes {
			if err := cli.Confirm(cmd, "sign "+cli.Counted(len(file.Mandates), "mandate"), "yes"); err != nil {
				return err
			}
		}
		err = o.eachGuardianFile(vault.ReadPassword, func(path string, password vault.Password) error {
			key, err := folder.LoadGuardianKey(path, password)
			if err != nil {
				return err
			}
			return file.Sign(key)
		})
		if err != nil {
			return err
		}
		if err := manifest.Save(args[0], file); err != nil {
			return err
		}
		cli.Return(cmd, signResult{args[0], len(file.Mandates), len(file.Mandates[0].Signatures)})
		cli.Say(cmd, "%s now has %s.", args[0], cli.Counted(len(file.Mandates[0].Signatures), "signature"))
		return nil
	}
	cli.Returns[signResult](cmd)
	return cmd
}

func applyCommand(o *poolOptions) *cobra.Command {
	cmd := &cobra.Command{
		Use:   "apply MANDATES.json",
		Short: "Put signed mandates in force, and carry them out",
		Long: `Send mandates that "pool sign" has signed to the pool's log, and carry out what they order.
An open stop is left for "pool stop".
Exits are sent or saved as "pool exit" was told when it drafted them, unless a flag here says otherwise.
This signs nothing in the file, even with --guardian: only "pool sign" shows what a file orders.
A file can be applied any number of times: each mandate is carried out once.
A file is stale once another mandate has entered the log since its draft. Then run the first command again.
A command that drafts new seats first confirms the operators and withdrawal addresses that have waited out the delay.`,
		Args: cli.WithUsage(cobra.ExactArgs(1)),
	}
	exits := exitFlags(cmd)
	// Sends the exits of a draft that does not say so. Off, since an exit cannot be undone. Turn it on for a draft of
	// v0.3.0 whose exits you mean to send. It gains no speed: journal/bugs/L650.md.
	cmd.Flags().BoolVar(&exits.send, "send", false, "send the exits, although their draft was made to save them, or by v0.3.0")
	cmd.MarkFlagsMutuallyExclusive("send", "save")
	cmd.MarkFlagsMutuallyExclusive("send", "save-each")
	o.resharingFlags(cmd)
	stops, passwords := finishStopFlags(cmd)
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		file, err := mandatefile.Load(args[0])
		if err != nil {
			return err
		}
		if file.Mandates[0].Ceremony != nil {
			return o.applyCeremonies(cmd, file.Mandates)
		}
		if file.Mandates[0].Exit != nil {
			return o.applyExits(cmd, file, exits)
		}
		if file.Mandates[0].OpenLane != nil || file.DeadEnd != nil {
			return o.applyOpening(cmd, file, *stops, *passwords)
		}
		return o.withOperators(cmd, nil, func(ctx context.Context, p openPool, _ []cluster.OperatorID) error {
			return p.apply(ctx, file)
		})
	}
	cli.Returns[exitsResult](cmd)
	return cmd
}

func (p openPool) apply(ctx context.Context, file *mandatefile.File) error {
	mandates := file.Mandates
	if len(mandates[0].TopUp) > 0 {
		deposits, outcome, err := p.ApplyTopUps(ctx, file)
		if err == nil && outcome == nil {
			cli.Return(p.cmd, outcomeResult{})
			cli.Say(p.cmd, "The log has the top-up. To get the deposits, run `splitkey pool top-up` again. It needs no guardian now.")
		}
		return p.reportTopUps(deposits, outcome, err)
	}
	if err := p.Apply(ctx, file); err != nil {
		return err
	}
	cli.Return(p.cmd, outcomeResult{})
	cli.Say(p.cmd, "The log has %s.", cli.Counted(len(mandates), "mandate"))
	if len(mandates[0].Revoke) > 0 {
		for _, key := range p.KeysStillDelegated() {
			p.cmd.PrintErrf("The key %v still has its delegation.\n", key)
		}
	}
	if mandates[0].Policy != nil {
		if err := p.sayOwedPolicies(); err != nil {
			return err
		}
	}
	if slices.ContainsFunc(mandates, func(m mandate.Mandate) bool { return m.Import != nil }) {
		cli.Say(p.cmd, "To deal the imported keys, run `splitkey pool import` again. It needs no guardian now.")
	}
	if len(mandates[0].Stop) > 0 {
		cli.Say(p.cmd, "To stop the validators and export their history, run `splitkey pool stop` again. "+
			"It needs no guardian now.")
		return nil
	}
	if mandates[0].Vouch != nil {
		sayVouched(p.cmd, p.State().Vouched)
	}
	if !coordinator.OpensMoves(mandates) && mandates[0].OpenLane == nil {
		p.sayWaiting(p.Waiting())
		return nil
	}
	return p.reportResumed(p.ResumeOrdered(ctx, mandates...))
}
