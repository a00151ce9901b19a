package logkeeper

import (
	"bytes"
	"os"
	"slices"
	"testing"

	"github.com/splitkey/splitkey/internal/keys/mandate"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/lab/allocation"
	"github.com/splitkey/splitkey/internal/lab/ledger"
	"github.com/splitkey/splitkey/internal/lab/samples"
	"github.com/splitkey/splitkey/internal/lab/testpool"
)

func TestSampleFiles(t *testing.T) {
	samples.CheckFilled(t, RecordFormat)
	samples.CheckFilled(t, MarkFormat)
	samples.CheckFilled(t, FoldFormat)
}

// order writes full mandates for new keys, which cost no proof.
func (w *world) order(mandates int) {
	w.write(func() {
		for range mandates {
			validatorIDs := make([]manifest.Digest, mandate.MaxItems)
			for i := range validatorIDs {
				validatorIDs[i] = testpool.ValidatorID(w.State.Count() + i)
			}
			must(w, w.Order(testpool.Create(members, validatorIDs...)))
		}
	})
	for len(w.ledger.Records(w.State.Lane.ID)) < w.sent {
		w.pass(slot)
	}
}

func (w *world) expectStored(k *running) {
	w.Helper()
	stored := StoredLogs(k.Folder, k.Self.Identity, 0)[poolID]
	if stored.Final == nil || !bytes.Equal(stored.Final.Snapshot(), w.State.Snapshot()) {
		w.Error("the files do not fold to the pool's state")
	}
	if reach, _ := k.Reach(poolID); stored.Reach != reach {
		w.Errorf("the files reach epoch %d, and the keeper epoch %d", stored.Reach, reach)
	}
}

func flipByte(path string, at func(size int) int) error {
	data := testpool.Must(os.ReadFile(path))
	data[at(len(data))] ^= 1
	return os.WriteFile(path, data, 0o600)
}

func TestDamagedFileCostsOnlyWhatItHeld(t *testing.T) {
	const all = 9 * mandate.MaxItems
	middle := func(size int) int { return size / 2 }
	for name, c := range map[string]struct {
		suffix     string
		damage     func(path string) error
		validators int
		hasView    bool
	}{
		"none":              {"state", func(string) error { return nil }, all, true},
		"the snapshot":      {"state", func(path string) error { return flipByte(path, middle) }, all, true},
		"the final reading": {"final", func(path string) error { return flipByte(path, middle) }, all, false},
		"a record":          {"records", func(path string) error { return flipByte(path, middle) }, 4 * mandate.MaxItems, false},
		"a length":          {"records", func(path string) error { return flipByte(path, func(int) int { return 0 }) }, 0, false},
		"no records":        {"records", os.Remove, 0, false},
	} {
		t.Run(name, func(t *testing.T) {
			run(t, newTestPool, func(w *world) {
				w.order(9)
				w.finalise()
				k := w.start(1, "")
				k.stop()
				must(w, c.damage(k.file(c.suffix)))
				w.ledger.SetFault(1, ledger.Fault{Down: true})
				k = w.restart(k)
				w.expect(k, c.validators, c.validators, NodeFails)
				if _, err := k.View(w.Context(), poolID, w.epoch()); (err == nil) != c.hasView {
					w.Errorf("the view: %v", err)
				}
				w.ledger.SetFault(1, ledger.Fault{})
				w.pass(slot)
				w.expect(k, all, all, "")
				w.expectStored(k)
			})
		})
	}
}

func TestFileThatIsPutBackUnderARunningOperatorIsMended(t *testing.T) {
	run(t, newTestPool, func(w *world) {
		k := w.start(1, "")
		w.create(1)
		w.finalise()
		backup := testpool.Must(os.ReadFile(k.file("records")))
		w.create(1)
		w.finalise()
		must(w, os.WriteFile(k.file("records"), backup, 0o600))
		w.create(1)
		w.finalise()
		w.expect(k, 3, 3, "")
		w.expectStored(k)
	})
}

func TestFailedSaveStopsNothing(t *testing.T) {
	run(t, newTestPool, func(w *world) {
		k := w.start(1, "")
		blocked := string(newArchive(k.Folder, poolID, k.Self.Identity, nil).records)
		must(w, os.Mkdir(blocked, 0o700))
		w.create(1)
		w.finalise()
		if w.expect(k, 1, 1, ""); k.Health()[0].Unsaved == "" {
			w.Error("the failure is not reported")
		}
		must(w, os.Remove(blocked))
		w.ledger.SetFault(1, ledger.Fault{NoHistory: true})
		if w.pass(slot); k.Health()[0].Unsaved != "" {
			w.Error("the failure is still reported")
		}
		w.expectStored(k)
	})
}

func TestOnlyAnOperatorWithSeveralPoolsBoundsALog(t *testing.T) {
	run(t, newTestPool, func(w *world) {
		for w.order(1); w.State.Spent() < 1100<<10; {
			w.order(10)
		}
		w.finalise()
		small := func(c *Config) { c.RoomMiB = 1 }
		other := testpool.Definition(5, func(d *manifest.PoolDefinition) { d.Name = "waverly" })
		single, several := w.start(1, "", small), w.start(2, folderOf(w, definition, other), small)
		w.expect(single, w.State.Count(), w.State.Count(), "")
		health := several.Health()
		if health[0].Cause != Full || health[1].Cause != "" || !slices.Equal(several.ShortOfRoom(), []string{"tidewell"}) {
			w.Errorf("got %+v", health)
		}
		if _, err := several.View(w.Context(), poolID, w.epoch()); err == nil {
			w.Error("a full log gives a view")
		}
	})
}

func FuzzFiles(f *testing.F) {
	p := newTestPool()
	first := p.State
	must(f, p.Order(testpool.Create(members, testpool.ValidatorID(0))))
	f.Add(RecordFormat.Encode(&storedRecord{Lane: first.Lane.ID, Record: p.Records[0]}))
	f.Add(MarkFormat.Encode(&finalMark{Lane: first.Lane.ID}))
	f.Add([]byte{0xff, 0xff, 0xff, 0xff, 0, 0, 0, 0})
	a := newArchive(f.TempDir(), poolID, testpool.Record(1).Identity, nil)
	f.Fuzz(func(t *testing.T, item []byte) {
		for _, data := range [][]byte{item, appendFrame(nil, item)} {
			for _, file := range []frameFile{a.records, a.mark, a.snapshot} {
				must(t, os.WriteFile(string(file), data, 0o600))
			}
			allocation.CheckWith(t, 1<<20, data, func() {
				final, _ := a.load(first)
				a.loadMark(final)
			})
		}
	})
}
