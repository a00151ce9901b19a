package keymanager_test

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/lab/tier"
)

func TestAFullOperatorGetsANewSeatBeforeTheOldShareIsErased(t *testing.T) {
	inWorld(t, func(p *pool) {
		p.finalisesAtOnce().op[4].setCapacity(2)
		p.create(1, 2, 3, 4)
		leaving := p.create(1, 2, 3, 4)
		validatorID := p.orderKey(1, 4, 5, 6)
		p.refused("capacity of 2", refusal(p.tryDeal(p.session(validatorID, nil), nil)))
		p.until(p.begin(leaving, 2, 3, 5, 6).first + 1)
		if coming := p.deal(p.session(validatorID, nil)); !p.op[4].holds(coming) || !p.op[4].holds(leaving) {
			p.Error("it must hold both shares")
		}
	})
}

// No follower polls, so no old share is erased, just as if one member never proved its own.
func TestUnerasedSharesOfOneKeyDoNotSwellTheVaultWithoutBound(t *testing.T) {
	inWorld(t, func(p *pool) {
		d := p.finalisesAtOnce().create(1, 2, 3, 4)
		p.op[4].setCapacity(1)
		refresh := func() error {
			p.orderMove(d, 1, 2, 3, 4)
			next, err := p.tryDeal(p.session(d.ValidatorID, d), nil)
			if err == nil {
				d = p.log(next)
				p.commit(p.certificate(d, d.first), 1, 2, 3, 4)
			}
			return err
		}
		for range 24 {
			p.ok(refresh())
		}
		p.refused("`splitkey record --capacity`", refresh())
		if held := len(p.op[4].stored().Validators.Get(d.PublicKey).Generations); held != 25 {
			p.Fatalf("the vault keeps %d shares of one validator, want 25", held)
		}
		p.op[4].setCapacity(2)
		p.ok(refresh())
	})
}

func TestASecondPoolThatWithholdsProofsHoldsUpNoOtherPoolsErasure(t *testing.T) {
	inWorld(t, func(first *pool) {
		victim := first.op[1]
		old := first.create(1, 2, 3, 4)
		second := first.secondPoolOf(victim)
		var moved []movedKey
		for range 8 {
			moved = append(moved, second.moveAway(second.importAlone(duty.Watermark{})))
		}
		first.reshare(old, 1, 2, 3, 5)

		ctx, stop := context.WithCancel(first.Context())
		defer time.Sleep(time.Minute)
		defer stop()
		must(victim.follower.Poll(ctx))
		go second.answerProofs(ctx, victim, moved, true)
		time.Sleep(1500 * time.Millisecond)
		began := time.Now()
		must(victim.follower.Poll(ctx))
		if took := time.Since(began); victim.holds(old) || took > 3*time.Second {
			first.Errorf("after %v, it holds the first pool's old share: %v", took, victim.holds(old))
		}
	})
}

// Each of three pools stays silent in another round, with new sharings in each poll.
func TestThreePoolsThatWithholdProofsInTurnHoldUpAnErasureOnlyOnce(t *testing.T) {
	inWorld(t, func(first *pool) {
		victim := first.op[1]
		victim.setCapacity(100)
		old := first.create(1, 2, 3, 4)
		var hostile [3]*pool
		var moved [2][3][]movedKey // by poll and pool. A pool answers once for each of its keys
		for i := range hostile {
			hostile[i] = first.poolOf(victim, fmt.Sprint("hostile", i))
			for poll := range moved {
				for range i + 1 {
					moved[poll][i] = append(moved[poll][i], hostile[i].moveAway(hostile[i].importAlone(duty.Watermark{})))
				}
			}
		}
		first.reshare(old, 1, 2, 3, 5)

		must(victim.follower.Poll(first.Context()))
		for poll := range moved {
			for i, p := range hostile {
				go p.answerProofs(first.Context(), victim, moved[poll][i], false)
			}
			time.Sleep(1500 * time.Millisecond)
			must(victim.follower.Poll(first.Context()))
			time.Sleep(10 * time.Second)
		}
		if victim.holds(old) {
			first.Error("it still holds the first pool's old share")
		}
	})
}

