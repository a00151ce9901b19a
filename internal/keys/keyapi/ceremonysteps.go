package keyapi

import (
	"fmt"
	"math"
	"time"

	"github.com/splitkey/splitkey/internal/base/codec"
	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/keys/izarkey"
	"github.com/splitkey/splitkey/internal/keys/mandate"
	"github.com/splitkey/splitkey/internal/keys/manifest"
)

// The steps of the ceremony that makes a leanXMSS key. Package node/ceremonies answers.
var (
	// ListCeremonies has one question, and is answered with all of the pool's unfinished ceremonies.
	ListCeremonies = declare[None, []CeremonyProgress]("list-ceremonies", maxEach)
	// ShowIzarKey says what a member has of a validator's certified key. Only another member is shown our shares.
	ShowIzarKey = declare[tbls.PublicKey, CeremonyStanding]("show-izar-key", maxEach)

	// These take the hot key. BeginCeremony may be repeated, and then undoes a halt.
	// A halted member keeps its files, and takes no certificate. So once all are halted, the pool sees for good whether
	// one has the key. If so, AdoptCertificate has the others go on with it. If not, the ceremony can be erased.
	BeginCeremony    = declare[CeremonyOrder, None]("begin-ceremony", maxWithEntries)
	HaltCeremony     = declare[tbls.PublicKey, None]("halt-ceremony", maxEach)
	AdoptCertificate = declare[izarkey.Certificate, None]("adopt-certificate", maxEach)
	EraseCeremony    = declare[tbls.PublicKey, None]("erase-ceremony", maxEach)

	// These have one question. After the answer, the connection carries the streams of package base/background.
	JoinCeremony   = declare[CeremonyCall, None]("join-ceremony", maxEach) // from another member
	FetchTable     = declare[tbls.PublicKey, None]("fetch-table", maxEach) // from a member, or the hot key
	FetchTableFrom = declare[TableRest, None]("fetch-table-from", maxEach) // likewise
	TakeProbe      = declare[None, None]("take-probe", maxEach)            // from another operator, whose bytes are dropped

	// MeasureSpeed has one question: the peers to probe, unless the operator has measured its speed within a day.
	MeasureSpeed = declare[[]cluster.OperatorID, Speed]("measure-speed", maxEach)
)

// ProbesVersion is the first version of the steps with `fetch-table-from`, `take-probe` and `measure-speed`.
const ProbesVersion = 6

// TableRest asks for a table but for its first bytes.
type TableRest struct {
	Validator tbls.PublicKey `codec:"1,pubkey"`    // the validator's BLS key
	From      uint64         `codec:"2,from_byte"` // the first that is wanted
}

// MostProbed is how many peers an operator probes at once.
const MostProbed = 6

// Speed is an operator's own word on what bounds its ceremonies.
type Speed struct {
	BytesPerSecond   uint64        `codec:"1,bytes_per_second"`  // that its uplink has carried, within its cap
	RoundTrip        time.Duration `codec:"2,round_trip_ns"`     // the median to the peers that it has probed
	ProcessorPercent uint32        `codec:"3,processor_percent"` // what ceremonies may use; 100 is one processor
	Unknown          codec.Unknown
}

// CeremonyOrder has a member begin the ceremony of one of the validators that a mandate names.
type CeremonyOrder struct {
	Mandate     mandate.Mandate `codec:"1,mandate"` // it orders ceremonies
	ValidatorID manifest.Digest `codec:"2,ticket"`  // one of its validators
}

// CeremonyCall offers a connection for a ceremony's next meeting.
type CeremonyCall struct {
	Validator tbls.PublicKey  `codec:"1,pubkey"`       // the validator's BLS key
	Order     manifest.Digest `codec:"2,order_digest"` // of the caller's ceremony order
}

// Stage is what a member of a ceremony is doing.
type Stage string

// The stages. After any failure before the proof, a member is at StageMeeting again.
const (
	StageMeeting     Stage = "meeting"
	StageCharter     Stage = "charter"
	StageLeaves      Stage = "leaves"
	StageCertificate Stage = "certificate"
	StageProof       Stage = "proof"
	StageHalted      Stage = "halted"
)

// CeremonyProgress is a member's own word on an unfinished ceremony. An operator's status has it too.
type CeremonyProgress struct {
	Validator tbls.PublicKey  `codec:"1,pubkey" json:"pubkey"`                   // the validator's BLS key
	Order     manifest.Digest `codec:"2,order_digest" json:"-"`                  // of the ceremony order
	Stage     Stage           `codec:"3,stage" json:"stage"`                     // `meeting`, `charter`, `leaves`, `certificate`, `proof` or `halted`
	Leaves    uint32          `codec:"4,leaves" json:"leaves"`                   // the key's size
	Made      uint32          `codec:"5,leaves_made" json:"leaves_made"`         // so far
	PerHour   uint32          `codec:"6,leaves_per_hour" json:"leaves_per_hour"` // in the present run
	// Stalled is the time since the ceremony last came further than ever, and Futile the meetings that have failed since.
	Stalled time.Duration `codec:"7,stalled_ns" json:"stalled_ns"`
	Futile  uint32        `codec:"8,futile_meetings" json:"futile_meetings"` // those that have failed since
	Pledged bool          `codec:"9,pledged" json:"-"`                       // it has signed a certificate
	Problem string        `codec:"10,problem" json:"problem,omitempty"`      // the last failure, unless leaves are being made
	// NeedsResharing says that it has signed a certificate, and erases nothing while its generation is the newest.
	NeedsResharing bool          `codec:"100,needs_resharing" json:"-"`
	Unknown        codec.Unknown `json:"-"`
}

// CeremonyStanding is what a member has of a certified key. Each field is empty until the member has it.
type CeremonyStanding struct {
	Certificate *izarkey.Certificate `codec:"1,certificate"` // of the key in the member's vault
	// These are its shares of the proof of possession, until it has the proof.
	CoinShare  []byte `codec:"2,coin_share"`
	Partial    []byte `codec:"3,partial"`             // likewise
	Possession []byte `codec:"4,proof_of_possession"` // empty until it is made
	// Incomplete says that it has stored the key, but lacks the newest generation's secrets, or a sound table.
	Incomplete bool `codec:"5,incomplete"`
	// GoesOn says that its ceremony is not halted, so that it may be about to store the key.
	GoesOn bool `codec:"160,goes_on"`
	// BackedUp says that its last backup has its part of the key.
	BackedUp bool `codec:"214,backed_up"`
	Unknown  codec.Unknown
}

// DescribeLeaves says how many leaves are made, and how long the rest will take at the present speed.
func DescribeLeaves(made, all, perHour uint64) string {
	text := fmt.Sprintf("%d of %d leaves", made, all)
	if perHour == 0 || made >= all {
		return text
	}
	perSecond := float64(perHour) / time.Hour.Seconds()
	left := time.Duration(min(float64(all-made)/perSecond, math.MaxInt32)) * time.Second
	return fmt.Sprintf("%s, %.1f a second, %v to go", text, perSecond, left)
}

// String says what the member is doing.
func (p CeremonyProgress) String() string {
	leaves := DescribeLeaves(uint64(p.Made), uint64(p.Leaves), uint64(p.PerHour))
	return leaves + map[Stage]string{
		StageMeeting:     ", waiting for the other members",
		StageCharter:     ", agreeing the charter",
		StageCertificate: ", certifying the key",
		StageProof:       ", signing the proof of possession",
		StageHalted:      ", halted by the pool",
	}[p.Stage]
}
