package keymanager_test

import (
	"errors"
	"testing"
	"time"

	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/keys/keyapi"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/keys/sharedb"
	"github.com/splitkey/splitkey/internal/lab/memdisk"
	"github.com/splitkey/splitkey/internal/lab/tier"
	"github.com/splitkey/splitkey/internal/node/handover"
)

func TestMembersFinishASwitchWithNoCommand(t *testing.T) {
	for name, members := range map[string][]id{"one seat": {1, 2, 3, 5}, "a refresh": {1, 2, 3, 4}, "to seven": {1, 2, 3, 4, 5, 6, 7}, "three seats": {1, 5, 6, 7}} {
		t.Run(name, func(t *testing.T) {
			inWorld(t, func(p *pool) {
				old := p.create(1, 2, 3, 4)
				next := p.begin(old, members...)
				p.until(next.first - 1)
				p.expectCertified(next, next.first, append(members, 1, 2, 3, 4)...)
				for _, epoch := range []duty.Epoch{next.first - 1, next.first} {
					p.until(epoch)
					for number, m := range p.op {
						signsOld, signsNew := old.Members.Has(number) && epoch < next.first, next.Members.Has(number) && epoch == next.first
						if m.signs(old) != signsOld || m.signs(next) != signsNew {
							p.Errorf("in epoch %d operator %d is wrong about which share signs", epoch, number)
						}
					}
				}
				for _, party := range append(members, 1, 2, 3, 4) {
					if p.op[party].logged("a resharing begins\" pool=first key="+old.PublicKey.String()) != 1 {
						p.Errorf("operator %d did not log it once", party)
					}
				}
			})
		})
	}
}

func TestNobodyHandsOverBeforeTheEpochThatPrecedesTheFirst(t *testing.T) {
	inWorld(t, func(p *pool) {
		old := p.finalisesAtOnce().create(1, 2, 3, 4)
		p.until(old.first)
		next := p.begin(old, 1, 2, 3, 5)
		p.until(next.first - 2)
		p.expectLimit(1, old, 0)
		p.until(next.first - 1)
		p.expectLimit(1, old, next.first)
	})
}

func TestAMemberHandsOverOnlyForASwitchThatItHasFinal(t *testing.T) {
	inWorld(t, func(p *pool) {
		next := p.begin(p.create(1, 2, 3, 4), 1, 2, 3, 5)
		p.setNodes(func(n *node) { n.stalled = p.epoch() }, 1)
		p.op[4].set(func() { p.op[4].lowestSource = 99 }) // so a certificate takes operator 1
		p.until(next.first)
		if p.op[1].handovers() > 0 || p.op[2].handovers() == 0 {
			p.Errorf("operators 1 and 2 have signed %d and %d handovers", p.op[1].handovers(), p.op[2].handovers())
		}
	})
}

// Operator 4 lies, and operator 1's node calls a switch final that is not. So one other member gives that word, of 2f.
func TestALyingNodeAndALiarGetNoHandover(t *testing.T) {
	for name, mislead := range map[string]func(*pool) *pool{
		"the others have it at their heads": func(p *pool) *pool {
			p.setNodes(func(n *node) { n.stalled = p.epoch() }, 2, 3)
			return p
		},
		"the others have another switch": func(p *pool) *pool { return p.fork(1) },
	} {
		t.Run(name, func(t *testing.T) {
			inWorld(t, func(p *pool) {
				old := p.logImport(newSecret(), duty.Watermark{}, 1, 2, 3, 4)
				p.awaitFinal()
				shown := mislead(p)
				if shown != p {
					p.newHotKey()
					p.logStop(old)
				}
				stop := shown.logStop(old)
				p.op[4].set(func() {
					p.op[4].lie = func(keyapi.SwitchQuestion) (keyapi.SwitchProgress, error) {
						return keyapi.SwitchProgress{Word: shown.State.Word}, nil
					}
				})
				p.until(stop.first)
				shown.expectWaiting(1, stop, "only 1 of the other members")
				p.expectLimit(1, old, 0)
			})
		})
	}
}

