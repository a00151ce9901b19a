package requests

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/splitkey/splitkey/internal/eth/beacon"
	"github.com/splitkey/splitkey/internal/eth/deposit"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/pool/survey"
)

// This file is the one forecast of the stake. Nothing else works out room, or whose stake counts on whom.

// outlook is where the stake ends up, once each of a chain's transfers is done and Izar has come.
type outlook struct {
	*Chain
	capEther   uint16 // that the pool wants; zero if any will do
	registered map[duty.ValidatorIndex]*beacon.PQRegistration

	arriving map[duty.ValidatorIndex]uint64 // by consolidations that end before the fork
	awaited  map[duty.ValidatorIndex]uint64 // by those that the fork finishes, or drops
	filled   map[duty.ValidatorIndex]uint64 // what its registered sources bring each target
	moved    map[duty.ValidatorIndex]uint64 // what the fork takes from each source
}

// play follows the specification's process_pending_consolidations and upgrade_to_izar. It takes each registration as
// final, and changes nothing.
func (c *Chain) play(capEther uint16) *outlook {
	type amounts = map[duty.ValidatorIndex]uint64
	o := &outlook{c, capEther, map[duty.ValidatorIndex]*beacon.PQRegistration{}, amounts{}, amounts{}, amounts{}, amounts{}}
	for i, r := range c.Registrations {
		o.registered[r.Validator] = &c.Registrations[i]
	}
	var pending []*Stake
	for _, s := range c.all() {
		if c.isPendingAtFork(s) {
			pending = append(pending, s)
		} else if s.into != nil {
			o.arriving[*s.into] += c.brings(s)
		}
	}
	slices.SortStableFunc(pending, func(a, b *Stake) int { return cmp.Compare(a.withdrawable, b.withdrawable) })
	for _, s := range pending {
		if heir := c.stake(*s.into); o.isTarget(heir) {
			o.moved[s.Index] = min(o.weight(s), o.room(heir))
		}
		o.awaited[*s.into] += o.weight(s)
	}
	for _, r := range c.Registrations {
		if source, target := c.stake(r.Validator), c.stake(r.Target); source != target && !source.Status.Leaving() && o.isTarget(target) {
			o.moved[source.Index] = min(o.weight(source), o.room(target))
			o.filled[target.Index] += o.moved[source.Index]
		}
	}
	return o
}

// isPendingAtFork reports whether the fork comes before a validator's consolidation can end.
func (c *Chain) isPendingAtFork(s *Stake) bool {
	return s.into != nil && c.Epoch < c.Izar && c.Izar != Undated && s.withdrawable >= c.Izar
}

func (c *Chain) compounds(s *Stake) bool {
	return s.Credentials[0] == deposit.Compounding || s.CapGwei != 0
}

// mostGwei is the most that a validator stakes today.
func (c *Chain) mostGwei(s *Stake) uint64 {
	if !c.compounds(s) {
		return leastStakeGwei
	}
	return cmp.Or(s.CapGwei, mostCompoundedEther*deposit.GweiPerEther)
}

// brings returns what a consolidation moves before the fork.
func (c *Chain) brings(source *Stake) uint64 { return min(source.Gwei, c.mostGwei(source)) }

// weight returns the stake that a validator will bring to the fork. The sweep takes all over 32 ETH from type 0x01,
// but on Ethereum it comes round only once in days, so that a fork with a date may come first.
func (o *outlook) weight(s *Stake) uint64 {
	gwei := s.Gwei - min(s.Gwei, s.LeavingGwei) + s.QueuedGwei + o.arriving[s.Index]
	if !o.compounds(s) && o.Izar == Undated {
		return min(gwei, leastStakeGwei)
	}
	return gwei
}

// isTarget reports whether a validator is registered for itself, and stays.
func (o *outlook) isTarget(s *Stake) bool {
	r := o.registered[s.Index]
	return r != nil && r.Target == s.Index && !s.Status.Leaving()
}

