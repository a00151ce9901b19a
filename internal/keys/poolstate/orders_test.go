package poolstate_test

import (
	"crypto/ed25519"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/eth/deposit"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/keys/mandate"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	. "github.com/splitkey/splitkey/internal/keys/poolstate"
	"github.com/splitkey/splitkey/internal/lab/testpool"
)

func TestWhichOrdersAreVoid(t *testing.T) {
	anotherKey := mandate.BLS(testpool.Secret(1).PublicKey())
	toThief := testpool.Create(firstFour, manifest.Digest{1})
	toThief.Create.Credentials[31]++
	ofAnotherScheme := testpool.Create(firstFour, manifest.Digest{1})
	ofAnotherScheme.Create.Scheme++
	misnamed := testpool.Import(anotherKey.BLS, firstFour)
	misnamed.Import.Moves[0].ValidatorID = theID
	namesake := testpool.Record(20)
	namesake.ID = 1
	namesake = testpool.Must(namesake.Sign(testpool.Identity(20)))
	forged := testpool.Record(20)
	forged.Address = "thief:1"
	p := withKey(t)
	p.orders(Order{Retire: ids{7}}, nil)
	for want, order := range map[string]Order{
		"has one order":                    {Vouch: &mandate.Vouch{}, Delay: new(time.Second)},
		"at most 256":                      {Retire: slices.Repeat(ids{8}, mandate.MaxItems+1)},
		"takes no record":                  p.Exit(p.key().Named()).Order,
		"address in the pool's definition": toThief,
		"scheme 3":                         ofAnotherScheme,
		"scheme 0":                         {Guardian: &mandate.Guardian{Threshold: 1, Keys: make([]mandate.SigningKey, 1)}},
		"its validator id is an import's":  testpool.Create(firstFour, theID),
		"not the imported key's":           misnamed,
		"needs its key":                    testpool.Import([48]byte{}, firstFour),
		"has not admitted operator 20":     reshare(1, ids{1, 2, 3, 20}),
		"has not admitted operator 21":     {Retire: ids{8, 21}},
		"two seats":                        reshare(1, ids{1, 2, 3, 3}),
		"size of a committee":              reshare(1, ids{1, 2, 3}),
		"gets no new seat":                 reshare(1, ids{1, 2, 3, 7}),
		"no validator of this pool":        {Reshare: []mandate.Move{{ValidatorID: theID, Key: anotherKey, Generation: 1, Members: firstFour}}},
		"no mandate for it is open":        {Withdraw: digests{theID}},
		"can be given up":                  {GiveUp: digests{theID}},
		"burn the fees":                    {Policy: &mandate.PoolPolicy{From: 20}},
		"comes too late":                   {Policy: &mandate.PoolPolicy{From: 13, Policy: usualDefinition.Policy}},
		"in epoch 14 at the earliest":      {OwnPolicy: &mandate.ValidatorsPolicy{From: 13}},
		"graffiti":                         {OwnPolicy: &mandate.ValidatorsPolicy{From: 20, Own: manifest.OwnPolicy{Graffiti: strings.Repeat("x", 33)}}},
		"has not begun":                    {Vouch: &mandate.Vouch{Epoch: 11}},
		"name, id or identity":             {Admit: []manifest.OperatorRecord{namesake}},
		"not as its operator signed":       {Admit: []manifest.OperatorRecord{forged}},
		"is impossible":                    {Guardian: &mandate.Guardian{}},
		"does not lie between":             {Delay: new(manifest.MaxDelay + 1)},
		"burn the stake":                   {WithdrawalAddress: &duty.Address{}},
		"can only rise":                    {Version: new(uint32(1))},
		"no migration to end":              {OpenLane: &mandate.OpenLane{HotKey: mandate.Ed25519(manifest.Key{1})}},
	} {
		p.orders(order, want)
	}
}

func TestAMandateIsCarriedOutOnceAndOnlyInItsPool(t *testing.T) {
	p := withKey(t)
	once, rival := p.Mandate(reshare(1, otherFour)), p.Mandate(reshare(1, ids{5, 6, 7, 8}))
	p.writes(Entry{Mandate: once}, nil)
	p.orders(Order{Withdraw: digests{theID}}, nil)
	p.writes(Entry{Mandate: once}, ErrStale)
	p.writes(Entry{Mandate: rival}, ErrStale)

	other := newPool(t, func(d *manifest.PoolDefinition) { d.Name = "other" })
	other.writes(Entry{Mandate: p.Mandate(Order{Cancel: digests{{1}}})}, "another pool")
}

