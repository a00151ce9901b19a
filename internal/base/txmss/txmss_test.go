package txmss

import (
	"bytes"
	"errors"
	"math"
	"testing"

	"github.com/splitkey/splitkey/internal/base/xmss"
	"github.com/splitkey/splitkey/internal/lab/allocation"
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// round is a dealt key whose four members have all done their part for one message.
type round struct {
	*Dealt
	entry           *Entry
	request         Request
	signing         *Signing
	coins, partials Shares
}

func newRound() *round {
	r := new(round)
	r.Dealt = must(Deal(Terms{Layout: Layout{Leaves: 4}}, DrawKey, func(last *Entry) error { r.entry = last; return nil }))
	return r.with(xmss.Message{1})
}

func (r round) with(m xmss.Message) *round {
	r.request = Request{r.Tree.PublicKey(), 3, m}
	for seat := range r.Secrets {
		r.coins[seat] = r.Secrets[seat].CoinShare(r.request)
	}
	r.signing = must(r.request.Toss(&r.coins))
	for seat := range r.Secrets {
		r.partials[seat] = r.Secrets[seat].Partial(r.signing, r.entry)
	}
	return &r
}

func TestAnyThreeSignAndNoTwoDo(t *testing.T) {
	r := newRound()
	lies := []func([]byte) []byte{
		func([]byte) []byte { return nil },
		func(b []byte) []byte { return append([]byte{b[0] + 1}, b[1:]...) },
	}
	for liar := range Members {
		for _, lie := range lies {
			coins, partials := r.coins, r.partials
			coins[liar], partials[liar] = lie(coins[liar]), lie(partials[liar])
			if must(r.request.Toss(&coins)).Use() != r.signing.Use() {
				t.Errorf("seat %d steered the coin", liar)
			}
			if !r.request.Key.Verify(r.request.Message, must(r.signing.Combine(r.Tree, r.entry, &partials))) {
				t.Errorf("seat %d spoilt the signature", liar)
			}
			coins[(liar+1)%Members], partials[(liar+1)%Members] = nil, nil
			_, noCoin := r.request.Toss(&coins)
			if _, err := r.signing.Combine(r.Tree, r.entry, &partials); !errors.Is(err, ErrTooFew) || !errors.Is(noCoin, ErrTooFew) {
				t.Errorf("two good shares give %v and %v", noCoin, err)
			}
		}
	}
}

// unknownPart is what is left of a seat's partial once a liar has taken off the terms of all keys that it holds too.
func (r round) unknownPart(seat, liar Seat) []byte {
	s := r.Secrets[seat]
	known := Secrets{Seat: seat, Masks: s.Masks.heldBy(liar), Veils: s.Veils.heldBy(liar)}
	rest := known.Partial(r.signing, r.entry)
	addScaled(rest, s.Partial(r.signing, r.entry), 1)
	return rest
}

// Two codewords share a quarter of their positions. With no veil, partials of different uses would combine there.
func TestPartialsOfTwoUsesHaveNothingInCommon(t *testing.T) {
	r := newRound()
	regrounded := *r
	zero := make([]byte, xmss.ValueSize)
	regrounded.signing = must(r.request.Toss(&Shares{zero, zero, zero}))
	for _, other := range []*round{r.with(xmss.Message{2}), &regrounded} {
		for seat := range Seat(Members) {
			for liar := range Seat(Members) {
				first, second := r.unknownPart(seat, liar), other.unknownPart(seat, liar)
				for ; seat != liar && len(first) > 0; first = first[xmss.ValueSize:] {
					if bytes.Contains(second, first[:xmss.ValueSize]) {
						t.Fatalf("seat %d sees the same share in two partials of seat %d", liar, seat)
					}
				}
			}
		}
	}
}

func TestTheTableOpensOnlyToThreeSeatsKeys(t *testing.T) {
	r := newRound()
	signature := must(r.signing.Combine(r.Tree, r.entry, &r.partials))
	for gang := range Seats(1 << Members) {
		keys, size, entry := map[Key]bool{}, 0, *r.entry
		for seat := range Seat(Members) {
			if gang.has(seat) {
				size++
				for _, key := range r.Secrets[seat].Masks {
					keys[key] = true
				}
			}
		}
		for key := range keys {
			entry.mask(key.maskTerm(entry.Salt, r.request.Leaf))
		}
		for chain, position := range r.signing.codeword {
			if opens := entry.Masked[chain][position] == signature.Opened[chain]; opens != (size >= Threshold || position == xmss.Top) {
				t.Fatalf("position %d opens to the seats %04b: %v", position, gang, opens)
			}
		}
	}
}

func TestTheKeyIsBoundToItsCharter(t *testing.T) {
	r := newRound()
	other := r.Charter
	other.Layout.Anchor++
	if want := r.request.Key.Parameter(); r.Charter.Parameter(r.Toss) != want || other.Parameter(r.Toss) == want {
		t.Error("the parameter is not that of just its charter")
	}
}

func TestEachLeafHasOneDuty(t *testing.T) {
	type duty struct {
		lane  Lane // or lanes, for an attestation
		epoch uint64
	}
	layout, duties := Layout{Anchor: 13, Leaves: 64}, map[uint32]duty{PossessionLeaf: {}}
	note := func(leaf uint32, d duty) {
		if earlier, taken := duties[leaf]; taken && earlier != d || leaf >= layout.Leaves {
			t.Errorf("leaf %d serves %v and %v", leaf, earlier, d)
		}
		duties[leaf] = d
	}
	for _, from := range []uint64{0, math.MaxUint64 / 12 * PeriodEpochs} {
		for epoch := from; epoch < from+100; epoch++ {
			if leaf, err := layout.AttestationLeaf(epoch); err == nil {
				note(leaf, duty{lanes, epoch})
			}
			for lane := range lanes + 1 {
				if leaf, born, err := layout.LaneLeaf(lane, epoch); err == nil {
					note(leaf, duty{lane, born})
				}
			}
		}
	}
	if len(duties) != 64 || duties[13] != (duty{lanes, 21}) || duties[21] != (duty{BlockLane, 21}) {
		t.Errorf("the leaves serve %v", duties)
	}
}

func FuzzALiarChangesNothing(f *testing.F) {
	r := newRound()
	want := must(r.signing.Combine(r.Tree, r.entry, &r.partials))
	f.Add(uint8(0), r.coins[1], r.partials[1])
	f.Add(uint8(3), r.partials[3], r.coins[3])
	f.Fuzz(func(t *testing.T, liar uint8, coin, partial []byte) {
		coins, partials := r.coins, r.partials
		coins[liar%Members], partials[liar%Members] = coin, partial
		allocation.Check(t, partial, func() {
			if *must(must(r.request.Toss(&coins)).Combine(r.Tree, r.entry, &partials)) != *want {
				t.Error("another signature came out")
			}
		})
	})
}

func BenchmarkPartial(b *testing.B) {
	r := newRound()
	for b.Loop() {
		r.Secrets[0].Partial(r.signing, r.entry)
	}
}

func BenchmarkCombine(b *testing.B) {
	r := newRound()
	for b.Loop() {
		must(r.signing.Combine(r.Tree, r.entry, &r.partials))
	}
}
