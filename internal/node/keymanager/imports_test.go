package keymanager_test

import (
	"context"
	"log/slog"
	"slices"
	"testing"
	"time"

	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/keys/keyapi"
	"github.com/splitkey/splitkey/internal/keys/mandate"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/keys/sharedb"
	"github.com/splitkey/splitkey/internal/lab/memdisk"
	"github.com/splitkey/splitkey/internal/lab/testpool"
	"github.com/splitkey/splitkey/internal/node/sharesync"
)

// listenUntil has some members' followers poll in each epoch up to one, for keys that are active.
func (p *pool) listenUntil(epoch duty.Epoch, numbers ...id) {
	for {
		for _, number := range numbers {
			p.op[number].status = "active_ongoing"
			p.op[number].poll()
		}
		if p.epoch() >= epoch {
			return
		}
		p.nextEpoch()
	}
}

// expectFirstSigned listens until an epoch, and wants the member to sign from just that one on.
func (p *pool) expectFirstSigned(number id, d *dealt, epoch duty.Epoch) {
	p.Helper()
	if p.listenUntil(epoch-1, number); p.op[number].signs(d) {
		p.Fatalf("operator %d signs before epoch %d", number, epoch)
	}
	if p.listenUntil(epoch, number); !p.op[number].signs(d) {
		p.Fatalf("operator %d does not sign in epoch %d: %+v", number, epoch, p.op[number].certified(d))
	}
}

// imported returns a key that has passed its check at the members 1 to 4.
func (p *pool) imported() *dealt {
	d := p.logImport(newSecret(), p.watermark(p.epoch()), 1, 2, 3, 4)
	p.listenUntil(d.first+1, 1, 2, 3, 4)
	return d
}

// The record is in epoch 10. The old client's last vote may show in the first epoch over its history.
func TestAnImportsCheckBeginsOnceItsRecordIsFinalAndItsHistoryHasEnded(t *testing.T) {
	for history, signs := range map[duty.Epoch]duty.Epoch{9: 15, 12: 15, 13: 16, 20: 23} {
		t.Run("", func(t *testing.T) {
			inWorld(t, func(p *pool) {
				p.op[1].liveIn[history-1], p.op[1].liveIn[history] = true, true
				d := p.logImport(newSecret(), p.watermark(history), 1, 2, 3, 4)
				p.expectFirstSigned(1, d, signs)
				if lastUnchecked, source := signs-3, p.op[1].inService(d).LowWatermark.Source; source != lastUnchecked-1 {
					p.Errorf("it signs from source %d on, and a vote of epoch %d may have gone unseen", source, lastUnchecked)
				}
			})
		})
	}
}

func TestImportedSharesAreDealtOnlyOnceTheirCheckHasPassed(t *testing.T) {
	inWorld(t, func(p *pool) {
		old := p.logImport(newSecret(), duty.Watermark{}, 1, 2, 3, 4)
		p.awaitFinal()
		p.orderMove(old, 1, 2, 3, 5)
		if must(ask(p.call(1), keyapi.Open, keyapi.Opening{Session: p.session(old.ValidatorID, old)})).Deals {
			p.Fatal("it deals during its check")
		}
		p.listenUntil(old.first+1, 1, 2, 3)
		next := p.log(p.deal(p.session(old.ValidatorID, old)))
		if p.until(next.first); !p.op[5].signs(next) {
			p.Error("the new member waits for a check of its own")
		}
	})
}

// The key is live elsewhere, and its owner imports it again with a history that reaches far ahead.
func TestASecondImportTakesAHandoverAndACheckOfItsOwn(t *testing.T) {
	for name, test := range map[string]struct{ history, signs duty.Epoch }{
		"its history has ended":  {history: 16, signs: 22},
		"its history lies ahead": {history: 30, signs: 33},
	} {
		t.Run(name, func(t *testing.T) {
			inWorld(t, func(p *pool) {
				old := p.imported()
				again := p.logImport(old.whole, p.watermark(test.history), 1, 2, 3, 5)
				if p.ticks(1); again.first != 19 || p.op[4].signs(old) {
					p.Fatalf("the old share signs under a history at the head, or the first epoch is %d", again.first)
				}
				p.until(again.first - 1)
				p.expectCertified(again, again.first, 1, 2, 3, 4, 5)
				if p.op[1].signs(old) != (test.history < again.first) {
					p.Error("the old share must sign over the history, up to its limit")
				}
				p.op[1].liveIn[18], p.op[1].liveIn[19] = true, true // the old committee's last vote
				p.expectFirstSigned(1, again, test.signs)
			})
		})
	}
}

