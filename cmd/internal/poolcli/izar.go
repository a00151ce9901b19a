package poolcli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/spf13/cobra"

	"github.com/splitkey/splitkey/cmd/internal/cli"
	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/base/xmss"
	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/keys/poolstate"
	"github.com/splitkey/splitkey/internal/pool/requests"
)

func izarCommand(o *poolOptions) *cobra.Command {
	return cli.Group("izar", "Take the validators through the Izar fork, which exits each one that has no hash-based key",
		izarPlanCommand(o), izarCreateCommand(o), izarAbandonCommand(o), izarRegisterCommand(o), izarCheckCommand(o))
}

func capFlag(cmd *cobra.Command) *uint16 {
	ether := cmd.Flags().Uint16("cap", requests.MostCap, "the most that one validator is to stake under Izar, in ETH; give each command the same")
	cli.Check(cmd, "cap", func() error {
		if *ether < requests.LeastCap || *ether > requests.MostCap {
			return fmt.Errorf("the chain takes a cap of %d to %d ETH", requests.LeastCap, requests.MostCap)
		}
		return nil
	})
	return ether
}

// readStakes reads the log, what the members hold of the leanXMSS keys, and what the chain has of each validator.
func (p openPool) readStakes(ctx context.Context) (*requests.Chain, error) {
	if err := p.ReadLog(ctx); err != nil {
		return nil, err
	}
	if _, err := p.Chain(ctx); err != nil {
		return nil, err
	}
	validators, err := p.ConfirmedStaking(ctx)
	if err := cmp.Or(err, p.CheckCurrent()); err != nil {
		return nil, err
	}
	p.Progress("reading the chain's state", 0, len(validators))
	chain, err := requests.Read(ctx, p.node, validators)
	if err != nil || len(chain.Unnamed) == 0 {
		return chain, err
	}
	names, err := p.FindIzarKeys(ctx, chain.Unnamed)
	if err != nil {
		return nil, err
	}
	keyed := maps.Clone(names)
	maps.DeleteFunc(keyed, func(_ tbls.PublicKey, name xmss.PublicKey) bool { return name == xmss.PublicKey{} })
	p.node.KnowIzarKeys(func() (map[tbls.PublicKey]xmss.PublicKey, error) { return keyed, nil })
	if chain, err = requests.Read(ctx, p.node, validators); err != nil {
		return nil, err
	}
	chain.Unnamed = slices.DeleteFunc(chain.Unnamed, func(key tbls.PublicKey) bool { _, isNamed := names[key]; return isNamed })
	return chain, nil
}

func (p openPool) readBeforeIzar(ctx context.Context) (*requests.Chain, error) {
	chain, err := p.readStakes(ctx)
	if err != nil {
		return nil, err
	}
	if chain.Epoch >= chain.Izar {
		return nil, fmt.Errorf("the Izar fork came in epoch %d, and registration is over: `splitkey pool status` shows what it has left", chain.Izar)
	}
	return chain, cmp.Or(chain.CheckCustomers(), chain.ReadRegistrations(ctx, p.node))
}

// beforeIzar is withPool for work on the chain's stakes and registrations.
func (o *poolOptions) beforeIzar(cmd *cobra.Command, work func(context.Context, openPool, *requests.Chain) error) error {
	return o.withPool(cmd, func(ctx context.Context, p openPool) error {
		chain, err := p.readBeforeIzar(ctx)
		if err != nil {
			return err
		}
		return work(ctx, p, chain)
	})
}

// plannedTarget is a line of a plan.
type plannedTarget struct {
	Key       tbls.PublicKey        `json:"pubkey"`
	Index     duty.ValidatorIndex   `json:"index"`
	Members   []cluster.OperatorID  `json:"members"`
	Address   duty.Address          `json:"withdrawal_address"`
	Gwei      uint64                `json:"planned_gwei"`
	HasKey    bool                  `json:"has_key"`
	Sources   []duty.ValidatorIndex `json:"sources"`
	Unwritten int                   `json:"unwritten"` // requests that the chain lacks
}

