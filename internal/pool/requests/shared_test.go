package requests

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/splitkey/splitkey/internal/eth/anchor"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/lab/known"
	"github.com/splitkey/splitkey/internal/lab/samples"
	"github.com/splitkey/splitkey/internal/pool/store"
)

func TestTheSampleOfWrittenWithdrawalsIsRead(t *testing.T) { samples.CheckFilled(t, sharedFormat) }

func TestTheSampleOfUnsentTransfersIsRead(t *testing.T) { samples.CheckFilled(t, unsentFormat) }

func TestFoldersThatShareAStoreKnowEachOthersWithdrawals(t *testing.T) {
	first, second := t.TempDir(), t.TempDir()
	shared := must(store.Open(t.Context(), filepath.Join(t.TempDir(), "pool.db"), manifest.Digest{1}, nil))
	defer func() { _ = shared.Close() }()
	both := []Request{{Call: anchor.Call{Data: []byte{1}}}, {Call: anchor.Call{Data: []byte{2}}}}
	write := func(what, dir string, again bool) string {
		written := must(WriteOnce(shared, dir, Withdrawals, 1, both))
		if written.Again != again {
			t.Errorf("%s counts as a repeat: %v", what, written.Again)
		}
		return written.Dir
	}
	inFirst := write("the first set", first, false)
	if _, err := WriteOnce(shared, second, Withdrawals, 1, both[1:]); !errors.Is(err, ErrWrittenBefore) {
		t.Fatalf("a part of the other folder's set gives %v", err)
	}
	inSecond := write("the other folder's repeat", second, true)
	must(0, errors.Join(os.RemoveAll(inFirst), os.RemoveAll(inSecond)))
	write("a set that was moved away", first, false)
	write("the other folder's repeat of that", second, true)
}

func TestFoldersWithTheirOwnStoresKnowEachOthersWithdrawals(t *testing.T) {
	known.Bug(t, "W1423", "the repeat is called new")
	for _, isRepeat := range []bool{false, true} {
		dir := t.TempDir()
		own := must(store.Open(t.Context(), filepath.Join(dir, "pool.db"), manifest.Digest{1}, nil))
		written := must(WriteOnce(own, dir, Withdrawals, 1, []Request{{Call: anchor.Call{Data: []byte{1}}}}))
		if must(0, own.Close()); isRepeat && !written.Again {
			t.Error("the repeat is called new")
		}
	}
}
