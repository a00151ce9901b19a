package coordinator

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/keys/poollog"
)

// After its start, a witness hears 2f+1 others before it votes. With f witnesses dead it cannot, and then it takes the
// guardian's word that one of those is gone.

// SayGone gives the witnesses that word. It holds at each until that one's next start.
func (p *Pool) SayGone(ctx context.Context, gone []cluster.OperatorID) error {
	if err := p.ReadLog(ctx); err != nil {
		return err
	}
	// A liar can answer us, and give the other witnesses nothing that counts.
	unheard := sync.OnceValue(func() []cluster.OperatorID { return p.writer.BringAllAnswers(ctx) })
	for _, id := range gone {
		if !p.State().Witnesses.Has(id) {
			return fmt.Errorf("%s is no witness, so nobody waits for it", p.record(id).Name)
		}
		if p.report.Silent[id] == nil && !slices.Contains(p.report.Awaited, id) && !slices.Contains(unheard(), id) {
			return fmt.Errorf("%s answers, so it is not gone", p.record(id).Name)
		}
	}
	word, err := p.signGone(gone)
	if err != nil {
		return err
	}
	return p.bringGone(ctx, word)
}

func (p *Pool) signGone(gone []cluster.OperatorID) (*poollog.Mandate, error) {
	word := []poollog.Mandate{p.State().DraftGone(gone, time.Now())}
	return &word[0], p.sign(word)
}

func (p *Pool) bringGone(ctx context.Context, word *poollog.Mandate) error {
	p.writer.Gone = func([]cluster.OperatorID) *poollog.Mandate { return word }
	defer func() { p.writer.Gone = p.impliedGone }()
	p.writer.BringAllAnswers(ctx) // a liar's claim that it can vote must not keep the word from the others
	if err := p.writer.GatherWitnesses(ctx); err != nil {
		return err
	}
	return p.catchUp(ctx)
}

// impliedGone is goneIfAtHand for those of some silent witnesses that the command was told to replace, or to do without.
func (p *Pool) impliedGone(silent []cluster.OperatorID) *poollog.Mandate {
	return p.goneIfAtHand(filter(silent, func(id cluster.OperatorID) bool {
		return id == p.leaver || slices.Contains(p.Without, id)
	}))
}

// goneIfAtHand returns nil if no witness is named, or if too few of the guardian's keys are at hand.
func (p *Pool) goneIfAtHand(gone []cluster.OperatorID) *poollog.Mandate {
	word, err := p.signGone(gone)
	if err != nil || len(gone) == 0 {
		return nil
	}
	return word
}
