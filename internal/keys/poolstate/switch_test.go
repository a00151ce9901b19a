package poolstate_test

import (
	"slices"
	"testing"

	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/keys/mandate"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	. "github.com/splitkey/splitkey/internal/keys/poolstate"
	"github.com/splitkey/splitkey/internal/lab/testpool"
)

func TestAGenerationHasOneSwitch(t *testing.T) {
	p := withKey(t)
	p.orders(reshare(1, ids{5, 6, 7, 8}), nil)
	p.orders(reshare(1, otherFour), nil)
	dealt := p.Deal(theID, theSecret)
	rival := *dealt
	rival.Transcript[0]++
	first, second := p.Switches(dealt), p.Switches(&rival)
	p.writes(p.Switches(dealt, &rival), ErrNoOpenMove)
	p.InEpoch(12)
	p.writes(first, nil)
	word, record := p.State.Word, p.State.Records
	p.writes(second, ErrNoOpenMove)
	p.writes(first, ErrNoOpenMove)

	got := p.key().Newest()
	if got.Sharing != dealt.Digest() || !slices.Equal(got.Members, otherFour) || got.Kind != Reshare ||
		got.FirstEpoch != 16 || got.Word != word || got.Record != record {
		t.Errorf("generation 1 is %+v", got)
	}
	for generation, want := range map[uint32]any{0: ErrStale, 1: ErrStale, 3: "cannot be dealt", 1<<32 - 1: "cannot be dealt"} {
		p.orders(reshare(generation, otherFour), want)
	}
	// Lost shares are dealt again as the next generation.
	p.orders(reshare(2, otherFour), nil)
	p.writes(first, ErrNoOpenMove)
	p.writes(p.proved(), nil)
}

func TestAProofCoversAllOfItsSwitch(t *testing.T) {
	base := withKey(t)
	base.orders(Order{Import: &mandate.Import{Moves: move(1, otherFour)}}, nil)
	for name, c := range map[string]struct {
		change func(*Entry, *Switch)
		want   any
	}{
		"sharing":      {func(_ *Entry, s *Switch) { s.Sharing[0]++ }, ErrBadProof},
		"history":      {func(_ *Entry, s *Switch) { s.History.Source++ }, ErrBadProof},
		"expiry":       {func(e *Entry, _ *Switch) { e.Expiry-- }, ErrBadProof},
		"no proof":     {func(e *Entry, _ *Switch) { e.Switches.Proof.BLS = tbls.Signature{} }, ErrBadProof},
		"infinity":     {func(e *Entry, _ *Switch) { e.Switches.Proof.BLS = tbls.Signature{0xc0} }, ErrBadProof},
		"generation":   {func(_ *Entry, s *Switch) { s.Generation++ }, ErrNoOpenMove},
		"key":          {func(_ *Entry, s *Switch) { s.Key.BLS = testpool.Secret(1).PublicKey() }, "is not of validator"},
		"key scheme":   {func(_ *Entry, s *Switch) { s.Key.Scheme++ }, "is not of validator"},
		"proof scheme": {func(e *Entry, _ *Switch) { e.Switches.Proof.Scheme++ }, "scheme 3"},
		"nothing":      {func(*Entry, *Switch) {}, nil},
	} {
		t.Run(name, func(t *testing.T) {
			p := pool{base.Fork(), t}
			entry := p.proved()
			c.change(&entry, &entry.Switches.List[0])
			p.writes(entry, c.want)
		})
	}
}

// The fold sees only a digest. So it would give the generation to members who hold none of these shares.
func TestAProofServesNoOtherMandate(t *testing.T) {
	p := withKey(t)
	p.orders(reshare(1, ids{5, 6, 7, 8}), nil)
	early := p.proved()
	p.orders(reshare(1, otherFour), nil)
	p.writes(early, ErrBadProof)

	// The owner may have destroyed the key since it withdrew a stop.
	p.orders(Order{Stop: move(1, nil)}, nil)
	withdrawn := p.proved()
	p.orders(Order{Withdraw: digests{theID}}, nil)
	p.writes(withdrawn, ErrNoOpenMove)
	p.orders(Order{Stop: move(1, nil)}, nil)
	p.writes(withdrawn, ErrBadProof)
}

