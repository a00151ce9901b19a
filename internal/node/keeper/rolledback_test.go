package keeper_test

import (
	"bytes"
	"testing"
	"testing/cryptotest"

	"github.com/splitkey/splitkey/internal/base/tpm"
	"github.com/splitkey/splitkey/internal/core/slashing"
	"github.com/splitkey/splitkey/internal/lab/memdisk"
)

// The two worlds of the assumption that no TPM is rolled back. In one the machine was off, and in the other it has planned.
func TestATPMThatIsRolledBackWithItsDiskLooksLikeOneThatWasOff(t *testing.T) {
	stopped := func() *machine {
		cryptotest.SetGlobalRandom(t, 1) // both worlds draw the same claims
		m := booted(t, new(fakeTPM))
		m.plans(0, 45, 3)
		m.stops()
		return m
	}
	boots := func(m *machine, disk *memdisk.Disk, cell tpm.Contents) {
		m.tpm.contents = cell
		m.reboot()
		m.start(disk)
	}
	off, m := stopped(), stopped()
	oldDisk, oldCell := m.disk.Durable(), m.tpm.contents
	m.start(m.disk)
	m.Prove(m.Context())
	m.Place(3)
	m.plans(0, 55, 4)
	m.stops()
	newDisk, newCell := m.disk.Durable(), m.tpm.contents

	boots(off, off.disk, off.tpm.contents)
	boots(m, oldDisk, oldCell)
	store := func(m *machine) []byte {
		file, err := m.disk.ReadFile(slashing.File)
		if err != nil {
			t.Fatal(err)
		}
		return file
	}
	if !bytes.Equal(store(m), store(off)) || m.tpm.contents != off.tpm.contents {
		t.Fatal("the two worlds differ, so a rule could tell them apart")
	}
	off.expect(noMatch, matchSince(3))
	m.expect(noMatch, matchSince(3))

	// Either one that goes back alone proves nothing.
	boots(m, oldDisk, newCell)
	m.expect(noMatch, noMatch)
	boots(m, newDisk, oldCell)
	m.expect(noMatch, noMatch)
}
