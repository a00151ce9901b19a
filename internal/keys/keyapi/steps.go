package keyapi

import (
	"github.com/splitkey/splitkey/internal/base/codec"
	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/keys/dkg"
	"github.com/splitkey/splitkey/internal/keys/manifest"
)

// Version is that of these steps.
const Version = 3

// The steps of a ceremony, in their order. Up to Store, all that they leave behind ends with the connection.
var (
	Greet             = Step[Greeting, None]{"greet"}
	Meet              = Step[manifest.OperatorRecord, None]{"meet"}
	Open              = Step[Opening, Admission]{"open"}
	Exchange          = Step[Awaited, dkg.DealReview]{"exchange"}
	Justify           = Step[dkg.Complaint, dkg.Justification]{"answer"}
	OpenJustification = Step[dkg.Justification, []byte]{"unseal"} // gives the disclosed key, if the answer is bad
	Store             = Step[Choice, Receipt]{"store"}
	Handover          = Step[HandoverRequest, manifest.Handover]{"release"}
	Commit            = Step[manifest.Certificate, Committed]{"commit"}
)

// The steps that stand alone.
var (
	List          = Step[int, Page]{"list"}
	Survey        = Step[Inquiry, Holding]{"survey"}
	ListPeerStats = Step[cluster.OperatorID, PeerStats]{"testify"}
	Exit          = Step[ExitOrder, ExitPartial]{"exit"}
	Discard       = Step[manifest.Digest, None]{"discard"} // gives up, by its ticket, a new validator that has no certificate
)

// None is an answer that says only yes.
type None struct{}

// Greeting opens a conversation.
type Greeting struct {
	Version  int                `codec:"1,steps_version"`
	Guardian manifest.Signature `codec:"2,guardian_signature"` // on the connection's binding, if shares are to move
	Unknown  codec.Unknown
}

// Opening asks an operator to take part in an item.
type Opening struct {
	dkg.Session `codec:"1,session"`
	Import      *dkg.Deal `codec:"2,import_deal"`
	Unknown     codec.Unknown
}

// Admission says how it takes part.
type Admission struct {
	Deals   bool                  `codec:"1,deals"`
	Known   *manifest.Certificate `codec:"2,known_certificate"` // not at all: the item is done already, as this shows
	Unknown codec.Unknown
}

// Awaited tells a member from whom to expect a deal.
type Awaited struct {
	Session manifest.Digest      `codec:"1,session"`
	Dealers []cluster.OperatorID `codec:"2,dealers"`
	Unknown codec.Unknown
}

// Choice tells a member the places of the dealers whose deals count.
type Choice struct {
	Session manifest.Digest `codec:"1,session"`
	Dealers []int           `codec:"2,dealers"`
	Unknown codec.Unknown
}

// Receipt says that a member's share is on disk.
type Receipt struct {
	Sharing   manifest.Sharing   `codec:"1,record"`
	Signature manifest.Signature `codec:"2,signature"`
	Unknown   codec.Unknown
}

// HandoverRequest asks a former member to stop, at the ceiling or as soon after as it can, in favour of a record.
type HandoverRequest struct {
	manifest.PendingReshare `codec:"1,pending_reshare"`
	SigningLimit            duty.Watermark `codec:"2,signing_limit"`
	Unknown                 codec.Unknown
}

// Committed says that a certificate is on disk.
type Committed struct {
	Holds   bool   `codec:"1,holds_share"`     // and so is a share that goes with it
	Deposit []byte `codec:"2,deposit_partial"` // its partial signature, once every member has signed for a share
	Unknown codec.Unknown
}

// PageSize is how many keys a page has.
const PageSize = 128

// Page lists some of the pool's validators of which an operator holds a share.
type Page struct {
	Pages   int       `codec:"1,pages"`
	Keys    []Inquiry `codec:"2,keys"` // with no generations if the share is only pending
	Unknown codec.Unknown
}

// Inquiry names a validator, and how far the speaker knows it.
type Inquiry struct {
	PublicKey   tbls.PublicKey `codec:"1,pubkey"`
	Generations uint32         `codec:"2,generations"` // how many it knows of
	Dealt       uint64         `codec:"3,dealing"`     // in a Page: which dealing of the last
	Unknown     codec.Unknown
}

// Listed returns what a member that holds a record's share has in its Page.
func Listed(r *manifest.Sharing) Inquiry {
	return Inquiry{PublicKey: r.PublicKey, Generations: r.Generation + 1, Dealt: r.Dealt()}
}

// Holding is what an operator has of a validator.
type Holding struct {
	Generations          []uint32 `codec:"1,generations"`                // of its shares
	Pending              []uint32 `codec:"2,pending_generations"`        // of those whose certificate it lacks
	DoppelgangerChecking bool     `codec:"3,doppelganger_check_running"` // it does not sign yet, since the key may run elsewhere
	DoppelgangerDetected bool     `codec:"4,doppelganger_found"`         // it does not sign, since the key did

	// What the pool may have forgotten.
	Newer          *manifest.Certificate    `codec:"5,newer_certificate"`
	PendingReshare *manifest.PendingReshare `codec:"6,pending_reshare"`

	DoppelgangerBlocked bool `codec:"100,doppelganger_check_blocked"` // the check is due, but its beacon nodes refuse liveness requests
	Unknown             codec.Unknown
}

// PeerStats is how another member has done of late, in this pool's attestations. Nothing proves it.
type PeerStats struct {
	Duties  uint32 `codec:"1,duties"`
	Absent  uint32 `codec:"2,absent"`
	Late    uint32 `codec:"3,late"`
	Lies    uint32 `codec:"4,faults"`
	Unknown codec.Unknown
}

// ExitOrder asks for a voluntary exit.
type ExitOrder struct {
	PublicKey  tbls.PublicKey      `codec:"1,pubkey"`
	Generation uint32              `codec:"2,generation"`
	Index      duty.ValidatorIndex `codec:"3,validator_index"`
	Epoch      duty.Epoch          `codec:"4,epoch"`
	Unknown    codec.Unknown
}

// ExitPartial is a member's part of its signature.
type ExitPartial []byte
