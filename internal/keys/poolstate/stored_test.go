package poolstate_test

import (
	"bytes"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/splitkey/splitkey/internal/base/codec"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/keys/lane"
	"github.com/splitkey/splitkey/internal/keys/mandate"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	. "github.com/splitkey/splitkey/internal/keys/poolstate"
	"github.com/splitkey/splitkey/internal/lab/allocation"
	"github.com/splitkey/splitkey/internal/lab/samples"
	"github.com/splitkey/splitkey/internal/lab/testpool"
)

// everyKind returns a lane with a record of each kind, and with void ones.
func everyKind() *testpool.Pool {
	p := testpool.New(usualDefinition)
	created := p.Create(firstFour, 3)
	p.InEpoch(10)
	imported := p.Import(theSecret, firstFour, duty.Watermark{Source: 8, Target: 9, Slot: 300})
	p.Import(theSecret, otherFour, duty.Watermark{Source: 9, Target: 30, Slot: 200})
	p.Reshare(created[0], otherFour)
	first, third := p.State.Validator(created[0].ValidatorID), p.State.Validator(created[2].ValidatorID)
	for _, order := range []Order{
		testpool.Create(firstFour, manifest.Digest{1}),
		{Withdraw: digests{{1}}},
		{GiveUp: digests{created[1].ValidatorID}},
		{Free: []mandate.Named{third.Named()}},
		{TopUp: []mandate.TopUp{{ValidatorID: first.ValidatorID, Key: first.Named().Key, Credentials: first.Credentials, Gwei: 2e9}}},
		poolPolicy(20, 3), ownPolicy(30, 4), poolPolicy(11, 3), reshare(9, firstFour), {OpenLane: &mandate.OpenLane{}},
		{Vouch: &mandate.Vouch{Epoch: 7}},
		{Retire: ids{9}},
		{Placement: &mandate.PlacementChange{
			Hard: &mandate.HardLabels{Keys: []string{"region"}}, Bar: ids{8},
			Corrections: []mandate.LabelCorrection{{Operator: 2, Key: "region", Value: "eu"}},
		}},
		usualRule,
	} {
		_ = p.Order(order)
	}
	_ = p.Write(p.Replacement(1, 10, first.ValidatorID))
	_ = p.Switch(p.Deal(first.ValidatorID, created[0].Whole))
	p.Wait(rulesPause)
	_ = p.Write(p.Replacement(10, 11, first.ValidatorID))
	_ = p.Write(closeReplacements)
	p.Stop(imported)
	for _, order := range []Order{admit(20), {WithdrawalAddress: &duty.Address{9}}, {Delay: new(time.Hour)}} {
		_ = p.OrderAndWait(order)
	}
	_ = p.Order(Order{Version: new(uint32(2))})
	_ = p.Land(p.Seal(testpool.GuardianKey, Entry{Mandate: p.Mandate(Order{Cancel: digests{p.State.LastMandate}})}))
	_ = p.Write(Entry{Confirm: new(p.State.LastMandate)})
	_ = p.Write(Entry{Expiry: 1, Mandate: p.Mandate(harmless)})
	_ = p.Write(Entry{})
	_ = p.Land(p.Sent()[0])
	_ = p.Order(Order{Guardian: guardianOf("heir")})
	_ = p.Order(p.State.NewHotKey(manifest.Key{1}, p.Now))
	_ = p.Order(harmless)
	return p
}

// No referee says what a lane means, so a build that folds differently deceives its members. The samples are never
// replaced. If this test fails, undo the change, or put it behind a new Version.
func TestAStoredLaneFoldsAsItAlwaysHas(t *testing.T) {
	checkStoredLane(t, "first-lane", everyKind())
	checkStoredLane(t, "delegated-lane", delegatedLane())
}

func checkStoredLane(t *testing.T, name string, fresh *testpool.Pool) {
	stored := samples.Stored(t, name+".cbor", codec.Marshal(fresh.Records))
	samples.Stored(t, "first-definition.json", usualDefinition.Text())
	state := testpool.Must(New(testpool.Must(manifest.LoadPoolDefinition("testdata/first-definition.json")), 0))
	var outcomes []byte
	for _, record := range testpool.Must(codec.Unmarshal[[]lane.Record](stored)) {
		next, outcome, err := state.Apply(record)
		state = testpool.Must(next, err)
		outcomes = fmt.Appendf(outcomes, "%d counts: %t\n", state.Records, outcome.Void == nil)
	}
	samples.Same(t, name+".outcomes", outcomes)
	if state.Rule != nil {
		state.Rule.Dropped = nil // a note for accusers, which the samples' release did not take, and by which no record is judged
	}
	if want := testpool.Must(Restore(*state.Definition, 0, samples.Stored(t, name+".state", state.Snapshot()))); !bytes.Equal(want.Snapshot(), state.Snapshot()) {
		t.Error("it folds to another state")
	}
}

