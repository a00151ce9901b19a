package chain

import (
	"encoding/binary"
	"errors"
	"net/http"
	"slices"
	"sync"
	"time"

	"github.com/attestantio/go-eth2-client/api/v1/fulu"
	"github.com/attestantio/go-eth2-client/spec/electra"

	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/lab/record"
	"github.com/splitkey/splitkey/internal/lab/scenario"
)

// A block that one node serves can be published to another. Under late_gossip that node then imports it sooner.
// A served block is made up, and neither hashes to its root nor has a signature. So the chain remembers what it has served.

// handings holds when each node was first handed each block.
type handings struct {
	at     sync.Map // of time.Duration, by nodeSlot
	served sync.Map // of block, by the root that its made-up contents hash to
}

// hand gives a node a block. It reads the clock under the lock of landings, which it wakes.
func (w *World) hand(operator uint32, b block, now func() time.Duration) {
	w.own.mu.Lock()
	defer w.own.mu.Unlock()
	w.handed.at.LoadOrStore(nodeSlot{operator, b.slot}, now().Truncate(time.Millisecond))
	w.own.announce()
}

// handedAt returns when a node will have imported a block that it was handed, or never.
func (w *World) handedAt(operator uint32, b block) time.Duration {
	at, handed := w.handed.at.Load(nodeSlot{operator, b.slot})
	if !handed {
		return never
	}
	return max(at.(time.Duration), b.came) + milliseconds(scenario.HandedImportMS)
}

// takeHanded reports whether a published block is one that a node has served. It answers once this node has imported it.
func (s *server) takeHanded(c *call, published submission) (isHanded bool, err error) {
	found, served := s.world.handed.served.Load(published.block.Root)
	if !served && c.request.URL.Query().Has("broadcast_validation") { // which no operator asks for a block of its own
		return true, badRequest(errors.New("invalid block: its proposer has not signed it"))
	} else if !served {
		return false, nil
	}
	b := found.(block)
	if err := s.checkVersion(c, b.slot); err != nil {
		return true, badRequest(err)
	}
	if !s.world.underGloas(b.slot) && published.block.Flaw != "" {
		return true, badRequest(errors.New("invalid block: " + published.block.Flaw))
	}
	s.world.hand(c.view.operator, b, s.now)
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

// noteServed reads a served block as the publishing route would, which gets it as the SSZ of this body.
func (s *server) noteServed(b block, body []byte) (err error) {
	header := http.Header{"Content-Type": {contentSSZ}, versionHeader: {s.forkName(b.slot)}}
	var read submission
	if s.world.underGloas(b.slot) {
		var signed receivedBlock
		if signed, err = (&call{request: &http.Request{Header: header}, body: body}).decodeBidBlock(); err == nil {
			read = signed.proposal(record.Block{})
		}
	} else {
		read, err = s.readBlock(body, true)
	}
	if err == nil {
		s.world.handed.served.Store(read.block.Root, b)
	}
	return err
}

// sendToHandOn serves a block of a fork with BLS signatures, as SSZ if the client asks for that.
// published is what the publishing route takes, where that is more than the signed block.
func (s *server) sendToHandOn(c *call, b block, message, published encodable) error {
	if !c.wantsSSZ() {
		return s.sendSigned(c, b, message)
	}
	signed, err := signedSSZ(message)
	body := signed
	if err == nil && published != nil {
		body, err = published.MarshalSSZ()
	}
	if err == nil {
		err = s.noteServed(b, body)
	}
	if err != nil {
		return err
	}
	c.Header().Set(versionHeader, s.forkName(b.slot))
	send(c, contentSSZ, signed)
	return nil
}

// pastFullBlock serves a block from before Gloas, with a payload of the scenario's size. No route serves its blobs.
func (s *server) pastFullBlock(c *call, b block) error {
	q, _ := s.outlineOf(b)
	whole := buildBlock(q, s.world.Head(max(b.slot, 1)-1), b.root, s.Plan.BlockKB<<10).Block
	whole.Body.BlobKZGCommitments = s.world.commitments(b.root)
	return s.sendToHandOn(c, b, whole, &fulu.SignedBlockContents{SignedBlock: &electra.SignedBeaconBlock{Message: whole}})
}

// handOwnBlock has a node import a block of ours that has landed, and that its operator has published to it.
func (s *server) handOwnBlock(operator uint32, slot duty.Slot, root duty.Root) {
	if own := s.world.own.get(slot); s.world.lateGossip && own.root == root {
		s.world.hand(operator, own, s.now)
	}
}
