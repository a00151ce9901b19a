package keymanager_test

import (
	"slices"
	"testing"
	"time"

	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/keys/keyapi"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/keys/sharedb"
	"github.com/splitkey/splitkey/internal/lab/memdisk"
)

// restoreAlone restores a member that then learns only what the test tells it.
func (m *member) restoreAlone(image *memdisk.Disk) {
	m.setDeaf(true)
	m.restore(image)
}

// The successors may sign from the first watermark, which a restored member has forgotten.
func TestAnOldShareStopsAtOnceUnlessItsCertificateHasTheEarliestWatermark(t *testing.T) {
	for late, signsOn := range map[duty.Epoch]bool{0: true, 1: false} {
		t.Run("", func(t *testing.T) {
			inWorld(t, func(p *pool) {
				old := p.create(1, 2, 3, 4)
				backup := p.op[4].disk.Durable()
				next := p.begin(old, 1, 2, 3, 5)
				p.until(next.first - 1 + late)
				p.op[4].restoreAlone(backup)
				p.tell(3, 4, p.certificate(next, next.first+late))
				if p.op[4].signs(old) != signsOn {
					p.Errorf("its old share signs in this epoch: %v", !signsOn)
				}
				p.expectLimit(4, old, next.first+late) // no certificate shows that it has kept to a lower one
			})
		})
	}
}

func TestAnOldShareStopsAtOnceTwoGenerationsBehind(t *testing.T) {
	inWorld(t, func(p *pool) {
		old := p.create(1, 2, 3, 4)
		backup := p.op[4].disk.Durable()
		newest := p.begin(p.reshare(old, 1, 2, 3, 5), 1, 2, 3, 5)
		p.until(newest.first - 1)
		p.op[4].restoreAlone(backup)
		p.tell(3, 4, p.certificate(newest, newest.first))
		if p.op[4].signs(old) {
			p.Error("its old share signs beside the generation between")
		}
		p.expectLimit(4, old, newest.first)
	})
}

// Nobody of the first committee has signed the newest certificate.
func TestAMemberWithNoLogStopsHoweverFarItsCommitteeHasMoved(t *testing.T) {
	inWorld(t, func(p *pool) {
		old := p.create(1, 2, 3, 4)
		backup := p.op[4].disk.Durable()
		newest := old
		for _, members := range [][]id{{1, 2, 3, 4}, {1, 2, 3, 5}, {1, 2, 5, 6}, {1, 2, 5, 6}} {
			newest = p.reshare(newest, members...)
			p.op[1].poll() // which erases
		}
		p.stopServing(4)
		p.op[4].restore(backup)
		p.restart(1)
		if !p.op[4].signs(old) {
			p.Fatal("it has stopped before it was told")
		}
		if p.link(1, 4); p.op[4].signs(old) {
			p.Error("its old share signs on")
		}
	})
}

// forge returns a certificate of a later generation, of which only the first signature is a true member's.
func (p *pool) forge(old *dealt, generation uint32, claimsTrueMembers bool) *manifest.Certificate {
	keys := [][]byte{p.op[1].identity, newKey(), newKey(), newKey()}
	forged := &manifest.Certificate{Sharing: old.Sharing, LowWatermark: p.watermark(p.epoch() + 1)}
	forged.Generation, forged.Members = generation, nil
	for place, key := range keys {
		forged.Members = append(forged.Members, manifest.Member{ID: id(place + 1), Identity: manifest.KeyOf(key)})
	}
	if forged.Former = forged.Members; claimsTrueMembers {
		forged.Former = old.Members
	}
	for place, key := range keys {
		forged.Handovers = append(forged.Handovers, forged.SignHandover(id(place+1), key, forged.LowWatermark))
	}
	return forged
}

func TestMadeUpFormerMembersStopNoShare(t *testing.T) {
	inWorld(t, func(p *pool) {
		old := p.create(1, 2, 3, 4)
		forged := p.forge(old, 1, false)
		p.ok(forged.Verify())
		p.refused("log does not have it", refusal(ask(p.call(1), keyapi.Commit, *forged)))
		p.expectLimit(1, old, 0)

		p.stopServing(4)
		p.tell(1, 4, p.forge(old, 5, false))
		p.tell(1, 4, p.forge(old, 5, true))
		if p.expectLimit(4, old, 0); !p.op[4].signs(old) {
			p.Error("one liar has stopped its share")
		}
	})
}

func TestAMemberAsksAgainForACertificateThatWasLost(t *testing.T) {
	inWorld(t, func(p *pool) {
		old := p.create(1, 2, 3, 4)
		backup := p.op[4].disk.Durable()
		p.reshare(old, 1, 2, 3, 5)
		p.stopServing(4)
		p.op[4].restore(backup)
		p.op[1].setDeaf(true) // so it will not hear the answer to its count
		p.link(1, 4)
		p.op[1].setDeaf(false)
		if time.Sleep(time.Minute); p.op[4].signs(old) {
			p.Error("its old share signs on")
		}
	})
}

func TestACertificateThatTheLogLacksStopsTheOldShareAndStartsNoNewOne(t *testing.T) {
	inWorld(t, func(p *pool) {
		old := p.create(1, 2, 3, 4)
		next := p.begin(old, 1, 2, 3, 5)
		p.setNodes(func(n *node) { n.stalled = p.epoch() }, 3)
		p.until(next.first)
		if p.expectLimit(3, old, next.first); p.op[3].inService(next) != nil {
			p.Fatal("the new share is in service")
		}
		p.setNodes(func(n *node) { n.stalled = 0 }, 3)
		if p.ticks(1); !p.op[3].signs(next) {
			p.Error("the new share does not sign, although the log has caught up")
		}
	})
}

