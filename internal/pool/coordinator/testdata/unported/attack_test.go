package coordinator_test

import (
	"crypto/ecdh"
	"crypto/rand"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/base/vault"
	"github.com/splitkey/splitkey/internal/eth/deposit"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/keys/dkg"
	"github.com/splitkey/splitkey/internal/keys/keyapi"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/keys/poollog"
	"github.com/splitkey/splitkey/internal/keys/sharedb"
	"github.com/splitkey/splitkey/internal/lab/memdisk"
	"github.com/splitkey/splitkey/internal/pool/coordinator"
)

// In the tests of this file a thief has the hot key, and nothing else.

// harvest asks honest members, in an odd order and with keys of its own. It returns how many deals it could read.
func (w *world) harvest(session dkg.Session) (read int) {
	conns, requests, err := w.hotKey().open(session, w.nextWatermark())
	w.ok(err)
	if len(requests) == 0 {
		w.Fatal("no member asks for a deal")
	}
	for i, request := range requests {
		forged := request
		forged.Key = must(ecdh.X25519().GenerateKey(rand.Reader)).PublicKey().Bytes()
		if ask(conns[request.Dealer], keyapi.Deal, forged) == nil {
			read++
		}
		sealed := must(put(conns[request.Dealer], keyapi.Deal, request))
		spoilt := sealed
		spoilt.Box = slices.Clone(sealed.Box)
		spoilt.Box[40] ^= 1
		other := requests[(i+1)%len(requests)]
		misdirected := must(put(conns[other.Dealer], keyapi.Deal, other))
		misdirected.Request = request
		for _, deal := range []dkg.SealedDeal{spoilt, misdirected, sealed, sealed, spoilt} {
			if disclosed, _ := put(conns[request.From], keyapi.Receive, deal); len(disclosed) > 0 {
				read++
			}
		}
	}
	return read
}

func TestStepsOutOfOrderDiscloseNoNewKey(t *testing.T) {
	inWorld(t, 4, func(w *world) {
		if read := w.harvest(w.mandated(four)); read > 0 {
			w.Errorf("the thief has read %d deals", read)
		}
	})
}

func TestStepsOutOfOrderDiscloseNoLiveKey(t *testing.T) {
	inWorld(t, 4, func(w *world) {
		w.create(four)
		w.cutAt(keyapi.Open.Name, nil, func() { w.refresh() })
		if read := w.harvest(w.openSession()); read > 0 {
			w.Errorf("the thief has read %d deals", read)
		}
	})
}

func TestAStolenHotKeyMovesNoShareAndExitsNoValidator(t *testing.T) {
	inWorld(t, 8, func(w *world) {
		c := w.create(four)[0]
		w.cutAt(keyapi.Open.Name, nil, func() { w.refresh() }) // so a mandate is open, for the same members
		thief := w.hotKey()
		gang := w.committee(5, 6, 7, 8)
		conn := thief.connect(1)

		move := poollog.Move{Ticket: c.Ticket, PublicKey: c.PublicKey, Generation: 1, Members: gang.IDs()}
		w.refused("guardian", thief.order(poollog.Order{Reshare: []poollog.Move{move}}))
		session := w.openSession()
		session.Members = gang
		w.refused("guardian", ask(conn, keyapi.Open, keyapi.Opening{Session: session, Watermark: w.nextWatermark()}))

		// The gang signs a made-up resharing, which would stop the real members and have them erase their shares.
		next := manifest.Certificate{Sharing: c.Sharing, LowWatermark: w.nextWatermark()}
		next.Generation = 1
		next.Members = gang
		next.Former = gang
		for _, m := range gang {
			identity := w.nodes[m.ID].identity
			next.Receipts = append(next.Receipts, manifest.Sign(identity, next.Digest()))
			next.Handovers = append(next.Handovers, next.SignHandover(m.ID, identity, next.LowWatermark))
		}
		w.ok(thief.log(&next))
		handover := keyapi.HandoverRequest{Sharing: next.Sharing, Receipts: next.Receipts,
			Watermark: next.LowWatermark, Epoch: w.epoch()}
		w.refused("guardian", ask(conn, keyapi.Handover, handover))
		w.refused("guardian", ask(conn, keyapi.Commit, next))

		w.refused("guardian",
			ask(conn, keyapi.ShowExits, thief.mandates(poollog.Order{Exit: []tbls.PublicKey{c.PublicKey}})[0]))
		w.refused("guardian", ask(conn, keyapi.Exit, keyapi.ExitOrder{PublicKey: c.PublicKey}))
		if _, stops := w.nodes[1].limit(c); stops ||
			len(w.nodes[1].stored().Validators[c.PublicKey].Generations) != 1 {
			w.Error("operator 1 has stopped, or has taken the certificate")
		}

		// The log now names a sharing that nobody holds.
		w.pass(1)
		w.done(w.refresh(), nil)
		if c := w.pool.Validators()[0]; c.Generation != 1 || !slices.Equal(w.signers(c), four) {
			w.Errorf("%v hold generation %d", w.signers(c), c.Generation)
		}
	})
}

