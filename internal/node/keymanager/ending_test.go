package keymanager_test

import (
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/keys/sharedb"
	"github.com/splitkey/splitkey/internal/node/keymanager"
)

// signsNow reports whether a member's engine would get a share with which it may sign in this epoch.
func (p *pool) signsNow(number id, cert *manifest.Certificate) bool {
	v := p.op[number].inService(&cert.Sharing)
	return v != nil && !v.EndedBefore(p.epoch())
}

// tell sends a member certificates in a peer's name.
func (p *pool) tell(from, to id, certificates ...*manifest.Certificate) {
	msg := blank(keymanager.MessageFormat)
	msg.Certificates = certificates
	p.op[to].manager.Frame(from, keymanager.MessageFormat.Append([]byte{keymanager.Tag}, msg))
	synctest.Wait()
}

// link tells a member that its link to a peer has come up.
func (p *pool) link(number, peer id) {
	p.op[number].manager.Linked(peer)
	synctest.Wait()
}

func (p *pool) stopServing(number id) {
	p.ok(os.Remove(filepath.Join(p.op[number].folder, "first.json")))
	p.behind = append(p.behind, number)
	time.Sleep(2 * time.Second)
}

// reshare carries a whole resharing out, with the first three of the former members, and waits for its epoch.
func (p *pool) reshare(of *manifest.Certificate, members ...id) *manifest.Certificate {
	next := p.handOver(p.begin(of, members...), of.Members.IDs()[:3]...)
	p.commit(next, members...)
	p.nextEpoch()
	return next
}

// The successors may sign from the first watermark, which a restored member has forgotten.
func TestAnOldShareStopsAtOnceUnlessItsCertificateHasTheEarliestWatermark(t *testing.T) {
	for name, test := range map[string]struct {
		second  func(p *pool, old, first *manifest.Certificate, kept uint64) *manifest.Certificate
		signsOn bool
	}{
		"control: the only watermark": {signsOn: true},
		"a later watermark": {second: func(p *pool, _, first *manifest.Certificate, _ uint64) *manifest.Certificate {
			return p.logWatermark(first, p.watermark())
		}},
		"after a takeover": {second: func(p *pool, old, _ *manifest.Certificate, kept uint64) *manifest.Certificate {
			p.takeOver(kept)
			return p.begin(old, 1, 2, 3, 5)
		}},
	} {
		t.Run(name, func(t *testing.T) {
			inWorld(t, func(p *pool) {
				old := p.create(1, 2, 3, 4)
				backup, kept := p.op[4].disk.Durable(), p.state.Height
				told := p.handOver(p.begin(old, 1, 2, 3, 5), 2, 3, 4)
				if test.second != nil {
					p.nextEpoch()
					told = p.handOver(test.second(p, old, told, kept), 1, 2, 3)
				}
				p.op[4].restore(backup)
				p.tell(3, 4, told)
				if p.signsNow(4, old) != test.signsOn {
					p.Errorf("its old share signs in this epoch: %v", !test.signsOn)
				}
				p.expectLimit(4, old, told.LowWatermark) // a lower one would waive rule 6
			})
		})
	}
}

func TestAnOldShareStopsAtOnceTwoGenerationsBehind(t *testing.T) {
	inWorld(t, func(p *pool) {
		old := p.create(1, 2, 3, 4)
		backup := p.op[4].disk.Durable()
		newest := p.handOver(p.begin(p.reshare(old, 1, 2, 3, 5), 1, 2, 3, 5), 1, 2, 3)
		p.op[4].set(func() { p.op[4].deaf = true })
		p.op[4].restore(backup)
		p.tell(3, 4, newest)
		if p.signsNow(4, old) {
			p.Error("its old share signs beside the generation between")
		}
		p.expectLimit(4, old, newest.LowWatermark) // a lower one would waive rule 6
	})
}

