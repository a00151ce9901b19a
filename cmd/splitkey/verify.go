package main

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/splitkey/splitkey/cmd/internal/cli"
	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/base/typed"
	"github.com/splitkey/splitkey/internal/eth/anchor"
	"github.com/splitkey/splitkey/internal/eth/deposit"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/keys/clusterfile"
	"github.com/splitkey/splitkey/internal/keys/mandate"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/keys/poolstate"
)

type verifiedResult struct {
	cli.PoolResult
	Addresses  []duty.Address `json:"withdrawal_addresses"`
	Validators int            `json:"validators"`
	Operators  int            `json:"operators"`
	Records    uint64         `json:"records"`
	Word       anchor.Word    `json:"word"`
	Lacking    int            `json:"lacking_certificates"`
	Deposits   int            `json:"deposits"`
	// Left has the keys of those deposits whose validators have left the pool.
	Left cli.List[tbls.PublicKey] `json:"left"`
}

func verifyCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "verify CLUSTER.json",
		Short: "Check a pool's cluster file, and its deposits, offline",
		Long: `Check the pool's log, that the guardian mandated and the members signed each validator,
and that its share keys are a sharing of its key.
The file proves only who signed it: compare the pool's id and the withdrawal address that are printed with those that
you know.`,
		Example: "  splitkey verify cluster.json --deposits deposit_data.json",
		Args:    cli.WithUsage(cobra.ExactArgs(1)),
	}
	deposits := cmd.Flags().StringArray("deposits", nil,
		"also check that each deposit in this `FILE` is of one of these validators, and pays its address")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		file, err := clusterfile.Load(args[0])
		if err != nil {
			return err
		}
		shown := cli.StartProgress(cmd)
		state, err := file.Verify(shown.Counter("checking validators", len(file.Validators)))
		shown.End()
		if err != nil {
			return fmt.Errorf("%s: %w", args[0], err)
		}
		cli.DescribeDefinition(cmd, file.Definition)
		for _, address := range state.WithdrawalAddresses()[1:] {
			cli.Say(cmd, "Its log adds the withdrawal address %v.", address)
		}
		cli.Say(cmd, "The cluster file is valid: %s, %s.",
			cli.Counted(len(file.Validators), "validator"), cli.Counted(len(state.Operators), "operator"))
		if state.Records > 0 {
			cli.Say(cmd, "Its log has %s, and ends in the word %v. Only the chain can show that none is missing.",
				cli.Counted(int(state.Records), "record"), state.Word)
		}
		if lacking := file.Lacks(state); lacking > 0 {
			cli.Say(cmd, "WARNING: its log has %s more, with no certificate in this file. "+
				"Either they are not finished, or somebody has removed them.", cli.Counted(lacking, "validator"))
		}
		seen := map[deposit.Message]bool{}
		for _, path := range *deposits {
			if err := verifyDeposits(cmd, file, state, path, seen); err != nil {
				return fmt.Errorf("%s: %w", path, err)
			}
		}
		left := leftAmong(state, seen)
		for _, key := range left {
			cli.Say(cmd, "WARNING: %v has left the pool, so its deposit must not be sent any more.", key)
		}
		cli.Return(cmd, verifiedResult{
			PoolResult: cli.ResultOfPool(file.Definition), Addresses: state.WithdrawalAddresses(),
			Validators: len(file.Validators), Operators: len(state.Operators), Records: state.Records, Word: state.Word,
			Lacking: file.Lacks(state), Deposits: len(seen), Left: left,
		})
		return nil
	}
	cli.Returns[verifiedResult](cmd)
	return cmd
}

// verifyDeposits adds to seen, which has the deposits of the earlier files.
func verifyDeposits(
	cmd *cobra.Command, file *clusterfile.File, state *poolstate.State, path string, seen map[deposit.Message]bool,
) error {
	text, err := typed.ReadFile(path)
	if err != nil {
		return err
	}
	deposits, err := typed.JSONList[deposit.Data](text)
	if err != nil {
		return fmt.Errorf("it is no list of deposits: %w", err)
	}
	if len(deposits) == 0 {
		return errors.New("it holds no deposit")
	}
	certified := map[tbls.PublicKey]*manifest.Sharing{}
	for v := range state.Like((*poolstate.Validator).HasLeft) { // the file no longer has their certificates
		certified[v.PublicKey] = &manifest.Sharing{ValidatorID: v.ValidatorID, PublicKey: v.PublicKey, ValidatorParameters: v.ValidatorParameters}
	}
	for _, c := range file.Validators {
		certified[c.PublicKey] = &c.Sharing
	}
	var addresses []string
	inFile := map[tbls.PublicKey]bool{}
	for _, d := range deposits {
		v := certified[d.PublicKey]
		if v == nil || inFile[d.PublicKey] {
			return fmt.Errorf("%v is not in the cluster file, or has two deposits", d.PublicKey)
		}
		if err := checkMandated(v, state.Validator(v.ValidatorID), d, file.Definition.Network); err != nil {
			return err
		}
		if seen[d.Message] {
			return fmt.Errorf("an earlier file has the same deposit of %v: sending both costs it twice", d.PublicKey)
		}
		seen[d.Message] = true
		inFile[d.PublicKey] = true
		addresses = append(addresses, d.Credentials.Address().String())
	}
	verify := func(i int) error { return deposits[i].Verify() }
	if err := cli.InParallel(cmd, "checking deposits", len(deposits), len(deposits), verify); err != nil {
		return err
	}
	slices.Sort(addresses)
	cli.Say(cmd, "The deposit data is valid: %s, with withdrawals to %s.",
		cli.Counted(len(deposits), "deposit"), strings.Join(slices.Compact(addresses), " and "))
	return nil
}

// checkMandated fails unless a deposit is a validator's first, or a top-up that the guardian has ordered.
func checkMandated(v *manifest.Sharing, logged *poolstate.Validator, d deposit.Data, network duty.Network) error {
	topUp := mandate.TopUp{ValidatorID: v.ValidatorID, Key: mandate.BLS(v.PublicKey), Credentials: d.Credentials, Gwei: d.Gwei}
	isFirst, isTopUp := d.Message == v.Deposit(), logged != nil && !logged.GivenUp && slices.Contains(logged.TopUps, topUp)
	if !isFirst && !isTopUp || d.GenesisForkVersion != network.GenesisForkVersion {
		return fmt.Errorf("the deposit of %v has other credentials, "+
			"another amount or another network than its members signed for", d.PublicKey)
	}
	if isTopUp || logged == nil {
		return nil
	}
	if err := logged.CheckFirstDeposit(); err != nil {
		return fmt.Errorf("do not send the deposit of %v: %w", d.PublicKey, err)
	}
	return nil
}

// leftAmong returns the keys of those deposits whose validators were freed or stopped.
func leftAmong(state *poolstate.State, deposits map[deposit.Message]bool) (left []tbls.PublicKey) {
	keys := map[tbls.PublicKey]bool{}
	for d := range deposits {
		keys[d.PublicKey] = true
	}
	for v := range state.Like((*poolstate.Validator).HasLeft) {
		if keys[v.PublicKey] {
			left = append(left, v.PublicKey)
		}
	}
	return left
}
