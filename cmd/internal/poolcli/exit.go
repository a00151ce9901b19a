package poolcli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/splitkey/splitkey/cmd/internal/cli"
	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/keys/mandate"
	"github.com/splitkey/splitkey/internal/pool/coordinator"
	"github.com/splitkey/splitkey/internal/pool/deposits"
	"github.com/splitkey/splitkey/internal/pool/report"
	"github.com/splitkey/splitkey/internal/pool/requests"
)

func exitCommand(o *poolOptions) *cobra.Command {
	cmd := &cobra.Command{
		Use:   "exit 0xKEY...|--all",
		Short: "Have the members sign voluntary exits, and send them or save them",
		Long: `End validators for good. The guardian mandates the exits, and a threshold of each committee signs them.
That takes no record and no gas. If our execution node fails, --all exits those that this folder knows, and then fails.
It fails too if a stop is unfinished, or a validator has come meanwhile. So does "pool apply" of its draft.
With no --guardian or --draft, a key from "pool delegate" orders them instead. That does take a record, and waits for finality.
It sends no exit of a validator on which other stake counts: a target for Izar, or one with a consolidation or top-up pending.
If that cannot be read, it sends none of a validator that compounds or has a leanXMSS key. --regardless overrules both.
The operators must keep running until the validators have exited.
A saved exit never expires, outlives any resharing, and can be sent by whoever has it.
A repeat signs only the exits that are neither on the chain nor saved.
An exit by --first-index is void if its validator gets another index, and can end no other validator.
The mandate lasts an hour, or seven days with an offline guardian.
In JSON, an exit's state is unknown if a beacon node may have taken it, and a key that the chain does not know is pending.`,
		Example: "  splitkey pool exit 0x8f3a...\n  splitkey pool exit --all --save exits.json\n" +
			"  splitkey pool exit --all --save-each messages\n" +
			"  splitkey pool exit 0x8f3a... 0xb1c4... --first-index 2100000 --save-each exits",
	}
	keys := validatorArgs(cmd)
	options := exitFlags(cmd)
	o.mandateFlags(cmd)
	cli.Returns[exitsResult](cmd)
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		if err := options.check(cmd, *keys); err != nil {
			return err
		}
		o.mayBeBehind = len(*keys) > 0
		return o.withPool(cmd, func(ctx context.Context, p openPool) error {
			options.all = len(*keys) == 0
			return options.noteInDraft(p.exit(ctx, *keys, options, nil), options.all)
		})
	}
	return cmd
}

// exitState says what a command has done about one validator's exit.
type exitState string

const (
	exitSent     exitState = "sent"     // the beacon node took it
	exitRefused  exitState = "refused"  // the beacon node did not, or `pool broadcast` has held it back
	exitUnknown  exitState = "unknown"  // an answer was lost, or only a fallback has said yes, so it may have
	exitSaved    exitState = "saved"    // by this command or an earlier one
	exitLeaving  exitState = "leaving"  // the validator needs no exit any more
	exitPending  exitState = "pending"  // the chain does not know the validator yet
	exitUnsigned exitState = "unsigned" // the command's error says why
)

// exitsResult has no signatures, since a script's output tends to end up in logs.
type exitsResult struct {
	Exits cli.List[exitEntry] `json:"exits"`
}

type exitEntry struct {
	PublicKey tbls.PublicKey       `json:"pubkey,omitzero"` // a file of exits does not name it
	Index     *duty.ValidatorIndex `json:"index,omitempty"`
	State     exitState            `json:"state"`
	File      string               `json:"file,omitempty"`
	Reason    string               `json:"reason,omitempty"`
}

func (r *exitsResult) add(exit deposits.Exit, entry exitEntry) {
	entry.PublicKey, entry.Index = exit.PublicKey, &exit.Message.Index
	r.Exits = append(r.Exits, entry)
}

// exitOptions say which exits are signed, and what becomes of them.
type exitOptions struct {
	files      exitFiles
	early      bool // the exits name firstIndex and those after it, and not the chain's indices
	firstIndex uint64
	yes        bool
	regardless bool
	all        bool // the command or its draft is for all of the pool's validators
	send       bool // `pool apply` sends the exits, whatever their draft says
}

