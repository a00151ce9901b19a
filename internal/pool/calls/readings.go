package calls

import (
	"context"
	"slices"
	"time"

	"github.com/splitkey/splitkey/internal/base/wait"
	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/keys/keyapi"
)

// recordsPerSlot is how many records an operator is expected to fetch and fold in a slot, at least.
const recordsPerSlot = 64

// AwaitReadings has some operators read their nodes until they have so many records, for two slots at most. An operator
// acts only on what its own node shows, and that may get a block later than ours. It returns those that are still behind.
// It waits longer if the command has just sent many records, since the operators have yet to fold those.
func AwaitReadings(
	ctx context.Context, c *Conns, behind []cluster.OperatorID, head, final uint64, justSent int, slot time.Duration,
) []cluster.OperatorID {
	for deadline := time.Now().Add(slot * time.Duration(2+justSent/recordsPerSlot)); ; {
		readings := AskEach(c, keyapi.ReadLog, behind, keyapi.None{})
		behind = slices.DeleteFunc(slices.Clone(behind), func(id cluster.OperatorID) bool {
			theirs, answers := readings[id]
			return !answers || theirs.Head.Count >= head && theirs.Final.Count >= final
		})
		if len(behind) == 0 || time.Now().After(deadline) || !wait.Sleep(ctx, slot/8) {
			return behind
		}
	}
}
