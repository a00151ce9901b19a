package sim

import (
	"context"
	"slices"
	"time"

	"github.com/splitkey/splitkey/internal/eth/beacon"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/lab/chain"
)

// This file gives the real beacon.Lists the nodes' event streams, and fetches what it asks for.

// stream is one node's event stream.
type stream struct {
	open       bool
	head       chain.HeadEvent // the last that it had
	hasPayload bool            // of that head
}

func (c *client) SetFollowed(followed beacon.Followed) {
	validators := slices.Clone(followed.Rest)
	for _, v := range followed.Listed {
		validators = append(validators, v.Index)
	}
	if slices.Sort(validators); !slices.Equal(validators, c.validators) {
		if c.validators = validators; c.lists != nil {
			c.lists.Forget()
			c.p.After(0, c.refresh)
		}
	}
}

// Follow returns at once, and leaves its work to the process's timers.
func (c *client) Follow(_ context.Context, chain *duty.Chain, _ func() time.Time, l beacon.Listener) {
	c.listener, c.lists = l, beacon.NewLists(chain, l)
	c.p.After(0, c.listen)
}

// importBlock makes one of our blocks the head, if the scenario has own_blocks. Every operator's nodes then announce the block.
func (s *simulation) importBlock(block duty.Header, whole duty.Value) {
	before := s.world.BlockAt(block.Slot)
	land := s.world.Land
	if withBid, ok := whole.(*duty.BidBlock); ok && withBid.SelfBuilt() {
		land = s.world.LandSelfBuilt
		s.selfBuilt[duty.Duty{Kind: duty.KindEnvelope, Slot: block.Slot, Validator: block.Proposer}] = block.Root()
	}
	if !slices.Contains(s.lostBlocks, s.world.Start(block.Slot)) {
		land(block, func() time.Duration { return s.now })
	}
	if s.world.BlockAt(block.Slot) == before {
		return
	}
	s.log("chain: %v is the head", described{block})
	s.announce()
}

// announce has every operator's nodes look for what has changed.
func (s *simulation) announce() {
	for _, m := range s.machines {
		for _, p := range []*process{m.main, m.twin, m.suspended} {
			if p != nil && p.client.listener != nil {
				p.After(0, p.client.listen)
			}
		}
	}
}

// listen passes on what has changed at the nodes, now and at each later change.
func (c *client) listen() {
	p, view := c.p, c.p.view()
	next := min(view.NextChange(), p.nextNodeFault())
	c.listenAt = next
	p.After(next-p.now, func() {
		if c.listenAt == next {
			c.listen()
		}
	})
	head := view.Head()
	for i, n := range p.ownNodes() {
		last, now := c.streams[i], stream{p.answers(n), head, view.HeadHasPayload()}
		switch c.streams[i] = now; {
		case !now.open:
			c.lists.Lose(i)
		case !last.open: // a new stream names no head, so the node is asked for its slot
			c.lists.Forget()
			c.listener.Head(head.Slot, duty.Root{})
		case now != last:
			if p.network.UnderGloas(head.Slot) {
				c.listener.PayloadStatus(head.Block, now.hasPayload)
			}
			c.lists.HearHead(i, head.Slot, head.Block, head.PreviousRoot, head.CurrentRoot)
		}
	}
	c.refresh()
	p.followChain()
}

func (c *client) refresh() {
	p := c.p
	if c.lists.Look(p.wall(), p.mono()); len(c.validators) == 0 {
		return
	}
	requests, idle := c.lists.Due(p.wall(), p.mono())
	for _, r := range requests {
		c.fetchList(r)
	}
	if at := p.mono() + idle; at != c.refreshAt {
		c.refreshAt = at
		p.After(idle, func() {
			if c.refreshAt == at {
				c.refresh()
			}
		})
	}
}

func (c *client) fetchList(r beacon.ListRequest) {
	var root duty.Root
	var duties []duty.Duty
	err := errNoAnswer
	c.p.Go(c.p.chain.Span(duty.RequestTimeout), func(context.Context) {
		if c.reach() {
			dependsLike := r.Kind
			if r.Kind == duty.KindProposal && c.p.network.UnderGloas(c.p.chain.FirstSlot(r.Epoch)) {
				dependsLike = duty.KindAttestation
			}
			root = c.p.view().DependentRoot(dependsLike, r.Epoch)
			duties = c.dutiesOn(r)
			err = c.answer()
		}
	}, func() {
		if err != nil {
			c.lists.Failed(r, err, c.p.mono())
		} else {
			c.lists.Fetched(r, root, duties)
		}
		c.refresh()
	})
}

func (c *client) dutiesOn(list beacon.ListRequest) []duty.Duty {
	if list.Kind == duty.KindSyncMessage {
		return c.p.syncDuties(list.Epoch)
	}
	if list.Kind == duty.KindPayloadAttestation {
		return c.p.payloadDuties(list.Epoch, c.validators)
	}
	if list.Kind == duty.KindProposal {
		duties, _ := c.p.view().ProposerDuties(list.Epoch)
		return slices.DeleteFunc(duties, func(d duty.Duty) bool { return !slices.Contains(c.validators, d.Validator) })
	}
	duties, _ := c.p.view().AttesterDuties(list.Epoch, c.validators)
	if c.p.baitWith(baitLagging) != nil {
		duties = slices.DeleteFunc(duties, func(d duty.Duty) bool { return d.Validator%2 == 1 })
	}
	if redraw := c.p.baitWith(baitRedraw); redraw != nil {
		for i, d := range duties {
			duties[i].Slot = c.p.chain.FirstSlot(list.Epoch) + (d.Slot+duty.Slot(redraw.shift))%duty.Slot(c.p.chain.SlotsPerEpoch)
		}
	}
	return duties
}
