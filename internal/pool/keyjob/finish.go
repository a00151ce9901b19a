package keyjob

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/splitkey/splitkey/internal/base/wait"
	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/keys/dkg"
	"github.com/splitkey/splitkey/internal/keys/keyapi"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/keys/poolstate"
	"github.com/splitkey/splitkey/internal/pool/calls"
	"github.com/splitkey/splitkey/internal/pool/folder"
	"github.com/splitkey/splitkey/internal/pool/survey"
)

// Finish takes every job that is Logged to Done. It waits for finality as long as that takes, and for a certificate
// until that is overdue. The members need none of this: it only shows that the switch has taken effect.
func (r *Runner) Finish(ctx context.Context) (err error) {
	defer func() {
		if err != nil && ctx.Err() != nil {
			failAll(inPhase(r.jobs, Logged), errors.New("the command was interrupted while it waited; its switch goes on"))
		}
	}()
	if err := r.Sender.Settle(ctx); err != nil {
		return err
	}
	if err := r.Sender.Until(ctx, r.countFinal); err != nil {
		return err
	}
	for _, j := range inPhase(r.jobs, Logged) {
		if j.StopsUnused() {
			j.Phase = Done
		}
	}
	waiting := inPhase(r.jobs, Logged)
	r.done, r.total = 0, len(waiting)
	began, forgiven := time.Now(), time.Now()
	for round := 0; len(waiting) > 0; round++ {
		// An operator that was down may be back, after a wait this long.
		if round == 0 || time.Since(forgiven) > r.Log.Head().EpochLength() {
			forgiven = time.Now()
			for id, failures := range r.failures {
				r.failures[id] = failures[:1]
			}
		}
		r.Progress(r.waitingFor(waiting), r.done, r.total)
		if err := r.lookAtAll(ctx, waiting, &began, round); err != nil {
			return err
		}
		waiting = inPhase(waiting, Logged)
		r.done = r.total - len(waiting)
		if len(waiting) > 0 && !wait.Sleep(ctx, max(r.Sender.Poll(), r.slotLength()/2)) {
			return ctx.Err()
		}
	}
	return nil
}

// countFinal counts the logged jobs whose switch is final. It fails those that a reorg has dropped.
func (r *Runner) countFinal() (step string, final, total int) {
	for _, j := range inPhase(r.jobs, Logged) {
		if j.follow(r.Log.Head()); j.Err == nil {
			total++
			if r.generationOf(j) != nil {
				final++
			}
		}
	}
	return r.Sender.FinalityStep(), final, total
}

// generationOf returns a job's generation once its switch is final, and otherwise nil.
func (r *Runner) generationOf(j *Job) *poolstate.Generation {
	return r.Log.Final().Validator(j.ValidatorID).Generation(j.Generation)
}

func (r *Runner) waitingFor(jobs []*Job) string {
	var last duty.Epoch
	for _, j := range jobs {
		if j.Generation > 0 {
			last = max(last, r.generationOf(j).FirstEpoch)
		}
	}
	if last == 0 {
		return "waiting for the members to confirm their shares"
	}
	return fmt.Sprintf("waiting for the handover, which is due before epoch %d", last)
}

// window returns when a job's certificate can come at the earliest, and when it is overdue. Former members try once in
// each epoch, from the one before the first epoch. So each command sees one whole try, however late it is.
// Members put off what does not fit into an epoch, so no job is overdue while others are still being handed over.
// It gives up in the middle of an epoch: at the start, no member can say yet what holds up its new try.
func (r *Runner) window(j *Job, began time.Time, timeout time.Duration) (due, overdue time.Time) {
	final := r.Log.Final()
	if j.Generation == 0 || j.Certificate != nil || final.Chain() == nil {
		return began, began.Add(timeout + 2*r.slotLength())
	}
	startOf := func(epoch duty.Epoch) time.Time { return final.Chain().Start(final.Chain().FirstSlot(epoch)) }
	first := r.generationOf(j).FirstEpoch
	return startOf(first - 1), startOf(max(first, final.EpochAt(began), r.latestFrom) + 2).Add(final.EpochLength() / 2)
}

