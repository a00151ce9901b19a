package keyjob

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"
	"time"

	"github.com/splitkey/splitkey/internal/base/fanout"
	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/keys/keyapi"
	"github.com/splitkey/splitkey/internal/keys/mandate"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/keys/poolstate"
	"github.com/splitkey/splitkey/internal/pool/calls"
	"github.com/splitkey/splitkey/internal/pool/folder"
	"github.com/splitkey/splitkey/internal/pool/logcopy"
	"github.com/splitkey/splitkey/internal/pool/report"
	"github.com/splitkey/splitkey/internal/pool/sender"
	"github.com/splitkey/splitkey/internal/pool/survey"
)

// A resharing runs beside duties, and operators leave it only the end of each slot. So its batches begin small, and
// grow only while each step fits into a slot. journal/decisions/pace.md has the reasons and the numbers.
const (
	// DefaultFirstBatch is how many resharings a command begins with.
	DefaultFirstBatch = 512
	// fewestResharings is as far as slow operators can bring a batch down.
	fewestResharings = 8
	// mostAtOnce is the most validators that one operator has in a batch. It holds all of their sessions in memory, and
	// their record must land before it expires.
	mostAtOnce = 1024
	// mostDeals is the most that a batch has. Each takes 3 KB of our memory, and a committee of 4 has 12.
	mostDeals = 48 << 10

	// leastAttempts is how often a job is tried with the same dealers, so that a member that misses one attempt still
	// gets a share. It is also how often an operator's connection may fail before the command stops waiting for it.
	leastAttempts = 2
	// mostRecords is how often a switch is put into a record, while rivals' switches make those records void.
	mostRecords = 4
)

var errInterrupted = errors.New("the command was interrupted")

// Runner runs the jobs of one command. It is not safe for concurrent use.
type Runner struct {
	Folder *folder.Folder
	Log    *logcopy.Copy
	Sender *sender.Sender
	// Caller returns a caller with the hot key, and with the head's operators.
	Caller func() calls.Caller
	// Backer returns what backs a session now, or nil.
	Backer func() *mandate.Backer
	// Without lists members that may be left with no share, though their committee then bears fewer faults.
	Without []cluster.OperatorID
	// Importing says that the command has the whole keys, whose owner must hear if they may sign in spite of a failure.
	Importing bool
	// Pace is the most resharings in the next batch.
	Pace     int
	Progress func(step string, done, total int)
	// ManyBatches is called before the same operators are asked about one batch after another.
	ManyBatches func()
	// If more than AtOnce jobs wait for their certificates, those that are Done go to Retire, and then lose theirs.
	AtOnce int
	Retire func([]*Job) error
	// Begun has the resharings whose certificates have come, for the folder to note.
	Begun []folder.Tenure

	done, total int
	awaited     int        // of the command's records, those that the operators have had time for
	latestFrom  duty.Epoch // the latest epoch for which we have seen a job handed over
	jobs        []*Job     // the last of each validator
	blamed      map[cluster.OperatorID]bool
	at          map[manifest.Digest]int        // where jobs has each validator id
	failures    map[cluster.OperatorID][]error // of each operator's connections, since its last good one
	lagging     map[cluster.OperatorID]bool    // those whose nodes we have waited for in vain
	evidence    map[cluster.OperatorID]string  // the files that this command has saved
}

// Begin takes note of the operators that have been silent so far.
func (r *Runner) Begin(silent map[cluster.OperatorID]error) *Runner {
	r.at, r.failures = map[manifest.Digest]int{}, map[cluster.OperatorID][]error{}
	r.lagging, r.evidence = map[cluster.OperatorID]bool{}, map[cluster.OperatorID]string{}
	r.blamed = map[cluster.OperatorID]bool{}
	for id, err := range silent {
		r.failures[id] = []error{err}
	}
	return r
}

// Jobs returns the last job of each validator.
func (r *Runner) Jobs() []*Job { return r.jobs }

