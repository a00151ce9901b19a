package histories

import (
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"testing"
	"testing/cryptotest"
	"testing/synctest"

	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/core/recovery"
	"github.com/splitkey/splitkey/internal/core/slashing"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/keys/keyapi"
	"github.com/splitkey/splitkey/internal/keys/manifest"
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
		w.clears = true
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
	guard *slashing.Guard
	start duty.Epoch
}

func (p *process) startClearing() {
	p.manager.Logs.Dial = p.dial
	p.fence = &fence{slashing.NewGuard(must(slashing.Open(p.disk, slashing.Owner{})), p.w.chain), p.w.epoch()}
	asker := clearing.New(p.manager.Logs, p.manager.ShareDB, p)
	asker.Ask(1)
	p.w.running.Go(func() { asker.Run(p.ctx) })
}

func (p *process) Testify(t recovery.Testimony) {
	p.fence.guard.SetDoubts(t.Pool, t.Doubts(p.fence.start))
	p.w.locked(p.w.look)
}

// passesFence writes this epoch's plan if it may, and reports whether the process could sign with a sharing now.
func (p *process) passesFence(s *sharing, bounds cluster.GenerationBounds) bool {
	if p.fence == nil {
		return true
	}
	guard, epoch := p.fence.guard, p.w.epoch()
	v := &cluster.Validator{Pool: s.Pool, PublicKey: s.PublicKey, GenerationBounds: bounds}
	plan := slashing.Plan{Slot: p.w.chain.FirstSlot(epoch), Source: p.w.source()}
	if epoch > p.fence.start && guard.WritePlan(v, plan) && guard.Commit() != nil {
		p.w.fail("%v cannot save a plan", p)
	}
	_, planned := guard.Plan(v, epoch)
	return planned || guard.Cleared(v)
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
