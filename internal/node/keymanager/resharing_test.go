package keymanager_test

import (
	"crypto/rand"
	"slices"
	"testing"
	"time"

	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/keys/keyapi"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/keys/poollog"
	"github.com/splitkey/splitkey/internal/keys/sharedb"
)

func (p *pool) limitOf(number id, s *manifest.Certificate) (duty.Watermark, bool) {
	limit, stored := p.op[number].stored().Limit(sharedb.NameOf(&s.Sharing))
	return limit.Watermark, stored
}

func (p *pool) expectLimit(number id, s *manifest.Certificate, want duty.Watermark) {
	p.Helper()
	if got, _ := p.limitOf(number, s); got != want {
		p.Fatalf("operator %d has stored the limit %+v, want %+v", number, got, want)
	}
}

func (p *pool) expectNoLimit(number id, s *manifest.Certificate) {
	p.Helper()
	p.expectLimit(number, s, duty.Watermark{})
}

func TestEachPartyLogsAResharing(t *testing.T) {
	inWorld(t, func(p *pool) {
		old := p.create(1, 2, 3, 4)
		next := p.handOver(p.begin(old, 1, 2, 3, 5), 1, 2, 4)
		p.commit(next, 1, 2, 3, 4, 5)
		for number := id(1); number <= 5; number++ {
			if p.op[number].logged("a resharing begins\" pool=first key="+old.PublicKey.String()) != 1 {
				p.Errorf("operator %d did not log it once", number)
			}
			if (p.op[number].inService(&next.Sharing) != nil) != (number != 4) {
				p.Errorf("operator %d is wrong about whether it signs", number)
			}
		}
		p.expectLimit(3, old, next.LowWatermark)
	})
}

func TestNobodyDealsWithoutAnOpenMandateAndTheHotKey(t *testing.T) {
	inWorld(t, func(p *pool) {
		old := p.create(1, 2, 3, 4)
		p.orderResharing(old, 1, 2, 3, 5)
		opening := keyapi.Opening{Session: p.session(old.Ticket, old), Watermark: p.watermark()}
		_, err := ask(p.callAs(manifest.ReaderKey(p.state.Pool), 1), keyapi.Open, opening)
		p.refused("EOF", err)

		madeUp := opening
		madeUp.Members = must(p.state.Operators.Committee([]id{1, 2, 5, 6}))
		_, err = ask(p.call(1), keyapi.Open, madeUp)
		p.refused("not what the guardian has mandated", err)
		if p.op[1].logged("we refuse to take part") != 1 {
			p.Error("the attempt is not in the log")
		}

		dealer := p.call(1)
		must(ask(dealer, keyapi.Open, opening))
		request := must(ask(p.call(5), keyapi.Open, opening)).Requests[0]
		p.order(poollog.Order{Withdraw: []manifest.Digest{old.Ticket}})
		_, err = ask(dealer, keyapi.Deal, request)
		p.refused("has closed its mandate", err)
	})
}

func TestAReplacedHotKeyLosesItsOpenConnections(t *testing.T) {
	inWorld(t, func(p *pool) {
		thief := p.call(1)
		must(ask(thief, keyapi.Survey, tbls.PublicKey{}))
		order := poollog.Order{HotKey: &poollog.HotKey{
			Number: poollog.MomentOf(time.Now()),
			Key:    manifest.KeyOf(newKey()),
		}}
		must(ask(p.call(1), keyapi.Notify, p.signed(order)))
		_, err := ask(thief, keyapi.Survey, tbls.PublicKey{})
		p.refused("EOF", err)
	})
}