// Last returns the command's last job for a validator, or nil.
func (r *Runner) Last(validatorID manifest.Digest) *Job {
	at, known := r.at[validatorID]
	if !known {
		return nil
	}
	return r.jobs[at]
}

// AtFault returns the operators that a job blames, or has blamed at an earlier call. None drops out, so a command that
// exchanges them comes to an end.
func (r *Runner) AtFault() []cluster.OperatorID {
	for _, j := range r.jobs {
		for _, fault := range j.Faults {
			r.blamed[fault.Operator] = true
		}
	}
	return slices.Sorted(maps.Keys(r.blamed))
}

// Add makes each of some jobs the last of its validator, and runs none.
func (r *Runner) Add(jobs ...*Job) {
	for _, j := range jobs {
		if earlier := r.Last(j.ValidatorID); earlier != nil {
			j.Faults, j.released = earlier.Faults, j.released || earlier.released
			r.jobs[r.at[j.ValidatorID]] = j
		} else {
			r.at[j.ValidatorID] = len(r.jobs)
			r.jobs = append(r.jobs, j)
		}
	}
}

// Switch adds some jobs, and takes those that are Ordered to the head, a batch at a time. Each batch is dealt just before
// its records are sent. An error is the command's own, and no job's: it cannot pay, read the chain, or write its folder.
func (r *Runner) Switch(ctx context.Context, jobs ...*Job) (err error) {
	r.Add(jobs...)
	jobs = inPhase(jobs, Ordered)
	if len(jobs) == 0 {
		return nil
	}
	defer func() {
		if err != nil {
			failAll(slices.Concat(inPhase(jobs, Ordered), inPhase(jobs, Proved)), whyStopped(ctx, err))
		}
	}()
	if err := cmp.Or(r.Sender.Expect(ctx, len(jobs)), r.awaitRightToDeal(ctx, jobs)); err != nil {
		return err
	}
	var exported error
	unsettled := jobs
	r.done, r.total = 0, len(jobs)
	for todo := jobs; len(todo) > 0; {
		batch := r.firstOf(todo)
		if len(batch) < len(todo) {
			r.ManyBatches()
		}
		if err := r.prove(ctx, batch); err != nil {
			return err
		}
		err := r.send(ctx, batch)
		if _, isExported := errors.AsType[*sender.ExportedError](err); isExported {
			exported = err
		} else if err != nil {
			return err
		}
		todo, r.done = todo[len(batch):], r.done+len(batch)
		for ; len(unsettled) > len(todo) && (unsettled[0].Err != nil || r.generationOf(unsettled[0]) != nil); unsettled = unsettled[1:] {
			unsettled[0].proved = nil
		}
	}
	if exported != nil {
		return exported
	}
	return r.land(ctx, jobs)
}

// whyStopped is what the jobs say that a command's own error has ended.
func whyStopped(ctx context.Context, err error) error {
	if _, isExported := errors.AsType[*sender.ExportedError](err); isExported {
		return errors.New("its switch waits for your wallet")
	}
	if ctx.Err() != nil {
		return errInterrupted
	}
	return errors.New("the command has ended before it was done")
}

// awaitRightToDeal waits for what must be final before anybody deals, such as a newcomer's admission. It also waits
// for the chain to finalise, since members refuse to deal until then, and would be blamed for that.
func (r *Runner) awaitRightToDeal(ctx context.Context, jobs []*Job) error {
	return r.Sender.Until(ctx, func() (step string, ready, total int) {
		for _, j := range jobs {
			if _, err := r.Log.Tips().ToDeal(j.ValidatorID); !errors.Is(err, poolstate.ErrNotFinal) && (err != nil || r.Log.Finalises()) {
				ready++
			}
		}
		return r.Sender.FinalityStep(), ready, len(jobs)
	})
}

