package coordinator_test

import (
	"cmp"
	"crypto/rand"
	"testing"
	"time"

	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/base/vault"
	"github.com/splitkey/splitkey/internal/eth/deposit"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/keys/dkg"
	"github.com/splitkey/splitkey/internal/keys/keyapi"
	"github.com/splitkey/splitkey/internal/keys/mandate"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/keys/poolstate"
	"github.com/splitkey/splitkey/internal/lab/known"
	"github.com/splitkey/splitkey/internal/pool/calls"
	"github.com/splitkey/splitkey/internal/pool/folder"
)

// In the tests of this file too, a thief has the hot key.

// dealAsThief runs a session with no command, and returns its sharing with the receipts.
func (w *world) dealAsThief(session dkg.Session) (*manifest.Certificate, error) {
	c, conns := dkg.NewCoordinator(session), map[id]*keyapi.Conn{}
	defer func() {
		for _, conn := range conns {
			_ = conn.Close()
		}
	}()
	var requests []dkg.DealRequest
	for _, m := range session.Parties() {
		conns[m.ID] = w.connect(m.ID, w.pool.Folder().HotKey())
		joining, err := put(conns[m.ID], keyapi.Open, keyapi.Opening{Session: session})
		if err != nil {
			return nil, err
		}
		requests = append(requests, c.HearRequests(m.ID, joining.Requests)...)
	}
	for _, request := range requests {
		sealed := must(put(conns[request.Dealer], keyapi.Deal, request))
		c.HearSealed(request, sealed)
		w.ok(ask(conns[request.From], keyapi.Receive, sealed))
	}
	choice := keyapi.Choice{Session: c.Name, Dealers: c.Choose()}
	for _, m := range c.Holding() {
		receipt, err := put(conns[m], keyapi.Store, choice)
		if err != nil {
			return nil, err
		}
		c.HearReceipt(m, receipt.Sharing, receipt.Signature)
	}
	sharing, receipts, err := c.Close()
	w.ok(err)
	return &manifest.Certificate{Sharing: *sharing, Receipts: receipts}, nil
}

// logAsThief sends a sharing's switch. Its proof is by a key, or if that is nil by the members.
func (w *world) logAsThief(state *poolstate.State, c *manifest.Certificate, expiry duty.Epoch, by *tbls.SecretKey) {
	one := poolstate.Switch{ValidatorID: c.ValidatorID, Key: mandate.BLS(c.PublicKey), Generation: c.Generation, Sharing: c.Digest()}
	message := must(state.ProofMessage(one, expiry))
	proof := poolstate.Proof{Scheme: mandate.SchemeBLS}
	if by != nil {
		proof.BLS = by.Sign(message)
	} else {
		conns, signing := w.pool.Caller().Connect(w.Context(), nil), &calls.Signing{Sharing: &c.Sharing}
		request := keyapi.SwitchRequest{SharingName: keyapi.SharingName{PublicKey: c.PublicKey, Digest: c.Digest()}, Receipts: c.Receipts}
		calls.Ask(conns, keyapi.ProveSwitch, []int{0}, func(_ int, ask calls.Asker[keyapi.SwitchRequest, []byte]) {
			calls.AskMembers(signing, ask, request)
		})
		conns.Close()
		proof.BLS = must(signing.Combine(message))
	}
	w.sendAsThief(poolstate.Entry{Expiry: expiry, Switches: &poolstate.Switches{List: []poolstate.Switch{one}, Proof: proof}})
}

func (w *world) sendAsThief(entry poolstate.Entry) {
	entry.Expiry = cmp.Or(entry.Expiry, w.pool.State().Expiry(time.Now()))
	w.ledger.Submit(must(entry.Write(w.pool.State().Lane, w.pool.Folder().HotKey())).Call())
}

// forgedMandate has the hot key's signature in the place of the guardian's.
func (w *world) forgedMandate(order mandate.Order) mandate.Mandate {
	drafts := must(w.pool.State().Draft(time.Now(), order))
	mandate.SignAll(drafts, w.pool.Folder().HotKey())
	return drafts[0]
}

