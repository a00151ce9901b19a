package virtual_test

import (
	"bytes"
	"context"
	"errors"
	"net"
	"net/netip"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/splitkey/splitkey/internal/base/codec"
	"github.com/splitkey/splitkey/internal/base/p2p"
	"github.com/splitkey/splitkey/internal/base/sockets"
	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/core/wire"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/lab/virtual"
	"github.com/splitkey/splitkey/internal/node/keymanager"
	"github.com/splitkey/splitkey/internal/node/operator"
	"github.com/splitkey/splitkey/internal/node/sharesync"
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

func TestBadFramesAreCountedAndTheirSenderIsNamed(t *testing.T) {
	t.Parallel()
	var hostile p2p.Links
	keepLinks := func(seams *operator.Seams) {
		open := seams.Links
		seams.Links = func(config p2p.Config, handler p2p.Handler) (links p2p.Links, err error) {
			hostile, err = open(config, handler)
			return hostile, err
		}
	}
	options := virtual.Options{
		Scenario: "slots: 8",
		Before:   func(n *virtual.Network) { n.Operator(2).Seams = keepLinks },
	}
	stray := &wire.Consensus{Instance: wire.Instance{Kind: duty.KindAttestation}}
	virtual.Run(t, options, func(n *virtual.Network) {
		n.RunTo(1)
		for range 20 {
			hostile.Send(1, []byte{0x7f})
			hostile.Send(1, wire.Encode(time.Now(), stray))
			hostile.Send(1, []byte{keymanager.Tag, 0x83})
			hostile.Send(1, bytes.Repeat([]byte{1}, wire.SmallFrame+1))
			n.RunFor(time.Second)
		}
		n.ExpectAllLanded(0, 8)

		victim := n.Operator(1)
		for _, reason := range []string{"malformed frame", "do not share", "key manager message is damaged", "too long"} {
			var lines []string
			for line := range strings.Lines(victim.Log()) {
				if strings.Contains(line, "from operator-2") && strings.Contains(line, reason) {
					lines = append(lines, line)
				}
			}
			if len(lines) != 5 { // at frames 1, 2, 4, 8 and 16
				n.T.Errorf("the log names operator 2 for %q in %d lines: %q", reason, len(lines), lines)
			}
		}
		metrics := victim.Metrics()
		for _, want := range []string{`"malformed"} 40`, `"key_manager_malformed"} 20`, `"oversize"} 20`} {
			if !strings.Contains(metrics, "splitkey_frames_dropped_total{why="+want+"\n") {
				n.T.Errorf("the metrics lack %s", want)
			}
		}
	})
}

func TestDutiesLandWhileUDPComesAndGoes(t *testing.T) {
	t.Parallel()
	options := virtual.Options{Scenario: "slots: 16\nvalidators: 32\nevents: [{who: {ids: [4]}, do: kill}]"}
	virtual.Run(t, options, func(n *virtual.Network) {
		expectStreamOnly := func(peers string) {
			n.T.Helper()
			if !strings.Contains(n.Operator(1).Metrics(), "\nsplitkey_peers_stream_only "+peers+"\n") {
				n.T.Errorf("want %s peers with no datagrams: %+v", peers, n.Operator(1).Status().Links)
			}
		}
		n.RunTo(4)
		expectStreamOnly("0")
		n.DropDatagrams(func(_, _ netip.AddrPort) bool { return true })
		n.RunTo(9)
		expectStreamOnly("2")
		n.DropDatagrams(nil)
		n.RunTo(15)
		expectStreamOnly("0")
		n.ExpectAllLanded(0, 16)
	})
}

func TestNoDatagramSlipsPastAFault(t *testing.T) {
	t.Parallel()
	for _, fault := range []string{"isolate", "partition", "slow, delay_ms: 9000", "pause"} {
		events := "events: [{who: {ids: [4]}, do: kill}, {at: 3, for: 2, who: {ids: [3]}, do: " + fault + "}]"
		virtual.Run(t, virtual.Options{Scenario: "slots: 5\nvalidators: 64\n" + events}, func(n *virtual.Network) {
			n.RunTo(2.9)
			if links := n.Operator(3).Status().Links; links.StreamOnly != nil || links.Datagrams.Sent == 0 {
				n.T.Errorf("operator 3 uses no datagrams: %+v", links)
			}
			n.ExpectAllLanded(0, 3)
			n.ExpectNoneLanded(3, 5)
		})
	}
}

// Package p2p tests what the links do with the answer.
func TestAnOperatorTellsItsLinksWhichFramesAreOverdue(t *testing.T) {
	t.Parallel()
	var overdue func([]byte) bool
	keepAnswer := func(seams *operator.Seams) {
		open := seams.Links
		seams.Links = func(config p2p.Config, handler p2p.Handler) (p2p.Links, error) {
			overdue = config.Overdue
			return open(config, handler)
		}
	}
	options := virtual.Options{Scenario: "slots: 4", Before: func(n *virtual.Network) { n.Operator(1).Seams = keepAnswer }}
	virtual.Run(t, options, func(n *virtual.Network) {
		n.RunTo(1.5) // a proposal was due at a third of the slot, and attestations are due at two thirds
		for message, want := range map[duty.Message]bool{duty.Header{}: true, duty.Attestation{}: false} {
			kind := message.Kind()
			frame := wire.Encode(time.Now(), &wire.Partials{Instance: wire.Instance{Kind: kind, Slot: n.Slot(1)}, Message: message})
			if overdue == nil || overdue(frame) != want {
				n.T.Errorf("partials of a %v: want overdue to be %v", kind, want)
			}
		}
		n.RunTo(4)
	})
}

// generationCountFrame returns a key manager's frame that says: "of this key I know no generation, with this rank".
func generationCountFrame(key tbls.PublicKey, rank int) []byte {
	type count struct {
		Key         tbls.PublicKey `codec:"1,pubkey"`
		Generations uint32         `codec:"2,generations"`
		Checking    bool           `codec:"3,doppelganger_check_open"`
		Rank        int            `codec:"4,rank"`
	}
	type message struct {
		Counts       []count `codec:"3,generation_counts"`
		Certificates []bool  `codec:"4,certificates"`
		Cleared      []bool  `codec:"5,doppelganger_checks_passed"`
		WantedProofs []bool  `codec:"6,wanted_proofs"`
		Proofs       []bool  `codec:"7,proofs"`
	}
	header := append(codec.Marshal(sharesync.MessageFormat.Kind), codec.Marshal(sharesync.MessageFormat.Version)...)
	frame := append([]byte{keymanager.Tag, 0x83}, header...)
	return append(frame, codec.Marshal(message{Counts: []count{{Key: key, Rank: rank}}})...)
}

// One Byzantine member sends each of its peers one frame, about a key that nobody has.
func TestAPeersGenerationCountEndsNoOperator(t *testing.T) {
	for _, test := range []struct {
		name string
		rank int
	}{{"rank 0", 0}, {"rank -1", -1}} {
		t.Run(test.name, func(t *testing.T) {
			var hostile p2p.Links
			keepLinks := func(seams *operator.Seams) {
				open := seams.Links
				seams.Links = func(config p2p.Config, handler p2p.Handler) (links p2p.Links, err error) {
					hostile, err = open(config, handler)
					return hostile, err
				}
			}
			options := virtual.Options{
				Scenario: "slots: 8",
				Before:   func(n *virtual.Network) { n.Operator(4).Seams = keepLinks },
			}
			virtual.Run(t, options, func(n *virtual.Network) {
				n.RunTo(1)
				frame := generationCountFrame(tbls.PublicKey{1}, test.rank)
				n.T.Logf("the frame has %d bytes", len(frame))
				hostile.Send(1, frame)
				hostile.Send(2, frame)
				hostile.Send(3, frame)
				n.ExpectAllLanded(0, 8)
			})
		})
	}
}
