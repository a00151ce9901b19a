package doctor

import (
	"github.com/splitkey/splitkey/internal/base/tpm"
	"github.com/splitkey/splitkey/internal/node/monitor"
)

// checkTPM says whether the operator reaches its TPM, or whether a new operator could be made with one.
func (e *exam) checkTPM() {
	const withNone = "so after a reboot it may have to catch up"
	if e.Machine.Root == nil {
		e.Machine = tpm.ThisMachine()
	}
	switch {
	case e.record.TPMIndex == 0:
		if err := e.Machine.CheckUsable(); err != nil {
			e.note(Healthy, "", "the operator has none, %s. None can be used here: %v", withNone, err)
		} else {
			e.note(Healthy, "", "the operator has none, %s. A new operator can use this machine's: `splitkey init --tpm`", withNone)
		}
	case e.live != nil: // whose service may have other rights to the device than we have
		if e.live.Stamps.TPMFault == "" {
			e.note(Healthy, "", "the running operator reaches its TPM")
		}
	case e.pinned == nil:
		e.note(Warning, "Fix the folder first.", "the operator's TPM cannot be tried without its vault")
	default:
		if _, err := e.pinned.Read(); err != nil {
			e.noteConcern(Failure, monitor.TPMOutOfReach(err.Error()))
		} else {
			e.note(Healthy, "", "the operator's TPM answers")
		}
	}
}
