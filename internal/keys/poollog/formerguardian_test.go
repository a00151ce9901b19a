package poollog_test

import (
	"testing"

	"github.com/splitkey/splitkey/internal/keys/mandate"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/keys/poollog"
	"github.com/splitkey/splitkey/internal/lab/known"
	"github.com/splitkey/splitkey/internal/lab/oldlog"
)

// The pool has changed its guardian, and changed back. The guardian in between claims a longer log.
func TestAFormerGuardianAloneCannotBarTheMigration(t *testing.T) {
	known.Bug(t, "M162", "the true opening is barred")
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
