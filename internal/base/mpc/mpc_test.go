package mpc

import (
	"bytes"
	"errors"
	"io"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"

	"github.com/splitkey/splitkey/internal/base/txmss"
	"github.com/splitkey/splitkey/internal/base/xmss"
	"github.com/splitkey/splitkey/internal/lab/tier"
)

// tamper may change the nth message from one seat to another.
type tamper func(from, to txmss.Seat, nth int, message []byte)

// pipe is one member's end of a stream. It ends once the other member has returned, and all that it sent is read.
type pipe struct {
	in, out chan []byte
	rest    []byte
	sent    int
	tamper  func(nth int, message []byte)
}

func (p *pipe) Write(message []byte) (int, error) {
	message = bytes.Clone(message)
	p.tamper(p.sent, message)
	p.sent++
	p.out <- message
	return len(message), nil
}

func (p *pipe) Read(b []byte) (int, error) {
	if len(p.rest) == 0 {
		var open bool
		if p.rest, open = <-p.in; !open {
			return 0, io.ErrClosedPipe
		}
	}
	n := copy(b, p.rest)
	p.rest = p.rest[n:]
	return n, nil
}

// together runs four members.
func together[T any](change tamper, member func(Group) (T, error)) (results [4]T, errs [4]error) {
	var wires [4][4]chan []byte
	for i := range 16 {
		wires[i/4][i%4] = make(chan []byte, 1024)
	}
	var members sync.WaitGroup
	for seat := range txmss.Seat(4) {
		g := Group{Seat: seat}
		for _, other := range holders(1 << seat) {
			g.Peers[other] = &pipe{in: wires[other][seat], out: wires[seat][other], tamper: func(nth int, message []byte) {
				if change != nil {
					change(seat, other, nth, message)
				}
			}}
		}
		members.Go(func() {
			results[seat], errs[seat] = member(g)
			for _, wire := range wires[seat] {
				close(wire)
			}
		})
	}
	members.Wait()
	return results, errs
}

func honestly[T any](t testing.TB, change tamper, member func(Group) (T, error)) [4]T {
	t.Helper()
	results, errs := together(change, member)
	if err := errors.Join(errs[:]...); err != nil {
		t.Fatal(err)
	}
	return results
}

type anyProcessor struct{}

func (anyProcessor) Acquire() {}
func (anyProcessor) Release() {}

func newRun(g Group) (*Run, error) {
	masks, _, err := g.AgreeKeys("mask", nil, 2)
	if err != nil {
		return nil, err
	}
	return g.NewRun(xmss.Value{1, 2, 3}, masks)
}

// expected computes a batch in the clear, with package xmss, from the keys of all seats.
func expected(runs [4]*Run, firstLeaf uint32, leaves int) (entries []byte) {
	all := Run{keys: txmss.Keys{}, masks: txmss.Keys{}}
	for _, run := range runs {
		maps.Copy(all.keys, run.keys)
		maps.Copy(all.masks, run.masks)
	}
	drawn := make([]byte, leaves*xmss.Chains*valueWords*8)
	for lacks := range roles {
		p := all.Party(Group{Seat: txmss.Seat(lacks+1) % 4}, 0, nil)
		p.begin(firstLeaf, 0)
		p.pad(lacks, drawn)
	}
	for leaf := firstLeaf; len(drawn) > 0; leaf++ {
		var starts []byte
		for range xmss.Chains {
			starts, drawn = append(starts, drawn[:xmss.ValueSize]...), drawn[valueWords*8:]
		}
		entry := txmss.Entry{Salt: runs[0].salt, Masked: *xmss.NewRow(runs[0].parameter, leaf, (*[1600]byte)(starts))}
		encoded := entry.Append(nil)
		for _, key := range all.masks {
			key.AddMask((*[txmss.RowSize]byte)(encoded[32:]), entry.Salt, leaf)
		}
		entries = append(entries, encoded...)
	}
	return entries
}

