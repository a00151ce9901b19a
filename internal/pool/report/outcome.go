// Package report has what the pool's commands say: the outcome of a change, and the status of the pool.
// It holds plain data, which packages survey, keyjob and deposits fill in, and packages watch and poolcli show.
package report

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/keys/dkg"
	"github.com/splitkey/splitkey/internal/keys/manifest"
)

// Outcome is the result of a command for many validators. Running the same command again retries those that failed.
type Outcome struct {
	Done    int
	Failed  map[string]int // how many validators failed, by reason
	Blamed  []Blame        // sorted by operator; a resharing can succeed in spite of them
	LeftOut map[string]int // in how many of those that are done a member has got no share unasked, by its name
	Epoch   duty.Epoch     // the epoch by which all of the changes are in effect

	Deposits  string        // the path of the new deposit data, if there is any
	OfEarlier []DepositFile // the new deposit data of earlier orders, if the command has finished several
	Recovered []string      // the paths of deposit data that an earlier command may have given out already
	Resumed   bool          // an earlier command made some of the validators in Deposits
	Repeated  bool          // the log allowed some of the top-ups in Deposits before this command
	Rewritten bool          // and this folder had their file already
	Caution   error         // what the top-ups in Deposits do to a plan for Izar
	NoDeposit int           // how many of those that are done were reshared, and still have no deposit here

	Unchanged int     // how many of those that are done were imported before, and have got no new doppelganger check
	MaySign   MaySign // of the imports that failed

	InOtherPool map[tbls.PublicKey]bool // those keys of a stop that another pool has claimed, and may sign for
	// LiveElsewhere has those keys of a stop that over f members have seen sign outside the pool, since their import.
	LiveElsewhere []tbls.PublicKey

	hasConflict bool
}

// ErrConflict says that an earlier order stands in a command's way, so that a repeat would fail too.
var ErrConflict = errors.New("an earlier order is in the way: `splitkey pool discard` gives up all that is not dealt yet")

// DepositFile is the new deposit data of one order.
type DepositFile struct {
	Path    string
	Resumed bool // an earlier command made some of its validators
}

// AddDeposits names the file of an order that is later than any which the outcome has.
func (o *Outcome) AddDeposits(path string, resumed bool) {
	o.OfEarlier, o.Deposits, o.Resumed = o.DepositFiles(), path, resumed
}

// DepositFiles returns all of the new deposit data, by order.
func (o *Outcome) DepositFiles() []DepositFile {
	if o.Deposits == "" {
		return nil
	}
	return append(slices.Clip(o.OfEarlier), DepositFile{o.Deposits, o.Resumed})
}

// Blame is what one operator did wrong during a command.
type Blame struct {
	Operator   manifest.OperatorRecord
	Validators int
	Reason     string // the first fault, or the one that Evidence proves
	Evidence   string // the path of a file whose signatures prove the operator Byzantine, if there is one
}

// Add counts one validator, which is done unless err says why not, and blames the operators at fault in it.
func (o *Outcome) Add(err error, faults []dkg.Fault, operators manifest.Roster) {
	if err == nil {
		o.Done++
	} else {
		o.Failed = increment(o.Failed, err.Error())
		o.hasConflict = o.hasConflict || errors.Is(err, ErrConflict)
	}
	counted := map[cluster.OperatorID]bool{}
	for _, fault := range faults {
		blame := o.blameOf(operators[fault.Operator])
		if blame.Reason == "" || fault.Evidence != nil {
			blame.Reason = fault.Err.Error()
		}
		if !counted[fault.Operator] {
			counted[fault.Operator] = true
			blame.Validators++
		}
	}
}

// AddLeftOut counts a validator of which a member has got no share.
func (o *Outcome) AddLeftOut(name string) { o.LeftOut = increment(o.LeftOut, name) }

func increment(counts map[string]int, key string) map[string]int {
	if counts == nil {
		counts = map[string]int{}
	}
	counts[key]++
	return counts
}

func (o *Outcome) blameOf(operator manifest.OperatorRecord) *Blame {
	at, found := slices.BinarySearchFunc(o.Blamed, operator.ID, func(b Blame, id cluster.OperatorID) int {
		return cmp.Compare(b.Operator.ID, id)
	})
	if !found {
		o.Blamed = slices.Insert(o.Blamed, at, Blame{Operator: operator})
	}
	return &o.Blamed[at]
}

