package keyapi

import (
	"github.com/splitkey/splitkey/internal/base/codec"
	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/keys/dkg"
	"github.com/splitkey/splitkey/internal/keys/manifest"
)

// Version is the version of the steps, with their questions and answers.
const Version = 3

// The steps of a DKG or a resharing, in their order. Only a resharing has a Handover. A session lives in the operator's
// memory until Store, and ends with the connection. The comment of package pool/coordinator explains each step.
var (
	Greet             = Step[Greeting, None]{"greet"}
	Meet              = Step[manifest.OperatorRecord, None]{"meet"}
	Open              = Step[Opening, Admission]{"open"}
	Exchange          = Step[Awaited, dkg.DealReview]{"exchange"}
	Justify           = Step[dkg.Complaint, dkg.Justification]{"justify"}
	OpenJustification = Step[dkg.Justification, []byte]{"open-justification"} // answers with the disclosed key if the justification is bad
	Store             = Step[Choice, Receipt]{"store"}
	Handover          = Step[HandoverRequest, manifest.Handover]{"handover"}
	Commit            = Step[manifest.Certificate, Committed]{"commit"}
)

// The steps that stand alone.
var (
	List          = Step[int, Page]{"list"}
	Survey        = Step[Inquiry, Holding]{"survey"}
	ListPeerStats = Step[cluster.OperatorID, PeerStats]{"peer-stats"}
	Exit          = Step[ExitOrder, ExitPartial]{"exit"}
	Discard       = Step[manifest.Digest, None]{"discard"} // gives up, by its ticket, a new validator that has no certificate
)

// None is an answer with no contents.
type None struct{}

// Greeting is the first question on a connection.
type Greeting struct {
	Version  int                `codec:"1,steps_version"`
	Guardian manifest.Signature `codec:"2,guardian_signature"` // on Conn.Binding; needed for a resharing
	Unknown  codec.Unknown
}

// Opening asks an operator to take part in a session.
type Opening struct {
	dkg.Session `codec:"1,session"`
	Import      *dkg.Deal `codec:"2,import_deal"`
	Unknown     codec.Unknown
}

// Admission is an operator's answer to an Opening. Deals says whether the operator has made deals.
type Admission struct {
	Deals   bool                  `codec:"1,deals"`
	Known   *manifest.Certificate `codec:"2,known_certificate"` // set if the operator does not join, because this certificate shows that the work is done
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

// Receipt is a member's signature on a sharing, which says that the member's share is on disk.
type Receipt struct {
	Sharing   manifest.Sharing   `codec:"1,sharing"`
	Signature manifest.Signature `codec:"2,signature"`
	Unknown   codec.Unknown
}

// HandoverRequest asks a former member to stop signing in favour of a pending reshare. The member stops at SigningLimit,
// or as soon after as it can.
type HandoverRequest struct {
	manifest.PendingReshare `codec:"1,pending_reshare"`
	SigningLimit            duty.Watermark `codec:"2,signing_limit"`
	Unknown                 codec.Unknown
}

// Committed says that a certificate is on disk.
type Committed struct {
	Holds   bool   `codec:"1,holds_share"`     // the member's share of that certificate is on disk too
	Deposit []byte `codec:"2,deposit_partial"` // its partial signature on the deposit, if every member has signed a receipt
	Unknown codec.Unknown
}

// PageSize is how many keys a page has.
const PageSize = 128

// Page lists some of the pool's validators of which an operator holds a share.
type Page struct {
	Pages   int       `codec:"1,pages"`
	Keys    []Inquiry `codec:"2,keys"` // Generations is zero if the share is only pending
	Unknown codec.Unknown
}

// Inquiry names a validator, and says how much the sender knows of it.
type Inquiry struct {
	PublicKey   tbls.PublicKey `codec:"1,pubkey"`
	Generations uint32         `codec:"2,generations"` // the newest generation that the sender knows, plus one
	DealingID   uint64         `codec:"3,dealing"`     // in a Page: Sharing.DealingID of that generation
	Unknown     codec.Unknown
}

// Listed returns the line in a Page for a member's share of this sharing.
func Listed(r *manifest.Sharing) Inquiry {
	return Inquiry{PublicKey: r.PublicKey, Generations: r.Generation + 1, DealingID: r.DealingID()}
}

// Holding is what an operator has of a validator.
type Holding struct {
	Generations          []uint32 `codec:"1,generations"`                // of its shares
	Pending              []uint32 `codec:"2,pending_generations"`        // of its pending shares
	DoppelgangerChecking bool     `codec:"3,doppelganger_check_running"` // the doppelganger check is still running, so the operator does not sign yet
	DoppelgangerDetected bool     `codec:"4,doppelganger_detected"`      // the key has signed elsewhere, so the operator refuses to sign

	// What the pool's registry may have lost: a newer certificate, and the pending reshare that the operator has handed over to.
	Newer          *manifest.Certificate    `codec:"5,newer_certificate"`
	PendingReshare *manifest.PendingReshare `codec:"6,pending_reshare"`

	DoppelgangerBlocked bool `codec:"100,doppelganger_check_blocked"` // the check is due, but its beacon nodes refuse liveness requests
	Unknown             codec.Unknown
}

// PeerStats is an operator's account of how another member has done in this pool's recent attestations. It comes with no proof.
type PeerStats struct {
	Duties  uint32 `codec:"1,duties"`
	Absent  uint32 `codec:"2,absent"`
	Late    uint32 `codec:"3,late"`
	Faults  uint32 `codec:"4,faults"`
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

// ExitPartial is a member's partial signature on an exit.
type ExitPartial []byte
