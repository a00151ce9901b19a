package coordinator_test

import (
	"context"
	"crypto/ed25519"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/keys/keyapi"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/keys/poollog"
	"github.com/splitkey/splitkey/internal/keys/sharedb"
	"github.com/splitkey/splitkey/internal/pool/coordinator"
)

type wholeKeys = []coordinator.WholeKey

func TestImport(t *testing.T) {
	inWorld(t, 4, func(w *world) {
		keys := oneKey()
		keys[0].History = duty.Watermark{Source: 9, Target: 11, Slot: 70}
		key := keys[0].Secret.PublicKey()
		_, err := w.importKeys(keys, 12)
		w.refused("13 at the earliest", err)
		check := func() sharedb.DoppelgangerCheck { return w.nodes[1].stored().Validators[key].Doppelganger }
		checkingFrom := func(epoch duty.Epoch) sharedb.DoppelgangerCheck {
			return sharedb.DoppelgangerCheck{State: sharedb.DoppelgangerChecking, Epoch: epoch}
		}
		for range 2 {
			w.done(w.importKeys(keys, 0))
			c := w.clusterFile().Validators
			if len(c) != 1 || c[0].PublicKey != key || len(w.signers(c[0])) != 4 || w.deposits() != nil {
				w.Fatalf("%+v", c)
			}
			if c[0].LowWatermark != (duty.Watermark{Source: 10, Target: 13, Slot: 104}) || check() != checkingFrom(11) {
				w.Fatalf("the low watermark is %+v, and the doppelganger check %+v", c[0].LowWatermark, check())
			}
			w.pass(1)
		}

		w.setDoppelganger(1, sharedb.DoppelgangerCheck{State: sharedb.DoppelgangerDetected, Epoch: 11})
		w.done(w.importKeys(keys, 0))
		if check() != checkingFrom(13) || len(w.signers(w.clusterFile().Validators[0])) != 4 {
			w.Fatalf("imported again, the doppelganger check is %+v", check())
		}

		// A member was down during its doppelganger check.
		// One other member's word does not end the check, and that of f+1 does.
		w.pass(3)
		w.setDoppelganger(2, sharedb.PassedCheck())
		w.nodes[1].restart()
		w.pass(1)
		if check().State == sharedb.DoppelgangerCleared {
			w.Fatal("one member cleared it")
		}
		w.setDoppelganger(3, sharedb.PassedCheck())
		w.pass(1)
		if check().State != sharedb.DoppelgangerCleared {
			w.Fatal("two members did not clear it")
		}
	})
}

// lowWatermark returns the one that operator 1 has stored.
func (w *world) lowWatermark(keys wholeKeys) duty.Watermark {
	return w.nodes[1].stored().Validators[keys[0].Secret.PublicKey()].Newest().LowWatermark
}

func TestASecondImportKeepsItsHistory(t *testing.T) {
	inWorld(t, 4, func(w *world) {
		keys := oneKey()
		w.done(w.importKeys(keys, 0))
		older := w.store()
		keys[0].History = duty.Watermark{Source: 27, Target: 28} // its source is above what the start alone gives
		w.done(w.importKeys(keys, 30))
		if watermark := w.lowWatermark(keys); watermark.Source != 27 || watermark.Target != 30 {
			w.Errorf("the members' low watermark is %+v", watermark)
		}
		w.reopen(older)
		if from := w.status().Validators[0].FromEpoch; from != 30 {
			w.Errorf("an older store says that the key signs from epoch %d", from)
		}
	})
}

// The other copy finishes its import while this one is about to deal.
func TestAnImportThatLosesARaceKeepsItsHistory(t *testing.T) {
	inWorld(t, 4, func(w *world) {
		keys := oneKey()
		other := w.open(w.copyFolder("second"))
		slow := w.pool.Dial
		var raced atomic.Bool
		w.pool.Dial = func(ctx context.Context, to manifest.OperatorRecord, key ed25519.PrivateKey) (*keyapi.Conn, error) {
			if len(w.pool.State().Validators) > 0 && !raced.Swap(true) {
				must(other.Import(ctx, keys, 4, 0, coordinator.ValidatorOptions{}))
			}
			return slow(ctx, to, key)
		}
		w.done(w.importKeys(wholeKeys{{Secret: keys[0].Secret, History: duty.Watermark{Source: 19, Target: 21}}}, 0))
		if watermark := w.lowWatermark(keys); watermark.Source != 20 || len(other.Validators()) != 1 {
			w.Errorf("the members' low watermark is %+v", watermark)
		}
	})
}

