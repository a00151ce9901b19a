package poolcli

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/splitkey/splitkey/cmd/internal/cli"
	"github.com/splitkey/splitkey/internal/base/disk"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/pool/accounts"
	"github.com/splitkey/splitkey/internal/pool/customers"
	"github.com/splitkey/splitkey/internal/pool/input"
)

const accountsDir = "accounts"

type reportOptions struct {
	from, to, by, accounts        string
	payouts, poolFee, operatorFee string
	fees                          accounts.Fees
	owners                        accounts.Owners
}

// reported is the result of `pool report`.
type reported struct {
	*accounts.Report
	Payouts *accounts.Payouts `json:"payouts,omitempty"`
}

func reportCommand(o *poolOptions) *cobra.Command {
	cmd := &cobra.Command{
		Use:   "report",
		Short: "Print the duties and the income of a span as CSV or JSON, and write payouts, with no key",
		Long: `Adds up the epochs that "pool serve" has booked, and first books those that are missing.
Both ends of the span count. A date stands for the epochs that begin on that day, in UTC.
If some epochs cannot be booked, it prints the sums of the others, names the gaps, and fails.

An imported validator counts from the first epoch in which the pool may sign for it, unless it was found live elsewhere,
and a stopped one until its stop. If nothing shows when that took effect, it counts as stopped on time (unseen_stops).
An epoch is a gap if neither the folder nor the members show who held a validator, or whether its import was refused.
A key that turns up later as active has its epochs booked again. Without finality, an attestation's head is unknown.

A builder that gives the fee recipient the fees, and makes no payment, counts as local.
A payment through a contract counts if the builder has named that very amount: in its promise, in the ether or the
arguments of the block's last transaction, or by the loss of the contract that this calls.
A bid with no payload counts only if the chain paid it. If an epoch has equal withheld bids of which only some were paid,
that takes a node that serves builder_pending_payments. The JSON lists what was not proven under unpaid_blocks.

All figures are integers, and remainder_wei is what is left when each block's value is rounded down to gwei.
JSON gives amounts as strings. In CSV, an apostrophe marks a number of over 15 digits, and text that a spreadsheet would convert.
In the payouts, an operator's negative part counts as zero, and odd gwei go to the largest remainders, then the lowest ids.
A block that pays its validator's former fee recipient is charged to whoever had that.
The flags for accounts can be repeated, and hold for all validators. A file of payouts with other contents is not replaced.`,
		Args: cobra.NoArgs,
	}
	var r reportOptions
	flags := cmd.Flags()
	flags.StringVar(&r.from, "from", "", "the first `DATE` (2027-01-31) or epoch (default: the pool's first)")
	flags.StringVar(&r.to, "to", "", "the last `DATE` or epoch (default: the last whose income is final)")
	flags.StringVar(&r.by, "by", string(accounts.ByCustomer), "what has a `ROW`: operator, validator or customer")
	flags.StringVar(&r.accounts, "accounts", "", "the `FOLDER` of the accounts (default: "+accountsDir+" in the pool's folder)")
	flags.StringVar(&r.payouts, "payouts", "", "also write what each customer, each operator and the pool are due to this CSV `FILE`")
	flags.StringVar(&r.poolFee, "pool-fee", "", "for --payouts: the `PERCENT` of each customer's income that the pool keeps")
	flags.StringVar(&r.operatorFee, "operator-fee", "", "for --payouts: the `PERCENT` that the operators divide")
	pools := flags.StringArray("pools-account", nil, "for --payouts: an `ADDRESS` that they ask about, and that is the pool's")
	named := flags.StringArray("customers-account", nil,
		"for --payouts: a fee recipient and its customer, as `ADDRESS=NAME`; with no =NAME, it was each epoch's customer's")
	noneBackdated := flags.Bool("none-backdated", false, "for --payouts: no release up to v0.3.1 has given one customer's past epochs to another")
	for _, name := range []string{"from", "to", "accounts", "payouts"} {
		cli.Check(cmd, name, func() error {
			if cmd.Flag(name).Value.String() == "" { // an unset variable must not pay out the pool's whole life again
				return errors.New("it is empty")
			}
			return nil
		})
	}
	cli.Check(cmd, "by", func() error {
		if !slices.Contains(accounts.Groupings, accounts.Grouping(r.by)) {
			return errors.New("it must be operator, validator or customer")
		}
		return nil
	})
	cli.Check(cmd, "pool-fee", func() (err error) { r.fees.Pool, err = accounts.ParseRate(r.poolFee); return err })
	cli.Check(cmd, "operator-fee", func() (err error) { r.fees.Operators, err = accounts.ParseRate(r.operatorFee); return err })
	cli.Returns[reported](cmd)
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		if wanted := r.payouts != ""; wanted != (r.poolFee != "") || wanted != (r.operatorFee != "") {
			return cli.Usage.Errorf("--payouts, --pool-fee and --operator-fee go together; a fee may be 0")
		}
		if err := r.fees.Check(); err != nil {
			return cli.Usage.Wrap(err)
		}
		var err error
		if r.owners, err = parseOwners(*pools, *named); err != nil {
			return cli.Usage.Wrap(err)
		}
		r.owners.NoneBackdated = *noneBackdated
		o.readOnly = true
		o.mayBeBehind = true // the epochs that the log does not reach are a gap
		return o.withPool(cmd, r.run)
	}
	return cmd
}