func (w *world) exitOrder() mandate.Order {
	return mandate.Order{Exit: &mandate.Exit{
		HotKey: mandate.Ed25519(w.pool.State().HotKey.Key), Until: mandate.MomentOf(time.Now().Add(24 * time.Hour)),
		Validators: []mandate.Named{w.theValidator().Named()},
	}}
}

func (w *world) signReceipts(c *manifest.Certificate) {
	for _, m := range c.Members {
		c.Receipts = append(c.Receipts, manifest.Sign(w.nodes[m.ID].identity, c.Digest()))
	}
}

func TestAStolenHotKeyMovesNoShareAndExitsNoValidator(t *testing.T) {
	inWorld(t, 8, func(w *world) {
		c := w.create(four)[0]
		w.cutAt(keyapi.Open.Name, nil, func() { w.refresh() }) // so a mandate is open, for the same members
		state, session := w.pool.State(), w.openSession()
		gang := state.Committee(lastFour)

		// The gang signs a made-up resharing, which would stop the real members and have them erase their shares.
		next := manifest.Certificate{Sharing: c.Sharing, LowWatermark: state.Watermark(w.epoch() + poolstate.Lead)}
		next.Generation, next.Members, next.Former = 1, gang, gang
		w.signReceipts(&next)
		for _, m := range gang {
			next.Handovers = append(next.Handovers, next.SignHandover(m.ID, w.nodes[m.ID].identity, next.LowWatermark))
		}
		w.ok(next.Verify())
		move := mandate.Move{ValidatorID: c.ValidatorID, Key: mandate.BLS(c.PublicKey), Generation: 1, Members: lastFour}
		w.sendAsThief(poolstate.Entry{Mandate: new(w.forgedMandate(mandate.Order{Reshare: []mandate.Move{move}}))})
		w.logAsThief(state, &next, session.Expiry, must(tbls.GenerateKey(rand.Reader)))
		w.pass(poolstate.Lead + 1)

		conn := w.connect(1, w.pool.Folder().HotKey())
		session.Members = gang
		w.refused("guardian", ask(conn, keyapi.Open, keyapi.Opening{Session: session}))
		w.refused("log does not have it", ask(conn, keyapi.Commit, next))
		w.refused("guardian", ask(conn, keyapi.ShowExits, w.forgedMandate(w.exitOrder())))
		w.refused("guardian", ask(conn, keyapi.Exit, keyapi.ExitOrder{PublicKey: c.PublicKey}))
		if _, stops := w.nodes[1].limit(c); stops || len(w.nodes[1].stored().Validators.Get(c.PublicKey).Generations) != 1 {
			w.Error("operator 1 has stopped, or has taken the certificate")
		}
		w.done(w.refresh(), nil)
		w.equal("generation and holders", []any{w.validators()[0].Generation, w.signers(w.validators()[0])}, []any{1, four})
	})
}

func TestAThiefsKeyDoesNotPassForTheImport(t *testing.T) {
	inWorld(t, 4, func(w *world) {
		keys, hotKey, thiefs := wholeKeys(1), w.pool.Folder().HotKey(), must(tbls.GenerateKey(rand.Reader))
		w.cutAt(keyapi.Open.Name, nil, func() { must(w.importKeys(keys)) })
		session := w.openSession()
		session.Importer = manifest.KeyOf(hotKey)
		deals := must(session.Split(thiefs, hotKey))
		conn := w.connect(1, hotKey)
		w.ok(ask(conn, keyapi.Open, keyapi.Opening{Session: session, Import: &deals[0]}))
		w.refused("not the imported key's", ask(conn, keyapi.Store, keyapi.Choice{Session: session.Digest(), Dealers: []int{0}}))

		// Nor does a key that the members generate.
		session.Gwei = 32e9
		session.Credentials = must(deposit.NewCredentials(1, w.pool.Definition().Withdrawal))
		w.refused("not what the guardian has mandated", ask(conn, keyapi.Open, keyapi.Opening{Session: session}))

		// Nor does a sharing that exists only in a record.
		madeUp := manifest.Certificate{Sharing: manifest.Sharing{ValidatorID: session.ValidatorID, PublicKey: keys[0].Secret.PublicKey()}}
		w.logAsThief(w.pool.State(), &madeUp, session.Expiry, thiefs)
		w.pass(1)
		w.done(w.importKeys(keys))
		c := w.certificateOf(keys[0].Secret.PublicKey())
		w.equal("generation and holders", []any{c.Generation, w.signers(c)}, []any{0, four})
	})
}