func TestAMemberThatWouldRefuseTheWatermarkNeitherDealsNorHandsOver(t *testing.T) {
	for name, test := range map[string]struct {
		harm func(*member)
		why  string
	}{
		"it may have signed a higher source": {func(m *member) { m.lowestSource = 99 }, "may have signed over"},
		"its node names a lower source":      {func(m *member) { m.nodeLag = 1 }, "has justified only"},
		"its clock is an epoch ahead":        {func(m *member) { m.clockAhead = 32 * 12 * time.Second }, "by our clock this is epoch"},
		"its node denies its clock":          {func(m *member) { m.clockDenied = true }, "has not confirmed its clock"},
	} {
		t.Run(name, func(t *testing.T) {
			inWorld(t, func(p *pool) {
				old := p.create(1, 2, 3, 4)
				p.op[4].set(func() { test.harm(p.op[4]) })
				p.refused(test.why, refusal(ask(p.call(4), keyapi.Rehearse, old.generation())))
				must(ask(p.call(3), keyapi.Rehearse, old.generation()))
				next := p.begin(old, 1, 2, 3, 5)
				if p.op[4].logged("we do not deal") != 1 || p.op[4].logged(test.why) != 1 {
					p.Errorf("it dealt, or did not say why not:\n%s", &p.op[4].log)
				}
				p.stop(3)
				p.until(next.first)
				if p.op[4].handovers() > 0 || p.op[1].handovers() != 2 {
					p.Errorf("operators 4 and 1 have signed %d and %d handovers", p.op[4].handovers(), p.op[1].handovers())
				}
				p.expectLimit(4, old, 0)
			})
		})
	}
}

func TestNoHandoverLeavesBeforeItsLimitIsOnDisk(t *testing.T) {
	inWorld(t, func(p *pool) {
		old := p.create(1, 2, 3, 4)
		next := p.begin(old, 1, 2, 3, 5)
		p.stop(4)
		p.op[1].disk.SetHook(func(memdisk.Op) error { return errors.New("the disk is full") })
		p.until(next.first - 1)
		p.expectWaiting(1, next, "cannot save the keys")
		p.expectCertified(next, 0, 2, 3, 5)
		p.expectLimit(2, old, next.first)
		p.op[1].disk.SetHook(nil)
		p.ticks(3)
		p.expectCertified(next, next.first, 1, 2, 3, 5)
	})
}

func TestMembersSignALaterWatermarkInEachEpochAndTheirLimitsNeverRise(t *testing.T) {
	inWorld(t, func(p *pool) {
		old := p.create(1, 2, 3, 4)
		next := p.begin(old, 1, 2, 3, 5)
		p.stop(3, 4)
		p.op[3].start(p.op[3].disk)
		p.op[3].set(func() { p.op[3].nodeLag = 1 })
		p.until(next.first + 1)
		if p.op[5].inService(next) != nil || p.op[1].signs(old) {
			p.Fatal("a share signs past its limit, or with no certificate")
		}
		p.restart(1) // it forgets all but its limit
		p.op[3].set(func() { p.op[3].nodeLag = 0 })
		p.ticks(4)
		p.expectCertified(next, next.first+2, 1, 2, 3, 5)
		p.expectLimit(1, old, next.first)
		p.expectLimit(3, old, next.first+2)
		if v := p.op[1].inService(old); v.SigningLimit != p.watermark(next.first) {
			p.Errorf("the engine gets the limit %+v", v.SigningLimit)
		}
		if !p.op[3].signs(old) || p.op[5].signs(next) {
			p.Error("the old share must sign up to its limit, and the new one only from its watermark")
		}
	})
}

