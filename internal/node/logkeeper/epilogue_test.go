package logkeeper

import (
	"os"
	"slices"
	"testing"

	"github.com/splitkey/splitkey/internal/eth/anchor"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/keys/keyapi"
	"github.com/splitkey/splitkey/internal/keys/mandate"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/keys/poollog"
	"github.com/splitkey/splitkey/internal/lab/oldlog"
	"github.com/splitkey/splitkey/internal/lab/testpool"
)

func (w migrating) writeEpilogue(epilogue poollog.Epilogue) {
	w.write(func() {
		_ = w.Land(testpool.Must(w.State.Lane.Write(testpool.HotKey, poollog.EpilogueFormat.Encode(&epilogue)))) // it is void
	})
}

func TestTheOldLogIsFoundOnceTheFoundersAreGone(t *testing.T) {
	keeper := []manifest.OperatorRecord{testpool.Record(9)}
	for name, c := range map[string]struct {
		write func(migrating)
		knows []manifest.OperatorRecord
		want  Cause
	}{
		"nothing names its keeper": {write: func(migrating) {}, want: NotMigrated},
		"the vault does":           {write: func(migrating) {}, knows: keeper},
		"the epilogue does":        {write: func(w migrating) { w.writeEpilogue(poollog.Epilogue{Operators: keeper}) }},
		"a later admission does": {write: func(w migrating) {
			w.write(func() { must(w, w.Order(mandate.Order{Admit: keeper})) })
		}},
	} {
		for _, witnessesChange := range []bool{false, true} { // the opening stops the fold, or is void in it
			t.Run(name, func(t *testing.T) {
				runMigrating(t, func(w migrating) {
					if witnessesChange {
						w.old.Order(poollog.Order{Witnesses: testpool.IDs(5, 8)})
					}
					w.open()
					c.write(w)
					w.upgrade(w.old.Entries, 9)
					k := w.start(10, "", func(cfg *Config) {
						cfg.Acquaintances = func(manifest.Digest) []manifest.OperatorRecord { return c.knows }
					})
					w.pass(3 * testpool.Epoch)
					if got := k.Health()[0]; got.Cause != c.want || k.Head(w.State.Pool).Opened != (c.want == "") {
						w.Errorf("got %+v, want the cause %q", got, c.want)
					}
				})
			})
		}
	}
}

func TestOnlyASignedDeadEndIsShownToTheEarlierRelease(t *testing.T) {
	runMigrating(t, func(w migrating) {
		w.open()
		w.upgrade(w.old.Entries, 5)
		image := w.start(1, "")
		shown := func() []poollog.Decided {
			conn := testpool.Must(image.Call(w.Context(), w.State.Pool, testpool.Record(5)))
			defer func() { _ = conn.Close() }()
			if standing, err := keyapi.Standing.AskOne(conn, keyapi.None{}, CallTime); err != nil || !standing.Answer.Head.AheadOf(w.old.State.Head()) {
				return nil
			}
			return testpool.Must(keyapi.Fetch.AskOne(conn, w.old.State.Head(), CallTime)).Answer
		}
		deadEnd := poollog.DeadEnd(w.State.Pool, members)
		deadEnd.Quorum = oldlog.Votes(poollog.Endorse, 0, deadEnd.Entry, 1, 2, 3)
		if w.writeEpilogue(poollog.Epilogue{DeadEnd: deadEnd}); shown() != nil {
			w.Error("it shows a dead end that the guardian has not signed")
		}
		deadEnd.Mandate.Sign(testpool.GuardianKey)
		w.writeEpilogue(poollog.Epilogue{DeadEnd: deadEnd})
		if entries := shown(); len(entries) != 1 || !w.old.State.TakesDeadEnd(&entries[0]) {
			w.Errorf("it shows %d entries, want the dead end", len(entries))
		}
	})
}

func TestABodyIsSavedOnceHoweverOftenItIsRepeated(t *testing.T) {
	run(t, newTestPool, func(w *world) {
		k := w.start(1, "")
		w.order(1)
		w.finalise()
		size := func() int64 { return testpool.Must(os.Stat(k.file("records"))).Size() }
		before, counted := size(), w.Sent()[0]
		void := w.State.Lane.Seal(testpool.HotKey, make([]byte, len(counted.Body))) // each copy of this is read again
		w.write(func() {
			for range 4 {
				_ = w.Land(anchor.Append{Lane: counted.Lane, Body: counted.Body}) // all three are void
				_ = w.Land(counted)
				_ = w.Land(void)
			}
		})
		w.finalise()
		if grown := size() - before; grown < int64(len(void.Body)) || grown > 2*int64(len(void.Body)) {
			w.Errorf("the file has grown by %d bytes, for one new body of %d", grown, len(void.Body))
		}
		w.expectStored(k)
	})
}

func TestACopyWithOnlyAnotherLastEntryFindsTheOpening(t *testing.T) {
	runMigrating(t, func(w migrating) {
		vouch := func(epoch duty.Epoch) poollog.Order { return poollog.Order{Vouch: &poollog.Vouch{Epoch: epoch}} }
		forked := append(slices.Clip(w.old.Entries), oldlog.Decide(w.old.State, poollog.Change{Mandate: oldlog.Mandate(w.old.State, vouch(1))}))
		w.old.Order(vouch(2))
		w.open()
		w.upgrade(w.old.Entries, 1)
		if k := w.upgrade(forked, 5); !k.Head(w.State.Pool).Opened {
			w.Errorf("it has not read the opening: %+v", k.Health())
		}
	})
}
