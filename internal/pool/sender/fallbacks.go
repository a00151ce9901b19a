package sender

import (
	"context"

	"github.com/splitkey/splitkey/internal/eth/execution"
)

// Use has the sender go on with another node. What only the last node had is sent again, once blocks pass it over.
func (s *Sender) Use(node *execution.Client) {
	if s.Node = node; s.wallet != nil {
		s.wallet = s.wallet.Through(node)
	}
}

// withFallback runs a request again if it has failed, and Sync then goes to another node. A record that lands twice counts once.
func (s *Sender) withFallback(ctx context.Context, request func() error) error {
	err := request()
	if err != nil && s.findsFallback(ctx) {
		return request()
	}
	return err
}

func (s *Sender) findsFallback(ctx context.Context) bool {
	failed := s.Node
	return ctx.Err() == nil && s.Sync(ctx) == nil && s.Node != failed
}
