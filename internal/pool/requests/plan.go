package requests

import (
	"cmp"
	"fmt"
	"math"
	"slices"

	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/base/txmss"
	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/eth/beacon"
	"github.com/splitkey/splitkey/internal/eth/deposit"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/eth/request"
	"github.com/splitkey/splitkey/internal/pool/customers"
	"github.com/splitkey/splitkey/internal/pool/survey"
)

// Plan says which validators get leanXMSS keys, and which are consolidated into them. It follows from the chain and the
// pool's keys alone, and keeps each registration that is right. So it needs no file, and can be made again at any time.
type Plan struct {
	CapEther uint16
	Targets  []*Target
	Unplaced []Unplaced
}

// Target is a validator that crosses to Izar.
type Target struct {
	*Stake
	PlannedGwei uint64   // with its sources'
	Sources     []*Stake // all of them
	Unwritten   []*Stake // those of them, and the target itself, that the chain does not have as planned

	roomGwei uint64
	isUnseen bool
}

// Unplaced is a validator for which there is no plan.
type Unplaced struct {
	*Stake
	Why string
}

// Keyless returns the targets that still need the ceremony.
func (p *Plan) Keyless() (keys []tbls.PublicKey) {
	for _, t := range p.Targets {
		if t.XMSS == nil {
			keys = append(keys, t.Key)
		}
	}
	return keys
}

// Unseen returns a target that Register passes over since its members do not show its key, or nil.
func (p *Plan) Unseen() *Stake {
	for _, t := range p.Targets {
		if t.isUnseen && len(t.Unwritten) > 0 {
			return t.Stake
		}
	}
	return nil
}

// countStuck counts the targets whose ceremony would wait for a silent member.
func (p *Plan) countStuck() (count int) {
	for _, t := range p.Targets {
		if t.isStuck() {
			count++
		}
	}
	return count
}

func (s *Stake) isStuck() bool { return s.Silent > 0 && s.XMSS == nil && !s.XMSSBegun }

// planning is a plan in the making.
type planning struct {
	Plan
	now  *outlook // of the chain as it is
	then *outlook // once each of our keys is registered as it should be
	load map[cluster.OperatorID]int
	// isHeir has the targets of the consolidations that the fork drops unless those have keys.
	isHeir map[duty.ValidatorIndex]bool
	pace   pace
}

// holder is whose some stake is. Only one holder's validators are consolidated.
type holder struct {
	address  duty.Address
	customer string
}

// customersFromFork is equal for two validators whose income goes to the same customer in each epoch under Izar.
func (c *Chain) customersFromFork(s *Stake) string {
	terms := append(slices.Clone(s.Sellers), customers.Term{From: s.CustomerFrom, Name: s.Customer})
	for len(terms) > 1 && terms[1].From <= c.soonestFork() {
		terms = terms[1:]
	}
	terms[0].From = 0
	return fmt.Sprintf("%#v", terms)
}

// Plan packs the validators of each holder into as few targets as the cap allows.
func (c *Chain) Plan(capEther uint16) *Plan {
	p := &planning{
		Plan: Plan{CapEther: capEther}, now: c.play(capEther), then: c.withKeysRegistered(capEther).play(capEther),
		load: map[cluster.OperatorID]int{}, isHeir: map[duty.ValidatorIndex]bool{},
	}
	var holders []holder
	byHolder, counted := map[holder][]*Stake{}, map[duty.ValidatorIndex]bool{}
	all := p.now.counted()
	for _, s := range all {
		if heir := p.now.heir(s); heir != nil && s.into == nil {
			counted[heir.Index] = true
		}
	}
	for _, s := range all {
		if c.isPendingAtFork(s) {
			p.awaitAtFork(s)
			continue
		}
		fate := p.then.fate(s)
		if s.IsOutside && fate != Leaving && p.then.isTarget(s) && counted[s.Index] {
			p.Unplaced = append(p.Unplaced, Unplaced{s, "it has a key of its own, and Izar would exit its sources if it became a source itself: " +
				"list those too, send their requests, and then run this again"})
			continue
		}
		switch fate {
		case Leaving, MovesOut:
		case NoAddress:
			p.Unplaced = append(p.Unplaced, Unplaced{s, "it has no withdrawal address"})
		case UnknownKey, TargetUnsigned:
			p.Unplaced = append(p.Unplaced, Unplaced{s, "it or its target has registered a key of which this folder has no certificate"})
		default:
			h := holder{s.Credentials.Address(), c.customersFromFork(s)}
			if find(c.Stakes, s.Index) == nil { // no list names it, so it stays with the customer that it was to go to
				h.customer = c.customersFromFork(p.now.heir(s))
			}
			if byHolder[h] = append(byHolder[h], s); len(byHolder[h]) == 1 {
				holders = append(holders, h)
			}
		}
	}
	p.pace = c.Speeds.pace(byHolder, capEther, p.now.weight)
	for _, h := range holders {
		// The favourites spread the keys over the operators, but small ones can leave no room for a large source.
		stakes := byHolder[h]
		best := slices.MinFunc([]Plan{p.pack(stakes, p.favourites(stakes)), p.pack(stakes, nil)}, func(a, b Plan) int {
			return cmp.Or(len(a.Unplaced)-len(b.Unplaced), a.countStuck()-b.countStuck(), len(a.Targets)-len(b.Targets))
		})
		p.Targets, p.Unplaced = append(p.Targets, best.Targets...), append(p.Unplaced, best.Unplaced...)
	}
	return &p.Plan
}

