package planner

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/eth/deposit"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/keys/mandate"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/keys/poolstate"
	"github.com/splitkey/splitkey/internal/pool/survey"
)

// ValidatorOptions are the staker's choices for new validators. A zero field takes its default, or follows the pool.
type ValidatorOptions struct {
	Compounding bool         // credentials of type 0x02, not 0x01
	Gwei        uint64       // the deposit; 32 ETH by default
	Withdrawal  duty.Address // one of the pool's; the definition's by default
	manifest.OwnPolicy
	Batch     string // a name from which the validators' ids follow; see BatchID
	Customer  string
	Committee []cluster.OperatorID // the members, if the staker names them
}

// ErrPlanWaits refuses a second plan.
var ErrPlanWaits = errors.New("validators of the last plan are not made yet: run `splitkey pool create`, " +
	"or give them up with `splitkey pool discard`")

// Plan returns the order for one new validator with each committee.
func (p Pool) Plan(committees [][]cluster.OperatorID, options ValidatorOptions, now time.Time) (order mandate.Create, err error) {
	waiting := len(p.Planned)
	for range p.Log.Like(func(v *validator) bool { return v.Open != nil && v.Open.Kind == poolstate.Create && !v.ByDelegate() }) {
		waiting++
	}
	if waiting > 0 {
		return order, fmt.Errorf("%d %w", waiting, ErrPlanWaits)
	}
	for _, w := range p.Log.Waiting {
		asked := w.Mandate.WithdrawalAddress
		if asked != nil && *asked == options.Withdrawal && !slices.Contains(p.Log.WithdrawalAddresses(), *asked) {
			return order, fmt.Errorf("the withdrawal address %v still waits for the pool's delay, for %v more. "+
				"New validators' credentials do not lead to it before then: run this again afterwards",
				*asked, max(0, p.Log.RipeAt(w).Sub(now)).Round(time.Second))
		}
	}
	order, err = p.Terms(options)
	for i, members := range committees {
		id := randomDigest()
		if options.Batch != "" {
			id = BatchID(p.Log.Pool, options.Batch, i)
		}
		order.Keys = append(order.Keys, mandate.NewKey{ValidatorID: id, Members: members})
	}
	return order, err
}

// Prefix returns the first byte of the validators' withdrawal credentials.
func (o ValidatorOptions) Prefix() byte {
	if o.Compounding {
		return deposit.Compounding
	}
	return deposit.Execution
}

// Terms returns the order for no validators with some options.
func (p Pool) Terms(options ValidatorOptions) (order mandate.Create, err error) {
	order = mandate.Create{Scheme: mandate.SchemeBLS, Own: options.OwnPolicy}
	order.Gwei = cmp.Or(options.Gwei, deposit.EtherToActivate*deposit.GweiPerEther)
	order.Credentials, err = deposit.NewCredentials(options.Prefix(), cmp.Or(options.Withdrawal, p.Log.Definition.Withdrawal))
	return order, err
}

// Create returns the order for the planned keys, on a plan's terms. A member that no longer fits makes way for another.
// One that is only failing gets its chance. named says that a person has named the members.
func (p Pool) Create(terms mandate.Create, named bool) (mandate.Order, error) {
	candidates, byRules := p.Candidates(), p.asIfAllAnswer().Candidates()
	p.Planned = slices.Clone(p.Planned)
	for i, key := range p.Planned {
		going := p.mayLeavePlan(unfit(byRules, nil, key.Members), named)
		restore := p.shunLeftOut(candidates, key.ValidatorID)
		if members := exchange(candidates, nil, key.Members, going); members != nil {
			p.Planned[i].Members = members
		}
		restore()
	}
	gate := p.Gate()
	for _, key := range p.Planned {
		if err := gate.Fits(nil, key.Members); err != nil {
			return mandate.Order{}, fmt.Errorf("the plan has a member that no longer fits, and that nobody may replace: %w", err)
		}
	}
	terms.Keys = p.Planned
	return mandate.Order{Create: &terms}, nil
}

// Reorder is Create for the keys of a plan that have their mandates already, and no shares. A failing member makes way too.
func (p Pool) Reorder(open []*validator, named bool) (orders []mandate.Order) {
	candidates := p.Candidates()
	for _, v := range open {
		going := p.mayLeavePlan(unfit(candidates, v, v.Open.Members), named)
		restore := p.shunLeftOut(candidates, v.ValidatorID)
		if members := exchange(candidates, v, v.Open.Members, going); members != nil {
			orders = p.reordered(orders, v, members)
		}
		restore()
	}
	return orders
}

// mayLeavePlan returns those of some members that may be exchanged. One that a person has named may only if the guardian
// has retired or barred it.
func (p Pool) mayLeavePlan(ids []cluster.OperatorID, named bool) []cluster.OperatorID {
	return slices.DeleteFunc(ids, func(id cluster.OperatorID) bool { return named && p.Log.Admitted(id) && !p.isBarred(id) })
}

// MayGiveUp reports whether a new key cannot be finished now, and shows no sign of a deposit. The caller must know of none
// either. The word of f members is never enough. A deposit needs every member's share, so one's silence is, but only in
// the folder that has dealt the key: any other cannot know whether that one has written the deposit.
func MayGiveUp(k *survey.Key, dealtHere bool) bool {
	if k.Imported() || k.Last() > 0 || k.Open != nil || k.IsOnChain() {
		return false
	}
	holders, shareless := k.Holders(0)
	answers := holders + shareless
	isHalted := k.Halted && answers >= survey.Threshold(k.Members())
	isShort := answers < len(k.Members()) && answers >= survey.Threshold(k.Members())
	return shareless > cluster.Tolerated(len(k.Members())) || (isShort || isHalted) && dealtHere || IsNeverCertified(k)
}

// IsNeverCertified reports whether the migration has caught a new key before its certificate, by the word of all its
// members. Nobody can make that certificate any more, and no deposit is signed without it. The survey may be nil.
func IsNeverCertified(k *survey.Key) bool {
	if k == nil || k.Last() > 0 || !k.Newest().OfOldLog() || k.Certificate(0) != nil {
		return false
	}
	holders, shareless := k.Holders(0)
	return holders+shareless == len(k.Members())
}
