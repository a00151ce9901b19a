package parley

import (
	"github.com/splitkey/splitkey/internal/bls"
	"github.com/splitkey/splitkey/internal/ceremony"
	"github.com/splitkey/splitkey/internal/cluster"
	"github.com/splitkey/splitkey/internal/deed"
	"github.com/splitkey/splitkey/internal/duty"
	"github.com/splitkey/splitkey/internal/slashing"
)

// Version is that of these steps.
const Version = 2

// The steps of a ceremony, in their order. Up to Store, all that they leave behind ends with the connection.
var (
	Greet    = Step[Greeting, None]{"greet"}
	Meet     = Step[deed.Card, None]{"meet"}
	Open     = Step[Opening, Admission]{"open"}
	Exchange = Step[Awaited, ceremony.Report]{"exchange"}
	Answer   = Step[ceremony.Appeal, ceremony.Sealed]{"answer"}
	Unseal   = Step[ceremony.Sealed, []byte]{"unseal"} // gives the disclosed key, if the answer is bad
	Store    = Step[Choice, Receipt]{"store"}
	Release  = Step[Handover, deed.Release]{"release"}
	Commit   = Step[deed.Certificate, Committed]{"commit"}
)

// The steps that stand alone.
var (
	List    = Step[int, Page]{"list"}
	Survey  = Step[Inquiry, Holding]{"survey"}
	Testify = Step[cluster.OperatorID, Testimony]{"testify"}
	Exit    = Step[ExitOrder, ExitPartial]{"exit"}
	Discard = Step[deed.Digest, None]{"discard"} // gives up, by its ticket, a new validator that has no certificate
)

// None is an answer that says only yes.
type None struct{}

// Greeting opens a conversation.
type Greeting struct {
	Version  int
	Guardian deed.Signature `json:",omitzero"` // on the connection's binding, if shares are to move
}

// Opening asks an operator to take part in an item.
type Opening struct {
	ceremony.Item
	Import *ceremony.Deal `json:",omitempty"`
}

// Admission says how it takes part.
type Admission struct {
	Deals bool
	Known *deed.Certificate `json:",omitempty"` // not at all: the item is done already, as this shows
}

// Awaited tells a member from whom to expect a deal.
type Awaited struct {
	Item    deed.Digest
	Dealers []cluster.OperatorID
}

// Choice tells a member the places of the dealers whose deals count.
type Choice struct {
	Item    deed.Digest
	Dealers []int
}

// Receipt says that a member's share is on disk.
type Receipt struct {
	Record    deed.Record
	Signature deed.Signature
}

// Handover asks a former member to stop, at the ceiling or as soon after as it can, in favour of a record.
type Handover struct {
	deed.Heir
	Ceiling slashing.Floor
}

// Committed says that a certificate is on disk.
type Committed struct {
	Holds   bool   // and so is a share that goes with it
	Deposit []byte `json:",omitempty"` // its partial signature, once every member has signed for a share
}

// PageSize is how many keys a page has.
const PageSize = 128

// Page lists some of the pool's validators of which an operator holds a share.
type Page struct {
	Pages int
	Keys  []Inquiry // with no generations if the share is only pending
}

// Inquiry names a validator, and how far the speaker knows it.
type Inquiry struct {
	PublicKey   bls.PublicKey
	Generations uint32 // how many it knows of
	Dealt       uint64 `json:",omitempty"` // in a Page: which dealing of the last
}

// Listed returns what a member that holds a record's share has in its Page.
func Listed(r *deed.Record) Inquiry {
	return Inquiry{PublicKey: r.PublicKey, Generations: r.Generation + 1, Dealt: r.Dealt()}
}

// Holding is what an operator has of a validator.
type Holding struct {
	Generations []uint32 // of its shares
	Pending     []uint32 // of those whose certificate it lacks
	Watching    bool     // it does not sign yet, since the key may run elsewhere
	SeenLive    bool     // it does not sign, since the key did

	// What the pool may have forgotten.
	Newer *deed.Certificate `json:",omitempty"`
	Heir  *deed.Heir        `json:",omitempty"`
}

// Testimony is how another member has done of late, in this pool's attestations. Nothing proves it.
type Testimony struct{ Duties, Absent, Late, Lies uint32 }

// ExitOrder asks for a voluntary exit.
type ExitOrder struct {
	PublicKey  bls.PublicKey
	Generation uint32
	Index      duty.ValidatorIndex
	Epoch      duty.Epoch
}

// ExitPartial is a member's part of its signature.
type ExitPartial []byte
