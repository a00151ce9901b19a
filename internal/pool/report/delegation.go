package report

import (
	"time"

	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/keys/manifest"
)

// Delegation is what the guardian has allowed one key, and how much of that is used.
type Delegation struct {
	Key        manifest.Key         `json:"key"`
	Here       bool                 `json:"here"` // this folder has the key
	Until      time.Time            `json:"until"`
	Payees     []Payee              `json:"payees"`
	Operators  []cluster.OperatorID `json:"operators"`  // those to which it may give seats
	LeastSize  int                  `json:"least_size"` // of a new committee
	Validators uint32               `json:"validators"` // how many it may create in all
	Created    uint32               `json:"created"`
	Exits      uint32               `json:"exits"` // how many validators it may exit in all
	Exited     uint32               `json:"exited"`
	ExitsAny   bool                 `json:"exits_any"` // those need not be generated keys of the payees
}

// Payee is a withdrawal address for which a delegated key may create validators.
type Payee struct {
	Withdrawal   duty.Address `json:"withdrawal_address"`
	FeeRecipient duty.Address `json:"fee_recipient,omitzero"` // that of its new validators; the pool's if it is absent
}
