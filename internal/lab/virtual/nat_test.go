package virtual_test

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/splitkey/splitkey/internal/keys/addressbook"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/lab/tier"
	"github.com/splitkey/splitkey/internal/lab/virtual"
	"github.com/splitkey/splitkey/internal/node/monitor"
	"github.com/splitkey/splitkey/internal/node/operator"
	"github.com/splitkey/splitkey/internal/pool/coordinator"
	"github.com/splitkey/splitkey/internal/pool/report"
)

// aCommitteeAndSpares is a committee of four, in a pool with some operators that have no seat.
func aCommitteeAndSpares(spares, slots int) virtual.Options {
	scenario := fmt.Sprintf("{operators: %d, validators: 8, slots_per_epoch: 8, slots: %d}", 4+spares, slots)
	return virtual.Options{Scenario: scenario, Committee: firstFour}
}

func hideTheCommittee(n *virtual.Network) {
	for _, o := range n.Operators(firstFour...) {
		o.SetNAT(true)
	}
}

func expectLinks(n *virtual.Network, relayed int, operators ...*virtual.Operator) {
	n.T.Helper()
	for _, o := range operators {
		links := o.Status().Links
		if links.Linked != links.Peers || len(links.Relayed) != relayed {
			n.T.Errorf("in slot %.2f operator %d should have every link, %d of them forwarded: %+v",
				n.Now(), o.ID, relayed, links)
		}
	}
}

func peerOf(n *virtual.Network, viewer, id uint32) monitor.Peer {
	n.T.Helper()
	overview := must(n.Operator(viewer).Monitor().Overview(n.T.Context()))
	return overview.Peers[slices.IndexFunc(overview.Peers, func(p monitor.Peer) bool { return uint32(p.ID) == id })]
}

// With one member dead, every duty needs every forwarded link. The forwarders fail just before the votes of a slot.
func TestACommitteeBehindNATLosesNoDutyWithItsRelays(t *testing.T) {
	t.Parallel()
	options := aCommitteeAndSpares(4, 24)
	options.Before = hideTheCommittee
	virtual.Run(t, options, func(n *virtual.Network) {
		expectLinks(n, 3, n.Operators(firstFour...)...)
		n.Operator(4).Kill()
		for i := range 4 {
			others := slices.Delete(n.Operators(5, 6, 7, 8), i, i+1) // each forwarder in turn is the only one left
			n.RunTo(float64(2+4*i) - 0.001)
			for _, o := range others {
				o.Pause()
			}
			n.RunTo(float64(4 + 4*i))
			for _, o := range others {
				o.Resume()
			}
		}
		n.RunTo(18.999)
		for _, o := range n.Operators(5, 6, 7) {
			o.Kill()
		}
		n.ExpectAllLanded(0, 24)

		if said := n.Operator(1).Status().ConcernLines(); !strings.Contains(fmt.Sprint(said), "it has 1 forwarder") {
			n.T.Errorf("no warning of the last forwarder: %q", said)
		}
		const why = "no answer; by forwarder: it has a line to none of our forwarders"
		if dead := peerOf(n, 1, 4).String(); !strings.Contains(dead, why) {
			n.T.Errorf("the status does not say why the link is down: %s", dead)
		}
	})
}

func TestAPoolRefreshesACommitteeBehindNAT(t *testing.T) {
	t.Parallel()
	options := aCommitteeAndSpares(2, 40)
	options.Before = hideTheCommittee
	virtual.Run(t, options, func(n *virtual.Network) {
		n.RunTo(1)
		n.Operator(5).Pause()
		n.Operator(6).Restart(time.Second)
		n.Operator(5).Resume()
		n.Pool.Do(func(ctx context.Context, p *coordinator.Pool) (*report.Outcome, error) {
			return p.Replace(ctx, 4, 5)
		})
		n.RunTo(33)
		n.Operator(1).Kill() // from here on, every signature needs the newcomer
		n.ExpectAllLanded(34, 40)
	})
}

