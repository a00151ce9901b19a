package poolcli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/big"
	"path/filepath"
	"regexp"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/splitkey/splitkey/cmd/internal/cli"
	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/eth/deposit"
	"github.com/splitkey/splitkey/internal/pool/coordinator"
	"github.com/splitkey/splitkey/internal/pool/requests"
)

const aboutRequestFiles = `The transactions go into a new folder under requests/, both as one list and as batches for a Safe's Transaction Builder.
Send them in one of the two forms, from each validator's withdrawal address.`

const aboutForecast = `It also writes nothing if stake would be paid out, be exited at Izar, or come under an unfit key. That counts all that is
pending or queued, and the unsent files of each folder with this store. The execution node must take eth_call with a state override.`

const consolidations = "consolidate"

// regardlessFlag adds the word by which a person ends a validator whatever the forecast says.
func regardlessFlag(cmd *cobra.Command, regardless *bool) {
	// Saves the forecast's time, and needs no execution node. Off, since other stake may count on the validator. Turn it on
	// if an exit is urgent: journal/decisions/one-forecast.md.
	cmd.Flags().BoolVar(regardless, "regardless", false, "exit even if that costs other validators' stake, or if that cannot be found out")
}

type requestsResult struct {
	Transactions int     `json:"transactions"`
	File         string  `json:"file,omitempty"` // the batches for a Safe lie beside it
	Novelty      novelty `json:"novelty,omitempty"`
	New          bool    `json:"new"` // there is a file, and its novelty is not `repeat`
}

// asking makes one validator's request.
type asking func(*requests.Chain, *requests.Stake) (requests.Request, error)

func requestCommand(o *poolOptions) *cobra.Command {
	compound := o.requestCommand("compound", "Write the requests that change validators' credentials to type 0x02, which cannot be undone",
		false, nil, (*requests.Chain).Compound)
	exit := o.requestCommand("exit", "Write the requests that exit validators without their keys; under Izar nothing else can",
		true, nil, (*requests.Chain).Exit)
	return cli.Group("request", "Write the transactions by which a withdrawal address acts on its validators",
		compound, consolidateCommand(o), withdrawCommand(o), exit)
}

// heirs are the targets of consolidations, and the outside validators that go into them.
type heirs struct {
	keys    []tbls.PublicKey
	outside *outsideLists
}

func consolidateCommand(o *poolOptions) *cobra.Command {
	var into []string
	var choose func(*requests.Stake) *requests.Stake
	h := new(heirs)
	cmd := o.requestCommand(consolidations, "Write the requests that exit validators, and move their stake into others of the pool's", true,
		h, func(chain *requests.Chain, source *requests.Stake) (requests.Request, error) {
			if choose == nil {
				targets, err := chooseStakes(chain, h.keys)
				if err != nil {
					return requests.Request{}, fmt.Errorf("--into: %w", err)
				}
				choose = chain.Chooser(targets)
			}
			return chain.Consolidate(source, choose(source))
		})
	cmd.Use += "|--outside FILE"
	cmd.Long += "\n" + aboutOutside
	h.outside = outsideFlags(cmd)
	named := cmd.Args
	cmd.Args = func(cmd *cobra.Command, args []string) (err error) {
		if h.keys, err = parseKeys(into); err != nil {
			return errors.New("--into takes a validator's public key, which has 96 hex digits")
		}
		if len(h.outside.paths) == 0 {
			return named(cmd, args)
		}
		if len(args) > 0 || cmd.Flags().Changed("all") {
			return errors.New("give either the pool's validators or --outside; repeat that flag for each file, or name their folder")
		}
		return nil
	}
	cmd.Flags().StringArrayVar(&into, "into", nil,
		"the `0xKEY` of a target, which has type 0x02; repeat it, and each source goes into one with its withdrawal address and room")
	cli.RequireFlags(cmd, "into")
	return cmd
}

func withdrawCommand(o *poolOptions) *cobra.Command {
	var amount string
	var gwei uint64
	cmd := o.requestCommand(requests.Withdrawals, "Write the requests that pay a part of validators' balances to their withdrawal addresses", false,
		nil, func(chain *requests.Chain, s *requests.Stake) (requests.Request, error) {
			return chain.Withdraw(s, gwei)
		})
	cmd.Flags().StringVar(&amount, "amount", "", "what to take from each validator, in `ETH`, such as 8 or 0.25")
	cli.Check(cmd, "amount", func() (err error) {
		gwei, err = parseEther(amount)
		return err
	})
	cli.RequireFlags(cmd, "amount")
	return cmd
}