// lookAtAll is look for a few jobs at a time. The time that it spends on the others does not make a job overdue.
func (r *Runner) lookAtAll(ctx context.Context, jobs []*Job, began *time.Time, round int) error {
	if len(jobs) <= r.AtOnce {
		return r.look(ctx, jobs, *began, round)
	}
	r.ManyBatches()
	for some := range slices.Chunk(jobs, r.AtOnce) {
		asked := time.Now()
		if err := r.look(ctx, some, *began, round); err != nil {
			return err
		}
		done := slices.DeleteFunc(inPhase(some, Done), func(j *Job) bool { return j.Kind == poolstate.Stop })
		if len(done) == 0 {
			continue
		}
		if err := r.Retire(done); err != nil {
			return err
		}
		for _, j := range done {
			j.Certificate, j.Holders, j.dealers = nil, nil, nil
		}
		*began, r.done = began.Add(time.Since(asked)), r.done+len(done)
		r.Progress(r.waitingFor(some), r.done, r.total)
	}
	return nil
}

// look is one round of questions. A job that is overdue gets its last, from every party.
func (r *Runner) look(ctx context.Context, jobs []*Job, began time.Time, round int) error {
	conns, hangUp := r.connect(ctx)
	defer hangUp()
	isLast := map[*Job]bool{}
	jobs = slices.DeleteFunc(slices.Clone(jobs), func(j *Job) bool {
		due, overdue := r.window(j, began, conns.Timeout)
		isLast[j] = time.Now().After(overdue)
		return time.Now().Before(due)
	})
	if round == 0 {
		r.awaitReadings(ctx, conns, jobs)
	}
	lacking := slices.DeleteFunc(slices.Clone(jobs), func(j *Job) bool { return j.Certificate != nil })
	r.fetchCertificates(conns, lacking, round, isLast)
	r.certifyStops(conns, lacking)
	var found []*manifest.Certificate
	for _, j := range lacking {
		if j.Certificate != nil {
			found = append(found, j.Certificate)
		}
		if j.Certificate != nil && j.Kind == poolstate.Reshare {
			r.Begun = append(r.Begun, folder.Tenure{Sharing: j.Certificate.Digest(), From: j.Certificate.LowWatermark.Target})
		}
	}
	for _, c := range found {
		if c.Generation > 0 { // a committee of liars could name any epoch
			r.latestFrom = max(r.latestFrom, min(c.LowWatermark.Target, r.Log.Final().EpochAt(time.Now())+1))
		}
	}
	if err := cmp.Or(r.Folder.Store.SaveCertificates(found), ctx.Err()); err != nil {
		return err
	}
	r.commit(conns, slices.DeleteFunc(slices.Clone(jobs), func(j *Job) bool { return j.Certificate == nil }), isLast)
	r.explainOverdue(conns, slices.DeleteFunc(jobs, func(j *Job) bool { return j.Certificate != nil || !isLast[j] }))
	return ctx.Err()
}

// fetchCertificates asks one party of each job, and another in each round.
func (r *Runner) fetchCertificates(conns *calls.Conns, jobs []*Job, round int, askEvery map[*Job]bool) {
	final := r.Log.Final()
	calls.Ask(conns, keyapi.Show, jobs, func(j *Job, ask calls.Asker[keyapi.SharingName, keyapi.Shown]) {
		name := keyapi.SharingName{PublicKey: final.Validator(j.ValidatorID).PublicKey, Digest: r.generationOf(j).Sharing}
		asked := r.parties(j)
		if sound := slices.DeleteFunc(slices.Clone(asked), func(id cluster.OperatorID) bool {
			return len(r.failures[id]) > 0
		}); !askEvery[j] && len(sound) > 0 {
			asked = sound[(int(name.Digest[0])+round)%len(sound):][:1]
		}
		for _, id := range asked {
			ask(id, name, func(shown keyapi.Shown, _ error) {
				c := shown.Certificate
				if j.Certificate != nil || c == nil {
					return
				}
				hash := hashOf(c)
				if hash == j.verified && j.dealt == name.Digest && final.Backs(c) == nil || survey.IsCertificateOf(final, name.Digest, c) {
					j.Certificate, j.verified = c, hash
				}
			})
		}
	})
}

// certifyStops puts the certificate of a stop together from its handovers. Members that have all lost their vaults still
// hand over, but a vault keeps no certificate of a key that it does not know, and a stop has no new members to keep one.
func (r *Runner) certifyStops(conns *calls.Conns, jobs []*Job) {
	final := r.Log.Final()
	jobs = slices.DeleteFunc(slices.Clone(jobs), func(j *Job) bool {
		return j.Kind != poolstate.Stop || j.Generation == 0 || j.Certificate != nil
	})
	calls.Ask(conns, keyapi.ShowSwitch, jobs, func(j *Job, ask calls.Asker[keyapi.SwitchQuestion, keyapi.SwitchProgress]) {
		sharing := final.StopSharing(final.Validator(j.ValidatorID))
		for _, id := range r.parties(j) {
			ask(id, j.switchQuestion(), func(progress keyapi.SwitchProgress, _ error) {
				if j.Certificate == nil && len(progress.Handovers) >= sharing.Former.Threshold() {
					j.Certificate, _ = final.Certify(sharing, nil, progress.Handovers, progress.From) // another party may have sound ones
				}
			})
		}
	})
}

