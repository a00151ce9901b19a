package poolcli

import (
	"context"
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/splitkey/splitkey/cmd/internal/cli"
	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/keys/izarkey"
	"github.com/splitkey/splitkey/internal/keys/mandate"
	"github.com/splitkey/splitkey/internal/pool/coordinator"
	"github.com/splitkey/splitkey/internal/pool/report"
	"github.com/splitkey/splitkey/internal/pool/requests"
)

func izarCreateCommand(o *poolOptions) *cobra.Command {
	cmd := &cobra.Command{
		Use:   "create --planned|0xKEY...|--all",
		Short: "Have committees make the leanXMSS keys that their validators need under Izar",
		Long: `Each validator's four members make its key together, and no machine ever holds it. The guardian mandates that.
It takes no record and no gas. For a key of the usual size, each member sends 290 GB and stores 1.7 GB.
So make keys only for the targets of "pool izar plan", as --planned does. A validator's key is never replaced.

This command follows the ceremonies, and keeps each certificate and a checked copy of its table in the folder's izar/.
If you interrupt it, the members go on. Run it again to follow them; that needs no guardian.
It abandons a ceremony that has made no progress in 20 tries, or for a day.
A restart or a wrong message costs some 512 leaves, and a restored disk those since its backup.
A key that would run out before a dated fork is refused.`,
		Example: "  splitkey pool izar create 0x8f3a... --guardian guardian.key",
	}
	keys := validatorArgs(cmd)
	planned, wanted := plannedFlag(cmd), izarFlags(cmd)
	o.draftFlags(cmd)
	var options coordinator.CeremonyOptions
	cmd.Flags().Uint32Var(&options.Leaves, "leaves", mandate.UsualLeaves,
		"the key's size, a power of two; on a public network, the default lasts 777 days")
	cmd.Flags().Uint16Var(&options.Width, "width", 0, "how many blocks a key can sign in eight epochs, which then take 8 + 4 x that many leaves "+
		"(default: 1 on a public network, and on another enough for these validators to propose every block)")
	cli.Check(cmd, "leaves", func() error { return mandate.CheckLeaves(options.Leaves) })
	// Lets keys be made on mainnet. Off, since the construction has no proof and has had no audit. Turn it on if being
	// exited at Izar would be worse. It gains nothing that could be measured: journal/decisions/ceremony.md.
	cmd.Flags().BoolVar(&options.AcceptUnaudited, "accept-unaudited", false,
		"accept that threshold leanXMSS has had no audit; mainnet needs this")
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		create := func(ctx context.Context, p openPool, keys []tbls.PublicKey) error {
			return p.reportIzarKeys(p.MakeIzarKeys(ctx, keys, options))
		}
		if *planned {
			return o.withKeylessTargets(cmd, wanted, create)
		}
		return o.withNamedOrAll(cmd, *keys, func(ctx context.Context, p openPool, chosen []tbls.PublicKey) error {
			if len(*keys) == 0 {
				all, err := p.ConfirmedStaking(ctx)
				if at := slices.IndexFunc(all, func(v requests.Validator) bool { return v.MayBeAThiefs && v.XMSS == nil }); at >= 0 {
					err = fmt.Errorf("a delegated key has ordered validator %v, and this folder has not written its first deposit. "+
						"It may be a thief's, so name the validators that you mean", all[at].Key)
				}
				if err != nil {
					return err
				}
			}
			return create(ctx, p, chosen)
		})
	}
	cli.Returns[outcomeResult](cmd)
	return cmd
}

func izarAbandonCommand(o *poolOptions) *cobra.Command {
	cmd := &cobra.Command{
		Use:   "abandon 0xKEY...|--all",
		Short: "End unfinished ceremonies, and erase the leaves that they have made",
		Long: `It never touches a key that is certified. A later ceremony begins from nothing.
It needs no guardian, unless members have signed the certificate already. It then refreshes the validator first.`,
	}
	keys := validatorArgs(cmd)
	o.mandateFlags(cmd)
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		return o.withNamedOrAll(cmd, *keys, func(ctx context.Context, p openPool, keys []tbls.PublicKey) error {
			outcome, err := p.AbandonCeremonies(ctx, keys)
			return p.report(outcome, err, func(validators string) { cli.Say(cmd, "Abandoned the ceremonies of %s.", validators) },
				"No member has an unfinished ceremony of these validators.")
		})
	}
	cli.Returns[outcomeResult](cmd)
	return cmd
}

// withNamedOrAll is withPool for work on the named validators, or on all that have shares if none is named.
func (o *poolOptions) withNamedOrAll(
	cmd *cobra.Command, keys []tbls.PublicKey, work func(context.Context, openPool, []tbls.PublicKey) error,
) error {
	o.mayBeBehind = len(keys) > 0
	return o.withPool(cmd, func(ctx context.Context, p openPool) error {
		if len(keys) == 0 {
			if err := p.ReadLog(ctx); err != nil {
				return err
			}
			for _, v := range p.State().InOrder() {
				if v.Newest() != nil && !v.GivenUp && !v.HasLeft() {
					keys = append(keys, v.PublicKey)
				}
			}
		}
		return work(ctx, p, keys)
	})
}

func (o *poolOptions) applyCeremonies(cmd *cobra.Command, mandates []mandate.Mandate) error {
	o.mayBeBehind = true
	return o.withPool(cmd, func(ctx context.Context, p openPool) error {
		return p.reportIzarKeys(p.MakeMandatedIzarKeys(ctx, mandates))
	})
}

func (p openPool) reportIzarKeys(outcome *report.Outcome, err error) error {
	return p.report(outcome, err, func(validators string) {
		cli.Say(p.cmd, "The members have the leanXMSS keys of %s. Their certificates and tables are in %s.",
			validators, filepath.Join(p.dir, izarkey.Dir))
		cli.Say(p.cmd, "Each member should back up its vault now. A key counts under Izar only once `splitkey pool izar register` is done.")
	}, "")
}

const aboutCeremonies = `A validator's leanXMSS key is never replaced.
Two members that collude while it is made learn the whole key.`

// describeCeremony is details for a ceremony's order.
func describeCeremony(terms *mandate.Ceremony) []string {
	lines := append(strings.Split(aboutCeremonies, "\n"), fmt.Sprintf("The keys are for chain %d. The hot key can have them made until %s.",
		terms.ChainID, terms.Until.Time().UTC().Format(time.RFC3339)))
	lines = append(lines, fmt.Sprintf("Each lasts %d epochs, with leaves for %s in every eight.", terms.Epochs(), cli.Counted(max(int(terms.Width), 1), "block")))
	if terms.AcceptsUnaudited {
		lines = append(lines, "YOU ACCEPT that threshold leanXMSS has had no audit. A flaw in it could cost the whole stake.")
	}
	for _, named := range terms.Validators {
		lines = append(lines, named.Key.String())
	}
	return lines
}
