package operator

import (
	"cmp"
	"context"
	"math"
	"runtime"
	"slices"
	"sync"
	"time"

	"github.com/splitkey/splitkey/internal/base/monotonic"
	"github.com/splitkey/splitkey/internal/base/p2p"
	"github.com/splitkey/splitkey/internal/core/engine"
	"github.com/splitkey/splitkey/internal/core/recovery"
	"github.com/splitkey/splitkey/internal/core/slashing"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/node/tracker"
)

// driver runs the engine on one goroutine, and all that could keep it waiting on others.
type driver struct {
	*operator
	chain         *duty.Chain
	duties        *tracker.Tracker
	workers       sync.WaitGroup
	signs         *queue[slashing.SignRequest]
	saves         *queue[engine.SavePlans]
	combines      *queue[engine.Combine]
	blocks        *queue[engine.ParseBlock]
	submits       *queue[duty.Signed]
	subscriptions *queue[duty.Duty]
}

// combineBatch is where a larger batch stops making each check cheaper, and only makes the first one later.
const combineBatch = 64

// drive returns once ctx has ended and the workers with it.
func (o *operator) drive(ctx context.Context, chain *duty.Chain, clock *recovery.Clock) {
	d := &driver{
		operator: o, chain: chain, signs: newQueue[slashing.SignRequest](), combines: newQueue[engine.Combine](),
		blocks: newQueue[engine.ParseBlock](), saves: newQueue[engine.SavePlans](), submits: newQueue[duty.Signed](), subscriptions: newQueue[duty.Duty](), duties: tracker.New(o.record.ID, chain),
	}
	defer d.workers.Wait()
	inService, shares := o.takeSeats()
	cfg := engine.Config{
		Self:            o.record.ID,
		Identity:        o.shareDB.Contents().Identity,
		Cluster:         inService,
		Chain:           chain,
		Guard:           slashing.NewGuard(o.store, chain),
		AttestationWait: cmp.Or(o.config.AttestationWait, chain.ProposalDeadline), // a third of the slot
		Preferences:     o.config.Preferences,
	}
	honest := engine.New(cfg, clock)
	machine := o.seams.Machine(honest, cfg)
	o.driver.Store(d)
	d.startWorkers(ctx, slashing.NewSigner(inService, shares, cfg.Guard, chain, o.seams.Now))

	timer := time.NewTimer(0)
	defer timer.Stop()
	for {
		var event engine.Event = engine.Tick{}
		select {
		case event = <-o.events:
		case <-timer.C:
		case <-ctx.Done():
			return
		}
		now := o.instant()
		for _, action := range machine.Step(now, event) {
			d.perform(ctx, action)
		}
		timer.Reset(machine.Wake().Sub(now.Wall) - (monotonic.Now() - now.Mono))
		o.statusMu.Lock()
		o.status = honest.State()
		o.statusMu.Unlock()
	}
}

func (d *driver) startWorkers(ctx context.Context, s *slashing.Signer) {
	d.workers.Go(func() { d.node.Follow(ctx, d.chain, d.seams.Now, d.operator) })
	d.workers.Go(func() { d.keepSeats(ctx, s) })
	d.workers.Go(func() {
		d.signs.serve(ctx, math.MaxInt, func(requests []slashing.SignRequest) { d.post(engine.Signed{Results: s.Sign(requests)}) })
	})
	d.workers.Go(func() {
		d.saves.serve(ctx, math.MaxInt, func(saves []engine.SavePlans) {
			d.post(engine.PlansSaved{SavePlans: saves[len(saves)-1], Err: s.Commit()})
		})
	})
	d.workers.Go(func() { d.submits.serve(ctx, math.MaxInt, func(done []duty.Signed) { d.submit(ctx, done) }) })
	d.workers.Go(func() {
		d.subscriptions.serve(ctx, math.MaxInt, func(aggregators []duty.Duty) { d.subscribe(ctx, aggregators) })
	})
	d.workers.Go(func() { d.blocks.serve(ctx, 1, func(jobs []engine.ParseBlock) { d.post(jobs[0].Run()) }) })
	// One thread is left to the votes, on which the other members wait.
	for range max(1, runtime.GOMAXPROCS(0)-1) {
		d.workers.Go(func() {
			var combiner engine.Combiner
			d.combines.serve(ctx, combineBatch, func(jobs []engine.Combine) {
				now := d.seams.Now()
				jobs = slices.DeleteFunc(jobs, func(job engine.Combine) bool { return !now.Before(d.chain.DueAt(job.Duty)) })
				for _, result := range combiner.Run(jobs) {
					d.post(result)
				}
			})
		})
	}
}

func (d *driver) perform(ctx context.Context, action engine.Action) {
	switch a := action.(type) {
	case engine.Send:
		d.links.Send(p2p.ID(a.To), a.Frame)
	case engine.Fetch:
		d.workers.Go(func() { d.fetch(ctx, a.Query) })
	case engine.ReadClocks:
		d.workers.Go(func() { d.readClocks(ctx) })
	case engine.SavePlans:
		d.saves.push(a)
	case engine.SigningLimitSet:
		d.limits <- a
	case engine.Sign:
		d.signs.push(a.Requests...)
	case engine.Combine:
		d.combines.push(a)
	case engine.ParseBlock:
		d.blocks.push(a)
	case engine.Submit:
		d.combines.drop(func(job engine.Combine) bool { return job.Duty == a.Duty }) // the last partial came after all
		d.submits.push(a.Signed)
	case engine.Subscribe:
		d.subscriptions.push(a.Duty)
	case engine.ExpectBlocks:
		d.blockSenders.Store(&a)
	case engine.Settled:
		d.settle(a.Traces)
	case engine.Caught:
		d.duties.Caught(a)
	case engine.Notice:
		d.log.Log(ctx, a.Level, a.Text)
	}
}

// post returns once the engine's goroutine has taken the event, or the operator is stopping.
func (o *operator) post(event engine.Event) {
	select {
	case o.events <- event:
	case <-o.done:
	}
}

// instant reads both clocks. It reads again if the process lost the processor between
// the two, since that gap would look like a jump of the wall clock.
func (o *operator) instant() engine.Instant {
	for {
		before := monotonic.Now()
		now := engine.Instant{Wall: o.seams.Now().Round(0), Mono: monotonic.Now()}
		if now.Mono-before < time.Millisecond {
			return now
		}
	}
}
