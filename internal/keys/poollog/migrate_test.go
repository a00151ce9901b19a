package poollog_test

import (
	"errors"
	"os"
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/splitkey/splitkey/internal/base/codec"
	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/keys/mandate"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/keys/poollog"
	"github.com/splitkey/splitkey/internal/keys/poolstate"
	"github.com/splitkey/splitkey/internal/lab/oldlog"
	"github.com/splitkey/splitkey/internal/lab/samples"
	"github.com/splitkey/splitkey/internal/lab/testpool"
)

var (
	whole      = testpool.Secret(1)
	wholeID    = manifest.ImportID(whole.PublicKey())
	ownersMark = duty.Watermark{Source: 2, Target: 3, Slot: 100}
)

// withImport returns an old log in which the first four operators have an imported key, and that key's certificate.
func withImport() (*oldlog.Pool, *manifest.Certificate) {
	old := oldlog.New(oldlog.Definition(8))
	return old, old.Import(whole, testpool.IDs(1, 4), ownersMark)
}

func failsWith(t *testing.T, err, want error) {
	t.Helper()
	if !errors.Is(err, want) {
		t.Errorf("got %v, want %v", err, want)
	}
}

func TestALaneGoesOnFromTheOldLog(t *testing.T) {
	old, first := withImport()
	moved := old.Reshare(first, whole, testpool.IDs(2, 5), 5)
	again := old.Reshare(first, whole, testpool.IDs(2, 5), 7)
	unopened, p := old.Lane().InEpoch(10), old.Open(old.Opening()).InEpoch(10)
	for _, c := range []*manifest.Certificate{first, moved, again} {
		failsWith(t, errors.Join(c.Verify(), unopened.State.Backs(c), p.State.Backs(c)), nil)
	}
	again.LowWatermark = testpool.Watermark(8)
	failsWith(t, p.State.Backs(again), poolstate.ErrNotLogged)
	if got := p.State.FirstEpoch(&again.Sharing); got != 5 {
		t.Errorf("the first epoch is %d, and the first watermark's is 5", got)
	}

	reshare := mandate.Order{Reshare: []mandate.Move{p.State.Validator(wholeID).MoveTo(testpool.IDs(3, 6))}}
	failsWith(t, p.Order(reshare), nil)
	dealt := p.Deal(wholeID, whole)
	failsWith(t, p.Switch(dealt), nil)
	if c := p.Certificate(dealt); c.Generation != 2 || c.History != ownersMark || !c.Former.Equal(moved.Members) {
		t.Errorf("the first certificate on the lane is %+v", c)
	}
	testpool.Must(poolstate.Restore(*old.State.Definition, 0, p.State.Snapshot()))

	// Until the guardian opens the lane, nothing there counts.
	_, err := unopened.State.Draft(unopened.Now, reshare)
	failsWith(t, err, poolstate.ErrLaneClosed)
	failsWith(t, unopened.Order(reshare), poolstate.ErrStranger)
	notice := unopened.Mandate(unopened.State.NewHotKey(manifest.Key{1}, unopened.Now))
	failsWith(t, unopened.Land(unopened.Seal(testpool.GuardianKey, poolstate.Entry{Mandate: notice})), poolstate.ErrLaneClosed)
	if _, err := poolstate.Restore(*old.State.Definition, 0, unopened.State.Snapshot()); err == nil || unopened.State.Opened {
		t.Error("a lane with no opening passes for the pool's log")
	}
	_, err = poolstate.New(*old.State.Definition, 0)
	failsWith(t, err, poolstate.ErrOldLog)
}

