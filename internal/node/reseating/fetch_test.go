package reseating

import (
	"crypto/ed25519"
	"math"
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/splitkey/splitkey/internal/base/txmss"
	"github.com/splitkey/splitkey/internal/base/vault"
	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/keys/izarkey"
	"github.com/splitkey/splitkey/internal/keys/keyapi"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/keys/sharedb"
	"github.com/splitkey/splitkey/internal/lab/dealer"
	"github.com/splitkey/splitkey/internal/lab/memdisk"
	"github.com/splitkey/splitkey/internal/lab/testpool"
	"github.com/splitkey/splitkey/internal/node/keyenv"
	"github.com/splitkey/splitkey/internal/node/logkeeper"
)

// move is a key that operators 1 to 4 have made, and whose log has given operator 4's seat to operator 5.
type move struct {
	*testpool.Pool
	dealt  *testpool.Dealt
	name   keyapi.GenerationName
	agents map[cluster.OperatorID]*Agent
}

func identityOf(id cluster.OperatorID) manifest.Key { return testpool.Record(id).Identity }

func newMove() *move {
	m := &move{Pool: testpool.New(testpool.Definition(7)), agents: map[cluster.OperatorID]*Agent{}}
	first := m.Create(testpool.IDs(1, 4), 1)[0]
	order := dealer.XMSSOrder{
		Network: testpool.Network, Validator: &cluster.Validator{PublicKey: first.PublicKey}, Layout: txmss.Layout{Leaves: 1}, VRFSlots: 1,
		Identities: []ed25519.PrivateKey{testpool.Identity(1), testpool.Identity(2), testpool.Identity(3), testpool.Identity(4)},
	}
	for seat, h := range testpool.Must(dealer.DealXMSS(order)).Holdings {
		id := cluster.OperatorID(seat + 1)
		c := sharedb.NewContents(testpool.Identity(id), testpool.Record(id))
		c.Pending[first.Digest()] = sharedb.PendingShare{Sharing: first.Sharing, Share: first.Secrets[seat], Izar: h}
		m.agents[id] = New(keyenv.Env{ShareDB: testpool.Must(sharedb.Create(memdisk.New(), vault.PasswordOf("p"), vault.Light, c))}, "", nil)
	}
	m.dealt = m.Reshare(first, []cluster.OperatorID{1, 2, 3, 5})
	m.name = keyapi.GenerationName{ValidatorID: first.ValidatorID, Generation: 1}
	return m
}

// take has operator 5 ask the other four, and lets a test change their answers.
func (m *move) take(inForce bool, change func(gifts []*gift)) (*izarkey.Holding, error) {
	w := &want{generation: 1, inForce: inForce}
	for _, member := range m.State.Committee(testpool.IDs(1, 4)) {
		answer := testpool.Must(m.agents[member.ID].Give(m.State, identityOf(5), m.name))
		w.gifts = append(w.gifts, &gift{to: member, answer: &answer})
	}
	change(w.gifts)
	return w.take(m.State, m.State.Validator(m.name.ValidatorID), identityOf(5), nil)
}

func spoil(keys txmss.Keys) {
	for lacking := range keys {
		keys[lacking] = txmss.Key{1}
	}
}

