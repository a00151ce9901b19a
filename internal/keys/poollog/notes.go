package poollog

import (
	"github.com/splitkey/splitkey/internal/base/codec"
	"github.com/splitkey/splitkey/internal/keys/manifest"
)

// NotesFormat is how the earlier release has stored its notes.
var NotesFormat = codec.Define[Notes]("log notes", 1)

// Notes is what a copy of the log kept beside its entries. Only the hot key and the lock still count.
type Notes struct {
	HotKey        *Mandate  `codec:"1,hot_key_notice"`
	Takeover      *Mandate  `codec:"2,takeover_notice"`
	Cancellations []Mandate `codec:"3,cancellations"`
	Holds         []hold    `codec:"4,holds"`
	Ballot        Ballot    `codec:"5,ballot"`
	// Voided is the number of a hot key whose notice a change of guardian has voided. No earlier key counts again.
	Voided  Moment `codec:"6,voided_hot_key"`
	Unknown codec.Unknown
}

type hold struct {
	Mandate manifest.Digest `codec:"1,mandate_digest"`
	Since   Moment          `codec:"2,since"`
	Voted   bool            `codec:"3,voted"`
}

// Ballot is a witness's last vote.
type Ballot struct {
	Head     Head            `codec:"1,head"`
	Round    Moment          `codec:"2,round"`
	Prepared manifest.Digest `codec:"3,prepared"`
	Lock     *Lock           `codec:"4,lock"`
}

// hotKey returns the one that counts for the notes' keeper. A notice counted before any entry had it.
func (n Notes) hotKey(s *State) HotKey {
	key := s.HotKey
	if n.HotKey != nil && s.checkHotKeyNotice(n.HotKey) == nil {
		key = *n.HotKey.HotKey
	}
	if key.Number < n.Voided {
		return HotKey{Number: n.Voided}
	}
	return key
}
