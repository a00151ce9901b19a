package poolcli

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/splitkey/splitkey/cmd/internal/cli"
	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/eth/deposit"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/keys/mandate"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/pool/coordinator"
	"github.com/splitkey/splitkey/internal/pool/input"
	"github.com/splitkey/splitkey/internal/pool/watch"
)

func policyFlags(cmd *cobra.Command, policy *manifest.Policy) {
	flags := cmd.Flags()
	flags.Var(addressFlag{&policy.FeeRecipient}, "fee-recipient", "the account that gets the fees of blocks")
	graffitiFlag(cmd, &policy.Graffiti, "the graffiti of blocks; if it is empty, each operator's own counts")
	// Earns builders' bids. Off, since the members cannot see whom a builder's block pays, and depend on its relay.
	// Turn it on if their nodes have relays that you trust. No real builder was run, so its gain was not measured:
	// journal/decisions/duties.md and journal/decisions/fees.md.
	flags.BoolVar(&policy.Builder, "builder", false, "take builders' blocks, and from Gloas on their bids")
	// Brings bids that the nodes do not hear by themselves. Off, since which builders to trust is the pool's choice.
	// Set it from Gloas on, if you have such builders. Its gain was not measured: journal/decisions/fees.md.
	flags.Var(buildersFlag{urlsFlag{new([]string)}, &policy.Builders}, "builder-urls",
		"with --builder, the builders to ask for bids from Gloas on; "+
			"write https://0xKEY@host, with a staked builder's key and no relay's, to count its payments that the chain does not enforce")
	// Keeps cheap slots for self-built blocks. Off, since it gives up the bids below it. Set it if building your own
	// blocks is worth that much to you. Its gain was not measured: journal/decisions/fees.md.
	flags.Uint64Var(&policy.MinBidGwei, "min-bid-gwei", 0,
		"with --builder, the least bid to take from Gloas on; if no bid reaches it, the block is self-built")
	// Lets bids rise; by how much was not measured. Off, since blocks come as much later, and some are lost: with f
	// members dead and round trips of 200 ms, none of 528 at 1 s, and 3 at 1.5 s. Set it for near committees, if bids
	// rise by more than the missed blocks cost. See journal/decisions/fees.md.
	flags.DurationVar(&policy.BlockDelay, "block-delay", 0,
		"how long into its slot the members wait before they ask for a block; bids rise, and more blocks are missed")
	flags.Uint64Var(&policy.GasLimit, "gas-limit", 0, "the gas limit to ask builders for; 0 for the usual one")
	flags.DurationVar(&policy.AttestationWait, "attestation-wait", 0,
		"how long into a slot the members wait for its block; 0 leaves that to each operator")
	cli.Check(cmd, "min-bid-gwei", cli.Between(&policy.MinBidGwei, 0, mostMinBidGwei))
	cli.Check(cmd, "gas-limit", func() error { return input.CheckGasLimit(policy.GasLimit) })
}

// mostMinBidGwei catches an amount in wei. The log itself takes any value.
const mostMinBidGwei = 100 * deposit.GweiPerEther

// ownFields are what a validator can have of its own, by their flags.
var ownFields = []string{"fee-recipient", "graffiti"}

// changeOwnPolicy is changePolicy for a validator's own policy. A cleared field follows the pool again.
func changeOwnPolicy(cmd *cobra.Command, own *manifest.OwnPolicy, given manifest.Policy, cleared []string) {
	changed := func(name string) bool { return cmd.Flags().Changed(name) || slices.Contains(cleared, name) }
	if changed("fee-recipient") {
		own.FeeRecipient = given.FeeRecipient
	}
	if changed("graffiti") {
		own.Graffiti = given.Graffiti
	}
}

// changePolicy copies into a policy those fields of another whose flags were given.
func changePolicy(cmd *cobra.Command, policy *manifest.Policy, given manifest.Policy) {
	changed := cmd.Flags().Changed
	if changed("fee-recipient") {
		policy.FeeRecipient = given.FeeRecipient
	}
	if changed("graffiti") {
		policy.Graffiti = given.Graffiti
	}
	if changed("builder") {
		policy.Builder = given.Builder
	}
	if changed("builder-urls") {
		policy.Builders = given.Builders
	}
	if changed("min-bid-gwei") {
		policy.MinBidGwei = given.MinBidGwei
	}
	if changed("block-delay") {
		policy.BlockDelay = given.BlockDelay
	}
	if changed("gas-limit") {
		policy.GasLimit = given.GasLimit
	}
	if changed("attestation-wait") {
		policy.AttestationWait = given.AttestationWait
	}
}

// policyResult has the policy in force, and each that is due.
type policyResult struct {
	Epoch      duty.Epoch                     `json:"epoch"` // by this machine's clock
	Pool       []duePolicy                    `json:"pool"`
	Validators map[tbls.PublicKey][]duePolicy `json:"validators,omitempty"` // those that were named
}

type duePolicy struct {
	From duty.Epoch `json:"from_epoch"`
	manifest.Policy
}

