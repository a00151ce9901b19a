package coordinator_test

import (
	"context"
	"crypto/ed25519"
	"crypto/hpke"
	"crypto/rand"
	"errors"
	"net"
	"reflect"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/splitkey/splitkey/internal/base/codec"
	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/eth/deposit"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/keys/clusterfile"
	"github.com/splitkey/splitkey/internal/keys/dkg"
	"github.com/splitkey/splitkey/internal/keys/keyapi"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/lab/tier"
)

// answerer answers the questions of one request.
type answerer func(qs []codec.Raw) ([]codec.Raw, []error)

// interceptor answers a request in a Byzantine operator's place. It may pass the request on to the honest key manager.
type interceptor func(byzantine id, step string, qs []codec.Raw, honest answerer) ([]codec.Raw, []error)

// intercept has answer stand between the pool and the Byzantine operators.
func (w *world) intercept(byzantineIDs []id, answer interceptor) {
	dial := w.pool.Dial
	w.pool.Dial = func(ctx context.Context, to manifest.OperatorRecord, key ed25519.PrivateKey) (*keyapi.Conn, error) {
		up, err := dial(ctx, to, key)
		if err != nil || !slices.Contains(byzantineIDs, to.ID) {
			return up, err
		}
		ours, theirs := net.Pipe()
		go forwarder(&keyapi.Conn{Conn: theirs}, up, to.ID, answer)
		return &keyapi.Conn{Conn: ours}, nil
	}
}

func forwarder(down, up *keyapi.Conn, byzantine id, answer interceptor) {
	defer func() { _ = errors.Join(up.Close(), down.Close()) }()
	for {
		r, err := down.Next(time.Hour)
		if err != nil {
			return
		}
		step := keyapi.Undecoded(r.Step)
		honest := func(qs []codec.Raw) ([]codec.Raw, []error) {
			results, err := step.Ask(up, qs, time.Minute)
			if err != nil {
				_ = down.Close()
			}
			answers := make([]codec.Raw, len(qs))
			refusals := make([]error, len(qs))
			for i, result := range results {
				answers[i] = result.Answer
				refusals[i] = result.Err()
			}
			return answers, refusals
		}
		_ = step.Serve(down, r, func(qs []codec.Raw) ([]codec.Raw, []error) {
			return answer(byzantine, r.Step, qs, honest)
		})
	}
}

// falsify has the Byzantine operators act on every request, and then lets lie change each answer of one step.
// A refusal becomes whatever lie makes of an empty answer.
func falsify[Q, A any](w *world, byzantineIDs []id, step keyapi.Step[Q, A], lie func(id, Q, *A)) {
	w.intercept(byzantineIDs, func(byzantine id, name string, qs []codec.Raw, honest answerer) ([]codec.Raw, []error) {
		answers, refusals := honest(qs)
		if name != step.Name {
			return answers, refusals
		}
		for i, q := range qs {
			answer, _ := codec.Unmarshal[A](answers[i])
			lie(byzantine, must(codec.Unmarshal[Q](q)), &answer)
			answers[i] = codec.Marshal(answer)
			refusals[i] = nil
		}
		return answers, refusals
	})
}

// deny has operators say that they hold nothing.
func (w *world) deny(byzantineIDs ...id) {
	falsify(w, byzantineIDs, keyapi.Survey, func(_ id, _ tbls.PublicKey, h *keyapi.Holding) { *h = keyapi.Holding{} })
	falsify(w, byzantineIDs, keyapi.Show, func(_ id, _ keyapi.SharingName, s *keyapi.Shown) { *s = keyapi.Shown{} })
}

// spoilDeals has a dealer sign a bad share for each member with an even id.
func (w *world) spoilDeals(dealer id) {
	falsify(w, []id{dealer}, keyapi.Deal, func(_ id, request dkg.DealRequest, sealed *dkg.SealedDeal) {
		if request.From%2 == 0 {
			bad := dkg.Deal{Dealing: sealed.Dealing, Share: must(tbls.GenerateKey(rand.Reader)).Bytes()}
			*sealed = must(bad.SealTo(request, w.nodes[dealer].identity))
		}
	})
}

// forge has the Byzantine operators answer Store with a sharing of their choice.
func (w *world) forge(byzantineIDs []id, change func(*manifest.Sharing)) {
	falsify(w, byzantineIDs, keyapi.Store, func(byzantine id, _ keyapi.Choice, receipt *keyapi.Receipt) {
		change(&receipt.Sharing)
		receipt.Signature = manifest.Sign(w.nodes[byzantine].identity, receipt.Sharing.Digest())
	})
}