func TestAnExitTakesTheGuardiansMandateForThatKey(t *testing.T) {
	inWorld(t, func(p *pool) {
		leaving := p.create(1, 2, 3, 4)
		staying := p.create(1, 2, 3, 4)
		c := p.call(1)
		forged := p.signed(poollog.Order{Exit: []tbls.PublicKey{staying.PublicKey}})
		forged.Signatures = nil
		forged.Sign(p.hotKey)
		_, err := ask(c, keyapi.ShowExits, forged)
		p.refused("quorum", err)
		must(ask(c, keyapi.ShowExits, p.signed(poollog.Order{Exit: []tbls.PublicKey{leaving.PublicKey}})))
		must(ask(c, keyapi.Exit, keyapi.ExitOrder{PublicKey: leaving.PublicKey}))
		_, err = ask(c, keyapi.Exit, keyapi.ExitOrder{PublicKey: staying.PublicKey})
		p.refused("takes a mandate", err)
	})
}

func TestAMemberThatWouldRefuseTheWatermarkNeitherDealsNorHandsOver(t *testing.T) {
	for name, test := range map[string]struct {
		harm func(*member)
		why  string
	}{
		"it may have signed a higher source": {func(m *member) { m.lowestSource = 10 }, "may have signed over"},
		"its node names a lower source":      {func(m *member) { m.nodeLag = 1 }, "compare the nodes"},
		"its clock is a day ahead": {
			func(m *member) { m.clockAhead = 24 * time.Hour },
			"by our clock this is epoch",
		},
	} {
		t.Run(name, func(t *testing.T) {
			inWorld(t, func(p *pool) {
				old := p.create(1, 2, 3, 4)
				p.op[4].set(func() { test.harm(p.op[4]) })
				next := p.begin(old, 1, 2, 3, 5)
				if p.op[4].logged("we do not deal") != 1 || p.op[4].logged(test.why) != 1 {
					p.Errorf("it dealt, or did not say why not:\n%s", &p.op[4].log)
				}
				p.refused(test.why, p.askHandover(4, p.handoverRequest(next)))
				p.expectNoLimit(4, old)
			})
		})
	}
}

func TestAMemberRefusesAWatermarkThatItsClockHasNotReached(t *testing.T) {
	inWorld(t, func(p *pool) {
		old := p.create(1, 2, 3, 4)
		next := p.begin(old, 1, 2, 3, 5)
		p.handOver(next, 1)
		for _, target := range []duty.Epoch{12, 900_000_000} {
			request := p.handoverRequest(p.logWatermark(next, p.watermarkAt(9, target)))
			p.refused("check the clocks", p.askHandover(1, request)) // which has a limit
			p.refused("check the clocks", p.askHandover(2, request))
		}
		p.expectNoLimit(2, old)
	})
}

func TestAMemberHandsOverOnlyAtAWatermarkOfTheLog(t *testing.T) {
	inWorld(t, func(p *pool) {
		request := p.handoverRequest(p.begin(p.create(1, 2, 3, 4), 1, 2, 3, 5))
		request.Watermark.Source--
		p.refused("does not have this watermark", p.askHandover(1, request))
	})
}

func TestAStoredLimitNeverRisesAndNoLowerWatermarkIsSigned(t *testing.T) {
	inWorld(t, func(p *pool) {
		old := p.create(1, 2, 3, 4)
		first := p.handOver(p.begin(old, 1, 2, 3, 5), 1)
		p.op[1].restore(p.op[1].disk)
		p.nextEpoch()
		lower := p.logWatermark(first, p.watermarkAt(8, 12))
		p.refused("lies under the signing limit", p.askHandover(1, p.handoverRequest(lower)))

		p.nextEpoch()
		later := p.handOver(p.logWatermark(first, p.watermark()), 1, 2, 3)
		p.commit(later, 1)
		p.expectLimit(1, old, first.LowWatermark)
		if v := p.op[1].inService(&old.Sharing); v.SigningLimit != first.LowWatermark {
			p.Errorf("the engine gets the limit %+v", v.SigningLimit)
		}
	})
}

