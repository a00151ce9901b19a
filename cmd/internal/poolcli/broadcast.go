package poolcli

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/splitkey/splitkey/cmd/internal/cli"
	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/eth/beacon"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/pool/deposits"
	"github.com/splitkey/splitkey/internal/pool/folder"
	"github.com/splitkey/splitkey/internal/pool/izarkeys"
	"github.com/splitkey/splitkey/internal/pool/requests"
)

func broadcastCommand(o *poolOptions) *cobra.Command {
	cmd := &cobra.Command{
		Use:   "broadcast EXITS.json|FOLDER...",
		Short: "Send saved exits; it needs a beacon node, and no key or operator",
		Long: `Send saved exits. It needs a beacon node, and no key or operator.
It holds back the exit of a validator on which other stake counts, as "pool exit" does, and sends the others.
For a validator that compounds or may have a leanXMSS key, that takes an execution node too, or --regardless.`,
		Args: cli.WithUsage(cobra.MinimumNArgs(1)),
	}
	// Lets a script run this. Off, since an exit cannot be undone. Turn it on once somebody has checked the file. Its
	// gain was not measured, and it has no journal entry.
	yes := cmd.Flags().Bool("yes", false, "do not ask before sending")
	var regardless bool
	regardlessFlag(cmd, &regardless)
	cli.Returns[exitsResult](cmd)
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		exits, err := loadExits(args)
		if err != nil {
			return err
		}
		node, err := o.node()
		if err != nil {
			return err
		}
		// The exits are signed already, and only their own network takes them. So the node's word is enough.
		err = node.TakeNodesWord(cmd.Context())
		if err == nil {
			// Only so that the refusal of a node that is syncing does not count. An exit needs no time.
			_, _ = node.CurrentSlot(cmd.Context())
		}
		if err == nil && !*yes {
			err = confirmExits(cmd, cli.Counted(len(onePerValidator(exits)), "validator"))
		}
		if err != nil {
			return err
		}
		result := new(exitsResult)
		cli.Return(cmd, result)
		var held error
		if !regardless {
			if exits, held = o.holdBack(cmd, node, exits, result); len(exits) == 0 {
				return held
			}
		}
		return errors.Join(broadcast(cmd.Context(), cmd, node, exits, result), held)
	}
	return cmd
}

// holdBack returns those of some exits that harm no other stake, and an error that names the rest.
func (o *poolOptions) holdBack(cmd *cobra.Command, node *beacon.Client, exits []deposits.Exit, result *exitsResult) ([]deposits.Exit, error) {
	ctx := cmd.Context()
	var indices []duty.ValidatorIndex
	for _, e := range onePerValidator(exits) {
		indices = append(indices, e.Message.Index)
	}
	clock, err := node.Chain(ctx)
	var accounts []beacon.Account
	if err == nil {
		accounts, err = node.Accounts(ctx, indices)
	}
	// Whoever has a saved exit may send it through any node that takes it. A pool's own folder asks for more.
	unlessElsewhere := func(unread error) ([]deposits.Exit, error) {
		if o.has(folder.DefinitionFile) || ctx.Err() != nil {
			return nil, fmt.Errorf("no exit was sent, which --regardless would overrule: %w", unread)
		}
		cmd.PrintErrf("WARNING: The beacon node does not show these validators, so nothing checks whether one is a target that others count on.\n")
		return exits, nil
	}
	if err != nil {
		return unlessElsewhere(fmt.Errorf("%w: %w", requests.ErrNoAccounts, err))
	}
	reader, indexOf := requests.Reader{Beacon: node, Files: requests.Files{Dir: o.dir}}, map[tbls.PublicKey]duty.ValidatorIndex{}
	for _, a := range accounts {
		indexOf[tbls.PublicKey(a.Validator.PublicKey)] = a.Index
	}
	network := duty.Network{GenesisValidatorsRoot: clock.GenesisValidatorsRoot, GenesisForkVersion: clock.GenesisForkVersion}
	if reader.Executions, err = o.executionNodes(network, node); err != nil {
		return nil, err
	}
	ending := slices.Collect(maps.Keys(indexOf))
	err = reader.CheckExits(ctx, requests.Exits{Ending: ending, MayHaveKeys: func(unread error) (keyed []tbls.PublicKey) {
		keys, err := izarkeys.Load(o.dir)
		if err != nil || requests.IzarIsNear(clock, time.Now()) {
			return ending
		}
		cmd.PrintErrf("WARNING: Only this folder's certificates show which of these may be targets for Izar: %s.\n", cli.Printable(unread.Error()))
		for i := range keys {
			keyed = append(keyed, keys[i].Validator())
		}
		return keyed
	}})
	hindered, isHindered := errors.AsType[*requests.HinderedError](err)
	switch {
	case err == nil:
		return exits, nil
	case !isHindered:
		return nil, err
	case errors.Is(err, requests.ErrNoAccounts):
		return unlessElsewhere(hindered.Why)
	}
	isHeld := map[duty.ValidatorIndex]bool{}
	for _, key := range hindered.Keys {
		isHeld[indexOf[key]] = true
	}
	for _, e := range onePerValidator(exits) {
		if isHeld[e.Message.Index] {
			result.add(e, exitEntry{State: exitRefused, Reason: hindered.Why.Error()})
		}
	}
	free := slices.DeleteFunc(exits, func(e deposits.Exit) bool { return isHeld[e.Message.Index] })
	return free, cli.Incomplete.Errorf("this has NOT SENT %s: %w", cli.Counted(len(isHeld), "exit"), hindered)
}

