package keyapi

import (
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/keys/poollog"
)

// The steps of the log that anybody may ask for, since what they bring carries its own proof. Package node/logkeeper
// answers them. A request has one question.
var (
	Standing    = declare[None, poollog.Standing]("standing", maxWithEntries)
	Fetch       = declare[poollog.Head, []poollog.Decided]("fetch", maxWithEntries) // what follows the caller's head
	Offer       = declare[[]poollog.Decided, poollog.Head]("offer", maxWithEntries)
	FetchNotice = declare[manifest.Digest, poollog.Mandate]("fetch-notice", maxWithEntries) // or a mandate that waits
	Notify      = declare[poollog.Mandate, None]("notify", maxWithEntries)
	Endorse     = declare[manifest.Digest, poollog.Vote]("endorse", maxEach) // a takeover, by its mandate's digest

	// A witness catches up after its start. Only an operator whose standing has a floor knows these two.
	AnswerChallenge = declare[poollog.Challenge, poollog.Answer]("answer-challenge", maxWithEntries)
	CatchUp         = declare[poollog.Answers, None]("catch-up", maxWithEntries)
	// A witness tells the others of each vote before it gives that vote. This step takes a witness's identity.
	TellVote = declare[poollog.Telling, poollog.Echo]("tell-vote", maxEach)

	// The entries that takeovers have dropped from the operator's log, in the order of their heights.
	ListDropped  = declare[None, []manifest.Digest]("list-dropped", maxWithEntries)
	FetchDropped = declare[manifest.Digest, poollog.Decided]("fetch-dropped", maxWithEntries)
)

// MostDropped is how many digests an answer to ListDropped has at most.
const MostDropped = 16384

// OfferBytes is how many bytes of entries to put in one Offer, or in the answer to one Fetch.
const OfferBytes = maxWithEntries / 2

// The two steps of the vote. Like all the steps below, they take the hot key.
var (
	PrepareEntry = declare[poollog.Proposal, poollog.Vote]("prepare-entry", maxWithEntries)
	CommitEntry  = declare[poollog.Lock, poollog.Vote]("commit-entry", maxWithEntries)
	// PrepareAfter is the first step again, for a witness whose standing has a challenge.
	PrepareAfter = declare[poollog.Precedent, poollog.Vote]("prepare-after", maxWithEntries)
)
