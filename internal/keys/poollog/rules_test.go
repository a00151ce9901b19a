package poollog_test

import (
	"crypto/ed25519"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	. "github.com/splitkey/splitkey/internal/keys/poollog"
	"github.com/splitkey/splitkey/internal/keys/poolstate"
	"github.com/splitkey/splitkey/internal/lab/oldlog"
	"github.com/splitkey/splitkey/internal/lab/testpool"
)

type ids = []cluster.OperatorID

var (
	firstFour = ids{1, 2, 3, 4}
	otherFour = ids{1, 2, 3, 5}
	theKey    = tbls.PublicKey{0xaa}
	theID     = manifest.ImportID(theKey)
)

// replica is the log of a pool of eight operators.
type replica struct {
	*oldlog.Pool
	t *testing.T
}

var usualDefinition = oldlog.Definition(8)

func newReplica(t *testing.T, changes ...func(*manifest.PoolDefinition)) *replica {
	if len(changes) > 0 {
		return &replica{oldlog.New(oldlog.Definition(8, changes...)), t}
	}
	return &replica{oldlog.New(usualDefinition), t}
}

// offer folds the log with one more entry, and keeps that if it passes.
func (r *replica) offer(entry Decided) error {
	entries := append(slices.Clip(r.Entries), entry)
	state, err := Fold(*r.State.Definition, entries)
	if err == nil {
		r.State, r.Entries = state, entries
	}
	return err
}

func (r *replica) must(err error) {
	r.t.Helper()
	if err != nil {
		r.t.Fatal(err)
	}
}

func (r *replica) order(order Order) manifest.Digest {
	r.t.Helper()
	r.change(r.mandate(order))
	return r.State.LastMandate
}

func (r *replica) change(change Change) {
	r.t.Helper()
	r.must(r.offer(oldlog.Decide(r.State, change)))
}

func (r *replica) mandate(order Order, keys ...ed25519.PrivateKey) Change {
	return Change{Mandate: oldlog.Mandate(r.State, order, keys...)}
}

// refuses checks that the log takes no such change, even with the witnesses' votes.
func (r *replica) refuses(change Change, want string) {
	r.t.Helper()
	expect(r.t, r.offer(oldlog.Decide(r.State, change)), want)
}

func expect(t *testing.T, err error, want string) {
	t.Helper()
	if err == nil || !strings.Contains(err.Error(), want) {
		t.Errorf("got the error %v, want %q", err, want)
	}
}

func reshare(generation uint32, members ids) Order {
	return Order{Reshare: []Move{{theID, theKey, generation, members}}}
}

func outcome(generation uint32, sharing byte, epoch duty.Epoch) []Outcome {
	return []Outcome{{theID, theKey, generation, manifest.Digest{sharing}, testpool.Watermark(epoch), tbls.Proof{}}}
}

// withKey returns a replica in which theKey has generation 0, with the first four operators.
func withKey(t *testing.T) *replica {
	r := newReplica(t)
	r.order(oldlog.Import(theKey, firstFour))
	r.change(Change{Sharings: outcome(0, 1, 3)})
	return r
}

func TestEachGenerationHasOneListOfMembers(t *testing.T) {
	r := withKey(t)
	r.refuses(r.mandate(oldlog.Import(theKey, otherFour)), "belongs to other members")
	r.refuses(r.mandate(oldlog.Import(theKey, ids{2, 1, 3, 4})), "belongs to other members")

	// Until a sharing is logged, a later mandate replaces the list.
	r.order(reshare(1, ids{5, 6, 7, 8}))
	r.order(reshare(1, otherFour))
	r.change(Change{Sharings: outcome(1, 2, 5)})
	r.refuses(r.mandate(reshare(1, ids{5, 6, 7, 8})), "belongs to other members")
	r.refuses(r.mandate(oldlog.Import(theKey, firstFour)), "cannot be imported again")

	// Lost shares are dealt again to the same members, under a new mandate.
	r.refuses(Change{Sharings: outcome(1, 3, 6)}, "no mandate for it is open")
	r.order(reshare(1, otherFour))
	r.refuses(Change{Sharings: outcome(1, 2, 6)}, "has this sharing")
	r.change(Change{Sharings: outcome(1, 3, 6)})
	generation := r.State.Validators[theID].Generations[1]
	if !slices.Equal(generation.Members, otherFour) || len(generation.Sharings) != 2 {
		t.Errorf("generation 1 is %+v", generation)
	}
}

func TestNeitherTheFirstGenerationNorOneBeyondTheNextIsDealt(t *testing.T) {
	r := withKey(t)
	for generation := uint32(1); generation <= 3; generation++ {
		r.order(reshare(generation, firstFour))
		r.change(Change{Sharings: outcome(generation, 1, duty.Epoch(4+generation))})
	}
	for _, generation := range []uint32{0, 5, 1<<32 - 1} {
		r.refuses(r.mandate(reshare(generation, firstFour)), "cannot be dealt")
	}
	for _, generation := range []uint32{1, 2, 3, 4} {
		r.order(reshare(generation, firstFour))
	}
	r.refuses(Change{Sharings: outcome(3, 9, 20)}, "no mandate for it is open")
}

