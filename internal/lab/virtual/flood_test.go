//go:build unported

package virtual_test

import (
	"context"
	"crypto/ed25519"
	"errors"
	"net/netip"
	"sync"
	"testing"
	"time"

	"github.com/splitkey/splitkey/internal/base/p2p"
	"github.com/splitkey/splitkey/internal/base/vault"
	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/keys/keyapi"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/keys/poollog"
	"github.com/splitkey/splitkey/internal/lab/testpool"
	"github.com/splitkey/splitkey/internal/lab/virtual"
	"github.com/splitkey/splitkey/internal/pool/coordinator"
	"github.com/splitkey/splitkey/internal/pool/report"
)

// flood has the hot key, the reader key, and any number of addresses. It wins every race: between the owner's
// handshake and its greeting, the flood fills all of that operator's places for those keys.
type flood struct {
	*thief
	mu    sync.Mutex
	hosts uint16
}

func (f *flood) newHost() netip.Addr {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.hosts++
	return netip.AddrFrom4([4]byte{10, 66, byte(f.hosts >> 8), byte(f.hosts)})
}

func (f *flood) fill(id cluster.OperatorID) error {
	const places = 16
	state := f.Log.State()
	to := state.Operators[id]
	for _, key := range []ed25519.PrivateKey{f.Key, manifest.ReaderKey(state.Pool)} {
		for range places {
			host := f.n.Stranger(f.newHost())
			// The connection stays open until the run ends. A replaced hot key is refused.
			_, _ = p2p.Call(f.n.T.Context(), host, to.Address, to.Identity[:], to.Network.GenesisValidatorsRoot, key)
		}
	}
	time.Sleep(time.Millisecond)
	return nil
}

// try runs one of the owner's commands under the flood.
func (f *flood) try(pass *folder.PassFile, command func(context.Context, *coordinator.Pool) error) error {
	flooded := func(ctx context.Context, p *coordinator.Pool) (*report.Outcome, error) {
		if pass != nil {
			p.UsePass(pass)
		}
		return nil, command(ctx, p)
	}
	_, err := f.n.Pool.Try(virtual.Before(keyapi.Greet.Name, f.fill, flooded))
	return err
}

func TestAFloodHidesNoMandateAndHoldsUpNoNoticeFromACallerWithAPass(t *testing.T) {
	t.Parallel()
	options := virtual.Options{
		Scenario:  "{operators: 4, validators: 2, slots_per_epoch: 8, slots: 12}",
		Committee: firstFour,
	}
	virtual.Run(t, options, func(n *virtual.Network) {
		const delay = 30 * time.Second
		setDelay(n, delay)
		f := &flood{thief: steal(n)}
		if err := f.order(poollog.Order{Admit: f.madeUp()}, f.guardian); err != nil {
			n.T.Fatal(err)
		}
		waiting := func(pass *folder.PassFile) (count int) {
			_ = f.try(pass, func(ctx context.Context, p *coordinator.Pool) error {
				err := p.ReadLog(ctx)
				count = len(p.Waiting())
				return err
			})
			return count
		}
		if waiting(coordinator.MakePass(testpool.Identity(66), time.Now())) > 0 {
			n.T.Fatal("with a stranger's pass the owner sees the mandate, so the flood is too weak to prove anything")
		}

		pass := coordinator.MakePass(f.guardian, time.Now())
		if waiting(pass) != 1 {
			n.T.Fatal("the flood hides the mandate")
		}
		err := f.try(pass, func(ctx context.Context, p *coordinator.Pool) error {
			_, err := p.Cancel(ctx, nil)
			return err
		})
		if err != nil {
			n.T.Fatalf("the flood holds up the cancellation: %v", err)
		}
		n.RunFor(delay)
		f.confirm()
		if f.Log.State().Admitted(61) {
			n.T.Fatal("the cancelled mandate was carried out")
		}

		err = f.try(nil, func(ctx context.Context, p *coordinator.Pool) error {
			p.UseStandingPass()
			options := coordinator.TakeoverOptions{Cost: vault.Light, Confirm: func([]poollog.Decided) error { return nil }}
			finished, err := p.TakeOver(ctx, options)
			if err != nil || !finished {
				n.T.Errorf("the flood holds up the takeover: %v", err)
			}
			_, err = p.ReplaceHotKey(ctx, vault.Light)
			return err
		})
		if err != nil {
			n.T.Errorf("the flood holds up the new hot key: %v", err)
		}
		n.ExpectAllLanded(0, n.Plan.Slots)
	})
}

// An operator behind NAT sees a pass only once it has taken the caller's tunnel.
func TestAPassReachesOperatorsBehindNAT(t *testing.T) {
	t.Parallel()
	options := aCommitteeAndSpares(2, 4)
	options.Before = hideTheCommittee
	virtual.Run(t, options, func(n *virtual.Network) {
		stolen := steal(n)
		n.Pool.Do(func(ctx context.Context, p *coordinator.Pool) (*report.Outcome, error) {
			dial := p.Dial
			p.Dial = func(ctx context.Context, to manifest.OperatorRecord, key ed25519.PrivateKey) (*keyapi.Conn, error) {
				if key.Equal(stolen.Key) || key.Equal(manifest.ReaderKey(p.State().Pool)) {
					return nil, errors.New("crowded out")
				}
				return dial(ctx, to, key)
			}
			p.UseStandingPass()
			summary, err := p.Summary(ctx)
			if len(summary.Log.Silent) > 0 {
				n.T.Errorf("the operators %v do not answer a pass", summary.Log.Silent)
			}
			return nil, err
		})
	})
}