func TestMembersConfirmNoWatermarkThatTheyIgnore(t *testing.T) {
	inWorld(t, 4, func(w *world) {
		keys := oneKey()
		w.done(w.importKeys(keys, 0))
		w.pass(4)
		w.clearDoppelgangerChecks()
		w.fails("sign already", must(w.importKeys(keys, 30)))

		// The doppelganger check ends between the survey and the commit.
		falsify(w, four, keyapi.Survey, func(_ id, _ tbls.PublicKey, h *keyapi.Holding) {
			h.DoppelgangerChecking = true
		})
		w.fails("we sign with it from epoch 13 already", must(w.importKeys(keys, 30)))
	})
}

// Each case once gave a key to a second committee. The pool has operators enough for two draws to differ.
func TestNoSecondImportReachesOtherMembers(t *testing.T) {
	commitAndDie := func(w *world, c *manifest.Certificate) *node {
		n := w.nodes[c.Members[0].ID]
		w.hooks(func(_, _ id, _ []byte) []byte { return nil }, nil)
		w.ok(ask(w.hotKey().connect(n.record.ID), keyapi.Commit, *c))
		n.kill()
		w.hooks(nil, nil)
		return n
	}
	for name, between := range map[string]func(*world, wholeKeys, *manifest.Certificate){
		"nothing more happens": func(*world, wholeKeys, *manifest.Certificate) {},
		"the one member that had the certificate is down": func(w *world, keys wholeKeys, c *manifest.Certificate) {
			down := commitAndDie(w, c)
			w.reopen(nil)
			must(w.importKeys(keys, 100))
			down.start()
		},
		"an old disk, a liar, and a discard": func(w *world, keys wholeKeys, c *manifest.Certificate) {
			w.losePending(c.Members[0].ID)
			w.deny(c.Members[1].ID)
			must(w.pool.Discard(w.Context()))
			must(w.importKeys(keys, 100))
			w.ok(ask(w.hotKey().connect(c.Members[1].ID), keyapi.Commit, *c))
		},
		"two more are down, and the pool discards": func(w *world, keys wholeKeys, c *manifest.Certificate) {
			w.losePending(c.Members[0].ID)
			w.deny(c.Members[1].ID)
			w.nodes[c.Members[2].ID].kill()
			w.nodes[c.Members[3].ID].kill()
			must(w.importKeys(keys, 100))
			must(w.pool.Discard(w.Context()))
			must(w.importKeys(keys, 100))
			w.nodes[c.Members[2].ID].start()
			w.nodes[c.Members[3].ID].start()
		},
		"a member is retired": func(w *world, _ wholeKeys, c *manifest.Certificate) {
			w.fails("takes effect only in epoch 100", must(w.pool.Replace(w.Context(), c.Members[0].ID)))
			must(w.pool.Discard(w.Context()))
		},
		"all shares are lost": func(w *world, _ wholeKeys, c *manifest.Certificate) {
			w.losePending(c.Members.IDs()...)
			must(w.pool.Discard(w.Context()))
		},
	} {
		for _, store := range []string{"current", "older"} {
			t.Run(name+", with the "+store+" store", func(t *testing.T) {
				inWorld(t, 12, func(w *world) {
					keys := oneKey()
					stores := map[string][]byte{"older": w.store()}
					first := w.uncommitted(keys)
					between(w, keys, first)
					stores["current"] = w.store()
					w.reopen(stores[store])
					w.done(w.importKeys(keys, 100))
					w.pass(1)
					w.oneCommittee(first.PublicKey)

					// Whatever was dealt meanwhile, no store takes a dead certificate for the live one.
					for _, store := range stores {
						w.reopen(store)
						w.allCanExit(1)
						if got := w.signers(w.pool.Validators()[0]); !slices.Equal(got, first.Members.IDs()) {
							w.Errorf("%v hold the key, which went to %v", got, first.Members.IDs())
						}
					}
				})
			})
		}
	}
}