func TestAWatermarkComesAfterTheLastAndLiesAtAnEpochsStart(t *testing.T) {
	r := withKey(t)
	r.order(reshare(1, otherFour))
	r.change(Change{Sharings: outcome(1, 2, 5)})
	r.refuses(Change{Watermarks: outcome(1, 2, 5)}, ErrEpochUsed.Error())
	r.refuses(Change{Watermarks: outcome(1, 2, 4)}, ErrEpochUsed.Error())
	r.refuses(Change{Watermarks: outcome(1, 9, 6)}, poolstate.ErrNotLogged.Error())
	r.refuses(Change{Watermarks: outcome(2, 2, 6)}, poolstate.ErrNotLogged.Error())
	for _, bend := range []func(*duty.Watermark){
		func(w *duty.Watermark) { w.Slot++ },
		func(w *duty.Watermark) { w.Source = w.Target },
	} {
		bent := outcome(1, 2, 6)
		bend(&bent[0].Watermark)
		r.refuses(Change{Watermarks: bent}, "start of an epoch")
	}
	r.change(Change{Watermarks: outcome(1, 2, 6)})
}

func TestAMadeUpNewKeyDoesNotBlockThatKeysImport(t *testing.T) {
	r := newReplica(t)
	validatorID := manifest.Digest{1}
	r.order(oldlog.Create(otherFour, validatorID))
	r.change(Change{Sharings: []Outcome{{ValidatorID: validatorID, PublicKey: theKey}}})
	r.order(oldlog.Import(theKey, firstFour))
	r.refuses(r.mandate(oldlog.Create(firstFour, validatorID)), "has a key for this validator id")
	r.order(Order{GiveUp: []manifest.Digest{validatorID}})
	for v := range r.State.Seats(5) {
		t.Errorf("operator 5 still has a seat in %v", v.PublicKey)
	}
}

func TestWhatTheLogRefuses(t *testing.T) {
	second := time.Second
	toThief := oldlog.Create(firstFour, manifest.Digest{1})
	toThief.Create.Credentials[31]++
	misnamed := oldlog.Import(tbls.PublicKey{9}, firstFour)
	misnamed.Import.Moves[0].ValidatorID = theID
	namesake := testpool.Record(9)
	namesake.ID = 1
	namesake = testpool.Must(namesake.Sign(testpool.Identity(9)))
	forged := testpool.Record(9)
	forged.Address = "thief:1"
	for want, order := range map[string]Order{
		"has one order":                    {Vouch: &Vouch{}, Delay: &second},
		"at most 256":                      {Retire: slices.Repeat(ids{8}, MaxItems+1)},
		"takes no entry":                   {Exit: []tbls.PublicKey{theKey}},
		"address in the pool's definition": toThief,
		"its validator id is an import's":  oldlog.Create(firstFour, theID),
		"not the imported key's":           misnamed,
		"has not admitted operator 9":      reshare(1, ids{1, 2, 3, 9}),
		"two seats":                        reshare(1, ids{1, 2, 3, 3}),
		"size of a committee":              reshare(1, ids{1, 2, 3}),
		"gets no new seat":                 reshare(1, ids{1, 2, 3, 7}),
		"no validator of this pool":        {Reshare: []Move{{theID, tbls.PublicKey{9}, 1, firstFour}}},
		"no mandate for it is open":        {Withdraw: []manifest.Digest{theID}},
		"can be given up":                  {GiveUp: []manifest.Digest{theID}},
		"burn the fees":                    {Policy: &PoolPolicy{From: 20}},
		"graffiti":                         {OwnPolicy: &ValidatorsPolicy{Own: manifest.OwnPolicy{Graffiti: "\xff"}}},
		"name other witnesses first":       {Retire: ids{1}},
		"cannot be a witness":              {Witnesses: ids{1, 2, 3, 7}},
		"name, id or identity":             {Admit: []manifest.OperatorRecord{namesake}},
		"not as its operator signed":       {Admit: []manifest.OperatorRecord{forged}},
		"is impossible":                    {Guardian: &manifest.Guardian{Threshold: 0}},
		"does not lie between":             {Delay: new(manifest.MaxDelay + 1)},
	} {
		r := withKey(t)
		r.order(Order{Retire: ids{7}})
		r.refuses(r.mandate(order), want)
	}
	r := withKey(t)
	r.refuses(Change{}, "has one change")
	r.refuses(Change{Confirm: &manifest.Digest{1}}, "no such mandate waits")
	r.order(reshare(1, otherFour))
	ofAnotherKey := outcome(1, 2, 5)
	ofAnotherKey[0].PublicKey[1]++
	r.refuses(Change{Sharings: ofAnotherKey}, "is not of validator")
	r.order(Order{Withdraw: []manifest.Digest{theID}})
	r.refuses(Change{Sharings: outcome(1, 2, 5)}, "no mandate for it is open")
}