func TestAnExitCountsForOneHotKeyAndForATime(t *testing.T) {
	p := withKey(t)
	exit := p.Exit(p.key().Named())
	until := exit.Exit.Until.Time()
	expect(t, p.State.CheckExit(exit, until), nil)
	expect(t, p.State.CheckExit(exit, until.Add(time.Second)), "expired")
	expect(t, p.State.CheckExit(new(exit.Unsigned()), until), mandate.ErrNoQuorum)
	expect(t, p.State.CheckExit(p.Mandate(harmless), until), "orders no exit")
	p.notices(p.State.NewHotKey(manifest.Key{1}, p.Now), nil)
	expect(t, p.State.CheckExit(exit, until), "another hot key")
}

func TestTheGuardianIsKOfN(t *testing.T) {
	a, b, c := testpool.Key("a"), testpool.Key("b"), testpool.Key("c")
	p := newPool(t, func(d *manifest.PoolDefinition) {
		d.Guardian = guardianOf("a", "b", "c").Plain()
		d.Guardian.Threshold = 2
	})
	signed := func(keys ...ed25519.PrivateKey) Entry {
		return Entry{Mandate: p.Mandate(testpool.Import(theKey.BLS, firstFour), keys...)}
	}
	p.writes(signed(a), "1 of the 2")
	p.writes(signed(a, testpool.HotKey, testpool.GuardianKey), "1 of the 2")
	doubled := signed(a)
	doubled.Mandate.Signatures = slices.Repeat(doubled.Mandate.Signatures, 2)
	p.writes(doubled, "1 of the 2")
	altered := signed(a, b)
	altered.Mandate.Import.Moves[0].Members = otherFour
	p.writes(altered, "0 of the 2")
	p.writes(signed(c, a), nil)
}

func TestAMadeUpNewKeyCanBeGivenUp(t *testing.T) {
	p := newPool(t)
	dealt := p.Create(otherFour, 1)[0]
	p.orders(testpool.Import(dealt.PublicKey, firstFour), nil)
	p.orders(testpool.Create(firstFour, dealt.ValidatorID), "has a key for this validator id")
	p.orders(Order{GiveUp: digests{dealt.ValidatorID}}, nil)
	p.orders(Order{Retire: ids{5}}, nil)
	if p.State.Serving(5) {
		t.Error("operator 5 still has a seat")
	}
	p.orders(Order{Reshare: []mandate.Move{p.State.Validator(dealt.ValidatorID).MoveTo(firstFour)}}, "was given up")
}

func TestARetirementClosesTheMovesToANewcomer(t *testing.T) {
	p := withKey(t)
	p.orders(reshare(1, otherFour), nil)
	proved := p.proved()
	p.orders(Order{Retire: ids{1, 4}}, nil) // these have seats already
	p.fork().writes(proved, nil)
	p.orders(Order{Retire: ids{5}}, nil)
	p.writes(proved, ErrNoOpenMove)
	if !p.State.Serving(4) || p.State.Serving(5) {
		t.Error("a retired operator serves just while it has a seat")
	}

	p = newPool(t)
	p.orders(testpool.Import(theKey.BLS, otherFour), nil)
	p.orders(reshare(0, firstFour), "no shares yet")
	p.orders(Order{Retire: ids{5}}, nil)
	if p.key() != nil || p.State.Count() != 0 {
		t.Error("a key with no move and no generation is still in the log")
	}
}

func TestAFreedValidatorHasNoSeats(t *testing.T) {
	p := withKey(t)
	free := Order{Free: []mandate.Named{p.key().Named()}}
	p.orders(reshare(1, otherFour), nil)
	proved := p.proved()
	p.orders(free, nil)
	p.writes(proved, ErrNoOpenMove)
	p.orders(free, "has seats")
	p.orders(reshare(1, otherFour), "was freed")
	p.orders(Order{Stop: move(1, nil)}, "was freed")
}

func TestADepositLeadsOnlyToThePoolsAddresses(t *testing.T) {
	p := withKey(t)
	further := duty.Address{9}
	credentials := testpool.Must(deposit.NewCredentials(deposit.Execution, further))
	create := testpool.Create(firstFour, manifest.Digest{1})
	create.Create.Credentials = credentials
	waiting := p.orders(Order{WithdrawalAddress: &further}, nil)
	p.orders(create, "do not lead to")
	p.Wait(p.State.Delay)
	p.confirms(waiting, nil)
	p.orders(create, nil)

	v := p.State.Validator(p.Create(firstFour, 1)[0].ValidatorID)
	topUp := mandate.TopUp{ValidatorID: v.ValidatorID, Key: v.Named().Key, Credentials: credentials, Gwei: 1e9}
	p.orders(Order{TopUp: []mandate.TopUp{topUp}}, "must name its withdrawal address")
	topUp.Credentials = v.Credentials
	ofImport := mandate.TopUp{ValidatorID: theID, Key: theKey, Credentials: credentials, Gwei: 1e9}
	before := p.State
	p.orders(Order{TopUp: []mandate.TopUp{topUp, ofImport}}, nil)
	allowed := p.State
	p.orders(Order{GiveUp: digests{v.ValidatorID}}, nil)
	p.orders(Order{TopUp: []mandate.TopUp{topUp}}, "no further deposit")
	if before.AllowsTopUp(topUp) || !allowed.AllowsTopUp(topUp) || p.State.AllowsTopUp(topUp) {
		t.Error("a top-up is allowed from its order, and while the validator has seats")
	}
}