// spendAMovesAttempts leaves the replacement of operator 4 open, and has the thief deal it ten times.
func (w *world) spendAMovesAttempts() {
	w.create(four)
	w.cutAt(keyapi.Open.Name, nil, func() { must(w.pool.Replace(w.Context(), 4, 5)) })
	for range 10 {
		_, _ = w.dealAsThief(w.openSession())
	}
}

func TestAThiefsAttemptsDoNotBlockANewcomer(t *testing.T) {
	shape{operators: 5, capacity: 1}.run(t, func(w *world) {
		w.spendAMovesAttempts()
		w.done(w.pool.Replace(w.Context(), 4, 5))
	})
}

func TestAThiefsAttemptsDoNotBlockAnOfflineGuardiansMove(t *testing.T) {
	shape{operators: 5, capacity: 1}.run(t, func(w *world) {
		w.create(four)
		w.sendGuardianAway()
		file := w.signOffline(errorOf(w.pool.Replace(w.Context(), 4, 5)))
		w.ok(w.pool.Apply(w.Context(), file))
		for range 10 {
			_, _ = w.dealAsThief(w.openSession())
		}
		w.done(w.pool.ResumeOrdered(w.Context(), file.Mandates...))
	})
}

func TestABackingServesNoOtherSessionAndEndsWithTheNextMandate(t *testing.T) {
	inWorld(t, 5, func(w *world) {
		w.create(four)
		w.sendGuardianAway()
		file := w.signOffline(errorOf(w.pool.Replace(w.Context(), 4, 5)))
		w.ok(w.pool.Apply(w.Context(), file))
		owners, unsigned := keyapi.Opening{Session: w.openSession()}, keyapi.Opening{Session: w.openSession()}
		owners.Back(file.Backer)
		unsigned.Back(mandate.NewBacker())
		copied := owners
		copied.Attempt[0]++
		log := w.pool.State()
		w.equal("backed", []bool{owners.IsBacked(log), unsigned.IsBacked(log), copied.IsBacked(log)}, []bool{true, false, false})
		w.reopen()
		w.ok(w.pool.Bar(w.Context(), []id{4}))
		w.equal("backed after the next mandate", owners.IsBacked(w.pool.State()), false)
	})
}

func TestAThiefsAttemptsDoNotBlockAMoveWithOnlyTheHotKey(t *testing.T) {
	known.Bug(t, "M165", "whose switches have yet to expire")
	shape{operators: 5, capacity: 1}.run(t, func(w *world) {
		w.spendAMovesAttempts()
		w.done(w.pool.ResumeOrdered(w.Context()))
	})
}

// A member must keep each share whose switch could still land, and keeps only so many of one key.
func TestEachCureForAThiefsAttemptsWorks(t *testing.T) {
	for advice, follow := range map[string]func(*world){
		"wait":         func(w *world) { w.pass(poolstate.MaxExpiry + poolstate.Lead) },
		"pool hot-key": func(w *world) { must(w.pool.ReplaceHotKey(w.Context(), vault.Light)) },
	} {
		t.Run(advice, func(t *testing.T) {
			shape{operators: 5, capacity: 1}.run(t, func(w *world) {
				w.spendAMovesAttempts()
				w.fails(advice, must(w.pool.ResumeOrdered(w.Context()))) // which uses no key of the guardian
				follow(w)
				w.done(w.pool.ResumeOrdered(w.Context()))
				w.done(w.pool.Replace(w.Context(), 4, 5))
			})
		})
	}
}