func TestLaterGenerationsAndAStopInheritAHistory(t *testing.T) {
	inWorld(t, func(p *pool) {
		whole := newSecret()
		history := p.watermark(1000)
		p.logImport(whole, history, 1, 2, 3, 4)
		again := p.logImport(whole, p.watermark(5), 1, 2, 3, 5)
		p.until(again.first + 1)
		p.op[5].update(func(c *sharedb.Contents) {
			c.Change(again.PublicKey, func(v *sharedb.ValidatorShares) { v.Newest().Doppelganger = sharedb.Passed })
		})
		if v := p.op[5].inService(again); !v.LowWatermark.Covers(history) {
			p.Errorf("the second generation signs over %+v", v.LowWatermark)
		}
		stop := p.logStop(again)
		p.until(stop.first - 1) // neither the history nor the open checks hold the handovers up
		p.expectCertified(stop, stop.first, 1, 2, 3, 5)
		if floor := p.op[1].certified(stop).Floor(); floor != history {
			p.Errorf("the owner leaves with %+v", floor)
		}
	})
}

func TestAStopEndsTheSharesAndNoCheck(t *testing.T) {
	inWorld(t, func(p *pool) {
		old := p.logImport(newSecret(), duty.Watermark{}, 1, 2, 3, 4)
		p.op[1].liveIn[13] = true
		p.listenUntil(15, 1, 2)
		stop := p.logStop(old)
		p.until(stop.first - 1)
		p.expectCertified(stop, stop.first, 1, 2, 3, 4)
		if p.op[1].signs(old) || !p.op[2].signs(old) {
			p.Error("only a member whose check has passed may sign up to the stop")
		}
		p.listenUntil(stop.first, 1, 2)
		if p.op[2].signs(old) || p.op[1].holds(old) || p.op[2].holds(old) {
			p.Error("a share outlasts the stop")
		}
	})
}

func TestNoCheckPassesBesideAnotherImport(t *testing.T) {
	for name, test := range map[string]struct {
		do     func(*pool, *dealt)
		passes bool
	}{
		"control":                  {func(*pool, *dealt) {}, true},
		"a later import":           {func(p *pool, d *dealt) { p.logImport(d.whole, duty.Watermark{}, 2, 3, 4, 5) }, false},
		"no log":                   {func(p *pool, _ *dealt) { p.stopServing(1) }, false},
		"a later import's mandate": {func(p *pool, d *dealt) { p.orderImport(d.whole, 1, 2, 3, 4) }, false},
		"a later import past an old head": {func(p *pool, d *dealt) {
			p.setNodes(func(n *node) { n.headedAt = p.epoch() - 1 }, 1)
			p.logImport(d.whole, duty.Watermark{}, 2, 3, 4, 5)
		}, false},
		"another pool's unread log": {func(p *pool, _ *dealt) {
			p.secondPoolOf(p.op[1]).setNodes(func(n *node) { n.headedAt = 1 }, 1)
		}, false},
		"another pool's import": {func(p *pool, d *dealt) {
			p.secondPoolOf(p.op[1]).moveAlone(testpool.Import(d.PublicKey, []id{11, 12, 13, 14}), d.whole)
		}, false},
		"another pool's bare mandate": {func(p *pool, d *dealt) { p.secondPoolOf(p.op[1]).orderImport(d.whole, 11, 12, 13, 14) }, true},
	} {
		t.Run(name, func(t *testing.T) {
			inWorld(t, func(p *pool) {
				d := p.logImport(newSecret(), duty.Watermark{}, 1, 2, 3, 4)
				p.listenUntil(d.first, 1)
				test.do(p, d)
				p.listenUntil(d.first+1, 1, 2, 3)
				p.ticks(8) // in which its peers give their verdicts
				if p.op[1].signs(d) != test.passes {
					p.Errorf("it signs: %v", !test.passes)
				}
			})
		})
	}
}

