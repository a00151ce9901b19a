package histories

import (
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"net"
	"slices"
	"testing"
	"testing/cryptotest"
	"testing/synctest"

	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/core/recovery"
	"github.com/splitkey/splitkey/internal/core/slashing"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/keys/keyapi"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/keys/poollog"
	"github.com/splitkey/splitkey/internal/keys/sharedb"
	"github.com/splitkey/splitkey/internal/node/clearing"
)

// In these histories any number of members come back from old disks, often while their links are cut. Each asks the
// witnesses as an operator does, and a real guard says what it may sign. At most f witnesses cheat or lose an entry, and
// the clocks are right. So no lost limit is excused.

func TestHistoriesOfRestores(t *testing.T) {
	for seed := *firstSeed; seed < *firstSeed+*histories; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			cryptotest.SetGlobalRandom(t, seed)
			synctest.Test(t, func(t *testing.T) { runRestoreHistory(t, seed) })
		})
	}
}

func runRestoreHistory(t *testing.T, seed uint64) {
	d := dice{rand.New(rand.NewPCG(seed, 3))}
	ctx, stop := context.WithCancel(context.Background())
	w := newWorld(ctx, t, seed, d.split())
	w.locked(func() {
		w.lacksClearing = false
		for _, o := range w.operators {
			o.crash()
			o.start()
		}
	})
	run := func(kind string) {
		w.locked(func() { w.changeCopies(d.split()) })
		_ = w.newCommand(pick(d, w.copies...), w.drawTask(kind, d), d).run()
		w.sleep(d.upTo(2 * epochLength))
	}
	run("create")
	for range 2 + d.IntN(3) {
		w.locked(func() {
			for _, o := range w.operators {
				o.backUp()
			}
		})
		run(pick(d, "refresh", "refresh", "replace", "resize", "witnesses", "resume"))
		w.locked(func() {
			w.linksCut = d.oneIn(2)
			for _, o := range some(d, pick(d, len(w.operators), 1+d.IntN(len(w.operators))), w.operators) {
				o.restore()
			}
		})
		w.sleep(d.upTo(4 * epochLength))
		w.locked(func() { w.linksCut = false })
	}

	stop()
	w.running.Wait()
	w.checkOneCommittee()
	w.report(t, seed)
}

// fence is a process's part of rule 7 of package recovery. No fellow clears it, which only makes it sign less.
type fence struct {
	store *slashing.Store
	guard *slashing.Guard
	start duty.Epoch

	decided []manifest.Digest // the entries from before the start
	inReach []*poollog.State  // the logs at the start, of the honest operators that ran until the first testimony
}

func (p *process) startClearing() {
	p.manager.Logs.Dial = p.dial
	store := must(slashing.Open(p.disk, slashing.Owner{}))
	p.fence = &fence{store: store, guard: slashing.NewGuard(store, p.w.chain), start: p.w.epoch()}
	p.fence.decided = slices.Collect(maps.Keys(p.w.log.entries))
	host := &askersHost{process: p, heads: map[*process]manifest.Digest{}}
	asker := clearing.New(p.manager.Logs, p.manager.ShareDB, host)
	if p.w.isFull() {
		p.manager.HeardLog, p.manager.WhyUnheard = asker.HeardLog, asker.WhyUnheard
		p.manager.Cleared = p.fence.guard.Cleared
	}
	asker.Ask(1)
	others, pool := p.w.honestProcesses(), p.w.log.latest.Pool
	p.w.running.Go(func() {
		for _, other := range others {
			host.heads[other] = other.manager.Logs.Head(pool).Entry
		}
		asker.Run(p.ctx)
	})
}

// askersHost notes what a hearing could have found.
type askersHost struct {
	*process
	heads map[*process]manifest.Digest // at the start
}

func (h *askersHost) Placed() bool { return h.clock.Load() == 0 }

func (h *askersHost) KeepHistory(key tbls.PublicKey, history duty.Watermark) {
	h.fence.store.Raise(key, history)
}

func (h *askersHost) Testify(t recovery.Testimony) {
	h.w.locked(func() {
		for other, head := range h.heads {
			if state := h.w.log.states[head]; state != nil && other.ctx.Err() == nil {
				h.fence.inReach = append(h.fence.inReach, state)
			}
		}
		h.heads = nil
	})
	h.fence.guard.SetDoubts(t.Pool, t.Doubts(h.fence.start))
	h.w.locked(h.w.look)
}

// passesFence writes this epoch's plan if it may, and reports whether the process could sign with a sharing now.
func (p *process) passesFence(s *sharing, bounds cluster.GenerationBounds) bool {
	if p.fence == nil {
		return true
	}
	guard, epoch := p.fence.guard, p.w.epoch()
	guard.Enter(epoch)
	v := s.within(bounds)
	plan := slashing.Plan{Slot: p.w.chain.FirstSlot(epoch), Source: p.w.source()}
	p.w.planning.Store(true)
	defer p.w.planning.Store(false)
	if epoch > p.fence.start && guard.WritePlan(v, plan) {
		p.w.keys.planners[p.planOf(s)] = append(p.w.keys.planners[p.planOf(s)], p.fence)
		if guard.Commit() != nil {
			p.w.fail("%v cannot save a plan", p)
		}
	}
	_, planned := guard.Plan(v, epoch)
	return planned || guard.Cleared(v)
}

func (s *sharing) within(bounds cluster.GenerationBounds) *cluster.Validator {
	return &cluster.Validator{Pool: s.Pool, PublicKey: s.PublicKey, GenerationBounds: bounds}
}

type planName struct {
	by    id
	of    sharedb.GenerationName
	epoch duty.Epoch
}

func (p *process) planOf(s *sharing) planName {
	return planName{p.record.ID, sharedb.NameOf(&s.Sharing), p.w.epoch()}
}

// clearedBy returns the clearings by which a process passes its fence. One that has only found this epoch's plan on its
// disk signs by the clearing of whichever earlier process wrote that plan.
func (p *process) clearedBy(s *sharing, bounds cluster.GenerationBounds) []*fence {
	if planners := p.w.keys.planners[p.planOf(s)]; len(planners) > 0 && !p.fence.guard.Cleared(s.within(bounds)) {
		return planners
	}
	return []*fence{p.fence}
}

func (p *process) dial(_ context.Context, to manifest.OperatorRecord, key ed25519.PrivateKey) (net.Conn, error) {
	var other *process
	p.w.locked(func() { other = p.w.operator(to.ID).process })
	public := manifest.KeyOf(key)
	if other == nil || p.ctx.Err() != nil || !other.manager.Admits(public[:]) {
		return nil, errors.New("connection refused")
	}
	ours, theirs := net.Pipe()
	context.AfterFunc(other.ctx, func() { _ = theirs.Close() })
	p.w.running.Go(func() {
		_ = other.manager.ServePool(&keyapi.Conn{Conn: theirs}, public) // ends when either side hangs up
		_ = theirs.Close()
	})
	return ours, nil
}
