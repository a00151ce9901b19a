package virtual_test

import (
	"context"
	"errors"
	"net"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/splitkey/splitkey/internal/base/sockets"
	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/lab/virtual"
	"github.com/splitkey/splitkey/internal/node/operator"
	"github.com/splitkey/splitkey/internal/pool/coordinator"
)

// firewall refuses to dial the addresses that end in a certain way.
type firewall struct {
	sockets.Network
	blocked []string
}

func (f firewall) Dial(ctx context.Context, address string) (net.Conn, error) {
	if slices.ContainsFunc(f.blocked, func(end string) bool { return strings.HasSuffix(address, end) }) {
		return nil, errors.New("blocked by a firewall")
	}
	return f.Network.Dial(ctx, address)
}

// Operator 5's firewall lets only the pool in, and nothing out to other operators.
func TestAnOperatorThatOnlyThePoolReachesGetsNoSeat(t *testing.T) {
	t.Parallel()
	options := aCommitteeAndSpares(2, 24)
	options.Before = func(n *virtual.Network) {
		for _, o := range n.Operators() {
			blocked := []string{":9005"}
			if o.ID == 5 {
				blocked = []string{":9001", ":9002", ":9003", ":9004", ":9006"}
			}
			o.Seams = func(seams *operator.Seams) { seams.Sockets = firewall{seams.Sockets, blocked} }
		}
	}
	virtual.Run(t, options, func(n *virtual.Network) {
		n.RunFor(2 * time.Second)
		n.Pool.Do(func(ctx context.Context, p *coordinator.Pool) (*coordinator.Outcome, error) {
			must(0, p.ReadLog(ctx))
			committees := must(p.ChooseLinkedCommittees(ctx, []int{4, 4}))
			if slices.Contains(slices.Concat(committees...), 5) || len(p.BrokenLinks()) == 0 {
				n.T.Errorf("the plan is %v, and these links are broken: %q", committees, p.BrokenLinks())
			}

			must(0, p.Plan([][]cluster.OperatorID{{1, 2, 3, 5}}, coordinator.ValidatorOptions{}))
			_, err := p.Create(ctx)
			if err == nil || !strings.Contains(err.Error(), "[operator-5] cannot link") {
				n.T.Errorf("the creation ended in %v", err)
			}
			must(p.Discard(ctx))
			return p.Replace(ctx, 4)
		})
		if shares := n.Operator(6).Shares().Count().Validators; shares != 8 {
			n.T.Errorf("operator 6 took over %d seats, want all 8", shares)
		}
	})
}
