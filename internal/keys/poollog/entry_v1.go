package poollog

import "github.com/splitkey/splitkey/internal/keys/manifest"

// entryV1 is an entry of version 1, which knew no mending. The structs in this file never change again.
type entryV1 struct {
	Height   uint64          `codec:"1,height"`
	Previous manifest.Digest `codec:"2,previous_entry"`
	HotKey   *Mandate        `codec:"3,hot_key_notice"`
	Change   changeV1        `codec:"4,change"`
}

type changeV1 struct {
	Mandate    *Mandate         `codec:"1,mandate"`
	Sharings   []Outcome        `codec:"2,sharings"`
	Watermarks []Outcome        `codec:"3,watermarks"`
	Confirm    *manifest.Digest `codec:"4,confirm"`
}

func entryFromV1(old entryV1) Entry {
	change := Change{
		Mandate:    old.Change.Mandate,
		Sharings:   old.Change.Sharings,
		Watermarks: old.Change.Watermarks,
		Confirm:    old.Change.Confirm,
	}
	return Entry{Height: old.Height, Previous: old.Previous, HotKey: old.HotKey, Change: change}
}
