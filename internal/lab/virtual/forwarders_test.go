package virtual_test

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"crypto/tls"
	"encoding/binary"
	"io"
	"net/netip"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/splitkey/splitkey/internal/base/p2p"
	"github.com/splitkey/splitkey/internal/base/tunnel"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/lab/virtual"
	"github.com/splitkey/splitkey/internal/node/operator"
)

// repeater has a line to each forwarder, and is the tunnel.Carrier of one key. It remembers the last segment that it sent.
type repeater struct {
	lines map[tunnel.Key]*tls.Conn
	last  atomic.Pointer[[]byte]
}

func lineMessage(kind byte, parts ...[]byte) []byte {
	body := slices.Concat(parts...)
	return append(binary.BigEndian.AppendUint16([]byte{kind}, uint16(len(body))), body...)
}

func (r *repeater) Lacks(_, _ tunnel.Key) bool { return false }

func (r *repeater) Relays(tunnel.Key) (forwarders []tunnel.Key) {
	for forwarder := range r.lines {
		forwarders = append(forwarders, forwarder)
	}
	return forwarders
}

func (r *repeater) Send(forwarder tunnel.Key, to tunnel.Party, packet []byte) {
	const kindPacket, kindSegment = 2, 3
	message := lineMessage(kindPacket, binary.BigEndian.AppendUint64(to.Key[:], to.Process), packet)
	if packet[0] == kindSegment {
		r.last.Store(&message)
	} else if packet[0] < kindSegment {
		_, _ = r.lines[forwarder].Write(message)
	}
}

// repeatSegments opens a tunnel to a hidden operator every second, and sends its first segment again and again:
// 7,000 times a second through each forwarder. That is 540 kB a second, and within the key's budget.
func repeatSegments(n *virtual.Network, ip string, key ed25519.PrivateKey, victim uint32, forwarders []*virtual.Operator) {
	host := n.Stranger(netip.MustParseAddr(ip))
	r := &repeater{lines: map[tunnel.Key]*tls.Conn{}}
	endpoint := tunnel.NewEndpoint(tunnel.Config{Identity: key, Process: 1, Carrier: r, Timeout: 2 * time.Second})
	for _, forwarder := range forwarders {
		record := must(operator.LoadRecord(forwarder.Dir))
		caller := p2p.Caller{Key: key, Network: record.Network.GenesisValidatorsRoot, Protocol: p2p.ForwarderProtocol}
		line := must(caller.Introduce(n.T.Context(), must(host.Dial(n.T.Context(), record.Address)), record.Identity[:]))
		must(line.Write(lineMessage(1, binary.BigEndian.AppendUint64(nil, 1))))
		r.lines[record.Identity] = line
		go func() {
			for header := make([]byte, 3); ; {
				if _, err := io.ReadFull(line, header); err != nil {
					return
				}
				body := make([]byte, binary.BigEndian.Uint16(header[1:]))
				const kindPacket, kindAcceptance = 2, 2
				_, err := io.ReadFull(line, body)
				if err == nil && header[0] == kindPacket && body[40] == kindAcceptance {
					from := tunnel.Party{Key: tunnel.Key(body), Process: binary.BigEndian.Uint64(body[32:])}
					endpoint.Receive(record.Identity, from, body[40:])
				}
			}
		}()
	}
	to := must(operator.LoadRecord(n.Operator(victim).Dir)).Identity
	ctx := n.T.Context()
	end := float64(n.Plan.Slots - 1)
	go func() {
		for n.Now() < end {
			if conn, err := endpoint.Dial(ctx, to, func() bool { return n.Now() >= end }); err == nil {
				_, _ = conn.Write([]byte{0})
			}
			time.Sleep(time.Second)
		}
		_ = endpoint.Close()
	}()
	go func() {
		for ; n.Now() < end; time.Sleep(100 * time.Millisecond) {
			for _, line := range r.lines {
				if segment := r.last.Load(); segment != nil {
					_, _ = line.Write(bytes.Repeat(*segment, 700))
				}
			}
		}
	}()
}

// Members 1 and 2 are behind NAT. Member 4 is the committee's one Byzantine member: it signs nothing, and repeats a
// segment to member 1, with its own key and with the pool's reader key. The network has no limit on bandwidth.
// Member 1 acknowledges each copy, and each acknowledgement is charged to member 1's own budget at the forwarder.
func TestOneMemberCannotUseUpAnothersBudgetAtTheRelays(t *testing.T) {
	t.Parallel()
	for name, floods := range map[string]bool{"it is silent": false, "it repeats a segment": true} {
		t.Run(name, func(t *testing.T) {
			options := virtual.Options{Scenario: "{operators: 5, validators: 64, slots_per_epoch: 8, slots: 13}", Committee: firstFour}
			options.Before = func(n *virtual.Network) {
				n.Operator(1).SetNAT(true)
				n.Operator(2).SetNAT(true)
			}
			virtual.Run(t, options, func(n *virtual.Network) {
				pool, _ := n.Pool.Onlooker()
				readerKey := manifest.ReaderKey(pool.State().Pool)
				must(0, pool.Close())
				n.Operator(4).Kill()
				if floods {
					repeatSegments(n, "10.66.0.1", n.Operator(4).Shares().Identity, 1, n.Operators(3, 5))
					repeatSegments(n, "10.66.0.2", readerKey, 1, n.Operators(3, 5))
				}
				n.ExpectAllLanded(0, 12)
			})
		})
	}
}

