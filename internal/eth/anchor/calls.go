package anchor

import "slices"

var (
	appendSelector = selector("append(bytes32,bytes,bytes)")
	lanesSelector  = selector("lanes(bytes32)")

	// HeaderTopic is the first topic of a Header event. The second is the lane.
	HeaderTopic = Keccak([]byte("Header(bytes32,bytes32,uint64,uint64,uint32,bytes32,bytes)"))
	// BodyTopic is the first topic of a Body event. The second is the body's hash.
	BodyTopic = Keccak([]byte("Body(bytes32,bytes)"))
)

// Append is a record on its way to a lane.
type Append struct {
	Lane Lane
	Seal []byte
	Body []byte
}

// Call returns the call that appends the record.
func (a Append) Call() Call {
	const fixed = 3 * cellSize
	seal := tail(a.Seal)
	data := slices.Concat(appendSelector, a.Lane[:], number(fixed), number(uint64(fixed+len(seal))), seal, tail(a.Body))
	return Call{To: Anchor.Address, Value: Fee(a.Seal), Data: data}
}

// DecodeAppend reads the data of Append.Call.
func DecodeAppend(data []byte) (Append, error) {
	c := arguments(data)
	a := Append{c.at(0), c.bytes(1), c.bytes(2)}
	return a, same(data, a.Call().Data)
}

// TipCall returns the call that reads a lane's tip.
func TipCall(lane Lane) Call {
	return Call{To: Anchor.Address, Data: slices.Concat(lanesSelector, lane[:])}
}

// DecodeTipCall reads the data of TipCall.
func DecodeTipCall(data []byte) (Lane, error) {
	lane := Lane(arguments(data).at(0))
	return lane, same(data, TipCall(lane).Data)
}

// EncodeTip returns the answer to TipCall.
func EncodeTip(t Tip) []byte { return slices.Concat(t.Word[:], number(t.Count), number(t.LastBlock)) }

// DecodeTip reads the answer to TipCall.
func DecodeTip(answer []byte) (Tip, error) {
	c := cells(answer)
	t := Tip{c.at(0), c.number(1), c.number(2)}
	return t, same(answer, EncodeTip(t))
}

// EncodeHeader returns the data of the Header event of a record that follows a tip.
func EncodeHeader(before Tip, h Header) []byte {
	return slices.Concat(before.Word[:], number(before.LastBlock),
		number(h.Time), number(uint64(h.Size)), h.BodyHash[:], number(6*cellSize), tail(h.Seal))
}

// DecodeHeader reads the data of a Header event. That has neither the tip's count nor the header's block.
func DecodeHeader(data []byte) (before Tip, h Header, _ error) {
	c := cells(data)
	before = Tip{Word: c.at(0), LastBlock: c.number(1)}
	h = Header{Time: c.number(2), Size: uint32(c.number(3)), BodyHash: c.at(4), Seal: c.bytes(5)}
	return before, h, same(data, EncodeHeader(before, h))
}

// EncodeBody returns the data of a Body event.
func EncodeBody(body []byte) []byte { return slices.Concat(number(cellSize), tail(body)) }

// DecodeBody reads the data of a Body event.
func DecodeBody(data []byte) ([]byte, error) {
	body := cells(data).bytes(0)
	return body, same(data, EncodeBody(body))
}
