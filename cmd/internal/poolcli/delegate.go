package poolcli

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/splitkey/splitkey/cmd/internal/cli"
	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/base/typed"
	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/keys/mandate"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/pool/coordinator"
	"github.com/splitkey/splitkey/internal/pool/folder"
	"github.com/splitkey/splitkey/internal/pool/report"
)

const (
	longestDelegation = 5 * 365 * 24 * time.Hour

	aboutDelegating = "Whoever has this key and the hot key can do all of that. An exit that was signed stays valid after a revocation."
)

func delegateCommand(o *poolOptions) *cobra.Command {
	cmd := &cobra.Command{
		Use:   "delegate",
		Short: "Let a key in this folder create and exit validators, within limits, while the guardian is offline",
		Long: `Make a key in this folder, and have the guardian delegate to it.
"pool create" and "pool exit" then use it, unless they are given --guardian or --draft. So does the API of "pool serve".
The operators hold it to these limits. It can move no share, redirect no fee, and give no other order.
A later run replaces this folder's delegation, and counts from zero. "pool revoke", a new hot key and a new guardian end it.
The same terms count as a repeat, which changes nothing, within an hour and half of --for.
After an interrupted run, they do so for the longer of those two.

` + aboutDelegating,
		Example: "  splitkey pool delegate --validators 500 --exits 50 --guardian /media/usb/guardian.vault",
		Args:    cobra.NoArgs,
	}
	var terms mandate.Delegation
	cmd.Flags().Uint32Var(&terms.Validators, "validators", 0, "how many validators the key may create")
	cmd.Flags().Uint32Var(&terms.Exits, "exits", 0, "of how many validators it may have exits signed")
	lasts := cmd.Flags().Duration("for", 90*24*time.Hour, "how long the delegation lasts")
	cli.Check(cmd, "for", cli.Between(lasts, time.Minute, longestDelegation))
	payees := cmd.Flags().StringSlice("withdrawal-address", nil,
		"one of the pool's, as `ADDRESS[=FEE_RECIPIENT]`; repeat it for several (default: the pool's first, with the pool's fee recipient)")
	names := cmd.Flags().StringSlice("operators", nil, "the `OPERATORS` to which it may give seats (default: all that are admitted now)")
	cmd.Flags().Uint8Var(&terms.LeastSize, "least-size", 4, "the fewest members of a new committee")
	// Lets the key exit imported validators, whose addresses the log does not know. Off, so that a thief of the key can
	// harm only the listed addresses. Turn it on for a pool of imported keys. Its gain was not measured:
	// journal/decisions/delegation.md.
	cmd.Flags().BoolVar(&terms.ExitsAny, "exit-any", false, "its exits may be of any validator, and not only of keys generated for those addresses")
	// Refills a key that was used up soon after it got its delegation. Off, so that a repeated command cannot double the
	// limits. Turn it on when you mean "once more". It gains no speed: journal/bugs/X1243.md.
	renew := cmd.Flags().Bool("renew", false, "count from zero again, even if this looks like a repeat")
	o.mandateFlags(cmd)
	cli.Returns[report.Delegation](cmd)
	cmd.RunE = func(cmd *cobra.Command, _ []string) (err error) {
		switch changed := cmd.Flags().Changed; {
		case terms.Validators == 0 && terms.Exits == 0:
			return cli.Usage.Errorf("give --validators, --exits or both a number above zero")
		case changed("operators") && len(*names) == 0, changed("withdrawal-address") && len(*payees) == 0:
			return cli.Usage.Errorf("--operators and --withdrawal-address cannot be empty; leave one out to get its default")
		}
		if terms.Payees, err = parsePayees(*payees); err != nil {
			return cli.Usage.Wrap(err)
		}
		return o.withOperators(cmd, *names, func(ctx context.Context, p openPool, ids []cluster.OperatorID) error {
			terms.Operators, terms.Until = ids, mandate.MomentOf(time.Now().Add(*lasts).Truncate(time.Second))
			key, err := p.With(coordinator.Options{Renew: *renew}).Delegate(ctx, terms)
			if err != nil {
				return err
			}
			all := p.Delegations()
			cli.Show(cmd, all[slices.IndexFunc(all, func(d report.Delegation) bool { return d.Key == key })], sayDelegation)
			if d := p.State().Delegation(key); d.Until != terms.Until && (d.Created > 0 || d.Exited > 0) {
				cli.Say(cmd, "Nothing was changed: an earlier command has given the same delegation. To count from zero again, add --renew.")
			}
			cli.Say(cmd, "The key is in %s.", o.path(folder.DelegatedKeyFile(key)))
			return nil
		})
	}
	return cmd
}

