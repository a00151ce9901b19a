package keymanager_test

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/splitkey/splitkey/internal/base/wait"
	"github.com/splitkey/splitkey/internal/keys/keyapi"
	"github.com/splitkey/splitkey/internal/lab/tier"
	"github.com/splitkey/splitkey/internal/node/handover"
	"github.com/splitkey/splitkey/internal/node/keyenv"
)

// beginMany begins to move operator 4's seat to operator 5, for more than a few keys at once.
func (p *pool) beginMany() (old, next []*dealt) { return p.beginSoMany(keyenv.FewKeys + 2) }

func (p *pool) beginSoMany(keys int) (old, next []*dealt) {
	for range keys {
		old = append(old, p.create(1, 2, 3, 4))
	}
	p.until(old[len(old)-1].first)
	for _, d := range old {
		next = append(next, p.begin(d, 1, 2, 3, 5))
	}
	return old, next
}

// attestsNow reports whether the first third of a slot is under way.
func (w *world) attestsNow() bool {
	slot, _ := w.chain.SlotAt(time.Now())
	return time.Since(w.chain.Start(slot)) < w.chain.SlotLength/3
}

func TestAHandoverOfManyKeysAsksForNoProofWhileAttestationsAreMade(t *testing.T) {
	inWorld(t, func(p *pool) {
		_, next := p.beginMany()
		var asked atomic.Int64
		p.op[5].set(func() {
			p.op[5].lie = func(q keyapi.SwitchQuestion) (keyapi.SwitchProgress, error) {
				if q.WantsProof {
					if asked.Add(1); p.attestsNow() {
						p.Error("a proof was asked for while attestations were made")
					}
				}
				return keyapi.SwitchProgress{}, nil
			}
		})
		p.until(next[0].first - 1)
		for _, d := range next {
			p.expectCertified(d, d.first, 1, 2, 3, 4)
		}
		if asked.Load() == 0 {
			p.Error("no proof was asked for")
		}
	})
}

// Each try at a handover takes three seconds, and the newcomer's answer wakes the members so that one ends as a tick does.
func TestWorkThatOutlastsATickCostsNoRoundOfQuestions(t *testing.T) {
	inWorld(t, func(p *pool) {
		_, next := p.beginMany()
		for number := id(1); number <= 4; number++ {
			p.op[number].set(func() { p.op[number].clockDenied = true })
		}
		var rounds atomic.Int64
		p.op[5].set(func() {
			p.op[5].lie = func(q keyapi.SwitchQuestion) (keyapi.SwitchProgress, error) {
				if q.ValidatorID == next[0].ValidatorID {
					rounds.Add(1)
					wait.Sleep(p.Context(), 8900*time.Millisecond)
				}
				return keyapi.SwitchProgress{}, nil
			}
		})
		p.until(next[0].first - 1)
		if rounds.Load() < 4*3 {
			p.Errorf("four members asked %d times in four ticks", rounds.Load())
		}
	})
}

// Operator 4 is deaf, so each key takes operator 3, which can ask only from the start of the epoch's last slot.
func TestALateMemberFollowsTheOthersThroughTheLastSlotsAttestations(t *testing.T) {
	inWorld(t, func(p *pool) {
		_, next := p.beginMany()
		p.op[4].setDeaf(true)
		p.op[3].setDeaf(true)
		time.Sleep(time.Until(p.startOf(next[0].first).Add(-p.chain.SlotLength)))
		p.op[3].setDeaf(false)
		p.op[3].restore(p.op[3].disk.Durable())
		p.ticks(0.1)
		for _, d := range next {
			p.expectCertified(d, d.first, 3)
		}
	})
}

// Operators 1 and 3 have stored their limits in vain. In the next epoch's last slot, 3 finds one handover, which does not
// stand for the proofs. Operator 2 comes a moment later still.
func TestTwoLateMembersFollowOneThroughTheLastSlotsAttestations(t *testing.T) {
	inWorld(t, func(p *pool) {
		_, next := p.beginMany()
		p.op[2].setDeaf(true)
		p.op[4].setDeaf(true)
		time.Sleep(time.Until(p.startOf(next[0].first).Add(-p.chain.SlotLength)))
		p.op[3].setDeaf(true)
		p.restart(3) // which ends its calls
		time.Sleep(time.Until(p.startOf(next[0].first + 1).Add(-p.chain.SlotLength)))
		for _, m := range []*member{p.op[3], p.op[2]} {
			m.setDeaf(false)
			m.restore(m.disk.Durable())
			p.ticks(0.1)
		}
		for _, d := range next {
			p.expectCertified(d, d.first+1, 2)
		}
	})
}