// parseOwners reads the values of --pools-account and of --customers-account.
func parseOwners(pools, named []string) (accounts.Owners, error) {
	owners, said := accounts.Owners{Named: map[duty.Address]string{}}, map[duty.Address]string{}
	for i, text := range slices.Concat(pools, named) {
		flag, name, isNamed := "--pools-account", "", false
		if i >= len(pools) {
			flag = "--customers-account"
			text, name, isNamed = strings.Cut(text, "=")
			name = customers.Canonical(name)
		}
		account, err := input.Address(text)
		switch {
		case err != nil:
			return owners, fmt.Errorf("%s %q: %w", flag, text, err)
		case isNamed && name == "":
			return owners, fmt.Errorf("%s %s=: the name is empty", flag, text)
		case said[account] != "" && said[account] != flag+name:
			return owners, fmt.Errorf("--pools-account and --customers-account give the same address two owners: %v", account)
		case isNamed:
			owners.Named[account] = name
		case i < len(pools):
			owners.Pools = append(owners.Pools, account)
		default:
			owners.Customers = append(owners.Customers, account)
		}
		said[account] = flag + name
	}
	return owners, nil
}

func (r *reportOptions) run(ctx context.Context, p openPool) error {
	keeper := accounts.Open(cmp.Or(r.accounts, p.Folder().Path(accountsDir)), p.Pool, p.node)
	keeper.Progress, keeper.Owners = p.Progress, r.owners
	look, err := p.Look(ctx)
	if err != nil {
		return err
	}
	if err := keeper.Learn(look); err != nil {
		return err
	}
	query, err := r.query(p.State().Chain())
	if err != nil {
		return cli.Usage.Wrap(err)
	}
	report, err := keeper.Report(ctx, query)
	if err != nil {
		return err
	}
	result := &reported{Report: report}
	cli.Return(p.cmd, result)
	if !cli.AsJSON(p.cmd) {
		if err := report.WriteCSV(p.cmd.OutOrStdout()); err != nil {
			return err
		}
	}
	for _, b := range report.Unpaid {
		if b.UnprovenGwei > 0 {
			p.cmd.PrintErrf("WARNING: validator %d's fee recipient got %d gwei that may be pay for the block of slot %d. "+
				"Nothing proves that, so they are not counted.\n", b.Index, b.UnprovenGwei, b.Slot)
			continue
		}
		p.cmd.PrintErrf("WARNING: validator %d's block of slot %d paid %v, and shows no payment to its fee recipient. It counts as nothing.\n",
			b.Index, b.Slot, b.Paid)
	}
	for _, s := range report.UnseenStops {
		p.cmd.PrintErrf("WARNING: neither this folder nor the members show when %v was stopped. That was due in epoch %d, "+
			"and nothing is booked for it from then on.\n", s.PublicKey, s.Due)
	}
	if err := report.Err(); err != nil {
		return cli.Gaps.Errorf("%w\n%s", err, r.adviseOn(report.Gaps))
	}
	if r.payouts != "" {
		result.Payouts, err = r.writePayouts(report)
	}
	return err
}

func (r *reportOptions) query(chain *duty.Chain) (accounts.Query, error) {
	q := accounts.Query{By: accounts.Grouping(r.by)}
	if r.from != "" {
		span, err := accounts.ParseSpan(r.from, chain, true)
		if err != nil {
			return q, fmt.Errorf("--from %q: %w", r.from, err)
		}
		q.From = &span.From
	}
	if r.to != "" {
		span, err := accounts.ParseSpan(r.to, chain, false)
		if err != nil {
			return q, fmt.Errorf("--to %q: %w", r.to, err)
		}
		q.To = &span.To
	}
	return q, q.Check()
}

func (r *reportOptions) adviseOn(gaps []accounts.Gap) string {
	advice := "THE SUMS LEAVE THOSE EPOCHS OUT."
	if r.payouts != "" {
		advice += " No payouts were written."
	}
	if slices.ContainsFunc(gaps, func(g accounts.Gap) bool { return g.Reason == accounts.Pruned }) {
		advice += " To fill a gap, run this once with --beacon and --execution naming archive nodes."
	}
	return advice
}

// writePayouts replaces no file that differs, since somebody may have paid by it.
func (r *reportOptions) writePayouts(report *accounts.Report) (*accounts.Payouts, error) {
	report.Owners = r.owners
	payouts, err := report.Payouts(r.fees)
	if err != nil {
		return nil, err
	}
	var text bytes.Buffer
	if err := payouts.WriteCSV(&text); err != nil {
		return nil, err
	}
	if err := disk.CheckReplaceable(r.payouts); err != nil {
		return nil, err
	}
	return payouts, disk.Update(r.payouts, func() ([]byte, error) {
		switch old, err := os.ReadFile(r.payouts); {
		case errors.Is(err, fs.ErrNotExist):
		case err != nil:
			return nil, err
		case len(old) > 0 && !bytes.Equal(old, text.Bytes()):
			return nil, cli.Conflict.Errorf("%s exists, and differs from these payouts: name another file", r.payouts)
		}
		return text.Bytes(), nil
	})
}
