package poolcli

import (
	"fmt"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/splitkey/splitkey/cmd/internal/cli"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/keys/mandate"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/keys/poolstate"
	"github.com/splitkey/splitkey/internal/pool/input"
)

// describeMandates prints all that a guardian must know before it signs. The log is that before the mandates, or nil.
// It returns what describeMoves does.
func describeMandates(cmd *cobra.Command, mandates []mandate.Mandate, log *poolstate.State) (unproved int) {
	cli.Say(cmd, "For the pool with the id %v:", mandates[0].Pool)
	var moves []mandate.Move
	for i := range mandates {
		order := &mandates[i].Order
		summary := order.Summary()
		cli.Say(cmd, "%d. %s", i+1, cli.Printable(summary))
		keys := slices.Concat(keysOf(order.Withdraw, log), keysOf(order.GiveUp, log), keysOfOpening(order.OpenLane, log))
		for _, line := range append(details(order), keys...) {
			cli.Say(cmd, "     %s", cli.Printable(line))
		}
		if len(order.Stop) == 0 {
			moves = append(moves, order.Moves()...)
		}
	}
	return describeMoves(cmd, moves, log)
}

// details returns what an order says beyond its summary and its moves.
func details(order *mandate.Order) (lines []string) {
	switch {
	case order.Create != nil:
		terms := order.Create
		deposit := fmt.Sprintf("deposits of %d gwei, with the withdrawal credentials %v",
			terms.Gwei, terms.Credentials)
		return []string{deposit, describeOwnPolicy(terms.Own)}
	case order.Ceremony != nil:
		return describeCeremony(order.Ceremony)
	case order.Delegate != nil:
		return append(describeDelegation(order.Delegate), aboutDelegating)
	case order.Import != nil:
		return []string{describeOwnPolicy(order.Import.Own)}
	case order.Policy != nil:
		return []string{describePolicy(order.Policy.Policy)}
	case order.OwnPolicy != nil:
		lines = []string{describeOwnPolicy(order.OwnPolicy.Own)}
		for _, named := range order.OwnPolicy.Validators {
			lines = append(lines, named.Key.String())
		}
	case order.WithdrawalAddress != nil:
		return strings.Split(aboutWithdrawalAddresses, "\n")
	case len(order.Free) > 0:
		lines = strings.Split(aboutFreeing, "\n")
	case order.Vouch != nil:
		return strings.Split(aboutVouching, "\n")
	case order.Rule != nil && len(order.Rule.Spares) > 0:
		return strings.Split(aboutSpares, "\n")
	}
	for _, change := range order.OwnPolicies {
		lines = append(lines, fmt.Sprintf("from epoch %d, %s:", change.From, describeOwnPolicy(change.Own)))
		for _, named := range change.Validators {
			lines = append(lines, named.Key.String())
		}
	}
	for _, record := range order.Admit {
		lines = append(lines,
			fmt.Sprintf("%s: id %d, identity %v, at %s", record.Name, record.ID, record.Identity, record.Address))
	}
	for _, digest := range order.Cancel {
		lines = append(lines, fmt.Sprintf("mandate %x", digest[:6]))
	}
	for _, stop := range order.Stop {
		lines = append(lines, stop.Key.String())
	}
	for _, named := range order.Free {
		lines = append(lines, named.Key.String())
	}
	for _, topUp := range order.TopUp {
		lines = append(lines,
			fmt.Sprintf("%v: %d gwei, to %v", topUp.Key, topUp.Gwei, topUp.Credentials.Address()))
	}
	if order.Exit != nil {
		for _, named := range order.Exit.Validators {
			lines = append(lines, named.Key.String())
		}
	}
	return lines
}

// keysOf names the keys of some validator ids, as far as the log has them.
func keysOf(validatorIDs []manifest.Digest, log *poolstate.State) (lines []string) {
	for _, validatorID := range validatorIDs {
		line := fmt.Sprintf("validator id %x", validatorID[:6])
		if log != nil && log.Validator(validatorID).Newest() != nil {
			line = log.Validator(validatorID).PublicKey.String()
		}
		lines = append(lines, line)
	}
	return lines
}

func describePolicy(policy manifest.Policy) string {
	text := fmt.Sprintf("fee recipient %v, graffiti %q, builder %v",
		policy.FeeRecipient, policy.Graffiti, policy.Builder)
	if policy.Builders != "" {
		text += fmt.Sprintf(", builders %q", strings.Fields(input.MaskBuilders(policy.Builders)))
	}
	if policy.MinBidGwei != 0 {
		text += fmt.Sprintf(", least bid %d Gwei", policy.MinBidGwei)
	}
	if policy.BlockDelay != 0 {
		text += fmt.Sprintf(", block delay %v", policy.BlockDelay)
	}
	if policy.GasLimit != 0 {
		text += fmt.Sprintf(", gas limit %d", policy.GasLimit)
	}
	if policy.AttestationWait != 0 {
		text += fmt.Sprintf(", attestation wait %v", policy.AttestationWait)
	}
	return text
}

func describeOwnPolicy(own manifest.OwnPolicy) string {
	feeRecipient := "the pool's fee recipient"
	if own.FeeRecipient != (duty.Address{}) {
		feeRecipient = fmt.Sprintf("fee recipient %v", own.FeeRecipient)
	}
	text := feeRecipient + ", the pool's graffiti"
	if own.Graffiti != "" {
		text = fmt.Sprintf("%s, graffiti %q", feeRecipient, own.Graffiti)
	}
	if own.Builder != manifest.PoolsChoice {
		text += fmt.Sprintf(", builder %v", own.Builder == manifest.UsesBuilders)
	}
	if own.Builders != "" {
		text += fmt.Sprintf(", builders %q", strings.Fields(input.MaskBuilders(own.Builders)))
	}
	if own.GasLimit != 0 {
		text += fmt.Sprintf(", gas limit %d", own.GasLimit)
	}
	return text
}
