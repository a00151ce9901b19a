package coordinator

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/splitkey/splitkey/internal/base/wait"
	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/keys/keyapi"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/keys/poollog"
	"github.com/splitkey/splitkey/internal/pool/placement"
)

func (p *Pool) loadLaterRecords() error {
	records, err := p.store.Records()
	p.laterRecords = manifest.Roster{}
	for _, record := range records {
		if p.Definition().CheckRecord(record) != nil {
			p.store.NoteFalse(1)
			continue
		}
		p.laterRecords[record.ID] = record
	}
	return err
}

// latest returns an operator's newest record, given the one in the log.
func (p *Pool) latest(logged manifest.OperatorRecord) manifest.OperatorRecord {
	later, stored := p.laterRecords[logged.ID]
	if stored && later.Member() == logged.Member() && later.Sequence > logged.Sequence {
		return later
	}
	return logged
}

func (p *Pool) record(id cluster.OperatorID) manifest.OperatorRecord {
	return p.latest(p.State().Operators[id])
}

// Operators returns the newest record of each operator that the pool has ever admitted, sorted by id.
func (p *Pool) Operators() (records []manifest.OperatorRecord) {
	for _, id := range slices.Sorted(maps.Keys(p.State().Operators)) {
		records = append(records, p.record(id))
	}
	return records
}

// Operator finds an operator's record by its name or id.
func (p *Pool) Operator(name string) (manifest.OperatorRecord, error) {
	records := p.Operators()
	at := slices.IndexFunc(records, func(r manifest.OperatorRecord) bool { return r.Name == name })
	if at < 0 {
		at = slices.IndexFunc(records, func(r manifest.OperatorRecord) bool { return fmt.Sprint(r.ID) == name })
	}
	isNamed := func(r manifest.OperatorRecord) bool { return r.Name == name }
	if at < 0 && slices.ContainsFunc(p.waitingForAdmission(), isNamed) {
		return manifest.OperatorRecord{},
			fmt.Errorf("the admission of %s still waits: after the pool's delay, run `splitkey pool resume`", name)
	}
	if at < 0 {
		return manifest.OperatorRecord{},
			fmt.Errorf("the pool has no operator %q; `splitkey pool add` admits one, after the pool's delay", name)
	}
	return records[at], nil
}

// Add takes operator records. An admitted operator's later record holds at once. Any other operator, even a retired
// one, needs a mandate and waits for the delay: see Waiting.
func (p *Pool) Add(ctx context.Context, records ...manifest.OperatorRecord) error {
	// The later records come first, since they may hold the addresses at which the witnesses are now.
	if err := p.UpdateRecords(records...); err != nil {
		return err
	}
	if err := p.beginWithHelpOf(ctx, records); err != nil {
		return err
	}
	if err := p.UpdateRecords(records...); err != nil {
		return err
	}
	isLater := func(r manifest.OperatorRecord) bool { return p.laterRecords[r.ID].Signature == r.Signature }
	p.introduce(ctx, filter(records, isLater))

	var strangers []manifest.OperatorRecord
	roster := maps.Clone(p.State().Operators)
	waiting := p.waitingForAdmission()
	for _, record := range slices.Concat(waiting, records) {
		if err := roster.CheckFree(record); err != nil {
			return err
		}
		roster[record.ID] = record
	}
	for _, record := range records {
		same := func(other manifest.OperatorRecord) bool { return other.ID == record.ID }
		if !p.State().Admitted(record.ID) && !slices.ContainsFunc(slices.Concat(waiting, strangers), same) {
			strangers = append(strangers, record)
		}
	}
	if err := p.order(ctx, poollog.Order{Admit: strangers}); err != nil {
		return err
	}
	return p.confirmSoon(ctx)
}

// AreLater reports whether each of these records is an admitted operator's, and later than the one that we have.
func (p *Pool) AreLater(records []manifest.OperatorRecord) bool {
	return !slices.ContainsFunc(records, func(r manifest.OperatorRecord) bool {
		return !p.State().Admitted(r.ID) || r.Sequence <= p.record(r.ID).Sequence
	})
}

// checkRecord also refuses a record that differs from ours, unless its sequence number is higher.
// The pool, or the operator's peers, would ignore such a record.
func (p *Pool) checkRecord(record manifest.OperatorRecord) error {
	if err := cmp.Or(p.Definition().CheckRecord(record), p.State().Operators.CheckFree(record)); err != nil {
		return err
	}
	ours := p.record(record.ID)
	if ours.Member() == record.Member() && ours.Sequence >= record.Sequence && ours.Signature != record.Signature {
		return fmt.Errorf("this record of %s has sequence number %d, and the pool has a different one with %d, "+
			"so no record was added; to replace the pool's, ask %[1]s to run `splitkey record --sequence %[4]d`",
			record.Name, record.Sequence, ours.Sequence, ours.Sequence+1)
	}
	return nil
}

// UpdateRecords is the part of Add that asks nobody.
// It stores those records that are later than the ones which we have of the same operators.
// If one record is bad, it stores none.
func (p *Pool) UpdateRecords(records ...manifest.OperatorRecord) error {
	for _, record := range records {
		if err := p.checkRecord(record); err != nil {
			return err
		}
	}
	var later []manifest.OperatorRecord
	for _, record := range records {
		ours := p.record(record.ID)
		if ours.Member() == record.Member() && record.Sequence > ours.Sequence {
			later = append(later, record)
			p.laterRecords[record.ID] = record
		}
	}
	p.listRelays()
	return p.store.SaveRecords(later)
}