// decimalEther has no comma, which some write for thousands and some for the point.
var decimalEther = regexp.MustCompile(`^\d{0,6}(\.\d{0,9})?$`)

func parseEther(text string) (gwei uint64, _ error) {
	text = strings.TrimSpace(text)
	if decimalEther.MatchString(text) {
		if ether, ok := new(big.Rat).SetString(text); ok && ether.Sign() > 0 {
			return ether.Mul(ether, big.NewRat(deposit.GweiPerEther, 1)).Num().Uint64(), nil
		}
	}
	return 0, errors.New("give an amount above zero and under a million, in digits with a point and at most nine places, such as 8 or 0.25")
}

// requestCommand returns a command that writes one request for each named validator. If the request endsValidator, it is
// held against the forecast too. Only a consolidation has heirs.
func (o *poolOptions) requestCommand(kind, short string, endsValidator bool, h *heirs, ask asking) *cobra.Command {
	cmd := &cobra.Command{
		Use: kind + " 0xKEY...|--all", Short: short,
		Long: short + ".\nIt sends nothing, and writes nothing if the chain would ignore one of the requests.\n" + aboutRequestFiles,
	}
	keys := validatorArgs(cmd)
	regardless := new(bool)
	if endsValidator {
		cmd.Long += "\n" + aboutForecast
		if h == nil {
			regardlessFlag(cmd, regardless)
		}
	}
	h = cmp.Or(h, &heirs{outside: new(outsideLists)})
	cli.Returns[requestsResult](cmd)
	fee := cmd.Flags().Uint64("fee", 0, "what each request pays its contract, in `WEI`; none of it comes back (default: 8 times the price, and at least 1 gwei)")
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		return o.withPool(cmd, func(ctx context.Context, p openPool) error {
			depth := stateOnly
			if endsValidator && !*regardless {
				depth = allTransfers
			}
			chain, err := p.readStakes(ctx, h.outside.listed, depth)
			if err != nil && depth == allTransfers && len(h.keys) == 0 {
				return fmt.Errorf("%w; if the exit is urgent, --regardless does without the forecast", err)
			}
			if err != nil {
				return err
			}
			stakes, err := chooseStakes(chain, *keys)
			if len(h.outside.listed) > 0 {
				stakes, err = p.chooseOutside(chain)
			}
			if err != nil {
				return err
			}
			chain.WindsDown = len(*keys)+len(h.keys) == 0
			all, err := p.askEach(chain, stakes, ask)
			var first []requests.Request
			if err == nil && depth == allTransfers {
				if first, err = chain.Settle(all); err != nil {
					err = fmt.Errorf("nothing was written, since %w", err)
				}
			}
			if voided := chain.MayBeVoided(all); err == nil && voided != nil {
				cmd.PrintErrf("WARNING: %s.\n", cli.Printable(voided.Error()))
			}
			if err == nil && len(all) > 0 {
				err = p.priceAndWrite(ctx, chain, kind, first, all, *fee)
			}
			if err == nil && len(*keys)+len(h.outside.listed) == 0 && len(chain.Unnamed) > 0 {
				return errUnnamed(chain.Unnamed...)
			}
			return err
		})
	}
	return cmd
}

// chooseStakes returns the validators with these keys, each once. With no keys it returns all that are not leaving.
// A stopped validator counts only if it is named.
func chooseStakes(chain *requests.Chain, keys []tbls.PublicKey) (chosen []*requests.Stake, _ error) {
	wanted := map[tbls.PublicKey]bool{}
	for _, key := range keys {
		wanted[key] = true
	}
	for _, s := range slices.Concat(chain.Stakes, chain.Stopped) {
		if !s.IsOutside && (wanted[s.Key] || len(keys) == 0 && !s.Stopped && !s.Status.Leaving()) {
			chosen = append(chosen, s)
			delete(wanted, s.Key)
		}
	}
	for key := range wanted {
		if slices.Contains(chain.Unnamed, key) {
			return nil, errUnnamed(key)
		}
		return nil, fmt.Errorf("%v is no validator of this pool, or the chain does not have it yet. "+
			"A consolidation takes another program's validators with --outside", key)
	}
	slices.SortFunc(chosen, func(a, b *requests.Stake) int { return cmp.Compare(a.Index, b.Index) })
	return chosen, nil
}

