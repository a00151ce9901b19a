package watch

import (
	"context"
	"time"

	"github.com/splitkey/splitkey/internal/eth/beacon"
	"github.com/splitkey/splitkey/internal/pool/coordinator"
)

// AwaitVouch returns once a vouch of the pool would free every member that awaits its plan now. A vouch frees no process that
// has started in the vouch's own epoch, so that can take until the next epoch's first block.
func AwaitVouch(ctx context.Context, p *coordinator.Pool, node *beacon.Client, timeout time.Duration) error {
	roster, err := ReadRoster(ctx, p)
	if err != nil {
		return err
	}
	report, err := Look(ctx, roster, node, timeout)
	if err != nil || report.VouchFrom == 0 {
		return err
	}
	return p.AwaitBlockOf(ctx, report.VouchFrom)
}
