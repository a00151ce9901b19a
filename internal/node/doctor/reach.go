package doctor

import (
	"context"
	"strings"
	"time"

	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/node/monitor"
	"github.com/splitkey/splitkey/internal/node/operator"
)

// reachTimeout leaves room for a check that the operator has begun by itself, and then for ours.
const reachTimeout = 30 * time.Second

// reach has other operators of a pool call this one, and says what got through.
func (e *exam) reach(ctx context.Context) {
	if e.live == nil || len(manifest.Files(e.path(operator.PoolsDir))) == 0 {
		return // other checks say that it does not run, or serves no pool
	}
	ctx, cancel := context.WithTimeout(ctx, reachTimeout)
	defer cancel()
	client, err := monitor.FindOver(e.Sockets, e.path(operator.StatusFile))
	if err != nil {
		return // it has just stopped
	}
	reach, err := client.CheckReach(ctx)
	if err != nil {
		e.note(Warning, "Ask again.", "the operator's port was not tested: %v", err)
		return
	}
	if reach.Asked == 0 {
		e.note(Warning, "Let TCP out to the pool's operators. Then ask whether they run, and serve the pool.",
			"no operator of its pools takes its call, so nobody can test its port or forward for it")
		return
	}
	const fix = "Forward that port to `listen`, for TCP and UDP, and let it through the firewall. " +
		"If the address is wrong, change it with `splitkey record`."
	for _, a := range reach.Addresses {
		if a.Callers == 0 {
			e.note(Warning, fix, "%s is shut: none of %d operators that called it got through", a.Address, reach.Asked)
		} else {
			e.note(Healthy, "", "%s is open: %d of %d operators that called it got through",
				a.Address, a.Callers, reach.Asked)
		}
	}
	if forwarders := e.live.Reach.Relays; reach.Callers == 0 && len(forwarders) > 0 {
		e.note(Healthy, "", "it calls its peers itself, and is reached through the forwarders %s",
			strings.Join(forwarders, ", "))
	}
}
