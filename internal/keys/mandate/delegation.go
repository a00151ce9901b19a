package mandate

import (
	"fmt"
	"slices"
	"time"

	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/eth/duty"
)

// MaxDelegations is how many keys can have a delegation at once, and how many one revocation names.
const MaxDelegations = 16

const maxDelegatedOperators = 4096

// Delegation lets one key sign Create and Exit orders in the guardian's place, within these terms.
// A later delegation to the same key replaces it, and counts from zero.
type Delegation struct {
	Key    SigningKey `codec:"1,key"`    // which may sign creations and exits, as a mandate's only signer
	Until  Moment     `codec:"2,until"`  // its last moment, in Unix milliseconds
	Payees []Payee    `codec:"3,payees"` // at most 256

	Validators uint32               `codec:"4,validators"` // how many it may create
	Operators  []cluster.OperatorID `codec:"5,operators"`  // those to which it may give seats
	LeastSize  uint8                `codec:"6,least_size"` // of a new committee

	Exits uint32 `codec:"7,exits"` // how many validators it may exit
	// ExitsAny covers every validator. Without it, only keys that were generated for one of the payees can exit:
	// the log does not know an imported key's address.
	ExitsAny bool `codec:"8,exits_any"`
}

// Payee is a withdrawal address, and the one fee recipient that its new validators have.
type Payee struct {
	Withdrawal   duty.Address `codec:"1,withdrawal_address"` // one of the pool's
	FeeRecipient duty.Address `codec:"2,fee_recipient"`      // that of each new validator with this address; zeros follow the pool
}

// Payee returns the payee with a withdrawal address.
func (d *Delegation) Payee(withdrawal duty.Address) (_ Payee, listed bool) {
	at := slices.IndexFunc(d.Payees, func(p Payee) bool { return p.Withdrawal == withdrawal })
	if at < 0 {
		return Payee{}, false
	}
	return d.Payees[at], true
}

func (d *Delegation) summary() string {
	return fmt.Sprintf("let the key %v create %d validators and exit %d, until %s",
		d.Key, d.Validators, d.Exits, d.Until.Time().UTC().Format(time.RFC3339))
}