func (j *Job) switchQuestion() keyapi.SwitchQuestion {
	return keyapi.SwitchQuestion{GenerationName: keyapi.GenerationName{ValidatorID: j.ValidatorID, Generation: j.Generation}}
}

var errHoldsNoShare = errors.New("it holds no share")

// ErrShareLost fails an import whose members all answer, and of whose shares enough are left for a resharing.
var ErrShareLost = errors.New("a member has lost its share: once the doppelganger check has passed, " +
	"import it again with the guardian, or run `splitkey pool refresh`")

// commit hands each certificate to its members and former members, and ends the jobs whose members hold enough shares.
func (r *Runner) commit(conns *calls.Conns, jobs []*Job, isLast map[*Job]bool) {
	absent := map[*Job]*[]dkg.Fault{}
	calls.Ask(conns, keyapi.Commit, jobs, func(j *Job, ask calls.Asker[manifest.Certificate, keyapi.Committed]) {
		faults := new([]dkg.Fault)
		j.Holders, absent[j] = nil, faults
		for _, id := range cluster.Union(j.Certificate.Members.IDs(), j.Certificate.Former.IDs()) {
			ask(id, *j.Certificate, func(answer keyapi.Committed, err error) {
				switch {
				case !j.Certificate.Members.Has(id): // a later survey shows whether it has erased its share
				case err == nil && answer.Holds:
					j.Holders = append(j.Holders, id)
				default:
					*faults = append(*faults, dkg.Fault{Operator: id, Err: cmp.Or(err, errHoldsNoShare)})
				}
			})
		}
	})
	for _, j := range jobs {
		err := r.checkHolders(j, *absent[j])
		if err != nil && !isLast[j] {
			continue
		}
		j.Faults = append(j.Faults, *absent[j]...)
		if j.Err = err; err == nil {
			j.Phase, j.first = Done, j.Certificate.LowWatermark.Target
		}
	}
}

// checkHolders asks for a threshold of shares. Generation 0 needs every member's, but for an import's that the staker
// has left out.
func (r *Runner) checkHolders(j *Job, absent []dkg.Fault) error {
	members := j.Certificate.Members
	lacks := func(m manifest.Member) bool {
		return !slices.Contains(j.Holders, m.ID) && (j.Kind == poolstate.Create || !slices.Contains(r.Without, m.ID))
	}
	allAnswer := !slices.ContainsFunc(absent, func(f dkg.Fault) bool { return !errors.Is(f.Err, errHoldsNoShare) })
	switch isShort := len(j.Holders) < members.Threshold() || j.Generation == 0 && slices.ContainsFunc(members, lacks); {
	case j.Kind == poolstate.Stop || !isShort:
		return nil
	case j.Kind == poolstate.Import && allAnswer && len(j.Holders) >= members.Threshold():
		return ErrShareLost
	case j.Kind == poolstate.Import:
		return errors.New("too few of its members have confirmed that they hold a share: " +
			"bring the silent ones back, or import it again with --without for each that is dead")
	case len(j.Holders) >= members.Threshold():
		return errors.New("too few of its members have confirmed that they hold a share: " +
			"bring the silent ones back, or run `splitkey pool refresh` if one has lost its share")
	}
	return errors.New("too few of its members have confirmed that they hold a share")
}

// explainOverdue fails some jobs, with what their parties say.
func (r *Runner) explainOverdue(conns *calls.Conns, jobs []*Job) {
	calls.Ask(conns, keyapi.ShowSwitch, jobs, func(j *Job, ask calls.Asker[keyapi.SwitchQuestion, keyapi.SwitchProgress]) {
		j.Err = errors.New("its switch is final, and its former members have not handed it over yet. " +
			"They try again in each epoch, with no command: `splitkey pool status` shows when they have")
		if j.Generation == 0 {
			j.Err = errors.New("its switch is final, and no member shows its certificate")
		}
		for _, id := range r.parties(j) {
			ask(id, j.switchQuestion(), func(progress keyapi.SwitchProgress, err error) {
				if err = cmp.Or(err, keyapi.Result[keyapi.None]{Refusal: progress.Waits}.Err()); err != nil {
					j.blame(id, err)
				}
			})
		}
	})
}
