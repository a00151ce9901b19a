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
	members   []cluster.OperatorID // the operators to deal shares to; nil once they have stored them
	secret    *tbls.SecretKey      // an import's whole key
	watermark duty.Watermark       // an import's low watermark
	// chooseAgain chooses a resharing's members again, with none of the operators at fault as a newcomer. It is nil for other jobs.
	chooseAgain func(atFault map[cluster.OperatorID]bool) ([]cluster.OperatorID, error)

	err     error
	noRetry bool // a second attempt would not help
	faults  []dkg.Fault
}

func (j *job) blame(id cluster.OperatorID, err error) {
	j.faults = append(j.faults, dkg.Fault{Operator: id, Err: err})
}

// run carries out jobs, a batch at a time. It publishes the results even if it is interrupted.
func (p *Pool) run(ctx context.Context, jobs []*job) (*Outcome, error) {
	todo := filter(jobs, func(j *job) bool { return j.err == nil })
	r := &runner{Pool: p, total: len(todo), failures: map[cluster.OperatorID][]error{}, atFault: map[cluster.OperatorID]bool{}}
	for _, j := range todo {
		j.err = errInterrupted // until an attempt gives a result
	}
	for _, batch := range batches(todo) {
		if err := r.runBatch(ctx, batch); err != nil {
			return nil, err // the registry was not saved, but no operator has been told of the unsaved changes
		}
		r.done += len(batch)
	}
	p.Progress("saving", r.done, r.total)
	files, err := p.publish()
	outcome, unsaved := p.summarise(jobs)
	outcome.Deposits, outcome.Recovered, outcome.Resumed = files.fresh, files.recovered, files.resumed
	return outcome, errors.Join(err, unsaved)
}

// mostAtOnce is the most validators that one operator has in a batch. An operator holds all of their sessions in memory.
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

// runner is what one command remembers from one attempt to the next.
type runner struct {
	*Pool
	done, total int
	failures    map[cluster.OperatorID][]error // each operator's connection errors since its last good connection
	atFault     map[cluster.OperatorID]bool    // the operators at fault in any job so far
}

// runBatch makes attempts at a batch of jobs. Failed jobs always get a second attempt, so that a member that misses one
// attempt still gets a share. Further attempts follow as long as faulty newcomers can be replaced. runBatch fails only
// if the registry cannot be saved.
func (r *runner) runBatch(ctx context.Context, batch []*job) error {
	for retry := false; ctx.Err() == nil; retry = true {
		open := filter(batch, func(j *job) bool { return j.err != nil && !j.noRetry })
		if len(open) == 0 {
			break
		}
		if err := r.attempt(ctx, open, retry); err != nil {
			return err
		}
		if changed := r.replaceFaultyNewcomers(open); retry && !changed {
			break
		}
	}
	return nil
}

// replaceFaultyNewcomers chooses other members for each failed resharing that has a faulty newcomer, and reports whether
// any job changed. A dead or Byzantine operator never gains a seat, so it stays the least loaded, and every command
// would otherwise choose it again.
func (r *runner) replaceFaultyNewcomers(jobs []*job) (found bool) {
	for _, j := range jobs {
		for _, f := range j.faults {
			r.atFault[f.Operator] = true
		}
	}
	for _, j := range jobs {
		unwelcome := func(id cluster.OperatorID) bool { return r.atFault[id] && !j.Certificate.Members.Has(id) }
		if j.err != nil && !j.noRetry && j.chooseAgain != nil && slices.ContainsFunc(j.members, unwelcome) {
			if members, err := j.chooseAgain(r.atFault); err == nil {
				j.members, found = members, true
			}
		}
	}
	return found
}

// attempt takes each job through the stages that it still lacks: the session, the handover if it is a resharing, and the
// commit. The registry is saved between the stages, so no operator acts on a result that the pool could lose.
func (r *runner) attempt(ctx context.Context, jobs []*job, retry bool) error {
	conns := r.newConnections(ctx)
	defer conns.closeAll()
	for id, failures := range r.failures {
		if len(failures) >= 2 {
			conns.byOperator[id] = &connection{err: failures[len(failures)-1]} // do not wait for this operator again in every batch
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

	conns.runSessions(where(func(j *job) bool { return j.members != nil && j.PendingReshare == nil }), retry, step)
	if err := r.save(); err != nil {
		return err
	}
	if reshares := where(func(j *job) bool { return j.PendingReshare != nil }); len(reshares) > 0 {
		step("handing over")
		conns.collectHandovers(reshares)
		if err := r.save(); err != nil {
			return err
		}
	}
	step("confirming")
	conns.commit(where(func(*job) bool { return true }))

	for id, conn := range conns.byOperator {
		if conn.err == nil {
			delete(r.failures, id)
		} else {
			r.failures[id] = append(r.failures[id], conn.err)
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

// Create runs the DKG for each planned validator. It also finishes any validator whose deposit is still missing.
func (p *Pool) Create(ctx context.Context) (*Outcome, error) {
	p.updateRegistry(ctx)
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
