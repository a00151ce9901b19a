package pool_test

import (
	"bytes"
	"encoding/base64"
	"encoding/hex"
	"encoding/json"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"sync"
	"testing"

	"github.com/splitkey/splitkey/internal/bls"
	"github.com/splitkey/splitkey/internal/ceremony"
)

var (
	hexSecret    = regexp.MustCompile(`"(?:0x)?([0-9a-f]{64})"`)
	base64Secret = regexp.MustCompile(`"([A-Za-z0-9+/]{43}=)"`)
)

// secretsIn returns the public key of all that could be a secret in some JSON.
func secretsIn(data []byte, into map[bls.PublicKey]bool) {
	for pattern, decode := range map[*regexp.Regexp]func(string) ([]byte, error){hexSecret: hex.DecodeString, base64Secret: base64.StdEncoding.DecodeString} {
		seen := map[string]bool{}
		for _, match := range pattern.FindAllSubmatch(data, -1) {
			if text := string(match[1]); !seen[text] {
				seen[text] = true
				if secret, err := bls.SecretKeyFromBytes(must(decode(text))); err == nil {
					into[secret.PublicKey()] = true
				}
			}
		}
	}
}

// The key is safe as long as too few points are known of every polynomial: those
// of the validator's generations, and those that the members outside the gang dealt.
func TestThePoolAndAnyFOperatorsKnowTooLittle(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 8, 10)
	var mu sync.Mutex
	heard := map[id][]byte{} // 0 is the pool
	type polynomial struct {
		dealer id // 0 for the validator's own
		keys   []bls.PublicKey
	}
	var polynomials []polynomial
	w.hooks(func(from, to id, frame []byte) []byte {
		mu.Lock()
		defer mu.Unlock()
		heard[to] = append(heard[to], frame...)
		var m struct{ Deals []ceremony.Deal }
		w.ok(json.Unmarshal(frame[1:], &m))
		for _, deal := range m.Deals {
			polynomials = append(polynomials, polynomial{from, deal.Keys})
		}
		if from == 1 { // so that all of one dealer's deals go through the pool as well
			return bytes.ReplaceAll(frame, []byte(`"Share":"`), []byte(`"Share":"AAAA`))
		}
		return frame
	}, func(_ id, _ bool, b []byte) error {
		mu.Lock()
		defer mu.Unlock()
		heard[0] = append(heard[0], b...)
		return nil
	})
	note := func() {
		mu.Lock()
		defer mu.Unlock()
		c := w.pool.Validators()[0]
		polynomials = append(polynomials, polynomial{0, append([]bls.PublicKey{c.PublicKey}, c.Shares...)})
		w.epoch.Add(1)
	}
	key := w.create(seven)[0].PublicKey
	note()
	w.done(w.pool.Replace(t.Context(), 7, 8))
	note()
	w.done(w.pool.Refresh(t.Context(), nil))
	note()
	_, o, err := w.pool.SignExits(t.Context(), nil)
	w.done(o, err)

	w.hooks(nil, nil)
	mu.Lock()
	defer mu.Unlock()
	if !bytes.Contains(heard[0], []byte(`"Box"`)) {
		t.Fatal("no deal went through the pool")
	}
	w.ok(filepath.WalkDir(filepath.Join(w.dir, "pool"), func(path string, d fs.DirEntry, err error) error {
		if err == nil && !d.IsDir() {
			heard[0] = append(heard[0], must(os.ReadFile(path))...)
		}
		return err
	}))
	knows := map[id]map[bls.PublicKey]bool{}
	for party := range id(len(w.nodes) + 1) {
		knows[party] = map[bls.PublicKey]bool{}
		if secretsIn(heard[party], knows[party]); party != 0 {
			for _, share := range w.nodes[party].shares(key) { // nothing was erased
				knows[party][share.PublicKey()] = true
			}
		}
	}
	// most returns the most points of one polynomial that the pool and a gang know.
	most := func(ofTheValidator bool, gang ...id) (most int) {
		for _, p := range polynomials {
			known := 0
			for x, point := range p.keys {
				if slices.ContainsFunc(append(gang, 0), func(party id) bool { return knows[party][point] }) {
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
	for _, ofTheValidator := range []bool{true, false} {
		if got := most(ofTheValidator); got != 0 {
			t.Errorf("the pool alone knows %d points", got)
		}
		for a := range w.nodes {
			for b := range a - 1 {
				if got := most(ofTheValidator, a, b+1); got != 2 && (got > 2 || a <= 6) {
					t.Errorf("the pool and operators %d and %d know %d points", a, b+1, got)
				}
			}
		}
		if got := most(ofTheValidator, 2, 3, 4, 5, 6); got != 5 {
			t.Errorf("the search is blind: it finds %d points with five operators", got)
		}
	}
}