// Another image of the member may have lacked the limit, and may have signed on once its fellows had cleared it.
func TestAStoredLimitTakesThePlaceOfRule6OnlyForThatVeryWatermark(t *testing.T) {
	inWorld(t, func(p *pool) {
		first := p.handOver(p.begin(p.create(1, 2, 3, 4), 1, 2, 3, 5), 1)
		p.nextEpoch()
		later := p.logWatermark(first, p.watermark())
		p.op[1].set(func() { p.op[1].lowestSource = 99 })
		p.refused("may have signed over", p.askHandover(1, p.handoverRequest(later)))

		p.op[1].set(func() { p.op[1].lowestSource = 0 })
		p.nextEpoch()
		p.refused("may have signed over", p.askHandover(1, p.handoverRequest(later)))

		p.op[1].set(func() { p.op[1].lowestSource = 99 })
		if err := p.askHandover(1, p.handoverRequest(first)); err != nil {
			p.Errorf("it refuses the watermark that it has promised: %v", err)
		}
	})
}

func TestAWatermarkMustCoverTheFormerGenerations(t *testing.T) {
	inWorld(t, func(p *pool) {
		second := p.handOver(p.begin(p.create(1, 2, 3, 4), 1, 2, 3, 5), 1, 2, 3)
		p.commit(second, 1, 2, 3, 5)
		p.nextEpoch()
		p.orderResharing(second, 1, 2, 3, 6)
		third := p.deal(p.session(second.Ticket, second))
		p.logSharing(third, p.watermarkAt(second.LowWatermark.Source-1, 12))
		p.refused("under that of the present generation", p.askHandover(5, p.handoverRequest(third)))
	})
}

// An earlier image of a member with no share may have had one, and may have signed with it.
func TestAMemberWithNoShareJudgesAndKeepsItsLimitLikeAnyOther(t *testing.T) {
	inWorld(t, func(p *pool) {
		empty := p.op[4].disk.Durable()
		old := p.create(1, 2, 3, 4)
		next := p.begin(old, 1, 2, 3, 5)
		p.op[4].restore(empty)
		request := p.handoverRequest(next)
		p.refused("no certificate of the generation", p.askHandover(4, request))
		forged := *old
		forged.Receipts = make([]manifest.Signature, 4)
		request.Previous = &forged
		p.refused("have not signed", p.askHandover(4, request))

		request.Previous = old
		p.op[4].set(func() { p.op[4].lowestSource = 10 })
		p.refused("may have signed over", p.askHandover(4, request))
		p.op[4].set(func() { p.op[4].lowestSource = 9 })
		p.ok(p.askHandover(4, request))
		p.expectLimit(4, old, next.LowWatermark)
		if p.op[4].limitsSet > 0 {
			p.Error("the engine was told to stop a key that may be another pool's")
		}
	})
}

func TestAShareThatIsDealtAgainKeepsItsGenerationsLimit(t *testing.T) {
	inWorld(t, func(p *pool) {
		first := p.create(1, 2, 3, 4)
		second := p.handOver(p.begin(first, 1, 2, 3, 5), 1, 2, 3)
		p.commit(second, 1, 2, 3, 5)
		p.nextEpoch()
		others := []*member{p.op[2], p.op[3], p.op[5]}
		for _, m := range others {
			m.set(func() { m.deaf = true }) // or they would follow member 1, and certify the third generation
		}
		third := p.handOver(p.begin(second, 1, 2, 3, 6), 1)
		p.nextEpoch()
		for _, m := range others {
			m.set(func() { m.deaf = false })
		}
		again := p.handOver(p.begin(first, 1, 2, 3, 5), 1, 2, 3)
		p.commit(again, 1)
		v := p.op[1].inService(&again.Sharing)
		if v == nil || v.SigningLimit != third.LowWatermark || v.LowWatermark != second.LowWatermark {
			p.Errorf("the later sharing is in service as %+v", v)
		}
		if p.op[1].inService(&second.Sharing) != nil || !p.op[1].holds(&second.Sharing) {
			p.Error("the earlier sharing must be kept, and must not sign")
		}
	})
}