type unplacedValidator struct {
	Key tbls.PublicKey `json:"pubkey"`
	Why string         `json:"why"`
}

type shownPlan struct {
	Targets    []plannedTarget     `json:"targets"`
	Unplaced   []unplacedValidator `json:"unplaced"`
	NotOnChain int                 `json:"not_on_chain"`
}

func showPlan(chain *requests.Chain, plan *requests.Plan) shownPlan {
	shown := shownPlan{[]plannedTarget{}, []unplacedValidator{}, chain.Unknown}
	for _, t := range plan.Targets {
		sources := make([]duty.ValidatorIndex, len(t.Sources))
		for i, source := range t.Sources {
			sources[i] = source.Index
		}
		slices.Sort(sources)
		shown.Targets = append(shown.Targets,
			plannedTarget{t.Key, t.Index, t.Members, t.Credentials.Address(), t.PlannedGwei, t.XMSS != nil, sources, len(t.Unwritten)})
	}
	for _, v := range plan.Unplaced {
		shown.Unplaced = append(shown.Unplaced, unplacedValidator{v.Key, v.Why})
	}
	return shown
}

func izarPlanCommand(o *poolOptions) *cobra.Command {
	cmd := &cobra.Command{
		Use:   "plan",
		Short: "Show which validators are to get leanXMSS keys, and which are to be consolidated into them",
		Long: `Each key takes hours or days to make, so the plan has as few as the cap allows, spread over the operators.
A validator is only ever consolidated into one with the same withdrawal address. That happens at the fork: until then
every validator must keep running. The plan follows from the chain and this folder's keys, and changes nothing.`,
		Args: cobra.NoArgs,
	}
	capEther := capFlag(cmd)
	cli.Returns[shownPlan](cmd)
	o.readOnlyFlag(cmd)
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		o.onlyReads = true
		return o.beforeIzar(cmd, func(_ context.Context, p openPool, chain *requests.Chain) error {
			plan := chain.Plan(*capEther)
			cli.Show(cmd, showPlan(chain, plan), func(_ *cobra.Command, shown shownPlan) { p.printIzarPlan(chain, shown, *capEther) })
			return checkPlaced(plan)
		})
	}
	return cmd
}

// izarStep returns a command to name as the next step.
func izarStep(words string, capEther uint16) string {
	if capEther != requests.MostCap {
		words += fmt.Sprint(" --cap ", capEther)
	}
	return "`splitkey pool izar " + words + "`"
}

func (p openPool) printIzarPlan(chain *requests.Chain, plan shownPlan, capEther uint16) {
	names, rows := p.names(), []string{"TARGET\tKEY\tETH\tSOURCES\tMEMBERS"}
	var sources, keyless, unwritten int
	for i, t := range plan.Targets {
		key := "made"
		if !t.HasKey {
			key, keyless = "to make", keyless+1
		}
		sources, unwritten = sources+len(t.Sources), unwritten+t.Unwritten
		if i < mostListed {
			rows = append(rows, fmt.Sprintf("%d\t%s\t%s\t%d\t%s", t.Index, key, requests.Ether(t.Gwei), len(t.Sources), names.list(t.Members)))
		}
	}
	cli.Table(p.cmd, rows)
	if more := len(plan.Targets) - mostListed; more > 0 {
		cli.Say(p.cmd, "and %d more; --json lists all.", more)
	}
	cli.Say(p.cmd, "The plan has %s, and %s.", cli.Counted(len(plan.Targets), "target"), cli.Counted(sources, "source"))
	p.sayIzarsDate(chain)
	switch {
	case keyless > 0:
		cli.Say(p.cmd, "Next: %s makes %s.", izarStep("create --planned", capEther), cli.Counted(keyless, "key"))
	case unwritten > 0:
		cli.Say(p.cmd, "Next: %s writes %s.", izarStep("register", capEther), cli.Counted(unwritten, "transaction"))
	case len(plan.Targets) > 0:
		cli.Say(p.cmd, "The chain has all of that. %s says whether it is final.", izarStep("check", capEther))
	}
}

