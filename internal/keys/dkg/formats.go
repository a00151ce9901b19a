package dkg

import (
	"github.com/splitkey/splitkey/internal/base/codec"
	"github.com/splitkey/splitkey/internal/keys/manifest"
)

// The statements that are signed or hashed in a DKG session.
var (
	sessionFormat   = codec.Define[Session]("DKG session", 3)         // its digest names the session
	dealingFormat   = codec.Define[Dealing]("dealing", 1)             // hashed
	broadcastFormat = codec.Define[broadcast]("dealing broadcast", 1) // signed
	// DealRequestFormat gives the digest that a member signs, which is also the context in which the deal is encrypted.
	DealRequestFormat = codec.Define[DealRequest]("deal request", 1)  // signed
	sealedDealFormat  = codec.Define[SealedDeal]("sealed deal", 1)    // signed with its own and the request's signature zeroed
	transcriptFormat  = codec.Define[transcript]("DKG transcript", 1) // its digest is in the sharing
)

// broadcast is what a dealer signs: its dealing in one session.
type broadcast struct {
	Session manifest.Digest `codec:"1,session"`        // the session's digest
	Dealing manifest.Digest `codec:"2,dealing_digest"` // with the dealing's signature zeroed
}

// transcript lists the dealings that went into a validator's shares.
type transcript struct {
	Session  manifest.Digest   `codec:"1,session"`         // the session's digest
	Dealers  []int             `codec:"2,dealers"`         // the places of the dealers that count
	Dealings []manifest.Digest `codec:"3,dealing_digests"` // in the same order
}