func TestNoMemberStoresAShareOfAKeyThatAnotherOfItsPoolsHas(t *testing.T) {
	inWorld(t, func(p *pool) {
		whole := newSecret()
		other := p.newPool("other", p.op[1], p.op[5], p.op[6], p.op[7])
		d := must(p.tryDeal(p.orderImport(whole, 1, 2, 3, 4), whole))
		p.refused("another pool has dealt us", refusal(other.tryDeal(other.orderImport(whole, 1, 5, 6, 7), whole)))
		p.log(d)
		p.stop(1)
		p.refused("imported into the pool", refusal(other.tryDeal(other.session(d.ValidatorID, nil), whole)))
	})
}

func TestNoMemberStoresAnImportWhileAnotherPoolsLogIsUnread(t *testing.T) {
	inWorld(t, func(p *pool) {
		whole := newSecret()
		p.secondPoolOf(p.op[1]).setNodes(func(n *node) { n.headedAt = 1 }, 1)
		p.refused(`whether the pool "second" has this key`, refusal(p.tryDeal(p.orderImport(whole, 1, 2, 3, 4), whole)))
	})
}

func TestAMemberThatWasDownTakesTheVerdictsOfFPlusOne(t *testing.T) {
	for name, test := range map[string]struct {
		others []id
		liveIn duty.Epoch
		signs  bool
	}{
		"two have passed":                 {[]id{2, 3}, 0, true},
		"one has passed":                  {[]id{2}, 0, false},
		"it has seen its own committee":   {[]id{2, 3}, 15, true},
		"it has seen a real doppelganger": {[]id{2, 3}, 14, false},
	} {
		t.Run(name, func(t *testing.T) {
			inWorld(t, func(p *pool) {
				d := p.logImport(newSecret(), duty.Watermark{}, 1, 2, 3, 4)
				p.op[1].setDeaf(true)
				p.listenUntil(15, test.others...)
				if test.liveIn != 0 {
					p.op[1].update(func(c *sharedb.Contents) {
						c.Change(d.PublicKey, func(v *sharedb.ValidatorShares) {
							v.Newest().Doppelganger.State, v.Newest().Doppelganger.Epoch = sharedb.DoppelgangerDetected, test.liveIn
						})
					})
				}
				p.op[1].setDeaf(false)
				if p.ticks(8); p.op[1].signs(d) != test.signs {
					p.Errorf("its check is %+v", p.op[1].certified(d).Doppelganger)
				}
			})
		})
	}
}

// verdictFrame is a firm verdict on an import. With no name, it lists the key in a field that is no longer read.
func verdictFrame(d *dealt, name manifest.ImportName) []byte { return passFrame(d, name, true, 0) }

func passFrame(d *dealt, name manifest.ImportName, isFirm bool, leastSource duty.Epoch) []byte {
	msg := blank(sharesync.MessageFormat)
	if name == (manifest.ImportName{}) {
		msg.Unused = []tbls.PublicKey{d.PublicKey}
	}
	msg.GenerationCounts = slices.Grow(msg.GenerationCounts, 1)[:1]
	count := &msg.GenerationCounts[0]
	count.Key, count.Generations, count.Rank, count.Import = d.PublicKey, 1, 1, name
	count.FirmPass, count.LeastSource = isFirm, leastSource
	return sharesync.MessageFormat.Append([]byte{sharesync.Tag}, msg)
}

func TestAVerdictCountsOnlyForTheImportThatItNames(t *testing.T) {
	for other, passes := range map[string]bool{"ours": true, "another watermark": false, "another sharing": false, "none": false} {
		t.Run(other, func(t *testing.T) {
			inWorld(t, func(first *pool) {
				victim := first.op[1]
				p := first.secondPoolOf(victim)
				d := p.importAlone(first.watermark(1000))
				names := map[string]manifest.ImportName{
					"ours":              {Sharing: d.Digest(), LowWatermark: d.history},
					"another watermark": {Sharing: d.Digest(), LowWatermark: first.watermark(999)},
					"another sharing":   {Sharing: manifest.Digest{1}, LowWatermark: d.history},
				}
				p.frameFrom(11, victim, verdictFrame(d, names["ours"]))
				p.frameFrom(12, victim, verdictFrame(d, names[other]))
				if check := victim.certified(d).Doppelganger; check.Passed() != passes {
					first.Errorf("the doppelganger check is %+v", check)
				}
			})
		})
	}
}

