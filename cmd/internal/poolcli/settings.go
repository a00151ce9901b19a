package poolcli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/splitkey/splitkey/cmd/internal/cli"
	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/pool/coordinator"
	"github.com/splitkey/splitkey/internal/pool/folder"
	"github.com/splitkey/splitkey/internal/pool/settings"
)

const aboutSettings = `The columns are pubkey, customer, fee_recipient, graffiti, builders and gas_limit.
An empty cell follows the pool. Under builders, write yes, no, or the URLs of the builders to ask from Gloas on.
A leading apostrophe is no part of a text: it keeps a spreadsheet from taking the text for a formula or a number.`

func settingsCommand(o *poolOptions) *cobra.Command {
	return cli.Group("settings", "List each validator's customer, fee recipient, graffiti, builders and gas limit, or apply a file of them",
		listSettingsCommand(o), applySettingsCommand(o))
}

type settingsResult struct {
	Validators cli.List[validatorSettings] `json:"validators"`
}

// validatorSettings has "" or 0 for what follows the pool.
type validatorSettings struct {
	Key          tbls.PublicKey `json:"pubkey"`
	Customer     string         `json:"customer"`
	FeeRecipient string         `json:"fee_recipient"`
	Graffiti     string         `json:"graffiti"`
	Builders     string         `json:"builders"`
	GasLimit     uint64         `json:"gas_limit"`
	HasLeft      bool           `json:"has_left"`
}

func listSettingsCommand(o *poolOptions) *cobra.Command {
	cmd := &cobra.Command{
		Use:   "list",
		Short: "Print each validator's own settings as CSV; it needs no key",
		Long: `A setting that is scheduled is listed as if it had begun. "pool policy 0xKEY" shows the schedule.
` + aboutSettings,
		Example: "  splitkey pool settings list > validators.csv",
		Args:    cobra.NoArgs,
	}
	cli.Returns[settingsResult](cmd)
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		o.readOnly = true
		return o.withPool(cmd, func(ctx context.Context, p openPool) error {
			rows, err := p.Settings(ctx)
			if err := cmp.Or(err, p.CheckCurrent()); err != nil { // an old listing would undo later changes
				return err
			}
			var result settingsResult
			for _, r := range rows {
				result.Validators = append(result.Validators, validatorSettings{
					r.Key, r.Customer, r.Text(settings.FeeRecipient), r.Own.Graffiti, r.Text(settings.Builders), r.Own.GasLimit, r.HasLeft,
				})
			}
			if cli.Return(cmd, result); cli.AsJSON(cmd) {
				return nil
			}
			return settings.Write(cmd.OutOrStdout(), rows)
		})
	}
	return cmd
}

type differenceResult struct {
	Rows     int                        `json:"rows"`
	Changes  cli.List[settings.Change]  `json:"changes"`
	Problems cli.List[settings.Problem] `json:"problems"`
	Ignored  cli.List[string]           `json:"ignored_columns"`
	Applied  bool                       `json:"applied"` // the pool is now as the file says
	Epoch    duty.Epoch                 `json:"from_epoch,omitempty"`
	// CustomersSaved is also set if the policies still wait for the guardian or a wallet.
	CustomersSaved bool `json:"customers_saved"`
}

func applySettingsCommand(o *poolOptions) *cobra.Command {
	cmd := &cobra.Command{
		Use:   "apply FILE.csv",
		Short: "Show how a file of settings differs from the pool, and then apply only that",
		Long: `The file is CSV, as "pool settings list" prints it. A validator or a column that it lacks stays as it is.
If any row is bad, nothing is applied. A change of customers takes no guardian and no gas. Every other change takes both.
Of a validator that has left the pool, only the customer is applied.
Each 256 validators take one transaction. A failure saves no customer, but a wait for the guardian or a wallet does.
--customers-from dates only the customers that the file changes. A fee recipient that would begin before a buyer of an
earlier file needs that flag too, and that can bring the buyer forward.
A shared store has a copy of the customers, whose later changes count over a restored customers.cbor.
Without one, a restored file undoes later sales, and the next command keeps those in customers.cbor.undone.
` + aboutSettings,
		Example: "  splitkey pool settings apply validators.csv --dry-run\n" +
			"  splitkey pool settings apply validators.csv --guardian /media/usb/guardian.vault",
		Args: cli.WithUsage(cobra.ExactArgs(1)),
	}
	// Lets a reviewer, or a check in git, see the difference with no key. Off, since it then applies nothing. Its gain was
	// not measured: journal/decisions/automation.md.
	dryRun := cmd.Flags().Bool("dry-run", false, "show the difference, and change nothing; this needs no key")
	// Lets a script run this. Off, since an old file undoes later changes. Turn it on if the file is the only place where
	// settings are changed. Its gain was not measured: journal/decisions/automation.md.
	yes := cmd.Flags().Bool("yes", false, "do not ask before applying")
	var from coordinator.SettingsEpochs
	cmd.Flags().Uint64Var((*uint64)(&from.Policies), "from-epoch", 0,
		"the first epoch of all but the customers (default: as for pool policy, and later for many changes)")
	customersFrom := cmd.Flags().Uint64("customers-from", 0, "the first `EPOCH` that counts for each changed customer; "+
		"0 corrects a mistake (default: the next, but 0 for a validator's first customer)")
	o.mandateFlags(cmd)
	cli.Returns[differenceResult](cmd)
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		if cmd.Flags().Changed("customers-from") {
			from.Customers = (*duty.Epoch)(customersFrom)
		}
		o.readOnly = *dryRun
		return o.withPool(cmd, func(ctx context.Context, p openPool) error {
			result, err := p.compareSettings(ctx, args[0], from)
			if err != nil || *dryRun {
				return err
			}
			if len(result.Changes) > 0 && !*yes {
				if err := cli.Confirm(cmd, "apply "+cli.Counted(len(result.Changes), "change"), "yes"); err != nil {
					return err
				}
			}
			return p.applySettings(ctx, result, from)
		})
	}
	return cmd
}

