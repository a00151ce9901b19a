package poolcli

import (
	"context"
	"errors"
	"slices"

	"github.com/splitkey/splitkey/cmd/internal/cli"
	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/pool/deposits"
	"github.com/splitkey/splitkey/internal/pool/report"
)

// createdResult is the result of a command that makes keys. A repeat gives the keys and the deposits again.
type createdResult struct {
	outcomeResult
	Validators cli.List[tbls.PublicKey] `json:"validators"` // those in the files of deposits
}

// reportCreated is report for a command that makes keys. With no new deposits, its result has the latest earlier ones.
func (p openPool) reportCreated(outcome *report.Outcome, err error, idle string) error {
	err = p.report(outcome, err, func(validators string) { cli.Say(p.cmd, "Made %s.", validators) }, idle)
	if outcome == nil {
		return err
	}
	result := &createdResult{outcomeResult: resultOf(outcome)}
	cli.Return(p.cmd, result)
	if !cli.AsJSON(p.cmd) { // a file can have 40,000 deposits
		return err
	}
	if err == nil && len(result.Deposits) == 0 {
		for _, earlier := range p.EarlierDeposits() {
			result.Deposits = append(result.Deposits, depositsIn(earlier, isRepeat))
		}
	}
	for _, file := range result.Deposits {
		keys, unread := deposits.KeysIn(file.File)
		result.Validators, err = append(result.Validators, keys...), errors.Join(err, unread)
	}
	return err
}

// createBatch makes what a named batch lacks. Its result has all of the batch's keys and files.
func (p openPool) createBatch(ctx context.Context, name string) error {
	made, outcome, err := p.CreateBatch(ctx, name)
	err = p.report(outcome, err, func(validators string) { cli.Say(p.cmd, "Made %s.", validators) }, "No validator of this batch is left to make.")
	if outcome == nil {
		return err
	}
	result := createdResult{resultOf(outcome), made.Keys()}
	written := result.Deposits
	result.Deposits = nil
	for _, file := range made.Files {
		shown := depositsIn(file.Path, isRepeat)
		if at := slices.IndexFunc(written, func(d depositsResult) bool { return d.File == file.Path }); at >= 0 {
			shown = written[at]
		}
		if result.Deposits = append(result.Deposits, shown); !shown.New {
			cli.Say(p.cmd, "This batch has deposits in %s, which may have been sent already. Each sending costs again.", file.Path)
		}
		if file.Others > 0 {
			p.cmd.PrintErrf("WARNING: %s also has %s of other orders.\n", file.Path, cli.Counted(file.Others, "deposit"))
		}
	}
	if cli.Return(p.cmd, result); len(made.Staked) > 0 {
		cli.Say(p.cmd, "The chain has the deposits of %s of this batch, for which this folder has no file.", cli.Counted(len(made.Staked), "validator"))
	}
	return err
}
