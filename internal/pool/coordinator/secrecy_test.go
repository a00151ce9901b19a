package coordinator_test

import (
	"bytes"
	"crypto/hpke"
	"encoding/base64"
	"encoding/hex"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"sync"
	"testing"

	"github.com/splitkey/splitkey/internal/base/codec"
	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/keys/dkg"
	"github.com/splitkey/splitkey/internal/keys/keyapi"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/pool/report"
)

const thePool id = 0

// polynomial is one that a member dealt, or with no dealer, a generation of the validator's own.
type polynomial struct {
	dealer id
	keys   []tbls.PublicKey // of its values at 0, 1, ...
}

// gathering is all that each party received or stored, and every secret that there was to find in it.
type gathering struct {
	sync.Mutex
	heard       map[id][]byte
	polynomials map[tbls.PublicKey]polynomial // by the value at 1
	secrets     map[tbls.PublicKey]*tbls.SecretKey
	boxes       []dkg.SealedDeal
	members     map[manifest.Digest]manifest.Committee // by session
}

func (g *gathering) listen(w *world) {
	w.overhear(func(to id, frame []byte) {
		g.Lock()
		defer g.Unlock()
		g.heard[to] = append(g.heard[to], frame...)
	})
	w.hook(func(_ id, _ bool, b []byte) error {
		g.Lock()
		defer g.Unlock()
		g.heard[thePool] = append(g.heard[thePool], b...) // both ways, and the pool is in every gang
		request, err := keyapi.RequestFormat.Decode(b[4:])
		if err != nil {
			return nil // an answer
		}
		for _, question := range request.Questions {
			switch request.Step {
			case keyapi.Open.Name:
				opening := must(codec.Unmarshal[keyapi.Opening](question))
				g.members[opening.Digest()] = opening.Members
			case keyapi.Receive.Name:
				box := must(codec.Unmarshal[dkg.SealedDeal](question))
				g.boxes = append(g.boxes, box)
				g.polynomials[box.Dealing.Keys[1]] = polynomial{box.Request.Dealer, box.Dealing.Keys}
			}
		}
		return nil
	})
}

// learnDeals asks each dealer for every deal a second time, in the member's name and with a key of ours.
// So we know the dealt values, and can search for them.
func (g *gathering) learnDeals(w *world) {
	w.intercept(w.everyone(), func(_ id, step string, qs []codec.Raw, honest answerer) ([]codec.Raw, []error) {
		if step != keyapi.Deal.Name {
			return honest(qs)
		}
		for _, question := range qs {
			key := must(hpke.MLKEM768X25519().GenerateKey())
			request := must(codec.Unmarshal[dkg.DealRequest](question))
			request.Key = key.PublicKey().Bytes()
			request.Signature = manifest.Signature{}
			statement := manifest.Hash(dkg.DealRequestFormat, request)
			request.Signature = manifest.Sign(w.nodes[request.From].identity, statement)
			answers, _ := honest([]codec.Raw{codec.Marshal(request)})
			box := must(codec.Unmarshal[dkg.SealedDeal](answers[0])).Box
			opened := must(hpke.Open(key, hpke.HKDFSHA256(), hpke.AES256GCM(), statement[:], box))
			value := must(tbls.SecretKeyFromBytes(opened))
			g.Lock()
			g.secrets[value.PublicKey()] = value
			g.Unlock()
		}
		return honest(qs)
	})
}

// look adds what is stored now. Nobody is taken to erase anything.
func (g *gathering) look(w *world) {
	g.Lock()
	defer g.Unlock()
	c := w.validators()[0]
	g.polynomials[c.Shares[0]] = polynomial{0, append([]tbls.PublicKey{c.PublicKey}, c.Shares...)}
	for party, n := range w.nodes {
		for _, share := range n.shares(c.PublicKey) {
			g.heard[party], g.secrets[share.PublicKey()] = append(g.heard[party], share.Bytes()...), share
		}
	}
	w.ok(filepath.WalkDir(w.path("pool"), func(path string, d fs.DirEntry, err error) error {
		if err == nil && !d.IsDir() {
			g.heard[thePool] = append(g.heard[thePool], must(os.ReadFile(path))...)
		}
		return err
	}))
}

// solve adds each polynomial's value at 0, which nobody should have.
// It takes a threshold of values, and no fewer may do.
func (g *gathering) solve(t *testing.T) {
	for _, p := range g.polynomials {
		var xs []int
		var values []*tbls.SecretKey
		for x := 1; x < len(p.keys); x++ {
			if value := g.secrets[p.keys[x]]; value != nil {
				xs, values = append(xs, x), append(values, value)
			}
		}
		threshold := (len(p.keys)-1)*2/3 + 1
		secret, guess := must(tbls.CombineSecrets(xs, values)), must(tbls.CombineSecrets(xs[:threshold-1],
			values[:threshold-1]))
		if g.secrets[p.keys[0]] = secret; secret.PublicKey() != p.keys[0] || guess.PublicKey() == p.keys[0] {
			t.Errorf("a polynomial of operator %d does not have the threshold %d", p.dealer, threshold)
		}
	}
}

