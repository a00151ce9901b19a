package migration

import (
	"errors"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/keys/poollog"
	"github.com/splitkey/splitkey/internal/lab/oldlog"
	"github.com/splitkey/splitkey/internal/lab/testpool"
	"github.com/splitkey/splitkey/internal/pool/store"
)

var unlogged = testpool.Secret(2).PublicKey()

func TestALockOnANewKeysFirstSharingRaisesADoubt(t *testing.T) {
	f := newFleet(t)
	f.lockOn(poollog.Outcome{ValidatorID: manifest.Digest{1}, PublicKey: unlogged}, 1, 2, 3)
	if _, err := f.draft(Choices{}); err == nil || !strings.Contains(err.Error(), "SEND NO DEPOSIT") {
		t.Errorf("got %v, want a doubt", err)
	}
	f.open(testpool.Must(f.draft(Choices{Accepted: []tbls.PublicKey{unlogged}})))
}

func TestWhenAKeyMayBeImportedAfterATakeover(t *testing.T) {
	notFollowing := func(o *operator) { o.ending = func(e *poollog.Ending) { e.Head.Takeover = 0 } }
	for name, c := range map[string]struct {
		prepare func(*fleet)
		refusal string
	}{
		"f witnesses are silent":      {func(f *fleet) { f.each(ids{1}, down) }, ""},
		"over f witnesses are silent": {func(f *fleet) { f.each(ids{1, 2}, down) }, "[1 2] do not answer"},
		"over f have yet to follow":   {func(f *fleet) { f.each(ids{1, 2}, notFollowing) }, "[1 2] do not answer"},
		"a retired witness answers": {func(f *fleet) {
			f.takeOver()
			f.Order(poollog.Order{Witnesses: testpool.IDs(2, 5)})
			f.Order(poollog.Order{Retire: ids{1}})
			f.each(ids{2}, down)
		}, ""},
		"one shows its import": {func(f *fleet) {
			f.operators[2].dropped = []poollog.Decided{oldlog.Decide(f.State, poollog.Change{Sharings: []poollog.Outcome{{PublicKey: unlogged}}})}
		}, "op2 has a sharing"},
		"a dropped entry names silent witnesses": {func(f *fleet) {
			naming := oldlog.Mandate(f.State, poollog.Order{Witnesses: testpool.IDs(3, 6)})
			f.operators[2].dropped = []poollog.Decided{oldlog.Decide(f.State, poollog.Change{Mandate: naming})}
			f.each(ids{5, 6}, down)
		}, "[5 6] do not answer"},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFleet(t)
			if c.prepare(f); f.State.Takeover == 0 {
				f.takeOver()
			}
			s := testpool.Must(store.Open(t.Context(), filepath.Join(t.TempDir(), "pool.db"), f.State.Pool, nil))
			defer func() { testpool.Must(0, s.Close()) }()
			err := f.read(f.State.Entry, f.Entries).CheckNoneDropped(t.Context(), s, map[tbls.PublicKey]bool{unlogged: true})
			if (err != nil) != (c.refusal != "") || err != nil && !strings.Contains(err.Error(), c.refusal) {
				t.Errorf("got %v, want %q", err, c.refusal)
			}
		})
	}
}

func TestADoubtPromisesNoHaltOfAGeneratedKeyThatTheLogLacks(t *testing.T) {
	f := newFleet(t)
	other := &oldlog.Pool{State: f.State, Entries: slices.Clip(f.Entries), Shares: f.Shares}
	other.Create(testpool.ValidatorID(2), testpool.Secret(2), testpool.IDs(1, 4))
	f.operators[2].dropped = other.Entries[len(other.Entries)-1:]
	_, err := f.draft(Choices{})
	doubted, isDoubt := errors.AsType[*DoubtError](err)
	if !isDoubt || len(doubted.Doubts) != 1 || doubted.Doubts[0].Halts || !strings.Contains(err.Error(), "CAN NEITHER HALT, MOVE NOR EXIT IT") {
		t.Errorf("got %v, want a doubt that promises no halt", err)
	}
}
