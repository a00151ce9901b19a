package poollog_test

import (
	"crypto/ed25519"
	"slices"
	"testing"

	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/eth/anchor"
	"github.com/splitkey/splitkey/internal/keys/mandate"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/keys/poollog"
	"github.com/splitkey/splitkey/internal/keys/poolstate"
	"github.com/splitkey/splitkey/internal/lab/oldlog"
	"github.com/splitkey/splitkey/internal/lab/testpool"
)

// branch is one copy of an old log, with its guardian's key. Its methods return longer copies.
type branch struct {
	log      oldlog.Pool
	guardian ed25519.PrivateKey
}

func firstBranch() branch {
	old, _ := withImport()
	return branch{*old, testpool.GuardianKey}
}

func (b branch) with(decided poollog.Decided) branch {
	b.log.State, b.log.Entries = testpool.Must(b.log.State.Next(&decided.Entry)), append(slices.Clip(b.log.Entries), decided)
	return b
}

func (b branch) decide(order poollog.Order) poollog.Decided {
	return oldlog.Decide(b.log.State, poollog.Change{Mandate: oldlog.Mandate(b.log.State, order, b.guardian)})
}

func (b branch) withGuardian(number cluster.OperatorID) branch {
	next := testpool.Identity(100 + number)
	b = b.with(b.decide(poollog.Order{Guardian: &manifest.Guardian{Threshold: 1, Keys: []manifest.Key{manifest.KeyOf(next)}}}))
	b.guardian = next
	return b.with(oldlog.Decide(b.log.State, poollog.Change{Confirm: new(b.log.State.LastMandate)}))
}

func (b branch) takenOver(number poollog.Moment, endorsers ...cluster.OperatorID) branch {
	s := b.log.State
	decided := b.decide(poollog.Order{Takeover: &poollog.Takeover{
		Number: number, KeptHeight: s.Height, Kept: s.Entry, HotKey: s.HotKey.Key, Witnesses: testpool.IDs(5, 8),
	}})
	decided.Quorum = oldlog.Votes(poollog.Endorse, 0, decided.Entry, endorsers...)
	return b.with(decided)
}

func (b branch) opening(changes ...func(*mandate.OpenLane)) anchor.Append {
	order := b.log.Opening()
	for _, change := range changes {
		change(order)
	}
	return oldlog.Seal(oldlog.New(*b.log.State.Definition).Lane(), order, b.guardian)
}

func TestNoTwoCopiesOfTheOldLogTakeDifferentOpenings(t *testing.T) {
	first := firstBranch()
	witnessed := first.with(first.decide(poollog.Order{Witnesses: testpool.IDs(3, 6)}))
	changed, dropping := witnessed.withGuardian(1), witnessed.takenOver(1, 5, 6, 7)
	copies := map[string]branch{
		"the first": first, "new witnesses": witnessed, "a new guardian": changed, "a third guardian": changed.withGuardian(2),
		"a takeover": dropping, "a takeover's new guardian": dropping.withGuardian(3), "a rival takeover": changed.takenOver(2, 5, 6, 7),
	}
	for opener, theirs := range copies {
		opening := theirs.opening()
		for reader, ours := range copies {
			p := ours.log.Lane()
			if reader == opener {
				failsWith(t, p.Land(opening), nil)
				continue
			}
			record := theirs.log.Lane()
			failsWith(t, record.Land(opening), nil)
			if _, err := p.State.Fold(record.Records...); poolstate.WantedEnd(err) == theirs.log.State.Entry {
				continue
			}
			if p.Land(opening) == nil || !p.State.Unexplained() || p.Land(ours.opening()) == nil || !p.State.Unexplained() {
				t.Errorf("the copy with %s passes over the opening after %s", reader, opener)
			}
		}
	}
}

func TestAnOpeningThatCountsForNobodyBarsNoMigration(t *testing.T) {
	former := firstBranch()
	whole := former.withGuardian(1)
	madeUp := func(o *mandate.OpenLane) { o.End = manifest.Digest{1} }
	stranger, forger := branch{whole.log, testpool.Identity(8)}, branch{former.log, testpool.Identity(8)}
	forged := forger.decide(poollog.Order{Guardian: &manifest.Guardian{Threshold: 1, Keys: []manifest.Key{manifest.KeyOf(forger.guardian)}}})
	lane := whole.log.Lane()
	draft := poolstate.Entry{Mandate: lane.Mandate(mandate.Order{OpenLane: whole.log.Opening()}, whole.guardian)}
	unsigned := poolstate.Entry{Mandate: new(draft.Mandate.Unsigned())}
	for name, record := range map[string]anchor.Append{
		"a stranger's":                    stranger.opening(),
		"a stranger's, after another end": stranger.opening(madeUp),
		"a stranger's lineage": stranger.opening(madeUp, func(o *mandate.OpenLane) {
			o.Lineage = append(o.Lineage, poollog.DecidedFormat.Encode(&forged))
		}),
		"a draft that a stranger seals":        lane.Seal(stranger.guardian, draft),
		"a draft that a former guardian seals": lane.Seal(former.guardian, draft),
		"a draft with no quorum":               lane.Seal(whole.guardian, unsigned),
		"a former guardian's":                  former.opening(madeUp),
		"its end with no witnesses":            former.opening(func(o *mandate.OpenLane) { o.Witnesses = nil }),
		"its other heir's":                     former.withGuardian(2).opening(madeUp),
		"its takeover":                         former.takenOver(1, 8).opening(madeUp),
	} {
		p := whole.log.Lane()
		if p.Land(record) == nil || p.State.Unexplained() || p.Land(whole.opening()) != nil {
			t.Errorf("%s counts, or bars the migration", name)
		}
	}
}

func TestAnOpeningNeedsItsWholeLineage(t *testing.T) {
	first := firstBranch()
	whole := first.takenOver(1, 5, 6, 7).withGuardian(1)
	lineage := poollog.Lineage(whole.log.Entries)
	for name, shown := range map[string][][]byte{
		"none": nil, "no takeover": lineage[1:], "no guardian": lineage[:1], "garbage": {{1}},
		"no endorsement": append(poollog.Lineage(first.takenOver(1).log.Entries), lineage[1]),
	} {
		if whole.log.Lane().Land(whole.opening(func(o *mandate.OpenLane) { o.Lineage = shown })) == nil {
			t.Errorf("%s: the lane is open", name)
		}
	}
}

func TestALongLineageFitsAnOpening(t *testing.T) {
	b := firstBranch()
	for _, number := range testpool.IDs(1, 100) {
		b = b.withGuardian(number)
	}
	failsWith(t, b.log.Lane().Land(b.opening()), nil)
}

func TestTheLineagesOfStoredLogsHold(t *testing.T) {
	for _, name := range []string{"first", "takeovers"} {
		definition, entries := storedLog(name)
		if lineage := poollog.Lineage(entries); len(lineage) == 0 || !testpool.Must(poollog.Verify(definition, entries)).HasLineage(lineage) {
			t.Errorf("the log %q refuses its own lineage of %d entries", name, len(lineage))
		}
	}
}