func TestLateFinalityMakesALaterWatermark(t *testing.T) {
	inWorld(t, func(p *pool) {
		old := p.create(1, 2, 3, 4)
		next := p.begin(old, 1, 2, 3, 5)
		p.setNodes(func(n *node) { n.stalled = p.epoch() })
		p.until(next.first + 3)
		if !p.op[1].signs(old) {
			p.Fatal("the old share has stopped for a switch that is not final")
		}
		p.setNodes(func(n *node) { n.stalled = 0 })
		p.ticks(4)
		p.expectCertified(next, next.first+4, 1, 2, 3, 4, 5)
	})
}

// Another image of the member may have lacked the limit, and may have signed on once it had passed its start check.
func TestAStoredLimitDoesNotExcuseALaterWatermarkFromTheEngine(t *testing.T) {
	inWorld(t, func(p *pool) {
		next := p.begin(p.create(1, 2, 3, 4), 1, 2, 3, 5)
		p.op[3].set(func() { p.op[3].lowestSource = 99 })
		p.stop(4)
		p.until(next.first - 1)
		p.op[1].set(func() { p.op[1].lowestSource = 99 })
		p.nextEpoch()
		if p.op[1].handovers() != 1 || p.op[2].handovers() != 2 {
			p.Errorf("operators 1 and 2 have signed %d and %d handovers", p.op[1].handovers(), p.op[2].handovers())
		}
	})
}

// The member has handed over on the word of a lying node and of liars, or in the old log.
func TestAGenerationGoesToOneSuccessor(t *testing.T) {
	inWorld(t, func(p *pool) {
		old := p.create(1, 2, 3, 4)
		p.op[4].update(func(c *sharedb.Contents) { c.End(sharedb.NameOf(&old.Sharing), p.watermark(12), manifest.Digest{1}) })
		next := p.begin(old, 1, 2, 3, 5)
		if p.op[4].logged("we do not deal") != 1 {
			p.Error("it dealt to the rivals")
		}
		p.stop(3)
		p.until(next.first - 1)
		p.expectWaiting(4, next, "to another sharing")
	})
}

func TestAHandoverNamesItsSuccessorInTheVault(t *testing.T) {
	inWorld(t, func(p *pool) {
		old := p.logImport(newSecret(), duty.Watermark{}, 1, 2, 3, 4)
		p.awaitFinal()
		stop := p.logStop(old)
		p.op[3].set(func() { p.op[3].lowestSource = 99 })
		p.stop(4)
		p.until(stop.first - 1)
		p.expectLimit(1, old, stop.first)
		if limit, _ := p.op[1].stored().Limit(sharedb.NameOf(&old.Sharing)); !limit.Allows(stop.Digest()) || limit.Allows(manifest.Digest{1}) {
			p.Errorf("its limit is %+v", limit)
		}
	})
}

// An earlier image of a member with no share may have had one, and may have signed with it.
func TestAMemberWithAnEmptyVaultJudgesAndKeepsItsLimitLikeAnyOther(t *testing.T) {
	inWorld(t, func(p *pool) {
		empty := p.op[4].disk.Durable()
		second := p.reshare(p.create(1, 2, 3, 5), 1, 2, 3, 4)
		next := p.begin(second, 1, 2, 3, 6)
		p.op[4].set(func() { p.op[4].lowestSource, p.op[4].limitsSet = 99, 0 })
		p.op[4].restore(empty)
		p.op[3].set(func() { p.op[3].lowestSource = 99 })
		p.until(next.first - 1)
		p.expectWaiting(4, next, "may have signed over")
		p.op[4].set(func() { p.op[4].lowestSource = 0 })
		p.ticks(3)
		p.expectLimit(4, second, next.first)
		p.expectCertified(next, next.first, 1, 2, 3, 6)
		if p.op[4].limitsSet > 0 {
			p.Error("the engine was told to stop a key that may be another pool's")
		}
	})
}

