package migration

import (
	"errors"
	"strings"
	"testing"

	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/lab/testpool"
)

// The disks and the chain are the same whether the key was stopped after the disks were copied, or never.
func TestAnIdleImportMigratesOnlyByTheGuardiansWord(t *testing.T) {
	f := newFleet(t)
	if _, err := f.read(manifest.Digest{}).Opening(t.Context(), f.store(), present, Choices{}, f.watch); !errors.Is(err, ErrStopsUnnamed) {
		t.Errorf("with no word, it gives %v", err)
	}
	if _, err := f.draft(Choices{Stopped: []tbls.PublicKey{{1}}}); err == nil || !strings.Contains(err.Error(), "no imported key") {
		t.Errorf("another key gives %v", err)
	}
	for _, stopped := range [][]tbls.PublicKey{nil, {key}} {
		if halted := f.open(testpool.Must(f.draft(Choices{Stopped: stopped}))).InOrder()[0].Halted; halted != (stopped != nil) {
			t.Errorf("with %d keys named as stopped, it is halted: %v", len(stopped), halted)
		}
	}
}

func TestAChainThatCannotBeWatchedPassesNoKey(t *testing.T) {
	f, blind := newFleet(t), errors.New("no node can tell")
	watch := func([]tbls.PublicKey, map[tbls.PublicKey]duty.Epoch) (_, _ []tbls.PublicKey, _ error) {
		return nil, nil, blind
	}
	choices := Choices{NamesAllStops: true, Accepted: []tbls.PublicKey{key}}
	_, drafting := f.read(manifest.Digest{}).Opening(t.Context(), f.store(), present, choices, watch)
	sending := f.read(manifest.Digest{}).CheckDraft(t.Context(), f.store(), testpool.Must(f.draft(choices)), watch)
	if !errors.Is(drafting, blind) || !errors.Is(sending, blind) {
		t.Errorf("the draft gives %v, and its check %v", drafting, sending)
	}
}

func TestADraftIsStaleOnceItsKeyVotes(t *testing.T) {
	f := newFleet(t)
	order := testpool.Must(f.draft(Choices{}))
	f.isLive = true
	if err := f.read(manifest.Digest{}).CheckDraft(t.Context(), f.store(), order, f.watch); !errors.Is(err, ErrStaleDraft) {
		t.Errorf("got %v", err)
	}
	halting := testpool.Must(f.draft(Choices{Accepted: []tbls.PublicKey{key}}))
	testpool.Must(0, f.read(manifest.Digest{}).CheckDraft(t.Context(), f.store(), halting, f.watch))
}

// Its members' own check cannot see a next client that rests.
func TestTheGuardianIsAskedAboutAnImportThatAwaitsItsCheck(t *testing.T) {
	f := newFleet(t)
	f.each(testpool.IDs(5, 8), func(o *operator) { o.isChecking = true })
	if _, err := f.read(manifest.Digest{}).Opening(t.Context(), f.store(), present, Choices{}, f.watch); !errors.Is(err, ErrStopsUnnamed) {
		t.Errorf("with no word, it gives %v", err)
	}
	if !f.open(testpool.Must(f.draft(Choices{Stopped: []tbls.PublicKey{key}}))).InOrder()[0].Halted {
		t.Error("the key that is named is not halted")
	}
}
