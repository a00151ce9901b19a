package dkg

import (
	"github.com/splitkey/splitkey/internal/base/codec"
	"github.com/splitkey/splitkey/internal/keys/manifest"
)

// The statements that are signed or hashed in a DKG session.
var (
	sessionFormat   = codec.Define[Session]("DKG session", 3)
	dealingFormat   = codec.Define[Dealing]("dealing", 1)
	broadcastFormat = codec.Define[broadcast]("dealing broadcast", 1)
	// DealRequestFormat gives the digest that a member signs, which is also the context in which the deal is encrypted.
	DealRequestFormat = codec.Define[DealRequest]("deal request", 1)
	sealedDealFormat  = codec.Define[SealedDeal]("sealed deal", 1)
	transcriptFormat  = codec.Define[transcript]("DKG transcript", 1)
)

// broadcast is what a dealer signs: its dealing in one session.
type broadcast struct {
	Session manifest.Digest `codec:"1,session"`
	Dealing manifest.Digest `codec:"2,dealing_digest"`
}

// transcript lists the dealings that went into a validator's shares.
type transcript struct {
	Session  manifest.Digest   `codec:"1,session"`
	Dealers  []int             `codec:"2,dealers"`
	Dealings []manifest.Digest `codec:"3,dealing_digests"`
}
