package coordinator

import (
	"context"
	"fmt"
	"slices"

	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/keys/poollog"
)

// Freeing is what Free has done.
type Freeing struct {
	Freed []tbls.PublicKey
	// Unconfirmed is how many validators our beacon nodes show as paid out, and too few of their members' nodes do.
	Unconfirmed int
	// Staying is how many validators our beacon nodes do not show as paid out.
	Staying int
}

// Free has the guardian free those of these validators, or of all if keys is empty, that the chain has paid out.
// Their seats no longer count, and each member erases its shares once its own beacon nodes agree.
//
// All of the pool's beacon nodes must have finalised the withdrawal. Then f+1 members, and so an honest one, must say
// that theirs have too, and at most f may deny it. Silent members count neither way, so that a validator can be freed
// after most members have gone.
func (p *Pool) Free(ctx context.Context, keys []tbls.PublicKey) (freeing Freeing, _ error) {
	if err := p.beginWithSurvey(ctx); err != nil {
		return freeing, err
	}
	if _, err := p.Chain(ctx); err != nil {
		return freeing, err
	}
	err := p.orderAfresh(ctx, func() ([]poollog.Order, error) {
		isFree := func(v *validator) bool { return v.Freed }
		validators, err := p.findAmong(slices.Concat(p.validators(), p.freed()), keys)
		if err != nil {
			return nil, err
		}
		validators = slices.DeleteFunc(validators, isFree)
		withdrawn, err := p.Beacon.Withdrawn(ctx, keysOf(validators))
		if err != nil {
			return nil, fmt.Errorf("every one of the pool's beacon nodes must answer: %w", err)
		}
		freeing = Freeing{Staying: len(validators) - len(withdrawn)}
		isWithdrawn := map[tbls.PublicKey]bool{}
		for _, key := range withdrawn {
			isWithdrawn[key] = true
		}
		var named []poollog.Named
		for _, v := range filter(validators, func(v *validator) bool { return isWithdrawn[v.PublicKey] }) {
			if !p.membersSeeWithdrawal(v) {
				freeing.Unconfirmed++
				continue
			}
			freeing.Freed = append(freeing.Freed, v.PublicKey)
			named = append(named, poollog.Named{Ticket: v.Ticket, PublicKey: v.PublicKey})
		}
		return []poollog.Order{{Free: named}}, nil
	})
	if err != nil {
		return Freeing{}, err
	}
	return freeing, p.saveClusterFile()
}

func keysOf(validators []*validator) []tbls.PublicKey {
	keys := make([]tbls.PublicKey, len(validators))
	for i, v := range validators {
		keys[i] = v.PublicKey
	}
	return keys
}

// membersSeeWithdrawal reports whether over f of a validator's members say that it is paid out, and at most f deny it.
func (p *Pool) membersSeeWithdrawal(v *validator) bool {
	c := p.current(v)
	if c == nil {
		return false
	}
	var agreeing, denying int
	for _, id := range c.Members.IDs() {
		switch h := p.holdings[v.Ticket][id]; {
		case h == nil:
		case h.Withdrawn:
			agreeing++
		case len(h.Shares) > 0:
			denying++
		}
	}
	return agreeing > c.Members.F() && denying <= c.Members.F()
}

// freed returns the validators that the guardian has freed.
func (p *Pool) freed() []*validator {
	return filter(p.State().InOrder(), func(v *validator) bool { return v.Freed })
}

// Departed is the state of a validator that was stopped or freed.
type Departed struct {
	PublicKey tbls.PublicKey `json:"pubkey"`
	Freed     bool           `json:"freed"` // if not, it was stopped
	// StopsAt is the first epoch in which the pool signs nothing for a stopped validator. It is zero while the stop has
	// no certificate, and the key must not run elsewhere until then.
	StopsAt duty.Epoch `json:"stops_at_epoch,omitempty"`
	// Holding lists the members and former members that say that they still have a share.
	Holding []cluster.OperatorID `json:"holding,omitempty"`
	// Silent lists the last members that do not answer, and so may have one.
	Silent []cluster.OperatorID `json:"silent,omitempty"`
	// Disputing lists the members that have a share of a freed validator, and whose beacon nodes show no withdrawal.
	Disputing []cluster.OperatorID `json:"disputing,omitempty"`
}

// summariseDeparted asks the members and former members of each validator that has left what they still hold.
func (p *Pool) summariseDeparted(ctx context.Context) (all []Departed, _ error) {
	left := filter(p.State().InOrder(), (*validator).HasLeft)
	if len(left) == 0 {
		return nil, nil
	}
	if err := p.survey(ctx, left); err != nil {
		return nil, err
	}
	for _, v := range left {
		departed := Departed{PublicKey: v.PublicKey, Freed: v.Freed}
		last := v.Newest().Members
		if v.Stopped() {
			last = v.Generations[newest(v)-1].Members
		}
		if c := p.stopCertificate(v); c != nil {
			departed.StopsAt = c.LowWatermark.Target
		}
		for _, id := range everMembers(v) {
			h := p.holdings[v.Ticket][id]
			switch {
			case h == nil && slices.Contains(last, id):
				departed.Silent = append(departed.Silent, id)
			case h == nil || len(h.Shares)+len(h.Pending) == 0:
			case v.Freed && !h.Withdrawn && len(h.Shares) > 0:
				departed.Disputing = append(departed.Disputing, id)
			default:
				departed.Holding = append(departed.Holding, id)
			}
		}
		all = append(all, departed)
	}
	return all, nil
}
