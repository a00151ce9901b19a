package migration

import (
	"context"
	"crypto/ed25519"
	"errors"
	"net"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/keys/keyapi"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/keys/poollog"
	"github.com/splitkey/splitkey/internal/lab/oldlog"
	"github.com/splitkey/splitkey/internal/lab/testpool"
	"github.com/splitkey/splitkey/internal/pool/calls"
	"github.com/splitkey/splitkey/internal/pool/store"
)

type ids = []cluster.OperatorID

const present = 100

var (
	whole = testpool.Secret(1)
	key   = whole.PublicKey()
)

// operator answers as the earlier release does, unless it is upgraded.
type operator struct {
	down, upgraded bool
	entries        []poollog.Decided // nil stands for the pool's
	standing       func(*poollog.Standing)
	dropped        []poollog.Decided
	certificate    *manifest.Certificate
	limit          *duty.Watermark
}

// fleet is a pool whose witnesses are operators 1 to 4. Its one key was imported, and has moved to operators 5 to 8.
// Operator 8 is not in the definition.
type fleet struct {
	*oldlog.Pool
	t         *testing.T
	operators map[cluster.OperatorID]*operator
	first     *manifest.Certificate
}

func newFleet(t *testing.T) *fleet {
	f := &fleet{Pool: oldlog.New(oldlog.Definition(7)), t: t, operators: map[cluster.OperatorID]*operator{}}
	f.Order(poollog.Order{Admit: []manifest.OperatorRecord{testpool.Record(8)}})
	f.Append(poollog.Change{Confirm: new(f.State.LastMandate)})
	f.first = f.Import(whole, testpool.IDs(1, 4), duty.Watermark{})
	moved := f.Reshare(f.first, whole, testpool.IDs(5, 8), 50)
	for _, id := range testpool.IDs(1, 8) {
		f.operators[id] = &operator{certificate: moved}
	}
	return f
}

func (f *fleet) each(some ids, change func(*operator)) {
	for _, id := range some {
		change(f.operators[id])
	}
}

func serve[Q, A any](step keyapi.Step[Q, A], conn *keyapi.Conn, r keyapi.Request, answer func(Q) A) {
	if r.Step == step.Name {
		_ = step.Serve(conn, r, keyapi.InTurn(func(q Q) (A, error) { return answer(q), nil })) // the caller notices
	}
}

func (f *fleet) answer(o *operator, conn *keyapi.Conn, r keyapi.Request) {
	entries := f.Entries
	if o.entries != nil {
		entries = o.entries
	}
	serve(keyapi.Greet, conn, r, func(keyapi.Greeting) keyapi.Welcome {
		return keyapi.Welcome{Version: map[bool]int{false: keyapi.FirstOnChain - 1, true: keyapi.FirstOnChain}[o.upgraded]}
	})
	serve(keyapi.Standing, conn, r, func(keyapi.None) (s poollog.Standing) {
		s.Head = poollog.Head{Takeover: f.State.Takeover, Height: uint64(len(entries)), Entry: entries[len(entries)-1].Digest()}
		if o.standing != nil {
			o.standing(&s)
		}
		return s
	})
	serve(keyapi.Fetch, conn, r, func(after poollog.Head) []poollog.Decided { return entries[min(int(after.Height), len(entries)):] })
	serve(keyapi.ListDropped, conn, r, func(keyapi.None) (digests []manifest.Digest) {
		for _, entry := range o.dropped {
			digests = append(digests, entry.Digest())
		}
		return digests
	})
	serve(keyapi.FetchDropped, conn, r, func(manifest.Digest) poollog.Decided { return o.dropped[0] })
	serve(keyapi.Survey, conn, r, func(tbls.PublicKey) keyapi.Holding {
		return keyapi.Holding{Certified: []manifest.Digest{o.certificate.Digest()}, SigningLimit: o.limit}
	})
	serve(keyapi.Show, conn, r, func(keyapi.SharingName) keyapi.Shown { return keyapi.Shown{Certificate: o.certificate} })
}

func (f *fleet) dial(_ context.Context, record manifest.OperatorRecord, _ ed25519.PrivateKey) (*keyapi.Conn, error) {
	o := f.operators[record.ID]
	if o.down {
		return nil, errors.New("it is down")
	}
	ours, theirs := net.Pipe()
	go func() {
		conn := &keyapi.Conn{Conn: theirs}
		for r, err := conn.Next(time.Minute); err == nil; r, err = conn.Next(time.Minute) {
			f.answer(o, conn, r)
		}
	}()
	return &keyapi.Conn{Conn: ours}, nil
}

func (f *fleet) read(copies ...[]poollog.Decided) *OldLog {
	callerFor := func(operators manifest.Roster) calls.Caller {
		return calls.Caller{Pool: f.State.Pool, Operators: operators, Dial: f.dial, Timeout: time.Minute}
	}
	return testpool.Must(Read(f.t.Context(), *f.State.Definition, callerFor, copies...))
}

