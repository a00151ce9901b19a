package poolcli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/splitkey/splitkey/cmd/internal/cli"
	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/base/xmss"
	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/eth/request"
	"github.com/splitkey/splitkey/internal/keys/mandate"
	"github.com/splitkey/splitkey/internal/pool/coordinator"
	"github.com/splitkey/splitkey/internal/pool/input"
	"github.com/splitkey/splitkey/internal/pool/requests"
)

func izarCommand(o *poolOptions) *cobra.Command {
	return cli.Group("izar", "Take the validators through the Izar fork, which exits each one that has no hash-based key",
		izarPlanCommand(o), izarCreateCommand(o), izarAbandonCommand(o), izarRegisterCommand(o), izarCheckCommand(o))
}

// izarTerms are what a person says of a plan for Izar.
type izarTerms struct {
	capEther uint16
	outside  *outsideLists
}

func izarFlags(cmd *cobra.Command) *izarTerms {
	terms := &izarTerms{outside: outsideFlags(cmd)}
	cmd.Flags().Uint16Var(&terms.capEther, "cap", requests.MostCap, "the most that one validator is to stake under Izar, in ETH; give each command the same")
	cli.Check(cmd, "cap", func() error {
		if terms.capEther < requests.LeastCap || terms.capEther > requests.MostCap {
			return fmt.Errorf("the chain takes a cap of %d to %d ETH", requests.LeastCap, requests.MostCap)
		}
		return nil
	})
	return terms
}

// depth is how much a command reads beyond the beacon chain's state.
type depth int

const (
	stateOnly     depth = iota
	allTransfers        // the queues and the files, and the registrations for Izar if the pool can have some
	registrations       // those in any case
)

// readStakes reads the log, what the members hold of the leanXMSS keys, and what the chain has of each validator.
func (p openPool) readStakes(ctx context.Context, outside []input.Listed, depth depth) (*requests.Chain, error) {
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
	reader := coordinator.StakeReader(p.Pool)
	reader.SkipsIzar = depth == stateOnly || depth == allTransfers && len(outside) == 0 && !requests.MayBeRegistered(validators)
	if depth == stateOnly {
		reader.Executions, reader.Files = nil, requests.Files{}
	}
	read := func() (*requests.Chain, error) { return reader.Read(ctx, validators, outside...) }
	chain, err := read()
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
	if chain, err = read(); err != nil {
		return nil, err
	}
	chain.Unnamed = slices.DeleteFunc(chain.Unnamed, func(key tbls.PublicKey) bool { _, isNamed := names[key]; return isNamed })
	return chain, nil
}

func (p openPool) readBeforeIzar(ctx context.Context, terms *izarTerms) (*requests.Chain, error) {
	saved, err := requests.LoadOutside(p.dir)
	if err != nil {
		return nil, err
	}
	chain, err := p.readStakes(ctx, append(saved, terms.outside.listed...), registrations)
	if err != nil {
		return nil, err
	}
	if chain.Epoch >= chain.Izar {
		return nil, fmt.Errorf("the Izar fork came in epoch %d, and registration is over: `splitkey pool status` shows what it has left", chain.Izar)
	}
	p.sayOutside(chain)
	return chain, chain.CheckCustomers()
}

