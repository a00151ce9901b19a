package tbls

import (
	"crypto/rand"
	"fmt"
	mathrand "math/rand/v2"
	"slices"
	"testing"

	blst "github.com/supranational/blst/bindings/go"
)

// eachArithmetic runs a test without lanes, and with them if the processor has them.
func eachArithmetic[T interface{ Run(string, func(T)) bool }](t T, test func(T)) {
	had := hasLanes
	defer func() { hasLanes = had }()
	for _, hasLanes = range slices.Compact([]bool{false, had}) {
		t.Run(fmt.Sprint("lanes=", hasLanes), test)
	}
}

func randomKeys(count int) (keys []*SecretKey) {
	for range count {
		keys = append(keys, &SecretKey{blst.KeyGen([]byte(rand.Text() + rand.Text()))})
	}
	return keys
}

func TestLanesChangeNoSignature(t *testing.T) {
	var keys []*SecretKey
	var want []Point
	message := []byte(rand.Text())
	plain := Hash(message)
	for _, scalar := range keysAtTheEdges() {
		key := &SecretKey{scalar}
		keys, want = append(keys, key), append(want, key.SignPartial(plain))
	}
	eachArithmetic(t, func(t *testing.T) {
		d := Hash(message)
		d.Tabulate()
		for from, count := 0, 0; from < len(keys); from, count = from+count, (count+1)%(2*SignedAtOnce+3) {
			to := min(from+count, len(keys))
			if !slices.Equal(d.SignPartials(keys[from:to]), want[from:to]) {
				t.Fatalf("the keys from %d to %d sign %q differently", from, to, message)
			}
		}
		if (d.laneComb != nil) != hasLanes {
			t.Error("the other arithmetic has signed")
		}
		if !slices.Equal(d.SignPartials(keys), want) || (d.wideComb == nil) != hasLanes {
			t.Errorf("all keys at once sign %q differently, or not with the wide comb", message)
		}
	})
}

func FuzzLanesAgreeWithBlst(f *testing.F) {
	f.Add([]byte("a message"), scalarOf(1).Serialize(), make([]byte, 96))
	f.Fuzz(func(t *testing.T, message, secret, forged []byte) {
		key, err := SecretKeyFromBytes(secret)
		if err != nil {
			return
		}
		d := Hash(message)
		want := key.SignPartial(d)
		if d.Tabulate(); d.SignPartials([]*SecretKey{key, key})[1] != want {
			t.Fatal("the lanes changed the signature")
		}
		forgery, _ := ParseSignature(forged)
		got := Check(d, []Candidate{
			candidateOf(key.PublicKey(), want.affine()), candidateOf(key.PublicKey(), new(blst.P2Affine).Uncompress(forgery[:])),
		})
		if !got[0] || got[1] != Verify(key.PublicKey(), d, forgery) {
			t.Fatalf("the verdicts are %v", got)
		}
	})
}

func trueCandidates(d *Digest, count int) (candidates []Candidate) {
	for _, key := range randomKeys(count) {
		candidates = append(candidates, candidateOf(key.PublicKey(), key.times(d).ToAffine()))
	}
	return candidates
}