func TestWhatAnOpeningTakes(t *testing.T) {
	old, _ := withImport()
	commits := old.Entries[len(old.Entries)-1].Quorum.Votes
	for name, spoil := range map[string]func(*mandate.OpenLane){
		"two witnesses":         func(o *mandate.OpenLane) { o.Witnesses = o.Witnesses[1:] },
		"one witness twice":     func(o *mandate.OpenLane) { o.Witnesses[0] = o.Witnesses[1] },
		"an end nobody signed":  func(o *mandate.OpenLane) { o.End = old.Entries[0].Digest() },
		"an end that is no end": func(o *mandate.OpenLane) { o.End = manifest.Digest{1} },
		"a vote from before":    func(o *mandate.OpenLane) { o.Witnesses[0] = mandate.SignedEnd(commits[0]) },
		"the guardian as hot":   func(o *mandate.OpenLane) { o.HotKey = mandate.Ed25519(manifest.KeyOf(testpool.GuardianKey)) },
	} {
		p, order := old.Lane(), old.Opening()
		if spoil(order); p.Land(oldlog.Seal(p, order, testpool.GuardianKey)) == nil || p.State.Opened {
			t.Errorf("%s: the lane is open", name)
		}
		// The first looks like an opening after a change of witnesses. The second makes readers cut their logs at its end.
		var want error
		if name == "an end that is no end" || name == "the guardian as hot" {
			want = poolstate.ErrLaneUsed
		}
		failsWith(t, p.Land(oldlog.Seal(p, old.Opening(), testpool.GuardianKey)), want)
	}
	p := old.Lane()
	failsWith(t, p.Land(oldlog.Seal(p, old.Opening(), testpool.HotKey)), poolstate.ErrStranger)

	old.Entries[1].Quorum.Votes = commits[1:]
	if _, err := poollog.Begin(*old.State.Definition, 0, old.Entries); err == nil {
		t.Error("an entry passes with two votes")
	}
}

// The hot key has kept the votes for one more entry, which even replaces the guardian, and shows them after the opening.
func TestTheFirstOpeningSaysWhereTheOldLogEnds(t *testing.T) {
	next := testpool.Identity(99)
	old, _ := withImport()
	old.Order(poollog.Order{Guardian: &manifest.Guardian{Threshold: 1, Keys: []manifest.Key{manifest.KeyOf(next)}}})
	p := old.Open(old.Opening())
	end, entries := old.State.Entry, old.Entries
	old.Append(poollog.Change{Confirm: new(old.State.LastMandate)})
	failsWith(t, p.Land(oldlog.Seal(p, old.Opening(), next)), poolstate.ErrStranger)
	failsWith(t, p.Land(oldlog.Seal(p, old.Opening(), testpool.GuardianKey)), poolstate.ErrOpened)

	for name, copied := range map[string][]poollog.Decided{"longer": old.Entries, "shorter": entries[:1]} {
		_, err := testpool.Must(poollog.Begin(*old.State.Definition, 0, copied)).Fold(p.Records...)
		if poolstate.WantedEnd(err) != end {
			t.Errorf("a reader with a %s log gets %v", name, err)
		}
	}
	cut, found := poollog.UpTo(old.State.Pool, old.Entries, end)
	got := testpool.Must(testpool.Must(poollog.Begin(*old.State.Definition, 0, cut)).Fold(p.Records...))
	if !found || !slices.Equal(got.Snapshot(), p.State.Snapshot()) {
		t.Error("a later entry has changed where the lane begins")
	}
}

func TestAHotKeyThatOnlyANoticeNamesCountsUntilTheOpening(t *testing.T) {
	old, _ := withImport()
	log := testpool.Must(poollog.Verify(*old.State.Definition, old.Entries))
	order := poollog.Order{HotKey: &poollog.HotKey{Number: 5, Key: manifest.Key{7}}}
	opened := old.Open(old.Opening())
	for want, notes := range map[manifest.Key]poollog.Notes{
		{7}:                  {HotKey: oldlog.Mandate(old.State, order)},
		old.State.HotKey.Key: {HotKey: oldlog.Mandate(old.State, order, testpool.HotKey)},
		{}:                   {Voided: 5},
	} {
		s := log.Begin(0, notes)
		if s.HotKey.Key != want || !slices.Equal(testpool.Must(s.Fold(opened.Records...)).Snapshot(), opened.State.Snapshot()) {
			t.Errorf("the hot key is %v, want %v; or the notes outlast the opening", s.HotKey.Key, want)
		}
	}
}