func TestNoKeyIsImportedWhileTooFewWitnessesAnswer(t *testing.T) {
	inWorld(t, 13, func(w *world) {
		keys := oneKey()
		older := w.store()
		w.done(w.importKeys(keys, 100))
		// All who know of the import are down, and the rest are back from before it.
		holders := w.pool.Validators()[0].Members
		for _, n := range w.nodes {
			n.kill()
			n.last.running.Wait()
		}
		for _, m := range slices.DeleteFunc(w.everyone(), holders.Has)[1:] {
			for _, pattern := range []string{"*.log", "*.notes"} {
				for _, file := range must(filepath.Glob(filepath.Join(w.nodes[m].folder, pattern))) {
					w.ok(os.Remove(file))
				}
			}
			w.nodes[m].start()
		}
		w.reopen(older)
		_, err := w.importKeys(keys, 100)
		w.refused("too few of the pool's witnesses", err)
		w.oneCommittee(keys[0].Secret.PublicKey())
	})
}

// interruptedImport imports a key, and loses the certificate before any member has it.
func (w *world) interruptedImport(keys []coordinator.WholeKey) *manifest.Certificate {
	c := w.uncommitted(keys)
	w.reopen(nil)
	return c
}

// The entry has fixed the list of members, so no other operator can take the dead one's place in the import.
func TestAnInterruptedImportOutlivesOneMember(t *testing.T) {
	inWorld(t, 5, func(w *world) {
		keys := oneKey()
		dead := w.interruptedImport(keys).Members[0].ID
		w.nodes[dead].kill()
		must(w.importKeys(keys, 100))
		w.pass(100 - w.epoch())
		w.clearDoppelgangerChecks()
		w.done(w.pool.Replace(w.Context(), dead))
		w.allCanExit(1)
	})
}

func TestAThiefsWatermarksBlockNoImport(t *testing.T) {
	inWorld(t, 4, func(w *world) {
		keys := oneKey()
		c := w.interruptedImport(keys)
		thief := w.hotKey()
		for thief.append(poollog.Change{Watermarks: slices.Repeat(outcomes(c), 31)}) == nil {
		}
		w.done(w.importKeys(keys, 101))
		w.allCanExit(1)
	})
}

// An import's certificate needs only a threshold of receipts. The command must not call that done.
func TestAnImportIsDoneOnlyOnceEveryMemberHoldsAShare(t *testing.T) {
	for name, test := range map[string]func(*world, []coordinator.WholeKey) *coordinator.Outcome{
		"a member fails in the first dealing": func(w *world, keys []coordinator.WholeKey) (o *coordinator.Outcome) {
			w.cutAt(keyapi.Store.Name, []id{4}, func() { o = must(w.importKeys(keys, 100)) })
			return o
		},
		"a member is dead": func(w *world, keys []coordinator.WholeKey) *coordinator.Outcome {
			w.nodes[4].kill()
			return must(w.importKeys(keys, 100))
		},
		"a member has lost its share": func(w *world, keys []coordinator.WholeKey) *coordinator.Outcome {
			w.interruptedImport(keys)
			w.losePending(4)
			return must(w.importKeys(keys, 100))
		},
		"a member dies after an interruption": func(w *world, keys []coordinator.WholeKey) *coordinator.Outcome {
			w.interruptedImport(keys)
			w.losePending(4)
			w.nodes[4].kill()
			return must(w.importKeys(keys, 100))
		},
	} {
		t.Run(name, func(t *testing.T) {
			inWorld(t, 4, func(w *world) {
				keys := oneKey()
				o := test(w, keys)
				if o.Err() == nil && len(w.signers(w.pool.Validators()[0])) < 4 {
					w.Errorf("only %v hold the key, and the command says %q", w.signers(w.pool.Validators()[0]), o)
				}
			})
		})
	}
}

func TestAnImportThatAThiefHasSpoiltIsDealtAgainWithoutADeadMember(t *testing.T) {
	inWorld(t, 5, func(w *world) {
		keys := oneKey()
		w.cutAt(keyapi.Open.Name, nil, func() { must(w.importKeys(keys, 100)) })
		session := w.openSession()
		junk := poollog.Outcome{Ticket: session.Ticket, PublicKey: keys[0].Secret.PublicKey(), Sharing: manifest.Digest{1}}
		w.ok(w.hotKey().append(poollog.Change{Sharings: []poollog.Outcome{junk}}))
		dead := session.Members[0].ID
		w.nodes[dead].kill()

		w.fails("--without", must(w.importKeys(keys, 100)))
		w.pool.Without = []id{dead}
		w.done(w.importKeys(keys, 100))
		w.pass(100 - w.epoch())
		w.clearDoppelgangerChecks()
		w.done(w.pool.Replace(w.Context(), dead))
		w.allCanExit(1)
	})
}
