package keyjob

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/splitkey/splitkey/internal/base/fanout"
	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/keys/dkg"
	"github.com/splitkey/splitkey/internal/keys/keyapi"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/keys/poolstate"
	"github.com/splitkey/splitkey/internal/pool/calls"
	"github.com/splitkey/splitkey/internal/pool/survey"
)

// prove takes a batch from Ordered to Proved. A job that fails gets a second attempt. A resharing then gets two more with
// each earlier generation that can deal, or one member that claims a share and does not deal could keep its seat for good.
func (r *Runner) prove(ctx context.Context, batch []*Job) error {
	for attempts := 1; len(batch) > 0; attempts++ {
		if err := r.attempt(ctx, batch, attempts > 1); err != nil {
			return err
		}
		batch = slices.DeleteFunc(slices.Clone(batch), func(j *Job) bool {
			isSpent := attempts%leastAttempts == 0
			if isSpent && len(j.dealers) > 0 {
				j.dealers = j.dealers[1:]
			}
			return j.Err == nil || isSpent && len(j.dealers) == 0
		})
	}
	return nil
}

// attempt is one pass at some jobs, with connections of its own.
type attempt struct {
	*Runner
	conns *calls.Conns
	retry bool // the command has made an attempt at these jobs before
	head  *poolstate.State
}

func (r *Runner) attempt(ctx context.Context, jobs []*Job, retry bool) error {
	if err := r.Sender.Refresh(ctx); err != nil {
		return err
	}
	conns, hangUp := r.connect(ctx)
	defer hangUp()
	a := &attempt{Runner: r, conns: conns, retry: retry, head: r.Log.Head()}
	for _, j := range jobs {
		j.Err = nil
		j.forgetAbsences()
		if j.follow(a.head); j.Err == nil && j.Phase == Ordered {
			j.Err = a.checkNoBarredNewcomer(j)
		}
	}
	a.step("connecting")
	r.awaitReadings(ctx, conns, inPhase(jobs, Ordered))
	a.rehearse(inPhase(jobs, Ordered))

	expiry := a.head.Expiry(time.Now())
	a.runSessions(slices.DeleteFunc(inPhase(jobs, Ordered), func(j *Job) bool { return j.Kind == poolstate.Stop }), expiry)
	if err := cmp.Or(a.keepEvidence(jobs), a.noteDealt(inPhase(jobs, Ordered))); err != nil {
		return err
	}
	a.sign(inPhase(jobs, Ordered), expiry)

	if !retry && slices.ContainsFunc(jobs, func(j *Job) bool { return j.Kind == poolstate.Reshare }) {
		r.adaptPace(conns.SlowestStep)
	}
	if ctx.Err() != nil {
		for _, j := range jobs {
			j.Err = nil
			j.forgetAbsences()
		}
	}
	return ctx.Err()
}

func (a *attempt) step(name string) { a.Progress(name, a.done, a.total) }

// awaitReadings waits until the parties of some jobs have our records. It waits for each operator in vain only once.
func (r *Runner) awaitReadings(ctx context.Context, conns *calls.Conns, jobs []*Job) {
	parties := map[cluster.OperatorID]bool{}
	for _, j := range jobs {
		for _, id := range r.parties(j) {
			parties[id] = true
		}
	}
	ids := slices.DeleteFunc(slices.Collect(maps.Keys(parties)), func(id cluster.OperatorID) bool { return r.lagging[id] })
	justSent := r.Sender.Sent() - r.awaited
	r.awaited += justSent
	for _, id := range calls.AwaitReadings(ctx, conns, ids, r.Log.Head().Records, r.Log.Final().Records, justSent, r.slotLength()) {
		r.lagging[id] = true
	}
}

var errBarred = errors.New("it is barred from new seats")

// checkNoBarredNewcomer fails a job whose move was mandated before one of its newcomers was barred, or caught cheating.
func (a *attempt) checkNoBarredNewcomer(j *Job) error {
	for _, id := range j.order.Members {
		record := a.head.Operators[id]
		if (a.head.Placement.Barred(id) || a.Folder.IsCheat(record.Identity)) && !slices.Contains(a.former(j), id) {
			j.blame(id, errBarred)
			return fmt.Errorf("%s is barred, and gets no new seat: run the command again with the guardian, "+
				"once another operator fits; or give the move up with `splitkey pool discard`", record.Name)
		}
	}
	return nil
}