func TestWhichHistoriesStay(t *testing.T) {
	near := duty.Watermark{Source: 40, Target: 50, Slot: 50}
	for name, c := range map[string]struct {
		opening mandate.OpenLane
		want    duty.Watermark
	}{
		"one that an import can have chosen": {mandate.OpenLane{Furthest: 50}, near.Max(ownersMark)},
		"none that goes further":             {mandate.OpenLane{Furthest: 49}, ownersMark},
		"none that is overruled":             {mandate.OpenLane{Furthest: 50, Overruled: []manifest.Digest{{1}, wholeID}}, ownersMark},
		"those of other keys":                {mandate.OpenLane{Furthest: 50, Overruled: []manifest.Digest{{1}}}, near.Max(ownersMark)},
	} {
		old := oldlog.New(oldlog.Definition(4))
		old.Order(oldlog.Import(whole.PublicKey(), testpool.IDs(1, 4)))
		unproved := poollog.Outcome{ValidatorID: wholeID, PublicKey: whole.PublicKey(), Watermark: near}
		old.Append(poollog.Change{Sharings: []poollog.Outcome{unproved}})
		unproved.Watermark = duty.Watermark{Source: 1 << 40, Target: 1 << 40}
		old.Append(poollog.Change{Watermarks: []poollog.Outcome{unproved}})
		old.Import(whole, testpool.IDs(1, 4), ownersMark)
		order := old.Opening()
		order.Furthest, order.Overruled = c.opening.Furthest, c.opening.Overruled
		if got := old.Open(order).State.Validator(wholeID).History(); got != c.want {
			t.Errorf("%s: the history is %+v", name, got)
		}
	}
}

func TestWhatEndsWithTheOldLog(t *testing.T) {
	four := testpool.IDs(1, 4)
	old, _ := withImport()
	old.Order(oldlog.Create(four, manifest.Digest{1}))
	old.Order(poollog.Order{Reshare: []poollog.Move{{ValidatorID: wholeID, PublicKey: whole.PublicKey(), Generation: 1, Members: four}}})
	old.Order(poollog.Order{Delay: new(time.Hour)})
	old.Order(poollog.Order{Rule: &poollog.AutoReplacePolicy{Spares: four, After: time.Hour, Pause: time.Hour}})
	if s := old.Open(old.Opening()).State; s.Count() != 1 || s.Validator(wholeID).Open != nil || s.Rule != nil || len(s.Waiting) > 0 {
		t.Errorf("the lane begins with %d validators, and %+v", s.Count(), s.Terms)
	}
}

func TestTheLargestOpeningFitsANotice(t *testing.T) {
	old := oldlog.New(oldlog.Definition(13, func(d *manifest.PoolDefinition) { d.Witnesses = testpool.IDs(1, 13) }))
	p, order := old.Lane(), old.Opening()
	order.Furthest, order.Unfinished = 1<<63, slices.Repeat([]uint32{1 << 31}, mandate.MaxUnfinished+1)
	if _, err := p.State.Draft(p.Now, mandate.Order{OpenLane: order}); err == nil {
		t.Error("it drafts a larger one")
	}
	order.Unfinished = order.Unfinished[1:]
	m := p.Mandate(mandate.Order{OpenLane: order})
	for _, id := range testpool.IDs(2, manifest.MaxGuardianKeys) {
		m.Sign(testpool.Identity(id))
	}
	failsWith(t, p.Land(p.Seal(testpool.GuardianKey, poolstate.Entry{Mandate: m})), nil)
}