func (f *fleet) draft(choices Choices) (poollog.Mandate, error) {
	s := testpool.Must(store.Open(f.t.Context(), filepath.Join(f.t.TempDir(), "pool.db"), f.State.Pool, nil))
	defer func() { testpool.Must(0, s.Close()) }()
	return f.read().DraftClosing(f.t.Context(), s, present, choices)
}

func down(o *operator)     { o.down = true }
func upgraded(o *operator) { o.upgraded = true }
func limited(o *operator)  { o.limit = new(testpool.Watermark(70)) }

func (f *fleet) takeOver() {
	takeover := &poollog.Takeover{Number: 1, KeptHeight: f.State.Height, Kept: f.State.Entry, HotKey: manifest.Key{1}, Witnesses: testpool.IDs(1, 4)}
	entry := oldlog.Next(f.State, poollog.Change{Mandate: oldlog.Mandate(f.State, poollog.Order{Takeover: takeover})})
	f.State = testpool.Must(f.State.Next(&entry))
	f.Entries = append(f.Entries, poollog.Decided{Entry: entry, Quorum: oldlog.Votes(poollog.Endorse, 0, entry, 1, 2, 3)})
}

func (f *fleet) lock(by ...cluster.OperatorID) {
	entry := oldlog.Next(f.State, poollog.Change{Confirm: &manifest.Digest{}})
	f.operators[1].standing = func(s *poollog.Standing) {
		s.Lock = &poollog.Lock{Entry: entry, Prepares: oldlog.Votes(poollog.Prepare, 1, entry, by...)}
	}
}

func (f *fleet) cancelledAt(some ...cluster.OperatorID) {
	f.Order(poollog.Order{Delay: new(time.Hour)})
	wait := poollog.Wait{Mandate: f.State.LastMandate, Cancelled: true}
	f.each(some, func(o *operator) { o.standing = func(s *poollog.Standing) { s.Waits = []poollog.Wait{wait, wait} } })
}

// unprovedHistory begins the log again, with an import as the first release logged it.
func (f *fleet) unprovedHistory(until duty.Epoch) {
	f.Pool = oldlog.New(oldlog.Definition(7))
	f.Order(oldlog.Import(key, testpool.IDs(1, 4)))
	c := *f.first
	testpool.Must(0, c.SetLowWatermark(duty.Watermark{}, whole))
	f.Append(poollog.Change{Sharings: []poollog.Outcome{poollog.OutcomeOf(&c.Sharing, c.LowWatermark)}})
	f.Append(poollog.Change{Watermarks: []poollog.Outcome{poollog.OutcomeOf(&c.Sharing, testpool.Watermark(until))}})
	f.each(testpool.IDs(1, 4), func(o *operator) { o.certificate = &c })
}

func TestWhenALogMayBeClosed(t *testing.T) {
	for name, c := range map[string]struct {
		prepare func(*fleet)
		refusal error  // whatever the guardian accepts
		doubt   string // until it accepts the key
	}{
		"nothing is amiss":                {prepare: func(*fleet) {}},
		"f witnesses and f members fail":  {prepare: func(f *fleet) { f.each(ids{1, 5}, down) }},
		"the members have upgraded":       {prepare: func(f *fleet) { f.each(ids{5, 6, 7, 8}, upgraded) }},
		"a witness makes a lock up":       {prepare: func(f *fleet) { f.lock(1) }},
		"a cancelled mandate waits":       {prepare: func(f *fleet) { f.cancelledAt(1, 2, 3) }},
		"an unproved history has passed":  {prepare: func(f *fleet) { f.unprovedHistory(present) }},
		"no import can have chosen one":   {prepare: func(f *fleet) { f.unprovedHistory(present + mostLead + 1) }},
		"two witnesses are down":          {func(f *fleet) { f.each(ids{1, 2}, down) }, ErrFewWitnesses, ""},
		"two witnesses have upgraded":     {func(f *fleet) { f.each(ids{1, 2}, upgraded) }, ErrFewWitnesses, ""},
		"two witnesses are behind":        {func(f *fleet) { f.each(ids{1, 2}, func(o *operator) { o.entries = f.Entries[:4] }) }, ErrFewWitnesses, ""},
		"a witness is locked":             {func(f *fleet) { f.lock(1, 2, 3) }, ErrLocked, ""},
		"few hold a cancellation":         {func(f *fleet) { f.cancelledAt(1, 2) }, poollog.ErrMandateWaits, ""},
		"a move is open":                  {func(f *fleet) { f.Order(oldlog.Create(testpool.IDs(1, 4), manifest.Digest{1})) }, poollog.ErrMoveOpen, ""},
		"a move has no certificate":       {func(f *fleet) { f.each(testpool.IDs(1, 8), func(o *operator) { o.certificate = f.first }) }, ErrUncertified, ""},
		"over f members have handed over": {func(f *fleet) { f.each(ids{5, 6}, limited) }, ErrHandedOver, ""},
		"one member has handed over":      {func(f *fleet) { f.each(ids{8}, limited) }, nil, "shown by op8"},
		"one member has another sharing":  {func(f *fleet) { f.operators[5].certificate = new(manifest.Certificate) }, nil, "shown by op5"},
		"over f members are down":         {func(f *fleet) { f.each(ids{5, 8}, down) }, nil, "do not answer: op5, op8"},
		"an unproved history lies ahead":  {func(f *fleet) { f.unprovedHistory(present + 10) }, nil, "before epoch 110"},
		"a dropped watermark is not back": {func(f *fleet) {
			later := poollog.OutcomeOf(&f.first.Sharing, testpool.Watermark(500))
			f.operators[2].dropped = []poollog.Decided{oldlog.Decide(f.State, poollog.Change{Watermarks: []poollog.Outcome{later}})}
			f.takeOver()
		}, nil, "op2 has a sharing or a watermark"},
		"a dropped sharing is back": {prepare: func(f *fleet) {
			f.operators[2].dropped = f.Entries[len(f.Entries)-1:]
			f.takeOver()
		}},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFleet(t)
			c.prepare(f)
			_, err := f.draft(Choices{})
			if _, doubted := errors.AsType[*DoubtError](err); doubted != (c.doubt != "") || doubted && !strings.Contains(err.Error(), c.doubt) {
				t.Errorf("got %v, want the doubt %q", err, c.doubt)
			}
			draft, err := f.draft(Choices{Accepted: []tbls.PublicKey{key}})
			if !errors.Is(err, c.refusal) {
				t.Fatalf("with the key accepted: got %v, want %v", err, c.refusal)
			}
			if _, closes := draft.Closes(); err == nil && (!closes || draft.Previous != f.State.LastMandate) {
				t.Errorf("the draft is %+v", draft)
			}
		})
	}
}