func TestAHandoverTakesThisEpochsProofsOfTwoFPlusOneSuccessors(t *testing.T) {
	for name, spoil := range map[string]func(*pool, *dealt){
		"it is down":            func(p *pool, _ *dealt) { p.stop(5) },
		"it has lost its share": func(p *pool, _ *dealt) { p.op[5].update(func(c *sharedb.Contents) { clear(c.Pending) }) },
		"its proof is false": func(p *pool, d *dealt) {
			p.op[5].update(func(c *sharedb.Contents) {
				pending := c.Pending[d.Digest()]
				pending.Share = newSecret()
				c.Pending[d.Digest()] = pending
			})
		},
	} {
		t.Run(name, func(t *testing.T) {
			inWorld(t, func(p *pool) {
				next := p.begin(p.create(1, 2, 3, 4), 1, 2, 5, 6)
				p.stop(6)
				for _, m := range p.op {
					m.set(func() { m.nodeLag = 1 }) // so the first epoch's proofs go unused
				}
				p.until(next.first - 1)
				spoil(p, next)
				p.nextEpoch()
				p.op[4].set(func() { p.op[4].nodeLag = 0 })
				p.ticks(3)
				p.expectWaiting(4, next, "only 2 of its 4 new members")
			})
		})
	}
}

// All who lack the hot key share one place at a member, and a request may ask for thousands of proofs.
func TestAShareIsProvedOnceInAnEpochAndOnlyToFormerMembers(t *testing.T) {
	inWorld(t, func(p *pool) {
		next := p.begin(p.finalisesAtOnce().create(1, 2, 3, 4), 1, 2, 3, 5)
		question := keyapi.SwitchQuestion{GenerationName: next.generation(), WantsProof: true}
		if must(ask(p.callAs(p.op[6].identity, 5), keyapi.ShowSwitch, question)).Proof != (tbls.Signature{}) {
			p.Error("a stranger has got a proof")
		}
		liar := p.callAs(p.op[4].identity, 5)
		first := must(ask(liar, keyapi.ShowSwitch, question)).Proof
		p.op[5].update(func(c *sharedb.Contents) {
			pending := c.Pending[next.Digest()]
			pending.Share = newSecret()
			c.Pending[next.Digest()] = pending
		})
		if first == (tbls.Signature{}) || must(ask(liar, keyapi.ShowSwitch, question)).Proof != first {
			p.Error("the member has signed none, or anew")
		}
	})
}

// Every share of the second generation is lost, with its sharing. The first generation deals again.
func TestLostSharesAreDealtAgainAndEachGenerationEndsInItsTurn(t *testing.T) {
	inWorld(t, func(p *pool) {
		first := p.create(1, 2, 3, 4)
		lost := p.begin(first, 4, 5, 6, 7)
		for _, number := range lost.Members.IDs() {
			p.op[number].update(func(c *sharedb.Contents) { clear(c.Pending) })
		}
		p.until(lost.first)
		p.expectWaiting(1, lost, "only 0 of its 4 new members")
		again := p.begin(first, 4, 5, 6, 7)
		p.stop(1, 2)
		p.until(again.first)
		p.expectWaiting(5, again, "our own generation has not begun")

		p.restart(1, 2)
		p.ticks(5)
		p.expectLimit(1, first, again.first+1)
		p.expectWaiting(5, again, "our own generation has not begun")
		p.nextEpoch()
		p.expectLimit(5, lost, again.first+2)
		p.expectCertified(again, again.first+2, 1, 2, 3, 4, 5, 6, 7)
		if p.nextEpoch(); !p.op[5].signs(again) || p.op[1].signs(first) {
			p.Error("the last generation must sign, and only that")
		}
	})
}

// Members that are gone could never hand the key on, so it must stay with those that have it.
func TestNobodyHandsOverToSilentMembersThoughTheNextSwitchIsFinal(t *testing.T) {
	inWorld(t, func(p *pool) {
		first := p.create(1, 2, 3, 4)
		lost, again := p.begin(first, 4, 5, 6, 7), p.begin(first, 4, 5, 6, 7)
		p.stop(6, 7)
		p.until(again.first)
		p.expectWaiting(1, lost, "only 2 of its 4 new members")
	})
}