func TestBatchesAreThoseOfTheClearHash(t *testing.T) {
	t.Parallel()
	for turn := range 4 {
		runs := honestly(t, nil, newRun)
		made := honestly(t, nil, func(g Group) ([]byte, error) {
			party := runs[g.Seat].Party(g, turn, anyProcessor{})
			one, err1 := party.Make(0, 2)
			two, err2 := party.Make(1<<18-3, 3)
			return append(one, two...), errors.Join(err1, err2)
		})
		want := append(expected(runs, 0, 2), expected(runs, 1<<18-3, 3)...)
		for seat := range made {
			if !bytes.Equal(made[seat], want) {
				t.Errorf("in turn %d, seat %d has other entries", turn, seat)
			}
		}
	}
}

// eachLie runs the members once for each message that they send, with one bit of that message flipped.
// An honest member must name the lie. judge sees the results of the honest members that have not failed.
func eachLie[T any](t *testing.T, member func(Group) (T, error), judge func(map[txmss.Seat]T)) {
	var counts [4][4]int
	honestly(t, func(from, to txmss.Seat, _ int, _ []byte) { counts[from][to]++ }, member)
	lies, bits := 0, rand.New(rand.NewPCG(1, 0))
	for i := range txmss.Seat(16) {
		liar, victim := i/4, i%4
		for wrong := range counts[liar][victim] {
			bit := bits.Int()
			results, errs := together(func(from, to txmss.Seat, nth int, message []byte) {
				if from == liar && to == victim && nth == wrong {
					message[bit/8%len(message)] ^= 1 << (bit % 8)
				}
			}, member)
			caught, unaware := false, map[txmss.Seat]T{}
			for _, honest := range holders(1 << liar) {
				if caught = caught || errors.Is(errs[honest], ErrLie); errs[honest] == nil {
					unaware[honest] = results[honest]
				}
			}
			if judge(unaware); !caught || t.Failed() {
				t.Fatalf("bit %d of message %d from seat %d to seat %d: %v", bit, wrong, liar, victim, errs)
			}
			lies++
		}
	}
	t.Log(lies, "lies, all caught")
}

func TestEachLieInABatchIsCaught(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	runs := honestly(t, nil, newRun)
	want := expected(runs, 7, 1)
	eachLie(t, func(g Group) ([]byte, error) { return runs[g.Seat].Party(g, 1, anyProcessor{}).Make(7, 1) },
		func(unaware map[txmss.Seat][]byte) {
			for seat, entries := range unaware {
				if !bytes.Equal(entries, want) {
					t.Errorf("seat %d has taken wrong entries", seat)
				}
			}
		})
}

func TestEachLieInAnAgreementIsCaught(t *testing.T) {
	t.Parallel()
	eachLie(t, newRun, func(unaware map[txmss.Seat]*Run) {
		seen := txmss.Keys{}
		for _, run := range unaware {
			held := txmss.Keys{0: run.salt}
			maps.Copy(held, run.keys)
			maps.Copy(held, run.masks)
			for lacking, key := range held {
				if other, known := seen[lacking]; known && other != key {
					t.Errorf("honest members differ on key %04b", lacking)
				}
				seen[lacking] = key
			}
		}
	})
}

// A liar could fix every check of which it has the key. So its first wrong message must show in the one whose key it lacks.
func TestALieShowsUnderTheKeyThatTheLiarLacks(t *testing.T) {
	t.Parallel()
	runs := honestly(t, nil, newRun)
	for c, to := range [checks]role{checkY1: second, checkY2: first, checkG: second, checkV: checker} {
		for _, wrong := range []int{0, 22, 23, 40, 71} {
			liar := senderOf[c]
			var judged *Party
			together(func(from, victim txmss.Seat, nth int, message []byte) {
				if role(from) == liar && role(victim) == to && nth == wrong {
					message[3] ^= 4
				}
			}, func(g Group) ([]byte, error) {
				party := runs[g.Seat].Party(g, 0, anyProcessor{})
				if party.role == checker {
					judged = party
				}
				entries, err := party.Make(0, 1)
				if party.taggers[party.role] != nil || party.pads[party.role] != nil {
					t.Error("a role has the key that it must lack")
				}
				return entries, err
			})
			if sum := judged.tags[c*checkSize+wrong*tagSize:][:tagSize]; bytes.Equal(sum, make([]byte, tagSize)) {
				t.Errorf("check %d does not show the lie of round %d", c, wrong)
			}
		}
	}
}

