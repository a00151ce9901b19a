package poollog_test

import (
	"testing"
	"time"

	"github.com/splitkey/splitkey/internal/keys/manifest"
	. "github.com/splitkey/splitkey/internal/keys/poollog"
	"github.com/splitkey/splitkey/internal/lab/allocation"
	"github.com/splitkey/splitkey/internal/lab/oldlog"
	"github.com/splitkey/splitkey/internal/lab/samples"
	"github.com/splitkey/splitkey/internal/lab/testpool"
)

// everyKind returns a log with an entry of each kind.
func everyKind(t *testing.T) *replica {
	r := withKey(t)
	r.order(oldlog.Create(otherFour, manifest.Digest{1}, manifest.Digest{2}))
	r.change(Change{Sharings: []Outcome{{Ticket: manifest.Digest{1}, PublicKey: theKey}}})
	r.order(Order{Withdraw: []manifest.Digest{{2}}})
	r.order(Order{GiveUp: []manifest.Digest{{1}}})
	r.order(reshare(1, otherFour))
	r.change(Change{Sharings: outcome(1, 2, 5)})
	r.change(Change{Watermarks: outcome(1, 2, 6)})
	r.order(Order{Policy: &PoolPolicy{20, r.definition.Policy}})
	r.order(Order{OwnPolicy: &ValidatorsPolicy{20, manifest.OwnPolicy{Graffiti: "own"}, []Named{{theTicket, theKey}}}})
	r.order(Order{Vouch: &Vouch{7}})
	r.order(Order{Witnesses: otherFour})
	r.order(Order{Retire: ids{4}})
	r.change(Change{Confirm: new(r.order(admitNine))})
	r.order(Order{Delay: new(time.Hour)})
	r.must(r.Offer([]Decided{endorsed(r.takeover(r.State().Height, otherFour), 1, 2, 3)}))
	r.order(toNewGuardian)
	return r
}

// The samples are never replaced, so this holds every later build to the log that an earlier one has signed.
func TestAStoredLogStillFolds(t *testing.T) {
	var written []byte
	for _, entry := range everyKind(t).Entries() {
		written = DecidedFormat.Append(written, &entry)
	}
	samples.Stored(t, "first-definition.json", usualDefinition.Text())
	var entries []Decided
	for rest := samples.Stored(t, "first-log.cborseq", written); len(rest) > 0; {
		entry, after, err := DecidedFormat.DecodeFirst(rest)
		if err != nil {
			t.Fatal(err)
		}
		entries = append(entries, *entry)
		rest = after
	}
	state, err := Fold(testpool.Must(manifest.LoadPoolDefinition("testdata/first-definition.json")), entries)
	if err != nil {
		t.Fatal(err)
	}
	samples.Same(t, "first-log.digest", state.Entry[:])
}

// The fuzzer cannot forge a signature, so each entry is signed after it was drawn.
func FuzzEntries(f *testing.F) {
	base := everyKind(new(testing.T)).Entries()
	for _, entry := range base {
		f.Add(DecidedFormat.Encode(&entry))
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		allocation.Check(t, data, func() { _, _ = DecidedFormat.Decode(data) })
		drawn, err := DecidedFormat.Decode(data)
		if err != nil {
			return
		}
		r := newReplica(t)
		r.must(r.Offer(base[:max(1, min(drawn.Height, uint64(len(base))))-1]))
		_ = r.Offer([]Decided{*drawn})
		if drawn.Mandate != nil {
			drawn.Mandate = oldlog.Mandate(r.State(), drawn.Mandate.Order)
			_ = r.Hear(*drawn.Mandate)
		}
		_ = r.judge(drawn.Change)
		if oldlog.Append(r.Log, drawn.Change) == nil {
			_ = drawn.Summary()
		}
		head := r.Head()
		r.restart()
		if r.Head().Entry != head.Entry {
			t.Error("the log is another after a restart")
		}
	})
}
