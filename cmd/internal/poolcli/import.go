package poolcli

import (
	"context"
	"errors"
	"slices"

	"github.com/spf13/cobra"

	"github.com/splitkey/splitkey/cmd/internal/cli"
	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/pool/coordinator"
	"github.com/splitkey/splitkey/internal/pool/customers"
	"github.com/splitkey/splitkey/internal/pool/planner"
	"github.com/splitkey/splitkey/internal/pool/report"
	"github.com/splitkey/splitkey/internal/pool/watch"
)

func importCommand(o *poolOptions) *cobra.Command {
	cmd := &cobra.Command{
		Use:   "import KEYSTORE.json|FOLDER...",
		Short: "Split existing EIP-2335 keys on this machine, and hand the shares to operators",
		Long: `Stop the client that runs these keys, for good, and export its slashing protection history first.
A key that runs in two places gets slashed. Before they sign, the operators run a doppelganger check: they refuse a key
that they see live on the chain. The check is a last defence, not a sure one.
It waits while the chain does not finalise, and the key cannot be reshared until it has passed.
If the operators have refused the key, stop the other client and import the key again.
An import that fails or is interrupted may still sign: finish it, or use ` + "`splitkey pool stop`" + `, before any other
client runs the key.
The command first claims each new key on the chain, and deals once that is final. So no other pool can import the key
until ` + "`splitkey pool stop`" + ` has released it here, and no flag overrides that.
` + aboutKeystoreFolders,
		Example: "  splitkey pool import validator_keys/keystore-*.json --history history.json\n" +
			"  splitkey pool import validators --keystore-password-file secrets --history history.json",
		Args: cli.WithUsage(cobra.MinimumNArgs(1)),
	}
	var options planner.ValidatorOptions
	passwords := keystorePasswordFlag(cmd)
	history := cmd.Flags().StringArray("history", nil,
		"a `FILE` with what the keys have signed, in the format of EIP-3076; repeat it for each client that ran them")
	// Imports keys that have no EIP-3076 file. Off, since nothing then keeps them from conflicting with an earlier
	// signature that is ahead of the chain. Turn it on only if they never signed, or the file is lost. Its gain was not
	// measured, and it has no journal entry.
	noHistory := cmd.Flags().Bool("no-history", false, "the keys have never signed, or their history is lost")
	first := cmd.Flags().Uint64("first-epoch", 0,
		"the first epoch in which they may sign (default: as soon as the doppelganger check has passed)")
	size := cmd.Flags().Int("size", 4, "the size of their committees: 4, 7, 10 or 13")
	cli.Check(cmd, "size", func() error { return checkSizes(*size) })
	// Scripts for v0.3.1 may give it with keys that need no override: journal/decisions/no-override.md.
	risked := cmd.Flags().String("risk-slashing", "", "a `FILE` that v0.3.1 reads")
	cmd.Flags().Lookup("risk-slashing").Hidden = true
	validatorOptionFlags(cmd, &options)
	names := committeeFlag(cmd)
	cmd.MarkFlagsOneRequired("history", "no-history")
	cmd.MarkFlagsMutuallyExclusive("history", "no-history")
	o.resharingFlags(cmd)
	cmd.RunE = func(cmd *cobra.Command, paths []string) error {
		if len(*history) == 0 && !*noHistory || slices.Contains(*history, "") {
			return cli.Usage.Errorf("name the keys' history with --history")
		}
		if *risked != "" {
			cmd.PrintErrln("--risk-slashing overrides nothing any more: a key is imported only if no other committee can sign with it.")
		}
		return o.withOperators(cmd, *names, func(ctx context.Context, p openPool, members []cluster.OperatorID) error {
			options.Committee = members
			keys, keystores, err := p.decrypt(ctx, paths, *passwords, *history)
			if err != nil {
				return err
			}
			if err := p.Folder().CheckKeystores(keystores, publicKeysOf(keys)); err != nil {
				return err
			}
			cmd.PrintErrln("If this command is interrupted, finish it or use `splitkey pool stop` before any other client runs these keys.")
			outcome, err := p.Import(ctx, keys, *size, duty.Epoch(*first), options)
			defer p.returnImported(keys, outcome, options)
			return p.report(outcome, err, func(validators string) {
				sayImported(cmd, validators, outcome)
				p.sayMembers(keys)
				cli.Say(cmd, "%s", aboutKeystores)
				blocked, err := p.BlockedMembers(ctx, keys)
				if err != nil {
					cli.Say(cmd, "The members could not be asked whether they can run the doppelganger check: %v", err)
				} else if len(blocked) > 0 {
					cli.Say(cmd, "WARNING: These members cannot run the doppelganger check: %s. %s",
						p.names().list(blocked), watch.AboutBlockedChecks)
				}
			}, "")
		})
	}
	cli.Returns[importResult](cmd)
	return cmd
}

