package poolcli

import (
	"errors"
	"maps"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/splitkey/splitkey/cmd/internal/cli"
	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/pool/coordinator"
	"github.com/splitkey/splitkey/internal/pool/deposits"
	"github.com/splitkey/splitkey/internal/pool/logcopy"
	"github.com/splitkey/splitkey/internal/pool/planner"
	"github.com/splitkey/splitkey/internal/pool/report"
	"github.com/splitkey/splitkey/internal/pool/requests"
	"github.com/splitkey/splitkey/internal/pool/sender"
)

// This file has the results that several commands print with --json.

// termsResult is what the log says of the pool as a whole, once a command has changed that.
type termsResult struct {
	Pool                manifest.Digest                 `json:"pool_id"`
	Records             uint64                          `json:"records"`
	HotKey              manifest.Key                    `json:"hot_key"`
	GuardianKeys        []manifest.Key                  `json:"guardian_keys"`
	GuardianThreshold   int                             `json:"guardian_threshold"`
	Delay               time.Duration                   `json:"delay_ns"`
	WithdrawalAddresses []duty.Address                  `json:"withdrawal_addresses"`
	Operators           []operatorResult                `json:"operators"`
	Waiting             cli.List[report.WaitingMandate] `json:"waiting"`
}

type operatorResult struct {
	ID         cluster.OperatorID `json:"id"`
	Name       string             `json:"name"`
	Admitted   bool               `json:"admitted"`
	Barred     bool               `json:"barred"`
	HardLabels map[string]string  `json:"hard_labels,omitempty"`
	SoftLabels map[string]string  `json:"soft_labels,omitempty"`
}

func (p openPool) terms() termsResult {
	state, barred := p.State(), p.Barred()
	terms := termsResult{
		Pool: state.Pool, Records: state.Records, HotKey: state.HotKey.Key, Delay: state.Delay,
		GuardianKeys: state.Guardian.Keys, GuardianThreshold: state.Guardian.Threshold,
		WithdrawalAddresses: state.WithdrawalAddresses(), Waiting: p.Waiting(),
	}
	for _, record := range p.Operators() {
		hard, soft := state.Placement.Labels(record)
		terms.Operators = append(terms.Operators,
			operatorResult{record.ID, record.Name, state.Admitted(record.ID), slices.Contains(barred, record.ID), hard, soft})
	}
	return terms
}

// termsFlags is mandateFlags for a command that ends with returnTerms.
func (o *poolOptions) termsFlags(cmd *cobra.Command) {
	o.mandateFlags(cmd)
	cli.Returns[termsResult](cmd)
}

// returnTerms also says which mandates wait.
func (p openPool) returnTerms() {
	p.sayWaiting(p.Waiting())
	cli.Return(p.cmd, p.terms())
}

// outcomeResult is what a command for many validators has done. A repeat counts only what was left.
type outcomeResult struct {
	Done   int                     `json:"done"`
	Failed cli.List[failureResult] `json:"failed"`
	Blamed cli.List[blameResult]   `json:"blamed"`
	// LeftOut says, by an operator's name, of how many validators it has got no share.
	LeftOut map[string]int `json:"left_out,omitempty"`
	Epoch   duty.Epoch     `json:"epoch,omitempty"` // by which all of the changes are in effect
	// MaySign counts the keys that must not run elsewhere, although their import has failed.
	MaySign  int                      `json:"may_sign,omitempty"`
	Deposits cli.List[depositsResult] `json:"deposits"`
}

type failureResult struct {
	Reason     string `json:"reason"`
	Validators int    `json:"validators"`
}

type blameResult struct {
	Operator string `json:"operator"`
	failureResult
	Evidence string `json:"evidence,omitempty"`
}

// novelty says what a command can know of whether an earlier one has written the same file. Each sending costs again.
type novelty string

const (
	isFirst         novelty = "first"                // no earlier command can have written it
	isFirstInStore  novelty = "first_in_this_store"  // none has that shares this folder's store; another folder may have
	isFirstInFolder novelty = "first_in_this_folder" // none has in this folder; another folder may have
	isRepeat        novelty = "repeat"               // an earlier command has written it
	isUnknown       novelty = "unknown"              // this may be its first writing, or a restored or copied folder may repeat one
)

type depositsResult struct {
	File    string  `json:"file"`
	Novelty novelty `json:"novelty"`
	New     bool    `json:"new"` // its novelty is `first`
}

func depositsIn(path string, n novelty) depositsResult { return depositsResult{path, n, n == isFirst} }

func resultOf(o *report.Outcome) outcomeResult {
	result := outcomeResult{Done: o.Done, LeftOut: o.LeftOut, Epoch: o.Epoch, MaySign: o.MaySign.Keys}
	for _, reason := range slices.Sorted(maps.Keys(o.Failed)) {
		result.Failed = append(result.Failed, failureResult{reason, o.Failed[reason]})
	}
	for _, b := range o.Blamed {
		result.Blamed = append(result.Blamed, blameResult{b.Operator.Name, failureResult{b.Reason, b.Validators}, b.Evidence})
	}
	for _, file := range o.DepositFiles() {
		n := isFirst
		if o.Rewritten {
			n = isRepeat
		} else if o.Repeated || file.Resumed {
			n = isUnknown
		}
		result.Deposits = append(result.Deposits, depositsIn(file.Path, n))
	}
	for _, path := range o.Recovered {
		result.Deposits = append(result.Deposits, depositsIn(path, isUnknown))
	}
	return result
}

// withCode gives an error of the pool's packages its code for scripts.
func withCode(err error) error {
	if exported, isExported := errors.AsType[*sender.ExportedError](err); isExported {
		return cli.Exported.WrapFile(err, exported.Path)
	}
	switch {
	case errors.Is(err, logcopy.ErrMayBeBehind):
		return cli.Behind.Wrap(err)
	case errors.Is(err, coordinator.ErrOtherBatch), errors.Is(err, coordinator.ErrGivenUp), errors.Is(err, planner.ErrPlanWaits),
		errors.Is(err, report.ErrConflict),
		errors.Is(err, requests.ErrWrittenBefore), errors.Is(err, deposits.ErrInOtherFile):
		return cli.Conflict.Wrap(err)
	}
	return err
}