func TestAFailedWatermarkCostsThoseThatHandOverNoDuty(t *testing.T) {
	inWorld(t, func(p *pool) {
		old := p.create(1, 2, 3, 4)
		failed := p.begin(old, 1, 2, 3, 5)
		p.nextEpoch()
		p.commit(p.handOver(p.logWatermark(failed, p.watermark()), 1, 2, 3), 1, 2, 3, 5)
		for number := id(1); number <= 3; number++ {
			if !p.signsNow(number, old) {
				p.Errorf("operator %d has stopped before its limit", number)
			}
		}
	})
}

func TestARestoredMemberThatHandsOverToASecondDealingStopsOnceItIsTold(t *testing.T) {
	inWorld(t, func(p *pool) {
		old := p.create(1, 2, 3, 4)
		backup := p.op[4].disk.Durable()
		p.handOver(p.begin(old, 1, 2, 3, 5), 2, 3, 4)
		p.nextEpoch()
		p.op[4].restore(backup)
		p.commit(p.handOver(p.begin(old, 1, 2, 3, 5), 2, 3, 4), 4)
		if p.signsNow(4, old) {
			p.Error("its old share signs, though the first dealing's may too")
		}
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
		p.op[1].restore(p.op[1].disk)
		if !p.signsNow(4, old) {
			p.Fatal("it has stopped before it was told")
		}
		p.link(1, 4)
		if p.signsNow(4, old) {
			p.Error("its old share signs on")
		}
	})
}

func TestNoForgedCertificateOfAFarGenerationStopsAShare(t *testing.T) {
	inWorld(t, func(p *pool) {
		old := p.create(1, 2, 3, 4)
		p.stopServing(4)
		keys := [][]byte{p.op[1].identity, newKey(), newKey(), newKey()}
		var madeUp manifest.Committee
		for place, key := range keys {
			madeUp = append(madeUp, manifest.Member{ID: id(place + 1), Identity: manifest.KeyOf(key)})
		}
		for _, former := range []manifest.Committee{madeUp, old.Members} {
			forged := manifest.Certificate{Sharing: old.Sharing, LowWatermark: p.watermark()}
			forged.Generation, forged.Members, forged.Former = 5, madeUp, former
			for place, key := range keys {
				forged.Receipts = append(forged.Receipts, manifest.Sign(key, forged.Digest()))
				forged.Handovers = append(forged.Handovers, forged.SignHandover(id(place+1), key, forged.LowWatermark))
			}
			p.tell(1, 4, &forged)
		}
		p.expectNoLimit(4, old)
		if !p.signsNow(4, old) {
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
		// Operator 1 will not hear the answer to its count.
		p.op[1].set(func() { p.op[1].deaf = true })
		p.link(1, 4)
		p.op[1].set(func() { p.op[1].deaf = false })
		time.Sleep(time.Minute)
		if p.signsNow(4, old) {
			p.Error("its old share signs on")
		}
	})
}

func TestAShareThatComesAfterItsSuccessorsWereLoggedSignsNothing(t *testing.T) {
	for name, dealtAgain := range map[string]bool{"a pending share": false, "a second dealing": true} {
		t.Run(name, func(t *testing.T) {
			inWorld(t, func(p *pool) {
				first := p.create(1, 2, 3, 4)
				backup := p.op[5].disk.Durable()
				second := p.handOver(p.begin(first, 1, 2, 3, 5), 1, 2, 3)
				if !dealtAgain {
					backup = p.op[5].disk.Durable()
				}
				p.commit(second, 1, 2, 3, 5)
				p.nextEpoch()
				p.handOver(p.begin(second, 1, 2, 3, 6), 1, 2, 5)
				p.nextEpoch()
				p.op[5].set(func() { p.op[5].deaf = true })
				p.op[5].restore(backup)
				if dealtAgain {
					second = p.handOver(p.begin(first, 1, 2, 3, 5), 1, 2, 3)
				}
				p.commit(second, 5)
				if !p.op[5].holds(&second.Sharing) || p.op[5].inService(&second.Sharing) != nil {
					p.Error("the share must be kept, and must not sign")
				}
				p.expectNoLimit(5, second)
				c := p.op[5].stored()
				if stage := c.StageOf(c.Validators[second.PublicKey]); stage != sharedb.HandingOver {
					p.Errorf("its status says %q", stage)
				}
			})
		})
	}
}
