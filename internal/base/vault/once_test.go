package vault

import (
	"errors"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/splitkey/splitkey/internal/base/disk"
)

func TestOfSeveralCreationsAtOnceOneSucceeds(t *testing.T) {
	fs, err := disk.OS(t.TempDir())
	must(t, err)
	password, cost := PasswordOf("a long password"), Cost{KiB: 8 << 10, Passes: 2, Lanes: 1}
	var makers sync.WaitGroup
	var made atomic.Int32
	for maker := range byte(6) {
		makers.Go(func() {
			_, err := Create(fs, "key", "test", password, cost, []byte{maker})
			if errors.Is(err, ErrExists) {
				return
			}
			made.Add(1)
			if _, kept, _ := Open(fs, "key", "test", password); err != nil || string(kept) != string(maker) {
				t.Errorf("maker %d finds %v in its vault: %v", maker, kept, err)
			}
		})
	}
	makers.Wait()
	if made.Load() != 1 {
		t.Errorf("%d makers believe that the vault is theirs", made.Load())
	}
}
