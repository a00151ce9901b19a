package engine

import (
	"bytes"
	"slices"

	"github.com/splitkey/splitkey/internal/core/qbft"
	"github.com/splitkey/splitkey/internal/core/wire"
	"github.com/splitkey/splitkey/internal/eth/duty"
)

// ParseBlock asks the driver to call Run beside the engine, and to hand back the result.
// The largest block takes a tenth of a second to hash and decode, and the votes of other duties must not wait for that.
type ParseBlock struct {
	carrier taskFrame // a *wire.Consensus that carries a block
}

// ParsedBlock answers a ParseBlock.
type ParsedBlock struct {
	carrier taskFrame
	block   parsedBlock
}

func (ParseBlock) isAction() {}
func (ParsedBlock) isEvent() {}

// parsedBlock is the costly part of what there is to know about a block's bytes.
type parsedBlock struct {
	encoded []byte
	digest  qbft.Digest
	value   duty.Value
	err     error
}

// Run hashes and decodes the block. It reads nothing that the engine changes.
func (p ParseBlock) Run() ParsedBlock {
	encoded := p.carrier.frame.(*wire.Consensus).Value
	value, err := duty.ParseValue(duty.KindProposal, encoded)
	return ParsedBlock{p.carrier, parsedBlock{encoded, qbft.DigestOf(encoded), value, err}}
}

func carriesBlock(f wire.Frame) bool {
	m, ok := f.(*wire.Consensus)
	return ok && m.Instance.Kind == duty.KindProposal && len(m.Value) > 0
}

// onParsedBlock routes the block's frame again, unless its agreement has ended meanwhile.
func (e *Engine) onParsedBlock(p ParsedBlock) {
	id := p.carrier.frame.(*wire.Consensus).Instance
	t := e.slot.taskByID[id]
	if t == nil || t.agreement == nil {
		return
	}
	t.agreement.blocks.add(p.block)
	e.route(id, p.carrier)
}

// blockMessage names a message that can carry a block. Consensus counts only a member's first of each.
type blockMessage struct {
	from  qbft.Member
	kind  qbft.Type
	round qbft.Round
}

// blockCache holds the blocks that the driver has parsed for one agreement.
type blockCache struct {
	requested []blockMessage // the messages whose blocks the driver was asked to parse
	parsed    []parsedBlock
}

// noteRequest reports whether this is the first request to parse a message's block.
func (c *blockCache) noteRequest(m blockMessage) (first bool) {
	if slices.Contains(c.requested, m) {
		return false
	}
	c.requested = append(c.requested, m)
	return true
}

func (c *blockCache) add(block parsedBlock) { c.parsed = append(c.parsed, block) }

// find returns the parsed block with these bytes, or nil.
// The newest block comes first, because a slice is compared with itself at no cost.
func (c *blockCache) find(encoded []byte) *parsedBlock {
	for _, block := range slices.Backward(c.parsed) {
		if bytes.Equal(block.encoded, encoded) {
			return &block
		}
	}
	return nil
}

// digestOf is qbft.DigestOf, without the work for a block that is parsed already.
func (c *blockCache) digestOf(encoded []byte) qbft.Digest {
	if block := c.find(encoded); block != nil {
		return block.digest
	}
	return qbft.DigestOf(encoded)
}