func (p openPool) sayIzarsDate(chain *requests.Chain) {
	if chain.Izar == requests.Undated {
		cli.Say(p.cmd, "Your beacon node has no date for Izar yet.")
	} else {
		cli.Say(p.cmd, "Izar comes in epoch %d, and this is epoch %d.", chain.Izar, chain.Epoch)
	}
	if chain.Unknown > 0 {
		cli.Say(p.cmd, "That leaves out %s that the chain does not have yet. Run this again once it does.", cli.Counted(chain.Unknown, "validator"))
	}
}

func checkPlaced(plan *requests.Plan) error {
	if len(plan.Unplaced) == 0 {
		return nil
	}
	first := plan.Unplaced[0]
	return fmt.Errorf("the plan leaves out %s, such as %v: %s", cli.Counted(len(plan.Unplaced), "validator"), first.Stake, first.Why)
}

// plannedFlag adds --planned to a command that has validatorArgs.
func plannedFlag(cmd *cobra.Command) *bool {
	// Saves listing the plan's targets. Off, since the arguments name the validators otherwise. Turn it on to follow the
	// plan. Its gain was not measured: journal/decisions/izar-registration.md.
	planned := cmd.Flags().Bool("planned", false, "those targets of \"pool izar plan\" that have no key yet")
	named := cmd.Args
	cmd.Args = func(cmd *cobra.Command, args []string) error {
		switch others := len(args) > 0 || cmd.Flags().Changed("all"); {
		case *planned == others:
			return errors.New("give either --planned, or the validators' public keys, or --all")
		case *planned:
			return nil
		}
		return named(cmd, args)
	}
	return planned
}

func (o *poolOptions) withKeylessTargets(
	cmd *cobra.Command, capEther uint16, work func(context.Context, openPool, []tbls.PublicKey) error,
) error {
	return o.beforeIzar(cmd, func(ctx context.Context, p openPool, chain *requests.Chain) (err error) {
		plan := chain.Plan(capEther)
		if keys := plan.Keyless(); len(keys) > 0 {
			err = work(ctx, p, keys)
		} else {
			cli.Return(cmd, outcomeResult{})
			cli.Say(cmd, "The plan has no target that lacks a key.")
		}
		return cmp.Or(err, checkPlaced(plan))
	})
}

func izarRegisterCommand(o *poolOptions) *cobra.Command {
	cmd := &cobra.Command{
		Use:   "register",
		Short: "Write the transactions by which the withdrawal addresses register the plan's keys and consolidations",
		Long: `It writes only what the chain lacks or has wrong, and sends nothing. Registration opens with the Heze fork.
A registration counts only if its LATEST write is final when Izar comes. So never send a file twice, or near the fork.
` + aboutRequestFiles,
		Args: cobra.NoArgs,
	}
	capEther := capFlag(cmd)
	// Lets keys be registered on mainnet. Off, since the construction has no proof and has had no audit. Turn it on if being
	// exited at Izar would be worse. It gains nothing that could be measured: journal/decisions/izar-registration.md.
	accepted := cmd.Flags().Bool("accept-unaudited", false, "accept that threshold leanXMSS has had no audit; mainnet needs this")
	// Lets a late pool register at all. Off, since a file from before that is still unsent would be written over. Turn it
	// on if there is none. It gains nothing that could be measured: journal/decisions/izar-registration.md.
	firstOnly := cmd.Flags().Bool("first-only", false,
		fmt.Sprintf("write only for validators that have no registration; a public network needs this in the last %d epochs", requests.ClosingEpochs))
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		return o.withPool(cmd, func(ctx context.Context, p openPool) error {
			network := p.Definition().Network
			if err := checkAccepted(network, *accepted); err != nil {
				return err
			}
			_, isPublic := network.Known()
			return p.register(ctx, *capEther, requests.Timing{Public: isPublic, FirstOnly: *firstOnly})
		})
	}
	cli.Returns[requestsResult](cmd)
	return cmd
}

