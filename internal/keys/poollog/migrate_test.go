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
	"github.com/splitkey/splitkey/internal/keys/lane"
	"github.com/splitkey/splitkey/internal/keys/mandate"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/keys/poollog"
	"github.com/splitkey/splitkey/internal/keys/poolstate"
	"github.com/splitkey/splitkey/internal/lab/oldlog"
	"github.com/splitkey/splitkey/internal/lab/samples"
	"github.com/splitkey/splitkey/internal/lab/testpool"
)

var (
	whole       = testpool.Secret(1)
	wholeTicket = manifest.ImportTicket(whole.PublicKey())
	ownersMark  = duty.Watermark{Source: 2, Target: 3, Slot: 100}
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
	unclosed := testpool.Must(poollog.Begin(*old.State.Definition, 0, old.Entries))
	p := old.Close(poollog.Closing{Furthest: 2000}).InEpoch(10)
	for _, c := range []*manifest.Certificate{first, moved, again} {
		failsWith(t, errors.Join(c.Verify(), unclosed.Backs(c), p.State.Backs(c)), nil)
	}
	again.LowWatermark = testpool.Watermark(8)
	failsWith(t, p.State.Backs(again), poolstate.ErrNotLogged)
	if got := p.State.FirstEpoch(&again.Sharing); got != 5 {
		t.Errorf("the first epoch is %d, and the first watermark's is 5", got)
	}

	// Until the guardian opens the lane, it takes mandates and no switch.
	move := p.State.Validator(wholeTicket).MoveTo(testpool.IDs(3, 6))
	failsWith(t, p.Order(mandate.Order{Reshare: []mandate.Move{move}}), nil)
	opened := p.Fork()
	failsWith(t, opened.Order(mandate.Order{OpenLane: &mandate.OpenLane{}}), nil)
	dealt := opened.Deal(wholeTicket, whole)
	failsWith(t, p.Write(opened.Switches(dealt)), poolstate.ErrLaneClosed)
	_, err := poolstate.Tips{Final: p.State, Head: p.State}.ToDeal(wholeTicket)
	failsWith(t, err, poolstate.ErrLaneClosed)
	failsWith(t, opened.Switch(dealt), nil)
	if c := opened.Certificate(dealt); c.Generation != 2 || c.History != ownersMark || !c.Former.Equal(moved.Members) {
		t.Errorf("the first certificate on the lane is %+v", c)
	}

	_, _, err = unclosed.Apply(p.Records[0])
	failsWith(t, err, poolstate.ErrOldLog)
	_, err = poolstate.New(*old.State.Definition, 0)
	failsWith(t, err, poolstate.ErrOldLog)
	restored := testpool.Must(poolstate.Restore(*old.State.Definition, 0, opened.State.Snapshot()))
	if restored.Lane != p.State.Lane || p.State.Lane != lane.AfterLog(old.State.Pool, old.State.Entry) {
		t.Error("the lane does not hash the closing entry")
	}
}

func TestNothingAfterTheClosingCountsAndNothingBeforeItCanBeForged(t *testing.T) {
	old, _ := withImport()
	want := old.Close(poollog.Closing{}).State
	old.Order(poollog.Order{Retire: []cluster.OperatorID{8}})
	got := old.Close(poollog.Closing{Furthest: 9}).State
	if !slices.Equal(got.Snapshot(), want.Snapshot()) {
		t.Error("a later entry has changed where the lane begins")
	}
	old.Entries[2].Quorum.Votes = old.Entries[2].Quorum.Votes[1:]
	if _, err := poollog.Begin(*old.State.Definition, 0, old.Entries); err == nil {
		t.Error("a closing entry passes with two votes")
	}
}

func TestWhichHistoriesStay(t *testing.T) {
	near := duty.Watermark{Source: 40, Target: 50, Slot: 50}
	for name, c := range map[string]struct {
		closing poollog.Closing
		want    duty.Watermark
	}{
		"one that an import can have chosen": {poollog.Closing{Furthest: 50}, near.Max(ownersMark)},
		"none that goes further":             {poollog.Closing{Furthest: 49}, ownersMark},
		"none that is overruled":             {poollog.Closing{Furthest: 50, Overruled: []manifest.Digest{{1}, wholeTicket}}, ownersMark},
		"those of other keys":                {poollog.Closing{Furthest: 50, Overruled: []manifest.Digest{{1}}}, near.Max(ownersMark)},
	} {
		old := oldlog.New(oldlog.Definition(4))
		old.Order(oldlog.Import(whole.PublicKey(), testpool.IDs(1, 4)))
		unproved := poollog.Outcome{Ticket: wholeTicket, PublicKey: whole.PublicKey(), Watermark: near}
		old.Append(poollog.Change{Sharings: []poollog.Outcome{unproved}})
		unproved.Watermark = duty.Watermark{Source: 1 << 40, Target: 1 << 40}
		old.Append(poollog.Change{Watermarks: []poollog.Outcome{unproved}})
		old.Import(whole, testpool.IDs(1, 4), ownersMark)
		if got := old.Close(c.closing).State.Validator(wholeTicket).History(); got != c.want {
			t.Errorf("%s: the history is %+v", name, got)
		}
	}
}

