package vault

import (
	"errors"
	"slices"
	"testing"

	"github.com/splitkey/splitkey/internal/lab/known"
	"github.com/splitkey/splitkey/internal/lab/memdisk"
)

// A vault that a disk has cut short must not start as an earlier state. So only a restore takes such a copy.
func TestACopyWhoseSizeWasTakenBeforeASaveIsACutVaultAndIsSalvaged(t *testing.T) {
	fs := memdisk.New()
	p, before := tell(t, fs, 2)
	must(t, p.Append(changeOf(3)))
	after, _ := fs.ReadFile(pagedName)
	cut := after[:len(before)]
	if _, _, err := stepIn(diskWithPaged(cut)); !errors.Is(err, ErrDamaged) {
		t.Errorf("a vault that lacks a confirmed save opens with %v", err)
	}
	expectSalvaged(t, cut, wholeOf(3).Added)
}

func TestACopyWhoseSizeWasTakenBeforeAppendsLacksOnlyWhatTheyErased(t *testing.T) {
	for _, restarts := range []bool{false, true} {
		fs := memdisk.New()
		p, file := tell(t, fs, 0)
		var sizes []int
		for step := 1; step < len(story); step++ {
			sizes = append(sizes, len(file))
			must(t, p.Append(changeOf(step)))
			file, _ = fs.ReadFile(pagedName)
			if lowest := lowestSecretIn(fs); lowest < story[step][0] {
				t.Fatalf("step %d has left the erased secret %d", step, lowest)
			}
			for sized, size := range sizes {
				expectSalvaged(t, file[:size], secretsFrom(story[step][0], story[sized][1]))
			}
			if restarts {
				_, p, _ = stepIn(fs)
			}
		}
	}
}

// As when saves have made the file longer since, and a later one compacts it.
func TestACopyWhoseSizeWasTakenBeforeALongerRewriteHasItsSecrets(t *testing.T) {
	known.Bug(t, "L964", `the copy cannot be salvaged`)
	fs := memdisk.New()
	p, before := tell(t, fs, 0)
	must(t, p.Rewrite(&Change{Write: writerOf(nil), Added: secretsFrom(0, 300)}))
	after, _ := fs.ReadFile(pagedName)
	expectSalvaged(t, after[:len(before)], wholeOf(0).Added)
}

func expectSalvaged(t *testing.T, file []byte, want []Secret) {
	t.Helper()
	_, opened, err := SalvagePaged(diskWithPaged(file), pagedName, "operator", pagedPassword)
	if err != nil {
		t.Fatalf("the copy cannot be salvaged: %v", err)
	}
	if lost := slices.DeleteFunc(want, func(s Secret) bool { return slices.Contains(opened.Secrets, s) }); len(lost) > 0 {
		t.Errorf("a copy of %d bytes lacks %d secrets that were not erased", len(file), len(lost))
	}
}
