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

// withSpare runs a request again if it has failed, and Sync then goes to another node. A record that lands twice counts once.
func (s *Sender) withSpare(ctx context.Context, request func() error) error {
	err := request()
	if err != nil && s.findsSpare(ctx) {
		return request()
	}
	return err
}

func (s *Sender) findsSpare(ctx context.Context) bool {
	failed := s.Node
	return ctx.Err() == nil && s.Sync(ctx) == nil && s.Node != failed
}