// firstOf returns the first of some jobs, as many as fit into a batch.
func (r *Runner) firstOf(jobs []*Job) []*Job {
	seats := map[cluster.OperatorID]int{}
	resharings, deals := 0, 0
	isFull := func(id cluster.OperatorID) bool { return seats[id] == mostAtOnce }
	for i, j := range jobs {
		parties := r.parties(j)
		if i == keyapi.MaxQuestions || deals >= mostDeals || resharings == r.Pace || slices.ContainsFunc(parties, isFull) {
			return jobs[:i]
		}
		for _, id := range parties {
			seats[id]++
		}
		deals += len(parties) * (len(parties) - 1)
		if j.Kind == poolstate.Reshare {
			resharings++
		}
	}
	return jobs
}

// former returns the members of the generation that a job ends.
func (r *Runner) former(j *Job) []cluster.OperatorID {
	if g := r.Log.Head().Validator(j.ValidatorID).Generation(j.Generation - 1); g != nil {
		return g.Members
	}
	return nil
}

// parties returns a job's members, former members and dealers.
func (r *Runner) parties(j *Job) []cluster.OperatorID {
	ids := cluster.Union(j.order.Members, r.former(j))
	if len(j.dealers) > 0 {
		ids = cluster.Union(ids, j.dealers[0].Members.IDs())
	}
	return ids
}

// adaptPace sizes the next batch by the slowest step of this one.
func (r *Runner) adaptPace(slowestStep time.Duration) {
	switch slot := r.slotLength(); {
	case slowestStep > slot:
		r.Pace = max(r.Pace/2, fewestResharings)
	case slowestStep <= slot*3/4:
		r.Pace = min(r.Pace*2, keyapi.MaxQuestions)
	}
}

func (r *Runner) slotLength() time.Duration {
	return time.Duration(r.Folder.Definition.ChainSpec.SlotMS) * time.Millisecond
}

// connect leaves out the operators that have failed too often. The returned function ends the connections.
func (r *Runner) connect(ctx context.Context) (*calls.Conns, func()) {
	failed := map[cluster.OperatorID]error{}
	for id, failures := range r.failures {
		if len(failures) >= leastAttempts {
			failed[id] = failures[len(failures)-1]
		}
	}
	conns := r.Caller().Connect(ctx, failed)
	return conns, func() {
		conns.Close()
		for id, err := range conns.Results() {
			if err == nil {
				delete(r.failures, id)
			} else if failed[id] == nil {
				r.failures[id] = append(r.failures[id], err)
			}
		}
	}
}

// send puts the switches of some jobs into records, and hands those to the node.
func (r *Runner) send(ctx context.Context, jobs []*Job) error {
	if len(inPhase(jobs, Proved)) == 0 {
		return nil
	}
	if err := r.Sender.Refresh(ctx); err != nil {
		return err
	}
	byExpiry := map[duty.Epoch][]*Job{}
	for _, j := range inPhase(jobs, Proved) {
		if j.follow(r.Log.Head()); j.Err == nil && j.Phase == Proved {
			if j.Err = r.Log.Head().CheckExpiry(j.proved.expiry, time.Now()); j.Err == nil {
				byExpiry[j.proved.expiry] = append(byExpiry[j.proved.expiry], j)
			}
		}
	}
	var exported error
	for _, expiry := range slices.Sorted(maps.Keys(byExpiry)) {
		for chunk := range slices.Chunk(byExpiry[expiry], mandate.MaxItems) {
			err := r.sendRecord(ctx, chunk, expiry)
			if _, isExported := errors.AsType[*sender.ExportedError](err); isExported {
				exported = err
			} else if err != nil {
				return err
			}
		}
	}
	return exported
}

