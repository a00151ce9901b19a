package driver

import (
	"slices"

	"github.com/splitkey/splitkey/internal/core/blockbody"
	"github.com/splitkey/splitkey/internal/core/engine"
	"github.com/splitkey/splitkey/internal/core/signing"
	"github.com/splitkey/splitkey/internal/core/slashing"
	"github.com/splitkey/splitkey/internal/eth/duty"
)

// combineBatch is where a larger batch stops making each check cheaper, and only makes the first one later.
const combineBatch = 64

// writeBatch is some 100 ms of signing. No partial leaves before its batch is done, so an overloaded operator that
// signed all of a slot in one batch would release nothing in time. Each further batch costs an fsync.
const writeBatch = 512

// signingBacklog is how many waiting signatures hold the pairings up. A partial costs a third of a pairing,
// and another collector can finish the duty with it.
const signingBacklog = 128

// queues holds the work that waits for its turn beside the loop.
type queues struct {
	writes        *queue[write]
	combines      *queue[signing.Combine]
	grinds        *queue[signing.Grind]
	blockBodies   *queue[blockbody.ParseBody]
	reseats       *queue[struct{}]
	submits       outbox[duty.Signed]
	auths         outbox[duty.Signed] // apart, since a builder may be slow, and no duty waits for it
	subscriptions outbox[duty.Duty]

	finished map[duty.Duty]bool // each has its signature, and may still have a job in combines
}

// write is work that needs an fsync of the slashing store: signatures, or plans to save.
// An empty write only saves the notes of new shares, and the records that can go ahead.
type write struct {
	requests []slashing.SignRequest
	save     *engine.SavePlans
	tidy     bool // the slashing store may be rewritten now
}

func (d *Driver) makeQueues() {
	var combiners []worker[signing.Combine]
	for range max(1, d.platform.Cores()-1) { // one core is left to the votes, on which the other members wait
		combiner := d.cfg.Seams.Combiner()
		combiners = append(combiners, func(jobs []signing.Combine) func() { return d.combine(combiner, jobs) })
	}
	d.queues = queues{
		writes:        newQueue(d.platform, writeBatch, d.write),
		combines:      newQueue(d.platform, combineBatch, combiners...),
		grinds:        d.newGrinders(),
		blockBodies:   newQueue(d.platform, 1, d.parseBody),
		reseats:       newQueue(d.platform, wholeQueue, d.reseat),
		submits:       outbox[duty.Signed]{driver: d, due: d.lastDue, send: d.submit},
		auths:         outbox[duty.Signed]{driver: d, due: d.lastDue, send: d.cfg.Beacon.Submit},
		subscriptions: outbox[duty.Duty]{driver: d, due: d.firstVotesDue, send: d.cfg.Beacon.Subscribe},
		finished:      map[duty.Duty]bool{},
	}
	d.combines.yields = func() bool { return d.writes.backlog() >= signingBacklog }
}

func priorityOf(d duty.Duty, alone bool) priority {
	switch {
	case d.Kind == duty.KindRandaoReveal, d.Kind == duty.KindProposal, d.Kind == duty.KindEnvelope:
		return forBlock
	case alone:
		return onlyOurs
	}
	return ordinary
}

// priorityOfPartial lets a large operator sign first what would else wait for it. Beside a liar, that is half of its duties.
func priorityOfPartial(d duty.Duty, slack int) priority {
	p := priorityOf(d, slack <= 0)
	if p == ordinary && slack > 1 {
		return wellCovered
	}
	return p
}

func priorityOfCombine(job signing.Combine) priority {
	if job.Trial {
		return forBlock // it spares the slot's other duties their pairings
	}
	return priorityOf(job.Duty, job.Alone)
}

// write does a batch of what has piled up, as a rule with one fsync: the signatures' commit also saves the plans.
func (d *Driver) write(writes []write) (done func()) {
	requests := make([]slashing.SignRequest, 0, len(writes))
	var save *engine.SavePlans
	for _, w := range writes {
		if requests = append(requests, w.requests...); w.save != nil {
			save = w.save
		}
	}
	var answers []engine.Event
	if len(requests) > 0 {
		results := d.signer.Sign(requests)
		d.duties.Released(results)
		answers = append(answers, engine.Signed{Results: results})
	}
	if save != nil {
		answers = append(answers, engine.PlansSaved{SavePlans: *save, Err: d.signer.Commit()})
	}
	if len(answers) == 0 {
		_ = d.signer.Commit() // if this fails, the next commit writes the notes, and reports a failure of its own
	}
	if slices.ContainsFunc(writes, func(w write) bool { return w.tidy }) {
		d.folder.Store.Tidy()
	}
	return func() {
		stepAll(d, answers)()
		d.combines.callWorker()
	}
}

func (d *Driver) combine(combiner Combiner, jobs []signing.Combine) (done func()) {
	now := d.platform.Wall()
	overdue := func(job signing.Combine) bool { return !now.Before(d.chain.DueAt(job.Duty)) }
	return stepAll(d, combiner.Run(slices.DeleteFunc(jobs, overdue)))
}

// takeBackCombine spares a duty its pairing, if the last partial came after all.
// A long queue is searched once for many duties, or the searches would take a large operator's loop most of a second.
func (d *Driver) takeBackCombine(finished duty.Duty) {
	d.finished[finished] = true
	if len(d.finished)*combineBatch >= d.combines.size() {
		d.combines.drop(func(job signing.Combine) bool { return d.finished[job.Duty] && !job.Trial })
		clear(d.finished)
	}
}

func (d *Driver) parseBody(jobs []blockbody.ParseBody) (done func()) {
	parsed := jobs[0].Run()
	return func() { d.step(parsed) }
}

// stepAll returns a function that gives the engine some events.
func stepAll[E engine.Event](d *Driver, events []E) func() {
	return func() {
		for _, event := range events {
			d.step(event)
		}
	}
}