// Err says how many validators failed, if any did.
func (o *Outcome) Err() error {
	var failed int
	for _, count := range o.Failed {
		failed += count
	}
	if failed == 0 {
		return nil
	}
	if o.hasConflict {
		return fmt.Errorf("%d of %d validators are not done; %w", failed, failed+o.Done, ErrConflict)
	}
	return fmt.Errorf("%d of %d validators are not done; the same command tries them again", failed, failed+o.Done)
}

// String lists the failures and who is to blame.
func (o *Outcome) String() string {
	var b strings.Builder
	if slices.ContainsFunc(o.DepositFiles(), func(f DepositFile) bool { return f.Resumed }) {
		b.WriteString("An earlier command began some of these. If this folder was copied, " +
			"or restored from a backup, their deposits may have been sent already.\n")
	}
	if o.Unchanged > 0 {
		fmt.Fprintf(&b, "%d validators were imported before, and get NO NEW doppelganger check. "+
			"They sign already, or once their earlier check ends.\n", o.Unchanged)
	}
	if o.Repeated {
		b.WriteString("WARNING: This top-up was ordered before, so these deposits may have been sent already, from this " +
			"folder or another. Look at the balances, and at the queue of deposits, first: each sending costs again.\n")
	}
	if o.Caution != nil {
		fmt.Fprintf(&b, "WARNING: With this top-up, %v. Once it is sent, run `splitkey pool izar plan`, `create` and `register` again.\n", o.Caution)
	}
	for _, path := range o.Recovered {
		fmt.Fprintf(&b, "The deposits in %s may have been sent already: "+
			"look each key up on the chain, and in its queue of deposits, first.\n"+
			"If the command that began them still runs, it will write them too: send only one of the files.\n", path)
	}
	if o.NoDeposit > 0 {
		fmt.Fprintf(&b, "%d validators are reshared, but this folder has no deposit for them. If none was sent, bring "+
			"all of their members back, and run `splitkey pool refresh` to get it.\n", o.NoDeposit)
	}
	for _, name := range slices.Sorted(maps.Keys(o.LeftOut)) {
		fmt.Fprintf(&b, "%s HAS GOT NO SHARE of %d validators, whose committees now bear one fault less: "+
			"bring it back and run `splitkey pool refresh`, or replace it.\n", name, o.LeftOut[name])
	}
	for _, reason := range slices.Sorted(maps.Keys(o.Failed)) {
		fmt.Fprintf(&b, "%d validators failed: %s\n", o.Failed[reason], reason)
	}
	if o.MaySign.Keys > 0 {
		fmt.Fprintln(&b, o.MaySign)
	}
	for _, blame := range o.Blamed {
		fmt.Fprintf(&b, "operator %s, in %d validators: %s\n", blame.Operator.Name, blame.Validators, blame.Reason)
		if blame.Evidence != "" {
			fmt.Fprintf(&b, "  it cheated, and %s holds its own signature on that; "+
				"it gets no new seats, and keeps those that it has until you replace it\n", blame.Evidence)
		}
	}
	return b.String()
}

// MaySign counts the keys whose committees may sign although their import has failed.
type MaySign struct {
	Keys int
	From duty.Epoch // the earliest epoch of any
}

// Add counts a key that may sign from an epoch on.
func (m *MaySign) Add(from duty.Epoch) {
	if m.Keys == 0 || from < m.From {
		m.From = from
	}
	m.Keys++
}

func (m MaySign) String() string {
	return fmt.Sprintf("DO NOT RUN THESE KEYS ELSEWHERE: operators have shares of %d of them, and may sign "+
		"from epoch %d on, although the command has failed. Finish the import; or take a key back with "+
		"`splitkey pool stop`, which says when another client may start.", m.Keys, m.From)
}

// FailWithoutDeposit is for a command that was given for the deposits. A validator that has got none is not done then.
func (o *Outcome) FailWithoutDeposit() {
	for ; o.NoDeposit > 0; o.NoDeposit-- {
		o.Done--
		o.Failed = increment(o.Failed, "it has no deposit here, and gets none until every member holds a share: "+
			"bring them back, and run `splitkey pool refresh`")
	}
}
