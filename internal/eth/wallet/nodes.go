package wallet

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/eth/execution"
)

// Use has the wallet ask another node first.
func (w *Wallet) Use(node *execution.Client) { w.node = node }

// nodes returns the wallet's node, and then the others.
func (w *Wallet) nodes() []*execution.Client {
	others := slices.DeleteFunc(slices.Clone(w.options.Fallbacks), func(node *execution.Client) bool { return node == w.node })
	return slices.Insert(others, 0, w.node)
}

// onAnyNode runs some requests with each node as the wallet's, and keeps the first that serves them. If none does, it
// returns the first node's error.
func (w *Wallet) onAnyNode(ctx context.Context, requests func() error) (first error) {
	nodes := w.nodes()
	for _, w.node = range nodes {
		err := requests()
		if err == nil || isVerdict(err) || ctx.Err() != nil {
			return err
		}
		if first == nil {
			first = err
		}
	}
	w.node = nodes[0]
	return first
}

// head fails for a node that is behind another, or has shown no new block for two epochs. Such a node fails no request,
// and would otherwise be kept in place of a fallback.
func (w *Wallet) head(ctx context.Context) (execution.Block, error) {
	head, err := w.node.Head(ctx)
	if err != nil {
		return head, err
	}
	w.noteHead(head)
	if len(w.nodes()) > 1 && (head.Number+reorgDepth < w.newestHead || time.Since(w.newestHeadAt) > 2*w.options.Epoch) {
		return head, fmt.Errorf("execution node %s is behind, at block %d", w.node.Name(), head.Number)
	}
	return head, nil
}

func (w *Wallet) noteHead(head execution.Block) {
	if head.Number > w.newestHead || head.Time == 0 { // a chain that has not begun makes a block only for a transaction
		w.newestHead, w.newestHeadAt = head.Number, time.Now()
	}
}

// broadcast hands a transaction to all nodes at once, since one may take it and pass it on to nobody. It succeeds if any
// takes it.
func (w *Wallet) broadcast(ctx context.Context, signed []byte) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	nodes := w.nodes()
	failures := make([]error, len(nodes))
	var all sync.WaitGroup
	for i, node := range nodes {
		all.Go(func() {
			if failures[i] = node.Broadcast(ctx, signed); failures[i] == nil {
				time.AfterFunc(w.options.Poll, cancel) // so that a node that hangs holds nothing up
			}
		})
	}
	if all.Wait(); slices.Contains(failures, nil) {
		return nil
	}
	return errors.Join(failures...)
}

// receipt goes by the wallet's node, unless that says that a transaction has failed, and another says that it has not.
func (w *Wallet) receipt(ctx context.Context, hash duty.Root) (_ execution.Receipt, found bool, _ error) {
	receipt, found, err := w.node.Receipt(ctx, hash)
	if found && receipt.Status != 1 {
		for _, node := range w.nodes()[1:] {
			if other, found, _ := node.Receipt(ctx, hash); found && other.Status == 1 {
				return other, true, nil
			}
		}
	}
	return receipt, found, err
}

// secondFailure returns nil only if another node shows that a transaction has failed. Nothing proves a receipt, so one
// node's word buys no second payment. With no other node that is a verdict, and otherwise the caller may ask again.
func (w *Wallet) secondFailure(ctx context.Context, hash duty.Root) error {
	others := w.node.Others(w.options.Fallbacks)
	if len(others) == 0 {
		return fmt.Errorf("transaction %v: %w: execution node %s says that it ran out of gas, and %w",
			hash, ErrReverted, w.node.Name(), ErrOneNode)
	}
	for _, node := range others {
		if receipt, found, _ := node.Receipt(ctx, hash); found && receipt.Status != 1 {
			return nil
		}
	}
	return fmt.Errorf("only execution node %s shows that transaction %v ran out of gas, so it is not paid for again", w.node.Name(), hash)
}
