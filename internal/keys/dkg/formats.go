package dkg

import (
	"github.com/splitkey/splitkey/internal/base/codec"
	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/keys/manifest"
)

// The statements that are signed or hashed in a DKG session.
var (
	sessionFormat   = codec.Define[Session]("DKG session", 1)
	dealingFormat   = codec.Define[Dealing]("dealing", 1)
	broadcastFormat = codec.Define[broadcast]("dealing broadcast", 1)
	// ComplaintFormat gives the digest that a member signs, which is also the context in which the justification is encrypted.
	ComplaintFormat     = codec.Define[Complaint]("complaint", 1)
	justificationFormat = codec.Define[Justification]("justification", 1)
	transcriptFormat    = codec.Define[transcript]("DKG transcript", 1)
	// A new version would give every imported key another ticket, and so let a key be imported twice.
	importTicketFormat = codec.Define[importedKey]("import ticket", 1)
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

// importedKey is what an import's ticket is made from.
type importedKey struct {
	PublicKey tbls.PublicKey `codec:"1,pubkey"`
}
