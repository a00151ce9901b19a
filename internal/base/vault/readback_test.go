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