func TestAFailedBatchOpensNothing(t *testing.T) {
	t.Parallel()
	runs := honestly(t, nil, newRun)
	_, errs := together(func(from, to txmss.Seat, nth int, message []byte) {
		if role(from) == first && role(to) == second && nth == 71 {
			message[0] ^= 1
		}
		if len(message) == txmss.RowSize {
			t.Errorf("seat %d has sent a piece", from)
		}
	}, func(g Group) ([]byte, error) { return runs[g.Seat].Party(g, 0, anyProcessor{}).Make(0, 1) })
	if slices.ContainsFunc(errs[:], func(err error) bool { return !errors.Is(err, ErrLie) }) {
		t.Error(errs)
	}
}

// A message with no pad would be the same whatever key its receiver lacks, or follow from the messages before it.
// This test finds the first kind, and a pad that is used twice.
func TestEachMessageDependsOnTheKeyThatItsReceiverLacks(t *testing.T) {
	t.Parallel()
	runs := honestly(t, nil, newRun)
	for spy := range txmss.Seat(4) {
		var mu sync.Mutex
		seen := map[[16]byte]bool{}
		for range 2 {
			fresh := txmss.DrawKey()
			for _, holder := range holders(1 << spy) {
				runs[holder].keys[1<<spy] = fresh
			}
			honestly(t, func(from, to txmss.Seat, nth int, message []byte) {
				mu.Lock()
				defer mu.Unlock()
				if to == spy && len(message) > 1 && len(message) != len(report{}) {
					if seen[[16]byte(message)] {
						t.Errorf("message %d from seat %d to seat %d has come before", nth, from, to)
					}
					seen[[16]byte(message)] = true
				}
			}, func(g Group) ([]byte, error) { return runs[g.Seat].Party(g, 0, anyProcessor{}).Make(0, 1) })
		}
	}
}

func TestTheCheckerSeesNoBareTagOfY(t *testing.T) {
	t.Parallel()
	runs := honestly(t, nil, newRun)
	for _, own := range []role{first, second, supplier} {
		party := runs[own].Party(Group{Seat: txmss.Seat(own)}, 0, nil)
		party.begin(0, 0)
		party.hideTags()
		for _, c := range []check{checkY1, checkY2} {
			isBare := bytes.Equal(party.tags[int(c)*checkSize:][:checkSize], make([]byte, checkSize))
			if isBare != (own == senderOf[c]) {
				t.Errorf("role %d, check %d: bare is %v", own, c, isBare)
			}
		}
	}
}

func TestNoSeatGetsAKeyThatItMustLack(t *testing.T) {
	t.Parallel()
	for lacking := 1; lacking <= 2; lacking++ {
		honestly(t, func(from, to txmss.Seat, nth int, message []byte) {
			if shared := 3 - lacking; nth == 0 && len(message) != shared*len(txmss.Key{}) {
				t.Errorf("seat %d sends seat %d contributions of %d bytes, and they share %d keys", from, to, len(message), shared)
			}
		}, func(g Group) (txmss.Keys, error) {
			keys, names, err := g.AgreeKeys("test", nil, lacking)
			return keys, errors.Join(err, keys.Check(g.Seat, &names))
		})
	}
}

// BenchmarkLeaf is the work of all four members, with no TLS.
func BenchmarkLeaf(b *testing.B) {
	const leaves = 16
	runs := honestly(b, nil, newRun)
	for first := 0; first < b.N; first += leaves {
		honestly(b, nil, func(g Group) ([]byte, error) {
			return runs[g.Seat].Party(g, 0, anyProcessor{}).Make(uint32(first), leaves)
		})
	}
}