func TestANewHotKeyMendsAJammedVoteAndAStoppedResharingWithNoDelay(t *testing.T) {
	inWorld(t, 5, func(w *world) {
		w.create(four)
		w.failHandover(1, 2)
		thief := w.hotKey()
		for _, witness := range thief.state().Witnesses {
			entry := poollog.Entry{Height: thief.state().Height + 1, Previous: thief.state().Entry}
			v := thief.state().InOrder()[0]
			sharing := v.Newest().Sharings[0].Digest
			w.pass(1)
			entry.Watermarks = []poollog.Outcome{{Ticket: v.Ticket, PublicKey: v.PublicKey, Generation: 1,
				Sharing: sharing}}
			entry.Watermarks[0].Watermark = w.nextWatermark()
			jam := poollog.Proposal{Round: poollog.MomentOf(time.Now().Add(poollog.MaxLead)), Entry: entry}
			w.ok(ask(thief.connect(witness.ID), keyapi.PrepareEntry, jam))
		}
		open := thief.connect(1)

		began := time.Now()
		must(w.pool.ReplaceHotKey(w.Context(), vault.Light))
		w.done(w.pool.Resume(w.Context()))
		if c := w.pool.Validators()[0]; c.Generation != 1 || time.Since(began) > poollog.MaxLead {
			w.Errorf("after %v the key is in generation %d", time.Since(began), c.Generation)
		}
		_, err := w.nodes[1].call(manifest.KeyOf(thief.writer.Key))
		w.refused("refused", err)
		if ask(open, keyapi.Survey, tbls.PublicKey{}) == nil {
			w.Error("the thief's open connection still serves")
		}
	})
}

func TestAThiefSetsNoWatermarkOnANewKey(t *testing.T) {
	inWorld(t, 4, func(w *world) {
		session := w.mandated(four)
		thief := w.hotKey()
		dealt := must(thief.deal(session, duty.Watermark{Target: 1 << 60}))
		w.refused("no watermark", thief.log(dealt))
		w.refused("watermark", thief.commit(dealt))
		w.done(w.pool.Create(w.Context()))
		if c := w.pool.Validators()[0]; c.LowWatermark != (duty.Watermark{}) {
			w.Errorf("a deposit is out for a key that signs from epoch %d", c.LowWatermark.Target)
		}
	})
}

func TestAThiefSetsNoWatermarkOnAnImport(t *testing.T) {
	inWorld(t, 4, func(w *world) {
		keys := oneKey()
		c := *w.uncommitted(keys)
		thief := w.hotKey()
		c.LowWatermark = duty.Watermark{Source: 1 << 60, Target: 1 << 60, Slot: 1 << 60}
		w.ok(thief.append(poollog.Change{Watermarks: outcomes(&c)}))
		w.refused("owner", thief.commit(&c))
		w.reopen(nil) // so the pool makes the certificate anew, with the thief's watermark last in the log
		o := w.done(w.importKeys(keys, 100))
		if got := w.lowWatermark(keys).Target; got != 100 || o.Epoch != 100 {
			w.Errorf("the members sign from epoch %d, and the pool is told %d", got, o.Epoch)
		}
	})
}

func TestAThiefRaisesNoWatermarkOfAFinishedImport(t *testing.T) {
	inWorld(t, 4, func(w *world) {
		keys := oneKey()
		w.done(w.importKeys(keys, 0))
		c := *w.pool.Validators()[0]
		c.LowWatermark = duty.Watermark{Source: 1 << 60, Target: 1 << 60, Slot: 1 << 60}
		thief := w.hotKey()
		_ = thief.append(poollog.Change{Watermarks: outcomes(&c)})
		_ = thief.commit(&c)
		o := w.done(w.importKeys(keys, 0))
		if got := w.lowWatermark(keys).Target; got != 13 || o.Epoch != 13 {
			w.Errorf("the members sign from epoch %d, and the pool is told %d", got, o.Epoch)
		}
	})
}

