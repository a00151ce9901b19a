package keyapi

import (
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/keys/poollog"
)

// The steps that read a pool's old log, for its migration. Anybody who knows the pool's id may ask them, with one question
// in a request. Only an upgraded operator answers Ending, and it answers Standing only to other operators. So no earlier
// command takes it for a witness that can vote.
var (
	Standing = declare[None, poollog.Standing]("standing", maxWithEntries)
	Ending   = declare[None, poollog.Ending]("ending", maxWithEntries)
	Fetch    = declare[poollog.Head, []poollog.Decided]("fetch", maxWithEntries) // what follows the caller's head

	// The entries that the operator has dropped for another branch, in the order of their heights.
	ListDropped  = declare[None, []manifest.Digest]("list-dropped", maxWithEntries)
	FetchDropped = declare[manifest.Digest, poollog.Decided]("fetch-dropped", maxWithEntries)

	// OfferOldLog brings the whole old log, page by page from its first entry, to an operator that reports LacksOldLog,
	// or before the migration to a witness that is behind.
	OfferOldLog = declare[[]poollog.Decided, None]("offer-old-log", maxWithEntries)
)

// LacksOldLog is the Problem in the Readings of an operator whose old log does not lead to the lane's opening.
const LacksOldLog = "not_migrated"

// OfferBytes is how many bytes of entries to put in the answer to one Fetch.
const OfferBytes = maxWithEntries / 2