// beforeIzar is withPool for work on the chain's stakes and registrations.
func (o *poolOptions) beforeIzar(cmd *cobra.Command, terms *izarTerms, work func(context.Context, openPool, *requests.Chain) error) error {
	return o.withPool(cmd, func(ctx context.Context, p openPool) error {
		chain, err := p.readBeforeIzar(ctx, terms)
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
	Unwritten int                   `json:"unwritten"` // requests that neither the chain nor the contract's queue has
}

type unplacedValidator struct {
	Key tbls.PublicKey `json:"pubkey"`
	Why string         `json:"why"`
}

type shownPlan struct {
	Targets    []plannedTarget     `json:"targets"`
	Unplaced   []unplacedValidator `json:"unplaced"`
	NotOnChain int                 `json:"not_on_chain"`
	Outside    int                 `json:"outside"` // sources that another program runs
	// Contracts are the withdrawal addresses for which no wallet can send a transaction.
	Contracts []duty.Address  `json:"contract_addresses"`
	Queue     *requests.Queue `json:"queue"`
	// Hours is how long the keys that are to make will take, at the usual size. It is nil if none is, or no speed is known.
	Hours      *float64             `json:"hours"`
	Unmeasured []cluster.OperatorID `json:"unmeasured"` // members of those whose speed is taken to be the median
}

func showPlan(chain *requests.Chain, plan *requests.Plan, contracts []duty.Address) shownPlan {
	shown := shownPlan{[]plannedTarget{}, []unplacedValidator{}, chain.Unknown + len(chain.Unlisted), 0, contracts, chain.Queue(0), nil, nil}
	var took time.Duration
	if took, shown.Unmeasured = chain.Speeds.Predict(plan, mandate.UsualLeaves); took > 0 {
		shown.Hours = new(took.Hours())
	}
	for _, t := range plan.Targets {
		sources := make([]duty.ValidatorIndex, len(t.Sources))
		for i, source := range t.Sources {
			if sources[i] = source.Index; source.IsOutside {
				shown.Outside++
			}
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
every validator must keep running. The plan follows from the chain and this folder's keys, and changes nothing.
It prefers fast committees, and predicts the hours. For that each operator probes its uplink for ten seconds, once a day.
It names each withdrawal address that is a contract. Only that contract can register its validators.
A speed is its operator's own word, so speed wins nobody more than one key over an even share.
A target is active, and has four members that can sign for it. No command sends a target's exit without its sources'.
A worn key gets no new source. A validator that a delegated key has ordered is a target only in the folder that wrote its
deposit, or once you have named it to "pool izar create".
The fork drops a pending consolidation unless its target has a key of its own, so the plan gives it one.
In a public network's last 1000 epochs, that key must be registered before "pool request consolidate" takes the target.
` + aboutOutsideAtIzar,
		Args: cobra.NoArgs,
	}
	wanted := izarFlags(cmd)
	// Lets a contract's owner begin before the other addresses do. Off, since a plan changes nothing, and `register` writes
	// the same calls. Turn it on to hand them over. It gains nothing that could be measured: journal/decisions/izar-queue.md.
	exports := cmd.Flags().Bool("export-calls", false, "also write the plain calls of each withdrawal address that is a contract, as \"register\" would")
	terms := registrationFlags(cmd)
	cli.Returns[shownPlan](cmd)
	o.readOnlyFlag(cmd)
	cmd.MarkFlagsMutuallyExclusive("export-calls", "read-only")
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		o.onlyReads = !*exports
		return o.beforeIzar(cmd, wanted, func(ctx context.Context, p openPool, chain *requests.Chain) error {
			plan := p.planBySpeed(ctx, chain, wanted.capEther)
			contracts, err := plan.ContractAddresses(ctx, p.Execution)
			if err != nil {
				return err
			}
			if *exports {
				if err := p.exportCalls(ctx, chain, plan, contracts, wanted, *terms); err != nil {
					return err
				}
			}
			cli.Show(cmd, showPlan(chain, plan, contracts), func(_ *cobra.Command, shown shownPlan) { p.printIzarPlan(chain, shown, wanted) })
			return checkPlaced(plan)
		})
	}
	return cmd
}

// step returns a command to name as the next step.
func (t *izarTerms) step(words string) string {
	if t.capEther != requests.MostCap {
		words += fmt.Sprint(" --cap ", t.capEther)
	}
	return "`splitkey pool izar " + words + t.outside.flags() + "`"
}

func (p openPool) printIzarPlan(chain *requests.Chain, plan shownPlan, wanted *izarTerms) {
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
	if plan.Outside > 0 {
		cli.Say(p.cmd, "Another program runs %d of those sources, and must do so until the fork.", plan.Outside)
	}
	p.sayHours(plan, keyless)
	for _, address := range plan.Contracts {
		cli.Say(p.cmd, "The withdrawal address %v is a CONTRACT. Ask its owner now whether it can call %v, as a Safe can; "+
			"if not, Izar exits its validators. --export-calls writes those calls.", address, request.Registrations)
	}
	p.sayIzarsDate(chain)
	sayQueue(p.cmd, plan.Queue)
	switch {
	case plan.Queue.State == requests.Closed:
	case keyless > 0:
		cli.Say(p.cmd, "Next: %s makes %s.", wanted.step("create --planned"), cli.Counted(keyless, "key"))
	case unwritten > 0:
		cli.Say(p.cmd, "Next: %s writes %s.", wanted.step("register"), cli.Counted(unwritten, "transaction"))
	case len(plan.Targets) > 0:
		cli.Say(p.cmd, "The chain or its queue has all of that. %s says whether it is final.", wanted.step("check"))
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
		case others && cmd.Flags().Changed("outside"):
			return errors.New("--outside changes only the plan, so it needs --planned")
		case *planned:
			return nil
		}
		return named(cmd, args)
	}
	return planned
}

func (o *poolOptions) withKeylessTargets(
	cmd *cobra.Command, wanted *izarTerms, work func(context.Context, openPool, []tbls.PublicKey) error,
) error {
	return o.beforeIzar(cmd, wanted, func(ctx context.Context, p openPool, chain *requests.Chain) (err error) {
		if err := p.keepOutside(chain, wanted.outside); err != nil {
			return err
		}
		plan := p.planBySpeed(ctx, chain, wanted.capEther)
		if keys := plan.Keyless(); len(keys) > 0 {
			err = work(ctx, p, keys)
		} else {
			cli.Return(cmd, outcomeResult{})
			cli.Say(cmd, "The plan has no target that lacks a key.")
		}
		return cmp.Or(err, checkPlaced(plan))
	})
}
