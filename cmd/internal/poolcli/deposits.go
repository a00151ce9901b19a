package poolcli

import (
	"context"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/splitkey/splitkey/cmd/internal/cli"
	"github.com/splitkey/splitkey/internal/eth/deposit"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/pool/report"
)

const aboutWithdrawalAddresses = `WARNING: A withdrawal address must be able to call the contract of EIP-7002.
That is the last way out if a validator's shares are lost, and a validator's address can never be changed.
A wallet can call it. An exchange's deposit address cannot, nor can a contract that was not written to.`

// recallDeposits names a file that an earlier command wrote, in case that command was killed before it could.
func (p openPool) recallDeposits() {
	if paths := p.EarlierDeposits(); len(paths) > 0 {
		p.cmd.PrintErrf("The latest deposits of an earlier command are in %s. If it was cut short before it named "+
			"them, look each key up on the chain, and in its queue of deposits, before you send any.\n", strings.Join(paths, " and "))
	}
}

func withdrawalAddressCommand(o *poolOptions) *cobra.Command {
	cmd := &cobra.Command{
		Use:   "withdrawal-address [ADDRESS]",
		Short: "Add an address that new validators may pay out to, or list the pool's addresses",
		Long: `The address waits for the pool's delay. After that, "pool plan --withdrawal-address" can name it.
No validator that has a key changes its address.

` + aboutWithdrawalAddresses,
		Args: cli.WithUsage(cobra.MaximumNArgs(1)),
	}
	o.termsFlags(cmd)
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		var address duty.Address
		if len(args) > 0 {
			if err := (addressFlag{&address}).Set(args[0]); err != nil {
				return err
			}
			cmd.PrintErrln(aboutWithdrawalAddresses)
		}
		o.onlyReads = len(args) == 0
		return o.withPool(cmd, func(ctx context.Context, p openPool) (err error) {
			if len(args) > 0 {
				err = p.AddWithdrawalAddress(ctx, address)
			} else {
				err = p.ReadLog(ctx)
			}
			if err != nil {
				return err
			}
			for _, address := range p.State().WithdrawalAddresses() {
				cli.Say(cmd, "New validators may pay out to %v.", address)
			}
			p.returnTerms()
			return nil
		})
	}
	return cmd
}

func topUpCommand(o *poolOptions) *cobra.Command {
	cmd := &cobra.Command{
		Use:   "top-up 0xKEY...|--all",
		Short: "Have the members sign a further deposit for each validator, to the same withdrawal address",
		Long: `Write a file of deposits in the launchpad's format. Each sending of that file costs the amount again.
The command can be run again after any failure: it writes the same file again, or names the file in top-ups/ that has
this amount for one of the validators already.
The chain must know each validator, and must show it with the address of its first deposit.
It refuses what a compounding validator has no room for, with all that is on its way there, and what Izar would lose.`,
		Example: "  splitkey pool top-up 0x8f3a... --amount 8 --guardian /media/usb/guardian.vault",
	}
	keys := validatorArgs(cmd)
	ether := cmd.Flags().Uint16("amount", 0, "each deposit, in ETH")
	cli.RequireFlags(cmd, "amount")
	o.mandateFlags(cmd)
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		if *ether == 0 {
			return cli.Usage.Errorf("give an --amount above zero")
		}
		return o.withPool(cmd, func(ctx context.Context, p openPool) error {
			return p.reportTopUps(p.TopUp(ctx, *keys, uint64(*ether)*deposit.GweiPerEther))
		})
	}
	cli.Returns[outcomeResult](cmd)
	return cmd
}

func (p openPool) reportTopUps(deposits []deposit.Data, outcome *report.Outcome, err error) error {
	isCapped := func(d deposit.Data) bool { return d.Credentials[0] == deposit.Execution }
	if slices.ContainsFunc(deposits, isCapped) {
		p.cmd.PrintErrf("WARNING: A validator with credentials of type 0x01 stakes %d ETH at most. "+
			"The chain pays the rest out to its withdrawal address.\n", deposit.EtherToActivate)
	}
	return p.report(outcome, err, func(validators string) {
		cli.Say(p.cmd, "Signed a further %d ETH each for %s.", deposits[0].Gwei/deposit.GweiPerEther, validators)
	}, "No validator is left to top up.")
}
