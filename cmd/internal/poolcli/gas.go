package poolcli

import (
	"context"
	"errors"
	"fmt"
	"math/big"
	"os"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/splitkey/splitkey/cmd/internal/cli"
	"github.com/splitkey/splitkey/internal/base/fanout"
	"github.com/splitkey/splitkey/internal/eth/anchor"
	"github.com/splitkey/splitkey/internal/eth/beacon"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/eth/execution"
	"github.com/splitkey/splitkey/internal/eth/wallet"
	"github.com/splitkey/splitkey/internal/pool/coordinator"
	"github.com/splitkey/splitkey/internal/pool/folder"
	"github.com/splitkey/splitkey/internal/pool/sender"
)

// mostGasPrice, in gwei, is far above any price that Ethereum has seen.
const mostGasPrice = 100_000

// paymentFlags are for a command that may send transactions.
func (o *poolOptions) paymentFlags(cmd *cobra.Command) {
	o.gasPriceFlag(cmd)
	// Lets a hardware wallet or a multisig pay. Off, since the command then ends at each step that needs a block, and must
	// be run again. Set it if no ether may lie in the pool's folder. Its gain was not measured:
	// journal/decisions/pool-on-the-chain.md.
	cmd.Flags().StringVar(&o.payment.ExportTo, "transactions", "",
		"send nothing, and write the transactions to this new `FILE` for another wallet; then run the command again")
	cli.Check(cmd, "transactions", func() error {
		if strings.TrimSpace(o.payment.ExportTo) == "" { // an unset variable must not have the folder's account pay
			return errors.New("name a new file")
		}
		if _, err := os.Lstat(o.payment.ExportTo); err == nil { // before anything is dealt
			return errors.New("it exists already, and was left as it is: name a new file")
		}
		return nil
	})
}

func (o *poolOptions) gasPriceFlag(cmd *cobra.Command) {
	cmd.Flags().Uint64Var(&o.maxGasPrice, "max-gas-price", wallet.DefaultMaxGasPrice/wallet.Gwei,
		"the most to pay for gas, in `GWEI`")
	cli.Check(cmd, "max-gas-price", cli.Between(&o.maxGasPrice, 1, mostGasPrice))
}

// executionURLs returns the execution nodes that the flags name, or else pool.yaml, or else the beacon nodes.
func (o *poolOptions) executionURLs() []string {
	if len(o.executions) > 0 {
		return o.executions
	}
	if config, err := o.loadConfig(); err == nil && len(config.Execution) > 0 {
		return config.Execution
	}
	urls, _ := o.beaconURLs() // a command that needs a node has said what is wrong with them
	return urls
}

// connect gives a pool its nodes. Of several execution nodes it takes the first that answers. node may be nil.
func (o *poolOptions) connect(ctx context.Context, p *coordinator.Pool, node *beacon.Client) (err error) {
	p.Timeout, p.Payment, p.Sockets = o.timeout, o.payment, o.seams.Sockets
	p.Payment.MaxGasPrice = o.maxGasPrice * wallet.Gwei
	if node != nil {
		p.Beacon = node
	}
	if p.Executions, err = o.executionNodes(p.Definition().Network, node); err != nil || len(p.Executions) == 0 {
		return err
	}
	first := 0
	if len(p.Executions) > 1 {
		const grace = time.Second
		ctx, cancel := context.WithTimeout(ctx, o.timeout)
		defer cancel()
		first, _ = fanout.First(ctx, len(p.Executions), grace, func(ctx context.Context, i int) error {
			_, err := p.Executions[i].Head(ctx)
			return err
		})
	}
	p.Execution = p.Executions[max(first, 0)] // if none answers, the command says what is wrong with the first
	return nil
}

// executionNodes returns a client of each execution node. node may be nil.
func (o *poolOptions) executionNodes(network duty.Network, node *beacon.Client) (all []*execution.Client, _ error) {
	config := execution.Config{Network: network, Sockets: o.seams.Sockets}
	if node != nil {
		config.ChainID = node.ChainID
	}
	for _, url := range o.executionURLs() {
		client, err := execution.New(url, config)
		if err != nil {
			return nil, err
		}
		all = append(all, client)
	}
	return all, nil
}

func (o *poolOptions) sayCost(cmd *cobra.Command, cost sender.Cost) {
	payer := fmt.Sprintf("Account %v pays, and holds %s ETH.", cost.Account, wallet.Ether(cost.Balance))
	if o.payment.ExportTo != "" {
		payer = "Your wallet pays."
	}
	cmd.PrintErrf("This takes %s and %d gas: about %s ETH at %.3g gwei, with the contract's fees. %s\n",
		cli.Counted(cost.Transactions, "transaction"), cost.Gas, wallet.Ether(cost.Likely), float64(cost.GasPrice)/wallet.Gwei, payer)
}

// payerResult has its amounts as decimal text, since they do not fit a JSON number.
type payerResult struct {
	Account duty.Address `json:"account"`
	Balance string       `json:"balance_wei,omitempty"`
	Sent    string       `json:"sent_wei,omitempty"`
}