func TestADealerOfBadSharesStripsNobodyElse(t *testing.T) {
	tier.Quick(t)
	inWorld(t, 8, func(w *world) {
		w.create(seven)
		w.nodes[7].kill()
		w.spoilDeals(1)
		o := w.done(w.pool.Replace(w.Context(), 7, 8))
		if got := w.signers(w.validators()[0]); !slices.Equal(got, []id{2, 3, 4, 5, 6, 8}) {
			w.Errorf("%v hold a share", got)
		}
		if o.Blamed[0].Operator.ID != 1 || o.Blamed[0].Evidence == "" {
			w.Errorf("there is no evidence against the dealer:\n%v", o)
		}
	})
}

func TestACapturedCommitteeDestroysNoOtherValidator(t *testing.T) {
	inWorld(t, 8, func(w *world) {
		captured := []id{5, 6, 7, 8}
		made := w.create(four, captured)
		victim := made[0]
		w.forge(captured, func(s *manifest.Sharing) {
			s.PublicKey = victim.PublicKey
			s.ValidatorID = victim.ValidatorID
			s.Former = victim.Members
		})
		w.fails("cannot produce", must(w.pool.Refresh(w.Context(), []tbls.PublicKey{made[1].PublicKey})))
		if _, stops := w.nodes[1].limit(victim); stops ||
			len(w.pool.State().Validator(victim.ValidatorID).Generations) > 1 {
			w.Error("the refresh of another validator has moved this one")
		}
	})
}

func TestACapturedCommitteeRedirectsNoStake(t *testing.T) {
	inWorld(t, 4, func(w *world) {
		secret := must(tbls.GenerateKey(rand.Reader))
		shares := must(tbls.Split(secret, 4, 3, rand.Reader))
		var forged manifest.Sharing
		var first sync.Once
		w.forge(four, func(s *manifest.Sharing) {
			defer first.Do(func() { forged = *s })
			s.PublicKey = secret.PublicKey()
			s.Credentials = must(deposit.NewCredentials(1, duty.Address{0xba, 0xd}))
			for i, share := range shares {
				s.Shares[i] = share.PublicKey()
			}
		})
		falsify(w, four, keyapi.SignDeposit, func(m id, _ keyapi.SwitchRequest, answer *[]byte) {
			root := forged.Deposit().SigningRoot(network.GenesisForkVersion)
			partial := shares[m-1].SignPartial(tbls.Hash(root[:]))
			*answer = partial[:]
		})
		w.plan(four)
		w.fails("cannot produce", must(w.pool.Create(w.Context())))
		if deposits := w.deposits("pool"); len(deposits) > 0 {
			w.Errorf("a deposit pays %v", deposits[0].Credentials.Address())
		}
	})
}

func TestAByzantineMemberPutsNoCertificateInTheStore(t *testing.T) {
	inWorld(t, 4, func(w *world) {
		first := w.create(four, four)[0]
		w.done(w.refresh(), nil)
		ours := w.validators()[0]
		other := w.validators()[1]
		later := *ours
		later.Generation++
		unsigned := *ours
		unsigned.Handovers = nil
		lower := *ours
		lower.LowWatermark = duty.Watermark{}
		for name, shown := range map[string]*manifest.Certificate{
			"a forged one": &later, "an older one": first, "another validator's": other,
			"one with no handover": &unsigned, "one with another watermark": &lower,
		} {
			w.restore(nil)
			falsify(w, []id{1, 2, 3}, keyapi.Show, func(_ id, _ keyapi.SharingName, s *keyapi.Shown) {
				s.Certificate = shown
			})
			w.status()
			if got := w.clusterFileAfterResume().Validators; len(got) != 2 ||
				!reflect.DeepEqual(got[0].Sharing, ours.Sharing) {
				w.Errorf("it took %s", name)
			}
		}

		// The pool asks one member first, by chance. So only when all lie is it sure to be shown the false one.
		w.restore(nil)
		falsify(w, four, keyapi.Show, func(_ id, _ keyapi.SharingName, s *keyapi.Shown) { s.Certificate = &unsigned })
		w.status()
		for _, stored := range w.validators() {
			if err := stored.Verify(); err != nil {
				w.Errorf("it stored a certificate that does not verify: %v", err)
			}
		}
	})
}

func (w *world) clusterFileAfterResume() *clusterfile.File {
	must(w.pool.Resume(w.Context()))
	return w.clusterFile()
}

func TestDiscardKeepsWhatMayStillSign(t *testing.T) {
	inWorld(t, 8, func(w *world) {
		w.create(four)
		w.plan([]id{5, 6, 7, 8})
		w.cutAt(keyapi.SignDeposit.Name, nil, func() { must(w.pool.Create(w.Context())) })
		w.deny(1, 2, 3, 4, 8)
		if count := must(w.pool.Discard(w.Context())); count > 0 {
			w.Errorf("it gave up %d: one is funded, and only a Byzantine operator denies the other", count)
		}
	})
}