// A second pool has moved its keys away from our operator, to members of its own. They prove their shares, but in each
// round of second answers one of them leaves out one more key. Meanwhile the first pool gives us a validator.
func TestASecondPoolCannotKeepANewValidatorOutOfService(t *testing.T) {
	tier.Slow(t)
	const keys = 60 // each stalls us for two seconds
	for name, withholds := range map[string]bool{"control": false, "withholds": true} {
		t.Run(name, func(t *testing.T) {
			inWorld(t, func(first *pool) {
				victim := first.finalisesAtOnce().op[1]
				victim.setCapacity(100)
				second := first.secondPoolOf(victim)
				var moved []movedKey
				for range keys {
					moved = append(moved, second.moveAway(second.importAlone(duty.Watermark{})))
				}
				first.until(moved[keys-1].first)

				ctx, stop := context.WithCancel(first.Context())
				defer time.Sleep(time.Minute)
				defer stop()
				victim.follower.Trouble = func(error) {}
				go victim.follower.Run(ctx, victim.db.Changed())
				go second.answerProofs(ctx, victim, moved, withholds)
				time.Sleep(first.chain.SlotLength)

				ours := first.create(1, 2, 3, 4)
				began := time.Now()
				for !victim.contents().Validators.Get(ours.PublicKey).Indexed && time.Since(began) < time.Hour {
					time.Sleep(time.Second)
				}
				if waited := time.Since(began); waited > 4*first.chain.SlotLength {
					first.Errorf("our new validator had no index, and so could not sign, for %v", waited)
				}
			})
		})
	}
}

// A pool that moves a key away needs no word from us, and we keep our share until its own members prove theirs.
func TestASecondPoolCannotMakeUsHoldMoreSharesThanOurCapacity(t *testing.T) {
	inWorld(t, func(first *pool) {
		victim := first.op[1]
		second := first.secondPoolOf(victim)
		for range 2 * victim.record.Capacity {
			second.moveAway(second.importAlone(duty.Watermark{}))
		}
		first.refused("have moved on", refusal(second.tryImportAlone(duty.Watermark{})))
	})
}

func TestAPoolThatHasMovedManyUnstakedKeysAwayHoldsUpNoOtherAndGetsSeatsOnceTheyAreStaked(t *testing.T) {
	tier.Slow(t)
	inWorld(t, func(first *pool) {
		victim := first.op[1]
		victim.setCapacity(2)
		second := first.secondPoolOf(victim)
		for range 6 {
			first.ok(second.passThrough(victim))
		}
		victim.status = "pending_initialized"
		first.nextEpoch()
		must(victim.follower.Poll(first.Context()))
		first.refused("the chain shows no stake for", second.passThrough(victim))
		if ours := first.create(1, 2, 3, 4); !victim.holds(ours) {
			first.Error("the first pool got no seat")
		}
		victim.status = "active_ongoing"
		first.nextEpoch()
		must(victim.follower.Poll(first.Context()))
		for range 8 {
			first.ok(second.passThrough(victim))
		}
		if kept := victim.stored().Validators.Len(); kept != 15 {
			first.Errorf("it keeps %d validators, want all 15", kept)
		}
	})
}

// passThrough gives a member a new key, moves it away, and has the share erased. It fails if the member refuses the seat.
func (p *pool) passThrough(victim *member) error {
	d, err := p.tryImportAlone(duty.Watermark{})
	if err != nil {
		return err
	}
	moved := []movedKey{p.moveAway(d)}
	p.until(moved[0].first)
	must(victim.follower.Poll(p.Context()))
	go p.answerProofs(p.Context(), victim, moved, false)
	time.Sleep(1500 * time.Millisecond)
	go p.answerProofs(p.Context(), victim, moved, false)
	must(victim.follower.Poll(p.Context()))
	time.Sleep(10 * time.Second)
	return nil
}

// The pool's own three members certify each generation, and list a fourth that has no share.
func TestRefreshesOfOneKeyDoNotSwellTheVaultWithoutBound(t *testing.T) {
	inWorld(t, func(first *pool) {
		victim := first.op[1]
		second := first.secondPoolOf(victim)
		d := second.importAlone(duty.Watermark{})
		for range 20 {
			d = second.moveTo(d, 11, 12, 13, 1).dealt
		}
		if limits := len(victim.stored().Limits); limits > 16 || limits < 12 {
			first.Errorf("the vault keeps %d limits of one validator", limits)
		}
	})
}

func TestAnOperatorOfAnotherPoolCannotSquatAnID(t *testing.T) {
	inWorld(t, func(p *pool) {
		old := p.create(1, 2, 3, 4)
		theirs := p.newPool("other", p.op[1], p.newMember(2), p.newMember(5), p.newMember(9)).create(1, 2, 5, 9)
		next := p.reshare(old, 1, 2, 3, 5)

		ours := p.op[1].inService(next)
		if ours == nil || p.op[1].inService(theirs) == nil {
			p.Fatal("a validator is out of service")
		}
		if elsewhere := p.op[2].inService(next); ours.Committee().ID != elsewhere.Committee().ID {
			p.Error("two members have two names for their committee")
		}
		if p.op[1].stored().Peers[ours.Operators[3]].Identity != p.op[5].record.Identity {
			p.Errorf("the local ids %v lead to the squatter", ours.Operators)
		}
		if p.op[1].poll(); p.op[1].holds(old) {
			p.Error("the newcomer's proof did not reach operator 1")
		}
	})
}