// room returns how much more a target takes at the fork. Its cap is get_upgrade_sweep_threshold.
func (o *outlook) room(target *Stake) uint64 {
	if ether := o.registered[target.Index].CapEther; LeastCap <= ether && ether <= MostCap {
		return o.roomUnder(target, uint64(ether)*deposit.GweiPerEther)
	}
	return o.roomUnder(target, o.mostGwei(target))
}

func (o *outlook) roomUnder(target *Stake, capGwei uint64) uint64 {
	return capGwei - min(capGwei, o.weight(target)+target.LeavingGwei+o.awaited[target.Index]+o.filled[target.Index])
}

// held is all that a validator has or is to get today. A consolidation counts even if the fork may finish it, since
// nobody can tell to the epoch when it ends. A withdrawal makes no room until it is paid.
func (o *outlook) held(s *Stake) uint64 { return o.kept(s) + s.LeavingGwei }

// kept is what a validator has once each transfer is done.
func (o *outlook) kept(s *Stake) uint64 { return o.weight(s) + o.awaited[s.Index] }

// leftOver reports whether the fork leaves a source with stake.
func (o *outlook) leftOver(s *Stake) bool {
	return o.moved[s.Index] == 0 || o.weight(s)-o.moved[s.Index] >= slackGwei
}

// heir returns the validator into which another's stake goes next, or nil.
func (o *outlook) heir(s *Stake) *Stake {
	switch r := o.registered[s.Index]; {
	case s.into != nil:
		return o.stake(*s.into)
	case r != nil && r.Target != s.Index && !s.Status.Leaving():
		return o.stake(r.Target)
	}
	return nil
}

// counts reports whether a validator's stake is the pool's concern: the pool runs it or has listed it, or it goes into
// such a validator with its own withdrawal address. The chain shows those to every folder, with no list.
func (o *outlook) counts(s *Stake) bool {
	if find(o.Stakes, s.Index) != nil {
		return true
	}
	heir := o.heir(s)
	return heir != nil && find(o.Others, heir.Index) == nil && heir.Credentials.Address() == s.Credentials.Address()
}

// counted returns Stakes, and then the other validators that count.
func (o *outlook) counted() []*Stake {
	return slices.DeleteFunc(o.all(), func(s *Stake) bool { return !o.counts(s) })
}

// Loss is a way in which stake comes to harm.
type Loss int

// The losses.
const (
	PaidOut  Loss = iota // it arrives at a validator that is leaving
	Overflow             // it arrives at one that is full
	Unfit                // it comes under a leanXMSS key that cannot sign, or is worn
	Exited               // Izar exits it, and holds it for 2,048 epochs
)

type loss struct {
	Loss
	validator duty.ValidatorIndex
}

// losses returns the Gwei of each. Exited has only two grades, since an unregistered validator that grows is no new loss.
// The worse is that of a source whose target leaves, which no higher cap can mend.
func (o *outlook) losses() map[loss]uint64 {
	all := map[loss]uint64{}
	for _, s := range o.all() {
		isWanted := o.WindsDown && find(o.Stakes, s.Index) != nil && !s.IsOutside
		if s.into != nil && o.heir(s).Status.Leaving() && o.counts(s) && !isWanted {
			all[loss{PaidOut, *s.into}] += o.brings(s)
		}
		switch over := o.held(s) - min(o.held(s), o.mostGwei(s)); {
		case !o.compounds(s): // all that it gets is paid out in any case
		case s.Status.Leaving() && !isWanted:
			all[loss{PaidOut, s.Index}] += s.QueuedGwei
		case !s.Status.Leaving():
			all[loss{Overflow, s.Index}] = over
		}
		if keyed := o.keyOver(s); !s.Status.Leaving() && s.Status.Staked() && o.whyUnfit(keyed) != nil {
			all[loss{Unfit, keyed.Index}] += o.held(s)
		}
		if o.Epoch < o.Izar && o.counts(s) && o.isExited(s) {
			all[loss{Exited, s.Index}] = slackGwei
			if heir := o.heir(s); heir != nil && heir.Status.Leaving() && o.registered[heir.Index] != nil && o.registered[heir.Index].Target == heir.Index {
				all[loss{Exited, s.Index}]++
			}
		}
	}
	return all
}