// rehearse fails each job of which too few former members would hand over. If that switch were logged, the others would
// stop at their limits, and nobody would take the key up. Former members that deal have said so by dealing.
func (a *attempt) rehearse(jobs []*Job) {
	type rehearsal struct {
		*Job
		willing int
	}
	var all []*rehearsal
	for _, j := range jobs {
		if j.Generation > 0 && (j.Kind != poolstate.Reshare || j.dealers[0].Generation+1 != j.Generation) {
			all = append(all, &rehearsal{Job: j})
		}
	}
	calls.Ask(a.conns, keyapi.Rehearse, all, func(r *rehearsal, ask calls.Asker[keyapi.GenerationName, keyapi.None]) {
		for _, id := range a.former(r.Job) {
			ask(id, keyapi.GenerationName{ValidatorID: r.ValidatorID, Generation: r.Generation - 1}, func(_ keyapi.None, err error) {
				if err != nil {
					r.blame(id, err)
					return
				}
				r.willing++
			})
		}
	})
	for _, r := range all {
		if needed := survey.Threshold(a.former(r.Job)); r.willing < needed {
			r.Err = fmt.Errorf("only %d of its members would hand it over, and that takes %d; it stays as it is", r.willing, needed)
		}
	}
}

// keepEvidence saves the first proof against each operator that some jobs have caught cheating.
func (a *attempt) keepEvidence(jobs []*Job) (err error) {
	for _, j := range jobs {
		for _, fault := range j.Faults {
			cheat := a.conns.Operators[fault.Operator]
			if fault.Evidence == nil || a.Folder.IsCheat(cheat.Identity) {
				continue
			}
			if a.evidence[cheat.ID], err = a.Folder.SaveEvidence(cheat, fault); err != nil {
				return err
			}
		}
	}
	return nil
}

// noteDealt comes before the switches of new keys are sent, so that a later run knows whose deposits it owes.
func (a *attempt) noteDealt(jobs []*Job) error {
	var fresh []manifest.Digest
	for _, j := range jobs {
		if j.Kind == poolstate.Create {
			fresh = append(fresh, j.sharing.Digest())
		}
	}
	if len(fresh) == 0 {
		return nil
	}
	return a.Folder.UpdateDealtHere(fresh, nil)
}

// sign has the validator's key sign each job's switch: by the new shares, or by the whole key.
func (a *attempt) sign(jobs []*Job, expiry duty.Epoch) {
	a.step("proving")
	signings := map[*Job]*calls.Signing{}
	calls.Ask(a.conns, keyapi.ProveSwitch, jobs, func(j *Job, ask calls.Asker[keyapi.SwitchRequest, []byte]) {
		if j.secret != nil {
			return
		}
		name := keyapi.SharingName{PublicKey: j.sharing.PublicKey, Digest: j.sharing.Digest()}
		signings[j] = &calls.Signing{Sharing: j.sharing}
		calls.AskMembers(signings[j], ask, keyapi.SwitchRequest{SharingName: name, Receipts: j.receipts})
	})
	fanout.Cores(len(jobs), func(i int) {
		j := jobs[i]
		if j.Err = a.signSwitch(j, signings[j], expiry); j.Err == nil {
			j.Phase = Proved
		}
		if j.Kind == poolstate.Create {
			j.dealt, j.verified = j.sharing.Digest(), hashOf(&manifest.Certificate{Sharing: *j.sharing, Receipts: j.receipts})
			j.sharing, j.receipts = nil, nil
		}
	})
}

func (a *attempt) signSwitch(j *Job, signing *calls.Signing, expiry duty.Epoch) (err error) {
	if j.Kind == poolstate.Stop {
		j.sharing = new(a.head.StopSharing(a.head.Validator(j.ValidatorID)))
	}
	p := &provedSwitch{expiry: expiry}
	if p.Switch, err = a.head.SwitchOf(j.sharing, j.history); err != nil {
		return err
	}
	j.proved = p
	if signing != nil {
		if proof, agree := signing.Reconcile(); agree { // the sender verifies the whole record
			p.proof = proof
			return nil
		}
	}
	message, err := a.head.ProofMessage(p.Switch, expiry)
	if err != nil {
		return err
	}
	if j.secret != nil {
		p.proof = j.secret.Sign(message)
		return nil
	}
	p.proof, err = signing.Combine(message)
	for _, fault := range signing.Faults {
		if !slices.ContainsFunc(j.Faults, func(earlier dkg.Fault) bool { return earlier.Operator == fault.Operator }) {
			j.Faults = append(j.Faults, fault)
		}
	}
	return err
}
