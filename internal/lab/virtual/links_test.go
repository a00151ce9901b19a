package virtual_test

import (
	"context"
	"errors"
	"net"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/splitkey/splitkey/internal/base/sockets"
	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/lab/virtual"
	"github.com/splitkey/splitkey/internal/node/operator"
	"github.com/splitkey/splitkey/internal/pool/coordinator"
	"github.com/splitkey/splitkey/internal/pool/planner"
	"github.com/splitkey/splitkey/internal/pool/report"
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
		n.Pool.Do(func(ctx context.Context, p *coordinator.Pool) (*report.Outcome, error) {
			must(0, p.ReadLog(ctx))
			committees := must(p.ChooseCommittees(ctx, []int{4, 4}, nil))
			if slices.Contains(slices.Concat(committees...), 5) || len(p.BrokenLinks()) == 0 {
				n.T.Errorf("the plan is %v, and these links are broken: %q", committees, p.BrokenLinks())
			}

			must(0, p.Plan([][]cluster.OperatorID{{1, 2, 3, 5}}, planner.ValidatorOptions{}))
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

// forgetful is a home router that can forget its flows. The far end of each is reset, and the near end is told nothing.
type forgetful struct {
	sockets.Network
	mu    sync.Mutex
	flows []*flow
}

type flow struct {
	net.Conn
	forgotten atomic.Bool
	closed    context.Context
	close     context.CancelFunc
}

func (r *forgetful) Dial(ctx context.Context, address string) (net.Conn, error) {
	conn, err := r.Network.Dial(ctx, address)
	if err != nil || !strings.HasSuffix(address, ":9002") {
		return conn, err
	}
	f := &flow{Conn: conn}
	f.closed, f.close = context.WithCancel(context.Background())
	r.mu.Lock()
	defer r.mu.Unlock()
	r.flows = append(r.flows, f)
	return f, nil
}

func (r *forgetful) forget() {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, f := range r.flows {
		f.forgotten.Store(true)
		_ = f.Conn.Close()
	}
}

func (f *flow) Read(b []byte) (int, error) {
	n, err := f.Conn.Read(b)
	if f.forgotten.Load() {
		<-f.closed.Done()
	}
	return n, err
}

func (f *flow) Close() error {
	f.close()
	return f.Conn.Close()
}

// Operator 1 still believes in its idle link, and so does not dial. Operator 2 cannot call it.
func TestALinkThatOnlyTheReachableEndHasLostComesBack(t *testing.T) {
	t.Parallel()
	router := new(forgetful)
	options := aCommitteeAndSpares(0, 8)
	options.Before = func(n *virtual.Network) {
		n.Operator(1).SetNAT(true)
		n.Operator(1).Seams = func(seams *operator.Seams) {
			router.Network = seams.Sockets
			seams.Sockets = router
		}
	}
	virtual.Run(t, options, func(n *virtual.Network) {
		n.RunTo(2.1)
		router.forget()
		n.RunFor(time.Second)
		if links := n.Operator(2).Status().Links; links.Linked != links.Peers {
			n.T.Errorf("a second later: %+v", links)
		}
	})
}