// compareSettings prints how a file differs from the pool, and makes that the command's result.
func (p openPool) compareSettings(ctx context.Context, path string, from coordinator.SettingsEpochs) (*differenceResult, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, cli.BadInput.Wrap(err)
	}
	defer func() { _ = file.Close() }()
	rows, err := p.Settings(ctx)
	if errors.Is(err, folder.ErrForeignCustomers) {
		p.cmd.PrintErrln("WARNING: the present hot key has not signed the store's customers, so the file's replace them.")
	} else if err != nil {
		return nil, err
	}
	if from.Policies != 0 {
		settings.Since(rows, p.State(), from.Policies)
	}
	d, err := settings.Compare(file, rows)
	if err != nil {
		return nil, cli.BadInput.Errorf("%s: %w", path, err)
	}
	result := &differenceResult{Rows: d.Rows, Changes: d.Changes, Problems: d.Problems, Ignored: d.Ignored}
	cli.Return(p.cmd, result)
	if len(d.Ignored) > 0 {
		p.cmd.PrintErrf("These columns are no settings, and are ignored: %.40q.\n", d.Ignored)
	}
	if len(d.Problems) > 0 {
		return nil, cli.BadInput.Errorf("%s has %s, so nothing was changed:\n%s",
			path, cli.Counted(len(d.Problems), "problem"), listProblems(d.Problems))
	}
	p.printChanges(d)
	if from.Customers != nil {
		err = p.checkCustomersFrom(d, *from.Customers)
	}
	return result, err
}

func ofCustomer(c settings.Change) bool { return c.Column == settings.Customer }

// checkCustomersFrom fails if the file's customers would not come to count from an epoch.
func (p openPool) checkCustomersFrom(d settings.Difference, epoch duty.Epoch) error {
	if err := p.CheckIsEpoch(epoch); err != nil {
		return cli.Usage.Errorf("--customers-from: %w", err)
	}
	if slices.ContainsFunc(d.Changes, ofCustomer) {
		return nil
	}
	book, _ := p.Customers()              // the comparison has dealt with its error
	redated := map[manifest.Digest]bool{} // a new fee recipient brings a coming buyer forward
	for _, change := range d.Changes {
		if id := change.ValidatorID; change.Column == settings.FeeRecipient {
			redated[id] = book.At(id, p.State().EpochAt(time.Now())) != book.Latest(id)
		}
	}
	others := slices.DeleteFunc(slices.Clone(d.Listed), func(id manifest.Digest) bool { return redated[id] })
	if err := book.CheckNotBackdated(others, epoch); err != nil {
		return cli.Conflict.Wrap(err)
	}
	return nil
}

func listProblems(problems []settings.Problem) string {
	var lines []string
	for _, problem := range problems[:min(len(problems), mostListed)] {
		lines = append(lines, "  "+cli.Printable(problem.String()))
	}
	if more := len(problems) - mostListed; more > 0 {
		lines = append(lines, fmt.Sprintf("  and %d more; --json lists all.", more))
	}
	return strings.Join(lines, "\n")
}

// printChanges leaves no value out, since one odd fee recipient among thousands is what a person must see.
func (p openPool) printChanges(d settings.Difference) {
	alike := map[string][]settings.Change{}
	var kinds []string
	for _, c := range d.Changes {
		kind := fmt.Sprintf("%s\t%q\t%q", c.Column, c.From, c.To)
		if alike[kind] == nil {
			kinds = append(kinds, kind)
		}
		alike[kind] = append(alike[kind], c)
	}
	rows := []string{"LINE\tVALIDATOR\tCOLUMN\tFROM\tTO"}
	for _, kind := range kinds {
		first, more := alike[kind][0], ""
		if others := len(alike[kind]) - 1; others > 0 {
			more = fmt.Sprintf(" and %d more", others)
		}
		rows = append(rows, fmt.Sprintf("%d\t%.14s%s\t%s", first.Line, first.Key.String(), more, kind))
	}
	if len(d.Changes) > 0 {
		cli.Table(p.cmd, rows)
	}
	cli.Say(p.cmd, "The file lists %s, with %s.", cli.Counted(d.Rows, "validator"), cli.Counted(len(d.Changes), "change"))
}

func (p openPool) applySettings(ctx context.Context, result *differenceResult, from coordinator.SettingsEpochs) error {
	first, err := p.ApplySettings(ctx, result.Changes, from)
	if (err == nil || coordinator.IsHandedOn(err)) && slices.ContainsFunc(result.Changes, ofCustomer) {
		result.CustomersSaved = true
		cli.Say(p.cmd, "The customers are saved. Back up %s.", p.Folder().Path(folder.CustomersFile))
	}
	if err != nil {
		return err
	}
	if result.Applied, result.Epoch = true, p.surelyFrom(ctx, first); first != 0 {
		cli.Say(p.cmd, "The new policies hold from epoch %d.", result.Epoch)
	}
	return nil
}