func TestAHandoverTakesThisEpochsProofsOfTwoFPlusOneMembers(t *testing.T) {
	inWorld(t, func(p *pool) {
		old := p.create(1, 2, 3, 4)
		next := p.begin(old, 1, 2, 3, 5)
		request := p.handoverRequest(next)
		tooFew := request
		tooFew.Proofs = []tbls.Signature{request.Proofs[0], request.Proofs[1], request.Proofs[1], {}}
		p.refused("only 2 of its 4", p.askHandover(4, tooFew))

		early := keyapi.ProofRequest{
			SharingName: keyapi.SharingName{PublicKey: next.PublicKey, Digest: next.Digest()},
			Epoch:       11,
		}
		_, err := ask(p.call(5), keyapi.Prove, early)
		p.refused("this is epoch 10", err)
		p.nextEpoch()
		request.Watermark = p.logWatermark(next, p.watermark()).LowWatermark
		p.refused("its proofs are stale", p.askHandover(4, request))
		p.expectNoLimit(4, old)
	})
}

// A thief of the hot key can log any digest, and can sign with share keys that it has made up.
func TestMadeUpShareKeysGetNoHandover(t *testing.T) {
	inWorld(t, func(p *pool) {
		old := p.create(1, 2, 3, 4)
		p.orderResharing(old, 1, 2, 3, 5)
		fake := p.deal(p.session(old.Ticket, old))
		secret := must(tbls.GenerateKey(rand.Reader))
		fake.Shares = slices.Repeat([]tbls.PublicKey{secret.PublicKey()}, 4)
		p.logSharing(fake, p.watermark())
		request := p.handoverRequest(fake)
		request.Proofs = slices.Repeat([]tbls.Signature{fake.ProveShare(secret, p.state.Entry, p.epoch())}, 4)
		p.refused("did not sign this sharing", p.askHandover(1, request))
	})
}

func TestAGenerationGoesToOneListOfMembersEvenAfterATakeover(t *testing.T) {
	inWorld(t, func(p *pool) {
		old := p.create(1, 2, 3, 4)
		kept := p.state.Height
		dropped := p.handOver(p.begin(old, 1, 2, 3, 5), 1)
		p.takeOver(kept)
		p.nextEpoch()
		rival := p.begin(old, 1, 2, 3, 6)
		p.refused("handed it over to other members", p.askHandover(1, p.handoverRequest(rival)))
		if p.op[1].logged("we do not deal") != 1 || !p.op[5].holds(&dropped.Sharing) {
			p.Error("operator 1 dealt to the rivals, or operator 5 lost a share to the takeover")
		}
	})
}

func TestACertificateThatTheLogLacksStopsTheOldShareAndStartsNoNewOne(t *testing.T) {
	inWorld(t, func(p *pool) {
		old := p.create(1, 2, 3, 4)
		p.orderResharing(old, 1, 2, 3, 5)
		next := p.deal(p.session(old.Ticket, old))
		p.behind = []id{3}
		p.logSharing(next, p.watermark())
		p.commit(p.handOver(next, 1, 2, 4), 1) // which tells its peers
		p.expectLimit(3, old, next.LowWatermark)
		if p.op[3].inService(&next.Sharing) != nil {
			p.Fatal("the new share is in service")
		}
		p.behind = nil
		p.spread()
		time.Sleep(time.Minute)
		if p.op[3].inService(&next.Sharing) == nil {
			p.Error("the new share is not in service, although the log has caught up")
		}
	})
}

func TestMadeUpFormerMembersStopNoShare(t *testing.T) {
	inWorld(t, func(p *pool) {
		old := p.create(1, 2, 3, 4)
		forged := manifest.Certificate{Sharing: old.Sharing, LowWatermark: p.watermark()}
		forged.Generation = 1
		forged.Members = nil
		keys := [][]byte{p.op[1].identity, newKey(), newKey(), newKey()}
		for place, key := range keys {
			forged.Members = append(forged.Members, manifest.Member{ID: id(place + 1), Identity: manifest.KeyOf(key)})
		}
		forged.Former = forged.Members
		forged.Receipts = []manifest.Signature{{}}
		for place := 1; place < 4; place++ {
			forged.Receipts = append(forged.Receipts, manifest.Sign(keys[place], forged.Digest()))
			handover := forged.SignHandover(id(place+1), keys[place], forged.LowWatermark)
			forged.Handovers = append(forged.Handovers, handover)
		}
		p.ok(forged.Verify())
		_, err := ask(p.call(1), keyapi.Commit, forged)
		p.refused("log does not have it", err)
		p.expectNoLimit(1, old)
	})
}

