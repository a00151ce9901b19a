package poollog_test

import (
	"testing"

	"github.com/splitkey/splitkey/internal/keys/mandate"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/keys/poollog"
	"github.com/splitkey/splitkey/internal/lab/known"
	"github.com/splitkey/splitkey/internal/lab/oldlog"
	"github.com/splitkey/splitkey/internal/lab/testpool"
)

// The pool has changed its guardian, and changed back. The guardian in between claims a longer log.
func TestAFormerGuardianAloneCannotBarTheMigration(t *testing.T) {
	first := firstBranch()
	between := first.withGuardian(1)
	back := between.with(between.decide(poollog.Order{Guardian: &first.log.State.Guardian}))
	back = back.with(oldlog.Decide(back.log.State, poollog.Change{Confirm: new(back.log.State.LastMandate)}))
	back.guardian = first.guardian

	undisturbed := back.log.Lane()
	if verdict := undisturbed.Land(back.opening()); !undisturbed.State.Opened {
		t.Fatalf("the opening does not count even by itself: %v", verdict)
	}

	pool := back.log.Lane()
	madeUp := between.opening(func(o *mandate.OpenLane) { o.End = manifest.Digest{1} })
	if verdict := pool.Land(madeUp); pool.State.Opened {
		t.Fatalf("the former guardian has opened the lane: %v", verdict)
	}
	if verdict := pool.Land(back.opening()); !pool.State.Opened {
		t.Errorf("the true opening is barred: %v", verdict)
	}
}

// The pool has named a guardian, and never confirmed it. That guardian claims a log in which it took over.
func TestAGuardianThatNeverTookOverCannotBarTheMigration(t *testing.T) {
	known.Bug(t, "X941", "the true opening is barred")
	first := firstBranch()
	claimed := first.withGuardian(1)
	named := first.with(claimed.log.Entries[len(claimed.log.Entries)-2])

	undisturbed := named.log.Lane()
	if verdict := undisturbed.Land(named.opening()); !undisturbed.State.Opened {
		t.Fatalf("the opening does not count even by itself: %v", verdict)
	}

	pool := named.log.Lane()
	if verdict := pool.Land(claimed.opening(func(o *mandate.OpenLane) { o.End = manifest.Digest{1} })); pool.State.Opened {
		t.Fatalf("the named guardian has opened the lane: %v", verdict)
	}
	if verdict := pool.Land(named.opening()); !pool.State.Opened {
		t.Errorf("the true opening is barred: %v", verdict)
	}
}

// expectNoBar has a former guardian claim a longer log than a pool's.
func expectNoBar(t *testing.T, whole, former branch, moreLinks ...[]byte) {
	t.Helper()
	pool := whole.log.Lane()
	madeUp := former.opening(func(o *mandate.OpenLane) { o.End, o.Lineage = manifest.Digest{1}, append(o.Lineage, moreLinks...) })
	if verdict := pool.Land(madeUp); pool.State.Opened {
		t.Fatalf("the former guardian has opened the lane: %v", verdict)
	}
	if verdict := pool.Land(whole.opening()); !pool.State.Opened {
		t.Errorf("the true opening is barred: %v", verdict)
	}
}

func TestAnotherGuardiansTakeoverHelpsNoFormerOneToBarTheMigration(t *testing.T) {
	before := firstBranch()
	after := before.withGuardian(1).takenOver(1, 5, 6, 7).withGuardian(2)
	whole := after.withGuardian(3)
	expectNoBar(t, whole, before)
	expectNoBar(t, whole, after)
}

func TestAFormerGuardianThatHasSignedATakeoverCannotBarTheMigration(t *testing.T) {
	known.Bug(t, "M162", "the true opening is barred")
	former := firstBranch()
	expectNoBar(t, former.takenOver(1, 5, 6, 7).withGuardian(1), former)
}

// A guardian makes four operators up, and has them sign the end of a log in which they are the witnesses. If that log
// exists, the same record is a true opening. The reader has the same copy either way, so it must mind both or neither.
func TestSomeFalseOpeningsAreTrueOnesOfALogThatTheReaderCannotRuleOut(t *testing.T) {
	first := firstBranch()
	confirmed := first.withGuardian(1)
	for name, c := range map[string]struct{ reader, theirs branch }{
		"a guardian that is only named": {first.with(confirmed.log.Entries[len(confirmed.log.Entries)-2]), confirmed},
		"the signer of a takeover":      {first.takenOver(1, 5, 6, 7).withGuardian(1), first},
	} {
		newcomers := testpool.IDs(21, 24)
		var records []manifest.OperatorRecord
		for _, id := range newcomers {
			records = append(records, testpool.Record(id))
		}
		longer := c.theirs.with(c.theirs.decide(poollog.Order{Admit: records}))
		longer = longer.with(oldlog.Decide(longer.log.State, poollog.Change{Confirm: new(longer.log.State.LastMandate)}))
		longer = longer.with(longer.decide(poollog.Order{Witnesses: newcomers}))

		forged := c.theirs.opening(func(o *mandate.OpenLane) {
			o.End, o.Witnesses = longer.log.State.Entry, nil
			for _, id := range newcomers[:3] {
				o.Witnesses = append(o.Witnesses, mandate.SignedEnd{Witness: id, Signature: poollog.SignEnd(testpool.Identity(id), o.End)})
			}
		})
		failsWith(t, longer.log.Lane().Land(forged), nil)
		if ours := c.reader.log.Lane(); ours.Land(forged) == nil || !ours.State.Unexplained() {
			t.Errorf("%s: the reader passes over an opening that others have taken", name)
		}
	}
}

// Upgraded witnesses endorse the dead end for whoever asks, and any guardian can sign it.
func TestTheDeadEndsEndorsementsHelpNoFormerGuardianToBarTheMigration(t *testing.T) {
	former := firstBranch()
	whole := former.withGuardian(1)
	witnesses := whole.log.State.Witnesses.IDs()
	deadEnd := poollog.DeadEnd(whole.log.State.Pool, witnesses)
	deadEnd.Quorum = oldlog.Votes(poollog.Endorse, 0, deadEnd.Entry, witnesses...)
	deadEnd.Mandate.Sign(former.guardian)
	expectNoBar(t, whole, former, poollog.DecidedFormat.Encode(deadEnd))
}