func TestTheFirstGenerationIsHandedOverOnlyFromItsFirstEpoch(t *testing.T) {
	inWorld(t, func(p *pool) {
		old := p.logImport(newSecret(), duty.Watermark{}, 1, 2, 3, 4)
		stop := p.logStop(old)
		p.until(stop.first - 1)
		p.expectWaiting(1, stop, "our own generation has not begun")
		p.nextEpoch()
		p.expectCertified(stop, stop.first+1, 1, 2, 3, 4)
	})
}

// The liars show their handovers to operator 1 alone, so late that a first limit may not be followed any more.
func TestALateHandoverOfLiarsStopsAllOrNone(t *testing.T) {
	tier.Slow(t)
	for name, test := range map[string]struct {
		members, liars []id
		ticksLeft      float64
		all            bool
	}{
		"no handover in time":       {[]id{1, 2, 3, 4}, nil, 5.1, true},
		"no handover too late":      {[]id{1, 2, 3, 4}, nil, 3.9, false},
		"one handover in time":      {[]id{1, 2, 3, 4}, []id{4}, 3.1, true},
		"one handover too late":     {[]id{1, 2, 3, 4}, []id{4}, 1.9, false},
		"one of seven in time":      {[]id{1, 2, 3, 4, 5, 6, 7}, []id{7}, 5.1, true},
		"one of seven too late":     {[]id{1, 2, 3, 4, 5, 6, 7}, []id{7}, 3.9, false},
		"the same one twice":        {[]id{1, 2, 3, 4, 5, 6, 7}, []id{7, 7}, 3.9, false},
		"two of seven in time":      {[]id{1, 2, 3, 4, 5, 6, 7}, []id{6, 7}, 3.1, true},
		"two of seven too late":     {[]id{1, 2, 3, 4, 5, 6, 7}, []id{6, 7}, 1.9, false},
		"a stranger's is not heard": {[]id{1, 2, 3, 4}, []id{5}, 3.1, false},
	} {
		t.Run(name, func(t *testing.T) {
			inWorld(t, func(p *pool) {
				old := p.create(test.members...)
				next := p.begin(old, test.members...)
				honest := test.members[:old.Members.Threshold()]
				p.stop(test.members[len(honest):]...)
				for _, number := range honest {
					p.op[number].set(func() { p.op[number].nodeLag = 1 })
				}
				left := time.Duration(test.ticksLeft * float64(handover.Tick(p.chain)))
				time.Sleep(time.Until(p.startOf(next.first).Add(-left)))
				answer := keyapi.SwitchProgress{Word: p.State.Word, From: next.first}
				for _, liar := range test.liars {
					answer.Handovers = append(answer.Handovers, next.SignHandover(liar, p.op[liar].identity, p.watermark(next.first)))
				}
				last := p.op[test.members[len(test.members)-1]]
				last.set(func() {
					last.lie = func(keyapi.SwitchQuestion) (none keyapi.SwitchProgress, err error) {
						last.set(func() { none = answer; answer.Handovers = nil })
						return none, nil
					}
				})
				for _, number := range honest {
					p.op[number].set(func() { p.op[number].nodeLag = 0 })
				}
				time.Sleep(left - time.Millisecond)
				from := next.first
				if !test.all {
					from = 0
				}
				for _, number := range honest {
					p.expectLimit(number, old, from)
				}
				p.expectCertified(next, from, honest...)
			})
		})
	}
}

func TestAHandoverForAnotherWatermarkMakesNoCertificate(t *testing.T) {
	inWorld(t, func(p *pool) {
		next := p.begin(p.create(1, 2, 3, 4), 1, 2, 3, 5)
		p.op[3].set(func() { p.op[3].lowestSource = 99 })
		forged := keyapi.SwitchProgress{Word: p.State.Word, From: next.first, Handovers: []manifest.Handover{
			next.SignHandover(4, p.op[4].identity, p.watermark(next.first+1)),
			next.SignHandover(3, p.op[4].identity, p.watermark(next.first)),
		}}
		p.op[4].stop()
		p.op[4].set(func() {
			p.op[4].lie = func(keyapi.SwitchQuestion) (keyapi.SwitchProgress, error) { return forged, nil }
		})
		p.until(next.first - 1)
		p.expectCertified(next, 0, 1, 2, 3, 5)
	})
}

