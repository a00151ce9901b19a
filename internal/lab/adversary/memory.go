package adversary

import (
	"bytes"
	"slices"

	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/eth/duty"
)

// How much is remembered: the last signings of each validator, and the last blocks of any.
const (
	signingsKept = 16
	blocksKept   = 8
)

// memory is what honest members were seen to sign, or to agree on.
type memory struct {
	signings map[duty.ValidatorIndex][]*signing
	blocks   []duty.Outlined // a header's signature can be submitted only with its block
}

// signing is one message of one validator, with those honest partials on it that came our way.
type signing struct {
	slot      duty.Slot
	message   duty.Message
	partials  []tbls.Partial
	cosigned  bool // we have sent our own partial
	submitted bool
}

// signing returns nil if no honest member was seen to sign the message.
func (m *memory) signing(v duty.ValidatorIndex, message duty.Message) *signing {
	if i := slices.IndexFunc(m.signings[v], func(d *signing) bool { return d.message == message }); i >= 0 {
		return m.signings[v][i]
	}
	return nil
}

func (m *memory) note(v duty.ValidatorIndex, slot duty.Slot, message duty.Message) *signing {
	d := m.signing(v, message)
	if d == nil {
		d = &signing{slot: slot, message: message}
		if kind := message.Kind(); kind.Slashable() || kind == duty.KindRandaoReveal { // the rest would only crowd these out
			m.signings[v] = keepLast(m.signings[v], d, signingsKept)
		}
	}
	return d
}

func (d *signing) add(partial tbls.Partial) {
	if !slices.ContainsFunc(d.partials, func(p tbls.Partial) bool { return p.X == partial.X }) {
		d.partials = append(d.partials, partial)
	}
}

// conflicts returns the signings that would get a validator slashed together with a message.
func (m *memory) conflicts(v duty.ValidatorIndex, message duty.Message) (found []*signing) {
	for _, d := range m.signings[v] {
		if d.message != message && (offends(d.message, message) || offends(message, d.message)) {
			found = append(found, d)
		}
	}
	return found
}

// offends reports whether a message is for the same turn as another one, or surrounds it.
func offends(message, other duty.Message) bool {
	switch a := message.(type) {
	case duty.Attestation:
		b, ok := other.(duty.Attestation)
		return ok && (a.Target.Epoch == b.Target.Epoch || a.Source.Epoch < b.Source.Epoch && a.Target.Epoch > b.Target.Epoch)
	case duty.Header:
		b, ok := other.(duty.Header)
		return ok && a.Slot == b.Slot
	}
	return false
}

// seeBlock remembers a block, unless that is nil.
func (m *memory) seeBlock(block duty.Outlined) {
	same := func(b duty.Outlined) bool { return bytes.Equal(b.Outline().Bytes(), block.Outline().Bytes()) }
	if block != nil && !slices.ContainsFunc(m.blocks, same) {
		m.blocks = keepLast(m.blocks, block, blocksKept)
	}
}

// valueBehind returns what to submit with a message's signature, or nil if that was never seen.
func (m *memory) valueBehind(message duty.Message) duty.Value {
	if v, ok := message.(duty.Value); ok {
		return v
	}
	for _, block := range m.blocks {
		if block.Message() == message {
			return block
		}
	}
	return nil
}