func TestOtherMembersUnderAMandatesValidatorIDGetNoDeposit(t *testing.T) {
	inWorld(t, 8, func(w *world) {
		session := w.mandated(four)
		session.Members = w.pool.State().Committee(lastFour)
		w.refused("not what the guardian has mandated", errorOf(w.dealAsThief(session)))

		// Those four are the thief's, and sign whatever it likes. One of the real members shows their certificate.
		secret := must(tbls.GenerateKey(rand.Reader))
		forged := &manifest.Certificate{Sharing: manifest.Sharing{
			ValidatorParameters: session.ValidatorParameters, ValidatorID: session.ValidatorID, Members: session.Members, PublicKey: secret.PublicKey(),
		}}
		for _, share := range must(tbls.Split(secret, 4, 3, rand.Reader)) {
			forged.Shares = append(forged.Shares, share.PublicKey())
		}
		w.signReceipts(forged)
		w.logAsThief(w.pool.State(), forged, session.Expiry, secret)
		w.pass(poolstate.Lead)
		w.equal("the key in the log", w.theValidator().PublicKey, secret.PublicKey())
		falsify(w, []id{1}, keyapi.Survey, func(_ id, _ tbls.PublicKey, h *keyapi.Holding) {
			h.Certified = []manifest.Digest{forged.Digest()}
		})
		falsify(w, []id{1}, keyapi.Show, func(_ id, _ keyapi.SharingName, s *keyapi.Shown) { s.Certificate = forged })
		if o := must(w.pool.Create(w.Context())); o.Done > 0 || o.Deposits != "" || o.Recovered != nil || len(w.validators()) > 0 {
			w.Errorf("the pool has taken the thief's key: %+v", o)
		}
		w.equal("given up", must(w.pool.Discard(w.Context())), 1)
	})
}

// The capacity counts validator ids, and one validator id may be dealt many times. The log lets only one key have it.
func TestOneValidatorIDDoesNotBypassTheCapacity(t *testing.T) {
	shape{operators: 4, capacity: 1}.run(t, func(w *world) {
		session := w.mandated(four)
		var dealt []*manifest.Certificate
		for attempt := range byte(5) {
			session.Attempt[0] = attempt
			dealt = append(dealt, must(w.dealAsThief(session)))
			w.logAsThief(w.pool.State(), dealt[attempt], session.Expiry, nil)
		}
		w.pass(poolstate.Lead)
		for _, c := range dealt {
			_ = ask(w.connect(1, w.pool.Folder().HotKey()), keyapi.Commit, *c)
		}
		if got := w.nodes[1].stored().Count().Validators; got != 1 {
			w.Errorf("an operator with a capacity of 1 serves %d validators", got)
		}
	})
}

// The thief has 16 unread answers at each of two members, while a resharing is open.
func TestTheNewHotKeyDoesNotWaitBehindTheOldKeysRequests(t *testing.T) {
	inWorld(t, 5, func(w *world) {
		w.create(four)
		w.cutAt(keyapi.Open.Name, nil, func() { must(w.pool.Replace(w.Context(), 4, 5)) })
		thief := w.pool.Folder().HotKey()
		w.reopen(folder.KeyFile, folder.StoreFile)
		w.at("sending the transactions", 1, func() {
			for range 16 {
				askAndNeverRead(w.connect(1, thief))
				askAndNeverRead(w.connect(2, thief))
			}
		})
		must(w.pool.ReplaceHotKey(w.Context(), vault.Light))
		w.done(w.pool.Resume(w.Context()))
		w.equal("generation", w.validators()[0].Generation, 1)
	})
}
