package keeper_test

import (
	"errors"
	"testing"

	"github.com/splitkey/splitkey/internal/lab/memdisk"
	"github.com/splitkey/splitkey/internal/node/keeper"
)

func TestATPMProvesNoRestoredFolderAndStillTheRealOne(t *testing.T) {
	m := booted(t, new(fakeTPM))
	stopAndRestore := func() {
		if err := errors.Join(m.Leave(), keeper.ForgetEmptyStore(m.tpm, identity)); err != nil {
			t.Fatal(err)
		}
		m.reboot()
	}
	stopAndRestore() // with no plan written, the stamp was that of any empty store
	m.start(memdisk.New())
	m.expect(noMatch, noMatch)

	m.Place(4)
	m.plans(0, 55, 4)
	stopAndRestore()
	m.start(m.disk)
	m.expect(noMatch, matchSince(4))
}