func poolPolicy(from duty.Epoch, fees byte) Order {
	return Order{Policy: &mandate.PoolPolicy{From: from, Policy: manifest.Policy{FeeRecipient: duty.Address{fees}, Builder: true}}}
}

func ownPolicy(from duty.Epoch, fees byte) Order {
	own := manifest.OwnPolicy{FeeRecipient: duty.Address{fees}}
	named := []mandate.Named{{ValidatorID: theID, Key: theKey}}
	return Order{OwnPolicy: &mandate.ValidatorsPolicy{From: from, Own: own, Validators: named}}
}

func TestAPolicyHoldsFromItsEpoch(t *testing.T) {
	p := withKey(t)
	mistake := poolPolicy(9000, 66) // which the next one fixes
	for _, order := range []Order{mistake, poolPolicy(14, 3), ownPolicy(30, 4), ownPolicy(50, 5), ownPolicy(40, 0)} {
		p.orders(order, nil)
	}
	for epoch, want := range map[duty.Epoch]byte{13: 2, 14: 3, 29: 3, 30: 4, 39: 4, 40: 3, 9000: 3} {
		if got := p.State.PolicyAt(theID, epoch); got.FeeRecipient[0] != want || got.Builder != (epoch >= 14) {
			t.Errorf("epoch %d has %+v, want fee recipient %d", epoch, got, want)
		}
	}
	if got := p.State.PolicyAt(manifest.Digest{}, 30); got.FeeRecipient[0] != 3 {
		t.Errorf("another validator has %+v", got)
	}
	want := []OwnPolicyChange{{From: 35, Own: manifest.OwnPolicy{FeeRecipient: duty.Address{4}}}, {From: 40}}
	if got := p.State.OwnPoliciesFrom(theID, 35); !slices.Equal(got, want) {
		t.Errorf("its own policies are %+v", got)
	}
	if changes := p.State.PolicyChanges(theID); len(changes) != 4 {
		t.Errorf("the changes are %+v", changes)
	}
}

func TestThePoliciesAroundAnEpochAreThoseOfTheWholeList(t *testing.T) {
	p := withKey(t)
	draw := rand.New(rand.NewPCG(1, 2))
	var orders []Order
	for epoch := duty.Epoch(14); epoch < 70; epoch++ {
		for _, policy := range []func(duty.Epoch, byte) Order{poolPolicy, ownPolicy} {
			if draw.IntN(3) == 0 {
				orders = append(orders, policy(epoch, byte(epoch)))
			}
		}
	}
	_, s, err := p.State.Rehearse(p.Now, orders...)
	all := testpool.Must(s, err).PolicyChanges(theID)
	begun := 0
	for epoch := range duty.Epoch(72) {
		if begun < len(all) && all[begun].From == epoch {
			begun++
		}
		want := all[max(begun-3, 0):min(begun+3, len(all))]
		if got := s.PolicyChangesAround(theID, epoch, 3); !slices.Equal(got, want) {
			t.Fatalf("around epoch %d: got %v, want %v", epoch, got, want)
		}
	}
}

func TestABarredOperatorKeepsItsSeatsAndGainsNone(t *testing.T) {
	p := withKey(t)
	p.orders(Order{Placement: &mandate.PlacementChange{Bar: ids{1, 5}}}, nil)
	p.orders(reshare(1, otherFour), "is barred")
	p.orders(reshare(1, ids{1, 2, 3, 6}), nil)
	p.orders(Order{Placement: &mandate.PlacementChange{Lift: ids{5}}}, nil)
	p.orders(reshare(1, otherFour), nil)
}

