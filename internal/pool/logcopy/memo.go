package logcopy

import (
	"crypto/ed25519"

	"github.com/splitkey/splitkey/internal/base/codec"
	"github.com/splitkey/splitkey/internal/eth/anchor"
	"github.com/splitkey/splitkey/internal/keys/lane"
	"github.com/splitkey/splitkey/internal/keys/manifest"
)

var memoFormat = codec.Define[Memo]("pool memo", 1) // a record's body, before it is encrypted

// Memo is what the hot key tells the pool's other folders. It holds no entry, so its record is void for every fold.
type Memo struct {
	Discarded []manifest.Digest `codec:"1,discarded"` // mandates whose dropped keys are not to be ordered again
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
