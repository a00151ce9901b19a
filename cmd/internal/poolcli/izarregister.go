package poolcli

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/spf13/cobra"

	"github.com/splitkey/splitkey/cmd/internal/cli"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/keys/poolstate"
	"github.com/splitkey/splitkey/internal/pool/requests"
)

func izarRegisterCommand(o *poolOptions) *cobra.Command {
	cmd := &cobra.Command{
		Use:   "register",
		Short: "Write the transactions by which the withdrawal addresses register the plan's keys and consolidations",
		Long: `It writes only what the chain and the contract's queue lack or have wrong, and sends nothing.
Register as soon as the contract is deployed: its queue is served in order from Heze on, and it closes days before Izar.
A registration counts only if its LATEST write is final when Izar comes. So never send a file twice, or near the fork.
` + aboutOutsideAtIzar + "\n" + aboutRequestFiles,
		Args: cobra.NoArgs,
	}
	wanted := izarFlags(cmd)
	terms := registrationFlags(cmd)
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		return o.withPool(cmd, func(ctx context.Context, p openPool) error { return p.register(ctx, wanted, *terms) })
	}
	cli.Returns[requestsResult](cmd)
	return cmd
}

// registrationTerms are what a person has accepted of a registration.
type registrationTerms struct{ acceptsUnaudited, firstOnly bool }

func registrationFlags(cmd *cobra.Command) *registrationTerms {
	terms := new(registrationTerms)
	// Lets keys be registered on mainnet. Off, since the construction has no proof and has had no audit. Turn it on if being
	// exited at Izar would be worse. It gains nothing that could be measured: journal/decisions/izar-registration.md.
	cmd.Flags().BoolVar(&terms.acceptsUnaudited, "accept-unaudited", false, "accept that threshold leanXMSS has had no audit; mainnet needs this")
	// Lets a late pool register at all. Off, since a file from before that is still unsent would be written over. Turn it
	// on if there is none. It gains nothing that could be measured: journal/decisions/izar-registration.md.
	cmd.Flags().BoolVar(&terms.firstOnly, "first-only", false, fmt.Sprintf("write only for validators that have no registration; "+
		"a public network needs this if its contract is still open in the last %d epochs", requests.ClosingEpochs))
	return terms
}

func checkAccepted(network duty.Network, acceptsUnaudited bool) error {
	if known, _ := network.Known(); known.Name == "mainnet" && !acceptsUnaudited {
		return poolstate.ErrUnaudited
	}
	return nil
}

// dueRequests returns what a plan lacks, if the contract would take that now.
func (p openPool) dueRequests(
	ctx context.Context, chain *requests.Chain, plan *requests.Plan, contracts []duty.Address, terms registrationTerms,
) (all []requests.Request, chainID uint64, err error) {
	if chainID, err = p.Execution.ChainID(ctx); err != nil {
		return nil, 0, err
	}
	all, err = chain.Register(plan, chainID, requests.Timing{Public: chain.Public, FirstOnly: terms.firstOnly})
	if errors.Is(err, requests.ErrClosing) {
		return nil, 0, fmt.Errorf("%w: if no earlier file is still to be sent, give --first-only", err)
	} else if err != nil {
		return nil, 0, err
	}
	for i := range all {
		all[i].ByContract = slices.Contains(contracts, all[i].From)
	}
	return all, chainID, requests.CheckContractTakes(ctx, p.Execution, all)
}

func (p openPool) writeRegistrations(chain *requests.Chain, chainID uint64, all []requests.Request, wanted *izarTerms) error {
	if err := p.keepOutside(chain, wanted.outside); err != nil {
		return err
	}
	if err := p.writeRequests(chain, "izar", chainID, all); err != nil {
		return err
	}
	cli.Say(p.cmd, "Keep their order: the chain ignores a source that comes before its target. Then run %s.", wanted.step("check"))
	if queue := chain.Queue(len(all)); queue.IsLate() {
		cli.Say(p.cmd, "WARNING: THESE MAY BE TOO LATE, so send them at once. No block can take the last before epoch %d, "+
			"and the contract is expected to close in epoch %d.", *queue.TakenIn, *queue.ClosesIn)
	}
	return nil
}

// exportCalls is register for the addresses that are contracts.
func (p openPool) exportCalls(
	ctx context.Context, chain *requests.Chain, plan *requests.Plan, contracts []duty.Address, wanted *izarTerms, terms registrationTerms,
) error {
	if err := checkAccepted(p.Definition().Network, terms.acceptsUnaudited); err != nil {
		return err
	}
	all, chainID, err := p.dueRequests(ctx, chain, plan, contracts, terms)
	if err != nil {
		return err
	}
	if all = slices.DeleteFunc(all, func(r requests.Request) bool { return !r.ByContract }); len(all) == 0 {
		cli.Say(p.cmd, "No call was written: no contract has one to make, or its targets' keys are not made yet.")
		return nil
	}
	return p.writeRegistrations(chain, chainID, all, wanted)
}

func (p openPool) register(ctx context.Context, wanted *izarTerms, terms registrationTerms) error {
	if err := checkAccepted(p.Definition().Network, terms.acceptsUnaudited); err != nil {
		return err
	}
	chain, err := p.readBeforeIzar(ctx, wanted)
	if err == nil {
		err = p.keepOutside(chain, wanted.outside)
	}
	if err != nil {
		return err
	}
	plan := chain.Plan(wanted.capEther)
	contracts, err := plan.ContractAddresses(ctx, p.Execution)
	if err != nil {
		return err
	}
	all, chainID, err := p.dueRequests(ctx, chain, plan, contracts, terms)
	if err != nil {
		return err
	}
	cli.Return(p.cmd, requestsResult{})
	if len(all) > 0 {
		if err := p.writeRegistrations(chain, chainID, all, wanted); err != nil {
			return err
		}
	}
	left := -len(all)
	for _, t := range plan.Targets {
		left += len(t.Unwritten)
	}
	switch keyless := len(plan.Keyless()); {
	case keyless > 0:
		return fmt.Errorf("%s must wait for %s: run %s, and then this again",
			cli.Counted(left, "validator"), cli.Counted(keyless, "key"), wanted.step("create --planned"))
	case plan.Unseen() != nil:
		return fmt.Errorf("nothing is written for %v or its sources, since fewer than three of its members show that they can sign: "+
			"see `splitkey pool status`, and run this again", plan.Unseen())
	case left > 0:
		return fmt.Errorf("--first-only leaves out %s: %s lists them", cli.Counted(left, "validator"), wanted.step("check"))
	case len(all) == 0:
		cli.Say(p.cmd, "With its queue, the chain lacks nothing of the plan, so nothing was written.")
	}
	return checkPlaced(plan)
}
