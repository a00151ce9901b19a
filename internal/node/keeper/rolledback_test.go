package keeper_test

import (
	"testing"

	"github.com/splitkey/splitkey/internal/lab/known"
)

func TestATPMThatIsRolledBackWithItsDiskProvesNoStart(t *testing.T) {
	known.Bug(t, "S1887", "the TPM proves a disk that lacks a plan")
	m := booted(t, new(fakeTPM))
	m.plans(0, 45, 3)
	m.stops()
	image, contents := m.disk.Durable(), m.tpm.contents
	m.start(m.disk)
	m.Prove(m.Context())
	m.Place(4)
	m.plans(0, 55, 4)
	m.tpm.contents = contents
	m.reboot()
	m.start(image)
	if _, byTPM := m.Prove(m.Context()); byTPM != noMatch {
		t.Error("the TPM proves a disk that lacks a plan")
	}
}
