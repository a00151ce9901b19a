package coordinator_test

import (
	"crypto/hpke"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/splitkey/splitkey/internal/keys/dkg"
	"github.com/splitkey/splitkey/internal/keys/keyapi"
)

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
