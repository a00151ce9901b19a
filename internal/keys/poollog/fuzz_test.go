package poollog_test

import (
	"slices"
	"testing"
	"time"

	"github.com/splitkey/splitkey/internal/keys/manifest"
	. "github.com/splitkey/splitkey/internal/keys/poollog"
	"github.com/splitkey/splitkey/internal/keys/poolstate"
	"github.com/splitkey/splitkey/internal/lab/allocation"
	"github.com/splitkey/splitkey/internal/lab/oldlog"
	"github.com/splitkey/splitkey/internal/lab/samples"
	"github.com/splitkey/splitkey/internal/lab/testpool"
)

// everyKind returns a log with an entry of each kind.
func everyKind(t *testing.T) *replica {
	r := withKey(t)
	r.order(oldlog.Create(otherFour, manifest.Digest{1}, manifest.Digest{2}))
	r.change(Change{Sharings: []Outcome{{ValidatorID: manifest.Digest{1}, PublicKey: theKey}}})
	r.order(Order{Withdraw: []manifest.Digest{{2}}})
	r.order(Order{GiveUp: []manifest.Digest{{1}}})
	r.order(reshare(1, otherFour))
	r.change(Change{Sharings: outcome(1, 2, 5)})
	r.change(Change{Watermarks: outcome(1, 2, 6)})
	r.order(Order{Policy: &PoolPolicy{From: 20, Policy: usualDefinition.Policy}})
	r.order(Order{OwnPolicy: &ValidatorsPolicy{20, manifest.OwnPolicy{Graffiti: "own"}, []Named{{theID, theKey}}}})
	r.order(Order{Vouch: &Vouch{Epoch: 7}})
	r.order(Order{Witnesses: otherFour})
	r.order(Order{Retire: ids{4}})
	r.change(Change{Confirm: new(r.order(Order{Admit: []manifest.OperatorRecord{testpool.Record(9)}}))})
	r.order(Order{Delay: new(time.Hour)})
	r.must(r.offer(endorsed(r.takeover(otherFour), 1, 2, 3)))
	r.order(Order{Guardian: &manifest.Guardian{Threshold: 1, Keys: []manifest.Key{{1}}}})
	return r
}

// Earlier builds have written these logs, so this holds every later build to what they signed. In the second, a takeover
// keeps an open resharing, whose dropped sharings follow with no new mandate.
func TestStoredLogsStillFold(t *testing.T) {
	samples.Same(t, "first-log.digest", testpool.Must(Fold(storedLog("first"))).Entry[:])
	state := testpool.Must(Fold(storedLog("takeovers")))
	if state.Height != 9 || len(state.Validators) != 2 || state.ChainStart() != state.Pool {
		t.Errorf("it folds to entry %d, with %d validators, in the chain %v", state.Height, len(state.Validators), state.ChainStart())
	}
	for _, v := range state.Validators {
		if len(v.Generations) != 2 {
			t.Errorf("validator %v has %d generations", v.PublicKey, len(v.Generations))
		}
	}
}

// The fuzzer cannot forge a signature, so each entry is signed after it was drawn.
func FuzzEntries(f *testing.F) {
	base := everyKind(new(testing.T)).Entries
	for _, entry := range base {
		f.Add(DecidedFormat.Encode(&entry))
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		allocation.Check(t, data, func() { _, _ = DecidedFormat.Decode(data) })
		drawn, err := DecidedFormat.Decode(data)
		if err != nil {
			return
		}
		entries := base[:max(1, min(drawn.Height, uint64(len(base))))-1]
		r := &replica{&oldlog.Pool{State: testpool.Must(Fold(usualDefinition, entries)), Entries: entries}, t}
		_ = r.offer(*drawn)
		if drawn.Mandate != nil {
			drawn.Mandate = oldlog.Mandate(r.State, drawn.Mandate.Order)
		}
		_ = r.offer(oldlog.Decide(r.State, drawn.Change))
		r.Entries = slices.Clip(r.Entries)
		if _, err := Begin(usualDefinition, 0, r.Entries); err != nil {
			t.Errorf("a log that folds begins no lane: %v", err)
		}
		if _, err := testpool.Must(Verify(usualDefinition, r.Entries)).Carry(r.Opening()); err != nil {
			t.Errorf("a log that folds cannot be migrated: %v", err)
		}
		// The drawn entry may have replaced the guardian whose key we have.
		if p := r.Lane(); p.Land(oldlog.Seal(p, r.Opening(), testpool.GuardianKey)) == nil {
			if _, err := poolstate.Restore(usualDefinition, 0, p.State.Snapshot()); err != nil {
				t.Errorf("the snapshot of a migrated log does not open: %v", err)
			}
		}
	})
}
