package main

import (
	"context"
	"crypto/ed25519"
	"crypto/sha256"
	"flag"
	"fmt"
	"math/rand/v2"
	"net"
	"sync/atomic"
	"time"

	"github.com/splitkey/splitkey/internal/base/p2p"
	"github.com/splitkey/splitkey/internal/base/sockets"
)

const (
	slot  = 12 * time.Second
	epoch = 32 * slot
	// As after tenfold.yaml's restart, the first slot begins after half of one, and each needs this share of the links.
	neededInASlot = 0.07
)

// side is the operators on one side of the pipe. It is their sockets.Network too.
type side struct {
	sockets.Network
	sockets.UDPNetwork
	operators             []*operator
	dials, needed, inTime atomic.Int64
}

func (s *side) Dial(ctx context.Context, address string) (net.Conn, error) {
	s.dials.Add(1)
	return s.Network.Dial(ctx, address)
}

type operator struct {
	p2p.Links
	id     p2p.ID
	opened chan struct{}
}

func (*operator) Frame(p2p.ID, []byte) {}

// Linked greets the peer, as an operator does.
func (o *operator) Linked(peer p2p.ID) {
	<-o.opened
	for range 4 {
		o.Send(peer, make([]byte, 100))
	}
}

func keyOf(id p2p.ID) ed25519.PrivateKey {
	seed := sha256.Sum256(fmt.Append(nil, id))
	return ed25519.NewKeyFromSeed(seed[:])
}

func listed(first, count int, host string) (peers []p2p.Peer) {
	for id := p2p.ID(first); int(id) < first+count; id++ {
		public, _ := keyOf(id).Public().(ed25519.PublicKey)
		peers = append(peers, p2p.Peer{ID: id, Address: fmt.Sprintf("%s:%d", host, 2000+id), Identity: public})
	}
	return peers
}

// runSide prints a line each second: the time, the links, the dials, and how many links were in time of those needed.
func runSide(args []string) error {
	flags := flag.NewFlagSet("side", flag.ExitOnError)
	isFar := flags.Bool("far", false, "run the operators before the pipe")
	behind, before := flags.Int("behind", 30, "operators"), flags.Int("before", 100, "operators")
	timeout := flags.Duration("timeout", 2*time.Second, "the links' time scale")
	seed := flags.Uint64("needs", 0, "from this seed, draw when each link is first needed; with 0, send to peers at random")
	lasts := flags.Duration("for", time.Minute, "how long to run")
	_ = flags.Parse(args) // exits on an error
	own, others := listed(1, *behind, "10.9.0.1"), listed(1+*behind, *before, "10.9.0.2")
	if *isFar {
		own, others = others, own
	}
	s := &side{Network: sockets.TCP}
	s.UDPNetwork, _ = sockets.TCP.(sockets.UDPNetwork)
	for _, self := range own {
		o := &operator{id: self.ID, opened: make(chan struct{})}
		var err error
		if o.Links, err = p2p.Open(p2p.Config{Self: o.id, Identity: keyOf(o.id), Listen: self.Address, Timeout: *timeout, Sockets: s}, o); err != nil {
			return err
		}
		close(o.opened)
		s.operators = append(s.operators, o)
	}
	time.Sleep(time.Second) // until the other side listens
	began := time.Now()
	for _, o := range s.operators {
		if err := o.SetPeers(others); err != nil {
			return err
		}
		if *seed == 0 {
			go o.chatter(others)
		} else {
			s.expect(o, others, began, *seed)
		}
	}
	for since := time.Second; since <= *lasts; since += time.Second {
		time.Sleep(time.Until(began.Add(since)))
		linked := 0
		for _, o := range s.operators {
			linked += o.Stats().Linked
		}
		fmt.Println(since.Seconds(), linked, s.dials.Load(), s.inTime.Load(), s.needed.Load())
	}
	time.Sleep(time.Second) // until the other side has counted too
	return nil
}

// chatter sends each peer three short frames in an epoch.
func (o *operator) chatter(peers []p2p.Peer) {
	for {
		time.Sleep(rand.N(2 * epoch / time.Duration(len(peers))))
		peer := peers[rand.N(len(peers))].ID
		for range 3 {
			o.Send(peer, make([]byte, 200))
		}
	}
}

// expect says when each link is first needed, and counts those that are up by then. Both ends draw the same.
func (s *side) expect(o *operator, peers []p2p.Peer, began time.Time, seed uint64) {
	for _, peer := range peers {
		at := began.Add(slot / 2)
		draws := rand.New(rand.NewPCG(seed, uint64(min(o.id, peer.ID))<<32|uint64(max(o.id, peer.ID))))
		for at.Sub(began) < epoch-slot && draws.Float64() > neededInASlot {
			at = at.Add(slot)
		}
		o.Need(peer.ID, at)
		time.AfterFunc(time.Until(at), func() {
			s.needed.Add(1)
			s.inTime.Add(int64(min(o.VersionOf(peer.ID), 1)))
		})
	}
}
