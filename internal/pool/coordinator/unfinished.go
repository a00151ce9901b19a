package coordinator

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/keys/keyapi"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/keys/poollog"
)

// A logged change needs no mandate to be finished. But one takeover may have dropped it and moved the key, and a second
// may have kept it, or brought it back. Former members that are back from old disks would then hand over twice.
// An import has no former members, so nothing else keeps it from a second list.
// So this file holds such a change to the gate's third rule. model/pool/unfinished.pml is its model.

var errOldStop = errors.New("its stop is unfinished, and its owner may have given that up. " +
	"A stop erases the shares, so run `splitkey pool stop` with the keystore")

// finishes reports whether a job is a stop, or a logged resharing or import, and has no certificate that its members hold.
// A new key needs no care, since no branch can make it twice.
func (p *Pool) finishes(j *job) bool {
	v := p.validatorOf(j)
	if v == nil || !j.isResharing() && !v.Imported() {
		return false
	}
	if int(j.generation) < len(v.Generations) {
		return p.certificate(v, j.generation) == nil || p.mayLackCommit(v)
	}
	return j.stops
}

// refuseRivalledChanges fails each such job for which another branch may have a certificate, unless that is risked.
// On that branch a stop's owner may have destroyed the keystore, and an old folder may know of no such branch. So only
// a command that has the keystore finishes a stop.
func (r *runner) refuseRivalledChanges(d dropped, jobs []*job) error {
	second, err := r.hasSecondTakeover(d)
	if err != nil {
		return err
	}
	jobs = filter(jobs, r.finishes)
	for _, j := range jobs {
		if j.stops && r.owned[j.ticket] == nil {
			j.fail(errOldStop)
		}
	}
	if second {
		refused, why := r.rivalled(r.ctx, d, filter(jobs, func(j *job) bool { return j.err == nil }))
		failAll(refused, errNoEvidence)
		r.unseen = cmp.Or(r.unseen, why)
	}
	return nil
}

// checkOrdersNothingRivalled is the same rule before a mandate, with which a thief could finish the change.
func (p *Pool) checkOrdersNothingRivalled(ctx context.Context, d dropped, orders []poollog.Order) error {
	var jobs []*job
	for _, order := range orders {
		for _, move := range order.Moves() {
			jobs = append(jobs, &job{ticket: move.Ticket, generation: move.Generation, stops: len(order.Stop) > 0})
		}
	}
	if jobs = filter(jobs, func(j *job) bool { return j.isResharing() && p.finishes(j) }); len(jobs) == 0 {
		return nil
	}
	if second, err := p.hasSecondTakeover(d); err != nil || !second {
		return err
	}
	_, why := p.rivalled(ctx, d, jobs)
	return why
}

// rivalled returns those of some finishing jobs that lack evidence after a second takeover, and are not risked.
func (p *Pool) rivalled(ctx context.Context, d dropped, jobs []*job) (refused []*job, why error) {
	cameBack, _ := d.generations()
	mayHaveComeBack := p.mayHaveComeBack()
	doubted := filter(jobs, func(j *job) bool {
		name := generationName{j.ticket, j.generation}
		// A stop comes back by a mandate like any other, so the log cannot tell that it is new.
		isNew := !j.stops && !cameBack[name] && !mayHaveComeBack[name] &&
			p.validatorOf(j).Generations[j.generation].Takeover == p.State().Takeover
		return !isNew && (len(d.unheard) > 0 || d.hasOtherMembers(p.validatorOf(j), name))
	})
	refusal, risked := &UnseenError{unfinished: true}, p.riskedKeys()
	for _, j := range p.notKeptByFormerMembers(ctx, d, doubted) {
		switch key := p.validatorOf(j).PublicKey; {
		case !risked[key]:
			refusal.Keys = append(refusal.Keys, key)
			refused = append(refused, j)
		case !slices.Contains(p.tookRisk, key):
			p.tookRisk = append(p.tookRisk, key)
		}
	}
	if len(refused) == 0 {
		return nil, nil
	}
	return refused, refusal
}

// hasSecondTakeover reports whether the log, the dropped entries or the notes have one before the log's last.
func (p *Pool) hasSecondTakeover(d dropped) (bool, error) {
	last := p.State().Takeover
	for _, entry := range d.known {
		if entry.Takeover() != nil && entry.Takeover().Number != last {
			return true, nil
		}
	}
	noted, err := p.notedTakeovers()
	return slices.ContainsFunc(noted, func(t signedTakeover) bool { return t.Takeover.Number < last }), err
}

// hasOtherMembers reports whether a dropped sharing gives a generation to other members than the log does.
func (d dropped) hasOtherMembers(v *validator, name generationName) bool {
	var members []cluster.OperatorID // an open stop has none
	if int(name.generation) < len(v.Generations) {
		members = v.Generations[name.generation].Members
	}
	isRival := func(o droppedOutcome) bool {
		return o.generationName() == name && !slices.Equal(o.move.Members, members)
	}
	return slices.ContainsFunc(d.entries, func(entry droppedEntry) bool { return slices.ContainsFunc(entry.outcomes, isRival) })
}

// notKeptByFormerMembers leaves out each job of which 2f+1 former members are cleared, and have handed nothing over.
func (p *Pool) notKeptByFormerMembers(ctx context.Context, d dropped, jobs []*job) []*job {
	conns := p.connectToAnswering(ctx)
	defer conns.closeAll()
	lacking := map[manifest.Digest]*int{} // each job has its own count, since askAll hears them in parallel
	askAll(conns, keyapi.Survey, jobs, func(j *job, ask asker[tbls.PublicKey, keyapi.Holding]) {
		if !j.isResharing() {
			return
		}
		v := p.validatorOf(j)
		former := &v.Generations[j.generation-1]
		needed := lastSharing(v, j.generation-1).threshold()
		lacking[j.ticket] = &needed
		for _, id := range former.Members {
			_, follows := d.told[id]
			ask(id, v.PublicKey, func(h keyapi.Holding, err error) {
				if err == nil && follows && h.Kept != nil && former.Sharing(*h.Kept) != nil {
					needed--
				}
			})
		}
	})
	return filter(jobs, func(j *job) bool { return !j.isResharing() || *lacking[j.ticket] > 0 })
}