func TestAThiefsKeyDoesNotPassForTheImport(t *testing.T) {
	inWorld(t, 4, func(w *world) {
		keys := oneKey()
		w.cutAt(keyapi.Open.Name, nil, func() { must(w.importKeys(keys, 0)) })
		thief := w.hotKey()
		session := w.openSession()
		session.Importer = manifest.KeyOf(thief.writer.Key)
		deals := must(session.Split(must(tbls.GenerateKey(rand.Reader)), thief.writer.Key))
		conn := thief.connect(1)
		w.ok(ask(conn, keyapi.Open, keyapi.Opening{Session: session, Import: &deals[0]}))
		w.refused("not the imported key's",
			ask(conn, keyapi.Store, keyapi.Choice{Session: session.Digest(), Dealers: []int{0}}))

		// Nor does a key that the members generate.
		session.Gwei = 32e9
		session.Credentials = must(deposit.NewCredentials(1, w.pool.Definition().Withdrawal))
		w.refused("not what the guardian has mandated", ask(conn, keyapi.Open, keyapi.Opening{Session: session}))

		// Nor does a sharing that exists only in the log.
		madeUp := poollog.Outcome{Ticket: session.Ticket, PublicKey: keys[0].Secret.PublicKey(),
			Sharing: manifest.Digest{1}}
		w.ok(thief.append(poollog.Change{Sharings: []poollog.Outcome{madeUp}}))
		w.done(w.importKeys(keys, 0))
		if got := w.signers(w.certificateOf(keys[0].Secret.PublicKey())); len(got) != 4 {
			w.Errorf("%v hold the staker's key", got)
		}
	})
}

func TestOtherMembersUnderAMandatesTicketGetNoDeposit(t *testing.T) {
	inWorld(t, 8, func(w *world) {
		session := w.mandated(four)
		thief := w.hotKey()
		session.Members = w.committee(5, 6, 7, 8)
		_, err := thief.deal(session, duty.Watermark{})
		w.refused("not what the guardian has mandated", err)

		// Those four are the thief's, and sign whatever it likes. One of the real members shows their certificate.
		secret := must(tbls.GenerateKey(rand.Reader))
		forged := &manifest.Certificate{Sharing: manifest.Sharing{
			ValidatorParameters: session.ValidatorParameters, Ticket: session.Ticket,
			Members: session.Members, PublicKey: secret.PublicKey(),
		}}
		for _, share := range must(tbls.Split(secret, 4, 3, rand.Reader)) {
			forged.Shares = append(forged.Shares, share.PublicKey())
		}
		for _, m := range forged.Members {
			forged.Receipts = append(forged.Receipts, manifest.Sign(w.nodes[m.ID].identity, forged.Digest()))
		}
		w.ok(thief.log(forged))
		falsify(w, []id{1}, keyapi.Survey, func(_ id, _ tbls.PublicKey, h *keyapi.Holding) {
			h.Certified = []manifest.Digest{forged.Digest()}
		})
		falsify(w, []id{1}, keyapi.Show, func(_ id, _ keyapi.SharingName, s *keyapi.Shown) { s.Certificate = forged })
		o := must(w.pool.Create(w.Context()))
		if o.Done > 0 || o.Deposits != "" || o.Recovered != nil || len(w.pool.Validators()) > 0 {
			w.Errorf("the pool has taken the thief's key: %+v", o)
		}
		if count := must(w.pool.Discard(w.Context())); count != 1 {
			w.Errorf("discard gives up %d", count)
		}
	})
}

// The thief logs a funded validator's public key as the outcome of another ticket, which comes first in the log.
func TestAnotherTicketWithItsKeyHidesNoValidator(t *testing.T) {
	inWorld(t, 8, func(w *world) {
		w.plan([]id{5, 6, 7, 8}, four)
		w.cutAt(keyapi.Open.Name, []id{5}, func() { must(w.pool.Create(w.Context())) })
		funded := w.pool.Validators()[0]
		squat := poollog.Outcome{Ticket: w.openSession().Ticket, PublicKey: funded.PublicKey, Sharing: funded.Digest()}
		w.ok(w.hotKey().append(poollog.Change{Sharings: []poollog.Outcome{squat}}))
		w.reopen(nil)
		w.allCanExit(1)
		if got := w.clusterFileAfterResume().Validators; len(got) != 1 {
			w.Errorf("the cluster file has %d validators", len(got))
		}
		w.done(w.pool.Refresh(w.Context(), []tbls.PublicKey{funded.PublicKey}))
	})
}