// keyOver returns the validator whose leanXMSS key is to sign for a validator that stays.
func (o *outlook) keyOver(s *Stake) *Stake {
	if heir := o.heir(s); heir != nil && o.isTarget(heir) {
		return heir
	}
	return s
}

// whyUnfit says why a validator's leanXMSS key, if the pool has made one, should get no more stake.
func (o *outlook) whyUnfit(s *Stake) error {
	switch {
	case s.Renewal == nil || o.heir(s) != nil:
		return nil
	case o.StandingAtFork(s.Evidence) != survey.Signs && (o.isTarget(s) || o.Epoch >= o.Izar):
		return o.StandingAtFork(s.Evidence).Err()
	}
	return s.checkNotWorn()
}

func (s *Stake) checkNotWorn() error {
	if s.Renewal == nil || s.Renewal.Worn == "" {
		return nil
	}
	return fmt.Errorf("its leanXMSS key is due for renewal, since %s", s.Renewal.Worn)
}

// isExited reports whether the fork finds a validator's stake, or a part of it, in a validator that it exits.
func (o *outlook) isExited(s *Stake) bool {
	if s.into != nil && !o.isPendingAtFork(s) {
		s = o.stake(*s.into)
	}
	return (!s.Status.Leaving() || o.isPendingAtFork(s)) && !o.isTarget(s) && o.leftOver(s)
}

// Harm is a loss that some transfers would bring about.
type Harm struct {
	Loss
	Stake *Stake // where the stake is lost
	// Heir is the validator into which that one's stake was to go, or nil.
	Heir *Stake
	text string
}

func (h Harm) Error() string { return h.text }

// Harms are in the order of their validators.
type Harms []Harm

// Err names the first, and counts the others.
func (h Harms) Err() error {
	switch len(h) {
	case 0:
		return nil
	case 1:
		return h[0]
	}
	return fmt.Errorf("%w. %d more validators would come to harm", h[0], len(h)-1)
}

// Judge plays the chain with and without some transfers, and returns the losses that they add. A file that was written
// may be sent or not, so it judges both cases.
func (c *Chain) Judge(asked ...Transfer) Harms {
	harms := harmsBetween(c, c.with(asked...))
	if len(c.written) == 0 {
		return harms
	}
	isKnown := map[loss]bool{}
	for _, h := range harms {
		isKnown[loss{h.Loss, h.Stake.Index}] = true
	}
	written := c.withWritten()
	for _, h := range harmsBetween(written, written.with(asked...)) {
		if !isKnown[loss{h.Loss, h.Stake.Index}] {
			h.text += c.blameFiles(h)
			harms = append(harms, h)
		}
	}
	return harms
}

func harmsBetween(without, with *Chain) (harms Harms) {
	before, o := without.play(0).losses(), with.play(0)
	for l, gwei := range o.losses() {
		if gwei >= slackGwei && gwei > before[l] {
			s := o.stake(l.validator)
			harms = append(harms, Harm{l.Loss, s, o.heir(s), o.describe(l.Loss, s, gwei)})
		}
	}
	slices.SortFunc(harms, func(a, b Harm) int {
		return cmp.Or(cmp.Compare(a.Stake.Index, b.Stake.Index), cmp.Compare(a.Loss, b.Loss))
	})
	return harms
}

