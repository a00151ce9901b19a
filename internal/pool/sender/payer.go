package sender

import (
	"cmp"
	"context"

	"github.com/splitkey/splitkey/internal/eth/execution"
	"github.com/splitkey/splitkey/internal/eth/wallet"
)

// Wallet returns the wallet that pays.
func (s *Sender) Wallet() (*wallet.Wallet, error) {
	if s.wallet != nil {
		return s.wallet, nil
	}
	secret, err := s.Payer()
	if err != nil {
		return nil, err
	}
	key, err := wallet.NewKey(secret)
	if err != nil {
		return nil, err
	}
	s.wallet = wallet.New(s.Node, key, wallet.Options{
		MaxGasPrice: s.MaxGasPrice, Poll: s.Poll(), Epoch: s.Log.Head().EpochLength(), Fallbacks: s.Fallbacks,
	})
	return s.wallet, nil
}

// Use names the node from which the log was last read. The wallet asks that one first.
func (s *Sender) Use(node *execution.Client) {
	if s.Node = node; s.wallet != nil {
		s.wallet.Use(node)
	}
}

// CatchUp comes between a reading of the log and a plan. It has the log show what the account's earlier transactions have
// done, such as a killed command's. See wallet.Wallet.CatchUp.
func (s *Sender) CatchUp(ctx context.Context) error {
	payer, err := s.Wallet()
	if err != nil {
		return err
	}
	return payer.CatchUp(ctx, s.Log.HeadBlock(), func() (execution.Block, error) {
		s.Progress("waiting for the account's earlier transactions", 0, 1)
		err := s.Sync(ctx)
		return s.Log.HeadBlock(), err
	})
}

// read is Sync, and also fails for a node that answers, but is behind.
func (s *Sender) read(ctx context.Context) error { return cmp.Or(s.Sync(ctx), s.Log.CheckCurrent()) }

func (s *Sender) readAndCatchUp(ctx context.Context) error {
	if err := s.Sync(ctx); err != nil {
		return err
	}
	return s.CatchUp(ctx)
}