func TestEveryTermAndValidatorIsCarriedOver(t *testing.T) {
	old, first := withImport()
	created := poollog.Outcome{ValidatorID: manifest.Digest{1}, PublicKey: tbls.PublicKey{1}}
	old.Order(oldlog.Create(testpool.IDs(1, 4), created.ValidatorID))
	old.Append(poollog.Change{Sharings: []poollog.Outcome{created}})
	topUp := poollog.TopUp{ValidatorID: created.ValidatorID, PublicKey: created.PublicKey, Credentials: old.State.Validators[created.ValidatorID].Credentials, Gwei: 2e9}
	own := manifest.OwnPolicy{Graffiti: "own"}
	policy := manifest.Policy{FeeRecipient: duty.Address{5}}
	for _, order := range []poollog.Order{
		{TopUp: []poollog.TopUp{topUp}},
		{Policy: &poollog.PoolPolicy{From: 20, Policy: policy}},
		{OwnPolicy: &poollog.ValidatorsPolicy{From: 30, Own: own, Validators: []poollog.Named{{ValidatorID: wholeID, PublicKey: first.PublicKey}}}},
		{Vouch: &poollog.Vouch{Epoch: 7}},
		{Retire: []cluster.OperatorID{8}},
		{Placement: &poollog.PlacementChange{
			Hard: &poollog.HardLabels{Keys: []string{"region"}}, Bar: []cluster.OperatorID{7},
			Corrections: []poollog.LabelCorrection{{Operator: 1, Key: "region", Value: "eu"}},
		}},
		{Admit: []manifest.OperatorRecord{testpool.Record(20)}},
		{WithdrawalAddress: &duty.Address{9}},
		{Delay: new(time.Hour)},
		{Stop: []poollog.Stop{testpool.Must(poollog.NewStop(old.State.Pool, whole, 1))}},
	} {
		if old.Order(order); len(old.State.Waiting) > 0 {
			old.Append(poollog.Change{Confirm: new(old.State.LastMandate)})
		}
	}
	stop := testpool.Must(old.State.StopSharing(old.State.Validators[wholeID]))
	old.Append(poollog.Change{Sharings: []poollog.Outcome{poollog.OutcomeOf(&stop, testpool.Watermark(9))}})
	s := old.Open(old.Opening()).State
	hard, _ := s.Placement.Labels(testpool.Record(1))
	for name, holds := range map[string]bool{
		"the top-up":     s.AllowsTopUp(mandate.TopUp{ValidatorID: topUp.ValidatorID, Key: mandate.BLS(topUp.PublicKey), Credentials: topUp.Credentials, Gwei: 2e9}),
		"the policies":   reflect.DeepEqual(s.PolicyAt(wholeID, 30), policy.With(own)),
		"the vouch":      s.Vouched == 7,
		"the retirement": !s.Admitted(8),
		"the placement":  s.Placement.Barred(7) && hard["region"] == "eu",
		"the admission":  s.Admitted(20) && s.Arrival(20) == 1,
		"the address":    len(s.WithdrawalAddresses()) == 2,
		"the delay":      s.Delay == time.Hour,
		"the stop":       s.Validator(wholeID).Stopped() && new(s.StopSharing(s.Validator(wholeID))).Digest() == stop.Digest(),
		"the order":      s.InOrder()[1].ValidatorID == created.ValidatorID && s.ValidatorIDs == 2,
		"the kinds":      s.InOrder()[0].Generations[0].Kind == poolstate.Import && s.InOrder()[1].Newest().Kind == poolstate.Create,
	} {
		if !holds {
			t.Errorf("the lane lacks %s", name)
		}
	}
}

// storedLog returns a definition and its entries from testdata.
func storedLog(name string) (manifest.PoolDefinition, []poollog.Decided) {
	var entries []poollog.Decided
	for rest := testpool.Must(os.ReadFile("testdata/" + name + "-log.cborseq")); len(rest) > 0; {
		entry, after, err := poollog.DecidedFormat.DecodeFirst(rest)
		entries, rest = append(entries, *testpool.Must(entry, err)), after
	}
	return testpool.Must(manifest.LoadPoolDefinition("testdata/" + name + "-definition.json")), entries
}

// Earlier builds have written these logs, and both have takeovers. Every later build must begin their lanes alike.
func TestStoredLogsBeginTheirLanesAsTheyAlwaysHave(t *testing.T) {
	for _, name := range []string{"first", "takeovers"} {
		definition, entries := storedLog(name)
		state := testpool.Must(poollog.Begin(definition, 0, entries))
		samples.Same(t, name+"-log.terms", codec.Marshal(state.Terms))
		samples.Same(t, name+"-log.validators", codec.Marshal(state.InOrder()))
		for v := range state.Validators() {
			if first := v.Newest().FirstEpoch; first != 0 {
				t.Errorf("after a takeover a first epoch is %d", first)
			}
		}
	}
}