var (
	hexText    = regexp.MustCompile(`[0-9a-fA-F]{64,}`)
	base64Text = regexp.MustCompile(`[A-Za-z0-9+/]{43,}`)
)

// known returns the values that a party has, by their keys:
// raw or encoded, alone or inside something else, or in a box whose key it has.
func (g *gathering) known(party id) map[tbls.PublicKey]bool {
	data, known, opens := g.heard[party], map[tbls.PublicKey]bool{}, map[string]bool{}
	pieces := map[string]bool{}
	for _, text := range hexText.FindAll(data, -1) {
		piece, _ := hex.AppendDecode(nil, text)
		pieces[string(piece)] = true
	}
	for _, text := range base64Text.FindAll(data, -1) {
		piece, _ := base64.RawStdEncoding.AppendDecode(nil, text)
		pieces[string(piece)] = true
	}
	for i := range len(data) - 33 {
		if data[i] == 0x58 && data[i+1] == 32 { // how CBOR starts a string of 32 bytes
			pieces[string(data[i+2:i+34])] = true
		}
	}
	for piece := range pieces {
		data = append(data, piece...)
		if value, err := tbls.SecretKeyFromBytes([]byte(piece)); err == nil {
			known[value.PublicKey()] = true // a dealer's own value is in no box, so we know it only by its key
		}
		if key, err := hpke.MLKEM768X25519().NewPrivateKey([]byte(piece)); err == nil {
			opens[string(key.PublicKey().Bytes())] = true
		}
	}
	for key, secret := range g.secrets {
		reversed := secret.Bytes()
		slices.Reverse(reversed)
		known[key] = bytes.Contains(data, secret.Bytes()) || bytes.Contains(data, reversed)
	}
	for _, box := range g.boxes {
		if box.Request.From == party || opens[string(box.Request.Key)] {
			known[box.Dealing.Keys[g.members[box.Request.Session].Place(box.Request.From)+1]] = true
		}
	}
	return known
}

// most returns the most values of one polynomial that a gang knows, of the validator's or else of those that others
// dealt.
func (g *gathering) most(knows map[id]map[tbls.PublicKey]bool, ofTheValidator bool, gang ...id) (most int) {
	for _, p := range g.polynomials {
		known := 0
		for x, value := range p.keys {
			if slices.ContainsFunc(slices.Concat(gang, []id{thePool}), func(party id) bool { return knows[party][value] }) {
				if known++; x == 0 {
					known = len(p.keys)
				}
			}
		}
		if (p.dealer == 0) == ofTheValidator && !slices.Contains(gang, p.dealer) {
			most = max(most, known)
		}
	}
	return most
}

// The key is safe as long as too few values are known of every polynomial: those
// of the validator's generations, and those that the members outside the gang dealt.
func TestThePoolAndAnyFOperatorsKnowTooLittle(t *testing.T) {
	t.Parallel()
	for _, members := range [][]id{four, seven} {
		t.Run(fmt.Sprint("of ", len(members)), func(t *testing.T) {
			inWorld(t, 8, func(w *world) { checkSecrecy(w, members) })
		})
	}
}

func checkSecrecy(w *world, members []id) {
	t := w.T
	f := len(members) / 3
	g := &gathering{heard: map[id][]byte{}, polynomials: map[tbls.PublicKey]polynomial{},
		secrets: map[tbls.PublicKey]*tbls.SecretKey{}, members: map[manifest.Digest]manifest.Committee{}}
	g.listen(w)
	g.learnDeals(w)
	w.create(members)
	for _, change := range []func() (*report.Outcome, error){
		func() (*report.Outcome, error) { return w.pool.Replace(t.Context(), id(len(members)), 8) },
		func() (*report.Outcome, error) { return w.pool.Refresh(t.Context(), nil) },
		func() (*report.Outcome, error) { return w.pool.Resize(t.Context(), nil, 11-len(members)) },
		func() (*report.Outcome, error) { _, o, err := w.pool.SignExits(t.Context(), nil); return o, err },
	} {
		g.look(w)
		w.pass(1)
		w.done(change())
	}
	must(w.pool.Summary(t.Context()))
	g.look(w)
	w.hook(nil)
	w.overhear(nil)
	g.Lock()
	defer g.Unlock()
	if len(g.boxes) == 0 {
		t.Fatal("no deal went through the pool")
	}
	g.solve(t)
	knows := map[id]map[tbls.PublicKey]bool{}
	for party := range id(len(w.nodes) + 1) {
		knows[party] = g.known(party)
	}
	for _, ofTheValidator := range []bool{true, false} {
		if got := g.most(knows, ofTheValidator); got != 0 {
			t.Errorf("the pool alone knows %d values", got)
		}
		for a := range w.nodes {
			for b := range w.nodes {
				if gang := slices.Compact([]id{a, b}); g.most(knows, ofTheValidator, gang...) > len(gang) {
					t.Errorf("the pool and operators %v know %d values", gang, g.most(knows, ofTheValidator, gang...))
				}
			}
		}
		if got := g.most(knows, ofTheValidator, members[1:2*f+2]...); got != 2*f+1 {
			t.Errorf("the search is blind: it finds %d values with %d operators", got, 2*f+1)
		}
	}
}