func TestThePoolsCorrectionOverrulesAnOperatorsLabel(t *testing.T) {
	p := newPool(t)
	record := manifest.OperatorRecord{ID: 1, Labels: map[string]string{"Provider": "Own", "region": "eu"}}
	expectLabels := func(want string) {
		t.Helper()
		if got := fmt.Sprint(p.State.Placement.Labels(record)); got != want {
			t.Errorf("got %s, want %s", got, want)
		}
	}
	correct := func(id cluster.OperatorID, key, value string) Order {
		corrections := []mandate.LabelCorrection{{Operator: id, Key: key, Value: value}}
		return Order{Placement: &mandate.PlacementChange{Corrections: corrections}}
	}
	expectLabels("map[provider:own] map[region:eu]")
	p.orders(correct(1, "provider", "acme"), nil)
	p.orders(Order{Placement: &mandate.PlacementChange{Hard: &mandate.HardLabels{Keys: []string{"region"}}}}, nil)
	expectLabels("map[region:eu] map[provider:acme]")
	p.orders(correct(1, "provider", ""), nil)
	expectLabels("map[region:eu] map[provider:own]")

	p.orders(correct(99, "provider", "acme"), "has not admitted operator 99")
	p.orders(correct(1, "Provider", "acme"), "lower case")
	p.orders(correct(1, "provider", "\x1b[2J"), "letters, digits")
}

func TestOperatorsKeepTheOrderOfTheirFirstAdmission(t *testing.T) {
	p := newPool(t)
	for _, id := range (ids{30, 20, 30, 2}) {
		expect(t, p.OrderAndWait(admit(id)), nil)
	}
	for id, want := range map[cluster.OperatorID]int{1: 0, 2: 0, 30: 1, 20: 2} {
		if got := p.State.Arrival(id); got != want {
			t.Errorf("operator %d has the arrival %d, want %d", id, got, want)
		}
	}
}

func TestTheLargestOrdersAreSplitIntoRecordsThatFit(t *testing.T) {
	const firstID = 1 << 31
	label := strings.Repeat("x", 63)
	var records []manifest.OperatorRecord
	for _, id := range testpool.IDs(firstID, firstID+2*mandate.MaxAdmitted) {
		record := testpool.Record(id)
		record.Address = strings.Repeat("h", 258) + ":1"
		record.MoreAddresses = slices.Repeat([]string{record.Address}, 3)
		record.Labels = map[string]string{}
		for i := range byte(16) {
			record.Labels[string('a'+i)+label] = "y" + label
		}
		records = append(records, testpool.Must(record.Sign(testpool.Identity(id))))
	}
	imports := Order{Import: &mandate.Import{}}
	for i := range 2*mandate.MaxItems + 1 {
		one := testpool.Import([48]byte{1, byte(i), byte(i >> 8)}, testpool.IDs(firstID, firstID+12))
		imports.Import.Moves = append(imports.Import.Moves, one.Moves()...)
	}
	p := newPool(t, func(d *manifest.PoolDefinition) { d.Operators = append(d.Operators, records[:13]...) })
	mandates := testpool.Must(p.State.Draft(p.Now, Order{Admit: records}, Order{}, imports))
	if len(mandates) != 6 {
		t.Fatalf("%d mandates", len(mandates))
	}
	mandate.SignAll(mandates, testpool.GuardianKey)
	for i := range byte(manifest.MaxGuardianKeys - 1) {
		mandate.SignAll(mandates, testpool.Key(string(i)))
	}
	for i := range mandates {
		expect(t, p.Write(Entry{Mandate: &mandates[i]}), nil)
	}
	if all := p.State.InOrder(); len(all) != 2*mandate.MaxItems+1 || all[300].ValidatorID != imports.Moves()[300].ValidatorID {
		t.Error("the log does not have the validators in their order")
	}
}

func TestADraftOrATrialFailsAsItsRecordWould(t *testing.T) {
	p := withKey(t)
	before := essence(p.State)
	_, err := p.State.Draft(p.Now, reshare(1, otherFour), Order{Withdraw: digests{theID, theID}})
	expect(t, err, ErrNoOpenMove)
	_, err = p.State.Draft(p.Now.Add(testpool.Epoch), poolPolicy(14, 3))
	expect(t, err, ErrUntimely)
	_, err = p.State.Draft(p.Now, Order{Version: new(uint32(Version + 1))})
	expect(t, err, "this build reads no log")

	entry := Entry{Expiry: 10, Mandate: p.Mandate(reshare(1, otherFour))}
	if trial := testpool.Must(p.State.Try(&entry, p.Now)); trial.Validator(theID).Open == nil || essence(p.State) != before {
		t.Error("a trial must change only the state that it returns")
	}
	_, err = p.State.Try(&entry, p.Now.Add(testpool.Epoch))
	expect(t, err, ErrExpired)
	_, err = p.State.Try(&Entry{Expiry: 10}, p.Now)
	expect(t, err, ErrUnreadable)
}
