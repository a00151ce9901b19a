package keymanager_test

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/keys/poollog"
	"github.com/splitkey/splitkey/internal/keys/sharedb"
)

func TestAFullOperatorGetsANewSeatBeforeTheOldShareIsErased(t *testing.T) {
	inWorld(t, func(p *pool) {
		var leaving *manifest.Certificate
		for range p.op[4].record.Capacity {
			leaving = p.create(1, 2, 3, 4)
		}
		p.commit(p.handOver(p.begin(leaving, 2, 3, 5, 6), 1, 2, 3), 1, 2, 3, 4, 5, 6)
		if coming := p.create(1, 4, 5, 6); !p.op[4].holds(&coming.Sharing) || !p.op[4].holds(&leaving.Sharing) {
			p.Error("it must hold both shares")
		}
	})
}

func TestASecondPoolThatWithholdsProofsHoldsUpNoOtherPoolsErasure(t *testing.T) {
	inWorld(t, func(first *pool) {
		victim := first.op[1]
		old := first.create(1, 2, 3, 4)
		second := first.secondPoolOf(victim)
		var moved []movedKey
		for range 8 {
			moved = append(moved, second.moveAway(second.importAlone(1, duty.Watermark{})))
		}
		first.reshare(old, 1, 2, 3, 5)

		ctx, stop := context.WithCancel(first.Context())
		defer time.Sleep(time.Hour)
		defer stop()
		must(victim.follower.Poll(ctx))
		go second.answerProofs(ctx, victim, moved, true)
		time.Sleep(1500 * time.Millisecond)
		began := time.Now()
		must(victim.follower.Poll(ctx))
		if took := time.Since(began); victim.holds(&old.Sharing) || took > 3*time.Second {
			first.Errorf("after %v, it holds the first pool's old share: %v", took, victim.holds(&old.Sharing))
		}
	})
}

func TestEachOfManyPoliciesComesIntoForceThoughFewAreKept(t *testing.T) {
	inWorld(t, func(p *pool) {
		cert := p.create(1, 2, 3, 4)
		recipientIn := func(epoch duty.Epoch) duty.Address { return duty.Address{9, byte(epoch)} }
		for epoch := duty.Epoch(11); epoch < 31; epoch++ {
			policy := manifest.Policy{FeeRecipient: recipientIn(epoch)}
			p.order(poollog.Order{Policy: &poollog.PoolPolicy{From: epoch, Policy: policy}})
		}
		for p.nextEpoch(); p.epoch() < 30; p.nextEpoch() {
			if p.epoch() == 25 {
				p.op[1].restore(p.op[1].disk)
			}
			v := p.op[1].inService(&cert.Sharing)
			for _, epoch := range []duty.Epoch{max(p.epoch()-1, 11), p.epoch(), p.epoch() + 1} {
				if got := v.PolicyAt(epoch).Policy.FeeRecipient; got != recipientIn(epoch) || len(v.PolicyChanges) > 7 {
					p.Fatalf("in epoch %d it pays %v, and keeps %d changes", epoch, got, len(v.PolicyChanges))
				}
			}
		}
	})
}

func TestANewcomerKnowsTheMembersOfEveryEarlierGeneration(t *testing.T) {
	inWorld(t, func(p *pool) {
		second := p.reshare(p.create(1, 2, 3, 4), 1, 2, 3, 5)
		newest := p.reshare(p.reshare(second, 1, 2, 3, 5), 1, 2, 3, 6)
		c := p.op[6].stored()
		first := p.op[4].record.Identity
		if !slices.Contains(c.Validators[newest.PublicKey].Parties(), first) || c.LocalIDs()[first] == 0 {
			p.Error("operator 4 could get no proof from it")
		}
	})
}