// The whole committee moves at once, so no member can learn an address from another.
func TestMembersThatMoveTogetherAreLinkedDirectlyWithinASlot(t *testing.T) {
	t.Parallel()
	virtual.Run(t, aCommitteeAndSpares(2, 8), func(n *virtual.Network) {
		members := n.Operators(firstFour...)
		n.RunTo(2.7)
		for _, o := range members {
			o.Kill()
			o.Move()
		}
		for _, o := range members {
			o.Start()
		}
		n.RunTo(3.7)
		expectLinks(n, 0, members...)
		n.ExpectAllLanded(4, 8)
	})
}

// The forwarders move one after the other, so in the end no address in the pool's log is true.
func TestMovesReachOperatorsThatShareNoCommitteeAndThePool(t *testing.T) {
	t.Parallel()
	options := aCommitteeAndSpares(2, 8)
	options.Before = hideTheCommittee
	virtual.Run(t, options, func(n *virtual.Network) {
		readLog := func(ctx context.Context, p *coordinator.Pool) (*report.Outcome, error) {
			return nil, p.ReadLog(ctx)
		}
		for i, o := range n.Operators(5, 6) {
			n.RunTo(float64(2*i) + 0.5)
			o.Kill()
			o.Move()
			o.Start()
			n.RunFor(5 * time.Second)
			n.Pool.Do(readLog)
		}
		n.RunTo(4.7)
		n.Operator(1).Restart(time.Second) // it must remember where the forwarders are
		n.RunTo(5.2)
		expectLinks(n, 3, n.Operators(firstFour...)...)
		n.Pool.Do(readLog)
		n.ExpectAllLanded(0, 8)
	})
}

func TestAnOldDiskDoesNotUndoAMove(t *testing.T) {
	t.Parallel()
	virtual.Run(t, aCommitteeAndSpares(0, 8), func(n *virtual.Network) {
		o := n.Operator(1)
		recordFile := filepath.Join(o.Dir, operator.RecordFile)
		old := must(operator.LoadRecord(o.Dir))
		restore := func() {
			o.Kill()
			_ = os.Remove(filepath.Join(o.Dir, addressbook.File))
			overwrite(n, recordFile, string(old.Text()))
		}
		expectAt := func(address string) {
			n.T.Helper()
			o.Start()
			n.RunFor(12 * time.Second)
			reach := o.Status().Reach
			if peerOf(n, 2, 1).Address != address || reach.Callers == 0 || reach.Addresses[0].Address != address {
				n.T.Errorf("want it at %s; a peer says %s, and it says %+v", address, peerOf(n, 2, 1).Address, reach)
			}
		}
		o.Kill()
		first := o.Move()
		expectAt(first)

		restore()
		changed := old // as after some changes of capacity, which still name the former address
		changed.Sequence += 5
		must(0, manifest.Save(recordFile, must(changed.Sign(o.Shares().Identity))))
		expectAt(first)

		restore() // a move from the old disk repeats a sequence number, and must count all the same
		expectAt(o.Move())
	})
}

func TestDoctorHasThePortTestedFromOutside(t *testing.T) {
	t.Parallel()
	virtual.Run(t, aCommitteeAndSpares(0, 8), func(n *virtual.Network) {
		o := n.Operator(1)
		expect := func(want string) {
			n.T.Helper()
			if said := fmt.Sprint(o.Doctor()); !strings.Contains(said, want) {
				n.T.Errorf("doctor does not say %q: %s", want, said)
			}
		}
		expect("ok 10.0.0.1:9001 is open: 3 of 3")
		if reach := n.Operator(2).Status().Reach; len(reach.Relays) > 0 {
			n.T.Errorf("an operator that can be called keeps lines: %+v", reach)
		}
		o.SetNAT(true)
		expect("warn 10.0.0.1:9001 is shut: none of 3")
		expect("is reached through the forwarders operator-2, operator-3, operator-4")
	})
}

func TestARelayedLinkBecomesDirectOnceAPortOpens(t *testing.T) {
	tier.Quick(t)
	t.Parallel()
	options := aCommitteeAndSpares(2, 16)
	options.Before = hideTheCommittee
	virtual.Run(t, options, func(n *virtual.Network) {
		n.Operator(1).SetNAT(false)
		n.ExpectAllLanded(0, 16)
		expectLinks(n, 0, n.Operator(1))
	})
}