// The whole committee is behind NAT, and has one forwarder left. Three copies of a block are far more than that forwarder's burst.
func TestBlocksThatOutlastARelaysBurstLand(t *testing.T) {
	t.Parallel()
	options := virtual.Options{
		Scenario: `{operators: 6, validators: 5, slots_per_epoch: 4, slots: 3, slot_ms: 12000, proposal_share: 1,
			block_kb: 10000, blobs: 21}`,
		Committee: firstFour,
		Before: func(n *virtual.Network) {
			for _, member := range n.Operators(firstFour...) {
				member.SetNAT(true)
			}
		},
	}
	virtual.Run(t, options, func(n *virtual.Network) {
		n.Operator(5).Kill()
		n.ExpectAllLanded(0, 3)
	})
}

// Member 4 is silent in the duties, so its committees with members 1 and 2 need the forwarded link between those.
func TestALiarThatRepeatsPacketsCostsACommitteeBehindNATNothing(t *testing.T) {
	t.Parallel()
	const scenario = `{operators: 5, validators: 32, slots_per_epoch: 8, slots: 12, events: [
		{at: 0, who: {ids: [4]}, do: lie, how: silent},
		{at: 0, who: {ids: [4]}, do: lie, how: repeat_packets}]}`
	hide := func(n *virtual.Network) {
		n.Operator(1).SetNAT(true)
		n.Operator(2).SetNAT(true)
	}
	virtual.Run(t, virtual.Options{Scenario: scenario, Before: hide}, func(n *virtual.Network) {
		n.ExpectAllLanded(0, 6)
		if forwarded := n.Operator(3).Status().Reach.Forwarded; forwarded < 10<<20 {
			t.Errorf("a forwarder has passed on only %d bytes, so there was no flood", forwarded)
		}
		n.RunTo(6.8)
		n.Operator(2).Restart(time.Second)
		n.ExpectAllLanded(9, 12)
	})
}

// replayingForwarder is a Byzantine forwarder. A knock comes before TLS, so the forwarder can read each one that it is to pass on.
// It then opens four tunnels of its own to the callee, and repeats the knock in each. It forges nothing.
type replayingForwarder struct {
	p2p.Relays
	replays *atomic.Bool
}

func (r replayingForwarder) Serve(conn *tls.Conn, key ed25519.PublicKey) {
	const kindPacket, kindPing = 2, 4
	const segmentAt = 32 + 8 + 1 + 8 + 8 // after the receiver, and the packet's kind, tunnel and number
	const knockSize, tagSize = 86 + 16 + 64, 16
	for {
		var header [3]byte
		if _, err := io.ReadFull(conn, header[:]); err != nil {
			return
		}
		body := make([]byte, binary.BigEndian.Uint16(header[1:]))
		if _, err := io.ReadFull(conn, body); err != nil {
			return
		}
		if header[0] == kindPing {
			_, _ = conn.Write(header[:])
		}
		isKnock := header[0] == kindPacket && len(body) == segmentAt+knockSize+tagSize &&
			bytes.HasPrefix(body[segmentAt:], []byte("splitkey"))
		if isKnock && r.replays.Load() {
			for range 4 {
				go r.repeat(body[:32], body[segmentAt:][:knockSize])
			}
		}
	}
}

func (r replayingForwarder) repeat(callee ed25519.PublicKey, knock []byte) {
	ctx, cancel := context.WithTimeout(context.Background(), time.Second)
	defer cancel()
	if tunnel, err := r.Dial(ctx, callee); err == nil {
		_, _ = tunnel.Write(knock)
		time.Sleep(time.Second)
		_ = tunnel.Close()
	}
}

// muteLinks sends nothing to any peer.
type muteLinks struct{ p2p.Links }

func (muteLinks) Send(p2p.ID, []byte) {}

// Members 1 and 2 are behind NAT, and have four forwarders. One of those is member 4, the committee's one Byzantine member.
// It signs nothing and forwarders nothing. Member 1 restarts, and must link to member 2 again through the honest forwarders.
func TestOneRelayCannotKeepHonestOperatorsFromLinking(t *testing.T) {
	t.Parallel()
	for name, replay := range map[string]bool{"it only drops": false, "it repeats knocks": true} {
		t.Run(name, func(t *testing.T) {
			var replays atomic.Bool
			options := aCommitteeAndSpares(2, 32)
			options.Before = func(n *virtual.Network) {
				n.Operator(1).SetNAT(true)
				n.Operator(2).SetNAT(true)
				n.Operator(4).Seams = func(seams *operator.Seams) {
					open := seams.Links
					seams.Links = func(cfg p2p.Config, handler p2p.Handler) (p2p.Links, error) {
						cfg.Relays = replayingForwarder{cfg.Relays, &replays}
						links, err := open(cfg, handler)
						return muteLinks{links}, err
					}
				}
			}
			virtual.Run(t, options, func(n *virtual.Network) {
				defer n.Operator(4).CountAsFaulty()()
				replays.Store(replay)
				n.ExpectAllLanded(0, 2)
				n.RunTo(2.8)
				n.Operator(1).Restart(time.Second)
				n.ExpectAllLanded(8, 32)
				expectLinks(n, 1, n.Operator(1))
			})
		})
	}
}

// Member 1 believes that its port is open, and so keeps no lines. Then the port shuts, and member 2 comes back behind
// NAT. Member 4 is dead, so every duty needs the link between those two.
func TestAPortThatShutsIsNoticedOnceALinkFails(t *testing.T) {
	t.Parallel()
	virtual.Run(t, aCommitteeAndSpares(2, 20), func(n *virtual.Network) {
		n.RunTo(1.8)
		n.Operator(1).SetNAT(true)
		n.Operator(2).Kill()
		n.Operator(2).SetNAT(true)
		n.RunFor(time.Second)
		n.Operator(2).Start()
		n.RunTo(9.8)
		expectLinks(n, 1, n.Operator(1))
		n.Operator(4).Kill()
		n.ExpectAllLanded(10, 20)
	})
}