// checkKeptImports follows a discard. An owner who takes an import for undone goes back to the old client, so it tells of
// every import that stays, and fails for one that was interrupted after its switch.
func (p openPool) checkKeptImports() error {
	const advice = "take a key back with `splitkey pool stop`, which says when another client may start"
	kept, unfinished, err := p.KeptImports()
	if len(unfinished) > 0 {
		named := unfinished[:min(len(unfinished), mostListed)]
		return errors.Join(err, cli.Incomplete.Errorf("DO NOT RUN THESE KEYS ELSEWHERE: the import of %s cannot be given up, "+
			"since operators have the shares and will sign. Finish it with `splitkey pool resume`, or %s. Among them are %v",
			cli.Counted(len(unfinished), "validator"), advice, named))
	}
	if len(kept) > 0 {
		cli.Say(p.cmd, "WARNING: The pool keeps %s, and signs for each. Only %s.", cli.Counted(len(kept), "imported key"), advice)
	}
	return err
}

func sayImported(cmd *cobra.Command, validators string, outcome *report.Outcome) {
	if outcome.Unchanged == outcome.Done {
		cli.Say(cmd, "Imported %s, to sign from epoch %d at the earliest; see `splitkey pool status`.",
			validators, outcome.Epoch)
		if outcome.Unchanged > 0 {
			cli.Say(cmd, "A check that is still open ends only after that epoch has begun, so the first vote may come in the next.")
		}
		return
	}
	cli.Say(cmd, "Imported %s, to sign from epoch %d at the earliest, unless the doppelganger check finds the key "+
		"live elsewhere; see `splitkey pool status`.", validators, outcome.Epoch)
	cli.Say(cmd, "The check ends only after that epoch has begun, so the first vote may come in the next. "+
		"It takes longer if members restart, and begins only once the validator is active.")
}

// sayMembers shows who got the shares. Another copy of the pool may have chosen them.
func (p openPool) sayMembers(keys []coordinator.WholeKey) {
	if len(keys) > mostListed {
		cli.Say(p.cmd, "Check who has the shares: `splitkey pool status --load` names the operators, "+
			"and `--json` each key's members.")
		return
	}
	names := p.names()
	for _, key := range publicKeysOf(keys) {
		if members := p.State().Validator(manifest.ImportID(key)).Members(); len(members) > 0 {
			cli.Say(p.cmd, "%v\n  its shares are with %s", key, names.list(members))
		}
	}
}

// notApplied returns the flags that a key does not follow. A further import changes neither its policy nor its customer.
func (p openPool) notApplied(key tbls.PublicKey, asked planner.ValidatorOptions, book customers.Book) (flags []string) {
	id := manifest.ImportID(key)
	if p.State().Validator(id).Newest() == nil {
		return nil
	}
	changes := p.State().PolicyChanges(id)
	if last := changes[len(changes)-1].Policy; last.With(asked.OwnPolicy) != last {
		flags = append(flags, unappliedPolicy)
	}
	if asked.Customer != "" && book.Latest(id) != customers.Canonical(asked.Customer) {
		flags = append(flags, unappliedCustomer)
	}
	return flags
}

const unappliedPolicy, unappliedCustomer = "policy", "customer"

func publicKeysOf(keys []coordinator.WholeKey) (public []tbls.PublicKey) {
	for _, key := range keys {
		public = append(public, key.Secret.PublicKey())
	}
	return public
}

type importResult struct {
	outcomeResult
	Validators []importedKey `json:"validators"`
}

type importedKey struct {
	Key     tbls.PublicKey               `json:"pubkey"`
	Members cli.List[cluster.OperatorID] `json:"members"` // none unless it is dealt
	// NotApplied has "policy" or "customer", if the pool had the key already, with others than the flags name.
	NotApplied []string `json:"not_applied,omitempty"`
}

func (p openPool) returnImported(keys []coordinator.WholeKey, outcome *report.Outcome, asked planner.ValidatorOptions) {
	if outcome == nil {
		return
	}
	result := importResult{outcomeResult: resultOf(outcome)}
	book, _ := p.Customers() // with no book, no customer matches
	differing := map[string]int{}
	for _, key := range publicKeysOf(keys) {
		imported := importedKey{key, p.State().Validator(manifest.ImportID(key)).Members(), p.notApplied(key, asked, book)}
		for _, flags := range imported.NotApplied {
			differing[flags]++
		}
		result.Validators = append(result.Validators, imported)
	}
	if count := differing[unappliedPolicy]; count > 0 {
		cli.Say(p.cmd, "WARNING: --fee-recipient and --graffiti were NOT APPLIED to %s that the pool had already. "+
			"Set them with `splitkey pool policy 0xKEY...`.", cli.Counted(count, "validator"))
	}
	if count := differing[unappliedCustomer]; count > 0 {
		cli.Say(p.cmd, "WARNING: --customer was NOT APPLIED to %s that the pool had already. "+
			"Correct the customer with `splitkey pool settings apply FILE --customers-from 0`.", cli.Counted(count, "validator"))
	}
	cli.Return(p.cmd, result)
}