func policyCommand(o *poolOptions) *cobra.Command {
	cmd := &cobra.Command{
		Use:   "policy [0xKEY...]",
		Short: "Show or change the fee recipient, graffiti, builders, least bid, gas limit and timing",
		Long: `Change what the flags name, also in each policy that is due later. The rest keeps its schedule.
Every member changes over at the start of the same epoch, or else once the change is final. The command names the first sure epoch.
With public keys, give those validators a fee recipient or graffiti of their own. They keep the one that is not named.
--clear has one of the two follow the pool again, and --follow-pool all of their settings. With no flag, show the policy.

Under Gloas, a change that becomes final after a slot's preferences are signed leaves that block with the old fee recipient.
Before Gloas, members ask for a builder's block only two epochs after a restart, a resharing or a change of policy.
From Gloas on, bids from gossip count too. The usual gas limit rises then, if all members run v0.3.0 or later.
A builder's host must be ASCII. If it expects other auth data than its host name, append #auth=DATA or #0xHEX to its URL.
A key in a URL that no active builder has is left out, with a warning.`,
		Example: "  splitkey pool policy --fee-recipient 0x... --guardian /media/usb/guardian.vault",
	}
	var given manifest.Policy
	policyFlags(cmd, &given)
	from := cmd.Flags().Uint64("from-epoch", 0,
		"the first epoch of the new policy (default: five epochs ahead, so that it is final by then; "+
			"19 with --transactions; a day more if the guardian is offline)")
	// Has one policy govern these validators again. Off, since it drops their own, with its fee recipient. Turn it on
	// when they no longer need one. Its gain was not measured, and it has no journal entry.
	followPool := cmd.Flags().Bool("follow-pool", false,
		"have these validators follow the pool's policy in everything")
	cleared := cmd.Flags().StringSlice("clear", nil,
		"have these validators follow the pool in these `FIELDS`: fee-recipient, graffiti")
	o.mandateFlags(cmd)
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		keys, err := parseKeys(args)
		if err != nil {
			return err
		}
		anyChanged := func(names ...string) bool { return slices.ContainsFunc(names, cmd.Flags().Changed) }
		ofValidators := anyChanged(ownFields...)
		ofPoolOnly := anyChanged(
			"builder", "builder-urls", "min-bid-gwei", "block-delay", "gas-limit", "attestation-wait")
		switch {
		case len(keys) > 0 && ofPoolOnly:
			return cli.Usage.Errorf("here a validator can have only a fee recipient and graffiti of its own; " +
				"`splitkey pool settings` also sets its builders and its gas limit")
		case *followPool && (len(keys) == 0 || ofValidators):
			return cli.Usage.Errorf("--follow-pool takes the public keys of validators, and no other change")
		case len(*cleared) > 0 && len(keys) == 0:
			return cli.Usage.Errorf("--clear takes the public keys of validators")
		}
		for _, name := range *cleared {
			if !slices.Contains(ownFields, name) || anyChanged(name) {
				return cli.Usage.Errorf("--clear takes fee-recipient or graffiti, and not one that this command also sets")
			}
		}
		if *followPool {
			*cleared = ownFields
		}
		changes := ofValidators || ofPoolOnly || len(*cleared) > 0
		if !changes && anyChanged("from-epoch") {
			return cli.Usage.Errorf("--from-epoch takes a change, such as --fee-recipient")
		}
		o.onlyReads = !changes
		return o.withPool(cmd, func(ctx context.Context, p openPool) (err error) {
			var first duty.Epoch
			switch {
			case !changes:
				err = p.ReadLog(ctx)
			case len(keys) > 0:
				first, err = p.ChangeOwnPolicy(ctx, keys, duty.Epoch(*from), func(own *manifest.OwnPolicy) {
					changeOwnPolicy(cmd, own, given, *cleared)
					if *followPool {
						*own = manifest.OwnPolicy{}
					}
				})
			default:
				first, err = p.SetPolicy(ctx, duty.Epoch(*from), func(policy *manifest.Policy) {
					changePolicy(cmd, policy, given)
				})
			}
			if err != nil {
				return err
			}
			return errors.Join(p.sayPolicies(ctx, keys, first), p.sayOwedPolicies())
		})
	}
	cli.Returns[policyResult](cmd)
	return cmd
}

func (p openPool) sayOwedPolicies() error {
	owed, _, err := p.OwedPolicies()
	for _, change := range owed {
		cli.Say(p.cmd, "NOT IN THE LOG, since a change was cut short; run that command again. From epoch %d: %s",
			change.From, describePolicy(change.Policy))
	}
	return err
}

