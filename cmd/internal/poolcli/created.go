package poolcli

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/splitkey/splitkey/cmd/internal/cli"
	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/pool/coordinator"
	"github.com/splitkey/splitkey/internal/pool/deposits"
	"github.com/splitkey/splitkey/internal/pool/planner"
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
	if earlier := p.EarlierDeposits(); err == nil && len(result.Deposits) == 0 && earlier != "" {
		result.Deposits = append(result.Deposits, depositsResult{File: earlier})
	}
	for _, file := range result.Deposits {
		keys, unread := deposits.File{Path: file.File}.Keys()
		result.Validators, err = append(result.Validators, keys...), errors.Join(err, unread)
	}
	return err
}

// createBatch makes what a named batch lacks. If it lacks nothing, another batch's plan is left alone.
func (p openPool) createBatch(ctx context.Context, name string) error {
	if err := p.ReadLog(ctx); err != nil {
		return err
	}
	size := len(p.Batch(name))
	if size == 0 {
		return fmt.Errorf("no batch %q is planned or made: run `splitkey pool plan --batch` with that name first", name)
	}
	result, err := p.writtenOf(name, outcomeResult{})
	if err != nil {
		return err
	}
	isOthers := func(v coordinator.NewValidator) bool { return !planner.InBatch(p.State().Pool, name, v.ID) }
	if unmade := p.Batch(""); len(result.Validators) < size && (len(unmade) == 0 || len(slices.DeleteFunc(unmade, isOthers)) > 0) {
		outcome, err := p.Create(ctx)
		if err := p.reportCreated(outcome, err, "No validator of this batch is left to make."); err != nil {
			return err
		}
		if result, err = p.writtenOf(name, resultOf(outcome)); err != nil {
			return err
		}
	}
	cli.Return(p.cmd, result)
	for _, file := range result.Deposits {
		if !file.New {
			cli.Say(p.cmd, "This batch has deposits in %s, which may have been sent already. Each sending costs again.", file.File)
		}
	}
	if lacking := size - len(result.Validators); lacking > 0 {
		return cli.Incomplete.Errorf("the batch is made, but this folder has no deposit for %s of it: look in the folder that made it, "+
			"or run `splitkey pool resume`", cli.Counted(lacking, "validator"))
	}
	return nil
}

// writtenOf returns an outcome with those of a batch's validators whose deposits the folder has, and with their files.
func (p openPool) writtenOf(name string, outcome outcomeResult) (createdResult, error) {
	lacking := map[tbls.PublicKey]bool{}
	for _, v := range p.Batch(name) {
		if v.PublicKey != nil {
			lacking[*v.PublicKey] = true
		}
	}
	result := createdResult{outcomeResult: outcome}
	result.Deposits = nil
	files, err := p.DepositFiles()
	for _, file := range files {
		if !slices.ContainsFunc(file.Noted, func(key tbls.PublicKey) bool { return lacking[key] }) {
			continue
		}
		keys, unread := file.Keys()
		keys = slices.DeleteFunc(keys, func(key tbls.PublicKey) bool { return !lacking[key] })
		for _, key := range keys {
			delete(lacking, key)
		}
		if err = errors.Join(err, unread); len(keys) > 0 {
			isNew := slices.Contains(outcome.Deposits, depositsResult{file.Path, true})
			result.Validators, result.Deposits = append(result.Validators, keys...), append(result.Deposits, depositsResult{file.Path, isNew})
		}
	}
	return result, err
}
