package anchor

import (
	"bytes"
	"slices"

	"github.com/splitkey/splitkey/internal/eth/duty"
)

// Confirmation is a call that succeeds only if it runs in a certain block, or after it, and a view gives a certain answer
// there. A contract's answer does not name its block. One execution checks both, so no mix of fresh and stale nodes passes it.
//
// It is code for Factory to run, since some nodes refuse a call with no recipient. It is never sent in a transaction.
type Confirmation struct {
	Salt         [32]byte // drawn at random, or else a stranger could take the address first
	Number, Time uint64
	Hash, Parent duty.Root
	View         Call
	AnswerHash   duty.Root // Keccak
}

// confirmationCode is followed by six cells and the view's data, which it copies to memory:
// the number at 0x00, time 0x20, hash 0x40, parent 0x60, answer's hash 0x80, contract 0xa0, and data 0xc0.
var confirmationCode = fromHex("" +
	"60453803" + "8060455f39" + // size = CODESIZE - 69; CODECOPY(0, 69, size)
	"5f5f60c0830360c060a0515afa" + // STATICCALL(GAS, contract, 0xc0, size - 0xc0, 0, 0)
	"3d5f60c03e" + "3d60c0206080511416" + // and the hash of what it returned is the answer's
	"60015f51034060605114" + "426020511416" + // and (BLOCKHASH(number - 1) == parent and TIMESTAMP == time
	"5f5140604051141716" + // or BLOCKHASH(number) == hash)
	"604357" + "5f5ffd" + "5b00") // then STOP, else REVERT

func (c Confirmation) creation() []byte {
	return slices.Concat(confirmationCode, number(c.Number), number(c.Time), c.Hash[:], c.Parent[:], c.AnswerHash[:],
		cell(c.View.To[:]), c.View.Data)
}

// Call returns the call, which reverts unless all is as stated.
func (c Confirmation) Call() Call {
	return Call{To: Factory, Data: slices.Concat(c.Salt[:], c.creation())}
}

// Success returns what the call returns otherwise.
func (c Confirmation) Success() []byte {
	address := createdAt(c.Salt, c.creation())
	return address[:]
}

// DecodeConfirmation reads the data of Confirmation.Call.
func DecodeConfirmation(data []byte) (Confirmation, error) {
	stated := cells(data[min(cellSize+len(confirmationCode), len(data)):])
	if len(stated) < 6*cellSize {
		return Confirmation{}, errMalformed
	}
	view := Call{To: firstAddress(stated[5*cellSize:]), Data: bytes.Clone(stated[6*cellSize:])}
	c := Confirmation{cells(data).at(0), stated.number(0), stated.number(1), stated.at(2), stated.at(3), view, stated.at(4)}
	return c, same(data, c.Call().Data)
}
