package main

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"slices"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/spf13/cobra"

	"github.com/splitkey/splitkey/cmd/internal/cli"
	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/base/typed"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/lab/chain"
	"github.com/splitkey/splitkey/internal/lab/devnet"
	"github.com/splitkey/splitkey/internal/lab/devnet/machine"
)

const defaultChain = "127.0.0.1:5052"

func chainCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "chain [DIR]",
		Short: "Serve a chain that takes deposits, until stopped; or, over several machines, that of the run in DIR",
		Args:  cobra.MaximumNArgs(1),
	}
	var open devnet.OpenChain
	cmd.Flags().StringVar(&open.Record, "record", "", "the folder for the chain's part of the record (default DIR, or none)")
	cmd.Flags().StringVar(&open.Listen, "listen", defaultChain, "without DIR: where to serve the Beacon API")
	cmd.Flags().DurationVar(&open.Slot, "slot", 2*time.Second, "without DIR: the length of a slot")
	cmd.Flags().IntVar(&open.SlotsPerEpoch, "slots-per-epoch", 2, "without DIR: the length of an epoch")
	cmd.Flags().IntVar(&open.ActivationEpochs, "activation-epochs", chain.Lookahead, "without DIR: how long a new validator is pending")
	cmd.Flags().IntVar(&open.WithdrawalEpochs, "withdrawal-epochs", chain.WithdrawalEpochs,
		"without DIR: how long a validator that has exited waits for its stake; a slashed one waits 32 times as long")
	cmd.Flags().IntVar(&open.IzarEpochs, "izar-after", 0, "without DIR: begin under Heze, and cross to Izar after so many `EPOCHS`")
	for name, delay := range map[string]struct {
		value *int
		usage string
	}{
		"deposit-epochs": {&open.Delays.DepositEpochs, "how long a deposit waits in the queue; devnet deposit then names and awaits no validator"},
		"churn":          {&open.Delays.ChurnEther, "the most ETH whose consolidation begins in an epoch (default: no limit)"},
		"sweep-epochs":   {&open.Delays.SweepEpochs, "how often all over a validator's most is paid out before Izar (default: never)"},
	} {
		cmd.Flags().IntVar(delay.value, name, 0, "with --izar-after: "+delay.usage)
		cli.Check(cmd, name, cli.Between(delay.value, 0, 100_000))
	}
	cli.Check(cmd, "izar-after", cli.Between(&open.IzarEpochs, 1, 100_000))
	// Exercises every kind of duty. Off, since a first trial needs only attestations and blocks. Turn it on to try the
	// others. Its gain was not measured: journal/decisions/judging-every-duty.md.
	cmd.Flags().BoolVar(&open.AllDuties, "all-duties", false, "without DIR: also aggregation, a sync committee, a builder and blobs")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		if len(args) == 1 {
			return devnet.Chain(cmd.Context(), args[0], cmp.Or(open.Record, args[0]), cmd.OutOrStdout())
		}
		open.Out = cmd.OutOrStdout()
		return verdict(open.Serve(cmd.Context()))
	}
	return cmd
}

// chainFlag adds the flag that names a running chain, and returns what makes its client.
func chainFlag(cmd *cobra.Command) func() *chain.Client {
	address := cmd.Flags().String("chain", defaultChain, "the address of a running devnet chain")
	return func() *chain.Client {
		return chain.NewClient(strings.TrimSuffix(strings.TrimPrefix(*address, "http://"), "/"))
	}
}

func depositCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "deposit DEPOSIT_DATA.json|0xKEY...",
		Short: "Stand in for the launchpad: make validators of deposit data, or of bare public keys",
		Args:  cobra.MinimumNArgs(1),
	}
	client := chainFlag(cmd)
	// Saves a script from polling. Off, since activation takes epochs. Turn it on if the next step needs active
	// validators. Its gain was not measured, and it has no journal entry.
	wait := cmd.Flags().Bool("wait", false, "return only when they are active")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		var made []duty.ValidatorIndex
		for _, arg := range args {
			indices, err := deposit(cmd.Context(), client(), arg)
			if err != nil {
				return fmt.Errorf("%s: %w", arg, err)
			}
			made = append(made, indices...)
		}
		o, err := client().Overview(cmd.Context())
		if err != nil {
			return err
		}
		for _, v := range made {
			fmt.Fprintf(cmd.OutOrStdout(), "Validator %d, %v, is active from epoch %d; this is %d\n", v, o.Validators[v].PublicKey, o.Validators[v].Activation, o.Epoch)
		}
		pending := func(v duty.ValidatorIndex) bool { return o.Validators[v].Activation > o.Epoch }
		for err == nil && *wait && slices.ContainsFunc(made, pending) {
			o, err = nextOverview(cmd.Context(), client())
		}
		return err
	}
	return cmd
}

func sendCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "send TRANSACTIONS.json...",
		Short: "Stand in for the withdrawal addresses' wallets: send what `splitkey pool request` or `pool izar register` wrote",
		Args:  cobra.MinimumNArgs(1),
	}
	client := chainFlag(cmd)
	cmd.RunE = func(cmd *cobra.Command, paths []string) (err error) {
		for i := 0; i < len(paths) && err == nil; i++ {
			err = devnet.Send(cmd.Context(), client(), paths[i], cmd.OutOrStdout())
		}
		return err
	}
	return cmd
}

// nextOverview asks the chain again after a short pause.
func nextOverview(ctx context.Context, client *chain.Client) (chain.Overview, error) {
	if err := machine.SleepUntil(ctx, time.Now().Add(200*time.Millisecond)); err != nil {
		return chain.Overview{}, err
	}
	return client.Overview(ctx)
}