// A second pool imports a key that the chain has paid out, and frees it. While our operator saves the erasure, two of
// the pool's own members say that the key has passed its doppelganger check.
func TestALateVerdictLeavesNoEmptyValidatorInTheVault(t *testing.T) {
	const fsync = 10 * time.Millisecond
	for name, after := range map[string]time.Duration{"control": time.Second, "during the save": fsync / 2} {
		t.Run(name, func(t *testing.T) {
			inWorld(t, func(first *pool) {
				victim := first.op[1]
				second := first.secondPoolOf(victim)
				d := second.importAlone(first.watermark(1000))
				second.order(mandate.Order{Free: []mandate.Named{second.State.Validator(d.ValidatorID).Named()}})
				time.Sleep(time.Minute)

				victim.disk.SetHook(func(op memdisk.Op) error {
					if op.Kind == memdisk.Sync {
						time.Sleep(fsync)
					}
					return nil
				})
				withdrawals := sharesync.WithdrawalFollower{
					ShareDB: victim.db, LogOf: victim.Final, Chain: victim.Chain(), Now: time.Now, Log: slog.New(slog.DiscardHandler),
					Withdrawn: func(_ context.Context, keys []tbls.PublicKey) ([]tbls.PublicKey, error) { return keys, nil },
				}
				go func() { _ = withdrawals.Poll(first.Context()) }()
				time.Sleep(after)
				for _, own := range []id{11, 12} {
					second.frameFrom(own, victim, verdictFrame(d, manifest.ImportName{Sharing: d.Digest(), LowWatermark: d.history}))
				}
				time.Sleep(10 * fsync)
				if left := victim.stored().Validators; left.Len() > 0 || victim.logged("not saved") > 0 {
					first.Errorf("the vault has %+v:\n%s", left, &victim.log)
				}
			})
		})
	}
}

// The member's vault has what v0.2.0 did in entries that the migration has left out.
func TestNoShareIsStoredOfAGenerationThatALeftOutMoveHasEnded(t *testing.T) {
	for name, hasCertificate := range map[string]bool{"it has the move's certificate": true, "it has only handed over": false} {
		t.Run(name, func(t *testing.T) {
			inWorld(t, func(p *pool) {
				whole := newSecret()
				session := p.orderImport(whole, 1, 2, 3, 4)
				first := must(p.tryDeal(session, whole))
				p.op[1].update(func(c *sharedb.Contents) {
					old := sharedb.CertifiedShare{Certificate: manifest.Certificate{Sharing: first.Sharing, OfOldLog: true}, Share: newSecret()}
					if hasCertificate {
						old.Generation = 1
					} else {
						c.End(sharedb.NameOf(&old.Sharing), p.watermark(5), manifest.Digest{})
					}
					c.Validators.Set(first.PublicKey, sharedb.ValidatorShares{Generations: []sharedb.CertifiedShare{old}})
				})
				_, err := p.tryDeal(p.session(first.ValidatorID, nil), whole)
				p.refused("choose a committee without us", err)
			})
		})
	}
}

func TestNoShareIsStoredOfAMoveThatRepeatsALeftOutOne(t *testing.T) {
	inWorld(t, func(p *pool) {
		first := p.create(1, 2, 3, 4)
		p.orderMove(first, 1, 2, 3, 5)
		leftOut := must(p.tryDeal(p.session(first.ValidatorID, first), nil))
		p.op[5].update(func(c *sharedb.Contents) {
			ended := sharedb.CertifiedShare{Certificate: manifest.Certificate{Sharing: leftOut.Sharing, OfOldLog: true}, Share: newSecret(), Superseded: true}
			c.Validators.Set(first.PublicKey, sharedb.ValidatorShares{Generations: []sharedb.CertifiedShare{ended}})
		})
		_, err := p.tryDeal(p.session(first.ValidatorID, first), nil)
		p.refused("choose a committee without us", err)
	})
}
