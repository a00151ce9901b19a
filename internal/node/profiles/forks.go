package profiles

import (
	"slices"

	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/eth/duty"
)

// AllLackFork reports whether, in each committee, over f peers say that none of their nodes dates a fork in an epoch.
// No signature under such a fork can then be made, whether it is real or not. Liars gain nothing by saying so: they are
// over f only with a member that does lack the fork, and could then stop the committee anyway.
func (e *Exchange) AllLackFork(committees []*cluster.Committee, epoch duty.Epoch) bool {
	e.mu.Lock()
	defer e.mu.Unlock()
	maySign := func(c *cluster.Committee) bool {
		lacking := 0
		for _, member := range c.Members {
			if from := e.peers[member].NoForkFrom; from != 0 && from <= epoch {
				lacking++
			}
		}
		return lacking <= c.F()
	}
	return len(committees) > 0 && !slices.ContainsFunc(committees, maySign)
}

// AllDateFork reports whether, in each committee, 2f peers say that one of their nodes dates a fork in an epoch, or later.
// At least f of those are honest.
func (e *Exchange) AllDateFork(committees []*cluster.Committee, epoch duty.Epoch) bool {
	e.mu.Lock()
	defer e.mu.Unlock()
	isShort := func(c *cluster.Committee) bool {
		dating := 0
		for _, member := range c.Members {
			if e.peers[member].NoForkFrom > epoch {
				dating++
			}
		}
		return dating < 2*c.F()
	}
	return len(committees) > 0 && !slices.ContainsFunc(committees, isShort)
}
