package engine

import (
	"bytes"
	"slices"

	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/core/qbft"
	"github.com/splitkey/splitkey/internal/core/wire"
	"github.com/splitkey/splitkey/internal/eth/duty"
)

// ParseBlock asks the driver to call Run beside the engine, and to hand back the result.
// The largest block takes a tenth of a second to hash and decode, and the votes of other duties must not wait for that.
type ParseBlock struct {
	held heldFrame // a *wire.Consensus that carries a block
}

// ParsedBlock answers a ParseBlock.
type ParsedBlock struct {
	held  heldFrame
	block parsedBlock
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
	encoded := p.held.frame.(*wire.Consensus).Value
	value, err := duty.ParseValue(duty.KindProposal, encoded)
	return ParsedBlock{p.held, parsedBlock{encoded, qbft.DigestOf(encoded), value, err}}
}

// blockMessage names a message that can carry a block. Consensus counts only a member's first of each.
type blockMessage struct {
	from  cluster.OperatorID
	kind  qbft.Type
	round qbft.Round
}

func carriesBlock(f wire.Frame) bool {
	m, ok := f.(*wire.Consensus)
	return ok && m.Instance.Kind == duty.KindProposal && len(m.Value) > 0
}

// parseFirst reports whether a message must wait until its block is parsed, and asks for that once.
// A message that consensus would ignore or refuse unread does not wait, so its block is never parsed.
func (e *Engine) parseFirst(t *task, h heldFrame, m qbft.Message) bool {
	if !carriesBlock(h.frame) || !t.consensus.Wants(qbft.Member(t.committee.Position(h.from.id)), m) || t.parsed(m.Value) != nil {
		return false
	}
	if name := (blockMessage{h.from.id, m.Type, m.Round}); !slices.Contains(t.parsing, name) {
		t.parsing = append(t.parsing, name)
		e.do(ParseBlock{h})
	}
	return true
}

// onParsedBlock routes the block's frame again, unless its task has ended meanwhile.
func (e *Engine) onParsedBlock(p ParsedBlock) {
	id := p.held.frame.(*wire.Consensus).Instance
	if t := e.slot.taskByID[id]; t != nil {
		t.blocks = append(t.blocks, p.block)
		e.route(id, p.held)
	}
}

// parsed returns the parsed block with these bytes, or nil. The newest comes first: a slice is compared with itself at no cost.
func (t *task) parsed(encoded []byte) *parsedBlock {
	for _, block := range slices.Backward(t.blocks) {
		if bytes.Equal(block.encoded, encoded) {
			return &block
		}
	}
	return nil
}

// digestOf is qbft.DigestOf, without the work for a block that is parsed already.
func (t *task) digestOf(encoded []byte) qbft.Digest {
	if block := t.parsed(encoded); block != nil {
		return block.digest
	}
	return qbft.DigestOf(encoded)
}

// valueOf is duty.ParseValue, without the work for a block that is parsed already or is our own.
func (t *task) valueOf(encoded []byte) (duty.Value, error) {
	if block := t.parsed(encoded); block != nil {
		return block.value, block.err
	}
	if own := t.view.Own; t.id.Kind == duty.KindProposal && own != nil && bytes.Equal(own.Bytes(), encoded) {
		return own, nil
	}
	return duty.ParseValue(t.id.Kind, encoded)
}