func TestAShareThatComesAfterItsSuccessorsWereLoggedSignsNothing(t *testing.T) {
	inWorld(t, func(p *pool) {
		second := p.begin(p.create(1, 2, 3, 4), 1, 2, 3, 5)
		backup := p.op[5].disk.Durable()
		p.until(second.first)
		p.reshare(second, 1, 2, 3, 6)
		p.op[5].restoreAlone(backup)
		p.commit(p.certificate(second, second.first), 5)
		if !p.op[5].holds(second) || p.op[5].inService(second) != nil {
			p.Error("the share must be kept, and must not sign")
		}
		p.expectLimit(5, second, 0) // a limit would let it promise what it has not checked
		c := p.op[5].stored()
		if stage := c.StageOf(c.Validators.Get(second.PublicKey)); stage != sharedb.HandingOver {
			p.Errorf("its status says %q", stage)
		}
	})
}

// An earlier image may have signed under the first watermark. So a later one must not free a restored member of its wait for a plan.
func TestARestoredMemberGoesByTheFirstWatermarkWhicheverItIsGiven(t *testing.T) {
	inWorld(t, func(p *pool) {
		next := p.begin(p.create(1, 2, 3, 4), 1, 2, 3, 5)
		backup := p.op[5].disk.Durable()
		p.until(next.first)
		p.op[5].restoreAlone(backup)
		p.commit(p.certificate(next, next.first+1), 5)
		if v := p.op[5].inService(next); v.LowWatermark != p.watermark(next.first+1) || v.FirstEpoch != next.first {
			p.Errorf("it signs over %+v, and takes epoch %d for the first", v.LowWatermark, v.FirstEpoch)
		}
	})
}

func TestAnOldShareIsErasedOnlyOnThisEpochsProofOfEveryNewMember(t *testing.T) {
	inWorld(t, func(p *pool) {
		old := p.create(1, 2, 3, 4)
		empty := p.op[5].disk.Durable()
		next := p.begin(old, 1, 2, 3, 5)
		p.until(next.first - 1)
		whole := p.op[5].disk.Durable()
		expectHolders := func(when string, want bool) {
			p.Helper()
			for number := id(1); number <= 4; number++ {
				if p.op[number].poll(); p.op[number].holds(old) != want {
					p.Fatalf("%s: operator %d holds its old share: %v", when, number, !want)
				}
			}
		}
		expectHolders("before the new generation's first epoch", true)

		p.nextEpoch()
		p.op[3].setDeaf(true)
		expectHolders("while operator 3 is silent", true)
		p.op[3].setDeaf(false)
		p.op[5].restore(empty)
		p.nextEpoch()
		expectHolders("after the newcomer lost the share that it proved an epoch ago", true)

		p.op[5].restore(whole)
		expectHolders("once all four have proved theirs", false)
		p.expectLimit(4, old, next.first)
	})
}

func TestNoOldShareIsErasedOnAFirstAnswerAlone(t *testing.T) {
	inWorld(t, func(p *pool) {
		old := p.create(1, 2, 3, 4)
		empty := p.op[5].disk.Durable()
		p.reshare(old, 1, 2, 3, 5)
		must(p.op[4].follower.Poll(p.Context()))
		p.ticks(0.1)
		p.op[5].restore(empty)
		if p.op[4].poll(); !p.op[4].holds(old) {
			p.Error("the old share is gone")
		}
	})
}

func TestAFalseProofErasesNothing(t *testing.T) {
	inWorld(t, func(p *pool) {
		old := p.create(1, 2, 3, 4)
		next := p.reshare(old, 1, 2, 3, 5)
		p.op[5].update(func(c *sharedb.Contents) {
			c.Change(next.PublicKey, func(v *sharedb.ValidatorShares) { v.Newest().Share = newSecret() })
		})
		if p.op[4].poll(); !p.op[4].holds(old) {
			p.Error("the old share is gone")
		}
	})
}

func TestANewcomerKnowsTheMembersOfEveryEarlierGeneration(t *testing.T) {
	inWorld(t, func(p *pool) {
		second := p.reshare(p.create(1, 2, 3, 4), 1, 2, 3, 5)
		newest := p.reshare(p.reshare(second, 1, 2, 3, 5), 1, 2, 3, 6)
		c := p.op[6].stored()
		first := p.op[4].record.Identity
		if !slices.Contains(c.Validators.Get(newest.PublicKey).Parties(), first) || c.LocalIDs()[first] == 0 {
			p.Error("operator 4 could get no proof from it")
		}
	})
}

func TestARestoredMemberCountsTheSharesThatItLacks(t *testing.T) {
	inWorld(t, func(p *pool) {
		p.create(1, 2, 3, 4)
		backup := p.op[4].disk.Durable()
		lost := p.create(1, 2, 3, 4)
		p.create(1, 2, 3, 5)
		if lacking := p.op[4].manager.Lacking(); lacking != 0 || p.op[4].logged("ask the pool to refresh") != 0 {
			p.Fatalf("it lacks %d shares before its restore, or has said so", lacking)
		}
		p.op[4].restore(backup)
		if lacking := p.op[4].manager.Lacking(); lacking != 1 || p.op[4].logged("ask the pool to refresh") != 1 {
			p.Fatalf("it lacks %d shares, or has not said so", lacking)
		}
		p.reshare(lost, 1, 2, 3, 4)
		if lacking := p.op[4].manager.Lacking(); lacking != 0 {
			p.Errorf("it lacks %d shares after a refresh", lacking)
		}
	})
}
