package vault

import (
	"errors"
	"io"
	"os"
	"path/filepath"
	"testing"

	"github.com/splitkey/splitkey/internal/base/disk"
	"github.com/splitkey/splitkey/internal/lab/memdisk"
)

// As tar does, the copier takes the file's size first, and reads no further.
func TestACopyThatStandsStillDuringASaveIsWhole(t *testing.T) {
	for _, readBefore := range []int{0, 2 * pageSize} {
		dir := t.TempDir()
		fs, _ := disk.OS(dir)
		p, copied := tell(t, fs, 2)
		copier, err := os.Open(filepath.Join(dir, pagedName))
		if err != nil {
			t.Fatal(err)
		}
		_, before := io.ReadFull(copier, copied[:readBefore])
		if err = p.Append(changeOf(3)); errors.Is(err, ErrNeedsRewrite) {
			err = p.Rewrite(alone(wholeOf(3)))
		}
		_, after := io.ReadFull(copier, copied[readBefore:])
		if err := errors.Join(before, err, after, copier.Close()); err != nil {
			t.Fatal(err)
		}
		if step, _, err := stepIn(diskWithPaged(copied)); step != 2 || err != nil {
			t.Errorf("after %d bytes: the copy is of step %d: %v", readBefore, step, err)
		}
		if step, _, err := stepIn(fs); step != 3 || err != nil {
			t.Errorf("the vault is of step %d: %v", step, err)
		}
	}
}

func TestAnErasureLeavesNoSecretInTheCopyOfAKilledRewrite(t *testing.T) {
	fs := memdisk.New()
	_, file := tell(t, fs, 2)
	planted := disk.Replace(fs, pagedName+".tmp", file)
	_, p, err := stepIn(fs)
	if err := errors.Join(planted, err, p.Sync(), p.Append(changeOf(3))); err != nil {
		t.Fatal(err)
	}
	if lowest := lowestSecretIn(fs.Durable()); lowest != story[3][0] {
		t.Errorf("some file has secret %d", lowest)
	}
}

func TestNothingIsAppendedToADamagedVault(t *testing.T) {
	_, file := tell(t, memdisk.New(), 1)
	for at := 100; at < len(file); at += pageSize {
		fs := memdisk.New()
		p, file := tell(t, fs, 1)
		wasDamaged := p.Damaged()
		file[at] ^= 1
		if err := disk.Replace(fs, pagedName, file); err != nil || wasDamaged || !p.Damaged() {
			t.Errorf("byte %d: damaged before %v, and after %v: %v", at, wasDamaged, p.Damaged(), err)
		}
		if err := p.Append(changeOf(2)); !errors.Is(err, ErrNeedsRewrite) {
			t.Errorf("byte %d: the append gives %v", at, err)
		}
	}
}

func TestABackupInAVaultsPlaceIsNoDamage(t *testing.T) {
	fs := memdisk.New()
	p, _ := tell(t, fs, 1)
	_, backup := tell(t, memdisk.New(), 2)
	if err := disk.Replace(fs, pagedName, backup); err != nil || p.Damaged() {
		t.Errorf("it would be overwritten: %v", err)
	}
}