// An earlier image may have signed under the first watermark. So the second must not free a restored member of its
// fence.
func TestARestoredMemberGoesByTheFirstWatermarkWhicheverItIsGiven(t *testing.T) {
	inWorld(t, func(p *pool) {
		first := p.begin(p.create(1, 2, 3, 4), 1, 2, 3, 5)
		backup := p.op[5].disk.Durable()
		p.commit(p.handOver(first, 1, 2, 3), 5)
		p.nextEpoch()
		later := p.handOver(p.logWatermark(first, p.watermark()), 1, 2, 3)
		p.op[5].set(func() { p.op[5].deaf = true })
		p.op[5].restore(backup)
		p.commit(later, 5)
		v := p.op[5].inService(&later.Sharing)
		if v.LowWatermark != later.LowWatermark || v.FirstEpoch != first.LowWatermark.Target {
			p.Errorf("it signs over %+v, and takes epoch %d for the first", v.LowWatermark, v.FirstEpoch)
		}
	})
}

func TestAnOldShareIsErasedOnlyOnThisEpochsProofOfEveryNewMember(t *testing.T) {
	inWorld(t, func(p *pool) {
		old := p.create(1, 2, 3, 4)
		empty := p.op[5].disk.Durable()
		next := p.handOver(p.begin(old, 1, 2, 3, 5), 1, 2, 3)
		p.commit(next, 1, 2, 3, 4, 5)
		whole := p.op[5].disk.Durable()
		expectHolders := func(when string, want bool) {
			p.Helper()
			for number := id(1); number <= 4; number++ {
				if p.op[number].poll(); p.op[number].holds(&old.Sharing) != want {
					p.Fatalf("%s: operator %d holds its old share: %v", when, number, !want)
				}
			}
		}
		expectHolders("before the new generation's first epoch", true)

		p.nextEpoch()
		p.op[3].set(func() { p.op[3].deaf = true })
		expectHolders("while operator 3 is silent", true)
		p.op[3].set(func() { p.op[3].deaf = false })
		p.op[5].restore(empty)
		p.nextEpoch()
		expectHolders("after the newcomer lost the share that it proved an epoch ago", true)

		p.op[5].restore(whole)
		expectHolders("once all four have proved theirs", false)
		p.expectLimit(4, old, next.LowWatermark)
	})
}

func TestAFalseProofErasesNothing(t *testing.T) {
	inWorld(t, func(p *pool) {
		old := p.create(1, 2, 3, 4)
		next := p.handOver(p.begin(old, 1, 2, 3, 5), 1, 2, 3)
		p.commit(next, 1, 2, 3, 4, 5)
		p.ok(p.op[5].db.Update(func(c *sharedb.Contents) bool {
			c.Change(next.PublicKey, func(v *sharedb.ValidatorShares) {
				v.Newest().Share = must(tbls.GenerateKey(rand.Reader))
			})
			return true
		}))
		p.nextEpoch()
		if p.op[4].poll(); !p.op[4].holds(&old.Sharing) {
			p.Error("the old share is gone")
		}
	})
}

func TestPendingSharesStayWhileTheLogMayNameThem(t *testing.T) {
	inWorld(t, func(p *pool) {
		old := p.create(1, 2, 3, 4)
		p.orderResharing(old, 1, 2, 3, 5)
		var attempts []*manifest.Certificate
		for range 9 {
			attempts = append(attempts, p.deal(p.session(old.Ticket, old)))
		}
		newcomer := p.op[5]
		if newcomer.holds(&attempts[0].Sharing) || len(newcomer.stored().Pending) != 8 {
			p.Fatalf("it keeps %d pending shares, or the oldest", len(newcomer.stored().Pending))
		}
		winner := attempts[1]
		p.logSharing(winner, p.watermark())
		if len(newcomer.stored().Pending) != 1 {
			p.Errorf("it keeps %d pending shares of a closed move", len(newcomer.stored().Pending))
		}
		p.orderResharing(old, 1, 2, 3, 5)
		for range 9 {
			p.deal(p.session(old.Ticket, old))
		}
		if !newcomer.holds(&winner.Sharing) {
			p.Error("later attempts pushed out a share that the log names")
		}
	})
}

