package logcopy

import (
	"crypto/ed25519"

	"github.com/splitkey/splitkey/internal/base/codec"
	"github.com/splitkey/splitkey/internal/eth/anchor"
	"github.com/splitkey/splitkey/internal/keys/lane"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/keys/poolstate"
)

var memoFormat = codec.Define[Memo]("pool memo", 1) // a record's body, before it is encrypted

// Memo is what the hot key tells the pool's other folders. It holds no entry, so its record is void for every fold.
type Memo struct {
	Discarded []manifest.Digest         `codec:"1,discarded"` // mandates whose dropped keys are not to be ordered again
	Moved     []manifest.OperatorRecord `codec:"100,moved"`   // of operators whose addresses have changed. Only those count
	Unknown   codec.Unknown
}

// Write returns the memo as a record.
func (m *Memo) Write(l lane.Lane, hotKey ed25519.PrivateKey) (anchor.Append, error) {
	return l.Write(hotKey, memoFormat.Encode(m))
}

// ReadMemo returns the memo in a record's body, or nil. It does not ask who has sealed that.
func ReadMemo(l lane.Lane, body []byte) *Memo {
	plain, err := l.Decrypt(body)
	if err != nil {
		return nil
	}
	memo, err := memoFormat.Decode(plain)
	if err != nil {
		return nil
	}
	return memo
}

// noteMoves takes those in a record's body. Each is signed by its operator, so it matters little who has sealed them.
func (c *Copy) noteMoves(state *poolstate.State, body []byte) {
	memo := ReadMemo(state.Lane, body)
	if memo == nil {
		return
	}
	for _, record := range memo.Moved {
		logged := state.Operators[record.ID]
		if logged.Member() == record.Member() && record.MovedAt > c.Located(logged).MovedAt && record.Verify() == nil {
			c.moved[record.ID] = record
		}
	}
}

// Located returns an operator's record in the log, or a later one from a memo that this process has read.
func (c *Copy) Located(logged manifest.OperatorRecord) manifest.OperatorRecord {
	if moved := c.moved[logged.ID]; moved.MovedAt > logged.MovedAt {
		return moved
	}
	return logged
}

// ReadAllMoves also reads the memos that an earlier process has folded.
func (c *Copy) ReadAllMoves() error {
	for record, err := range c.EachRecord(c.Head()) {
		if err != nil {
			return err
		}
		c.noteMoves(c.Head(), record.Body)
	}
	return nil
}