func TestANewcomerTakesNothingFalse(t *testing.T) {
	m := newMove()
	honest := testpool.Must(m.take(false, func([]*gift) {}))
	for name, c := range map[string]struct {
		inForce bool
		change  func([]*gift)
		refusal string
	}{
		"a dead leaver":                   {false, func(g []*gift) { g[3].answer = nil }, ""},
		"a leaver that lies":              {false, func(g []*gift) { spoil(g[3].answer.Masks); g[3].answer.Coins = txmss.Keys{1: {1}} }, ""},
		"a false mask key":                {false, func(g []*gift) { spoil(g[0].answer.Masks) }, ""},
		"that, and a dead leaver":         {true, func(g []*gift) { spoil(g[0].answer.Masks); g[3].answer = nil }, "operator 1 has not sent"},
		"a false seed":                    {false, func(g []*gift) { g[0].answer.VRFSeed[0]++ }, ""},
		"a false certificate":             {false, func(g []*gift) { g[0].answer.Certificate.Table[0]++ }, ""},
		"a certificate's false signature": {false, func(g []*gift) { g[1].answer.Certificate.Signatures = nil }, ""},
		"a false proof of possession":     {false, func(g []*gift) { g[1].answer.Possession = []byte{1} }, ""},
		"a false coin key":                {true, func(g []*gift) { spoil(g[2].answer.Coins) }, "operators [2 3] differ"},
		"a false veil key":                {true, func(g []*gift) { spoil(g[0].answer.Veils) }, "operators [1 3] differ"},
		"a silent member":                 {false, func(g []*gift) { g[1].answer = nil }, "have yet to send"},
		"that, while duties wait":         {true, func(g []*gift) { g[1].answer = nil }, ""},
		"one member's word":               {true, func(g []*gift) { g[0].answer, g[1].answer, g[2].answer = nil, nil, nil }, "too few"},
	} {
		h, err := m.take(c.inForce, c.change)
		if err != nil && h.Secrets(1) != nil {
			t.Errorf("%s: it has secrets to sign with, beside the error %v", name, err)
		}
		if err == nil && c.inForce { // one member's word
			h.Seatings[0].Unconfirmed = !h.Seatings[0].Unconfirmed
		}
		if c.refusal == "" && !reflect.DeepEqual(h, honest) || c.refusal != "" && (err == nil || !strings.Contains(err.Error(), c.refusal)) {
			t.Errorf("%s: the error is %v, want %q", name, err, c.refusal)
		}
	}
}

func TestANewcomerDoesWithoutARetiredMember(t *testing.T) {
	m := newMove()
	honest := testpool.Must(m.take(false, func([]*gift) {}))
	m.State.Retired = map[cluster.OperatorID]bool{2: true}
	for name, change := range map[string]func([]*gift){
		"is sound":  func([]*gift) {},
		"is silent": func(g []*gift) { g[1].answer = nil },
		"lies":      func(g []*gift) { spoil(g[1].answer.Coins) },
	} {
		h, err := m.take(false, change)
		if err != nil || !reflect.DeepEqual(h.Secrets(1), honest.Secrets(1)) || h.IsConfirmed(1) != (name == "is sound") {
			t.Errorf("beside a retired member that %s, the error is %v, or the secrets are wrong", name, err)
		}
	}
}

func TestSecretsGoOnlyToTheSeatThatTheLogNames(t *testing.T) {
	m := newMove()
	if _, err := m.agents[1].Give(m.State, identityOf(6), m.name); err == nil {
		t.Error("an operator with no seat got secrets")
	}
	if _, err := m.agents[1].Give(m.State, identityOf(4), m.name); err == nil {
		t.Error("the leaver got the new generation's secrets")
	}
	given := testpool.Must(m.agents[1].Give(m.State, identityOf(5), m.name))
	if len(given.Masks) != 1 || len(given.Coins) != 2 || len(given.Veils) != 2 {
		t.Errorf("the newcomer got %d, %d and %d keys", len(given.Masks), len(given.Coins), len(given.Veils))
	}
	for lacking, old := range m.agents[1].find(m.agents[1].ShareDB.Contents(), m.State, m.name.ValidatorID).holding.Secrets(0).Coins {
		if given.Coins[lacking] == old {
			t.Error("the new generation has a coin key of the leaver's generation")
		}
	}
	for _, members := range [][]cluster.OperatorID{{2, 3, 4, 5}, {3, 5, 6, 7}} {
		m.dealt = m.Reshare(m.dealt, members)
		m.name.Generation++
		if _, err := m.agents[3].Give(m.State, identityOf(members[2]), m.name); err == nil {
			t.Errorf("operator %d got secrets for the committee %v", members[2], members)
		}
	}
}

// seat gives a newcomer a vault, with what it has taken so far.
func (m *move) seat(id cluster.OperatorID, h *izarkey.Holding) {
	c := sharedb.NewContents(testpool.Identity(id), testpool.Record(id))
	share := m.dealt.Secrets[m.dealt.Members.PlaceOf(identityOf(id))]
	c.Pending[m.dealt.Digest()] = sharedb.PendingShare{Sharing: m.dealt.Sharing, Share: share, Izar: h}
	m.agents[id] = New(keyenv.Env{ShareDB: testpool.Must(sharedb.Create(memdisk.New(), vault.PasswordOf("p"), vault.Light, c))}, "", nil)
}

