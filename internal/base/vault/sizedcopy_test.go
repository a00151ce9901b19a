package vault

import (
	"errors"
	"slices"
	"testing"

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

func TestEachChangeOfAWholeFileIsWhereItsSizeSays(t *testing.T) {
	fs, ends := memdisk.New(), []int{EmptySize}
	var changes []*Change
	for i, data := range []int{0, 4016, 4017, 9000} {
		changes = append(changes, &Change{Write: writerOf(make([]byte, data)), Added: secretsFrom(200*i, 200*i+63*i)})
		ends = append(ends, ends[i]+SizeOf(data, 63*i))
	}
	p, err := CreatePaged(fs, pagedName, "operator", pagedPassword, Light, slices.Values(changes))
	must(t, err)
	found := []int{EmptySize}
	for _, end := range p.Past {
		found = append(found, end)
	}
	file, _ := fs.ReadFile(pagedName)
	if !slices.Equal(found, ends) || len(file) != ends[len(ends)-1] {
		t.Fatalf("the changes of a file of %d bytes end at %v, want %v", len(file), found, ends)
	}
	for _, end := range ends[1 : len(ends)-1] {
		if _, _, err := OpenPaged(diskWithPaged(file[:end]), pagedName, "operator", pagedPassword); !errors.Is(err, ErrDamaged) {
			t.Errorf("its first %d bytes open with %v", end, err)
		}
	}
	expectSalvaged(t, file[:ends[2]], secretsFrom(200, 263))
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