// surelyFrom returns the first epoch whose blocks all follow a change that the log has from some epoch, and warns if that
// is a later one. Members follow a change only once it is final, and under Gloas they name a block's recipient an epoch ahead.
func (p openPool) surelyFrom(ctx context.Context, first duty.Epoch) duty.Epoch {
	clock := p.State().Chain()
	if first == 0 || clock == nil || !p.HasSent() {
		return first
	}
	learnt, _ := clock.SlotAt(time.Now())
	sure := clock.EpochOf(learnt+1) + 1
	if first > sure {
		return first
	}
	ctx, cancel := context.WithTimeout(ctx, p.Timeout)
	defer cancel()
	if chain, err := p.Chain(ctx); err != nil || chain.RulesIn(sure).Has(duty.KindProposerPreferences) {
		sure++
	}
	if first < sure {
		cli.Say(p.cmd, "WARNING: the log has this change from epoch %d, but it became final only in epoch %d. "+
			"Blocks before epoch %d may still follow the former policy, and pay its fee recipient.", first, clock.EpochOf(learnt), sure)
	}
	return sure
}

// sayPolicies prints the policy in force, and each that is due, of some validators or else of the pool.
// first is the epoch from which the log has this command's change, if any.
func (p openPool) sayPolicies(ctx context.Context, keys []tbls.PublicKey, first duty.Epoch) error {
	sure := p.surelyFrom(ctx, first)
	var now duty.Epoch // if the chain's genesis is not known, all policies are printed
	if chain := p.State().Chain(); chain != nil {
		slot, _ := chain.SlotAt(time.Now())
		now = chain.EpochOf(slot)
		cli.Say(p.cmd, "By this machine's clock it is epoch %d.", now)
	}
	var builderKeys []tbls.PublicKey
	defer func() { p.warnOfBuilderKeys(ctx, builderKeys) }()
	due := func(changes []mandate.PoolPolicy, isSaid bool) (all []duePolicy) {
		for _, change := range coordinator.PoliciesFrom(changes, now) {
			if change.From >= first {
				change.From = max(change.From, sure)
			}
			if isSaid {
				cli.Say(p.cmd, "From epoch %d: %s", change.From, describePolicy(change.Policy))
				builderKeys = append(builderKeys, change.Policy.Builders.Keys()...)
			}
			change.Policy.Builders = duty.BuilderList(input.MaskBuilders(change.Policy.Builders))
			all = append(all, duePolicy{change.From, change.Policy})
		}
		return all
	}
	result := policyResult{now, due(p.State().Policies, len(keys) == 0), map[tbls.PublicKey][]duePolicy{}}
	if cli.Return(p.cmd, result); len(keys) == 0 {
		return nil
	}
	validatorIDs := map[tbls.PublicKey]manifest.Digest{}
	for _, v := range slices.Backward(p.State().InOrder()) {
		validatorIDs[v.PublicKey] = v.ValidatorID
	}
	for i, key := range keys {
		validatorID, known := validatorIDs[key]
		if !known {
			return fmt.Errorf("%v is no validator of this pool", key)
		}
		if i < mostListed {
			cli.Say(p.cmd, "%v", key)
		}
		result.Validators[key] = due(p.State().PolicyChanges(validatorID), i < mostListed)
	}
	return nil
}

const aboutVouching = `WARNING: If any member's disk is older than its last signature, this can get validators SLASHED.
Vouch only if no operator has restored a backup or a snapshot since the chain last finalised. Ask them all.`

type vouchResult struct {
	Epoch duty.Epoch `json:"started_before_epoch"`
}

func vouchCommand(o *poolOptions) *cobra.Command {
	cmd := &cobra.Command{
		Use: "vouch",
		Short: "Confirm the disks of members that await an epoch plan while the chain does not finalise, " +
			"at the risk of a slashing",
		Long: `While the chain does not finalise, members that have restarted may wait for an epoch plan,
and not attest.
This tells every operator to trust its disk for this pool's validators. It frees only a process that started before the
present epoch. So if a fenced member has started in this epoch, the command first waits for the next.
A member whose store is newer than its share refuses.

` + aboutVouching,
		Args: cobra.NoArgs,
	}
	// Lets a script run this. Off, since a vouch for an old disk can get validators slashed. Turn it on only once every
	// operator has said that it restored nothing. Its gain was not measured: journal/decisions/lowest-source.md.
	yes := cmd.Flags().Bool("yes", false, "do not ask")
	o.mandateFlags(cmd)
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		cmd.PrintErrln(aboutVouching)
		return o.withPool(cmd, func(ctx context.Context, p openPool) error {
			// The question comes after the wait, so that the answer covers each start that the vouch does.
			if err := watch.AwaitVouch(ctx, p.Pool, p.node, p.Timeout); err != nil {
				return err
			}
			if !*yes {
				if err := cli.Confirm(cmd, "vouch for every member's disk", "no disk is old"); err != nil {
					return err
				}
			}
			epoch, err := p.Vouch(ctx)
			if err == nil {
				cli.Return(cmd, vouchResult{epoch})
				sayVouched(cmd, epoch)
			}
			return err
		})
	}
	cli.Returns[vouchResult](cmd)
	return cmd
}

func sayVouched(cmd *cobra.Command, epoch duty.Epoch) {
	cli.Say(cmd, "Vouched for every process that started before epoch %d. "+
		"From the next epoch, `splitkey pool status` shows who still waits.", epoch)
}