func (r *Runner) sendRecord(ctx context.Context, jobs []*Job, expiry duty.Epoch) error {
	if len(jobs) == 0 {
		return nil
	}
	var switches []poolstate.Switch
	var proofs []tbls.Signature
	for _, j := range jobs {
		switches, proofs = append(switches, j.proved.Switch), append(proofs, j.proved.proof)
		j.released = true
	}
	var records []*sender.Record
	entry, unsound := poolstate.NewSwitches(switches, proofs, expiry)
	err := unsound
	if err == nil {
		records, err = r.Sender.Send(ctx, r.Folder.HotKey(), entry)
	}
	if unsound != nil || errors.Is(err, poolstate.ErrBadProof) {
		if sound := r.dropFalseProofs(jobs); len(sound) < len(jobs) {
			return r.sendRecord(ctx, sound, expiry)
		}
	}
	if err != nil {
		return err
	}
	for _, j := range jobs {
		j.record = records[0]
	}
	return nil
}

// dropFalseProofs fails each job whose members have agreed on a false proof, and returns the others.
func (r *Runner) dropFalseProofs(jobs []*Job) []*Job {
	head := r.Log.Head()
	fanout.Cores(len(jobs), func(i int) {
		p := jobs[i].proved
		if message, err := head.ProofMessage(p.Switch, p.expiry); err != nil || !tbls.Verify(p.Key.BLS, message, p.proof) {
			jobs[i].Err = cmp.Or(err, errors.New("its members have agreed on a false signature"))
		}
	})
	return inPhase(jobs, Proved)
}

// HasVerified reports whether one of the jobs has checked the signatures of this very certificate. r may be nil.
func (r *Runner) HasVerified(c *manifest.Certificate) bool {
	return r != nil && r.Last(c.ValidatorID) != nil && r.Last(c.ValidatorID).verified == hashOf(c)
}

// land waits for the jobs' records. One rival's switch makes a whole record void, so the others in it are sent again.
func (r *Runner) land(ctx context.Context, jobs []*Job) error {
	for records := 1; ; records++ {
		if err := r.Sender.Land(ctx); err != nil {
			return err
		}
		for _, j := range inPhase(jobs, Proved) {
			j.follow(r.Log.Head())
			if j.Phase == Proved && j.Err == nil && (records == mostRecords || !errors.Is(j.record.Err, poolstate.ErrNoOpenMove)) {
				j.Err = cmp.Or(j.record.Err, errWithdrawn)
			}
		}
		if len(inPhase(jobs, Proved)) == 0 {
			return nil
		}
		if err := r.send(ctx, jobs); err != nil {
			return err
		}
	}
}

// Outcome sums up the last job of each validator.
func (r *Runner) Outcome() *report.Outcome {
	outcome, head, operators := new(report.Outcome), r.Log.Head(), r.Caller().Operators
	for _, j := range r.jobs {
		if j.Err == nil && j.Phase != Done {
			j.Err = errors.New("its switch is in the log, and the command has ended before it had a certificate")
		}
		outcome.Add(j.Err, j.Faults, operators)
		v := head.Validator(j.ValidatorID)
		switch {
		case j.Err == nil && j.StopsUnused():
		case j.Err == nil:
			first := survey.SignsFrom(v.Generation(j.Generation), j.Generation, j.first)
			outcome.Epoch = max(outcome.Epoch, first)
			for _, id := range r.leftOut(j) {
				outcome.AddLeftOut(operators[id].Name)
			}
		case r.Importing && v.Newest() != nil && !v.HasLeft():
			outcome.MaySign.Add(survey.SignsFrom(&v.Generations[0], 0, 0))
		case j.Kind == poolstate.Import && j.released:
			outcome.MaySign.Add(j.history.Target)
		}
	}
	for i, blame := range outcome.Blamed {
		outcome.Blamed[i].Evidence = r.evidence[blame.Operator.ID]
	}
	return outcome
}

// leftOut returns the members to which this command's resharing has given no share, though nobody allowed that.
func (r *Runner) leftOut(j *Job) (ids []cluster.OperatorID) {
	if j.Kind != poolstate.Reshare || j.sharing == nil {
		return nil
	}
	for place, m := range j.sharing.Members {
		if j.receipts[place] == (manifest.Signature{}) && !slices.Contains(r.Without, m.ID) && !r.Folder.IsCheat(m.Identity) {
			ids = append(ids, m.ID)
		}
	}
	return ids
}
