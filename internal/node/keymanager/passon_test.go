package keymanager_test

import (
	"crypto/rand"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/keys/keyapi"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/keys/sharedb"
	"github.com/splitkey/splitkey/internal/node/keymanager"
)

// ticksBefore waits until so many ticks are left before a resharing's watermark.
func (p *pool) ticksBefore(next *manifest.Certificate, ticks float64) {
	left := time.Duration(ticks * float64(keyapi.HandoverTick(p.chain)))
	time.Sleep(time.Until(p.chain.Start(next.LowWatermark.Slot).Add(-left)))
	synctest.Wait()
}

// expectAllOrNone looks at the members 1 to 3, as the watermark's epoch has begun.
func (p *pool) expectAllOrNone(next *manifest.Certificate, all bool) {
	p.Helper()
	p.ticksBefore(next, -0.5)
	for _, number := range []id{1, 2, 3} {
		stored := p.op[number].stored()
		_, stops := stored.Limit(sharedb.NameBefore(&next.Sharing))
		certified := stored.Validators[next.PublicKey].Find(next.Digest()) != nil
		if stops != all || certified != all {
			p.Errorf("member %d: has a limit %v, has the certificate %v; want %v", number, stops, certified, all)
		}
	}
}

func TestOneHandoverInTimeIsFinishedWithoutThePoolAndALateOneIsRefused(t *testing.T) {
	for name, ticks := range map[string]float64{"early": 25, "just in time": 2.01, "too late": 1.99} {
		t.Run(name, func(t *testing.T) {
			inWorld(t, func(p *pool) {
				next := p.begin(p.create(1, 2, 3, 4), 1, 2, 3, 5)
				request := p.handoverRequest(next)
				p.op[4].stop()
				p.ticksBefore(next, ticks)
				err := p.askHandover(1, request)
				if inTime := ticks > 2; inTime != (err == nil) {
					p.Fatalf("the member says %v", err)
				}
				p.expectAllOrNone(next, err == nil)
				if err == nil && p.op[5].inService(&next.Sharing) == nil {
					p.Error("the new member does not sign")
				}
			})
		})
	}
}

func TestAMemberThatWasAwayHandsOverOnceItIsBack(t *testing.T) {
	inWorld(t, func(p *pool) {
		next := p.begin(p.create(1, 2, 3, 4), 1, 2, 3, 5)
		request := p.handoverRequest(next)
		p.op[4].stop()
		p.op[3].stop()
		p.ok(p.askHandover(1, request))
		p.ticksBefore(next, 10)
		p.op[2].restore(p.op[2].disk) // it forgets all but its limit
		p.ticksBefore(next, 2)
		p.op[3].start(p.op[3].disk)
		p.expectAllOrNone(next, true)
	})
}

// Member 4 is Byzantine. It alone has the pool's request, and shows it to member 1.
func TestALiarThatPassesARequestOnStopsAllOrNone(t *testing.T) {
	type lie struct {
		ticks  float64
		change func(*pool, *keyapi.HandoverRequest)
		signer id
		counts bool
	}
	asItIs := func(*pool, *keyapi.HandoverRequest) {}
	for name, l := range map[string]lie{
		"in time":                   {1.1, asItIs, 4, true},
		"in the last tick":          {0.9, asItIs, 4, false},
		"once the epoch has begun":  {-0.1, asItIs, 4, false},
		"with a forged handover":    {10, asItIs, 2, false},
		"with no proofs":            {10, func(_ *pool, r *keyapi.HandoverRequest) { r.Proofs = make([]tbls.Signature, 4) }, 4, false},
		"with no receipts":          {10, func(_ *pool, r *keyapi.HandoverRequest) { r.Receipts = nil }, 4, false},
		"with another watermark":    {10, func(_ *pool, r *keyapi.HandoverRequest) { r.Watermark.Source-- }, 4, false},
		"with other former members": {10, func(_ *pool, r *keyapi.HandoverRequest) { r.Sharing.Former = r.Sharing.Former[3:] }, 4, false},
		"which the judge refuses": {10, func(p *pool, _ *keyapi.HandoverRequest) {
			p.op[1].set(func() { p.op[1].lowestSource = 10 })
		}, 4, false},
	} {
		t.Run(name, func(t *testing.T) {
			inWorld(t, func(p *pool) {
				next := p.begin(p.create(1, 2, 3, 4), 1, 2, 3, 5)
				request := p.handoverRequest(next)
				request.Sharing.Former = slices.Clone(request.Sharing.Former)
				l.change(p, &request)
				p.op[4].stop()
				p.ticksBefore(next, l.ticks)
				own := request.Sharing.SignHandover(l.signer, p.op[4].identity, request.Watermark)
				p.op[4].Send(1, keymanager.FramePassingOn(request, own, own))
				p.expectAllOrNone(next, l.counts)
			})
		})
	}
}

