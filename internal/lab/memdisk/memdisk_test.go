package memdisk

import (
	"errors"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/splitkey/splitkey/internal/base/disk"
)

func must(t *testing.T, errs ...error) {
	t.Helper()
	if err := errors.Join(errs...); err != nil {
		t.Fatal(err)
	}
}

// withFile returns a disk on which "f" durably holds "ab", and that file, open for more.
func withFile(t *testing.T) (*Disk, disk.File) {
	d := New()
	f, err := d.Create("f")
	must(t, err)
	must(t, disk.WriteSynced(f, []byte("ab")), d.SyncDir())
	return d, f
}

func write(f disk.File, text string) error {
	_, err := f.Write([]byte(text))
	return err
}

func describe(d *Disk) string {
	var files []string
	for _, name := range d.Names() {
		data, _ := d.ReadFile(name)
		files = append(files, name+"="+strings.ReplaceAll(string(data), "\x00", "_"))
	}
	return strings.Join(files, " ")
}

// outcomes returns all that a power cut can leave, and checks that a seed always leaves the same.
func outcomes(t *testing.T, d *Disk) []string {
	seen := map[string]bool{}
	for seed := range uint64(500) {
		a, b := d.Clone(), d.Clone()
		a.PowerCut(rand.New(rand.NewPCG(seed, 0)))
		b.PowerCut(rand.New(rand.NewPCG(seed, 0)))
		if describe(a) != describe(b) || describe(a) != describe(a.Durable()) {
			t.Fatalf("seed %d left %q and %q, of which %q is durable", seed, describe(a), describe(b), describe(a.Durable()))
		}
		seen[describe(a)] = true
	}
	return slices.Sorted(maps.Keys(seen))
}

func TestWhatAPowerCutLeaves(t *testing.T) {
	for name, c := range map[string]struct {
		act           func(*Disk, disk.File) error
		live, durable string
		outcomes      []string
	}{
		"unsynced data": {
			func(_ *Disk, f disk.File) error { return write(f, "cd") },
			"f=abcd", "f=ab", []string{"f=ab", "f=ab__", "f=abc", "f=abc_", "f=abcd"},
		},
		"unsynced truncation": {
			func(d *Disk, _ disk.File) error { _, err := d.Create("f"); return err },
			"f=", "f=ab", []string{"f=", "f=ab"},
		},
		"synced file with an unsynced name": {
			func(d *Disk, _ disk.File) error {
				g, err := d.Create("g")
				return errors.Join(err, disk.WriteSynced(g, []byte("x")))
			},
			"f=ab g=x", "f=ab", []string{"f=ab", "f=ab g=x"},
		},
		"unsynced rename": {
			func(d *Disk, _ disk.File) error { return d.Rename("f", "g") },
			"g=ab", "f=ab", []string{"f=ab", "g=ab"},
		},
		"a failed sync, and then a good one": {
			func(d *Disk, f disk.File) error {
				d.SetHook(func(op Op) error { return map[Kind]error{Sync: errors.New("I/O error")}[op.Kind] })
				if disk.WriteSynced(f, []byte("cd")) == nil {
					return errors.New("the hook did not fail the sync")
				}
				d.SetHook(nil)
				return disk.WriteSynced(f, []byte("e"))
			},
			"f=abcde", "f=ab__e", []string{"f=ab__e"},
		},
		"a short write": {
			func(d *Disk, f disk.File) error {
				d.SetHook(func(op Op) error { return map[Kind]error{Write: ShortWrite(1)}[op.Kind] })
				if write(f, "cd") == nil {
					return errors.New("the hook did not fail the write")
				}
				return f.Sync()
			},
			"f=abc", "f=abc", []string{"f=abc"},
		},
	} {
		t.Run(name, func(t *testing.T) {
			d, f := withFile(t)
			must(t, c.act(d, f))
			if got := outcomes(t, d); !slices.Equal(got, c.outcomes) {
				t.Errorf("a power cut leaves %q, want %q", got, c.outcomes)
			}
			if live, durable := describe(d), describe(d.Durable()); live != c.live || durable != c.durable {
				t.Errorf("live %q and durable %q, want %q and %q", live, durable, c.live, c.durable)
			}
		})
	}
}

func TestSectorsArriveOutOfOrder(t *testing.T) {
	d, f := withFile(t)
	must(t, write(f, strings.Repeat("c", sectorSize)))
	if want := "f=ab" + strings.Repeat("_", sectorSize-2) + "cc"; !slices.Contains(outcomes(t, d), want) {
		t.Error("the second sector never arrived without the first")
	}
}

func TestCopiesAreIndependentAndOldFilesDie(t *testing.T) {
	d, f := withFile(t)
	random := rand.New(rand.NewPCG(1, 0))
	clone, image := d.Clone(), d.Durable()
	if !d.Corrupt("f", random) || d.Corrupt("missing", random) || describe(d.Durable()) == "f=ab" {
		t.Errorf("corruption left %q", describe(d.Durable()))
	}
	if describe(clone) != "f=ab" || describe(image) != "f=ab" {
		t.Errorf("the copies changed to %q and %q", describe(clone), describe(image))
	}
	if d.PowerCut(random); write(f, "x") == nil || f.Sync() == nil {
		t.Error("a file stayed open through a power cut")
	}
}
