package poollog

import (
	"github.com/splitkey/splitkey/internal/base/codec"
	"github.com/splitkey/splitkey/internal/keys/manifest"
)

// NotesFormat is how the earlier release has stored its notes.
var NotesFormat = codec.Define[Notes]("log notes", 1) // of the old log: in an operator's `pools/ID.notes`, and in `pool.db`. Only read

// Notes is what a copy of the log kept beside its entries. Only the hot key and the lock still count.
type Notes struct {
	HotKey        *Mandate  `codec:"1,hot_key_notice"`  // counts until the opening
	Takeover      *Mandate  `codec:"2,takeover_notice"` // not used
	Cancellations []Mandate `codec:"3,cancellations"`   // not used
	Holds         []hold    `codec:"4,holds"`           // not used
	Ballot        Ballot    `codec:"5,ballot"`          // a witness's last vote
	// Voided is the number of a hot key whose notice a change of guardian has voided. No earlier key counts again.
	Voided  Moment `codec:"6,voided_hot_key"`
	Unknown codec.Unknown
}

type hold struct {
	Mandate manifest.Digest `codec:"1,mandate_digest"` // of a mandate that waits
	Since   Moment          `codec:"2,since"`          // Unix milliseconds
	Voted   bool            `codec:"3,voted"`          // the witness has voted for it
}

// Ballot is a witness's last vote.
type Ballot struct {
	Head     Head            `codec:"1,head"`     // after which the witness has voted
	Round    Moment          `codec:"2,round"`    // its latest
	Prepared manifest.Digest `codec:"3,prepared"` // the entry of that round
	Lock     *Lock           `codec:"4,lock"`     // on the next entry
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