func deposit(ctx context.Context, client *chain.Client, fileOrKey string) ([]duty.ValidatorIndex, error) {
	var key tbls.PublicKey
	if key.UnmarshalText([]byte("0x"+strings.TrimPrefix(fileOrKey, "0x"))) == nil { // a keystore has its key with no 0x
		return client.Add(ctx, []tbls.PublicKey{key})
	}
	text, err := typed.ReadFile(fileOrKey)
	if err != nil {
		return nil, fmt.Errorf("it is neither a public key nor a file: %w", err)
	}
	var deposits []chain.Deposit
	if err := json.Unmarshal(text, &deposits); err != nil {
		return nil, fmt.Errorf("it is not the launchpad's list of deposits: %w", err)
	}
	return client.Deposit(ctx, deposits)
}

func elsewhereCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "elsewhere 0xKEY",
		Short: "Have a chain show a validator as live, as if another client still ran it",
		Args:  cobra.ExactArgs(1),
	}
	client := chainFlag(cmd)
	// Ends the other client's signing. Off, since the command is otherwise there to start it. Turn it on to rehearse an
	// import. Its gain was not measured, and it has no journal entry.
	stop := cmd.Flags().Bool("stop", false, "that client stops: this epoch is its last")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		var key tbls.PublicKey
		if err := key.UnmarshalText([]byte(args[0])); err != nil {
			return fmt.Errorf("give a validator's public key: %w", err)
		}
		return client().SetElsewhere(cmd.Context(), key, !*stop)
	}
	return cmd
}

func departCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "depart 0xKEY",
		Short: "Make a validator leave without its key: by EIP-7002, by a consolidation, or by a slashing",
		Args:  cobra.ExactArgs(1),
	}
	client := chainFlag(cmd)
	var departure chain.Departure
	cmd.Flags().TextVar(&departure.Caller, "from", duty.Address{}, "the `ADDRESS` that sends the request")
	cmd.Flags().TextVar(&departure.Target, "into", tbls.PublicKey{}, "consolidate it into the validator with this `KEY`")
	// Shows how operators treat a slashed validator. Off, since most validators leave by an exit. Turn it on to
	// rehearse that case. Its gain was not measured, and it has no journal entry.
	cmd.Flags().BoolVar(&departure.Slashed, "slashed", false, "a block proves an offence by some other client")
	cmd.MarkFlagsOneRequired("from", "slashed")
	cmd.MarkFlagsMutuallyExclusive("from", "slashed")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		if err := departure.Key.UnmarshalText([]byte(args[0])); err != nil {
			return fmt.Errorf("give a validator's public key: %w", err)
		}
		return client().Depart(cmd.Context(), departure)
	}
	return cmd
}

func validatorsCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "validators",
		Short: "Show what each validator of a running chain has landed; exit 1 if one was slashed",
		Args:  cobra.NoArgs,
	}
	client := chainFlag(cmd)
	// Gives a program the result. Off, since a person reads text more easily. Turn it on in scripts. Its gain was not
	// measured, and it has no journal entry.
	asJSON := cmd.Flags().Bool("json", false, "print JSON")
	wait := cmd.Flags().Duration("wait", 0, "first wait up to this long for each active validator to land a new attestation; exit 1 if one does not")
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		if *wait > 0 && !*asJSON {
			cmd.PrintErrf("Waiting up to %v for each validator to attest.\n", *wait)
		}
		o, idle, err := awaitAttestations(cmd.Context(), client(), *wait)
		if err != nil {
			return err
		}
		if *asJSON {
			err = json.NewEncoder(cmd.OutOrStdout()).Encode(o)
		} else {
			err = printOverview(cmd.OutOrStdout(), o)
		}
		if idle > 0 {
			fmt.Fprintf(cmd.ErrOrStderr(), "%d active validators landed no attestation within %v.\n", idle, *wait)
		}
		return verdict(idle == 0 && !slices.ContainsFunc(o.Validators, func(v chain.ValidatorResult) bool { return v.Slashed }), err)
	}
	return cmd
}

// awaitAttestations returns how many of the validators that are or will be active landed nothing in that time.
func awaitAttestations(ctx context.Context, client *chain.Client, timeout time.Duration) (o chain.Overview, idle int, err error) {
	before, err := client.Overview(ctx)
	o = before
	for end := time.Now().Add(timeout); err == nil && time.Now().Before(end); {
		if o, err = nextOverview(ctx, client); err != nil {
			break
		}
		idle = 0
		for i, v := range o.Validators[:min(len(o.Validators), len(before.Validators))] {
			gone := strings.HasPrefix(v.Status, "exited") || strings.HasPrefix(v.Status, "withdrawal")
			if !gone && v.Attestations.Landed == before.Validators[i].Attestations.Landed {
				idle++
			}
		}
		if idle == 0 {
			break
		}
	}
	return o, idle, err
}

func printOverview(out io.Writer, o chain.Overview) error {
	table, slashed := tabwriter.NewWriter(out, 0, 0, 2, ' ', 0), 0
	fmt.Fprintln(table, "index\tkey\tstatus\tattestations\tproposals\t")
	for _, v := range o.Validators {
		note := ""
		if v.Elsewhere {
			note = "live elsewhere"
		}
		if v.Slashed {
			note, slashed = "SLASHED", slashed+1
		}
		fmt.Fprintf(table, "%d\t%.12s…\t%s\t%d/%d\t%d/%d\t%s\n", v.Index, v.PublicKey, v.Status,
			v.Attestations.Landed, v.Attestations.Owed, v.Proposals.Landed, v.Proposals.Owed, note)
	}
	fmt.Fprintf(table, "Epoch %d: %d validators, %d slashed.\n", o.Epoch, len(o.Validators), slashed)
	return table.Flush()
}