// The pool asks all in time. One member is quick, and the others are still judging when the margin begins.
func TestARequestThatCameInTimeCountsThoughItsJudgingIsSlow(t *testing.T) {
	inWorld(t, func(p *pool) {
		next := p.begin(p.create(1, 2, 3, 4), 1, 2, 3, 5)
		request := p.handoverRequest(next)
		p.op[4].stop()
		p.ticksBefore(next, 2.5)
		for _, slow := range []id{2, 3} {
			go p.op[slow].db.Update(func(*sharedb.Contents) bool { //nolint:errcheck // it saves nothing
				time.Sleep(keyapi.HandoverTick(p.chain) * 2)
				return false
			})
		}
		synctest.Wait()
		var asking sync.WaitGroup
		for _, number := range []id{1, 2, 3} {
			asking.Go(func() {
				if err := p.askHandover(number, request); err != nil {
					p.Errorf("member %d says %v", number, err)
				}
			})
		}
		asking.Wait()
		p.expectAllOrNone(next, true)
	})
}

// Members 6 and 7 of seven are Byzantine, and show the request to member 1 alone.
func TestTwoLiarsThatPassARequestOnStopAllOrNone(t *testing.T) {
	for name, l := range map[string]struct {
		ticks   float64
		signers []id
		counts  bool
	}{
		"one handover in time":   {2.05, []id{7}, true},
		"one handover too late":  {1.95, []id{7}, false},
		"the same one twice":     {1.95, []id{7, 7}, false},
		"two handovers in time":  {1.05, []id{6, 7}, true},
		"two handovers too late": {0.95, []id{6, 7}, false},
	} {
		t.Run(name, func(t *testing.T) {
			inWorld(t, func(first *pool) {
				var operators []*member
				for number := range id(7) {
					operators = append(operators, first.newMember(number+1))
				}
				p := first.newPool("second", operators...)
				next := p.begin(p.create(1, 2, 3, 4, 5, 6, 7), 1, 2, 3, 4, 5, 6, 7)
				request := p.handoverRequest(next)
				p.op[6].stop()
				p.op[7].stop()
				p.ticksBefore(next, l.ticks)
				var handovers []manifest.Handover
				for _, liar := range l.signers {
					handovers = append(handovers, next.SignHandover(liar, p.op[liar].identity, request.Watermark))
				}
				p.op[7].Send(1, keymanager.FramePassingOn(request, handovers...))
				p.expectAllOrNone(next, l.counts)
			})
		})
	}
}

// All who lack the hot key share one place at a member, and a request may ask for thousands of proofs.
// A proof takes curve arithmetic, so the former member gets the one that was made first.
func TestAFormerMemberCannotHaveAProofMadeTwice(t *testing.T) {
	inWorld(t, func(p *pool) {
		next := p.begin(p.create(1, 2, 3, 4), 1, 2, 3, 5)
		request := keyapi.ProofRequest{Epoch: p.epoch()}
		request.PublicKey, request.Digest = next.PublicKey, next.Digest()
		liar := p.callAs(p.op[4].identity, 5)
		first := must(ask(liar, keyapi.Prove, request))
		p.ok(p.op[5].db.Update(func(c *sharedb.Contents) bool {
			pending := c.Pending[request.Digest]
			pending.Share = must(tbls.GenerateKey(rand.Reader))
			c.Pending[request.Digest] = pending
			return true
		}))
		if must(ask(liar, keyapi.Prove, request)) != first {
			p.Error("the member has signed anew")
		}
	})
}
