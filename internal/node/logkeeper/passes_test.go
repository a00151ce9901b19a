package logkeeper

import (
	"context"
	"crypto/ed25519"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/lab/testpool"
)

func TestOnlyTheLatestPassesOfTheGuardianCount(t *testing.T) {
	folder := t.TempDir()
	must(t, os.WriteFile(filepath.Join(folder, "pool.json"), definition.Text(), 0o600))
	k := newKeeper(folder)
	holder := func(number uint64) manifest.Key { return manifest.Key{1, byte(number)} }
	show := func(signer ed25519.PrivateKey, number uint64) {
		k.ShowPass(holder(number), manifest.SignPass(signer, holder(number), number))
	}

	show(testpool.HotKey, 1)
	k.ShowPass(holder(1), manifest.SignPass(testpool.GuardianKey, holder(2), 1))
	if k.Admits(holder(1)) {
		t.Error("the hot key's pass counts, or another holder's")
	}

	for number := range uint64(passesKept + 1) {
		show(testpool.GuardianKey, number)
	}
	show(testpool.GuardianKey, 0)
	if k.Admits(holder(0)) {
		t.Error("a guardian key gets any number of places")
	}
	for number := uint64(1); number <= passesKept; number++ {
		if k.Access(poolID, holder(number)) != PassHolder {
			t.Errorf("pass %d does not count", number)
		}
	}
}

func TestAPassWaitsBehindNoOtherKey(t *testing.T) {
	folder := t.TempDir()
	must(t, os.WriteFile(filepath.Join(folder, "pool.json"), definition.Text(), 0o600))
	k := newKeeper(folder)
	holder := manifest.Key{1}
	k.ShowPass(holder, manifest.SignPass(testpool.GuardianKey, holder, 1))
	hungUp := make(chan struct{})
	close(hungUp)

	for _, key := range []manifest.Key{manifest.KeyOf(testpool.HotKey), manifest.KeyOf(manifest.ReaderKey(poolID))} {
		_, err := call{pool: k.pools()[poolID], caller: key}.awaitTurn()
		must(t, err)
		_, err = call{pool: k.pools()[poolID], caller: key, hungUp: hungUp}.awaitTurn()
		if err == nil {
			t.Error("a second request of one key gets to the log, though its connection is closed")
		}
	}
	giveUp, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	_, err := call{pool: k.pools()[poolID], caller: holder, hungUp: giveUp.Done()}.awaitTurn()
	must(t, err)
}
