package poolcli

import (
	"context"

	"github.com/splitkey/splitkey/cmd/internal/cli"
	"github.com/splitkey/splitkey/internal/pool/izarkeys"
	"github.com/splitkey/splitkey/internal/pool/requests"
)

// planBySpeed has the operators measure their speeds only if a key is to make.
func (p openPool) planBySpeed(ctx context.Context, chain *requests.Chain, capEther uint16) *requests.Plan {
	plan := chain.Plan(capEther)
	if len(plan.Keyless()) == 0 || p.Folder().Keyless() {
		return plan
	}
	fellows := chain.Fellows()
	p.Progress("measuring the operators' speeds", 0, len(fellows))
	chain.Speeds = izarkeys.Pool{Caller: p.Caller()}.Speeds(ctx, fellows)
	return chain.Plan(capEther)
}

func (p openPool) sayHours(plan shownPlan, keyless int) {
	switch {
	case keyless == 0:
	case plan.Hours == nil:
		cli.Say(p.cmd, "No operator's speed is known, so `create` may choose other targets. Measuring takes the hot key, and a later release than v0.3.1.")
	default:
		cli.Say(p.cmd, "By the operators' own probes, making %s takes about %.1f hours if no ceremony is held up.", cli.Counted(keyless, "key"), *plan.Hours)
		if len(plan.Unmeasured) > 0 {
			cli.Say(p.cmd, "That takes %s with no probe to be as fast as the median.", cli.Counted(len(plan.Unmeasured), "member"))
		}
	}
}
