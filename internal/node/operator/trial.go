package operator

import (
	"fmt"
	"os"
	"os/exec"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/splitkey/splitkey/internal/core/qbft"
	"github.com/splitkey/splitkey/internal/core/wire"
	"github.com/splitkey/splitkey/internal/eth/duty"
)

var frozenIn atomic.Uint64

// freezeAfterProposing stops a first round's leader for 4 s, in every third slot, 20, 200 or 600 ms after its proposal.
func freezeAfterProposing(encoded []byte) {
	frame, _, _ := wire.Decode(encoded)
	m, ok := frame.(*wire.Consensus)
	if os.Getenv("TRIAL_CRASH") == "" || !ok || m.Instance.Kind != duty.KindProposal || m.Type != qbft.Propose || m.Round != 1 {
		return
	}
	slot := uint64(m.Instance.Slot)
	if slot%3 != 0 || frozenIn.Swap(slot) == slot {
		return
	}
	time.AfterFunc([]time.Duration{20, 200, 600}[slot%9/3]*time.Millisecond, func() {
		_ = exec.Command("sh", "-c", fmt.Sprint("sleep 4; kill -CONT ", os.Getpid())).Start()
		_ = syscall.Kill(os.Getpid(), syscall.SIGSTOP)
	})
}
