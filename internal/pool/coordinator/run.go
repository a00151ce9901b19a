package coordinator

import (
	"context"
	"errors"
	"slices"

	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/keys/dkg"
	"github.com/splitkey/splitkey/internal/keys/keyapi"
)

// job is what one command does for one validator.
type job struct {
	*entry
	members   []cluster.OperatorID // that are to be dealt shares; none once they hold them
	secret    *tbls.SecretKey      // of an import
	watermark duty.Watermark       // of an import
	// reseat, for a resharing, chooses its members anew, with none of these as a newcomer.
	reseat func(shunned map[cluster.OperatorID]bool) ([]cluster.OperatorID, error)

	err      error
	hopeless bool // a second attempt would not help
	faults   []dkg.Fault
}

func (j *job) blame(id cluster.OperatorID, err error) {
	j.faults = append(j.faults, dkg.Fault{Operator: id, Err: err})
}

// run takes jobs through their ceremonies, a batch at a time, and publishes what came of it even if it is interrupted.
func (p *Pool) run(ctx context.Context, jobs []*job) (*Outcome, error) {
	todo := filter(jobs, func(j *job) bool { return j.err == nil })
	r := &runner{Pool: p, total: len(todo), lapses: map[cluster.OperatorID][]error{}, shunned: map[cluster.OperatorID]bool{}}
	for _, j := range todo {
		j.err = errInterrupted // until an attempt says otherwise
	}
	for _, batch := range batches(todo) {
		if err := r.runBatch(ctx, batch); err != nil {
			return nil, err // the book on disk is behind ours, and no operator has heard of the difference
		}
		r.done += len(batch)
	}
	p.Progress("saving", r.done, r.total)
	files, err := p.publish()
	outcome, unsaved := p.sum(jobs)
	outcome.Deposits, outcome.Recovered, outcome.Resumed = files.fresh, files.recovered, files.resumed
	return outcome, errors.Join(err, unsaved)
}

// mostAtOnce is how many validators one operator has in a batch, which it holds in memory.
const mostAtOnce = 2048

func batches(jobs []*job) (all [][]*job) {
	first, seats := 0, map[cluster.OperatorID]int{}
	for i, j := range jobs {
		if i-first == keyapi.MaxQuestions || slices.ContainsFunc(j.seated(), func(id cluster.OperatorID) bool { return seats[id] == mostAtOnce }) {
			all, first = append(all, jobs[first:i]), i
			clear(seats)
		}
		for _, id := range j.seated() {
			seats[id]++
		}
	}
	return append(all, jobs[first:])
}

var errInterrupted = errors.New("the command was interrupted")

// runner is what one command remembers from attempt to attempt.
type runner struct {
	*Pool
	done, total int
	lapses      map[cluster.OperatorID][]error // how its connections have failed, in a row
	shunned     map[cluster.OperatorID]bool    // at fault in any job so far
}

// runBatch tries failed jobs a second time, so that a member that misses one attempt is not left without
// a share, and then for as long as other newcomers are found. It fails only if the book cannot be saved.
func (r *runner) runBatch(ctx context.Context, batch []*job) error {
	for retry := false; ctx.Err() == nil; retry = true {
		open := filter(batch, func(j *job) bool { return j.err != nil && !j.hopeless })
		if len(open) == 0 {
			break
		}
		if err := r.attempt(ctx, open, retry); err != nil {
			return err
		}
		if reseated := r.passOver(open); retry && !reseated {
			break
		}
	}
	return nil
}

// passOver finds other newcomers for failed jobs whose own are at fault, and reports whether it found any.
// Otherwise a dead or lying operator, which stays the least loaded, would block them in every command.
func (r *runner) passOver(jobs []*job) (found bool) {
	for _, j := range jobs {
		for _, f := range j.faults {
			r.shunned[f.Operator] = true
		}
	}
	for _, j := range jobs {
		unwelcome := func(id cluster.OperatorID) bool { return r.shunned[id] && !j.Certificate.Members.Has(id) }
		if j.err != nil && !j.hopeless && j.reseat != nil && slices.ContainsFunc(j.members, unwelcome) {
			if members, err := j.reseat(r.shunned); err == nil {
				j.members, found = members, true
			}
		}
	}
	return found
}

// attempt takes jobs through the steps that they still lack, and saves the book before operators hear what came of each.
func (r *runner) attempt(ctx context.Context, jobs []*job, retry bool) error {
	t := r.newTalk(ctx)
	defer t.end()
	for id, lapses := range r.lapses {
		if len(lapses) >= 2 {
			t.lines[id] = &line{err: lapses[len(lapses)-1]} // not to wait for it again in every batch
		}
	}
	for _, j := range jobs {
		j.err = nil
		j.faults = slices.DeleteFunc(j.faults, func(f dkg.Fault) bool { return f.Evidence == nil })
	}
	step := func(name string) { r.Progress(name, r.done, r.total) }
	where := func(keep func(*job) bool) []*job {
		return filter(jobs, func(j *job) bool { return j.err == nil && keep(j) })
	}

	t.deal(where(func(j *job) bool { return j.members != nil && j.PendingReshare == nil }), retry, step)
	if err := r.save(); err != nil {
		return err
	}
	if successors := where(func(j *job) bool { return j.PendingReshare != nil }); len(successors) > 0 {
		step("handing over")
		t.release(successors)
		if err := r.save(); err != nil {
			return err
		}
	}
	step("confirming")
	t.commit(where(func(*job) bool { return true }))

	for id, l := range t.lines {
		if l.err == nil {
			delete(r.lapses, id)
		} else {
			r.lapses[id] = append(r.lapses[id], l.err)
		}
	}
	if ctx.Err() != nil {
		for _, j := range jobs {
			if j.err != nil {
				j.err, j.faults = errInterrupted, nil
			}
		}
	}
	return nil
}

// Create makes the planned validators, and finishes any whose deposit is still missing.
func (p *Pool) Create(ctx context.Context) (*Outcome, error) {
	p.catchUp(ctx)
	var jobs []*job
	for _, e := range p.entries(func(e *entry) bool { return e.lacksDeposit() && e.PendingReshare == nil }) {
		j := &job{entry: e}
		if e.Plan != nil {
			j.members = e.Plan.Members
		}
		jobs = append(jobs, j)
	}
	return p.run(ctx, jobs)
}