func (p openPool) askEach(chain *requests.Chain, stakes []*requests.Stake, ask asking) (all []requests.Request, _ error) {
	refused := 0
	for _, s := range stakes {
		r, err := ask(chain, s)
		if err == nil {
			all = append(all, r)
			continue
		}
		if !errors.Is(err, requests.ErrNeedless) {
			refused++
		}
		if len(stakes) <= mostListed || !errors.Is(err, requests.ErrNeedless) && refused <= mostListed {
			p.cmd.PrintErrf("Validator %d (%v): %s.\n", s.Index, s.Key, cli.Printable(err.Error()))
		}
	}
	if refused > 0 {
		return nil, fmt.Errorf("the request cannot be made for %s, so nothing was written", cli.Counted(refused, "validator"))
	}
	if len(all) == 0 {
		cli.Return(p.cmd, requestsResult{})
	}
	if len(all)+len(chain.Unnamed) == 0 {
		cli.Say(p.cmd, "No validator needs this request, so nothing was written.")
	}
	return all, nil
}

func (p openPool) priceAndWrite(ctx context.Context, chain *requests.Chain, kind string, first, all []requests.Request, chosenFee uint64) error {
	chainID, err := p.Execution.ChainID(ctx)
	if err != nil {
		return err
	}
	fee, err := requests.Price(ctx, p.Execution, all, chosenFee)
	if err != nil {
		return err
	}
	if err := p.writeRequests(chain, kind, chainID, slices.Concat(first, all)); err != nil {
		return err
	}
	if len(first) > 0 {
		cli.Say(p.cmd, "Keep their order: they begin by giving the target %s for Izar, for no fee. Then run `splitkey pool izar check`.",
			cli.Counted(len(first), "source"))
	}
	cli.Say(p.cmd, "Each pays a fee of %d wei, and fails if the contract's price has passed that by then.", fee)
	return nil
}

func (p openPool) writeRequests(chain *requests.Chain, kind string, chainID uint64, all []requests.Request) error {
	written, err := requests.WriteOnce(p.Folder().Store, p.dir, kind, chainID, all)
	if err == nil {
		err = coordinator.StakeReader(p.Pool).Files.Note(chain, filepath.Join(written.Dir, requests.TransactionsFile), requests.TransfersIn(all))
	}
	if err != nil {
		return err
	}
	n := isFirstInFolder
	for _, path := range written.CallFiles {
		cli.Say(p.cmd, "  %s (plain calls, for the owner of that contract)", path)
	}
	if written.Again {
		n = isRepeat
	} else if kind == requests.Withdrawals {
		n = isFirstInStore
	}
	cli.Return(p.cmd, requestsResult{len(all), filepath.Join(written.Dir, requests.TransactionsFile), n, n != isRepeat})
	from := fmt.Sprint(written.Addresses, " withdrawal addresses")
	if written.Addresses == 1 {
		from = all[0].From.String()
	}
	cli.Say(p.cmd, "Wrote %s, and sent none. Send each once, from %s, in one of these forms:", cli.Counted(len(all), "transaction"), from)
	cli.Say(p.cmd, "  %s", filepath.Join(written.Dir, requests.TransactionsFile))
	cli.Say(p.cmd, "  %s (%s for a Safe)", filepath.Join(written.Dir, "safe-*.json"), cli.Counted(written.Batches, "file"))
	if written.Again {
		cli.Say(p.cmd, "WARNING: An earlier command has written the same ones. Look whether those are on their way.")
	} else if kind == requests.Withdrawals {
		cli.Say(p.cmd, "A folder with a store of its own may have written the same ones: nothing would show that here.")
	} else if kind == consolidations {
		cli.Say(p.cmd, "A folder with a store of its own may have written others into the same targets: nothing shows those until they are sent.")
	}
	return nil
}

func errUnnamed(keys ...tbls.PublicKey) error {
	return cli.Incomplete.Errorf("this LEAVES OUT %s that the chain may list under a leanXMSS key, such as %v. Neither this folder nor "+
		"the members gave that key: copy the certificates from the folder that made it, or bring the members back",
		cli.Counted(len(keys), "validator"), keys[0])
}
