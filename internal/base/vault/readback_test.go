package vault

import (
	"bytes"
	"errors"
	"testing"

	"github.com/splitkey/splitkey/internal/base/disk"
	"github.com/splitkey/splitkey/internal/lab/memdisk"
)

// linked is a folder whose files have second names.
type linked struct{ disk.FS }

func (linked) Edit(string) (disk.Editable, error) { return nil, errors.New("it has a second name") }

func TestAVaultWithARuinedBeginningOrASecondNameIsDamaged(t *testing.T) {
	for _, isLinked := range []bool{false, true} {
		fs := memdisk.New()
		p, sound := tell(t, fs, 1)
		if isLinked {
			p.vault.fs = linked{fs}
		}
		zeroed := bytes.Clone(sound)
		clear(zeroed[:2*pageSize])
		for name, file := range map[string][]byte{"sound": sound, "empty": nil, "zeroed": zeroed} {
			if err := disk.Replace(fs, pagedName, file); err != nil || p.Damaged() != (name != "sound") {
				t.Errorf("%s, and linked %v: damaged is %v (%v)", name, isLinked, p.Damaged(), err)
			}
		}
	}
}

func TestEachFileThatWouldNotOpenIsDamaged(t *testing.T) {
	fs := memdisk.New()
	p, ours := tell(t, fs, 1)
	backup, err := p.Copy(alone(wholeOf(1)))
	must(t, errors.Join(err, disk.Replace(fs, pagedName, backup)))
	if p.Condition() != Replaced {
		t.Error("a whole backup in its place would be overwritten")
	}
	for _, sound := range [][]byte{ours, backup} {
		for at := 0; at < len(sound); at += 512 {
			ruined := bytes.Clone(sound)
			clear(ruined[at:min(at+pageSize, len(ruined))])
			for _, file := range [][]byte{sound[:at], ruined} {
				if must(t, disk.Replace(fs, pagedName, file)); !p.Damaged() {
					t.Errorf("a file of %d bytes that is harmed from byte %d on is not damaged", len(file), at)
				}
			}
		}
	}
}