// review has a member derive what it can, and ask the operators that run for the rest. It returns its secrets.
func (m *move) review(id cluster.OperatorID) *txmss.Secrets {
	a := m.agents[id]
	find := func() *key { return a.find(a.ShareDB.Contents(), m.State, m.name.ValidatorID) }
	a.advance(m.State, []*key{find()})
	k := find()
	for _, w := range a.wants(m.State, k) {
		for _, g := range w.gifts {
			if giver := m.agents[g.to.ID]; giver == nil {
				continue
			} else if answer, err := giver.Give(m.State, a.self, g.question); err != nil {
				g.refusal = err.Error()
			} else {
				g.answer = &answer
			}
		}
		if h, _ := w.take(m.State, k.logged, a.self, k.holding); h != nil {
			a.save(map[*key]*izarkey.Holding{k: h})
		}
	}
	return find().holding.Secrets(m.dealt.Generation)
}

// expectWholeWithout replaces a liar, while operator 4 is gone. All members must then have the same keys.
func (m *move) expectWholeWithout(t *testing.T, liar cluster.OperatorID) {
	delete(m.agents, 4)
	delete(m.agents, liar)
	members := slices.DeleteFunc([]cluster.OperatorID{1, 2, 3, 5, 6}, func(id cluster.OperatorID) bool { return id == liar })
	m.dealt = m.Reshare(m.dealt, members)
	m.seat(5, m.agents[5].find(m.agents[5].ShareDB.Contents(), m.State, m.name.ValidatorID).holding)
	m.seat(6, nil)
	for _, id := range slices.Repeat(members, 2) {
		m.review(id)
	}
	for _, id := range members {
		for _, other := range members {
			ours, theirs := m.review(id), m.review(other)
			if ours == nil || theirs == nil || !reflect.DeepEqual(ours.For(theirs.Seat), theirs.For(ours.Seat).For(theirs.Seat)) {
				t.Fatalf("operators %d and %d lack their secrets, or differ on them", id, other)
			}
		}
		a := m.agents[id]
		if len(a.wants(m.State, a.find(a.ShareDB.Contents(), m.State, m.name.ValidatorID))) > 0 {
			t.Errorf("operator %d goes on asking", id)
		}
	}
}

func TestAKeyThatWasTakenOnALiarsWordIsMendedLater(t *testing.T) {
	m := newMove()
	m.seat(5, testpool.Must(m.take(true, func(g []*gift) {
		g[0].answer.Coins[1<<1], g[2].answer = txmss.Key{1}, nil // operator 3 is restarting
	})))
	m.expectWholeWithout(t, 1)
}

func TestANewcomerKeepsItsMaskKeysThoughALiarSpoilsTheRest(t *testing.T) {
	m := newMove()
	h, _ := m.take(false, func(g []*gift) {
		spoil(g[0].answer.Masks)
		spoil(g[0].answer.Coins)
	})
	m.seat(5, h)
	m.expectWholeWithout(t, 1)
}

func TestNoKeyFillsANewcomersDiskOrTakesItsProcessorForDays(t *testing.T) {
	m := newMove()
	a, h := m.agents[1], testpool.Must(m.take(false, func([]*gift) {}))
	slow := h.Certificate
	slow.VRFSlots = 1 << 32
	for seat := range slow.Signatures {
		slow.Signatures[seat] = slow.Sign(testpool.Identity(cluster.OperatorID(seat + 1)))
	}
	if slow.Verify() == nil {
		t.Error("a certificate may name a VRF tree of any size")
	}
	a.tables, h.Certificate.Charter.Layout.Leaves = izarkey.TablesIn(t.TempDir()), math.MaxUint32
	if a.tables.CheckRoom(math.MaxUint32*txmss.EntrySize) == nil {
		t.Skip("this disk has room for 27 TB")
	}
	a.Logs = logkeeper.New(logkeeper.Config{Folder: t.TempDir()})
	if err := a.fetchTable(t.Context(), sharedb.ValidatorID{}, h); err == nil || !strings.Contains(err.Error(), "GB free") {
		t.Errorf("a table of 27 TB gave the error %v", err)
	}
}