func (o *outlook) describe(l Loss, s *Stake, gwei uint64) string {
	switch heir := o.heir(s); {
	case l == PaidOut:
		return fmt.Sprintf("validator %d would be leaving while a consolidation or a top-up into it is pending, "+
			"so the chain would pay those %s ETH out", s.Index, Ether(gwei))
	case l == Overflow:
		return fmt.Sprintf("validator %d stakes %s ETH at most. With all that is on its way to it, the chain would pay %s ETH out",
			s.Index, Ether(o.mostGwei(s)), Ether(gwei))
	case l == Unfit:
		return fmt.Sprintf("Izar would put the stake under the key of validator %d, and %v; see `splitkey pool izar check`", s.Index, o.whyUnfit(s))
	case heir == nil:
		return fmt.Sprintf("Izar would exit validator %d with its stake", s.Index)
	case heir.Status.Leaving():
		return fmt.Sprintf("validator %d is to be consolidated into validator %d at Izar, and would be exited instead", s.Index, heir.Index)
	case o.isTarget(heir):
		return fmt.Sprintf("the cap of validator %d would leave no room for validator %d, so Izar would exit that with its stake", heir.Index, s.Index)
	default:
		return fmt.Sprintf("Izar would exit the stake of validator %d, unless validator %d first gets a registered key of its own", s.Index, heir.Index)
	}
}

// TopUps returns the transfers of a deposit for each of some validators, and what the person should know of them.
// A source that they crowd out of a target is no reason to refuse, for as long as a new plan can place it.
func (c *Chain) TopUps(stakes []*Stake, gwei uint64) (all []Transfer, caution, _ error) {
	if err := c.checkCreditedInTime(); err != nil {
		return nil, nil, err
	}
	now, written := c.play(0), c.withWritten()
	for _, s := range stakes {
		t, then := s.transfer(TopUp, s, gwei), written.stake(s.Index)
		if c.compounds(s) { // the sweep leaves no trace of any other's top-up
			t.Total = now.kept(s) + then.QueuedGwei - s.QueuedGwei + gwei
		}
		all = append(all, t)
	}
	harms, closed := c.Judge(all...), c.checkOpen(Timing{Public: c.Public})
	if slices.ContainsFunc(harms, func(h Harm) bool { return h.Loss != Exited }) {
		return nil, nil, slices.DeleteFunc(harms, func(h Harm) bool { return h.Loss == Exited }).Err()
	}
	if errors.Is(closed, ErrTooLate) || errors.Is(closed, ErrClosing) {
		o := c.with(all...).play(0)
		if at := slices.IndexFunc(stakes, func(s *Stake) bool { return o.isExited(o.stake(s.Index)) }); at >= 0 {
			return nil, nil, fmt.Errorf("the Izar fork would exit validator %d with the deposit, and %w", stakes[at].Index, closed)
		}
	}
	if len(harms) > 0 && closed != nil {
		return nil, nil, fmt.Errorf("%w, and %w", harms.Err(), closed)
	}
	return all, harms.Err(), nil
}

// Hindered returns those of some validators whose exit would harm stake, with those harms. The others can exit.
func (c *Chain) Hindered(ending []*Stake) (kept []*Stake, all Harms) {
	for {
		exits, isBlamed := make([]Transfer, len(ending)), map[duty.ValidatorIndex]bool{}
		for i, s := range ending {
			exits[i] = s.transfer(Exit, s, 0)
		}
		harms := c.Judge(exits...)
		for _, h := range harms {
			if isBlamed[h.Stake.Index] = isBlamed[h.Stake.Index] || h.Loss == PaidOut; h.Heir != nil {
				isBlamed[h.Heir.Index] = true
			}
		}
		var free []*Stake
		for _, s := range ending {
			if isBlamed[s.Index] {
				kept = append(kept, s)
			} else {
				free = append(free, s)
			}
		}
		if all = append(all, harms...); len(free) == len(ending) {
			return kept, all
		}
		ending = free // one that stays may count on another
	}
}