// Each of three pools stays silent in another round, with new sharings in each poll.
func TestThreePoolsThatWithholdProofsInTurnHoldUpAnErasureOnlyOnce(t *testing.T) {
	inWorld(t, func(first *pool) {
		victim := first.op[1]
		first.ok(victim.db.Update(func(c *sharedb.Contents) bool { c.Record.Capacity = 100; return true }))
		old := first.create(1, 2, 3, 4)
		var hostile [3]*pool
		var moved [2][3][]movedKey // by poll and pool. A pool answers once for each of its keys
		for i := range hostile {
			hostile[i] = first.poolOf(victim, fmt.Sprint("hostile", i))
			for poll := range moved {
				for range i + 1 {
					moved[poll][i] = append(moved[poll][i], hostile[i].moveAway(hostile[i].importAlone(1, duty.Watermark{})))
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
		if victim.holds(&old.Sharing) {
			first.Error("it still holds the first pool's old share")
		}
	})
}

func TestValidatorsThatHaveLeftDoNotSwellTheVaultWithoutBound(t *testing.T) {
	inWorld(t, func(first *pool) {
		victim := first.op[1]
		first.ok(victim.db.Update(func(c *sharedb.Contents) bool { c.Record.Capacity = 2; return true }))
		second := first.secondPoolOf(victim)
		for range 10 {
			second.passThrough(victim)
		}
		if c := victim.stored(); len(c.Validators) > 4*c.Record.Capacity {
			first.Errorf("the vault keeps %d validators, and has shares of %d", len(c.Validators), c.Count().Validators)
		}
	})
}

func TestAPoolThatHasMovedManyUnstakedKeysAwayHoldsUpNoOtherAndGetsSeatsOnceTheyAreStaked(t *testing.T) {
	inWorld(t, func(first *pool) {
		victim := first.op[1]
		first.ok(victim.db.Update(func(c *sharedb.Contents) bool { c.Record.Capacity = 2; return true }))
		second := first.secondPoolOf(victim)
		for range 6 {
			if !second.passThrough(victim) {
				first.Fatal("it refused within three times its capacity")
			}
		}
		victim.status = "pending_initialized"
		first.nextEpoch()
		must(victim.follower.Poll(first.Context()))
		if second.passThrough(victim) {
			first.Fatal("it took a seventh")
		}
		if ours := first.create(1, 2, 3, 4); !victim.holds(&ours.Sharing) {
			first.Error("the first pool got no seat")
		}
		victim.status = "active_ongoing"
		first.nextEpoch()
		must(victim.follower.Poll(first.Context()))
		for range 8 {
			if !second.passThrough(victim) {
				first.Fatal("it refused a pool whose validators are staked")
			}
		}
		if kept := len(victim.stored().Validators); kept != 15 {
			first.Errorf("it keeps %d validators, want all 15", kept)
		}
	})
}

// The pool's own three members certify each generation, and list a fourth that has no share.
func TestRefreshesOfOneKeyDoNotSwellTheVaultWithoutBound(t *testing.T) {
	inWorld(t, func(first *pool) {
		victim := first.op[1]
		second := first.secondPoolOf(victim)
		cert := second.importAlone(1, duty.Watermark{})
		for range 20 {
			cert = second.moveTo(cert, 1, 11, 12, 13).cert
			first.nextEpoch()
		}
		if limits := len(victim.stored().Limits); limits > 16 {
			first.Errorf("the vault keeps %d limits of one validator", limits)
		}
	})
}

// passThrough gives a member a new key, moves it away, and has the share erased. It reports false if the member refuses
// the seat for the validators that have left it. Any other failure panics.
func (p *pool) passThrough(victim *member) (seated bool) {
	defer func() {
		if failure := recover(); failure != nil && !strings.Contains(fmt.Sprint(failure), "the chain shows no stake for") {
			panic(failure)
		}
	}()
	moved := []movedKey{p.moveAway(p.importAlone(victim.record.ID, duty.Watermark{}))}
	p.nextEpoch()
	must(victim.follower.Poll(p.Context()))
	go p.answerProofs(p.Context(), victim, moved, false)
	time.Sleep(1500 * time.Millisecond)
	go p.answerProofs(p.Context(), victim, moved, false)
	must(victim.follower.Poll(p.Context()))
	time.Sleep(10 * time.Second)
	return true
}