func TestCheckFindsExactlyTheFalseCandidates(t *testing.T) {
	d := Hash([]byte(rand.Text()))
	shift := func(by *blst.P2) func(*Candidate) {
		return func(c *Candidate) { c.signature = *by.Add(&c.signature).ToAffine() }
	}
	small := pointOfOrder(t, 13)
	spoilers := []func(*Candidate){
		shift(blst.P2Generator()), shift(small), shift(pointOfOrder(t, 23)),
		func(c *Candidate) { c.signature = *small.ToAffine() }, // on whose way Miller's loop meets infinity
		func(c *Candidate) { c.signature = *new(blst.P2).Sub(&c.signature).ToAffine() },
		func(c *Candidate) { c.signature = *new(expand(outsideSubgroup())).affine() },
		func(c *Candidate) { c.signature = Hash(nil).point },
		func(c *Candidate) { c.signature = blst.P2Affine{} },
		func(c *Candidate) { c.key = *minusGenerator },
		func(c *Candidate) { c.key = blst.P1Affine{} },
		func(c *Candidate) { *c = Candidate{} },
	}
	all := append([]Candidate{{*generator, d.point}}, trueCandidates(d, 69)...)
	eachArithmetic(t, func(t *testing.T) {
		random := mathrand.New(mathrand.NewPCG(1, 2))
		for _, count := range []int{1, 2, 3, 4, 5, 8, 9, 17, 70} {
			if slices.Contains(Check(d, all[:count]), false) {
				t.Fatalf("one of %d true candidates has failed", count)
			}
			for kind, spoil := range spoilers {
				candidates, want := slices.Clone(all[:count]), slices.Repeat([]bool{true}, count)
				for _, i := range random.Perm(count)[:1+random.IntN(min(count, 3))] {
					spoil(&candidates[i])
					want[i] = false
				}
				if got := Check(d, candidates); !slices.Equal(got, want) {
					t.Fatalf("spoiler %d: got %v, want %v", kind, got, want)
				}
			}
		}
	})
}

func TestABatchOfForgeriesCostsLittleMoreThanACheckOfEach(t *testing.T) {
	candidates, checks := trueCandidates(Hash(nil), 64), 0
	refuse := checker(func(_ []bool, _ *Digest, some []Candidate) { checks += len(some) })
	if refuse.sift(nil, candidates, 1); checks != 64+8+1 {
		t.Errorf("64 forgeries took %d checks", checks)
	}
}

func TestRootsInOnePlaceKeepTheirOwnHashes(t *testing.T) {
	for _, root := range [][32]byte{{}, {}, {0, 1}, {}} {
		if HashRoot(root).point != Hash(root[:]).point {
			t.Errorf("%x has another root's hash", root)
		}
	}
}

func BenchmarkDuty(b *testing.B) {
	d, keys := Hash(nil), randomKeys(64)
	d.Tabulate()
	candidates, forged := trueCandidates(d, 64), trueCandidates(Hash([]byte("other")), 64)
	shares, _ := Split(keys[0], 4, 3, rand.Reader)
	public := PublicShares{Key: keys[0].PublicKey(), Threshold: 3}
	var p []Partial
	for i, share := range shares {
		p, public.Shares = append(p, Partial{i + 1, share.SignPartial(d)}), append(public.Shares, share.PublicKey())
	}
	eachArithmetic(b, func(b *testing.B) {
		run := func(name string, work func()) {
			b.Run(name, func(b *testing.B) {
				for b.Loop() {
					work()
				}
			})
		}
		run("hash", func() { Hash(nil) })
		run("table and 8 partials", func() { fresh := Digest{point: d.point}; fresh.Tabulate(); fresh.SignPartials(keys[:8]) })
		run("64 partials", func() { d.SignPartials(keys) })
		run("check 1", func() { Check(d, candidates[:1]) })
		run("check 4", func() { Check(d, candidates[:4]) })
		run("check 5", func() { Check(d, candidates[:5]) })
		run("check 64", func() { Check(d, candidates) })
		run("check 64 forged", func() { Check(d, forged) })
		for _, count := range []int{1, 64} {
			sets := slices.Repeat([]Reconciliation{{Partials: p, Threshold: 3}}, count)
			run(fmt.Sprint("reconcile ", count), func() { Reconcile(sets) })
		}
		run("combine 1 2 3", func() { public.Propose(d, p[:3], nil) })
		run("combine 1 2 4", func() { public.Propose(d, []Partial{p[0], p[1], p[3]}, nil) })
		run("find a liar", func() { public.Recover(d, nil, []Partial{{1, p[1].Point}, p[1], p[2], p[3]}) })
	})
}
