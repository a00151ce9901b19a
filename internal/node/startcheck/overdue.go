package startcheck

import (
	"context"
	"maps"

	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/core/slashing"
	"github.com/splitkey/splitkey/internal/eth/anchor"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/node/logkeeper"
)

// This file is for a view that has a switch while the chain does not finalise. No earlier image has handed over for a
// switch that was not even justified at the start. That stays true, so no later word takes it back.

// overdue is what we and our peers have found of our own view.
type overdue slashing.Overdue

func (o *overdue) hear(peer cluster.OperatorID, unjustified uint64, isOtherView bool) {
	switch {
	case unjustified != 0 && o.Peers == nil:
		o.Peers = map[cluster.OperatorID]uint64{peer: unjustified}
	case unjustified != 0 && (isOtherView || o.Peers[peer] == 0):
		o.Peers[peer] = unjustified
	case isOtherView:
		delete(o.Peers, peer)
	}
}

// awaits reports whether a peer that has our view is worth asking again.
func (o *overdue) awaits(peer cluster.OperatorID) bool {
	return len(o.Records) > 0 && o.Peers[peer] == 0
}

func (o *overdue) forGuard() slashing.Overdue {
	return slashing.Overdue{Records: o.Records, Peers: maps.Clone(o.Peers)}
}

type viewName struct {
	start duty.Epoch
	tip   anchor.Tip
}

func (p *pool) firstUnjustified(ctx context.Context, start duty.Epoch, tip anchor.Tip) uint64 {
	name := viewName{start, tip}
	if _, asked := p.unjustified[name]; !asked {
		p.unjustified[name] = p.Logs.FirstUnjustified(ctx, p.id, start, tip)
	}
	return p.unjustified[name]
}

// findOverdue notes which of the switches that end our generations are not justified.
func (p *pool) findOverdue(ctx context.Context, view logkeeper.View) {
	own := p.own
	if len(own.ended) == 0 || own.overdue.Records != nil {
		return
	}
	first := p.firstUnjustified(ctx, own.start.Epoch, view.Tip)
	if first == 0 {
		return
	}
	own.overdue.Records, own.isNew = map[cluster.GenerationID]uint64{}, true
	for v := range view.State.Concerning(p.Vault().Record.Identity) {
		for next := 1; next < len(v.Generations); next++ {
			id := cluster.GenerationID{PublicKey: v.PublicKey, Generation: uint32(next - 1)}
			if successor := &v.Generations[next]; own.ended[id] && len(successor.Old) == 0 && successor.Record >= first {
				own.overdue.Records[id] = successor.Record
			}
		}
	}
}
