package anchor

import (
	"bytes"
	"reflect"
	"testing"
	"time"

	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/lab/allocation"
)

// A new address would leave every pool's records behind.
func TestAddressesNeverChange(t *testing.T) {
	for contract, want := range map[*Contract]string{&Anchor: "0xc2496a6a10bcb2a1dbbcaa6a4f8daa72cedf7676", &Claims: "0xab847d0e1d53c45e5091da56b60bdf363d379952"} {
		if contract.Address.String() != want {
			t.Errorf("%s is at %v, want %s", contract.Name, contract.Address, want)
		}
	}
}

func TestClock(t *testing.T) {
	const genesis = 1_000_000
	for _, slotMS := range []uint32{12_000, 1000, 1500, 250} {
		spec := duty.ChainSpec{GenesisTime: genesis, SlotMS: slotMS, SlotsPerEpoch: 4}
		clock, chain := NewClock(spec), duty.NewChain(duty.Network{}, spec)
		for s := range duty.Slot(10) {
			at := clock.BlockTime(s)
			if clock.Slot(at) != s || clock.Epoch(at) != chain.EpochOf(s) || clock.Reach(at) != chain.EpochOf(s+1) ||
				!clock.Moment(at).Equal(chain.Start(s)) || clock.BlockTime(s+1) <= at {
				t.Errorf("slots of %d ms: slot %d has the time %d, which reads as slot %d at %v", slotMS, s, at, clock.Slot(at), clock.Moment(at))
			}
			if slotMS%1000 == 0 && int64(at) != chain.Start(s).Unix() {
				t.Errorf("slots of %d ms: slot %d has the time %d, unlike on Ethereum", slotMS, s, at)
			}
		}
		if clock.Epoch(0) != 0 || !clock.Moment(0).Equal(time.Unix(0, 0)) {
			t.Errorf("time 0 is in epoch %d, at %v", clock.Epoch(0), clock.Moment(0))
		}
	}
}

func TestRunCheck(t *testing.T) {
	first, second := NewHeader(1, 12, []byte("seal"), []byte("one")), NewHeader(2, 24, nil, []byte("two"))
	middle := Tip{}.Next(first)
	end := middle.Next(second)
	changed := func(change func(*Header)) Run {
		h := second
		change(&h)
		return Run{middle, []Header{h}}
	}
	for name, c := range map[string]struct {
		run  Run
		good bool
	}{
		"whole":       {Run{Tip{}, []Header{first, second}}, true},
		"last":        {Run{middle, []Header{second}}, true},
		"empty":       {Run{Before: end}, false},
		"omits one":   {Run{Tip{Count: 1}, []Header{second}}, false},
		"wrong count": {Run{Tip{Word: middle.Word}, []Header{second}}, false},
		"time":        {changed(func(h *Header) { h.Time++ }), false},
		"size":        {changed(func(h *Header) { h.Size++ }), false},
		"body":        {changed(func(h *Header) { h.BodyHash[0]++ }), false},
		"seal":        {changed(func(h *Header) { h.Seal = []byte{0} }), false},
	} {
		if err := c.run.Check(end); (err == nil) != c.good {
			t.Errorf("%s: %v", name, err)
		}
	}
}

func TestEncodingsRoundTrip(t *testing.T) {
	a := Append{Lane{1}, bytes.Repeat([]byte{2}, 97), bytes.Repeat([]byte{3}, 64)}
	if got, err := DecodeAppend(a.Call().Data); err != nil || !reflect.DeepEqual(got, a) {
		t.Errorf("append: %v, %v", got, err)
	}
	batch := []SignedClaim{{duty.Address{1}, Claim{3, Holder{4}}, Signature{27, [32]byte{5}, [32]byte{6}}}, {}}
	if got, err := DecodeClaimCall(ClaimCall(batch).Data); err != nil || !reflect.DeepEqual(got, batch) {
		t.Errorf("claims: %v, %v", got, err)
	}
	for _, answer := range [][]byte{nil, make([]byte, 95), make([]byte, 97), bytes.Repeat([]byte{1}, 96)} {
		if _, err := DecodeTip(answer); err == nil {
			t.Errorf("%x passed for a tip", answer)
		}
	}
}

func FuzzDecode(f *testing.F) {
	f.Add(Append{Lane{1}, []byte("seal"), []byte("body")}.Call().Data)
	f.Add(EncodeHeader(Tip{}, NewHeader(1, 2, []byte("seal"), nil)))
	f.Add(EncodeBody([]byte("body")))
	f.Add(EncodeClaims([]Claim{{1, Holder{1}}}))
	f.Add(ClaimCall([]SignedClaim{{}}).Data)
	f.Fuzz(func(t *testing.T, data []byte) {
		for _, decode := range []func(){
			func() { _, _ = DecodeAppend(data) },
			func() { _, _ = DecodeTip(data) },
			func() { _, _, _ = DecodeHeader(data) },
			func() { _, _ = DecodeBody(data) },
			func() { _, _ = DecodeClaims(data) },
			func() { _, _ = DecodeClaimCall(data) },
			func() { _, _ = DecodeClaimsOfCall(data) },
		} {
			allocation.Check(t, data, decode)
		}
	})
}