// It has no link to any of the present members, and its former peers are gone.
func TestAMemberThatHasMissedTwoSwitchesAsksThoseThatTheLogNames(t *testing.T) {
	inWorld(t, func(p *pool) {
		old := p.create(1, 2, 3, 4)
		p.stop(4)
		newest := p.reshare(p.reshare(old, 1, 2, 3, 5), 1, 5, 6, 7)
		p.stop(1, 2, 3, 5)
		p.restart(4)
		p.ticks(2)
		if p.expectCertified(newest, newest.first, 4); p.op[4].signs(old) {
			p.Error("its old share signs on")
		}
	})
}

func TestAGenerationWhoseLimitIsDroppedIsHandedOverToNobody(t *testing.T) {
	inWorld(t, func(p *pool) {
		old := p.create(1, 2, 3, 4)
		next := p.begin(old, 1, 2, 3, 5)
		p.op[4].update(func(c *sharedb.Contents) {
			c.Validators.Clear() // as when they are freed
			c.End(sharedb.GenerationName{Pool: old.Pool, PublicKey: old.PublicKey, Generation: 12}, p.watermark(12), manifest.Digest{})
		})
		p.stop(3)
		p.until(next.first - 1)
		p.expectWaiting(4, next, "hand this one over to nobody")
	})
}

func TestHandoversOfKeysThatWereNeverHeldDoNotSwellTheVaultWithoutBound(t *testing.T) {
	inWorld(t, func(p *pool) {
		p.finalisesAtOnce()
		empty := p.op[4].disk.Durable()
		var next *dealt
		for range 4 {
			next = p.begin(p.create(1, 2, 3, 4), 1, 2, 3, 5)
		}
		p.op[4].restore(empty)
		p.op[4].setCapacity(1)
		p.op[3].set(func() { p.op[3].lowestSource = 99 })
		p.until(next.first)
		if limits := len(p.op[4].stored().Limits); limits != 3 {
			p.Fatalf("it keeps %d limits", limits)
		}
		p.op[4].setCapacity(2)
		p.ticks(2)
		if limits := len(p.op[4].stored().Limits); limits != 4 {
			p.Errorf("with more capacity it keeps %d limits", limits)
		}
	})
}

// A command of the old log could raise an import's watermark after the closing, so the lane lacks that history.
func TestAHistoryThatOnlyOurCertificateHasHoldsUpTheHandover(t *testing.T) {
	inWorld(t, func(p *pool) {
		old := p.logImport(newSecret(), duty.Watermark{}, 1, 2, 3, 4)
		p.awaitFinal()
		stop := p.logStop(old)
		p.stop(4)
		p.op[1].update(func(c *sharedb.Contents) {
			c.Change(old.PublicKey, func(v *sharedb.ValidatorShares) { v.Newest().LowWatermark = p.watermark(stop.first + 2) })
		})
		p.until(stop.first)
		p.expectWaiting(1, stop, "a history that the log lacks")
		p.nextEpoch()
		p.expectCertified(stop, stop.first+2, 1, 2, 3)
	})
}

func TestAHistoryThatOnlyOurCertificateHasFailsTheRehearsal(t *testing.T) {
	inWorld(t, func(p *pool) {
		old := p.logImport(newSecret(), duty.Watermark{}, 1, 2, 3, 4)
		p.awaitFinal()
		p.op[1].update(func(c *sharedb.Contents) {
			c.Change(old.PublicKey, func(v *sharedb.ValidatorShares) { v.Newest().LowWatermark = p.watermark(old.first + 100) })
		})
		p.refused("a history that the log lacks", refusal(ask(p.call(1), keyapi.Rehearse, old.generation())))
		must(ask(p.call(2), keyapi.Rehearse, old.generation()))
	})
}