func TestAThresholdOfTheNewSharesProvesASwitch(t *testing.T) {
	p := withKey(t)
	p.orders(reshare(1, otherFour), nil)
	dealt := p.Deal(theID, theSecret)
	sw := testpool.Must(p.State.SwitchOf(&dealt.Sharing, duty.Watermark{}))
	message := testpool.Must(p.State.ProofMessage(sw, 20))
	var partials []tbls.Partial
	for place, want := range []any{ErrBadProof, ErrBadProof, nil} {
		partials = append(partials, tbls.Partial{X: place + 1, Point: dealt.Secrets[place].SignPartial(message)})
		p.writes(testpool.Must(NewSwitches([]Switch{sw}, []tbls.Signature{testpool.Must(tbls.Combine(partials))}, 20)), want)
	}
}

func TestARecordOfSwitchesCountsWholeOrNotAtAll(t *testing.T) {
	p := newPool(t)
	p.orders(testpool.Create(firstFour, testpool.ValidatorID(0), testpool.ValidatorID(1)), nil)
	honest, unheld := p.Deal(testpool.ValidatorID(0), testpool.Secret(0)), p.Deal(testpool.ValidatorID(1), testpool.Secret(1))
	unheld.Whole = testpool.Secret(2)
	p.writes(p.Switches(honest, unheld), ErrBadProof)
	unheld.PublicKey = tbls.Zero
	p.writes(p.Switches(honest, unheld), ErrBadProof)
	p.writes(p.Switches(honest), nil)
}

func TestLaterGenerationsInheritEachHistory(t *testing.T) {
	p := newPool(t)
	first := p.Import(theSecret, firstFour, duty.Watermark{Source: 5, Target: 6, Slot: 900})
	moved := p.Reshare(first, otherFour)
	final := p.State
	p.Import(theSecret, ids{5, 6, 7, 8}, duty.Watermark{Source: 2, Target: 50, Slot: 100})
	want := duty.Watermark{Source: 5, Target: 50, Slot: 900}
	if got := (Tips{Final: final, Head: p.State}).History(theID); got != want {
		t.Errorf("a member heeds %+v", got)
	}
	p.orders(reshare(3, firstFour), nil)
	dealt := p.Deal(theID, theSecret)
	_, err := p.State.SwitchOf(&dealt.Sharing, want)
	expect(t, err, "only an import has a history")

	stop := p.Certificate(p.Stop(moved))
	if got := stop.Floor(); got != want.Max(testpool.Watermark(14)) || p.Certificate(moved).History != first.History {
		t.Errorf("the owner leaves with %+v", got)
	}
	stop.History = first.History
	expect(t, p.State.Backs(stop), ErrNotLogged)
}

func TestAStopIsForGood(t *testing.T) {
	p := withKey(t)
	p.orders(Order{Stop: move(1, firstFour)}, "no members")
	p.orders(Order{Stop: move(2, nil)}, "cannot be dealt")
	p.orders(Order{Stop: move(1, nil)}, nil)
	p.orders(reshare(1, otherFour), "to stop validator")
	madeUp := p.proved()
	madeUp.Switches.List[0].Sharing[0]++
	p.writes(madeUp, "not what the guardian has mandated")
	p.writes(p.proved(), nil)
	for _, order := range []Order{reshare(2, firstFour), {Import: &mandate.Import{Moves: move(2, firstFour)}}, {Stop: move(2, nil)}} {
		p.orders(order, "was stopped")
	}
	for v := range p.State.Seats(1) {
		t.Errorf("operator 1 still has a seat in %v", v.PublicKey)
	}
	created := p.State.Validator(p.Create(firstFour, 1)[0].ValidatorID)
	p.orders(Order{Stop: []mandate.Move{created.MoveTo(nil)}}, "no imported key")
}

func TestAKeyThatWasNeverImportedCanBeStopped(t *testing.T) {
	p := newPool(t)
	p.orders(testpool.Import(theKey.BLS, firstFour), nil)
	late := p.proved()
	unordered := newPool(t)
	for _, p := range []pool{p, unordered} {
		p.orders(Order{Stop: move(0, nil)}, nil)
		p.writes(p.proved(), nil)
		p.writes(late, ErrNoOpenMove)
		p.orders(testpool.Import(theKey.BLS, firstFour), "was stopped")
	}
}