// The fuzzer cannot forge a signature. So each entry is sealed after it was drawn, and its mandate is signed.
func FuzzEntries(f *testing.F) {
	whole := everyKind()
	states := []*State{testpool.Must(New(usualDefinition, 0))}
	for i, record := range whole.Records {
		states = append(states, testpool.Must(states[i].Fold(record)))
		f.Add(uint8(i), testpool.Must(whole.State.Lane.Decrypt(record.Body)))
	}
	f.Fuzz(func(t *testing.T, after uint8, data []byte) {
		allocation.Check(t, data, func() { _, _ = EntryFormat.Decode(data) })
		drawn, err := EntryFormat.Decode(data)
		if err != nil || len(data) > lane.MaxEntry/2 {
			return
		}
		p := pool{testpool.From(states[int(after)%len(states)]), t}
		p.Now = p.State.Time.Time()
		if drawn.Mandate != nil {
			drawn.Mandate = p.Mandate(drawn.Mandate.Order)
		}
		drawn.Expiry = p.State.Expiry(p.Now)
		before := p.State
		snapshot := before.Snapshot()
		trial, tried := before.Try(drawn, p.Now)
		switch void := p.Write(*drawn); {
		case !bytes.Equal(before.Snapshot(), snapshot):
			t.Error("an earlier state has changed")
		case void != nil && essence(p.State) != essence(before):
			t.Error("a void record has changed the state")
		case void == nil && (tried != nil || trial.LastMandate != p.State.LastMandate || drawn.Summary() == ""):
			t.Errorf("it counts, and its trial gave %v", tried)
		}
		if saved := p.State.Snapshot(); !bytes.Equal(testpool.Must(Restore(usualDefinition, 0, saved)).Snapshot(), saved) {
			t.Error("the state is another after a restart")
		}
	})
}

func FuzzSnapshot(f *testing.F) {
	f.Add(everyKind().State.Snapshot())
	f.Fuzz(func(t *testing.T, data []byte) {
		state, err := Restore(usualDefinition, 0, data)
		if err != nil {
			return
		}
		for v := range state.Validators() {
			_, _ = state.StopSharing(v), state.PolicyAt(v.ValidatorID, 0)
		}
		if _, err := Restore(usualDefinition, 0, state.Snapshot()); err != nil {
			t.Errorf("its own snapshot is refused: %v", err)
		}
	})
}

// BenchmarkFold creates the keys in records of 256, and folds those: go test -bench Fold -benchtime 1x -timeout 1h
func BenchmarkFold(b *testing.B) {
	for _, keys := range []int{40_000, 400_000} {
		b.Run(fmt.Sprint(keys), func(b *testing.B) {
			p := testpool.New(usualDefinition).InEpoch(10)
			empty := p.State
			for made := 0; made < keys; made += mandate.MaxItems {
				createUnshared(p, made, min(mandate.MaxItems, keys-made))
			}
			snapshot := p.State.Snapshot()
			b.Logf("%d records of %d bytes in all, and a snapshot of %d bytes", len(p.Records), p.State.Spent(), len(snapshot))
			next := p.Fork()
			testpool.Must(0, next.Order(harmless))
			for _, step := range []struct {
				name string
				run  func()
			}{
				{"whole lane", func() { testpool.Must(empty.Fold(p.Records...)) }},
				{"one more record", func() { testpool.Must(p.State.Fold(next.Records[len(p.Records):]...)) }},
				{"snapshot", func() { p.State.Snapshot() }},
				{"restore", func() { testpool.Must(Restore(usualDefinition, 0, snapshot)) }},
				{"seats of one operator", func() { _ = slices.Collect(p.State.Seats(1)) }},
			} {
				b.Run(step.name, func(b *testing.B) {
					for b.Loop() {
						step.run()
					}
				})
			}
		})
	}
}

// createUnshared is Pool.Create with no shares, since the fold sees none.
func createUnshared(p *testpool.Pool, first, count int) {
	var validatorIDs digests
	var dealt []*testpool.Dealt
	for i := range count {
		whole := testpool.Secret(first + i)
		validatorIDs = append(validatorIDs, testpool.ValidatorID(first+i))
		dealt = append(dealt, &testpool.Dealt{Sharing: manifest.Sharing{ValidatorID: validatorIDs[i], PublicKey: whole.PublicKey()}, Whole: whole})
	}
	testpool.Must(0, p.Order(testpool.Create(firstFour, validatorIDs...)))
	testpool.Must(0, p.Switch(dealt...))
}