func TestAMandateIsCarriedOutOnceAndOnlyInItsPool(t *testing.T) {
	r := withKey(t)
	once := r.mandate(reshare(1, otherFour))
	rival := r.mandate(reshare(1, ids{5, 6, 7, 8}))
	r.change(once)
	r.change(Change{Sharings: outcome(1, 2, 5)})
	r.refuses(once, ErrStale.Error())
	r.refuses(rival, ErrStale.Error())

	other := newReplica(t, func(d *manifest.PoolDefinition) { d.Name = "other" })
	other.refuses(once, "another pool")
}

func TestTheGuardianIsKOfN(t *testing.T) {
	a, b, c := testpool.Key("a"), testpool.Key("b"), testpool.Key("c")
	r := newReplica(t, func(d *manifest.PoolDefinition) {
		d.Guardian.Threshold = 2
		d.Guardian.Keys = []manifest.Key{manifest.KeyOf(a), manifest.KeyOf(b), manifest.KeyOf(c)}
	})
	order := oldlog.Import(theKey, firstFour)
	r.refuses(r.mandate(order, a), "1 of the 2")
	r.refuses(r.mandate(order, a, testpool.HotKey, testpool.GuardianKey), "1 of the 2")
	doubled := r.mandate(order, a)
	doubled.Mandate.Signatures = slices.Repeat(doubled.Mandate.Signatures, 2)
	r.refuses(doubled, "1 of the 2")
	altered := r.mandate(oldlog.Import(theKey, firstFour), a, b)
	altered.Mandate.Import.Moves[0].Members = otherFour
	r.refuses(altered, "0 of the 2")
	r.change(r.mandate(order, c, a))
}

func TestOnlyAQuorumOfTheWitnessesDecides(t *testing.T) {
	r := newReplica(t)
	entry := oldlog.Next(r.State, r.mandate(Order{Witnesses: ids{5, 6, 7, 8}}))
	mixed := oldlog.Votes(Commit, 1, entry, 1, 2)
	mixed.Votes = append(mixed.Votes, oldlog.Votes(Commit, 2, entry, 3).Votes...)
	for name, quorum := range map[string]Quorum{
		"two":               oldlog.Votes(Commit, 1, entry, 1, 2),
		"one twice":         oldlog.Votes(Commit, 1, entry, 1, 2, 2),
		"prepares":          oldlog.Votes(Prepare, 1, entry, 1, 2, 3),
		"the new witnesses": oldlog.Votes(Commit, 1, entry, 5, 6, 7),
		"two rounds":        mixed,
	} {
		if err := r.offer(Decided{entry, quorum}); err == nil {
			t.Errorf("the votes of %s: %v", name, err)
		}
	}
	r.must(r.offer(Decided{entry, oldlog.Votes(Commit, 1, entry, 1, 2, 3)}))
	if !slices.Equal(r.State.Witnesses.IDs(), ids{5, 6, 7, 8}) {
		t.Error("the witnesses have not changed")
	}
}

func TestAnEarlierStateNeverChanges(t *testing.T) {
	r := withKey(t)
	r.order(reshare(1, otherFour))
	r.change(Change{Sharings: outcome(1, 2, 5)})
	base := r.State
	next := func(epoch duty.Epoch) *State {
		return testpool.Must(base.Next(new(oldlog.Next(base, Change{Watermarks: outcome(1, 2, epoch)}))))
	}
	for want, state := range map[duty.Epoch]*State{5: base, 6: next(6), 7: next(7)} {
		watermarks := state.Validators[theID].Newest().Sharings[0].Watermarks
		if got := watermarks[len(watermarks)-1].Target; got != want {
			t.Errorf("the last watermark is for epoch %d, want %d", got, want)
		}
	}
}

func TestAPastGenerationIsNotDealtToOperatorsThatHaveLeft(t *testing.T) {
	r := withKey(t)
	withFive := []cluster.OperatorID{1, 2, 3, 5}
	deal := func(generation uint32, members []cluster.OperatorID) {
		r.order(reshare(generation, members))
		r.change(Change{Sharings: outcome(generation, 1, duty.Epoch(4+generation))})
	}
	deal(1, withFive)
	deal(2, firstFour)
	r.order(Order{Retire: []cluster.OperatorID{5}})
	r.order(reshare(1, withFive))
	deal(3, firstFour)
	r.refuses(r.mandate(reshare(1, withFive)), "has left the pool")
}

// A thief of the guardian may have taken over the machines of operators that left long ago.
func TestAnOldListIsNotDealtAgainOnceAThresholdOfItHasLeft(t *testing.T) {
	r := withKey(t)
	oldList := ids{1, 6, 7, 8}
	r.order(reshare(1, oldList))
	r.change(Change{Sharings: outcome(1, 2, 5)})
	r.order(reshare(2, firstFour))
	r.change(Change{Sharings: outcome(2, 3, 6)})
	r.order(Order{Retire: ids{6, 7}})
	r.order(reshare(1, oldList))
	r.order(Order{Retire: ids{8}})
	r.refuses(r.mandate(reshare(1, oldList)), "have left the pool")
}