func exitFlags(cmd *cobra.Command) *exitOptions {
	options := new(exitOptions)
	cmd.Flags().StringVar(&options.files.list, "save", "",
		"send no exit, and write them to this `FILE` for pool broadcast; it must be new, or have only some of the same exits")
	cmd.Flags().StringVar(&options.files.folder, "save-each", "",
		"send no exit, and write a file for each validator that lacks one in this `FOLDER`, as Lido's ejector reads them")
	cmd.MarkFlagsMutuallyExclusive("save", "save-each")
	cmd.Flags().Uint64Var(&options.firstIndex, "first-index", 0,
		"sign before the deposit, as StakeWise needs: the first key is to get this `INDEX`, and each later key the next")
	// Lets a script run this. Off, since an exit cannot be undone. Turn it on once somebody has checked the list of
	// validators. Its gain was not measured, and it has no journal entry.
	cmd.Flags().BoolVar(&options.yes, "yes", false, "do not ask before sending exits")
	regardlessFlag(cmd, &options.regardless)
	return options
}

// check asks before exits are sent. No keys stands for all validators.
func (options *exitOptions) check(cmd *cobra.Command, keys []tbls.PublicKey) error {
	options.early = options.early || cmd.Flags().Changed("first-index")
	saves := options.files.named()
	switch {
	case !saves && (cmd.Flags().Changed("save") || cmd.Flags().Changed("save-each")):
		return cli.Usage.Errorf("the path to save the exits to is empty, and none was sent")
	case options.early && (!saves || len(keys) == 0):
		return cli.Usage.Errorf("--first-index needs the keys in the order of their deposits, and --save or --save-each")
	case saves:
		return options.files.check()
	case options.yes:
		return nil
	case len(keys) == 0:
		return confirmExits(cmd, "ALL of the pool's validators")
	}
	return confirmExits(cmd, cli.Counted(len(keys), "validator"))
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

// exit has the exits of some validators signed, or of all if there are no keys. Nil mandates are drafted here.
func (p openPool) exit(ctx context.Context, keys []tbls.PublicKey, options *exitOptions, mandates []mandate.Mandate) error {
	result := new(exitsResult)
	defer cli.Return(p.cmd, result) // in the place of any that report returns
	err := p.exitListed(ctx, keys, options, mandates, result)
	_, drafted := errors.AsType[*coordinator.UnsignedError](err)
	if !options.all || err != nil && !drafted {
		return err
	}
	// This comes second, since the exits may be needed in a hurry.
	others := p.CheckNoOthersSign(ctx)
	if others == nil && !drafted {
		others = p.checkNoneIsLeftOut(ctx, options, result)
	}
	switch {
	case others == nil:
		return err
	case drafted:
		p.cmd.PrintErrf("WARNING: The draft may leave validators out: %s.\n", cli.Printable(others.Error()))
		return err
	}
	return fmt.Errorf("OTHER VALIDATORS MAY BE STILL ACTIVE, so let no operator shut down: %w", others)
}

// checkNoneIsLeftOut holds the result of an exit of all against the log as it is now. A validator may have been made since
// the list or the draft was, or a reorg may have dropped its stop.
func (p openPool) checkNoneIsLeftOut(ctx context.Context, options *exitOptions, result *exitsResult) error {
	keys, err := p.ExitableKeys(ctx)
	isListed := map[tbls.PublicKey]bool{}
	for _, entry := range result.Exits {
		isListed[entry.PublicKey] = true
	}
	if keys = slices.DeleteFunc(keys, func(key tbls.PublicKey) bool { return isListed[key] }); err != nil || len(keys) == 0 {
		return err
	}
	left, err := p.wantedExits(ctx, keys, options, result)
	if err == nil && options.files.named() {
		again := *options
		again.files.extends = true // it only asks what is saved
		left, err = p.dropSavedExits(ctx, left, &again, result)
	}
	if result.Exits = append(result.Exits, left...); err != nil || len(left) == 0 {
		return err
	}
	return fmt.Errorf("this leaves out %s, such as %v: run `splitkey pool exit --all` again", cli.Counted(len(left), "validator"), left[0].PublicKey)
}

func (p openPool) exitListed(ctx context.Context, keys []tbls.PublicKey, options *exitOptions, mandates []mandate.Mandate, result *exitsResult) error {
	wanted, err := p.wantedExits(ctx, keys, options, result)
	if err == nil && options.files.named() {
		wanted, err = p.dropSavedExits(ctx, wanted, options, result)
	} else if err == nil && len(wanted) > 0 && !options.regardless {
		err = p.With(coordinator.Options{WindsDown: options.all}).CheckExits(ctx, keys)
	}
	if needed, isNeeded := errors.AsType[*requests.HinderedError](err); isNeeded && (len(keys) == 0 || mandates != nil) {
		return p.exitAllBut(ctx, needed, wanted, options, mandates, result)
	} else if isNeeded {
		return fmt.Errorf("no exit was sent: %w", err)
	}
	if err != nil {
		return err
	}
	return p.exitWanted(ctx, keys, wanted, options, mandates, result)
}

// exitAllBut is for a list of validators that its owner cannot just type again, and may need ended in a hurry.
func (p openPool) exitAllBut(
	ctx context.Context, needed *requests.HinderedError, wanted []exitEntry, options *exitOptions, mandates []mandate.Mandate, result *exitsResult,
) error {
	var others []exitEntry
	isKept := map[tbls.PublicKey]bool{}
	for _, key := range needed.Keys {
		isKept[key] = true
	}
	for _, want := range wanted {
		if isKept[want.PublicKey] {
			result.Exits = append(result.Exits, want)
		} else {
			others = append(others, want)
		}
	}
	err := p.exitWanted(ctx, nil, others, options, mandates, result)
	if kept := len(wanted) - len(others); kept > 0 {
		err = errors.Join(err, fmt.Errorf("%s must STAY ACTIVE, so let no operator shut down: %w", cli.Counted(kept, "validator"), needed))
	}
	return err
}

// exitWanted signs the wanted exits, and saves or sends them.
func (p openPool) exitWanted(
	ctx context.Context, keys []tbls.PublicKey, wanted []exitEntry, options *exitOptions, mandates []mandate.Mandate, result *exitsResult,
) error {
	if len(wanted) == 0 {
		return nil
	}
	exits, outcome, err := p.signExits(ctx, keys, wanted, options, mandates)
	signed := map[tbls.PublicKey]deposits.Exit{}
	for _, exit := range exits {
		signed[exit.PublicKey] = exit
	}
	exits = nil
	for _, want := range wanted {
		if exit, has := signed[want.PublicKey]; has {
			exits = append(exits, exit)
		} else {
			result.Exits = append(result.Exits, want)
		}
	}
	if len(exits) > 0 && options.files.named() {
		err = errors.Join(err, p.saveExits(exits, options.files, result))
	} else if len(exits) > 0 {
		err = errors.Join(err, broadcast(ctx, p.cmd, p.node, exits, result))
	}
	return p.report(outcome, err, func(string) {}, "")
}

// wantedExits lists the validators that need an exit, as unsigned. It adds the others to the result.
func (p openPool) wantedExits(
	ctx context.Context, keys []tbls.PublicKey, options *exitOptions, result *exitsResult,
) (wanted []exitEntry, err error) {
	if len(keys) == 0 {
		if keys, err = p.ExitableKeys(ctx); err != nil {
			return nil, err
		}
	}
	onChain, err := p.OnChain(ctx, keys)
	if err != nil {
		return nil, err
	}
	seen, count := map[tbls.PublicKey]bool{}, map[exitState]int{}
	for i, key := range keys {
		entry := exitEntry{PublicKey: key, State: exitUnsigned}
		state, known := onChain[key]
		if known {
			entry.Index = &state.Index
		}
		switch {
		case seen[key] && options.early:
			return nil, cli.Usage.Errorf("%v is named twice, and can get only one index", key)
		case seen[key]:
			continue
		case options.early:
			entry.Index = new(duty.ValidatorIndex(options.firstIndex) + duty.ValidatorIndex(i))
		case state.Status.Leaving():
			entry.State = exitLeaving
		case !known && options.all && options.files.folder != "": // a growing pool always has some deposits in the queue
			entry.State = exitPending
		}
		seen[key] = true
		if count[entry.State]++; entry.State == exitUnsigned {
			wanted = append(wanted, entry)
		} else {
			result.Exits = append(result.Exits, entry)
		}
	}
	if count[exitLeaving] > 0 || len(keys) == 0 {
		cli.Say(p.cmd, "Passed over %s that the chain shows as leaving or gone.", cli.Counted(count[exitLeaving], "validator"))
	}
	if count[exitPending] > 0 {
		cli.Say(p.cmd, "Passed over %s that the chain does not know yet: run this again once it does.",
			cli.Counted(count[exitPending], "validator"))
	}
	return wanted, nil
}

// signExits signs the wanted exits. Early ones are signed for all keys, since a key's place gives its index.
func (p openPool) signExits(
	ctx context.Context, keys []tbls.PublicKey, wanted []exitEntry, options *exitOptions, mandates []mandate.Mandate,
) ([]deposits.Exit, *report.Outcome, error) {
	if options.early {
		return p.SignEarlyExits(ctx, keys, duty.ValidatorIndex(options.firstIndex), mandates)
	}
	keys = nil
	for _, want := range wanted {
		keys = append(keys, want.PublicKey)
	}
	if mandates == nil {
		return p.SignExits(ctx, keys)
	}
	return p.SignMandatedExits(ctx, keys, mandates)
}

func confirmExits(cmd *cobra.Command, which string) error {
	return cli.Confirm(cmd, "end "+which+", which cannot be undone", "exit for good")
}