func checkAccepted(network duty.Network, acceptsUnaudited bool) error {
	if known, _ := network.Known(); known.Name == "mainnet" && !acceptsUnaudited {
		return poolstate.ErrUnaudited
	}
	return nil
}

func (p openPool) register(ctx context.Context, capEther uint16, timing requests.Timing) error {
	chain, err := p.readBeforeIzar(ctx)
	if err != nil {
		return err
	}
	chainID, err := p.Execution.ChainID(ctx)
	if err != nil {
		return err
	}
	plan := chain.Plan(capEther)
	all, err := chain.Register(plan, chainID, timing)
	if errors.Is(err, requests.ErrClosing) {
		return fmt.Errorf("%w: if no earlier file is still to be sent, give --first-only", err)
	} else if err != nil {
		return err
	}
	cli.Return(p.cmd, requestsResult{})
	if len(all) > 0 {
		if err := p.writeRequests("izar", chainID, all); err != nil {
			return err
		}
		cli.Say(p.cmd, "Keep their order: the chain ignores a source that comes before its target. Then run %s.", izarStep("check", capEther))
	}
	left := -len(all)
	for _, t := range plan.Targets {
		left += len(t.Unwritten)
	}
	switch keyless := len(plan.Keyless()); {
	case keyless > 0:
		return fmt.Errorf("%s must wait for %s: run %s, and then this again",
			cli.Counted(left, "validator"), cli.Counted(keyless, "key"), izarStep("create --planned", capEther))
	case plan.Unseen() != nil:
		return fmt.Errorf("nothing is written for %v or its sources, since fewer than three of its members show that they can sign: "+
			"see `splitkey pool status`, and run this again", plan.Unseen())
	case left > 0:
		return fmt.Errorf("--first-only leaves out %s: %s lists them", cli.Counted(left, "validator"), izarStep("check", capEther))
	case len(all) == 0:
		cli.Say(p.cmd, "The chain lacks nothing of the plan, so nothing was written.")
	}
	return checkPlaced(plan)
}

func izarCheckCommand(o *poolOptions) *cobra.Command {
	cmd := &cobra.Command{
		Use:   "check",
		Short: "Hold each registration on the chain against the pool's certificates, and say what Izar would do now",
		Long: `It compares each key, VRF root and cap, and each source's withdrawal address with its target's.
It fails unless every registration is right and final. It reads the node's whole state: some hundreds of MB on mainnet.`,
		Args: cobra.NoArgs,
	}
	capEther := capFlag(cmd)
	cli.Returns[requests.Forecast](cmd)
	o.readOnlyFlag(cmd)
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		o.onlyReads = true
		return o.beforeIzar(cmd, func(_ context.Context, p openPool, chain *requests.Chain) error {
			forecast := chain.Forecast(*capEther)
			cli.Show(cmd, forecast, func(cmd *cobra.Command, f requests.Forecast) {
				printForecast(cmd, f)
				p.sayIzarsDate(chain)
			})
			if forecast.Troubled > 0 {
				return cli.Unhealthy.Errorf("the pool has %s not ready for Izar: %s says what to do",
					cli.Counted(forecast.Troubled, "validator"), izarStep("plan", *capEther))
			}
			return nil
		})
	}
	return cmd
}

func printForecast(cmd *cobra.Command, f requests.Forecast) {
	const mostNamed = 3
	for _, meaning := range requests.Fates {
		count, named := f.Fates[meaning.Fate], 0
		if count > 0 {
			cli.Say(cmd, "%s would be %s.", cli.Counted(count, "validator"), meaning.Words)
		}
		for i := 0; i < len(f.Validators) && named < mostNamed && !meaning.Fate.IsWell(); i++ {
			if v := f.Validators[i]; v.Fate == meaning.Fate {
				cli.Say(cmd, "  %d  %v", v.Index, v.Key)
				named++
			}
		}
		if named > 0 && count > named {
			cli.Say(cmd, "  and %d more; --json lists all.", count-named)
		}
	}
}