// broadcast sends every exit before it looks into any refusal, since exits may be needed in a hurry.
// Of several exits for one index it tries each until one is taken, since an early exit may be void.
func broadcast(ctx context.Context, cmd *cobra.Command, node *beacon.Client, exits []deposits.Exit, result *exitsResult) error {
	taken, refused := map[duty.ValidatorIndex]bool{}, map[duty.ValidatorIndex]error{}
	err := cli.InParallel(cmd, "sending exits", 1, len(exits), func(i int) error {
		e := exits[i]
		if taken[e.Message.Index] {
			return ctx.Err()
		}
		if err := node.SubmitExit(ctx, e.Message.Epoch, e.Message.Index, e.Signature); err != nil {
			refused[e.Message.Index] = errors.Join(refused[e.Message.Index], err)
		} else {
			taken[e.Message.Index] = true
			delete(refused, e.Message.Index)
			result.add(e, exitEntry{State: exitSent})
		}
		return ctx.Err()
	})
	if err != nil {
		return fmt.Errorf("not all exits were sent; run this again: %w", err)
	}
	cli.Say(cmd, "The beacon node took %s.", cli.Counted(len(taken), "exit"))
	untaken := maps.Clone(refused)
	if needless := dropNeedless(ctx, node, refused); needless > 0 {
		cli.Say(cmd, "Passed over %s that this exit or an earlier one has ended, or is about to.", cli.Counted(needless, "validator"))
	}
	unknown := 0
	for _, e := range onePerValidator(exits) {
		if err := refused[e.Message.Index]; beacon.IsRefusal(err) {
			result.add(e, exitEntry{State: exitRefused, Reason: err.Error()})
		} else if err != nil {
			unknown++
			result.add(e, exitEntry{State: exitUnknown, Reason: err.Error()})
		} else if untaken[e.Message.Index] != nil {
			result.add(e, exitEntry{State: exitLeaving})
		}
	}
	if len(refused) == 0 {
		return nil
	}
	for _, index := range slices.Sorted(maps.Keys(refused))[:min(len(refused), mostListed)] {
		cmd.PrintErrf("validator %d: %v\n", index, refused[index])
	}
	if unknown > 0 {
		return cli.Incomplete.Errorf("the beacon node gave no clear answer to %s, and MAY HAVE TAKEN them: run this again to find out",
			cli.Counted(unknown, "exit"))
	}
	return cli.Incomplete.Errorf("the beacon node refused %s; a validator must have been active for some time "+
		"(256 epochs on mainnet), and its exit be signed for this network", cli.Counted(len(refused), "exit"))
}

// dropNeedless takes out of some refusals those whose validators are leaving anyway, and counts them.
// Nodes refuse a second exit, each in its own words. A refusal stands if the node does not answer here.
func dropNeedless(ctx context.Context, node *beacon.Client, refused map[duty.ValidatorIndex]error) int {
	before := len(refused)
	accounts, _ := node.Accounts(ctx, slices.Collect(maps.Keys(refused)))
	for _, account := range accounts {
		if account.Status.Leaving() {
			delete(refused, account.Index)
		}
	}
	if len(refused) > 0 {
		pooled, _ := node.PooledExits(ctx)
		maps.DeleteFunc(refused, func(index duty.ValidatorIndex, _ error) bool { return pooled[index] })
	}
	return before - len(refused)
}

func onePerValidator(exits []deposits.Exit) (firsts []deposits.Exit) {
	seen := map[duty.ValidatorIndex]bool{}
	for _, e := range exits {
		if !seen[e.Message.Index] {
			firsts, seen[e.Message.Index] = append(firsts, e), true
		}
	}
	return firsts
}
