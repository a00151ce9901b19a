package interop

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math/big"
	"net/http"
	"os/exec"
	"slices"
	"strings"

	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/eth/execution"
)

// This file holds `splitkey pool report` to the judge's node: to its rewards API, to the validators' balances, and to
// the fee recipient's balance. It asks by slot where the pool asks by root, and uses none of the pool's code.

// figures are one row of a report, by the names of its JSON.
type figures map[string]json.Number

func (f figures) sum(names ...string) (total int64) {
	for _, name := range names {
		n, _ := f[name].Int64() // a figure that is missing then fails the comparison
		total += n
	}
	return total
}

func (f figures) income() income {
	return income{
		f.sum("attestation_reward_gwei", "attestation_penalty_gwei", "inactivity_penalty_gwei"),
		f.sum("sync_reward_gwei", "sync_penalty_gwei"), f.sum("block_reward_gwei"),
	}
}

// income is in gwei.
type income struct{ attestations, sync, blocks int64 }

type poolReport struct {
	Total struct{ Figures figures }
	Rows  []struct {
		Index   uint64
		Figures figures
	}
}

func (r poolReport) byValidator() (all [ourValidators]income) {
	for _, row := range r.Rows {
		all[row.Index%ourValidators] = row.Figures.income()
	}
	return all
}

// judgeAccounts must run soon after the last epoch: geth keeps the balances of 128 blocks.
func (o *operators) judgeAccounts(ctx context.Context) []finding {
	_, finalised, err := o.judge.progress(ctx)
	if err == nil && finalised < 4 {
		o.site.say("The accounts are not judged: that takes six epochs")
		return nil
	}
	last := finalised - 2
	end, err1 := o.balancesAfter(ctx, last)
	report, err2 := o.poolReport(ctx, last)
	earlier, err3 := o.poolReport(ctx, last-2)
	rewards, err4 := o.rewardsUntil(ctx, last)
	if err := errors.Join(err, err1, err2, err3, err4); err != nil {
		return []finding{outcome("accounts", err, "")}
	}
	reported, credited, unlike, unbalanced := report.byValidator(), earlier.byValidator(), 0, 0
	for v := range ourValidators {
		if reported[v] != rewards[v] {
			unlike++
		}
		// An attestation's reward reaches the balance at the end of the next epoch.
		if credited[v].attestations+reported[v].sync+reported[v].blocks != end.gained[v] {
			unbalanced++
		}
	}
	total := report.Total.Figures
	wei := big.NewInt(total.sum("execution_gwei"))
	wei.Mul(wei, big.NewInt(1e9)).Add(wei, big.NewInt(total.sum("remainder_wei")))
	paid := total.income()
	return []finding{
		find("report", unlike == 0 && !slices.Contains([]int64{paid.attestations, paid.sync, paid.blocks}, 0),
			"epochs 0 to %d: %d gwei for attestations, %d for sync duties, %d for blocks; %d of %d validators differ from the rewards API",
			last, paid.attestations, paid.sync, paid.blocks, unlike, ourValidators),
		find("balances", unbalanced == 0, "%d of %d validators' balances have changed by another sum than the report's", unbalanced, ourValidators),
		find("fees", wei.Sign() > 0 && wei.Cmp(end.fees) == 0,
			"the report has %v wei from %d blocks, and the fee recipient has gained %v", wei, total.sum("blocks_local"), end.fees),
	}
}

func (o *operators) poolReport(ctx context.Context, last duty.Epoch) (report poolReport, _ error) {
	cmd, log, err := o.site.command(ctx, poolDir, o.program,
		[]string{"pool", "report", "--dir=" + poolDir, "--by=validator", "--from=0", fmt.Sprint("--to=", last), "--json"})
	if err != nil {
		return report, err
	}
	defer func() { _ = log.Close() }()
	cmd.Stdout = nil
	text, err := cmd.Output()
	if _, failed := errors.AsType[*exec.ExitError](err); failed {
		_, _ = log.Write(text)
		return report, fmt.Errorf("pool report: %w (see %s)", err, log.Name())
	}
	err = errors.Join(err, json.Unmarshal(text, &report))
	return report, err
}

// rewardsUntil adds up the rewards API's answers for every validator of the chain, and keeps ours.
func (o *operators) rewardsUntil(ctx context.Context, last duty.Epoch) (all [validators]income, _ error) {
	const rewards = "/eth/v1/beacon/rewards/"
	for epoch := range last + 1 {
		var answer struct {
			Total []figures `json:"total_rewards"`
		}
		if err := o.judge.ask(ctx, http.MethodPost, fmt.Sprint(rewards, "attestations/", epoch), []byte("[]"), &answer); err != nil {
			return all, err
		}
		for _, f := range answer.Total {
			all[f.sum("validator_index")].attestations += f.sum("source", "target", "head", "inactivity")
		}
	}
	for slot := duty.Slot(1); slot < firstSlot(last+1); slot++ {
		var block figures
		var members []figures
		err := o.judge.get(ctx, fmt.Sprint(rewards, "blocks/", slot), &block)
		if err != nil && strings.Contains(err.Error(), "404 Not Found") {
			continue // this node has every block, so the slot is empty
		}
		if err := errors.Join(err, o.judge.ask(ctx, http.MethodPost, fmt.Sprint(rewards, "sync_committee/", slot), []byte("[]"), &members)); err != nil {
			return all, err
		}
		all[block.sum("proposer_index")].blocks += block.sum("total")
		for _, f := range members {
			all[f.sum("validator_index")].sync += f.sum("reward")
		}
	}
	return all, nil
}

// balances are the gains since genesis, with every withdrawal undone.
type balances struct {
	gained [validators]int64 // in gwei
	fees   *big.Int          // our fee recipient's, in wei
}

func (o *operators) balancesAfter(ctx context.Context, last duty.Epoch) (b balances, _ error) {
	end := firstSlot(last + 1)
	for slot, sign := range map[duty.Slot]int64{0: -1, end - 1: 1} {
		var listed []figures
		if err := o.judge.get(ctx, fmt.Sprintf("/eth/v1/beacon/states/%d/validator_balances", slot), &listed); err != nil {
			return b, err
		}
		for _, f := range listed {
			b.gained[f.sum("index")] += sign * f.sum("balance")
		}
	}
	var number execution.Quantity
	withdrawn := new(big.Int)
	for ; ; number++ {
		var next struct {
			Timestamp   execution.Quantity
			Withdrawals []struct {
				ValidatorIndex, Amount execution.Quantity
				Address                string
			}
		}
		if err := o.judge.call(ctx, &next, "eth_getBlockByNumber", number+1, false); err != nil {
			return b, err
		}
		if next.Timestamp == 0 || int64(next.Timestamp) >= o.genesis.Unix()+int64(end)*int64(o.slot.Seconds()) {
			break
		}
		for _, w := range next.Withdrawals {
			if b.gained[w.ValidatorIndex] += int64(w.Amount); w.Address == ourFeeRecipient {
				withdrawn.Add(withdrawn, big.NewInt(int64(w.Amount)))
			}
		}
	}
	var text string
	if err := o.judge.call(ctx, &text, "eth_getBalance", ourFeeRecipient, number); err != nil {
		return b, err
	}
	b.fees = new(big.Int)
	err := b.fees.UnmarshalText([]byte(text))
	b.fees.Sub(b.fees, withdrawn.Mul(withdrawn, big.NewInt(1e9)))
	return b, err
}