// Members prove only a sharing that SwitchOf takes. But the whole key, or over 2f liars, can prove any.
func TestTheLogBacksOnlyWhatTheGuardianMandated(t *testing.T) {
	thief := manifest.KeyOf(testpool.Key("thief"))
	base := withKey(t)
	base.orders(reshare(1, otherFour), nil)
	for name, forge := range map[string]func(*manifest.Sharing){
		"another member":        func(s *manifest.Sharing) { s.Members[3] = testpool.Record(6).Member() },
		"another identity":      func(s *manifest.Sharing) { s.Members[3].Identity = thief },
		"another former member": func(s *manifest.Sharing) { s.Former[0].Identity = thief },
		"a deposit":             func(s *manifest.Sharing) { s.Gwei = 32e9 },
	} {
		p := base.fork()
		forged := p.Deal(theID, theSecret)
		forge(&forged.Sharing)
		if _, err := p.State.SwitchOf(&forged.Sharing, duty.Watermark{}); err == nil {
			t.Errorf("a member would prove a sharing with %s", name)
		}
		p.writes(p.Switches(forged), nil)
		if p.State.Backs(&manifest.Certificate{Sharing: forged.Sharing, LowWatermark: testpool.Watermark(14)}) == nil {
			t.Errorf("the log backs a sharing with %s", name)
		}
	}
}

func TestACertificateHasTheWatermarkOfTheFirstEpochOrALaterOne(t *testing.T) {
	p := newPool(t)
	first := p.Create(firstFour, 1)[0]
	before := p.State
	dealt := p.Reshare(first, otherFour)
	for epoch, want := range map[duty.Epoch]any{13: "not that of epoch 14", 14: nil, 500: nil} {
		_, err := p.State.Certify(dealt.Sharing, nil, dealt.Handovers(testpool.Watermark(epoch)), epoch)
		expect(t, err, want)
	}
	_, err := p.State.Certify(dealt.Sharing, nil, dealt.Handovers(testpool.Watermark(14)), 15)
	expect(t, err, "did not hand it over")
	expect(t, before.Backs(p.Certificate(dealt)), ErrNotLogged)
	for _, bend := range []func(*manifest.Certificate){
		func(c *manifest.Certificate) { c.LowWatermark.Slot-- },
		func(c *manifest.Certificate) { c.LowWatermark.Source-- },
		func(c *manifest.Certificate) { c.OfOldLog = true },
		func(c *manifest.Certificate) { c.Transcript[0]++ },
	} {
		bent := p.Certificate(dealt)
		if bend(bent); p.State.Backs(bent) == nil {
			t.Errorf("the log backs %+v", bent)
		}
	}
	if got := [2]duty.Epoch{p.State.FirstEpoch(&first.Sharing), p.State.FirstEpoch(&dealt.Sharing)}; got != [2]duty.Epoch{0, 14} {
		t.Errorf("the first epochs are %v", got)
	}

	lacking := p.Certificate(first)
	lacking.Receipts[0] = manifest.Signature{}
	expect(t, before.Backs(lacking), "1 members have not signed")
	expect(t, p.State.Backs(lacking), nil)
}

func TestASwitchFromBeforeGenesisHasBegun(t *testing.T) {
	p := testpool.New(usualDefinition)
	dealt := p.Reshare(p.Create(firstFour, 1)[0], otherFour)
	if got := p.Certificate(dealt).LowWatermark; p.State.FirstEpoch(&dealt.Sharing) != 0 || got != (duty.Watermark{Target: 1, Slot: 32}) {
		t.Errorf("its earliest watermark is %+v", got)
	}
}

func TestWhatMustBeFinalBeforeMembersDeal(t *testing.T) {
	for name, prepare := range map[string]func(pool) (open func()){
		"an admission": func(p pool) func() {
			expect(p.t, p.OrderAndWait(admit(20)), nil)
			return func() { p.orders(reshare(1, ids{1, 2, 3, 20}), nil) }
		},
		"a second admission": func(p pool) func() {
			expect(p.t, p.OrderAndWait(admit(9)), nil)
			return func() { p.orders(reshare(1, ids{1, 2, 3, 9}), nil) }
		},
		"a guardian": func(p pool) func() {
			expect(p.t, p.OrderAndWait(Order{Guardian: guardianOf("guardian", "heir")}), nil)
			return func() { p.orders(reshare(1, otherFour), nil) }
		},
		"an auto-replace policy": func(p pool) func() {
			p.orders(usualRule, nil)
			return func() { p.writes(p.Replacement(4, 10, theID), nil) }
		},
	} {
		t.Run(name, func(t *testing.T) {
			p := withKey(t)
			p.orders(Order{Retire: ids{1, 9}}, nil) // a retired member keeps its seat
			before := p.State
			open := prepare(p)
			after := p.State
			_, err := Tips{Final: after, Head: after}.ToDeal(theID)
			expect(t, err, ErrNoOpenMove)
			open()
			for final, want := range map[*State]any{before: ErrNotFinal, after: nil} {
				_, err := Tips{Final: final, Head: p.State}.ToDeal(theID)
				expect(t, err, want)
			}
		})
	}
}