func parsePayees(texts []string) (payees []mandate.Payee, _ error) {
	for _, text := range texts {
		var payee mandate.Payee
		withdrawal, feeRecipient, hasOwn := strings.Cut(text, "=")
		err := addressFlag{&payee.Withdrawal}.Set(withdrawal)
		if err == nil && hasOwn {
			err = addressFlag{&payee.FeeRecipient}.Set(feeRecipient)
		}
		if err != nil {
			return nil, cli.Usage.Errorf("--withdrawal-address %.90q: %w", text, err)
		}
		payees = append(payees, payee)
	}
	return payees, nil
}

// describeDelegation returns what a delegation says beyond its key, its counts and its expiry.
func describeDelegation(d *mandate.Delegation) (lines []string) {
	for _, payee := range d.Payees {
		fees := "the pool's fee recipient"
		if payee.FeeRecipient != (duty.Address{}) {
			fees = fmt.Sprint("the fee recipient ", payee.FeeRecipient)
		}
		lines = append(lines, fmt.Sprintf("for the withdrawal address %v, with %s", payee.Withdrawal, fees))
	}
	exits := "exits only of keys that were generated for those addresses"
	if d.ExitsAny {
		exits = "exits of ANY of the pool's validators"
	}
	return append(lines, fmt.Sprintf("any committees of %d or more of the operators %v", d.LeastSize, d.Operators), exits)
}

func sayDelegation(cmd *cobra.Command, d report.Delegation) {
	where, when := "another folder", "lasts until"
	if d.Here {
		where = "this folder"
	}
	if time.Now().After(d.Until) {
		when = "EXPIRED at"
	}
	cli.Say(cmd, "The key %v, of %s, has created %d of %d validators, and exited %d of %d. Its delegation %s %s:",
		d.Key, where, d.Created, d.Validators, d.Exited, d.Exits, when, d.Until.Format(time.RFC3339))
	terms := mandate.Delegation{Operators: d.Operators, LeastSize: uint8(d.LeastSize), ExitsAny: d.ExitsAny}
	for _, payee := range d.Payees {
		terms.Payees = append(terms.Payees, mandate.Payee(payee))
	}
	for _, line := range describeDelegation(&terms) {
		cli.Say(cmd, "  %s", line)
	}
}

// delegationsResult is what `pool delegations` prints.
type delegationsResult struct {
	Delegations cli.List[report.Delegation] `json:"delegations"`
}

// delegatedWork is what `pool delegations KEY` prints.
type delegatedWork struct {
	Key     manifest.Key             `json:"key"`
	Revoked bool                     `json:"revoked"`
	Created cli.List[tbls.PublicKey] `json:"created"`
	Exited  cli.List[tbls.PublicKey] `json:"exited"` // those of which it was the last key to order an exit
}

func delegationsCommand(o *poolOptions) *cobra.Command {
	cmd := &cobra.Command{
		Use:   "delegations [0xKEY]",
		Short: "List the delegations, or the validators that one delegated key has created and exited",
		Long: `It needs no password. A key may be one that was revoked.
After a theft, send no deposit for a validator that is listed as exited: the thief may hold its exit.`,
		Args: cli.WithUsage(cobra.MaximumNArgs(1)),
	}
	cli.Returns[delegationsResult](cmd)
	cli.Returns[delegatedWork](cmd)
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		keys, err := parseDelegatedKeys(args)
		if err != nil {
			return err
		}
		o.readOnly = true
		return o.withPool(cmd, func(ctx context.Context, p openPool) error {
			if err := p.ReadLog(ctx); err != nil {
				return err
			}
			if len(keys) > 0 {
				return p.showWorkOf(keys[0])
			}
			cli.Show(cmd, delegationsResult{p.Delegations()}, func(cmd *cobra.Command, r delegationsResult) {
				cli.Say(cmd, "The pool has %s.", cli.Counted(len(r.Delegations), "delegation"))
				for _, d := range r.Delegations {
					sayDelegation(cmd, d)
				}
			})
			return nil
		})
	}
	return cmd
}