// awaitAtFork plans for a source whose consolidation will be pending at the fork. No request can send it elsewhere.
func (p *planning) awaitAtFork(s *Stake) {
	heir := p.now.heir(s)
	p.isHeir[heir.Index] = true
	switch needed := p.now.held(heir); {
	case !p.then.isTarget(heir) && !p.canBeTarget(heir):
		p.Unplaced = append(p.Unplaced, Unplaced{s, "the target of its pending consolidation needs a key, and so four members that can sign"})
	case find(p.now.Stakes, heir.Index) != nil && needed >= uint64(p.CapEther)*deposit.GweiPerEther+slackGwei:
		p.Unplaced = append(p.Unplaced, Unplaced{s, fmt.Sprintf("the target of its pending consolidation needs a --cap of %d ETH or more",
			(needed+deposit.GweiPerEther-1)/deposit.GweiPerEther)})
	}
}

// withKeysRegistered returns the chain as it will be once all that it has, and the right registration of each key, is final.
func (c *Chain) withKeysRegistered(capEther uint16) *Chain {
	then := *c
	then.FinalSlot = math.MaxUint64
	then.Registrations = slices.DeleteFunc(slices.Clone(c.Registrations), func(r beacon.PQRegistration) bool {
		s := c.stake(r.Validator)
		isBarred := find(c.Stakes, s.Index) != nil && c.StandingAtFork(s.Evidence).IsBarred()
		return c.hasLiveKey(s) || (isBarred || c.stoppedKeys[r.Key]) && r.Target == r.Validator
	})
	for _, s := range c.Stakes {
		if c.hasLiveKey(s) {
			then.Registrations = append(then.Registrations,
				beacon.PQRegistration{Validator: s.Index, Target: s.Index, Key: s.XMSS.Key, VRFRoot: s.XMSS.VRFRoot, CapEther: capEther})
		}
	}
	return &then
}

// pack plans for the validators of one holder. The favourites are the first to become targets.
func (p *planning) pack(stakes, favourites []*Stake) (packed Plan) {
	targets, free := p.keep(stakes)
	var roomGwei, freeGwei uint64
	for _, t := range targets {
		roomGwei += t.roomGwei
	}
	for _, s := range free {
		freeGwei += p.now.weight(s)
	}
	promote := func(s *Stake) {
		t := p.newTarget(s)
		targets, free = append(targets, t), slices.DeleteFunc(free, func(other *Stake) bool { return other == s })
		roomGwei, freeGwei = roomGwei+t.roomGwei, freeGwei-p.now.weight(s)
	}
	for _, s := range favourites {
		if roomGwei < freeGwei && slices.Contains(free, s) {
			promote(s)
		}
	}
	// The heaviest go first. One that fits nowhere gets a key of its own, or else has another get one.
	slices.SortStableFunc(free, func(a, b *Stake) int { return cmp.Compare(p.now.weight(b), p.now.weight(a)) })
	for len(free) > 0 {
		s := free[0]
		holds := func(other *Stake) bool { return p.canBeTarget(other) && p.newTarget(other).roomGwei >= p.now.weight(s) }
		if at := slices.IndexFunc(targets, func(t *Target) bool { return t.roomGwei >= p.now.weight(s) }); at >= 0 {
			t := targets[at]
			p.add(t, s)
			t.Unwritten, t.roomGwei, free = append(t.Unwritten, s), t.roomGwei-p.now.weight(s), free[1:]
		} else if p.canBeTarget(s) {
			promote(s)
		} else if at := slices.IndexFunc(free, holds); at >= 0 {
			promote(free[at])
		} else {
			packed.Unplaced, free = append(packed.Unplaced, Unplaced{s, whyUnplaced(s)}), free[1:]
		}
	}
	packed.Targets = targets
	return packed
}

const noTarget = "its withdrawal address and customer have no active validator of four members that can sign at the fork, " +
	"and has room for it: see `splitkey pool status` and `splitkey pool resize`. A worn key takes none, nor does a validator " +
	"that a delegated key has ordered from another folder, unless you name it to `splitkey pool izar create`"

func (p *planning) canBeTarget(s *Stake) bool {
	return len(s.Members) == txmss.Members && s.Status.Active() && !s.Status.Leaving() && s.checkIsOurs() == nil &&
		p.now.StandingAtFork(s.Evidence) == survey.Signs
}

func (p *planning) add(t *Target, source *Stake) {
	t.Sources, t.PlannedGwei = append(t.Sources, source), t.PlannedGwei+p.now.weight(source)
}

