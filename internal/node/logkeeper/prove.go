package logkeeper

import (
	"context"
	"errors"

	"github.com/splitkey/splitkey/internal/eth/anchor"
	"github.com/splitkey/splitkey/internal/eth/beacon"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/eth/execution"
)

// This file holds an execution node's blocks to a beacon node's word. The model is in model/proofs.

// proven is a lane's tip at a head for which a beacon node vouches. The records that hash to it are final up to final.Time.
type proven struct {
	head, final execution.Block
	by          execution.Testimony
	tip         anchor.Tip
}

// prove needs no old state: the head's word covers each earlier record and its time. Only what both nodes call final is so.
func (p *pool) prove(ctx context.Context, r *readings, b blocks, needsFinal bool) (_ proven, err error) {
	result := proven{head: b.head, final: b.final}
	var finalSlot duty.Slot
	// A test network has records before it has a beacon chain. They have time 0, and so reach no epoch.
	_, isPublic := p.definition.Network.Known()
	genesis, mayBeEarly := r.final.state.Genesis(), b.head.Time == 0 && !isPublic
	if isEarly := genesis == 0 || mayBeEarly && p.keeper.Now().Unix() < int64(genesis); !isEarly {
		witnesses := p.keeper.Witnesses(p.definition.SpecWithGenesis(genesis))
		result.by, finalSlot, err = execution.Hear(ctx, witnesses, needsFinal, p.patience())
	}
	if hasNotBegun := mayBeEarly && errors.Is(err, beacon.ErrNoGenesis); err != nil && !hasNotBegun {
		return proven{}, err
	}
	if result.by.Witness != nil {
		result.head, err = p.block(ctx, r, func(ctx context.Context) (head execution.Block, err error) {
			head, result.by, err = b.node.Vouched(ctx, b.head, result.by, r.clock)
			return head, err
		})
		if err != nil {
			return proven{}, err
		}
	}
	if bound := min(r.clock.BlockTime(finalSlot), result.head.Time); bound < b.final.Time {
		result.final = execution.Block{Time: bound}
	}
	ctx, cancel := context.WithTimeout(ctx, p.patience())
	defer cancel()
	result.tip, err = b.node.ProveTip(ctx, r.final.state.Lane.ID, result.head)
	return result, err
}
