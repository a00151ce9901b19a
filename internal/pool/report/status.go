package report

import (
	"time"

	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/keys/mandate"
	"github.com/splitkey/splitkey/internal/keys/manifest"
)

// Summary is the state of the pool's log and of its validators, as the chain and the operators report it.
type Summary struct {
	Log LogSummary `json:"log"`
	// Planned is how many validators have no shares yet. Mandated is how many of those the log has.
	Planned    int                `json:"planned"`
	Mandated   int                `json:"mandated"`
	Validators []ValidatorSummary `json:"validators"`
	Departed   []Departed         `json:"departed,omitempty"`
}

// LogSummary is the state of the pool's log.
type LogSummary struct {
	Height      uint64       `json:"height"`       // how many records the lane has, void ones too
	FinalHeight uint64       `json:"final_height"` // how many of them are final
	FinalEpoch  duty.Epoch   `json:"final_epoch"`  // all records before this epoch are final
	HotKey      manifest.Key `json:"hot_key"`
	HasHotKey   bool         `json:"has_hot_key"` // without it, the members say nothing of their validators
	// Unread says why the execution node has not shown the present log. Changes wait meanwhile, and the rest may be old.
	Unread string `json:"unread,omitempty"`
	// Witnesses still keep the pool's log. It is empty once that is on the chain.
	Witnesses []cluster.OperatorID `json:"witnesses,omitempty"`

	// AdmitsOldReaders says that v0.3.1 can still read the whole log, which `pool upgrade` ends.
	AdmitsOldReaders bool `json:"admits_old_readers,omitempty"`

	Silent   []cluster.OperatorID `json:"silent,omitempty"`
	Outdated []cluster.OperatorID `json:"outdated,omitempty"` // these must upgrade before this release can migrate the pool
	Forked   []cluster.OperatorID `json:"forked,omitempty"`   // these name other final records than ours
	// Lagging answer, and lack records that have been final for over an epoch.
	Lagging []cluster.OperatorID `json:"lagging,omitempty"`
	Waiting []WaitingMandate     `json:"waiting,omitempty"`
	// IdleClaims are the keys whose claims the pool holds, although it has stopped them, or has no shares of them.
	IdleClaims []tbls.PublicKey `json:"idle_claims,omitempty"`
}

// WaitingMandate is a mandate that waits for the delay.
type WaitingMandate struct {
	ID      string          `json:"id"` // the beginning of its digest, by which it is cancelled
	Order   string          `json:"order"`
	Mandate mandate.Mandate `json:"-"`
	Left    time.Duration   `json:"left_ns"`
}

// What a validator may be waiting for.
const (
	NeedsDealing     = "dealing"      // a mandate for it is open
	NeedsStop        = "stop"         // that mandate is for its stop
	NeedsHandover    = "handover"     // its switch is in the log, and is not due yet; nobody need do anything
	NeedsCertificate = "certificate"  // that switch is overdue
	NeedsNewShares   = "new_shares"   // its newest shares are lost
	NeedsCommit      = "confirmation" // a member lacks its certificate
	NeedsDeposit     = "deposit"      // this folder has written none for it
	NeedsImport      = "import"       // only the whole key can finish it
	NeedsTakingBack  = "taking_back"  // it was given up, though it may be funded
	NeedsExit        = "exit"         // the migration has halted it
	NeedsDiscard     = "discard"      // it is a new key whose shares are lost
)

// ValidatorSummary is the state of one validator.
type ValidatorSummary struct {
	PublicKey  tbls.PublicKey       `json:"pubkey"`
	Generation uint32               `json:"generation"`
	FromEpoch  duty.Epoch           `json:"from_epoch"` // the first in which its present members may attest
	Members    []cluster.OperatorID `json:"members"`
	Needs      string               `json:"needs,omitempty"`
	Sharing    manifest.Digest      `json:"-"`
	Seats      []Seat               `json:"-"` // in the order of Members
	// AwaitsDeposit says that the key is generated, has its shares, and that this folder has written no deposit for it.
	AwaitsDeposit bool `json:"-"`
	// HeldUntil is set if the owner has proved a history that the certificate lacks. Members sign from then on.
	HeldUntil duty.Epoch `json:"held_until_epoch,omitempty"`
	// SwitchesAt is the first epoch of a switch that is in the log, and has no certificate yet.
	SwitchesAt duty.Epoch `json:"switches_at_epoch,omitempty"`
	// NextMembers are the members after that switch.
	NextMembers []cluster.OperatorID `json:"-"`
	// HandoverWaits is what a former member gives as its reason, once that switch is overdue.
	HandoverWaits string `json:"handover_waits,omitempty"`

	// Signing is how many members hold a certified share, may use it from FromEpoch, and name nothing that stops them.
	Signing int `json:"signing"`

	// Retired lists the members that the pool began to replace, and that no mandate is open to move.
	Retired []cluster.OperatorID `json:"retired,omitempty"`
	// StopsAt is the earliest epoch of the seats that are SeatStopping.
	StopsAt duty.Epoch `json:"stops_at_epoch,omitempty"`

	// Unerased lists the operators that have not confirmed the erasure of their older shares. A threshold of one
	// generation's shares could still sign.
	Unerased []cluster.OperatorID `json:"unerased,omitempty"`
}

// CanSign reports whether a threshold of the members may use their shares. Package watch knows whether they run well.
func (s *ValidatorSummary) CanSign() bool { return s.Signing > 2*cluster.Tolerated(len(s.Members)) }

// Departed is the state of a validator that was stopped or freed.
type Departed struct {
	PublicKey tbls.PublicKey `json:"pubkey"`
	Freed     bool           `json:"freed"` // if not, it was stopped
	// StopsAt is the first epoch in which the pool signs nothing for a stopped validator. It is zero while the stop has
	// no certificate, and the key must not run elsewhere until then.
	StopsAt duty.Epoch `json:"stops_at_epoch,omitempty"`
	// Holding lists the members and former members that say that they still have a share.
	Holding []cluster.OperatorID `json:"holding,omitempty"`
	// Silent lists the last members that do not answer, and so may have one.
	Silent []cluster.OperatorID `json:"silent,omitempty"`
	// Unerased lists the former members that do not answer, and have confirmed no erasure.
	Unerased []cluster.OperatorID `json:"unerased,omitempty"`
	// Disputing lists the members that have a share of a freed validator, and whose beacon nodes show no withdrawal.
	Disputing []cluster.OperatorID `json:"disputing,omitempty"`
}