func TestAnOperatorOfAnotherPoolCannotSquatAnID(t *testing.T) {
	inWorld(t, func(p *pool) {
		old := p.create(1, 2, 3, 4)
		other := p.newPool("other", p.op[1], p.newMember(2), p.newMember(5), p.newMember(9))
		theirs := other.create(1, 2, 5, 9)
		next := p.handOver(p.begin(old, 1, 2, 3, 5), 1, 2, 3)
		p.commit(next, 1, 2, 3, 4, 5)

		ours := p.op[1].inService(&next.Sharing)
		if ours == nil || p.op[1].inService(&theirs.Sharing) == nil {
			p.Fatal("a validator is out of service")
		}
		if elsewhere := p.op[2].inService(&next.Sharing); ours.Committee().ID != elsewhere.Committee().ID {
			p.Error("two members have two names for their committee")
		}
		if p.op[1].stored().Peers[ours.Operators[3]].Identity != p.op[5].record.Identity {
			p.Errorf("the local ids %v lead to the squatter", ours.Operators)
		}
		p.nextEpoch()
		if p.op[1].poll(); p.op[1].holds(&old.Sharing) {
			p.Error("the newcomer's proof did not reach operator 1")
		}
	})
}

func TestARestoredMemberCountsTheSharesThatItLacks(t *testing.T) {
	inWorld(t, func(p *pool) {
		p.create(1, 2, 3, 4)
		backup := p.op[4].disk.Durable()
		lost := p.create(1, 2, 3, 4)
		p.create(1, 2, 3, 5)
		if lacking := p.op[4].manager.Lacking(); lacking != 0 {
			p.Fatalf("it lacks %d shares before its restore", lacking)
		}
		p.op[4].restore(backup)
		if lacking := p.op[4].manager.Lacking(); lacking != 1 || p.op[4].logged("ask the pool to refresh") != 1 {
			p.Fatalf("it lacks %d shares, or has not said so", lacking)
		}
		p.begin(lost, 1, 2, 3, 4)
		if lacking := p.op[4].manager.Lacking(); lacking != 0 {
			p.Errorf("it lacks %d shares after a refresh", lacking)
		}
	})
}

func TestPolicyAndVouchComeFromTheLogAndOutliveIt(t *testing.T) {
	inWorld(t, func(p *pool) {
		cert := p.create(1, 2, 3, 4)
		other := p.newPool("other", p.op[1], p.op[2], p.op[3], p.op[4]).create(1, 2, 3, 4)
		entries := p.entries
		p.order(poollog.Order{Policy: &poollog.PoolPolicy{
			From:   12,
			Policy: manifest.Policy{FeeRecipient: duty.Address{3}},
		}})
		p.order(poollog.Order{Vouch: &poollog.Vouch{Epoch: 10}})

		c := p.op[1].stored().Clone()
		if c.Follow(must(poollog.Fold(*p.state.Definition, entries)), sharedb.Present{}) {
			p.Error("an older copy of the log has changed the share database")
		}
		v := p.op[1].inService(&cert.Sharing)
		before := v.PolicyAt(11).Policy.FeeRecipient
		after := v.PolicyAt(12).Policy.FeeRecipient
		if before != (duty.Address{2}) || after != (duty.Address{3}) || v.Vouched != 10 {
			p.Errorf("it pays %v and then %v, and the vouch names epoch %d", before, after, v.Vouched)
		}
		if v := p.op[1].inService(&other.Sharing); v.Vouched != 0 || len(v.PolicyChanges) > 0 {
			p.Errorf("another pool's validator has changed too: %+v", v)
		}
	})
}
