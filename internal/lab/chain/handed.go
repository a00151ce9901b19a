package chain

import (
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/attestantio/go-eth2-client/api/v1/fulu"
	"github.com/attestantio/go-eth2-client/spec/electra"

	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/lab/scenario"
)

// A block that one node serves can be published to another. Under late_gossip that node then imports it sooner.
// A served block is made up, and neither hashes to its root nor has a signature. So the chain remembers what it has served.

// handings holds when each node was first handed each block. All of an operator's rush may come here at once, on the
// operators' own cores, so a block is made up once, is never parsed, and wakes only its own node.
type handings struct {
	at     sync.Map // of time.Duration, by nodeSlot
	served sync.Map // of block, by the SHA-256 of what the publishing route takes

	mu       sync.Mutex
	next     map[uint32]chan struct{} // closed when that operator's node is next handed a block
	lastRoot duty.Root
	lastFull func() ([]byte, error) // the SSZ of that signed block, which is from before Gloas
}

// nextHanding returns a channel that is closed when a node is next handed a block.
func (h *handings) nextHanding(operator uint32) <-chan struct{} {
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.next == nil {
		h.next = map[uint32]chan struct{}{}
	}
	if h.next[operator] == nil {
		h.next[operator] = make(chan struct{})
	}
	return h.next[operator]
}

func (h *handings) hand(operator uint32, b block, at time.Duration) {
	h.at.LoadOrStore(nodeSlot{operator, b.slot}, at.Truncate(time.Millisecond))
	h.mu.Lock()
	defer h.mu.Unlock()
	if waiting := h.next[operator]; waiting != nil {
		close(waiting)
		delete(h.next, operator)
	}
}

func (h *handings) noteServed(b block, published []byte) { h.served.Store(sha256.Sum256(published), b) }

// handedAt returns when a node will have imported a block that it was handed, or never.
func (w *World) handedAt(operator uint32, b block) time.Duration {
	at, handed := w.handed.at.Load(nodeSlot{operator, b.slot})
	if !handed {
		return never
	}
	return max(at.(time.Duration), b.came) + milliseconds(scenario.HandedImportMS)
}

// takeHanded reports whether a published block is one that a node has served. It answers once this node has imported it.
func (s *server) takeHanded(c *call) (isHanded bool, err error) {
	found, served := s.world.handed.served.Load(sha256.Sum256(c.body))
	if !served && c.request.URL.Query().Has("broadcast_validation") { // which no operator asks for a block of its own
		return true, badRequest(errors.New("invalid block: its proposer has not signed it"))
	} else if !served {
		return false, nil
	}
	b := found.(block)
	if err := s.checkVersion(c, b.slot); err != nil {
		return true, badRequest(err)
	}
	if !s.world.underGloas(b.slot) && len(s.world.commitments(b.root)) > 0 {
		return true, badRequest(errors.New("invalid block: it lacks its blobs"))
	}
	s.world.handed.hand(c.view.operator, b, s.now())
	imported := min(s.world.readyAt(c.view.operator, b), s.world.handedAt(c.view.operator, b))
	_, err = s.whenUp(c.request.Context(), c.view.operator, imported)
	return true, err
}

// signedSSZ is a message with an empty BLS signature, in SSZ.
func signedSSZ(message encodable) ([]byte, error) {
	const fixedPart = offsetBytes + len(tbls.Signature{})
	encoded, err := message.MarshalSSZ()
	head := binary.LittleEndian.AppendUint32(nil, uint32(fixedPart))
	return slices.Concat(head, make([]byte, len(tbls.Signature{})), encoded), err
}

// sendBidBlock serves a block of a fork with bids and BLS signatures.
func (s *server) sendBidBlock(c *call, b block, message encodable) error {
	if !c.wantsSSZ() {
		return s.sendSigned(c, b, message)
	}
	signed, err := signedSSZ(message)
	if err == nil {
		s.world.handed.noteServed(b, signed)
		s.sendSSZOf(c, b, signed)
	}
	return err
}

func (s *server) sendSSZOf(c *call, b block, signed []byte) {
	c.Header().Set(versionHeader, s.forkName(b.slot))
	send(c, contentSSZ, signed)
}

// fullBlock makes up a block from before Gloas, with a payload of the scenario's size. No route serves its blobs.
func (s *server) fullBlock(b block) *electra.BeaconBlock {
	q, _ := s.outlineOf(b)
	whole := buildBlock(q, s.world.Head(max(b.slot, 1)-1), b.root, s.Plan.BlockKB<<10).Block
	whole.Body.BlobKZGCommitments = s.world.commitments(b.root)
	return whole
}

func (s *server) pastFullBlock(c *call, b block) error {
	if !c.wantsSSZ() {
		return s.sendSigned(c, b, s.fullBlock(b))
	}
	h := &s.world.handed
	h.mu.Lock()
	if h.lastFull == nil || h.lastRoot != b.root {
		h.lastRoot, h.lastFull = b.root, sync.OnceValues(func() ([]byte, error) {
			signed := &electra.SignedBeaconBlock{Message: s.fullBlock(b)}
			published, err := (&fulu.SignedBlockContents{SignedBlock: signed}).MarshalSSZ()
			if err != nil {
				return nil, err
			}
			h.noteServed(b, published)
			return signed.MarshalSSZ()
		})
	}
	encode := h.lastFull
	h.mu.Unlock()
	signed, err := encode()
	if err == nil {
		s.sendSSZOf(c, b, signed)
	}
	return err
}

// handOwnBlock has a node import a block of ours that has landed, and that its operator has published to it.
func (s *server) handOwnBlock(operator uint32, slot duty.Slot, root duty.Root) {
	if own := s.world.own.get(slot); s.world.lateGossip && own.root == root {
		s.world.handed.hand(operator, own, s.now())
	}
}