func payerCommand(o *poolOptions) *cobra.Command {
	cmd := &cobra.Command{
		Use:   "payer",
		Short: "Show the account that pays for the pool's gas and its balance, or take its ether out",
		Long: `Each change to a pool is a transaction. The account in the folder's ` + folder.PayerFile + ` pays for it.
Send it only what a few changes cost, since whoever has the folder and its password can spend that.
Each command says its cost before it sends. --send-to takes the ether out again.
The account can order nothing. To pay from another wallet, give a command --transactions.

A command hands each transaction to all of its execution nodes, and resends one that a reorg drops. If a reorg makes one
fail or void, it pays again only if a second node shows that too, and otherwise stops.
Each raised offer stays under --max-gas-price, and the last has eight times the tip, since no node takes a further one.
A command waits four blocks for what an earlier one has sent, and then replaces it, or cancels it with an empty transfer.
A listing, a dry run or an exit of named validators cancels nothing.
It gives up within 5 minutes if the account runs short, or if every execution node fails, lags or names no final block.
Without finality, the auto-replacer and the API's jobs free the folder at once, and go on later.
Once most operators have new addresses, the next command that deals shares pays for a record of those.

With --transactions, the deadline is as a rule 15 epochs ahead, and a policy begins four epochs after it.
"pool auto-replace" and a single validator's "pool policy" need no second run.`,
		Args: cobra.NoArgs,
	}
	var to duty.Address
	cmd.Flags().Var(addressFlag{&to}, "send-to", "send all of the account's ether to this `ADDRESS`")
	// Lets a script run this. Off, since a transfer cannot be undone. Turn it on for an address that you have checked.
	// Its gain was not measured: journal/decisions/pool-on-the-chain.md.
	yes := cmd.Flags().Bool("yes", false, "do not ask before sending")
	o.gasPriceFlag(cmd)
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		o.mayMakeKey, o.mayBeBehind = true, true
		o.onlyReads = to == duty.Address{}
		return o.withPool(cmd, func(ctx context.Context, p openPool) error {
			result := new(payerResult)
			if to != (duty.Address{}) {
				sent, err := p.emptyPayer(ctx, to, *yes)
				if err != nil {
					return err
				}
				result.Sent = sent.String()
			}
			account, balance, err := p.Payer(ctx)
			if account != (duty.Address{}) {
				result.Account = account
				cli.Return(cmd, result)
				cli.Say(cmd, "The account %v pays for this folder's gas.", account)
			}
			if err == nil {
				result.Balance = balance.String()
				cli.Say(cmd, "It holds %s ETH.", wallet.Ether(balance))
			}
			return err
		})
	}
	cli.Returns[payerResult](cmd)
	return cmd
}

func (p openPool) emptyPayer(ctx context.Context, to duty.Address, yes bool) (*big.Int, error) {
	sent, err := p.EmptyPayer(ctx, to, func(balance *big.Int) error {
		if yes {
			return nil
		}
		return cli.Confirm(p.cmd, fmt.Sprintf("send %s ETH, less the gas, to %v", wallet.Ether(balance), to), "send it")
	})
	if sent.Sign() > 0 {
		cli.Say(p.cmd, "Sent %s ETH to %v. A block has that, and is not final yet.", wallet.Ether(sent), to)
		cli.Say(p.cmd, "Until you fund the account again, an auto-replacer sends nothing, and `pool cancel` needs --transactions.")
	} else if err == nil {
		cli.Say(p.cmd, "Nothing was sent, since %v.", wallet.ErrNothingLeft)
	}
	return sent, err
}

type deployResult struct {
	Deployed int          `json:"deployed"`
	Log      duty.Address `json:"log_contract"`
	Claims   duty.Address `json:"claims_contract"`
}

func deployCommand(o *poolOptions) *cobra.Command {
	cmd := &cobra.Command{
		Use:   "deploy",
		Short: "Deploy the contracts that order every pool's log, on a network that lacks them",
		Long: `The contracts have the same addresses on every network, and no owner. All pools of a network share them, so
anybody may deploy them, once. The command waits until that is final.
A private chain needs the deployment proxy 0x4e59b44847b379578588920ca78fbf26c0b4956c in its genesis.`,
		Args: cobra.NoArgs,
	}
	o.paymentFlags(cmd)
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		o.mayBeBehind = true
		return o.withPool(cmd, func(ctx context.Context, p openPool) error {
			deployed, err := p.Deploy(ctx)
			if err == nil {
				cli.Return(cmd, deployResult{deployed, anchor.Anchor.Address, anchor.Claims.Address})
				cli.Say(cmd, "Deployed %s. The log's is at %v, and that for claims at %v.",
					cli.Counted(deployed, "contract"), anchor.Anchor.Address, anchor.Claims.Address)
			}
			return err
		})
	}
	cli.Returns[deployResult](cmd)
	return cmd
}

func (p openPool) cancelPassedOver(ctx context.Context) error {
	switch cancelled, err := p.CancelPassedOver(ctx); {
	case errors.Is(err, sender.ErrNoPayer):
		cli.NoteUnread(p.cmd, err.Error())
		p.cmd.PrintErrf("WARNING: %s.\n", cli.Printable(err.Error()))
	case err != nil:
		return fmt.Errorf("what this command has done stands, but %w", err)
	case cancelled > 0:
		p.cmd.PrintErrf("NOTE: %s.\n", sender.SayCancelled(cancelled))
	}
	return nil
}