// introduce is the Meet step: it gives later records to every operator that answers. Sessions do so again.
func (p *Pool) introduce(ctx context.Context, records []manifest.OperatorRecord) {
	conns := p.connectToAnswering(ctx)
	defer conns.closeAll()
	askAll(conns, keyapi.Meet, records, func(r manifest.OperatorRecord, ask asker[manifest.OperatorRecord, keyapi.None]) {
		for id := range p.State().Operators {
			ask(id, r, ignore)
		}
	})
}

func (p *Pool) waitingForAdmission() (records []manifest.OperatorRecord) {
	for _, waiting := range p.Waiting() {
		records = append(records, waiting.Mandate.Admit...)
	}
	return records
}

// answering returns the records of the operators that are not retired, and that answered when the command began.
func (p *Pool) answering() []manifest.OperatorRecord {
	return filter(p.Operators(), func(r manifest.OperatorRecord) bool {
		return p.State().Admitted(r.ID) && p.report.Silent[r.ID] == nil
	})
}

// ableToWitness returns those that are answering, and can read the log.
func (p *Pool) ableToWitness() []manifest.OperatorRecord {
	return filter(p.answering(), func(r manifest.OperatorRecord) bool { return !slices.Contains(p.report.Outdated, r.ID) })
}

// AwaitOperators returns once every admitted operator answers.
func (p *Pool) AwaitOperators(ctx context.Context) error {
	for {
		if err := p.ReadLog(ctx); err != nil {
			return err
		}
		var silent []string
		for _, record := range p.Operators() {
			if why := p.report.Silent[record.ID]; why != nil && p.State().Admitted(record.ID) {
				silent = append(silent, fmt.Sprintf("%s at %s (%v)", record.Name, record.Address, why))
			}
		}
		if len(silent) == 0 {
			p.behind = p.checkWitnessesHeard()
			return nil
		}
		answering := len(p.answering())
		p.Progress("waiting for "+silent[0], answering, answering+len(silent))
		wait.Sleep(ctx, time.Second)
	}
}

var errTooFewForWitnesses = errors.New("a pool needs four operators as the witnesses of its log")

// chooseWitnesses chooses as many witnesses as it can, and keeps the present ones where they fit.
// It places them like a committee. If the operators' labels allow no committee at all, it ignores the labels.
func chooseWitnesses(
	records []manifest.OperatorRecord, present []cluster.OperatorID, rules poollog.Placement,
) ([]cluster.OperatorID, error) {
	for _, withLabels := range []bool{true, false} {
		for _, size := range []int{13, 10, 7, 4} {
			var operators []placement.Operator
			var keep []cluster.OperatorID
			for _, record := range records {
				operator := placement.Operator{ID: record.ID, Name: record.Name, Capacity: 1}
				if withLabels {
					operator.Labels, operator.Soft = rules.Labels(record)
				}
				operators = append(operators, operator)
				if slices.Contains(present, record.ID) {
					keep = append(keep, record.ID)
				}
			}
			witnesses, err := placement.Refit(operators, keep, size, nil, newRand())
			if err == nil {
				return witnesses, nil
			}
		}
	}
	return nil, fmt.Errorf("%w, and only %d can be chosen", errTooFewForWitnesses, len(records))
}

// SetWitnesses names these witnesses. With none given, it chooses as many as it can of the operators that answer.
func (p *Pool) SetWitnesses(ctx context.Context, witnesses []cluster.OperatorID) (err error) {
	if err := p.begin(ctx); err != nil {
		return err
	}
	present := p.State().Witnesses.IDs()
	strays := p.refusingTheLog(ctx)
	if len(witnesses) == 0 {
		witnesses, err = chooseWitnesses(withoutStrays(p.ableToWitness(), strays), present, p.State().Placement)
		if err != nil {
			return err
		}
	}
	witnesses = slices.Sorted(slices.Values(witnesses))
	if slices.Equal(witnesses, slices.Sorted(slices.Values(present))) {
		return nil
	}
	if err := p.checkCouldVote(witnesses); err != nil {
		return err
	}
	if err := p.checkFewStray(witnesses, strays, "do not take this log (see `splitkey pool status`)"); err != nil {
		return err
	}
	return p.order(ctx, poollog.Order{Witnesses: witnesses})
}

// checkCouldVote refuses witnesses of which too few answer, and can read the log. Only a takeover could replace those.
func (p *Pool) checkCouldVote(witnesses []cluster.OperatorID) error {
	silent := filter(witnesses, func(id cluster.OperatorID) bool { return p.report.Silent[id] != nil })
	if len(silent) > cluster.Tolerated(len(witnesses)) {
		return fmt.Errorf("%d of the %d new witnesses do not answer, so they could decide nothing; "+
			"nothing was changed",
			len(silent), len(witnesses))
	}
	var outdated []string
	for _, id := range witnesses {
		if slices.Contains(p.report.Outdated, id) {
			outdated = append(outdated, p.record(id).Name)
		}
	}
	if len(silent)+len(outdated) > cluster.Tolerated(len(witnesses)) {
		return fmt.Errorf("%s cannot read the pool's log, so the new witnesses could decide nothing; nothing was "+
			"changed: have those upgrade, or name others", strings.Join(outdated, ", "))
	}
	return nil
}
