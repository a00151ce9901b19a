package coordinator

import (
	"context"

	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/keys/lane"
)

// sources returns the operators that may have the records which the execution node has let expire.
// Their connections end with ctx.
func (c *command) sources(ctx context.Context) (sources []lane.Source) {
	return nil
}

func (c *command) lagging() []cluster.OperatorID { return nil }