func TestARehearsalThatOutlastsItsEpochIsNoRefusal(t *testing.T) {
	inWorld(t, func(p *pool) {
		old := p.create(1, 2, 3, 4)
		p.op[4].set(func() { p.op[4].nodeDelay = 200 * time.Millisecond })
		time.Sleep(time.Until(p.startOf(p.epoch() + 1).Add(-100 * time.Millisecond)))
		_, err := ask(p.call(4), keyapi.Rehearse, old.generation())
		p.ok(err)
	})
}

func TestAnErasureOfManyKeysWaitsForTheAttestations(t *testing.T) {
	inWorld(t, func(p *pool) {
		old, next := p.beginMany()
		p.until(next[0].first)
		time.Sleep(time.Until(p.startOf(next[0].first + 1)))
		for range 2 { // one poll asks for the proofs, and the next one checks them
			must(p.op[4].follower.Poll(p.Context()))
			p.ticks(0)
		}
		if p.attestsNow() {
			p.Error("all proofs were checked while attestations were made")
		}
		for _, d := range old {
			if p.op[4].holds(d) {
				p.Error("an old share is not erased")
			}
		}
	})
}

// Checks take no virtual time, so the wait for the attestations stands in for them.
func TestAnErasureThatIsTooLongForItsEpochIsDoneInParts(t *testing.T) {
	tier.Slow(t)
	inWorld(t, func(p *pool) {
		const keys, firstPart = 130, 128
		for _, m := range p.op {
			m.setCapacity(keys)
		}
		old, next := p.beginSoMany(keys)
		first := next[keys-1].first
		p.until(first)
		heldAfterPollAt := func(slot time.Duration) (held int) {
			time.Sleep(time.Until(p.startOf(first + 2).Add(slot * p.chain.SlotLength)))
			must(p.op[4].follower.Poll(p.Context()))
			for _, d := range old {
				if p.op[4].holds(d) {
					held++
				}
			}
			return held
		}
		if held := heldAfterPollAt(-1); held != keys-firstPart {
			p.Errorf("%d old shares are left after the epoch's last slot, want %d", held, keys-firstPart)
		}
		heldAfterPollAt(0)
		if held := heldAfterPollAt(1); held > 0 {
			p.Errorf("%d old shares are left in the next epoch", held)
		}
	})
}

// Operators 3 and 4 take six ticks for each handover. A limit of the other two alone would stop the key for an epoch.
func TestNoHandoverBeginsThatSlowMembersCouldNotFinishInItsEpoch(t *testing.T) {
	inWorld(t, func(p *pool) {
		const keys = 2 * (keyenv.FewKeys + 1)
		var old, next []*dealt
		for _, m := range p.op {
			m.setCapacity(keys)
		}
		for range keys {
			old = append(old, p.create(1, 2, 3, 4))
		}
		p.until(old[keys-1].first)
		for i, d := range old {
			if i == keys/2 {
				p.nextEpoch()
			}
			next = append(next, p.begin(d, 1, 2, 3, 5))
		}
		tick, early, late := handover.Tick(p.chain), next[0], next[keys-1]
		setAll := func(change func(*member), numbers ...id) {
			for _, number := range numbers {
				p.op[number].set(func() { change(p.op[number]) })
			}
		}
		setAll(func(m *member) { m.nodeDelay = 6 * tick }, 3, 4)
		time.Sleep(time.Until(p.startOf(early.first).Add(-tick)))
		p.expectCertified(early, early.first, 1, 2, 3, 4)

		setAll(func(m *member) { m.nodeLag = 1 }, 1, 2, 3, 4)
		time.Sleep(time.Until(p.startOf(late.first).Add(-11 * tick / 2)))
		setAll(func(m *member) { m.nodeLag = 0 }, 1, 2, 3, 4)
		time.Sleep(time.Until(p.startOf(late.first).Add(-time.Millisecond)))
		p.expectLimit(1, old[keys-1], 0)
		p.expectLimit(2, old[keys-1], 0)
		time.Sleep(time.Until(p.startOf(late.first + 1).Add(-tick)))
		p.expectCertified(late, late.first+1, 1, 2, 3, 4)
	})
}