// newTarget gives no room to a validator that is not active yet, since the chain would ignore its sources, nor to
// a worn key. Half of the slack is for rewards, and the other half for those that are still to come.
func (p *planning) newTarget(s *Stake) *Target {
	t := &Target{Stake: s, PlannedGwei: p.now.kept(s), isUnseen: p.now.StandingAtFork(s.Evidence) == survey.Unseen}
	if s.Status.Active() && s.checkNotWorn() == nil {
		t.roomGwei = p.then.roomUnder(s, uint64(p.CapEther)*deposit.GweiPerEther+slackGwei/2)
	}
	has, wanted := p.now.registered[s.Index], p.then.registered[s.Index]
	if s.XMSS == nil || has == nil || has.Key != wanted.Key || has.VRFRoot != wanted.VRFRoot || has.CapEther != wanted.CapEther {
		t.Unwritten = []*Stake{s}
	}
	return t
}

// keep returns the validators whose keys are made, begun or needed, with the sources that the chain rightly has for them,
// and then all others.
func (p *planning) keep(stakes []*Stake) (targets []*Target, free []*Stake) {
	byIndex := map[duty.ValidatorIndex]*Target{}
	for _, s := range stakes {
		isKeyed := (s.XMSS != nil || s.XMSSBegun) && s.checkIsOurs() == nil
		if isKeyed && !p.now.StandingAtFork(s.Evidence).IsBarred() || p.isHeir[s.Index] && p.canBeTarget(s) {
			byIndex[s.Index] = p.newTarget(s)
			targets = append(targets, byIndex[s.Index])
		}
	}
	for _, s := range stakes {
		if byIndex[s.Index] != nil {
			continue
		}
		if fate := p.then.fate(s); (fate == Consolidated || fate == Inactive) && byIndex[p.then.registered[s.Index].Target] != nil {
			p.add(byIndex[p.then.registered[s.Index].Target], s)
		} else {
			free = append(free, s)
		}
	}
	return targets, free
}

// favourites returns as many validators as a holder's stake needs keys, on fast operators and spread over them. It does not
// look at which have keys already, so the choice stands while their ceremonies run.
func (p *planning) favourites(stakes []*Stake) (chosen []*Stake) {
	var gwei uint64
	for _, s := range stakes {
		gwei += p.now.weight(s)
	}
	able := slices.DeleteFunc(slices.Clone(stakes), func(s *Stake) bool { return !p.canBeTarget(s) })
	if whole := slices.DeleteFunc(slices.Clone(able), (*Stake).isStuck); len(whole) > 0 {
		able = whole
	}
	for len(able) > 0 && uint64(len(chosen))*uint64(p.CapEther)*deposit.GweiPerEther < gwei {
		best, least := 0, p.burdenOf(able[0])
		for i := 1; i < min(len(able), mostCompared) && least != (burden{}); i++ {
			if c := p.burdenOf(able[i]); c.isLess(least) {
				best, least = i, c
			}
		}
		for _, id := range able[best].Members {
			p.load[id]++
		}
		chosen = append(chosen, able[best])
		able[best], able = able[len(able)-1], able[:len(able)-1]
	}
	return chosen
}

// mostCompared keeps a plan with a low cap, and so with many keys, from taking quadratic time.
const mostCompared = 4096

// Register returns the requests that the chain lacks of a plan, with the targets' before all sources'. It leaves out the
// targets whose members have no key yet or do not show it, and their sources.
func (c *Chain) Register(p *Plan, chainID uint64, timing Timing) (all []Request, _ error) {
	if err := c.checkOpen(timing); err != nil {
		return nil, err
	}
	now := c.play(p.CapEther)
	var sources []Request
	for _, t := range p.Targets {
		staysWrong := timing.FirstOnly && now.registered[t.Index] != nil && slices.Contains(t.Unwritten, t.Stake)
		for _, s := range t.Unwritten {
			if t.XMSS == nil || t.isUnseen || staysWrong || timing.FirstOnly && now.registered[s.Index] != nil {
				continue
			}
			if s != t.Stake {
				sources = append(sources, s.joinAtIzar(t.Stake))
				continue
			}
			r := *t.XMSS
			r.BalanceCap = p.CapEther
			call, err := request.Register(&r, chainID)
			if err != nil {
				return nil, fmt.Errorf("%v: %w", s, err)
			}
			transfer := s.transfer(Registration, s, uint64(p.CapEther)*deposit.GweiPerEther)
			all = append(all, s.request(transfer, call, "register its leanXMSS key, with a cap of %d ETH", p.CapEther))
		}
	}
	all = append(all, sources...)
	// A later plan can place any other source anew, but not one whose consolidation is pending.
	for _, h := range c.Judge(TransfersIn(all)...) {
		if h.Loss == Exited && h.Stake.into != nil && c.hasLiveKey(h.Heir) {
			return nil, fmt.Errorf("nothing was written, since %w: raise --cap", h)
		}
	}
	return all, nil
}