func (p openPool) showWorkOf(key manifest.Key) error {
	created, exited, err := p.WorkOf(key)
	if err != nil {
		return err
	}
	work := delegatedWork{Key: key, Revoked: p.State().Revoked(key), Created: created, Exited: exited}
	if !work.Revoked && p.State().Delegation(key) == nil && len(work.Created)+len(work.Exited) == 0 {
		return fmt.Errorf("the log knows no delegated key %v", key) // an empty list would read as good news
	}
	cli.Show(p.cmd, work, func(cmd *cobra.Command, work delegatedWork) {
		cli.Say(cmd, "The key has created %s, and ordered the exits of %d.", cli.Counted(len(work.Created), "validator"), len(work.Exited))
		for _, created := range work.Created {
			cli.Say(cmd, "created %v", created)
		}
		for _, exited := range work.Exited {
			cli.Say(cmd, "exited  %v", exited)
		}
	})
	return nil
}

func parseDelegatedKeys(args []string) ([]manifest.Key, error) {
	texts := typed.List(args...)
	if len(texts) == 0 && len(args) > 0 { // no keys may mean all
		return nil, cli.Usage.Errorf("an argument is empty")
	}
	keys := make([]manifest.Key, len(texts))
	for i, text := range texts {
		if keys[i].UnmarshalText([]byte(text)) != nil || keys[i] == (manifest.Key{}) {
			return nil, cli.Usage.Errorf("%.70q is no delegated key, which has 0x and 64 hex digits", text)
		}
	}
	return keys, nil
}

// revokeResult is what `pool revoke` prints.
type revokeResult struct {
	Revoked cli.List[manifest.Key] `json:"revoked"`
}

func revokeCommand(o *poolOptions) *cobra.Command {
	cmd := &cobra.Command{
		Use:   "revoke 0xKEY...|--all",
		Short: "End the delegations of some keys, for good",
		Long: `This takes the guardian, and no hot key or delay. Its draft never goes stale, so the guardian can sign it beforehand.
From its block on, the key creates nothing. A member signs no exit for it once it reads that block.
One whose node has stopped, or has left the chain, refuses within five epochs.
If the folder was stolen, run "pool hot-key" instead: that revokes every delegated key too.`,
	}
	// Revokes without keys. Off, since it ends other folders' delegations too. Turn it on if you do not know which key
	// was stolen. Its gain was not measured: journal/decisions/delegation.md.
	all := cmd.Flags().Bool("all", false, "every key that has a delegation")
	o.mandateFlags(cmd)
	cli.Returns[revokeResult](cmd)
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		keys, err := parseDelegatedKeys(args)
		if err == nil && *all == (len(args) > 0) {
			err = cli.Usage.Wrap(errors.New("give either delegated keys or --all"))
		}
		if err != nil {
			return err
		}
		return o.withPool(cmd, func(ctx context.Context, p openPool) error { return p.revoke(ctx, keys) })
	}
	return cmd
}

func (p openPool) revoke(ctx context.Context, keys []manifest.Key) error {
	if err := p.ReadLog(ctx); err != nil {
		return err
	}
	for _, key := range keys { // a mistyped key would seem to be revoked, and leave the true one in force
		if p.State().Delegation(key) == nil && !p.State().Revoked(key) && !p.Folder().HasDelegatedKey(key) {
			return fmt.Errorf("the key %v has no delegation; `splitkey pool delegations` lists those that have one", key)
		}
	}
	revoked, err := p.Revoke(ctx, keys)
	if err != nil {
		return err
	}
	cli.Return(p.cmd, revokeResult{revoked})
	for _, key := range revoked {
		cli.Say(p.cmd, "The key %v is revoked for good. `splitkey pool delegations %[1]v` lists what it has done.", key)
	}
	if len(revoked) == 0 && p.CheckCurrent() == nil {
		cli.Say(p.cmd, "No key has a delegation.")
	}
	return nil
}