// leftToALiar has a thief of the hot key carry out a refresh that gives member 1 no share. Member 4 then says that it
// holds its share, and neither signs nor deals. Nobody has erased an old share.
func (w *world) leftToALiar() {
	w.create(four)
	w.without(1)
	w.cutAt(keyapi.Store.Name, []id{1}, func() { w.done(w.refresh(), nil) })
	w.without()
	w.pass(1)
	falsify(w, []id{4}, keyapi.Exit, func(_ id, _ keyapi.ExitOrder, partial *keyapi.ExitPartial) { *partial = nil })
	falsify(w, []id{4}, keyapi.Open, func(_ id, _ keyapi.Opening, joining *keyapi.Joining) { joining.Deals = false })
}

func TestOneLiarBlocksNoExitWhileTheOldSharesLive(t *testing.T) {
	inWorld(t, 4, func(w *world) {
		w.leftToALiar()
		w.allCanExit(1)
	})
}

func TestOneLiarBlocksNoReplacementWhileTheOldSharesLive(t *testing.T) {
	inWorld(t, 5, func(w *world) {
		w.leftToALiar()
		w.done(w.pool.Replace(w.Context(), 4, 5))
		if got := w.signers(w.validators()[0]); !slices.Equal(got, []id{1, 2, 3, 5}) {
			w.Errorf("%v hold the key", got)
		}
	})
}

func TestAShownCertificateIsVerified(t *testing.T) {
	inWorld(t, 4, func(w *world) {
		secret, _ := w.importedAndSigning()
		history := must(w.stopKey(secret))
		w.restore(nil)
		falsify(w, four, keyapi.Show, func(_ id, _ keyapi.SharingName, s *keyapi.Shown) { s.Certificate.Handovers = nil })
		exported := map[tbls.PublicKey]duty.Watermark{secret.PublicKey(): history}
		w.equal("a stop with no handover counts", must(w.pool.HasExported(w.Context(), exported)), false)
	})
}

// In the tests of this file a thief has the hot key, and nothing else.

// mandated has the pool log a mandate for one new key, and deal nothing. It returns a session that would carry it out.
func (w *world) mandated(members []id) dkg.Session {
	w.plan(members)
	w.cutAt(keyapi.Open.Name, nil, func() { must(w.pool.Create(w.Context())) })
	return w.openSession()
}

// openSession returns a session for the open move of the pool's last validator.
func (w *world) openSession() dkg.Session {
	state := w.pool.State()
	v := state.InOrder()[state.Count()-1]
	return dkg.NewSession(state, v, w.certificateOf(v.PublicKey), state.Expiry(time.Now()))
}

// harvest asks honest members, in an odd order and with keys of its own. It returns how many deals it could read.
func (w *world) harvest(session dkg.Session) (read int) {
	conns := map[id]*keyapi.Conn{}
	var requests []dkg.DealRequest
	for _, m := range session.Parties() {
		conns[m.ID] = w.connect(m.ID, w.pool.Folder().HotKey())
		requests = append(requests, must(put(conns[m.ID], keyapi.Open, keyapi.Opening{Session: session})).Requests...)
	}
	if len(requests) == 0 {
		w.Fatal("no member asks for a deal")
	}
	for i, request := range requests {
		forged := request
		forged.Key = must(hpke.MLKEM768X25519().GenerateKey()).PublicKey().Bytes()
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
	tier.Quick(t)
	inWorld(t, 4, func(w *world) {
		if read := w.harvest(w.mandated(four)); read > 0 {
			w.Errorf("the thief has read %d deals", read)
		}
	})
}

func TestStepsOutOfOrderDiscloseNoLiveKey(t *testing.T) {
	tier.Quick(t)
	inWorld(t, 4, func(w *world) {
		w.create(four)
		w.cutAt(keyapi.Open.Name, nil, func() { w.refresh() })
		if read := w.harvest(w.openSession()); read > 0 {
			w.Errorf("the thief has read %d deals", read)
		}
	})
}

func TestAnHonestDealerIsNotMadeToDealTwice(t *testing.T) {
	inWorld(t, 4, func(w *world) {
		opening := keyapi.Opening{Session: w.mandated(four)}
		conn := w.connect(1, w.pool.Folder().HotKey())
		w.ok(ask(conn, keyapi.Open, opening))
		w.ok(conn.Close())
		synctest.Wait()
		w.refused("opened before", ask(w.connect(1, w.pool.Folder().HotKey()), keyapi.Open, opening))
	})
}