// The members do hold the sharing that the thief logs, but not as this generation, or not as these members.
func TestAnotherSharingsDigestStallsNoResharing(t *testing.T) {
	for _, of := range []string{"the generation before", "an attempt for other members"} {
		t.Run(of, func(t *testing.T) {
			inWorld(t, 6, func(w *world) {
				held := w.create(four)[0]
				if of == "an attempt for other members" {
					w.cutAt(keyapi.Open.Name, nil, func() { must(w.pool.Replace(w.Context(), 4, 6)) })
					held = must(w.hotKey().deal(w.openSession(), w.nextWatermark()))
					w.cutAt(keyapi.Open.Name, nil, func() { must(w.pool.Replace(w.Context(), 6, 5)) })
				} else {
					w.cutAt(keyapi.Open.Name, nil, func() { w.refresh() })
				}
				outcome := poollog.OutcomeOf(&held.Sharing, w.nextWatermark())
				outcome.Generation = 1
				w.ok(w.hotKey().append(poollog.Change{Sharings: []poollog.Outcome{outcome}}))
				w.pass(1)
				w.reopen(nil)
				w.done(w.pool.Resume(w.Context()))
				if c := w.pool.Validators()[0]; c.Generation != 1 || len(w.signers(c)) != 4 {
					w.Errorf("%v hold generation %d", w.signers(c), c.Generation)
				}
			})
		})
	}
}

func TestAThiefsAttemptsDoNotBlockANewcomer(t *testing.T) {
	t.Parallel()
	shape{operators: 5, capacity: 1}.run(t, func(w *world) {
		w.create(four)
		w.cutAt(keyapi.Open.Name, nil, func() { must(w.pool.Replace(w.Context(), 4, 5)) })
		session := w.openSession()
		for attempt := range byte(10) {
			session.Attempt[0] = attempt
			thief := w.hotKey()
			must(thief.deal(session, w.nextWatermark()))
			thief.writer.Close()
		}
		w.done(w.pool.Replace(w.Context(), 4, 5))
	})
}

func TestAnHonestDealerIsNotMadeToDealTwice(t *testing.T) {
	inWorld(t, 4, func(w *world) {
		opening := keyapi.Opening{Session: w.mandated(four)}
		conn := w.hotKey().connect(1)
		w.ok(ask(conn, keyapi.Open, opening))
		w.ok(conn.Close())
		synctest.Wait()
		w.refused("opened before", ask(w.hotKey().connect(1), keyapi.Open, opening))
	})
}

// Another pool seats a stranger with operator 5's id beside operator 1.
func TestAnotherPoolCannotTakeAnOperatorsID(t *testing.T) {
	t.Parallel()
	shape{operators: 5, capacity: 10, strangers: 1}.run(t, func(w *world) {
		w.create(four)
		squatter := w.nodes[6]
		squatter.kill()
		squatter.last.running.Wait()
		squatter.record.ID = 5
		squatter.record = must(squatter.record.Sign(squatter.identity))
		squatter.disk = memdisk.New()
		must(sharedb.Create(squatter.disk, password, vault.Light,
			sharedb.NewContents(squatter.identity, squatter.record)))
		w.serve(w.initPool("other", w.records(1, 2, 3, 6)))
		squatter.start()
		time.Sleep(time.Minute)
		other := w.open("other")
		w.ok(other.Plan([][]id{{1, 2, 3, 5}}, coordinator.ValidatorOptions{}))
		w.done(other.Create(w.Context()))

		o := w.done(w.pool.Replace(w.Context(), 4, 5))
		if got := w.signers(w.pool.Validators()[0]); len(got) != 4 || len(o.Blamed) > 0 {
			w.Errorf("no member is faulty, yet only %v hold a share\n%v", got, o)
		}
	})
}

func TestAnotherTicketWithItsKeyCanBeDiscarded(t *testing.T) {
	inWorld(t, 5, func(w *world) {
		funded := w.create(four)[0]
		squat := poollog.Outcome{Ticket: w.mandated(four).Ticket, PublicKey: funded.PublicKey, Sharing: manifest.Digest{1}}
		w.ok(w.hotKey().append(poollog.Change{Sharings: []poollog.Outcome{squat}}))
		must(w.pool.Discard(w.Context()))
		if validators := w.status().Validators; len(validators) != 1 || !validators[0].CanSign() {
			w.Errorf("the status has %d validators", len(validators))
		}
		w.done(w.pool.Replace(w.Context(), 4, 5))
	})
}
