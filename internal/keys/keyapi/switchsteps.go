package keyapi

import (
	"crypto/ed25519"
	"crypto/sha256"

	"github.com/splitkey/splitkey/internal/base/codec"
	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/eth/anchor"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/keys/dkg"
	"github.com/splitkey/splitkey/internal/keys/mandate"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/keys/poolstate"
)

// The steps that come before a switch's record, in their order. They take the hot key. A session lives in the operator's
// memory until Store, and ends with the connection.
var (
	// Rehearse refuses if a member would not hand its generation over. Nothing undoes a switch, so ask the members of the
	// newest generation before a stop, a second import, or a dealing of older shares. In any other move, a member that
	// would refuse does not deal.
	Rehearse = declare[GenerationName, None]("rehearse", maxEach)

	Open    = declare[Opening, Joining]("open", maxEach)
	Deal    = declare[dkg.DealRequest, dkg.SealedDeal]("deal", maxEach)
	Receive = declare[dkg.SealedDeal, []byte]("receive", maxEach) // answers with the disclosed key if the deal is bad
	Store   = declare[Choice, Receipt]("store", maxEach)
	// ProveSwitch answers with a new member's partial signature of the switch's proof, for the session's expiry and
	// with no history. It refuses an import, which only the whole key may prove.
	ProveSwitch = declare[SwitchRequest, []byte]("prove-switch", maxEach)
)

// The steps that come after a switch's record is final. The members need none of them from the pool.
var (
	// SignDeposit answers with a partial signature on a generated key's first deposit. It takes the hot key, and every
	// member's receipt. Only a first certificate has those, so a request for a key that was reshared must bring them.
	SignDeposit = declare[SwitchRequest, []byte]("sign-deposit", maxEach)
	// Commit brings a certificate to a member that lacks it. It takes the hot key.
	Commit = declare[manifest.Certificate, Committed]("commit", maxEach)
	// ShowSwitch is how the former and the new members make a certificate. Anybody may ask.
	ShowSwitch = declare[SwitchQuestion, SwitchProgress]("show-switch", maxEach)
	// FinalWord answers with the lane's final word after the last record before an epoch. Anybody may ask.
	FinalWord = declare[duty.Epoch, anchor.Word]("final-word", maxEach)
)

// GenerationName names one generation of one of the pool's validators.
type GenerationName struct {
	ValidatorID manifest.Digest `codec:"1,ticket"`     // the validator
	Generation  uint32          `codec:"2,generation"` // its number
}

// Opening asks an operator to take part in a session.
type Opening struct {
	dkg.Session `codec:"1,session"` // the session to join
	Import      *dkg.Deal           `codec:"2,import_deal"` // the staker's deal, for an import
	// Backing shows that the session is no thief's. A command has one from the guardian's keys, or from a signed draft.
	Backing         *mandate.Backing   `codec:"161,backing"`
	BackerSignature manifest.Signature `codec:"162,backer_signature"` // by that key, on this very session
	Unknown         codec.Unknown
}

func (o *Opening) backed() manifest.Digest {
	session := o.Digest()
	return sha256.Sum256(append([]byte("splitkey: the guardian backs this session"), session[:]...))
}

// Back signs the session. The backer may be nil.
func (o *Opening) Back(backer *mandate.Backer) {
	if backer != nil {
		o.Backing, o.BackerSignature = &backer.Backing, manifest.Sign(ed25519.NewKeyFromSeed(backer.Seed[:]), o.backed())
	}
}

// IsBacked reports whether a log's guardian backs the session.
func (o *Opening) IsBacked(log *poolstate.State) bool {
	return o.Backing != nil && o.Backing.Key.Signed(o.backed(), o.BackerSignature) && o.Backing.Holds(log.Guardian, log.LastMandate)
}

// Joining is an operator's answer to an Opening.
type Joining struct {
	Deals    bool              `codec:"1,deals"`         // the operator deals in this session
	WhyNot   string            `codec:"2,why_no_deal"`   // from a former member that does not
	Requests []dkg.DealRequest `codec:"3,deal_requests"` // one for each other dealer
	Unknown  codec.Unknown
}

// Choice tells a member the places of the dealers whose deals count.
type Choice struct {
	Session manifest.Digest `codec:"1,session"` // the session's digest
	Dealers []int           `codec:"2,dealers"` // the places of the dealers that count
	Unknown codec.Unknown
}

// Receipt is a member's signature on a sharing, which says that the member's share is on disk.
type Receipt struct {
	Sharing   manifest.Sharing   `codec:"1,sharing"`   // of the share that is on disk
	Signature manifest.Signature `codec:"2,signature"` // by the member
	Unknown   codec.Unknown
}

// SharingName names one sharing of a validator.
type SharingName struct {
	PublicKey tbls.PublicKey  `codec:"1,pubkey"`         // the validator's key
	Digest    manifest.Digest `codec:"2,sharing_digest"` // the sharing
}

// SwitchRequest shows a new member the receipts of a sharing: every member's for a new key, and otherwise a threshold.
type SwitchRequest struct {
	SharingName `codec:"1,sharing"`  // whose switch is to be proved
	Receipts    []manifest.Signature `codec:"2,receipts"` // by place, or zeros: every member's for a new key, and otherwise a threshold
	Unknown     codec.Unknown
}

// Committed says that a certificate is on disk.
type Committed struct {
	Holds   bool `codec:"1,holds_share"` // the member's share of that certificate is on disk too
	Unknown codec.Unknown
}

// SwitchQuestion asks about the switch that begins a generation.
type SwitchQuestion struct {
	GenerationName `codec:"1,generation"` // the one that the switch begins
	WantsSharing   bool                   `codec:"2,wants_sharing"` // the caller lacks it
	// WantsProof asks a new member to prove that it holds its share in this epoch. Only a former member gets that.
	WantsProof bool `codec:"3,wants_proof"`
	Unknown    codec.Unknown
}

// SwitchProgress is what an operator has of a switch. An operator refuses unless it has that switch final.
type SwitchProgress struct {
	Word anchor.Word `codec:"1,word"` // just after the switch's record
	// Certificate is that of this generation, or else of a later one. With a certificate, the other fields are zero.
	Certificate *manifest.Certificate `codec:"2,certificate"`
	Sharing     *manifest.Sharing     `codec:"3,sharing"`     // if it was wanted
	Proof       tbls.Signature        `codec:"4,share_proof"` // or zero
	// Handovers are those that it has for the watermark of the epoch From.
	From      duty.Epoch          `codec:"5,from_epoch"`
	Handovers []manifest.Handover `codec:"6,handovers"` // those that the operator has
	Waits     string              `codec:"7,waits"`     // why it has not handed over in this epoch, if it is a former member
	Unknown   codec.Unknown
}