func TestWhatKeepsALogOpen(t *testing.T) {
	four := testpool.IDs(1, 4)
	for want, order := range map[error]poollog.Order{
		poollog.ErrMoveOpen:     oldlog.Create(four, manifest.Digest{1}),
		poollog.ErrMandateWaits: {Delay: new(time.Hour)},
		poollog.ErrRuleHolds:    {Rule: &poollog.StandingRule{Spares: four, After: time.Hour, Pause: time.Hour}},
		nil:                     {Vouch: &poollog.Vouch{}},
	} {
		old, _ := withImport()
		old.Order(order)
		failsWith(t, old.State.CheckClosable(nil), want)
		if errors.Is(want, poollog.ErrMandateWaits) {
			failsWith(t, old.State.CheckClosable([]manifest.Digest{old.State.LastMandate}), nil)
		}
		// If the guardian closes it all the same, the lane has none of that.
		if s := old.Close(poollog.Closing{}).State; s.Count() != 1 || s.Rule != nil || len(s.Waiting) > 0 {
			t.Errorf("after %v the lane begins with %d validators, and %+v", want, s.Count(), s.Terms)
		}
	}
}

func TestTheLargestClosingFitsAnEntryAndChangesNoLabel(t *testing.T) {
	old, _ := withImport()
	closing := poollog.Closing{Furthest: 1<<32 - 1, Overruled: make([]manifest.Digest, poollog.MaxItems)}
	if _, err := old.State.DraftClosing(closing); err == nil {
		t.Error("it drafts a mandate that the old log would refuse")
	}
	closing.Overruled = closing.Overruled[1:]
	if labels := old.Close(closing).State.Placement.Corrected(1); len(labels) > 0 {
		t.Errorf("operator 1 has the labels %v", labels)
	}
}

func TestEveryTermAndValidatorIsCarriedOver(t *testing.T) {
	old, first := withImport()
	created := poollog.Outcome{Ticket: manifest.Digest{1}, PublicKey: tbls.PublicKey{1}}
	old.Order(oldlog.Create(testpool.IDs(1, 4), created.Ticket))
	old.Append(poollog.Change{Sharings: []poollog.Outcome{created}})
	topUp := poollog.TopUp{Ticket: created.Ticket, PublicKey: created.PublicKey, Credentials: old.State.Validators[created.Ticket].Credentials, Gwei: 2e9}
	own := manifest.OwnPolicy{Graffiti: "own"}
	policy := manifest.Policy{FeeRecipient: duty.Address{5}}
	for _, order := range []poollog.Order{
		{TopUp: []poollog.TopUp{topUp}},
		{Policy: &poollog.PoolPolicy{From: 20, Policy: policy}},
		{OwnPolicy: &poollog.ValidatorsPolicy{From: 30, Own: own, Validators: []poollog.Named{{Ticket: wholeTicket, PublicKey: first.PublicKey}}}},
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
	stop := testpool.Must(old.State.StopSharing(old.State.Validators[wholeTicket]))
	old.Append(poollog.Change{Sharings: []poollog.Outcome{poollog.OutcomeOf(&stop, testpool.Watermark(9))}})
	s := old.Close(poollog.Closing{}).State
	hard, _ := s.Placement.Labels(testpool.Record(1))
	for name, holds := range map[string]bool{
		"the top-up":     s.AllowsTopUp(mandate.TopUp{Ticket: topUp.Ticket, Key: mandate.BLS(topUp.PublicKey), Credentials: topUp.Credentials, Gwei: 2e9}),
		"the policies":   reflect.DeepEqual(s.PolicyAt(wholeTicket, 30), policy.With(own)),
		"the vouch":      s.Vouched == 7,
		"the retirement": !s.Admitted(8),
		"the placement":  s.Placement.Barred(7) && hard["region"] == "eu",
		"the admission":  s.Admitted(20) && s.Arrival(20) == 1,
		"the address":    len(s.WithdrawalAddresses()) == 2,
		"the delay":      s.Delay == time.Hour,
		"the stop":       s.Validator(wholeTicket).Stopped() && new(s.StopSharing(s.Validator(wholeTicket))).Digest() == stop.Digest(),
		"the order":      s.InOrder()[1].Ticket == created.Ticket && s.Tickets == 2,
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