func TestAnOverruledHistoryIsDropped(t *testing.T) {
	f := newFleet(t)
	f.unprovedHistory(present + 10)
	if _, err := f.draft(Choices{Overruled: []tbls.PublicKey{{1}}}); err == nil || !strings.Contains(err.Error(), "no imported key") {
		t.Errorf("another key gives %v", err)
	}
	f.Order(testpool.Must(f.draft(Choices{Overruled: []tbls.PublicKey{key}})).Order)
	state := testpool.Must(poollog.Begin(*f.State.Definition, 0, f.read().Entries))
	if got := state.InOrder()[0].History(); !state.HasLane() || got != (duty.Watermark{}) {
		t.Errorf("the lane begins with the history %+v", got)
	}
}

func TestTheFurthestValidCopyIsRead(t *testing.T) {
	f := newFleet(t)
	unclosed := f.Entries
	f.Close(poollog.Closing{})
	forged := append(slices.Clip(unclosed), f.Entries[len(unclosed)])
	forged[len(unclosed)].Quorum.Votes = nil
	f.each(testpool.IDs(1, 7), func(o *operator) { o.entries = unclosed })
	f.operators[1].entries, f.operators[8].upgraded = forged, true

	// Only an upgraded operator has the closing entry, and only the log names that operator.
	if log := f.read(forged, unclosed[:1]); !log.Closed || log.State.Entry != f.State.Entry || len(log.Accounts) != 8 {
		t.Errorf("it has come to entry %d, from %d operators", log.State.Height, len(log.Accounts))
	}
	f.operators[8].down = true
	if log := f.read(); log.Closed || len(log.Entries) != len(unclosed) {
		t.Errorf("it has come to entry %d", log.State.Height)
	}
}

func TestALaneOpensOnlyOnceNoWitnessCanRunTheEarlierRelease(t *testing.T) {
	f := newFleet(t)
	f.Close(poollog.Closing{})
	closed := f.Entries
	opening := func(choices Choices, want string) {
		t.Helper()
		order, err := f.read(closed).Opening(choices)
		if (err == nil) != (want == "") || err != nil && !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want %q", err, want)
		}
		if err == nil && !slices.Equal(order.OpenLane.Gone, choices.Gone) {
			t.Errorf("the order names %v as gone", order.OpenLane.Gone)
		}
	}
	f.each(ids{1, 2, 3}, upgraded)
	opening(Choices{Gone: ids{4}}, "the earlier release: op4")
	f.each(ids{4}, down)
	opening(Choices{}, "do not answer: op4")
	opening(Choices{Gone: ids{4}}, "")

	// An old command has imported the key again, after the closing.
	f.Append(poollog.Change{Watermarks: []poollog.Outcome{poollog.OutcomeOf(&f.first.Sharing, testpool.Watermark(500))}})
	opening(Choices{Gone: ids{4}}, "after the log was closed")
	// Only the earlier release serves such an entry, so the guardian must hear of it before the last witness upgrades.
	opening(Choices{}, "after the log was closed")
	opening(Choices{Gone: ids{4}, Accepted: []tbls.PublicKey{key}}, "")
	if old, silent := f.read().Outdated(); !slices.Equal(old, testpool.IDs(5, 8)) || !slices.Equal(silent, ids{4}) {
		t.Errorf("%v are outdated, and %v silent", old, silent)
	}
}
