package histories

import (
	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/core/recovery"
	"github.com/splitkey/splitkey/internal/core/slashing"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/node/startcheck"
)

// fence is a process's start check, with a real guard.
type fence struct {
	checker *startcheck.Checker
	guard   *slashing.Guard
	start   duty.Epoch
}

func (p *process) startFence() {
	w := p.w
	p.fence = &fence{guard: slashing.NewGuard(must(slashing.Open(p.disk, slashing.Owner{})), w.chain), start: w.epoch()}
	p.fence.checker = startcheck.New(startcheck.Config{
		OldReaders: func(manifest.Digest, slashing.OldReaders) {},
		Logs:       p.logs, Vault: p.manager.ShareDB.Contents, Send: p.Send, Log: noLog,
		IsLinked: func(id) bool { return true },
		Viewed: func(view recovery.View) {
			w.locked(func() {
				p.fence.guard.SetView(view.Pool, view.View)
				w.look()
			})
		},
	})
	p.fence.checker.Check(recovery.Start{Number: 1, Epoch: p.fence.start})
	w.running.Go(func() { p.fence.checker.Run(p.ctx) })
}

// passesFence writes this epoch's plan if it may, and reports whether the process could sign for a validator now.
func (p *process) passesFence(s *sharing, v *cluster.Validator) bool {
	guard, epoch := p.fence.guard, p.w.epoch()
	guard.Enter(epoch)
	if epoch > p.fence.start && !guard.Cleared(v) && p.peersWithPlans(s) >= s.threshold() {
		p.w.cameUp(caseClearedByPlans)
		guard.Clear(v)
	}
	plan := slashing.Plan{Slot: p.w.chain.FirstSlot(epoch), Source: p.w.source()}
	p.w.planning.Store(true)
	defer p.w.planning.Store(false)
	if epoch > p.fence.start && guard.WritePlan(v, plan) && guard.Commit() != nil {
		p.w.fail("%v cannot save a plan", p)
	}
	_, planned := guard.Plan(v, epoch)
	return planned || guard.Cleared(v)
}

// peersWithPlans stands in for the engine's poll. It counts the other members that report a plan for this epoch.
// A cheat always reports one.
func (p *process) peersWithPlans(s *sharing) (reports int) {
	for peer, linked := range p.links {
		planned := peer.cheatsNow() && s.Members.Has(peer.record.ID)
		if v := peer.holding.inService[s]; v != nil && !planned {
			_, planned = linked.fence.guard.Plan(v, p.w.epoch())
		}
		if planned {
			reports++
		}
	}
	return reports
}
